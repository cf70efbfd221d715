# A gateway's kill just after a whole series left its run open

**Found by** an independent tester (a model). All three armed images were saved, and the gateway was killed within `--reorder-timeout`. A step scan waited for the result before it armed
the next series, and the successor waited for the next series before it finished the run.

**Cause.** The successor asked for the proof that a series has ended even where the saved images already give it. That broke the rule that the arrival of every armed image declares the count.

**Fix.** The successor lists the open runs after `--reorder-timeout`, and declares each Stream V2 run that has all its armed images and no sender. A JUNGFRAU's run still waits,
because several starts of the detector can be one acquisition. So does a run that lacks images, which may still come.

**Tests.** `tests/integration/test_gateway_restarts.py::test_successor_declares_a_run_whose_armed_images_are_saved`.
