# After a reset, outdated files passed for a receiver's disk

**Found by** a reviewer (a model), by reading. It was listed as a limit.

**Symptom.** A receiver's files had been copied to a drive that is mounted over them. If it started without that mount after a reset, it took frames, and the
export reported nothing. The export also read the disk of a cluster with another secret as the receiver's own.

**Cause.** The only record of a receiver's disks was on those disks, and outdated files vouch for themselves.

**Fix.** The [other receivers' lists](../../decisions/receivers-store-the-membership.md) are the witnesses. The new registry and the export take each receiver's
disks from the newest list. The export names a directory that has another cluster's id.

**What remains.** If every receiver starts on outdated files, no witness is left. Those files are, byte for byte, a healthy cluster of an earlier day, so a mark would have to cover
every export. With a dump, the export lists the saved frames that they lack, and exits with 3. The purge frees only the outdated files, so the hidden disks keep their records.

**Tests.** `test_outdated_files_below_a_mount_point_do_not_pass_for_the_disk`, `test_disk_that_a_receiver_had_before_its_replacement_is_named`.

That remainder is [now marked](outdated-files-on-every-receiver.md).
