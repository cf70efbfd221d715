# Two runs of one acquisition were recognized by their hosts' clocks

**Found by** the developer (a model) of [the first check](disconnected-predecessor-duplicates-runs.md), and by an independent tester (a model), who had the lead of a false pause.

**Symptom.** If the first gateway had no connection to the registry, the acquisition during which the second started was processed twice. So was every acquisition if their clocks were over 2 s apart.
And a single port's next acquisition with the same numbers was paused in error if it followed a hand-over within 2 s.

**Cause.** The check took equal headers and arrival times within 2 s for one acquisition. A gateway that starts in the middle has another arrival time.

**Fix.** A run records three facts: its gateway, the checksum of each port's first piece, and the latest run that was over before its gateway subscribed. Two exposures differ in their noise, so the checksums tell two acquisitions with equal headers apart.
A run that begins in the middle has no first piece, and whether it is a duplicate is not known when it is created: the other gateway may be dead, or only cut off. So the registry records its first frame on the other run, and pauses that one before it saves such a frame.
The gateway's own two rules for pausing a duplicate are deleted.

A second fault showed on the way. A gateway's doubt replaced the registry's reason, and the withdrawal of that doubt then resumed the duplicate. Only an operator now ends that reason.

An independent tester (a model) then broke the new check in three ways. It examined only the latest candidate, which could be the predecessor's next acquisition, a regression, or the run of a gateway that had been stopped again.
And it required equal `rx_jsonpara` values, which can change before a successor's first frame. It now examines every candidate, and compares those values only between two runs that have their first frames.

| Option | Verdict |
|---|---|
| Pair each run with at most one of the other gateway, in order | Not built. If one gateway has an acquisition more, the pairs shift, and a duplicate stays unpaused |
| Pause the new run if the other has an open sender | It was the gateway's rule. It paused a run in error if the predecessor was only saving its buffer |

**Cost.** Either of the two runs can be the paused one. A simulator that replays the same bytes with the same numbers to two overlapping gateways can have a later run paused in error.

**Tests.** `test_later_run_of_an_acquisition_that_two_gateways_have_stored_is_paused`, `test_run_is_paused_when_it_gets_a_frame_of_the_run_of_a_later_gateway`,
`test_rest_of_an_acquisition_is_compared_with_each_run_that_has_its_numbers`, `test_gateway_that_withdraws_its_doubt_leaves_the_pause_of_a_duplicate` and `test_repeated_acquisition_of_a_single_port_after_a_hand_over_is_not_paused`.

**Open.** A further independent tester (a model) showed the price of ignoring the `rx_jsonpara` values. If the lookup is late, a run that lacks its first frames is paused as a duplicate of an earlier point with the same numbers.
Comparing the values again would leave true duplicates unpaused, so the false pause stays. `test_rest_of_another_point_is_no_duplicate_after_a_late_lookup` is expected to fail.
