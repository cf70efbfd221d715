# The probe of a detector without PING ended at once, even during an outage

**Found by** a reviewer (a model), by reading. The series of withdrawn settings could take the next ones, although the gateway had logged `link_down`.

**Cause.** A peer that announces ZMTP 3.0 was trusted without any condition.

**Fix.** Its probe now needs 4 s without a byte, which is longer than an outage takes to show. After an outage, those begin only when TCP's doubled retransmission delay has passed. That costs such a detector's scan 4 s after each failed point. It is evidence and no proof, so the known issue stays, for a proxy that holds the series and for the detector's own delay.

**Tried: a PING regardless of the version.** libzmq 4.1.4, 4.2.5 and 4.3.2 all announce 3.0. The last two answered, and 4.1.4 ignored the PING and went on sending. So a missing PONG means either a delay or an old peer, unless every connection begins with a PING. That was not built: a peer that never reads it resets the connection when it closes, which discards the images that its kernel has not sent, and no physical detector was available.

**Tests.** `test_probe_of_a_peer_without_ping_outlasts_an_outage_and_its_retransmission`, `test_probe_of_a_peer_without_ping_lasts_while_its_messages_arrive`. `test_queue_of_a_peer_without_ping_is_not_taken_for_empty` is still expected to fail.
