# Without a dump, the loss of every registry disk made intact frames unreachable

An independent tester (a model) listed it from the manual, which stated it. The receivers held every frame, but accept only the
registry whose id they have stored, and only a dump could give a new etcd that id.

`registry restore --without-dump` takes the id from the receivers, and restores a dump from before the first run. The existing adoption
does the rest. It is not automatic, nor part of `registry recover`, because empty directories may be disks that are not mounted yet.
Names, metadata and results return only from an archive.

Test: `test_frames_return_after_every_registry_disk_is_lost_without_a_dump`.
