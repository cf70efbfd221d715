# Acknowledged repeats of released or discarded frames were dropped

**Found by** an independent tester (a model).

**Symptom.** Frames that were sent again after the loss of their archive file, or after their discard, were acknowledged and then
deleted.

**Cause.** A repeat in the same session has the address of the released copy, which was still to be dropped. The record that
protected repeats of other sessions was lost in a restore.

**Fix.** Only the copies listed at the release are dropped, once. Any other copy is saved again. The failed attempts are in
[retention.md](../../decisions/retention.md#repeats).

**Cost.** Some stale copies count as repeats, and are archived again.

**Tests.**

- `tests/faults/test_retention.py::test_repeat_of_the_open_sender_restores_a_lost_file`
- `tests/unit/registry/test_retention.py::test_discarded_frame_is_restored_only_with_two_copies`
- `tests/unit/registry/test_retention.py::test_repeat_survives_a_restore_that_forgets_its_session`
