# Losses on two ports in turn hid a missed trigger

**Found by** the seeded property test, in 3 of 400 schedules with a restart. It needs no restart if the modules have delivered different first frames.

**Symptom.** A module missed a trigger. One frame then had only the pieces of that module, and another only those of the others. The later frames were mixed, and named no port.

**Cause.** Each port had one reference frame, the latest in which it had not disagreed. After those two frames, no reference had both modules, so their clocks were compared only from the next whole frame on.

**Fix.** A reference is dropped only when a later one has all its ports. An assembler keeps at most 16.

**Test.** `test_trigger_that_is_missed_while_the_modules_lose_frames_in_turn_pauses_the_run`.
