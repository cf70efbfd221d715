# `status --check` passed while a partition was missing

**Found by** an independent tester (a model). One sender had failed or never started while another streamed, so no wedge could complete.

**Cause.** "Partition missing" needed a pending finish and no open sender.

**Fix.** It is also shown when frames of such a partition are 10 s overdue. A second tester found that this ended when the other sender
closed. It now lasts until the run is finished. After `finish(frame_count)`, the warning for the gaps needs action while they wait for
the sender of a partition, and names `--stopped-early`, without which `run exclude --gaps` omits them.
A third tester found a false alarm after a refill in another layout, so a partition that has closed in any layout counts as started.
A sender that an exception had closed before `finish(frame_count)` was missed too, so the finish now sets `expects_retries` for it.
A fourth tester found that the alarm ended after a partial retry in another layout, and when five later runs existed. The unsent frames of a
failed sender now count until a later sender of their partition has closed, and the cluster's status includes each such run.

**Failed attempts.** Reporting such a sender without a stored flag kept the alarm on after `--stopped-early`. Setting `expects_partitions`
for it made `run exclude --gaps` omit gaps after a successful retry and a refill in another layout.

**Left open then,** and not tried. A fifth tester found a false alarm that 0.3.2 does not raise: a failed sender of the whole run counts as a failed partition, even after every partition has closed.
`test_failed_refill_needs_no_action_after_both_partitions_closed` is expected to fail.

**Cost.** The optional field `expects_retries` in the record of a frame set. Runs that 0.3.2 or earlier finished lack it.

**Tests.** `test_gaps_are_excluded_after_a_retry_and_a_refill_in_another_layout`, `test_failed_partition_needs_action_until_its_retry_is_complete`,
`test_missing_partition_of_an_earlier_run_needs_action_in_the_cluster_status`,
`test_refill_in_another_layout_needs_no_action_after_both_partitions_closed`,
`test_missing_partition_needs_action_while_another_sends`, `test_missing_partition_needs_action_after_the_other_sender_has_closed`
and `test_missing_partition_needs_action_after_a_finish_with_a_frame_count`.

**Later.** The false alarm is fixed: `test_failed_refill_needs_no_action_after_both_partitions_closed` passes.
