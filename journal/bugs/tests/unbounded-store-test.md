# A store test allocated without a bound, and a late repeat undid a deletion

**Found by** continuous integration: a pytest process died in `test_concurrent_appends_scans_and_deletes`, in a run that took
three times as long as usual. An independent tester (a model) then measured 100 to 150 MB/s of allocations while the disk stalled.

**Cause.** `scan_and_delete` never waited for its appends, so their buffers queued for as long as the disk was slow. That the
kernel then killed the process is an inference: nothing was printed.

The same test could fail its inventory assertion. `Store.delete_collection` fails the pending appends of a collection, but a
repeated write claims its records later, on another thread, and so created the collection again.

**Fix.** The test waits for each append after the deletion that races it. A repeat fails if its collection was deleted after its
submission. A test that times out prints the stack of every thread, and `.ci/run` prints the slowest tests, the load, and
the free memory and disk space.

**Check of the cause.** The test ran with `faulthandler` on an ext4 loop device that was frozen for 12 s once the store had opened.

| Version | Disk | Runs | Peak resident memory | Failures or crashes |
|---|---|---|---|---|
| c7a183d | Frozen | 3 | 428, 1,033 and 1,143 MiB | 0 |
| With the fix | Frozen | 5 | 75 to 79 MiB | 0 |
| With the fix | tmpfs, 50 runs in each process | 2,000 | Under 100 MiB | 0 |

So the unbounded allocation is confirmed and gone. The death of the process was not reproduced, and its cause remains an
inference. The assertions, data and threads are those of c7a183d, and each append still races a scan, a read and a deletion. The
added wait also requires every append to end. It leaves at most two appends of the deleted collection pending, where a slow disk
used to queue thousands. That backlog is what exposed the late repeat, which the second test below forces.

**Cost.** One counter for each deleted collection, until the receiver restarts.

**Tests.** `tests/unit/storage/test_store.py::test_concurrent_appends_scans_and_deletes` and
`test_repeat_that_is_pending_at_a_deletion_fails`.
