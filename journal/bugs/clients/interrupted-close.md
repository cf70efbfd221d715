# One Ctrl-C discarded the buffer without naming it, or made `close` hang

**Found by** an independent tester (a model). 2,000 of 2,000 frames were discarded with a bare `KeyboardInterrupt`.

**Cause.** `close` aborted at any interrupt, without counting them. In `send_image`, an interrupt between the registration of a
reservation and the `try` left it unresolved, and `close` waited for it.

**Fix.** The first `KeyboardInterrupt` or `SystemExit` is raised after the flush. The second aborts, and carries the unsaved ranges as a
note and as its cause. The caller creates a reservation before it registers it, and a failure is recorded before the reservation is removed.

**Tests.** `tests/faults/test_sender_close.py`: `test_first_interrupt_during_the_flush_saves_the_buffer`,
`test_second_interrupt_names_the_discarded_frames` and `test_interrupt_at_each_step_of_send_image_leaves_a_sender_that_closes`.
