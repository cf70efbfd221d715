# SIGTERM on a joined host lost a series without a report

**Found by** an independent tester (a model). A proxy delayed the host's connections for 1 s. A series that was taken meanwhile had no run and no report, and the next one took its settings. In another case the count was declared as 3 for five images.

**Cause.** A reader that had seen 50 ms of silence counted as drained, and the leader recorded no interruption for it. Silence does not show that nothing is in transit, and even a PONG leaves one round trip.

**Fix.** Every reader that leaves a running leader is an interruption. At the leader's own stop, a drained reader stays a carrier, as the leader's own connections do, so the count stays undeclared.

**Cost.** Stopping a joined host discards held settings, and a series that stops early at that time lists gaps for images that were never taken.

**Tests.** `test_last_images_in_transit_to_a_reader_that_ends_are_not_declared_absent`. The schedules now call the real `remove_source`.
