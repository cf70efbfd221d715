# An unreported repeat in the session of its original was discarded

**Found by** a developer (a model), while fixing [the repeats of other sessions](../archive/release-drops-crashed-senders-repeat.md).

**Symptom.** Under `--keep hits --release`, a sender repeated an unreleased non-hit that it had itself saved, and was killed between the
acknowledgment and its next report. A release over 10 s later removed the frame.

**Cause.** The repeat has the address of the original, so no inventory changes. Only the receivers' memory held it, for 10 s after their next sync.

**Fix.** The sender reports the frame's row a second time, and sends the repeat only after the receipt. The registry already protected a frame
that is reported twice, and now also does if one report has both rows. No message or stored format changes.

| Other option | Why not |
|---|---|
| Protect every frame of a session without a final report | One crash would archive a whole run |
| A release waits for a report | A paused sender would stop releases, and a crashed one never reports |
| Store the repeat first, and acknowledge it after its report | During a pause between the two, a release can drop it, and the receipt does not say so |
| Receivers list their repeats | A retry after a timeout looks the same, and a receiver's restart forgets the list |
| The sender opens a new session for a repeat | It interrupts the sender's other frames |

**Cost.** Such a repeat takes one more registry call, and waits during a registry outage. It waits in the [buffer of repeats](../clients/repeats-fill-the-sender-buffer.md).
The sender must be upgraded.

**The first fix was incomplete.** An independent tester (a model) lost 20 of 20 duplicates that were submitted before their originals were
acknowledged: only repeats of saved frames were announced. The sender now checks again when two receivers have confirmed a frame. It then announces
an unannounced repeat and sends it once more. Holding the duplicate until its original has an outcome would save that transfer, but would make it wait
for a paused holder of the original. Test: `test_duplicate_of_an_unacknowledged_frame_is_announced_and_sent_again`.

**Tests.** `test_unreported_repeat_in_the_session_of_the_original_is_archived_whole` kills a real sender. Its earlier version modelled the sender,
and is now `test_announced_repeat_of_a_crashed_sender_is_archived_whole`.
