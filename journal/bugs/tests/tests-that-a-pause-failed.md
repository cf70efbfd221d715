# Three tests failed after a pause of a few seconds

**Found by** comparing the tests with the product's short timeouts. Each race was proved with a pause, and each changed test passes with the same pause.

| Test | Pause | Cause | Fix |
|---|---|---|---|
| `test_restart_resumes_a_run_only_if_its_numbering_identifies_it` | Coordinators, 15 s from the successor's start | After `LOOKUP_TIMEOUT`, the gateway starts a new run, as it should. | The test's gateways wait for their lookup. A second test, which accepted both outcomes, now requires the resumed run. |
| `test_slot_processes_further_wedges_during_the_commit_delay` | etcd, 6 s after the first grant | Three claims had to fit into the 5 s of `COMMIT_DELAY`. | The delay outlasts that test. `test_leases_outlast_the_commit_delay` keeps the other assertion, with the real delay. |
| `test_lost_file_without_hits_is_written_again_from_an_export` | The test, 10 s after the removal | The scrub restored the file before `verify` could find it absent. | The archiver is stopped until that verification has ended. |

**Wrong guess.** The gateway gives the receivers only 1 s to store the finish of a series that stopped early. `test_series_that_is_closing_when_the_outage_begins_gets_no_false_gap`
still passed with all receivers paused for 2 s, because the request was already in their socket buffers.

**Not changed.** Tests that require the history `granted`, `committed` under a lease of 2 or 3 s fail if the worker's supervisor is paused for most of that lease.
Only a longer lease would prevent that, and these tests exist to outlast it.
