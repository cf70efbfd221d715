# A second reading of the last fixes' tests and limits

**Read by** a second reader (a model), who wrote none of them. It continues [the previous reading](second-reading-of-later-changes.md), and covers the commits after d063843e. "Run" marks a verdict from an experiment; the others come from reading.

## Changed tests

| Change | Verdict |
|---|---|
| [The oracle of a lost result](returned-corrupt-copy-failed-the-oracle.md), in db0ede29 | **Looser, and the old rule was wrong.** It excuses only a corrupt copy that a receiver has listed to a coordinator since the loss was shown, and a receiver with an intact copy sends the same messages. A takeover alone excuses nothing. The excuse is slightly wider than necessary, because a repeated or refused message of that stream counts too. The audit at the end of each seed is unchanged |
| The gateway's simulation | **Stricter.** A host that leaves now goes through the real `remove_source`, and not through a copy of it. No earlier schedule or expected outcome has changed. The JUNGFRAU's simulation passes the clocks as the service does |
| The queue of a peer without PING | **Looser in one respect, and restored.** The old expected failure required that a probe was not confirmed at once, which the new tests require for much longer. But they use no socket, so none showed that a handshake of ZMTP 3.0 selects this path. The old test is back, and passes, as `test_probe_of_a_peer_that_announces_zmtp_3_0_is_not_confirmed_at_once` |
| The probe during a backlog, in 392da2ec | Accepted. Its old workload, one message in 3 s, is that of a busy detector without a backlog, and has a test of its own with the opposite outcome |
| The silent majority, and the JUNGFRAU's restarted assembler | **Stricter.** The first now requires all four acknowledgments. The second requires mixed frames, so it cannot pass without any |
| The edited input, and the JUNGFRAU's incomplete count | As strict. Each case that still fails is still expected to fail, and has its row in the README |
| Three timing files that are now refused | **The old expectations were wrong.** Each has a line that can be a row or a comment, and the wrong choice shifts every later value for good. Each file moved to the refused cases, and the rest of its case is still read |
| A title above a commented header, in 6f4bdf9b | Accepted. The old file has two commented lines that could be the header |
| The tooltip, in dddf3d88 | **Stricter.** It only adds positions, and each is measured in the script that moves the pointer |
| [No interim reports of a merge](slow-merge-poll-yielded-twice.md), in `tests/conftest.py` | Accepted. It removes a dependence on wall time, no test had asserted those reports, and one does now. A merge in a subprocess keeps them |
| The mutation `skip-token-check`, and the scenarios `leases` and `calm` | Accepted. The checkers are unchanged, and the scenarios are only longer |
| `test_archived_deletion.py`, and the export after a reset in `test_gateway_without_registry.py` | As strict, or stricter. Two waits now name the state that the next step needs, and two more files are removed in turn |
| A patch of faint spots, in 315818db | **Looser, and restored.** The fix for smooth scatter made one frame of the test a non-hit, and its spots were narrowed from 1.4 pixels to 1. The old frame is now the expected failure `test_frame_of_faint_spots_that_merge_into_a_smooth_area_is_kept`, in the README's row |
| The redraw of `status --watch`, in 3e2ac663 | As strict. The leases are claimed after the first screen, and the assertions are unchanged |
| The names of inputs, in ee0499f0 | As strict. The helper omits only the empty digest, which a test of the registry shows to mark no run |

## Races in new tests

| Test | Dependence | Change |
|---|---|---|
| 14 cases in `test_installed_code.py`, of which two are new | A script that is written in the clock tick in which an attempt starts counts as that attempt's output. A tick is 4 ms, and only the start of a slot lay between the two. Run: with that clock 2 s behind, all 14 failed. No failure was seen with the real clock | The scripts are a minute old, and all cases pass with either clock |
| `test_reset_makes_no_new_archive_of_a_mount_point` | One refusal needs a coordinator to answer a probe within 1 s, which has since become 5 s. The last exports did not wait for the receivers to join the third registry | The command repeats the probe in this test, which also waits for the receivers |
| `test_supervision_resumes_after_an_error` | It compared every log record of the process, also those of other tests' threads | It compares the guard's records |
| `test_status_counts_the_incomplete_frames_of_a_gateway_and_its_successor` | A stop waits 1 s to learn of a successor. Run: the test also passes if that time is 0 | None |

The other new tests use a virtual clock and fixed seeds, or wait for a state. Eleven new or changed cases with a cluster passed four times each. The tests of the JUNGFRAU's counters, of discards and of failover passed with three hash seeds.

## The limits

A row counts if the fact cannot be known, *and* the outcome is refused or marked, or a mark would have to cover every healthy run.

| Case | Verdict |
|---|---|
| A JUNGFRAU's module whose counter is behind, or that has missed an acquisition | **They count only in part.** Where the end pauses the run or warns, they do. Run: with a module that had also started three periods later, 27 of 30 frames were mixed without either mark. So were two whole runs of a scan whose counters were set equal before it ended. The twin of each stream has lost frames, so a mark would cover no healthy run. They are now a known issue, with `test_run_is_marked_although_only_a_loss_shows_that_a_counter_is_behind` |
| A missed trigger, while the triggers go on | It counts by the exception. No frame is absent, and the headers are those of a module that has started earlier |
| A missed trigger before a gateway's first frame | The new condition is true: the gateway looks for earlier frames once, at its start |
| A bright area without distinct spots | It counts. The frame is kept as unclassified, and to keep an area that most frames share would keep every blank of such a beamline. Spots that look like smooth scatter are discarded without a mark, and are rightly a known issue |
| A missing mount at the output of `export cluster` | It counts, because the export warns of each such directory on a local disk. If no coordinator answers within 5 s, that warning also replaces the refusal of a directory that a waiting archiver names |
| A silent majority of receivers; a record that every member lacks | Both conditions are true. The first costs 2.6 s in its test, and the second is a refusal |
| A Stream V2 series that is lost whole, with no series after it | It counts, weakly. A detector that is switched off gives the gateway the same events, so the mark would follow every healthy shift. No run or status claims anything about that series, and its row says what shows it |
| A line of units in a timing file without a frame column | It counts by the exception, but had no row, and the manual said that such a file is refused. Run: the line is stored as a row if all values are texts, and also if its cell in a column of numbers is empty. The bytes are those of a healthy file, so a mark would cover each such file. Both pages now state it |
| The merge of a stage after its parent's deletion | **It does not count.** The registry had the parent's mark, and deleted it. It is now a known issue, with `test_merge_of_a_stage_warns_of_the_mixed_code_of_a_deleted_parent` |
