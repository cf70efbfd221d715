# A stopping gateway stored partial frames that its successor had whole

**Found by** an independent tester (a model): with one port 0.2 s behind, a hand-over left six frames with a masked module. Without any skew, 3 of about 25 hand-overs left one.

**Cause.** A stop cuts each port at another frame. The frames between the cuts timed out and were saved, and the successor skips every frame that the run has.

**Fix.** A stopping gateway asks the registry whether another gateway of its endpoints is connected. If so, the frames past the lowest cut keep waiting until the acquisition is closed, and their pieces then go to a side run.
So the run lacks those frames, the successor saves them whole, and no piece is lost if the successor fails. A port that a saved frame has already given up is not awaited, so a dead port moves nothing to the side run.

| Option | Verdict |
|---|---|
| Discard the pieces | Not built. A connected successor may not have subscribed yet |
| Read on until every port has reached the same frame | Not built. It needs a second round of messages, and a service manager stops the readers by itself |
| Ask only while an acquisition is open | An independent tester (a model) began one while the readers drained, and got 39 partial frames |
| Do this without a successor too | Not built. The frames would be gaps, where now they lack only some rows |

**Cost.** Such a hand-over leaves a small side run. A stop takes 1 s longer if the registry is down.

**Tests.** `test_gateway_that_stops_between_two_acquisitions_asks_for_its_successor`, `test_hand_over_stores_no_partial_frame_that_the_successor_has_whole`, and the seeded `test_hand_over_leaves_each_frame_whole_in_one_of_the_two_gateways`.
