# A successor never ended the pause for a lost first frame

**Found by** an independent tester (a model), as a lead.

**Symptom.** A module that has lost its first frame pauses the run until the end shows that it counts like the others. After a restart of the gateway, that run stayed paused.

**Cause.** The successor kept the reason of the resumed run for good, although it found the same doubt, and withdrew its own copy.

**Fix.** An inherited reason ends if the successor has found the same one and has withdrawn it. A module that is known to count differently now has a reason of its own, so that no successor withdraws that.

**Test.** `test_successor_ends_the_inherited_pause_for_a_lost_first_frame`.
