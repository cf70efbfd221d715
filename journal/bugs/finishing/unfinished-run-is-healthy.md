# A run with every frame but no finish read as healthy

**Found by** an independent tester (a model). The program ended between `close` and `finish`, and the short last wedge waited under "Waiting for frames".

**Cause.** The advice to finish needed fewer frames than expected.

**Fix.** It is also given while a short last wedge waits.

**Test.** `test_short_last_wedge_of_an_unfinished_run_needs_action`.
