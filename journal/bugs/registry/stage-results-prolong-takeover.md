# Each kept stage prolonged a takeover

**Found by** an independent tester (a model).

**Symptom.** One kill caused 4 takeovers with 32 processed stages of 13,200 wedges. With 130 stages, the registry once never answered again.

**Cause.** `count_completed_frames` visited each completed wedge that lacks a frame, which in a stage is every wedge. It cached the sum, so only a takeover paid for all of them, in one step.

**Fix.** The count is three bitmap operations, and the cache is gone. The same kill costs one takeover and 1.4 s.

**Test.** `test_takeover_makes_no_call_for_each_wedge`.
