# A receiver dialed each lost peer for ever

**Found by** a developer (a model), who read what the loss of 32 receivers leaves running.

**Symptom.** Each survivor kept a thread for each lost or retired peer, which connected up to twice a second until the survivor restarted. A copy for a peer that had returned waited for that backoff, which is longer than a sender's stall timeout.

**Cause.** The forwarder used the reconnecting stream of a sender, and never closed one. A sender must reconnect to learn that a receiver is back. A forwarder need not, because a sender names the peer.

**Fix.** A forwarding stream ends with its connection, and the next copy opens another. The gain in CPU time was not measured.

**Test.** `test_unreachable_peer_is_dialed_only_for_a_copy`.
