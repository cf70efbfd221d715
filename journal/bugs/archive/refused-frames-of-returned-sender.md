# A run stayed complete after it had refused the frames of a returning sender

**Found by** the author of the finishing rules (a model), while listing their limits.

**Symptom.** A sender was paused across a takeover. After 10 s without a connection it counted as dead, and `finish` fixed the
count at the frames that it had reported. When it returned, its higher frames were refused. Only the sender got an error: status
called the run complete.

**Cause.** The registry stored the higher extent of the returning sender, but compared it with nothing.

**Fix.** The finish stores the sessions whose senders it presumed dead. If one of them later reports an extent past the count,
the count becomes uncertain until an operator confirms it. A sender that was connected at the finish changes nothing by passing
the end, because the finish covered its buffer.

**Rejected.** Marking the count at the finish itself would require a confirmation after every crash of a sender.

**Cost and limit.** One list in the frame set's record. The frames are still refused. For the time until the sender returns, see
[the later fix](../finishing/complete-while-sender-is-presumed-dead.md).

**Tests.** `test_run_is_not_complete_after_a_sender_presumed_dead_returns_with_refused_frames` and
`test_count_is_uncertain_if_a_sender_presumed_dead_returns_with_higher_frames`.
