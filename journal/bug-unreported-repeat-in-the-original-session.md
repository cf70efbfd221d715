# An unreported repeat in the session of its original is discarded

**Open.** Found by a developer (a model), while fixing [the repeats of other sessions](bug-release-drops-crashed-senders-repeat.md). Shown on the registry's model only.

**Symptom.** Under `--keep hits --release`, a sender repeats an unreleased non-hit that it has itself saved, and crashes between the
acknowledgment and its next report. A release over 10 s later removes the frame. By the code, a pause or a cut-off of that length has the same effect.

**Cause.** The repeat has the address of the original, so no inventory changes. Only the receivers' memory holds it, for 10 s after their next sync.

| Option | Verdict |
|---|---|
| Protect every frame of a session without a final report | Rejected. One crash would archive a whole run |
| A release waits for a report | Rejected. A paused sender would stop releases, and a crashed one never reports |
| Receivers list their repeats in `SyncReceiver`, and the registry retains them | Not built yet, and the next thing to try. A retry after a timeout looks the same, and a receiver's restart forgets the list |
| The sender opens a new session for a repeat | Not built. It is complete, but interrupts the sender's other frames |

**Test.** `test_unreported_repeat_in_the_session_of_the_original_is_archived_whole`, expected to fail.
