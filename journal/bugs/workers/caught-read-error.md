# A caught MemoryError in a frame read committed a partial result

**Found by** an independent tester (a model), with an address-space limit and `except Exception` in the processor: 2 of 24 frames.

**Cause.** The slot recorded only the project's own errors.

**Fix.** Any exception that leaves a frame read fails the attempt, except the `GeneratorExit` of a processor that stops reading. A caught
failure to read an attachment had the same effect, for example a result without the mask, and now fails the attempt too. It costs nothing.

**Tests.** `tests/unit/test_attempt_progress.py`: `test_any_caught_error_of_a_frame_read_fails_the_attempt` and
`test_caught_error_of_an_attachment_read_fails_the_attempt`.
