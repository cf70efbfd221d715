# Received pieces were thrown away

**Found by** independent testers (models).

**Symptom.** A port that paused for 3 s lost 938 of 6,000 received pieces, and an assembler that paused for 150 s split frames. The exit status was 0.

**Cause.** A piece had only one destination, its frame. And silence was taken for the loss of an assembler.

**Fix.** Such pieces go to a side run, and a discard changes the exit status. A silent assembler keeps its stripes until its link ends, and the run is not finished meanwhile. [The decision](../../decisions/jungfrau-matching.md) has the costs and the wrong guesses.

**Tests.** `test_pieces_of_a_port_that_pauses_go_to_a_side_run` and `test_frames_of_a_paused_assembler_stay_whole`.
