# Independent check of the promises

Done on commit d57a71e, by someone who had written none of the product or its checker. Later commits to `src/` that this entry
mentions change only the qualification tool.

**Outcome.** No acknowledged frame was lost, and no wrong result, falling watermark or unreported gap was found. Of the two
records, one passed and **one failed**, on three findings that are all faults of the qualification tool. Both faults are
fixed, but the run was not repeated.

The promises were listed afresh from the
design and from `README.md`, `docs/guarantees.md`, `docs/operations.md` and `docs/python-api.md`.

## What is promised, and what covers it

"Record" is the client history of the run below, judged by `wedgeline qualify check`. "Script" is a second checker of about
100 lines, not kept in the repository, which decodes the same files itself and imports nothing from the package. It caught
each of four corruptions of an earlier history, and the history of a build without `fdatasync`. Test names omit `test_`. The tests were
matched by name and not run again for this check.

| Promise | On the record | Tests |
|---|---|---|
| 1. An acknowledged frame is never lost | Record and script: each is read back with its digest, after power losses and lost disks | `everything_survives_a_restart_of_the_cluster` |
| It is verified and synced in two failure domains first | Only indirectly: an unsynced or single copy would be lost in the run | `acknowledgment_waits_for_fdatasync_of_each_copy`, `nothing_is_acknowledged_with_one_receiver`, `two_receivers_in_one_failure_domain_are_one_copy`, `batch_with_a_wrong_checksum_is_not_acknowledged` |
| Power loss everywhere plus one disk is survived, and repair restores two copies | Record: read-back, then `verify` of the last three runs | `repair_restores_two_copies` (no test cuts power) |
| Other bytes under a saved number are refused; the same bytes are harmless | Record and script | `conflicting_duplicate_is_refused`, `out_of_order_and_duplicate_sends` |
| Flipped bits are never served, and are repaired | Record and script: digests of every read | `corrupt_copy_is_found_and_replaced`, `reader_rejects_a_copy_that_is_corrupted_in_transit` |
| 2. One accepted result per wedge; a stale token is refused for good, and its bytes are never visible | Record and script | `expired_token_stays_stale_without_a_successor_and_after_a_takeover`, `paused_worker_has_its_commit_refused_and_carries_on` |
| Tokens rise across restarts; the winning commit can be repeated | Record (the script checks only that tokens are unique and that the winner is the greatest) | `takeover_keeps_leases_and_raises_tokens`, `winning_commit_is_repeated_after_a_takeover` |
| A deposed coordinator answers nothing | Record and script, with the active coordinator paused | `deposed_coordinator_wakes_and_confirms_nothing` |
| 3. Every saved wedge completes: after a sender crash, after a gap, and the short last one | Record and script | `acknowledged_frames_of_a_crashed_sender_are_adopted`, `finish_releases_the_short_last_wedge` |
| A failing wedge is retried and blocks no other; no run starves | Record: 2% of attempts fail, and runs overlap | `failing_wedge_backs_off_for_ever_and_blocks_no_other`, `backlog_of_old_runs_does_not_dilute_the_live_run` |
| 4. The watermark only rises, stops at a hole and moves on; no result without saved frames | Record and script | `watermark_waits_at_a_gap_until_it_is_filled` |
| `iter_results` lists each result once, from any cursor | Record | `run_with_several_parts_is_listed_once_in_commit_order` |
| 5. Every send has an outcome; gaps are exactly the unsaved frames | Record, for gaps from sender crashes. No buffer overflowed under `refuse`; the probes below cover that | `refused_frames_become_gaps`, `interrupt_anywhere_in_send_frame_loses_no_other_frame` |
| Buffers are bounded in bytes | No | `blocking_sender_stays_within_its_buffer`, `stalled_peers_hold_no_buffer_and_starve_nobody` |
| A paused sender resumes by itself; open senders carry on without the registry | Record | `paused_sender_wakes_and_continues_in_a_new_session`, `ingest_continues_while_the_registry_is_down` |
| Any partition costs only time | Record and script | The simulation (no test on real processes cuts the network) |
| A registry node on an empty or old disk catches up before it votes; a rollback halts | Record, for the empty disk | `tests/faults/test_etcd_launch_guard.py`, `rollback_halts_every_coordinator_until_the_epoch_is_raised` |
| A takeover or an outage ends no live lease | No: the record allows any revocation | `leader_failure_loses_no_lease_or_result`, `etcd_outage_longer_than_a_lease` |
| A drained receiver can be removed | Record: one is drained and erased under faults | `receiver_is_replaced_by_adding_one_and_draining_it` |
| A full or failing disk refuses frames, and saved wedges still complete | No | `full_disks_refuse_frames_and_saved_wedges_still_complete`, `failure_is_not_retried_and_fails_directory` |
| Lost frames are listed, and can be sent again | No: outside the fault model | `frame_with_two_corrupt_copies_is_reported_and_can_be_sent_again` |
| Nothing is deleted unasked; packing changes no answer | Record: a missing run is a violation | `last_run_over_unexported_frames_is_not_deleted`, `packed_run_answers_every_read_as_before` |
| Two programs' results never mix; a wrong worker clock is harmless | No | `first_grant_pins_the_fingerprint`, `skewed_wall_clock_changes_nothing` |
| The secret is proved both ways; the worker credential is limited | No | `tests/integration/test_bad_peers.py`, `tests/unit/protocol/test_handshake.py` |

### Promises that no test covered

Three were probed once, on a local cluster on a separate machine. They held.

| Promise | Probe |
|---|---|
| A sender buffers at most 131,072 frames | With every receiver paused, 131,072 of 140,000 frames were buffered. The other 8,928 were refused, and were exactly the gaps |
| An open sender carries on without the registry for 4 million frames | With every coordinator killed, 4,194,685 frames were acknowledged, and the next 55,315 refused and listed as gaps. All acknowledged ones were read back. The process peaked at 834 MiB |
| etcd uses mutual TLS | Its client and peer ports answered with the member's certificate, and refused the handshake without one |

Neither tested nor probed: the limits of 512 receivers, 1,024 write streams and 16,000 connections, which were only found
in the code; and the rule that ingest has the disk before reads and repair (`receiver/arbiter.py` has no unit test). The
pauses that `docs/guarantees.md` states are measurements, and this run's overlapping faults cannot confirm them.

The three probes and the three limits have since become tests: `test_sender_limits.py`, `test_etcd_tls.py`,
`test_receiver_limit.py` and `test_connection_limits.py`. Those of unreported frames, write streams and connections lower
the constant. Writing them showed two faults at the limit of write streams: a sender reported only "unexpected reply", and
senders could take the threads that copies between receivers need.

## The run

Thirteen virtual machines: three registry hosts, five receivers, two sender hosts, two worker hosts, and one for the driver,
readers and lease clients. Two independent clusters shared them, one for each load, with `buffer_pool` 256 MiB so that
reads came from disk. The network was tunnelled through the machines' cores, so the rates say nothing about speed.

| | Large frames | Small frames |
|---|---|---|
| Seed, length, runs | 90417, 11 min, 18 | 61283, 14 min, 18 |
| Load | 1 to 9 MB at 20 frames/s; 2 senders, `block` | 16 B to 16 kB at 3,000 frames/s; 4 senders, `refuse` |
| Frames read back | 10,852 (39.5 GB) | 1,606,444 (3.7 GB) |
| Results, grants | 1,096, 1,325 | 10,430, 10,973 |
| Stale commits refused; conflicting frames refused | 247; 248 | 412; none sent |
| Gap frames | 2 | 13,682, from sender crashes and skipped frames |
| Share of read bytes from disk, with repair and read-back (sampled) | 86% | 51% |
| Wedges computed over 10 s after their last frame | 664 | 2,030 |
| Longest time from emission to acknowledgment | 25 s | 18.7 s |
| Coordinator epochs with a grant | 20 | 23 |
| Active coordinator paused for 6 to 13 s (leases: 4 s, 2 s) | 10 | 12 |
| Receiver or registry node killed; receiver paused | 21; 14 | 35; 4 |
| etcd killed; paused | 8; 9 | 5; 5 |
| Receiver or registry node restarted on an empty disk | 11 | 12 |
| 16 bits flipped on a receiver | 7 | 5 |
| Senders killed, paused | 10, 4 | 12, 12 |
| Workers killed, paused, terminated | 16, 8, 5 | 13, 12, 14 |
| `wedgeline qualify check` | **Failed**: see below | All five promises held |
| Script | The first finding below, and nothing else | No violation |

Thirty-six faults on hosts hit both clusters, on top of those: 3 power losses on all eight servers (2 of them with one
receiver's disk erased as well), 11 on one server, 12 two-way and 6 one-way partitions of 8 to 13 s, 3 disks limited to 40
operations and 4 MiB a second, and 1 paused host. In the cluster with small frames, one receiver was also drained, in 8 s,
and later erased. Faults on servers ended after 10.5 minutes. Apart from the drained one, only one receiver ever lost
data, which keeps the run within the fault model without waiting for repair.

## Findings

**"Status reports 127 frames without a copy", in the first run.** That status was read while one receiver was cut off and
killed, a second had restarted 1 s earlier, and a third had been erased 8 s earlier. All 603 frames were then read back
with the right digests. The check took "no reachable copy" for "no copy", as it had
[once before](bugs-found-by-checks.md#the-checker-took-unreachable-frames-for-lost-ones).

Commit 0f64511 replaced that check while this run was in progress: the count is taken after the read-back, and must reach 0
within the timeout. Review of that change: **it is as strict for promise 1.** A frame that is gone still fails the read-back,
which has not changed, and a count that persists still fails. It gives up one thing, which is not a promise: it no longer
notices a status that briefly reports lost frames while every receiver is up.

**"Frames 602 are gaps, and the scenario allows none", in two runs.** Each time, the sender that owned the last frame was
killed before it was due, and restarted after the schedule had ended. The history shows that frame 602 was never sent, and
the registry listed it as a gap once the run was finished, so promise 5 held. The fault was in `fill_gaps`, which sent only
the gaps in the status of the open run; those end at the highest frame that was saved or that failed. It now sends the frames
past that one too. `test_frames_past_the_highest_saved_one_are_filled_after_a_sender_crash` fails without the fix.
