# Frames that no processor had examined were discarded

**Found by** an independent tester (a model).

**Symptom.** A Python hit finder set `hit_frames`, but returned before it read a frame, or after it had loaded all frames and examined two.
`archive --keep hits --release` destroyed the hits among the others.

**Cause.** The worker took a result for complete if the processor had read all frames, or none. Reading is not examining.

**Fix.** The commit says whether `is_complete` is the processor's declaration or the worker's inference, and only a declaration permits a discard.
Status warns at the first undeclared wedge. A result with `hit_frames` whose processor read nothing is not complete at all.
Nor is an undeclared one in a run that has declared results: a second tester's processor declared each frame that it examined, and examined none of one wedge.
A stage's selection is no evidence either, because it would outlive the forced deletion of the undeclared parent.

Removing the inference altogether was the first plan. Every undeclared hit finder would then have passed all frames to its stages, lost
`--hits-only`, and had no non-hits in its frame table. Those uses destroy nothing, so they keep the inference.

**Cost.** Users of `--keep hits` must add one line to a Python processor. Until they do, their archive holds every frame.

**Tests.** `tests/unit/registry/test_discard_evidence.py`, and `test_completeness_of_a_python_processor`.
