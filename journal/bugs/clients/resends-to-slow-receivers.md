# Senders resent a tenth of their bytes to receivers that were only slow

**Found by** [the main job on separate hosts](../../measurements/main-job.md). A model of those hosts then showed the other two causes.

**Symptom.** Senders sent 11% to 15% more bytes than the frames have. The surplus copies lay off their preference lists, and the coordinator had to remove them.

**Causes.** With many receivers, the stall timeout lay inside the usual delays, and nothing learned from a late answer. A hung receiver that a sender used only for second copies was tried through each primary in turn.
And the timeout ignored the size of a batch, so a large frame was sent to one pair after another.

**Fix.** [The decision](../../decisions/spurious-failovers.md) has the rule, the figures and the cost, which is a longer tail of acknowledgments on busy hosts.

**A regression of the first fix.** An independent tester (a model) found that frames waited 2 s for a receiver that hung after several stalls. The timeout now has a limit, which `test_hang_after_repeated_stalls_is_found_within_a_second` checks.

**Tests.** `test_busy_hosts_cost_less_than_two_percent_of_resent_bytes`, in which the earlier rule resends 5.5% and 8.3%; `test_timeout_doubles_until_it_exceeds_the_pauses`; `test_hung_receiver_is_not_tried_through_each_primary`; and
`test_largest_frame_has_the_time_that_its_size_needs`.
