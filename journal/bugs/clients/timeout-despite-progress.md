# Frames timed out on a slow link while acknowledgments kept arriving

**Found by** an independent tester (a model). The error was "not acknowledged in 5 s".

**Cause.** A batch in flight expired by its own send time. The receivers' credit admits more than a slow link carries in `timeout`.

**Fix.** No batch expires unless nothing was acknowledged for `timeout`, as the manual states.

**Test.** `tests/unit/sender/test_core.py::test_sent_frame_does_not_time_out_while_others_are_acknowledged`.
