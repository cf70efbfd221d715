# Deterministic tests on real processes

## The problem

Three of four full runs failed, each in another test. The last was the fixture of `test_export_losses.py`: it sends
12 frames to three receivers, kills two, and found no lost frame. Either status hid a loss, or there was none.

## Status was right

A script repeated the fixture. Before the kill it asked each receiver which frames it held, and afterwards it read
every frame that was not listed as lost. The load average was 100 to 300 on 32 cores.

| Condition | Trials | Lost frames | Listed frames equal those that the survivor lacks |
|---|---|---|---|
| No fault during the send | 42 | Never 0, but as few as 1 and as many as 9; the default placement gives 4 | 42 |
| `receiver-0` paused for 0.4 s during the send | 6 | 0 in each | 6 |

The sender passes over a receiver that is behind, without a resent byte. So the placement of a short run is arbitrary,
and one late receiver puts every frame on the survivor. The logs of the failed run were not kept, so this is a
sufficient cause, not a trace of that run.

| Option | Verdict |
|---|---|
| Derive the expected losses from the receivers | Right answers, but a run without a loss tests nothing |
| Stop one receiver while each group of frames is sent | Needs restarts, and a paused receiver stores its backlog later |
| Turn failover off in every test | The other tests would no longer exercise it |
| `pin_placement()` around the writes that set a test up | Chosen. The fixture now asserts the exact lost frames |

The same assumption was in tests of corruption (a third copy), drains, full disks, repair, written bytes and two
exports. As a control, their files ran with a sender that always avoids `receiver-0`, and with a stall timeout of 1 ms.
Only the test that needs a resend from `receiver-0` failed, in the first case, as it must.

## Other causes

| Cause | Evidence | Fix |
|---|---|---|
| `kill(SIGSTOP)` returns before the process stops: other threads run until one is scheduled to take the signal | A receiver acknowledged 1 of 300 writes that were sent after the signal | `signal_node` and `pause_process` wait for the stopped state |
| `signal_node` signalled the launch guard instead of etcd if the guard took 1 s to answer | Code reading | It asks again |
| `--exit-when-idle` counted time in which the registry was late, or in which the worker awaited its own commit | A worker exited with 1 of 2 results. With etcd paused for 16 s during another client's lease, the old worker leaves that wedge and the new one completes it. The failed run's log was not kept | Both restart the idle time. `run_cli` now shows the standard error of every command of a failed test |
| `cluster check` reported "no coordinator is active" after 1 s | Random pauses | It waits 5 s. `registry restore` and `registry recover` had the same fault, and share that `COMMAND_TIMEOUT` |
| A `timeout` of 1 to 5 s, meant for receivers, also limits registry calls | `open_sender(timeout=1)` failed at load 250 | The fixture `default_registry_timeout` |
| etcd decides its cluster version after the cluster is ready | `test_etcd_binary.py` read none | It waits for the version |
| `Path.glob` raises if a directory vanishes during the listing | `FileNotFoundError` in the demo's test | `glob.glob`, in the tests (`find_paths`) and in the worker's scan of `/proc` |
| A port from `bind(0)` can be taken again before its server starts | Code reading | `allocate_port`, which shares the cursor of local clusters |
| A support module patched `RunFiles` in every test process that imported it | In-process archive jobs hung, but only in a run that also collected the capacity tests | It patches only as a program |
| The sender kills a paused helper after 1 s, which can be before the test signals it | `ProcessLookupError` in `test_sender_helper.py` at load 180 | The SIGKILL case raises `SILENCE_TIMEOUT`, and the SIGSTOP case sends no second signal |
| One probe can miss the leader | Code reading | `get_leader_name` |

## A run that was never released

`test_unmounted_or_damaged_archive_loses_no_frame` waited for the release of its oldest run. The jobs of that run back
off after their failures, and releases of a later run can end the lack of space meanwhile. Nothing is released after
that, by design. With 13 s more before the remount, 1 of 3 runs failed so. `wait_for_release` now adds frames whenever
space is not short. The test with a paused archiver uses it too, because that archiver's lease delays one wedge.

A first version added frames at every poll, and failed in 1 of 8 runs whose output was lost. That failure was not
reproduced in 24 more runs, nor in 9 with a poll every 10 ms, which was meant to fill the receivers.

The search found a fault that would fail the test: a job that had validated the marker before an unmount created the
run's directory in the empty mount point. Its commit was refused, so no frame was at risk. The failed run's log shows a
job in flight at the unmount, but 113 unmounts at that step never met the window. The directory is now created through
the descriptor in which the marker was found.

## A pid that was running after `local down`

The log does not name the node, and two causes are sufficient.

| Cause | Evidence | Fix |
|---|---|---|
| The pid was reused. `pid_max` was 32,768, and thread ids count | At load 130 the machine used 1,500 ids a second. Over the next minute, `/proc` had an entry for 19% of 300 exited pids on average; another sample, of 20 s, found none | Single checks compare the start time, or list the caller's children. `is_running` ignores threads |
| `local down` did not wait for the etcd of a launch guard that it had to kill, and returned without an error 5 s after SIGKILL | A test with a child that exits 1 s after its guard fails on the old code | It waits for both, for up to 120 s, and then raises an error |

A wrong guess was the interval between the release of the pid file's lock and the exit: `is_exiting` already covered it.

## Non-hits that were archived whole

`test_only_hits_are_kept_and_the_others_are_listed` once found 15 archived frames instead of 11, at a load of 170. Its run makes space
short, and its archiver was already running, so a wedge whose result came late could be released whole, as designed. That cause is from
reading. The archiver now starts after the results, and the expected counts are unchanged.

## Random pauses

A wrapper ran the multi-process tests and stopped a random process of theirs, 3 or 4 times a second among seven
test processes, at a load average of 100 to 250.

| Pauses | Tests | Failures |
|---|---|---|
| 0.1 to 0.7 s | 637 | 0 |
| 0.1 to 1.8 s | 982 of about 1,000, with some unit tests; stopped early | 2: `cluster check` and the imported patch, both above |

## Open

- Some tests check a real timer and fail if a process stands still for longer: leases of 2 or 3 s that must not expire,
  the gateway's reorder timeout of 1 s, the commit delay of 5 s, and the 2 s after which a silent receiver is down.
- A test that polls `is_running` still fails if a long-lived process, not a thread, takes the pid before the first poll.
- Scenarios write from other processes, so their placement is not pinned. The double loss needs one of about 160 frames on
  the two lost disks alone.
- `COMMAND_TIMEOUT` covers Wedgeline's own processes. The quorum check of `registry recover` still gives each etcd read
  1 s, and retries for 3 s.

## A zero-copy payload that changes

Under a load average of 110, `test_changed_zero_copy_payload_is_never_stored_under_the_wrong_checksum` found a failed frame saved. One
copy had the checksummed bytes, the others failed, and `close` adopted it, as it does for a frame that timed out. The test had assumed that
no copy of a failed frame is intact. It now checks what holds in every order, and a second test forces the change before the first copy.
