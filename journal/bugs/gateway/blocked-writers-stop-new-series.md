# Writers that waited for the registry stopped new series

**Found by** an independent tester (a model). The registry went down during a scan of about 35 series a second, or twice in quick succession.
No further series was saved, although 29 grants were spare, and a kill of the gateway then lost 8 of 8 series without a record.

**Rule.** Acquisition never waits for the registry, so nothing that saving a new series needs may be held across a wait for it.

**Cause.** The writer pool counted each of its 24 threads, including those that were blocked on the registry. The tester's writers were closing their
senders and finishing their runs. Two more waits had the same effect: the lookup of a series without a start message, and the
idle writer of an open series whose run is binding. The tests of the outage began with an idle gateway, and all their series were complete.

**Fix.** The blocking call of the registry client, a sender's wait for its report, and the waits for a grant or a binding record their thread in
`rpc/registry_waits.py`. The pool does not count such a thread. A writer that cannot start without the registry also needs one of 24 separate slots, so a
backlog does not get a thread for each series. Any other writer takes a grant, which bounds those. An idle writer no longer closes its sender for a queued
one that only lacks such a slot, since it could not open another during the outage.

| Option | Verdict |
|---|---|
| A larger pool | Not built. It moves the failure to a faster scan, or to a longer outage with series that need a lookup |
| A second pool for the finish | Not built. It misses the other two waits, and each call that a later change adds to a writer |
| A thread at once for each series that has a grant | Not built. While the receivers are down, the registry replaces grants, so the threads would have no bound |
| Record the wait where it blocks, and count only the other threads | Chosen |

**Cost.** During an outage, the gateway has one more thread for each series that awaited its finish, or is open and binding.

**What remains.** These waits delay only the images of their own series. The first two were known, and the last two were found by reading:

- The record that a run is unordered, up to half of the buffer.
- A series that needs a lookup, or has no grant.
- A new session for a series that has closed its sender: after its finish, or after it was idle while 24 writers were active and another was queued.
- Up to 1 s for the membership, if the registry fails between announcing a new version and sending it.

**Test.** `tests/faults/test_gateway_without_registry.py::test_series_that_wait_for_the_registry_do_not_block_a_new_one`, whose three cases failed before the fix.
