# Status omitted frames with one copy, and nearly full disks repaired nothing

**Found by** an independent tester (a model).

**Symptom.** With a sender cut off from the registry, status counted no single copy for 3 to 6 s after a disk was replaced.
The manual then permits the next replacement, which lost all 100 acknowledged frames. Separately, at 94% full one corrupt 1 MB
frame stayed at one copy, with 11 MB free on each receiver.

**Cause.** An unreported frame counted only after two scans, to spare frames in flight. Every repair left a tenth of each disk free.

**Fix.** Whenever a receiver's inventory is replaced or loses a frame, or its state changes, the unreported frames with one copy
count at once, until their sender reports (`replicas/unreported.py`). A second copy may use the headroom; only drains and further
copies of metadata leave it. Repair still yields to what open senders will write, unless it is within 1% of a receiver.

**Cost.** Status may count frames in flight for the moment after such a change. A repair can fill the disks, and the next run then
needs space first.

**Tests.** `test_unreported_single_copy_counts_from_the_message_that_shows_it` and `test_second_copy_takes_the_headroom` in
`tests/unit/registry/test_repair_progress.py`.
