# A hung disk held the buffers that a receiver's other disks needed

**Found by** a developer (a model), by reading. With `buffer_pool = "16MiB"`, frames of 6 MB and one of two disks frozen with
`fsfreeze`, a receiver acknowledged nothing more. A hung read likewise stopped the reads of the healthy disk. An independent tester
(a model) showed both with the default pool: with one result of 80 MB, and with 64 readers of 9 MB frames.

**Cause.** The kernel uses the buffer of a hung operation until the disk responds. Allocations waited for that buffer if it was the
pool's one oversize mapping, or left no room in the arena. A repeated write that hung while it read its stored copy also kept its
claim, and was never answered.

**Fix.** The buffer of an aborted write, or of a read that is older than 20 s, is marked as stalled. It no longer counts as the
oversize mapping, and while the arena holds one, an allocation that does not fit takes that mapping. A repeat reads on a thread of
the copy's directory, and is stored on another disk if that read hangs. The frozen case now continues after 22 s.

**Cost.** Each hung operation can keep one oversize mapping beyond the pool. A pool that is wholly stalled passes one batch at a
time. A disk read adds a dictionary entry, and a repeated batch a handover between threads.

**Tests.** The two tests of the oversize buffer in `tests/faults/test_hung_disk.py`,
`test_stalled_buffers_are_replaced_by_one_temporary_mapping_at_a_time` and
`test_repeat_is_stored_on_the_other_disk_if_the_read_of_its_copy_hangs`.
