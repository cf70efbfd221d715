# `close` succeeded with frames unsaved while another thread was closing

**Found by** an independent tester (a model). 97 of 100 frames were unsaved when the program exited with 0.

**Cause.** `Sender.close` returned at once if the intake was already closed.

**Fix.** Every call waits for the outcomes and raises `UnsavedFramesError` if there is one. Leaving `with` does not raise again on a
thread that has had the outcome from `close`, so a program that catches the error inside the block works as before.

**Tests.** `tests/faults/test_sender_close.py::test_second_close_waits_for_the_frames` and
`test_every_thread_that_closes_gets_the_unsaved_ranges`.
