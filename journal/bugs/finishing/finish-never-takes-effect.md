# `finish` never took effect after a paused partition had closed, or on full disks

**Found by** an independent tester (a model). Two partition senders were paused for 13 s and closed without an error, and the run
stayed unfinished with "Sender lost". In the second case a sender died on a full disk, and a receiver restarted.

**Cause.** A sealed, idle sender closed without telling the registry. And any suspected disk loss made a frame with one copy block the
seal, even if the suspect was the domain that held that copy.

**Fix.** Such a sender sends `CloseSender`, and `close` waits for the answer. A single copy blocks only if *another* domain is
uncertain. If one is, the frame may have been acknowledged, so the seal waits for space or `--force`, and status names both.

**Tests.** In `tests/unit/registry/test_finish_evidence.py`, `test_finish_takes_effect_after_a_sealed_partition_has_closed` and
`test_single_copy_on_full_disks_blocks_only_if_another_domain_may_have_lost_it`, which forces the race of the second case.
