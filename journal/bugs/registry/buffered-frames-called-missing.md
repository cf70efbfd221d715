# After `finish`, a live sender's buffered frames were missing, and the run was drained

**Found by** two independent testers (models). With a slow sender, a follower ended with 0 of 10 results, and the advised exclusion
dropped over 900 of 1,000 frames. With `on_gap="exclude"`, a `finish()` inside the sender's own `with` block excluded 950, without any fault.

**Cause.** A finish seals the session, and only active sessions made frames pending. Nothing stood for the sender until it opened its
next session. A client that called `finish` also counted as having closed all of its sealed senders.

**Fix.** A session stores the state of its sender. One that has reported is *awaited* after a seal: its partition stays pending, and
the run is not drained. That ends when the sender reopens, states that it is idle or closed, is replaced, or has had no connection for
10 s. The kernel keeps the connection of a paused process, so silence does not end it; `--force` does. Reports also name the failed
frames that are in the buffer again, which `exclude_gaps` and `finish(frame_count)` then leave alone.

**Rejected.** Reopening an idle session in a finished run made the run drained, undrained and drained again. Awaiting every connected
client would hang on a session whose `open_sender` had timed out, so a sender reports once at its start.

**Cost.** A finished run with gaps and an open idle sender drains up to 0.7 s later. A sender that is paused across a takeover, or cut
off from everything, for over 10 s cannot be told from a dead one. Its reported frames are then gaps until it returns.

**Tests.** `tests/unit/registry/test_finish_evidence.py` ("Draining"), `tests/faults/test_finish_with_live_senders.py`, and rule 2
of `tests/simulation/finishing.py` with the mutation `ignore_sealed_senders`.
