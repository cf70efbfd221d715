# Metadata that waited for a full receiver slowed every repair

**Found by** an independent tester (a model), an hour after [the change that caused it](../../decisions/repair-rate.md#the-planner). No released version has it.

**Symptom.** With one full receiver and 1,000 kept runs, the repair after a loss ran at 2.5 MB/s. It had taken 2 s before.

**Cause.** Each run's descriptor lacked a further copy that only the full receiver could take. Those entries shared each source's queue with the frames, and every entry went last after one task.
So the frames got one small task for each rotation of the queue, and tasks grow only with the measured rate. The design had made sure that no such entry hides another, but not how long a turn takes.

**Fix.** Second copies have queues of their own, which are planned first, and an entry stays first for as long as it yields tasks.

**Cost.** Further copies of metadata wait while a target has enough second copies to make.

**Test.** `test_metadata_that_waits_for_a_full_receiver_does_not_slow_second_copies`.
