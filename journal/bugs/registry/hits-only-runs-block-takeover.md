# Kept hits-only runs of one-frame wedges stopped the registry for good

**Found by** an independent tester (a model).

**Symptom.** With 40 such runs over 1.32 M frames, one kill of the coordinator ended all service. Each successor spent 5 CPU seconds or more in one step of its load, and was deposed. A restart of every node changed nothing.

**Cause.** `expand_blocks` added the ranges of the skipped wedges one by one in Python, and each load repeated that. The election took [busy for dead](../../decisions/busy-is-not-dead.md).

**Fix.** Wedges of one frame need no expansion. Many ranges are written as run containers of roaring's portable format with NumPy, because pyroaring has no call that adds them. The longest step of that takeover fell to 0.1 CPU seconds.

**Test.** `test_many_ranges_of_blocks_match_their_definition`, and `test_takeover_makes_no_call_for_each_wedge`.
