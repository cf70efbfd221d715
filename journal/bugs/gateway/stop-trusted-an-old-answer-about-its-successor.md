# A stopping gateway trusted an old answer about its successor

**Found by** a reviewer (a model), by reading. During an outage of the registry, a JUNGFRAU's gateway left its partial frames to a successor that may have ended. They were then gaps of the run, with their pieces in a side run. The manual says that it stores them with masked rows.

**Cause.** After its timeout, `has_connected_peer` returned the last answer, of any age.

**Fix.** Only an answer to this request counts.

**Tests.** `test_peer_that_was_connected_before_an_outage_of_the_registry_is_not_confirmed`.
