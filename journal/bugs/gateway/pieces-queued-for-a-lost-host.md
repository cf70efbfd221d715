# Readers kept the pieces for a lost host's assemblers for five minutes

**Rule.** Whoever holds work must make progress or lose it.

**Symptom.** A gateway host failed without closing its connections. The route left its assemblers 1,000 frames ahead, and the live readers kept the pieces of the earlier stripes until the link ended. The run could
get its undeclared finish first, so those frames were saved after their wedges had been processed.

**Fix.** An assembler that the leader has not heard from for half of `--silence-timeout` is unresponsive, and its stripes move like those of one that has ended. It keeps its floor and its link, so the frames that it holds
are not given up. The test's model missed a second holder of work: the batch of a blocked `send`. Its ten pieces held back the reader's watermark, and so every frame that lacked a piece of that port. The reader now gives that batch to the successor too.

**What it costs.** Silence does not tell a pause from a loss. Consider a frame of which one reader has written its piece to the socket, and another has not. If the assembler is lost, the frame is only as whole as the successor can make it, and waiting makes it late.
If the assembler is paused, waiting makes it whole. So after a pause of over 150 s such frames now lack pieces, where they were whole before. An [earlier design](../../decisions/jungfrau-gateway.md) moved the stripes after 1 s, and that cost rows in 30 of 700 frames.

| Option | Verdict |
|---|---|
| End the link earlier | It loses every frame that a paused assembler holds |
| Move only the stripes of which no reader has sent a piece | Lossless after a pause, but the other frames are still late after a loss, and it needs an answer from every reader |
| Readers keep each piece until its frame is assembled, and send it again | Lossless in both cases. Not built: it needs a third queue in each reader, acknowledgments, and a watermark for each assembler |

**Tests.** `test_pieces_queued_for_a_lost_host_are_stored_within_the_silence_timeout` in the model, and `test_other_assembler_takes_the_pieces_that_are_queued_for_an_unresponsive_one` with real processes.

**Left open then.** The loss after a pause was first listed as something that cannot be known. The last option shows that it is avoidable, so it is a known issue. `test_frames_of_a_paused_assembler_stay_whole` is expected to fail
for a pause of three quarters of the silence timeout: with a lag of five frames between two ports, five frames lack a piece.

**Later.** The fix above [was undone](../../decisions/jungfrau-matching.md), so `test_frames_of_a_paused_assembler_stay_whole` passes, and the pieces for a lost host again wait for up to five minutes.
That is a known issue, and `test_pieces_queued_for_a_lost_host_are_stored_within_the_silence_timeout` is expected to fail.
