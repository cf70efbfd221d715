# A second reading of the changed tests and limits

**Read by** a second reader (a model), who wrote none of the changes. It covers the edits of existing tests and checkers from c854ddb7 to f6e3088f, and seven older commits.
The JUNGFRAU schedules and one peakfinder image were run. The other verdicts come from reading. The restorations below have had no second reader themselves.

## Weakened, and restored

| Check | Change | Now |
|---|---|---|
| `assert_nothing_is_mixed` | It skipped every paused run, and over half of the random schedules with restarted numbers have one | It skips them only where a test asks for that: a port misses acquisitions, or lags by over 2 s, and the headers do not tell them apart |
| `test_port_that_starts_a_scan_late_loses_no_piece` | It accepted any piece in a side run | Only the late port's, and none at a lag of 1.5 s |
| `test_restart_that_a_port_has_lost_with_its_end_message_joins_nothing` | Its case with equal headers was dropped | That case is back, and **shows a regression** |
| The test of a paused assembler, with real processes | It was deleted with its rule | `test_pieces_that_are_queued_for_a_paused_assembler_are_saved_when_it_resumes` |

**The regression.** With equal headers, ten frames get pieces of two acquisitions, and reach the writer *before* their run is paused. The old matcher kept them apart, so this is no limit.
The same happens in 8 of 200 random schedules with restarted numbers, and in 18 of 200 with kills. All were simulated. It has [since been fixed](../gateway/first-run-of-a-scan-mixes-before-its-pause.md).

## Restored later

A third reader (a model) restored these. Nobody else has read the restorations.

| Check | It had lost | Now |
|---|---|---|
| The simulation's derived counts | After any request without a count, every sealed session excused exclusions from its own extent to the end of that wedge | Only the highest extent of the run's sessions does |
| The qualification driver | It reprocessed with `keeps_exclusions=False` | It uses the default. The checker requires the source's rejected frames, and permits only those that were requested |
| `test_successor_reports_the_series_that_a_killed_gateway_had_not_saved` | It awaited only the end of the finding | It awaits that of the recorded ids too |
| 8483096d | One read without a whole frame passed | Each read that every receiver has answered must be exact |
| 41b581ce | The scenario had lost its fast readers | It has them again |

## Still weaker

| Check | What it no longer shows |
|---|---|
| The random schedules with restarted numbers and a failing port | That a paused run has no mixed frame. They now check that it has none from before its pause |
| e4068a3d, e37d687e | No test reaches the real `LOOKUP_TIMEOUT` on purpose, and the test of a stale draft runs untraced. The assertions are as strict |

## Accepted

**As strict:** the read behind a silent failure domain (more cases, and the real timeout), the Slurm output path, the early stop (it awaits `finish_stored`), the mutation patterns, the lease checks through the worker's log, changed signatures and texts,
808ba785 and be144bed. So are a5fb4394 and the background of `test_spot_that_masked_rows_cut_is_one_peak`: the old background has a peak without any spot.

**They follow a fixed bug:** the stage's hit rate, the printed labels, frames that only the archive has, `iter_results` at a quarantined result, the EIGER sample's two peaks, side runs, armed counts as intervals, and every removed expected failure.

**They follow a promise that was reduced on purpose:** a full archive no longer stops the release of verified wedges. Code in another directory, or past the size limit, marks a run instead of refusing a result.
A scan with equal headers is paused, not split. A lost host's pieces wait for the end of its link.

## The rows of "What cannot be known"

A row counts if the fact cannot be known, *and* the outcome is refused or marked.

| Row | Verdict |
|---|---|
| A second backup; settings that were held in an outage; a series in transit | They count: status lists the loss, or `wait` fails. In the last two, the run itself is unmarked |
| An empty mount point; a lost series; a pause that no dump has | They count in part. Nothing marks a mount point that is not empty, or a series that no later skip shows |
| A missed trigger; a counter that is behind; a wrong header; a boundary that every port has lost; outdated files on every receiver | The fact cannot be known, but **nothing is marked**. The journal has no argument for the 2% of a period, for the boundary in a backlog, or for the bound of 64 numbers |
| Repeated headers | It does not count as written: it omits the regression above |
| A doubtful run while the registry is silent for 10 s | It does not count. The gateway has the doubt, and chooses to save the frames before the pause. That is a trade-off, without a proof. It has [since been fixed](../gateway/doubt-during-an-outage.md) |
| Markers that a wedge's frames share | It does not count for a wedge of one frame, which has no evidence of dead pixels and could be unclassified |

## The changes after 01c51ec2

**Read by** a second reader (a model), who wrote none of them. The product passes each restoration, and [a later reader](#the-changes-after-7465af68) has read them.

| Check | It had lost | Now |
|---|---|---|
| `test_drain_verifies_other_copies_that_count_only_after_its_start` | Corruption that begins during the drain | It is back for two causes. With a late frame report it follows the verification, and the old case passed only through a fault of the model |
| `test_pass_omits_no_receiver_of_a_silent_failure_domain` | A holder in a domain whose other receivers are silent | `test_first_pass_reads_the_only_responsive_receiver_of_a_silent_failure_domain` |
| `test_reader_that_shedding_cannot_help_sheds_few_pieces` | Its workload, with its rule | That workload must save the 8,065 whole frames of the old rule. It saves 8,307 |

**Looser, and accepted.** The batch simulation has up to 200 seeds for its coverage, but checks the promises on at least the same 50. The read tests' default timeout is 60 s instead of 5 s; the two that test a timeout set their own.

**They follow a replaced rule or a fixed bug:** the retry budget, the team's shrinking and polling, the serial search, the retention of spliced payloads, the peakfinder's second frame, `read_nothing`, and the warning after an unmount.
The other changes are as strict or stricter. That includes the five restorations of the third reader.

**Races in new tests, both removed.** The tests of two gateways sent an acquisition before the successor's first listing of runs, and all three cases failed once that was delayed by 3 s. `test_unreachable_peer_is_dialed_only_for_a_copy` read a mock's `call_count`, which several threads update.

| Claimed limit | Verdict |
|---|---|
| An archive on a mount point that holds files | **It does not count.** The fact cannot be known, but frames are released with the health ok until a mount hides them. That a mark would cover each new local archive is a cost, of one `rm`, and no proof |
| Outdated files on every receiver, after a reset without a dump | **It counts in part.** The fact cannot be known. Each count that no archive has is marked as uncertain, and an import warns of that run. Nothing marks a run that only the hidden disks have. A warning would have to cover only the exports without a dump, not every export |

## The changes after 7465af68

**Read by** a second reader (a model), who wrote none of them, up to c35b01df. The first three checks below and the test of idle buffers were run. The other verdicts come from reading. Nobody else has read the two restorations.

| Check | It had lost | Now |
|---|---|---|
| The simulation's seeds under pytest | A cycle of notifications. The coordinator now stops after 16 rounds, and only `python -m tests.simulation` removed that limit | `test_seeds.py` removes it too, and passes |
| `test_new_archive_in_a_local_directory_is_unconfirmed` | The path in the warning | It asserts the file system that the warning names |
| `test_takeover_reads_an_error_once_for_all_wedges` | Its meaning. It was no longer expected to fail, but passed only because its error was one repeated letter, which compresses | Its error is random now, and it is expected to fail again. With one random error of 4,096 characters, 20 wedges store 49,580 bytes, and the bound is 12,288. An error is stored once for each wedge, not once for all. That costs only time |

**Looser, and accepted.** The registry may pause either of two runs of one acquisition, because it pauses the one that gets the common frames later. The side run of a hand-over may lack a piece that the stop has preceded.
The tests of duplicates give each gateway an id. Two gateways without one are not compared, but they have an earlier protocol version and cannot connect.

**They follow a replaced rule or a fixed bug:** the deleted `test_overlap.py`, whose late run the registry now pauses; checksums in place of arrival times; a worker's search beside a long queue; damage to both copies of the membership;
the used bytes of a drained receiver; the unconfirmed archive; the hit profile; invalid JSON lines; the import's warning; the expected failure for outdated files, which is now a test of the export's warning; and the other removed expected failures.

**As strict or stricter:** the scripted deletion before an adoption, the oracle's derived count, the tests of the ledger, the late end message, the suspended reader, the read faults, the bounded nonces, the uncompressed pages, `is_running`, and the bound of a step.
The test of idle buffers still fails if no page is freed. The three restorations after 01c51ec2 are sound. The third asserts whole frames in place of shed pieces, as its replaced rule requires.

### The limits

A row counts if the fact cannot be known, *and* the outcome is refused or marked, or a mark would have to cover every healthy run. The rows that do not count have since moved to the README's known issues.

| Row | Verdict |
|---|---|
| The registry's disks, the end of a run, and the files | They count. The export and the import print the marks that the rows name. Two rely on the exception: a rollback without a witness, and outdated files with a dump of the same age |
| A Stream V2 series, except the next row | They count. The image that passes a start message relies on the exception |
| A series of which nothing was saved | It counts in part. A warning would have to follow every start of a gateway, but not every healthy run has a lost connection, and only the log shows that |
| The first overflow of slsReceiver | The proof holds, and the loss is marked. It covers one queue length. The wait for a second overflow, if `rx_zmqhwm` is no multiple of 500 or the timestamps are 0, is outside it |
| A JUNGFRAU's missed trigger, in its five cases | They count, by `exposure_check` and by the exception. The mark is weak: one frame has `none`, like the first of every healthy run, and the mixed frames after it have `timestamp`. The bound of 1,000 periods rests on an unmeasured drift |
| A counter that is ahead, or that differs within 2% | They count. Every frame has `none` |
| A counter that is behind; a module that has missed a whole acquisition | **They do not count.** The fact cannot be known, but the mixed frames are unmarked, and the proof's other stream is not healthy: a port has lost its last frames, or lags by an acquisition and has lost the last. A mark would cover only such runs |
| The acquisition or the frame of a piece | They count. "The run is then paused" needs another port to deliver the second acquisition, as the proof says. The row on `sync 0` states a fact, not an unknown |
| What a program reads; a directory that exists within one attempt; a switched link; which directory has a named file | **They do not count.** Results can be mixed without a mark, and the entries on [code identity](../../decisions/code-identity.md#what-the-worker-does-not-observe) and [absent files](../../decisions/code-identity-absences.md) call each a choice. Only a program in a container or on another host cannot be traced |
| Who wrote a named file | It counts where the attempt fails. **The exemption of `.log`, `.err` and `.pid` does not**: it is a guess, and an edited input with such a name is unmarked |
| Another host's file on a network file system; code in a path with `{wedge}` | **They do not count.** Nothing is marked. A mark would cover only the attempts whose shared directory has changed, or the commands with such a path |
| A replaced standard output; an early stop; a filtered log; a defect that all frames share | They count by the exception. A redirected log and other doubtful pixels are marked |
