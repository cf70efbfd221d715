# A late start message did not reach continuations, and its `store_only` misses the first run

**Found by** an independent tester (a model), for the first run, and by a developer (a model), for continuations.

**Symptom.** The start message arrives after the gateway has had to create the run. That run has a processor despite `store_only`.
Images after the finish, or after a restart, went to a `NAME-part2` with a processor, and without the start message and its label.

**Cause.** A continuation copied the first run, whereas only `NAME-with-start` holds a [late start message](late-start-message.md).

**Fix.** A continuation takes its metadata and attachments from the oldest run over the series that has the start message, and
has no processor if that says `store_only`.

**Cost.** One listing of the runs for each continuation of a run without a start message.

**Left open then.** The first run exists before its label is known, and a run's processor is immutable. Creating it without one would leave
an ordinary series unprocessed while its start message is missing. Deleting it would remove a run that clients follow and that
the gateway's chain begins with. Pausing it would leave a warning in status for ever. `run pause` stops its processing.

**Tests.** `test_continuation_after_a_late_store_only_has_no_processor` in `tests/integration/test_gateway_continuations.py`, and
`test_late_store_only_leaves_no_run_with_a_processor`, which is expected to fail.

**Later.** Fixed: [a run without a start message has no processor](../../decisions/series-by-ids.md), and `test_late_store_only_leaves_no_run_with_a_processor` passes.
