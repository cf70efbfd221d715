# An assembler that joined after a port's end delayed the finish of its run

**Found by** CI: `test_every_frame_is_accounted_for[assembler]` timed out once, for an acquisition that ran just when the killed assembler's successor was due to join. The cause was inferred from that log and the code.

**Cause.** A joining assembler gets a floor in every open acquisition. A reader sends a watermark only when it changes, so after the port's end the new assembler got none, and awaited the port for all of `--reorder-timeout`.

**Fix.** A reader keeps the latest watermark of each open acquisition, and gives it to each new assembler.

**Test.** `test_assembler_that_joins_after_the_end_of_a_port_gets_its_last_watermark`.
