# The probe of a busy detector without PING never ended

**Found by** an independent tester (a model), as a regression of [the fix for a probe that ended at once](probe-without-ping-ended-at-once.md). After withdrawn settings, ten of ten series that were 2 s apart had a `settings_error`.

**Cause.** The probe needed 4 s without a byte, and each series restarted them.

**Fix.** The 4 s count from the request, and only an outage or a new connection restarts them. The probe then ends at the first pause of 50 ms between messages. Series that arrive before that are still marked, and `DELETE /next-run` takes 2 s with such a detector.

**Rejected: mark only the first series.** A delayed connection can hold other series before that of the settings, which would then take the next ones.

**Cost.** A backlog that is still arriving after 4 s, and that stalls exactly between two messages, ends the probe. That is the known issue of a delay of over 4 s.

**Tests.** `test_probe_of_a_peer_without_ping_ends_between_frequent_series`. `test_probe_of_a_peer_without_ping_lasts_while_its_messages_arrive` had one read in 3 s, which was this bug, and now has a backlog without a pause.
