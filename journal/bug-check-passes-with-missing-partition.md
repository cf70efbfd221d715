# `status --check` passed while a partition was missing

**Found by** an independent tester (a model). One sender had failed or never started while another streamed, so no wedge could complete.

**Cause.** "Partition missing" needed a pending finish and no open sender.

**Fix.** It is also shown when frames of such a partition are 10 s overdue. A second tester found that this ended when the other sender
closed. It now lasts until the run is finished. After `finish(frame_count)`, the warning for the gaps needs action while they wait for
the sender of a partition, and names `--stopped-early`, without which `run exclude --gaps` omits them.
A third tester found a false alarm after a refill in another layout, so a partition that has closed in any layout counts as started.
A sender that an exception had closed before `finish(frame_count)` was missed too, so the finish now sets `expects_partitions` for it.

**Failed attempt.** Reporting such a sender without that flag kept the alarm on after `--stopped-early`.

**Tests.** `test_refill_in_another_layout_needs_no_action_after_both_partitions_closed`,
`test_missing_partition_needs_action_while_another_sends`, `test_missing_partition_needs_action_after_the_other_sender_has_closed`
and `test_missing_partition_needs_action_after_a_finish_with_a_frame_count`.
