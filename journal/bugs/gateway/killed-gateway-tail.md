# A killed gateway's last images were not a gap

**Found by** an independent tester (a model). 200 of 300 received images were neither saved nor listed, and the run was complete.

**Cause.** The next gateway finished the run at its highest saved image, as if the detector had stopped early.

**Fix.** The rest of the armed count is a gap if a restarted gateway gets the next start message from every endpoint, or if the next series began without an end
message. After SIGTERM or silence the images may still come, and an exclusion would be permanent, so the count is uncertain until a
continuation confirms it. A derived count without `stopped_early` did not work: it waits for the dead sender.

**Cost.** A series that was aborted while the gateway was down lists images that were never taken.

**Tests.** `tests/integration/test_gateway.py::test_restart_finishes_a_run_whose_series_ended_meanwhile`,
`test_series_without_an_end_message_lists_its_tail_as_a_gap` and
`tests/integration/test_gateway_continuations.py::test_end_message_after_a_restart_lists_the_unsaved_tail`.
