# Without a dump, `export cluster` wrote below an unmounted mount point without a word

**Found by** the developer (a model) who added the refusal with a dump, as its remainder. The export succeeded on the local disk, the purge freed the receivers, and the mount then hid the only copy.

**Cause.** Only the dump was asked where the archive had been.

**Fix.** Archivers are two further sources. One from before the reset has told the new registry the path and the marker that it awaits. One that started later has left `.wedgeline-unconfirmed` in a directory without any run of the earlier registry. The export refuses both. Our first version also refused an unconfirmed archive that had lost its only run, although the dump had its marker; an earlier tester's (a model's) case caught that.

**The limit.** Without a configured mount, a dump or an archiver, an empty mount point is byte for byte an ordinary directory, into which the manual lets users export. The export warns of every such directory on a local file system. We rejected a refusal, which would break that documented use, and storing the archive's path on the receivers, which needs a new format.

**Cost.** One probe of the registry and one status request, only for a directory without an exported run.

**Test.** `test_reset_makes_no_new_archive_of_a_mount_point`.
