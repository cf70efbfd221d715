# After a reset, a running archiver made a new archive of an unmounted mount point

**Found by** an independent tester (a model). The new marker disabled the export's refusal of that directory, so the export and the purge left the only copy of a run below the mount point, with the health ok.

**Cause.** The archiver forgot the marker's id at a reset, the export asked only whether any marker or file existed, and status warned of an unconfirmed archive only while the registry had a run.

**Fix.** An archiver gives the new registry the id that it knew, so it writes nothing, and status warns as before the reset. The export compares the marker with the dump's, and accepts another only if the operator has confirmed that archive. After a reset, status warns of an unconfirmed archive at once.

**What remains.** Without a dump, an archiver that starts after the reset is a first archiver: status warns if it has `--release`, and the export and the purge go on.

**Tests.** `test_reset_makes_no_new_archive_of_a_mount_point`.

A second tester (a model) found a remaining case: an archive in a subdirectory of the mount does not exist at all without it, and the export created it. The first fix had exempted an absent directory, so that a lost archive could keep its path. That exemption is gone.
