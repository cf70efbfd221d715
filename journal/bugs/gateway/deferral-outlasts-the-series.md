# A complete series stayed unsaved for 30 s

**Found by** an independent tester (a model). A reordered start message followed every image of its connection, and another connection
lagged by 0.3 s. No release had this bug.

**Cause.** The [deferral](reordered-start-splits-series.md) ended early only after a further message on the start message's own connection.

**Fix.** An end message on any connection also ends it, once no connection can hold another start message.

**Test.** `test_deferral_ends_when_the_lagging_connection_has_delivered_the_end_message`.
