# Half of a JUNGFRAU run was lost, and status, log, metrics and exit status showed nothing

**Symptom.** The readers were paused for 25 s, and slsReceiver dropped 735 of 1,500 frames. With `--exclude-gaps`, health was `ok` 10 s later. The gaps' reason blamed the detector, and the gateway counted no drop.

**Rule broken.** Green means good. An exclusion that an option makes in advance is nobody's acceptance of a loss.

**Fix.** A gateway's run with `on_gap="exclude"` keeps the warning "Frames lost" while it has a final gap, for both protocols. A JUNGFRAU skips no `frameNumber`, so the frames that no port has delivered before a later one
are logged as `lost_frames`, and count as dropped. Those before the gateway's first image do not, because its predecessor may have saved them.

**Tests.** `tests/unit/health/test_gateway_losses.py::test_warning_outlasts_the_loss` and
`tests/integration/test_gateway_sls.py::test_frames_that_no_port_delivers_are_logged_and_keep_a_warning_although_excluded`.
