# Independent check of the promises

Done on commit 904dee5, by a model that had written none of the product or its checker.

**Outcome.** Both records passed, on their only run: 35 minutes of large frames and 39 minutes of small ones, each under more
than 240 faults on servers and the network and about 200 on senders and workers. `wedgeline qualify check` and a second checker
found no violation. No server exited by itself, and no log has a traceback except those of the attempts that the scenario makes
fail. A review found one false alarm in the checker, which this run did not meet. An [earlier check](#the-earlier-check) failed.
Two fixes followed, and a [shorter repeat](#the-repeat-after-the-last-fix) passed.

The promises were listed afresh from the design and from `README.md`, `CHANGELOG.md`, `docs/guarantees.md`, `docs/operations.md`
and `docs/python-api.md`.

## What is promised, and what covers it

"Record" is the client history of the run below, judged by `wedgeline qualify check`. "Script" is a second checker of about
150 lines, not kept in the repository, which decodes the same files itself and imports nothing from the package. It caught
each of eight corruptions of this history. Test names omit `test_`. The tests were matched by name and not run again for this check.

| Promise | On the record | Tests |
|---|---|---|
| 1. An acknowledged frame is never lost | Record and script: each is read back with its digest, and none was a gap for a later sender | `everything_survives_a_restart_of_the_cluster` |
| It is verified and synced in two failure domains first | Only indirectly: an unsynced or single copy would be lost in the run | `acknowledgment_waits_for_fdatasync_of_each_copy`, `nothing_is_acknowledged_with_one_receiver`, `two_receivers_in_one_failure_domain_are_one_copy`, `batch_with_a_wrong_checksum_is_not_acknowledged` |
| Power loss everywhere plus one disk is survived, and repair restores two copies | Record: read-back, then `verify` of the last three runs | `repair_restores_two_copies` (no test cuts power) |
| A dead sender's frames are adopted, also if a disk is lost during sealing | Record and script, with senders killed as a disk is erased | `acknowledged_frames_of_a_crashed_sender_are_adopted`, `inventory_from_before_a_disk_loss_does_not_end_sealing` |
| Other bytes under a saved number are refused; the same bytes are harmless | Record and script | `conflicting_duplicate_is_refused`, `out_of_order_and_duplicate_sends` |
| Flipped bits are never served, and are repaired | Record and script: digests of every read | `corrupt_copy_is_found_and_replaced`, `reader_rejects_a_copy_that_is_corrupted_in_transit` |
| 2. One accepted result per wedge; a stale token is refused for good, and its bytes are never visible | Record and script | `expired_token_stays_stale_without_a_successor_and_after_a_takeover`, `paused_worker_has_its_commit_refused_and_carries_on` |
| Tokens rise across restarts; the winning commit can be repeated | Record (the script checks only that tokens are unique and that the winner is the greatest) | `takeover_keeps_leases_and_raises_tokens`, `winning_commit_is_repeated_after_a_takeover` |
| A deposed coordinator answers nothing | Record and script, with the active coordinator paused | `deposed_coordinator_wakes_and_confirms_nothing` |
| 3. Every saved wedge completes: after a sender crash, after a gap, and the short last one | Record and script | `acknowledged_frames_of_a_crashed_sender_are_adopted`, `finish_releases_the_short_last_wedge` |
| A failing wedge is retried and blocks no other; no run starves | Record: 2% of attempts fail, and runs overlap | `failing_wedge_backs_off_for_ever_and_blocks_no_other`, `backlog_of_old_runs_does_not_dilute_the_live_run` |
| 4. The watermark only rises, stops at a hole and moves on; no result without saved frames | Record and script | `watermark_waits_at_a_gap_until_it_is_filled` |
| `iter_results` lists each result once, from any cursor | Record | `run_with_several_parts_is_listed_once_in_commit_order` |
| 5. Every send has an outcome; gaps are exactly the unsaved frames; `close` names the failures | Record and script, with refusals, timeouts and conflicts | `refused_frames_become_gaps`, `interrupt_anywhere_in_send_frame_loses_no_other_frame`, `duplicate_that_could_not_be_compared_fails_the_close_unless_it_is_sent_again` |
| Buffers are bounded in bytes and in count | Script, for the converse only: the buffer was full at each of 37 sampled refusals | `blocking_sender_stays_within_its_buffer`, `stalled_peers_hold_no_buffer_and_starve_nobody`, `frames_beyond_the_buffered_frame_limit_are_refused_and_are_the_gaps` |
| A frame waits 10 minutes, or 30 s in `close`, also in a sealed session | Script: no frame timed out before `close`. The longest wait was 69 s | `frames_of_a_sealed_session_outlast_a_registry_outage` |
| A paused sender resumes by itself; open senders carry on without the registry, for up to 4 million frames | Record, far below that limit | `paused_sender_wakes_and_continues_in_a_new_session`, `ingest_continues_while_the_registry_is_down`, `sender_stops_at_the_unreported_frame_limit_until_the_registry_returns` |
| A repeated frame waits for the registry, and delays no new frame | Record and script, for its outcome. The delay is not checked | `duplicates_do_not_stop_ingest_while_the_registry_is_down` |
| Any partition costs only time | Record and script; but see [`close`](#observations) | The simulation (no test on real processes cuts the network) |
| A registry node on an empty or old disk catches up before it votes; a rollback halts | Record, for empty and old disks | `tests/faults/test_etcd_launch_guard.py`, `rollback_halts_every_coordinator_until_the_epoch_is_raised` |
| A takeover or an outage ends no live lease | No: the record allows any revocation | `leader_failure_loses_no_lease_or_result`, `etcd_outage_longer_than_a_lease` |
| A drained receiver can be removed | Record: one is drained and erased under faults | `receiver_is_replaced_by_adding_one_and_draining_it` |
| A full or failing disk refuses frames, and saved wedges still complete | No | `full_disks_refuse_frames_and_saved_wedges_still_complete`, `failure_is_not_retried_and_fails_directory` |
| Ingest has the disk before reads | No | `reads_yield_to_congested_ingest_and_return_afterwards` |
| Lost frames are listed, and can be sent again | No: outside the fault model | `frame_with_two_corrupt_copies_is_reported_and_can_be_sent_again` |
| Nothing is deleted unasked; packing changes no answer | Record: a missing run is a violation | `last_run_over_unexported_frames_is_not_deleted`, `packed_run_answers_every_read_as_before` |
| An export's missing wedge file is a read error | No | `reader_of_the_master_file_gets_an_error_for_a_wedge_file_that_it_cannot_open` |
| Two programs' results never mix; a wrong worker clock is harmless | No | `first_grant_pins_the_fingerprint`, `skewed_wall_clock_changes_nothing` |
| The secret is proved both ways; the worker credential is limited; etcd uses mutual TLS | No | `tests/integration/test_bad_peers.py`, `tests/unit/protocol/test_handshake.py`, `etcd_refuses_a_client_without_its_certificate` |
| 512 receivers, 1,024 write streams, 16,000 connections | No | `receiver_513_is_refused_and_the_others_stay_registered`, `tests/integration/test_connection_limits.py` |

The tests of the limits on unreported frames, write streams and connections lower the constant. The pauses that
`docs/guarantees.md` states are measurements, and this run's overlapping faults cannot confirm them.

## The run

Thirteen virtual machines: three registry hosts, five receivers, two sender hosts, two worker hosts, and one for the driver,
readers and lease clients. Two independent clusters shared them, one for each load, with `buffer_pool` 256 MiB. The network was
tunnelled through the machines' cores, so the rates say nothing about speed. The client hosts' clocks started up to 76 ms
apart. They were set to the driver's before the load and corrected every 10 s; the greatest offset measured after that was
1.3 ms, over a round trip of at most 5.6 ms. The records were checked with `--clock-uncertainty 100ms`.

| | Large frames | Small frames |
|---|---|---|
| Seed, length, runs of 90 s | 731905, 35 min, 23 | 448213, 39 min, 21 |
| Load; gaps are filled in every second run | 1 to 9 MB at 7 frames/s; 2 senders, `block`, 256 MiB | 16 B to 16 kB at 2,000 frames/s; 4 senders, `refuse`, 48 MiB |
| Frames read back | 14,130 (51.5 GB) | 3,666,945 (8.5 GB) |
| Results, grants | 2,727, 3,038 | 23,926, 25,148 |
| Stale commits refused; conflicting frames refused | 317; 517 | 963; 7,129 |
| Sends refused by a full buffer; timed out in `close` | 0; 2 | 17,668; 80,744 |
| Gap frames | 429 | 113,202 |
| New frames acknowledged after more than 30 s; longest wait | 330; 69 s | 50,683; 54 s |
| Repeated frames answered; of those, after more than 10 s | 1,688; 53 | 42,216; 1,919 |
| Coordinator epochs with a grant | 43 | 41 |
| Active coordinator paused; all three paused for 26 to 39 s | 24; 4 | 14; 4 |
| Registry node killed; restarted on an empty disk; on an old disk | 18; 7; 3 | 16; 7; 4 |
| etcd killed; paused | 3; 11 | 7; 14 |
| Receiver killed; paused; drained and erased | 43; 32; 1 | 43; 42; 1 |
| Receiver restarted on an empty disk; of those, within 1 s of a sender's kill | 12; 12 | 12; 10 |
| 16 bits flipped on a receiver | 12 | 11 |
| Senders killed, paused | 32, 18 | 32, 35 |
| Workers killed, paused, terminated | 44, 55, 44 | 54, 45, 35 |
| `wedgeline qualify check` | All five promises held | All five promises held |
| Script | No violation | No violation |

Seventy-one faults on hosts hit both clusters, on top of those:

| Fault | Count |
|---|---|
| Power loss on all eight servers. One receiver's disk was erased as well in 4 (large frames) and 3 (small frames) | 8 |
| Power loss on all five receivers; on one server (once the drained receiver) | 4; 16 |
| One or both sender hosts cut off from the registry but not from the receivers, for 56 to 66 s (2 one-way) | 8 |
| Other partitions, of 7 to 14 s (8 one-way) | 27 |
| A disk limited to 40 operations and 4 MiB a second | 8 |

Faults on server processes ended after 32 minutes, and those on hosts after 35.5, with pauses of 5, 2 and 2 minutes. In each
cluster, one receiver and one registry node at a time could lose data. They changed every 8 minutes, once status showed two
copies of everything, or three etcd members. No receiver's disk was rolled back or filled.

### Observations

Neither breaks a promise.

**`close` during an outage gives up frames that would have waited.** The 30 s of a waiting thread count from the start of the
frame's wait, not from the call. In seven senders whose run ended while they had no answer from the registry, the first frames failed
within 0.1 s of the last send. Timeouts in `close` failed 79,570 new frames, and `close` named each one that was not saved. A
caller who would rather wait had to pass `timeout`. Since deb48ee, the 30 s count from the call.

**Small frames of mixed sizes are read slowly.** The read-back ran at about 2,000 frames/s, with faults, and stretched that load
from 32 to 39 minutes. The likely cause, from reading only: the stripe depends on the frame's size, and `iter_records` starts a new
request whenever the stripe changes from one frame to the next.

## Review of recent changes

| Commits | Finding |
|---|---|
| 802fe7c and 9ce2584: the last frames of a run are filled too, and a refilled frame that had been acknowledged is a violation | **At least as strict as before both.** A lost frame either fails the read-back, or is sent again by a later sender, which records the send first. Losses inside a run, which filling always hid, are now reported too |
| The same | **One false alarm at 904dee5.** A `record` command that is killed and run again, as `docs/qualification.md` allows, starts its senders from frame 0 of the current run. On a healthy cluster the checker then reported "acknowledged frames 0-191 are lost, and were sent again"; before 9ce2584 it passed the same history. Fixed in 349792c |
| 2314119: a disk loss voids the answers to a seal | No fault found by reading. The run killed senders at disk losses, but is unlikely to have reached the sequence that needed this fix |
| 91d2ce0: repeated frames are held by page | No fault found by reading, or in the run |

## The repeat after the last fix

Commit deb48ee, by another model that had written none of the code: twelve machines, 10 minutes of frames from 100 B to 4 MiB, seeds
81753 and 81907, and clocks within 0.5 ms. It ran once. **All five promises held**, at a clock uncertainty of 100 and of 10 ms, and
the second checker agreed: 43,740 frames, 8,524 results and 438 refused stale commits.

There were 43 faults on servers and the network, among them 7 power losses on all receivers, 7 emptied disks and 14 partitions, and
136 on senders and workers. The draws had no power loss of the whole registry and no paused coordinator or receiver, and the load
of small frames was not repeated.

Two senders were closing during a 49 s partition from the registry. Their 659 waiting sends failed 30.03 s after the last send, not
0.1 s as before, and `close` named the unsaved frames. The review noted that a pause of the process counts toward those 30 s, though
not toward a frame's own age.

## The earlier check

The same check on commit d57a71e, with 11 and 14 minutes of load, found no lost frame and no wrong result. But **the record of
large frames failed**, on two faults of the qualification tool.

| Report | Cause | Fix |
|---|---|---|
| "Status reports 127 frames without a copy" | The status was read while one receiver was down, a second had just restarted and a third had just been erased. Every frame was then read back. The check took "no reachable copy" for "no copy", as it had [once before](bugs-found-by-checks.md#the-checker-took-unreachable-frames-for-lost-ones) | 0f64511 takes the count after the read-back, and it must reach 0 within the timeout. That is as strict for promise 1 |
| "Frames 602 are gaps, and the scenario allows none", in two runs | The sender of the last frame was killed before it was due. `fill_gaps` sent only the gaps of the open run, which end at the highest frame that was saved or that failed | 802fe7c, reviewed above |

That check also listed the limits that no test covered, and probed three. A sender buffered exactly 131,072 frames. Without a
registry it had 4,194,685 frames acknowledged before it refused any, and peaked at 834 MiB. etcd refused a handshake without
a certificate. Writing the tests showed two faults at the limit of write streams: a sender reported only "unexpected reply",
and senders could take the threads that copies between receivers need.
