# The garbage collector paused a coordinator with 10,000 runs for up to 2.7 s

**Found by** an independent tester (a model). The start of a drain had a step of 1.4 CPU seconds, which no profile of the state machine explained.

**Cause.** A callback of the collector in a real coordinator showed it. A collection of the second generation took 0.3 to 0.6 s, and a full one 2.7 s, at a load average of 130 to 290. None of them freed an object.
A drain marks every series, and those allocations started two collections within its first step.

**Fix.** The survivors of each collection are frozen, so no object is scanned twice. The whole heap is scanned only after a step-down, when the machine has become garbage. The check of space for a drain uses the
receiver's reported bytes in place of a sum over its series, and the packer's first pass after a takeover is sliced. The longest step of that drain then took 0.4 s, at a load average of 60, in one run. The changes were not measured apart.

**Cost.** A cycle that outlives one collection and then becomes garbage stays until the next step-down. A test checks that deleted runs leave none. A deposed coordinator is busy for the length of one full collection.
Marking a receiver's series is still one step, of about 0.08 s for 10,000 runs.

**Tests.** `tests/unit/registry/test_garbage_collection.py`, and `test_start_of_a_drain_examines_few_series`, which was expected to fail.
