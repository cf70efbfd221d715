# One preempted thread stalled `send_image`

**Found by** a reviewer (a model), in a benchmark. Taking a tenth of the CPU time in bursts cost 56% to 75% of the rate, so a detector's 1,100 images/s held in only two of six runs.

**Cause.** The caller waited for every thread's piece, and dropped a thread after each long wait.

**Fix.** The caller repeats a late piece, and a job gets only the threads that speed its caller up. [The decision](../../decisions/late-pieces.md) has the options and their numbers. It costs a longer call at low rates, and `ndarray.resize` raises while a thread is late.

**Tests.** `tests/unit/sender/test_thread_team.py` blocks a thread inside its piece, and checks that the call returns and that the thread harms no later image.
