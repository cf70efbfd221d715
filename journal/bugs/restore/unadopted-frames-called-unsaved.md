# After a restore, frames that awaited adoption were called unsaved and could be excluded

**Found by** the author of [the fix for reads](restore-denied-released-frames.md) (a model).

**Symptom.** `gaps` gave the reason "no sender saved it" for released frames that a restore had forgotten. An operator who then excluded
them by number removed saved frames from the run for good.

**Cause.** The reason of a gap ignored the adoption, and only `exclude_gaps` waited for it.

**Fix.** Until the adoption is complete, the reason names it, and an exclusion of an unsaved frame by number is refused with that cause.
Waiting was rejected: the call would then exclude the frames just after their return.

**Cost.** A true gap cannot be excluded during the adoption either.

**Test.** `test_frames_that_await_adoption_are_neither_called_unsaved_nor_excluded`.
