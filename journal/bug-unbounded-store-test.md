# A store test allocated without a bound, and a late repeat undid a deletion

**Found by** continuous integration: a pytest process died in `test_concurrent_appends_scans_and_deletes`, in a run that took
three times as long as usual. An independent tester (a model) then measured 100 to 150 MB/s of allocations while the disk stalled.

**Cause.** `scan_and_delete` never waited for its appends, so their buffers queued for as long as the disk was slow. That the
kernel then killed the process is an inference: nothing was printed.

The same test could fail its inventory assertion. `Store.delete_collection` fails the pending appends of a collection, but a
repeated write claims its records later, on another thread, and so created the collection again.

**Fix.** The test waits for each append after the deletion that races it. A repeat fails if its collection was deleted after its
submission. A test that runs for 240 s prints the stack of every thread, and `.ci/run` prints the slowest tests, the load, and
the free memory and disk space.

**Cost.** One counter for each deleted collection, until the receiver restarts.

**Tests.** `tests/unit/storage/test_store.py::test_concurrent_appends_scans_and_deletes` and
`test_repeat_that_is_pending_at_a_deletion_fails`.
