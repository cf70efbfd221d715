# The final promise check found no broken promise in four histories with 150 joining workers

An independent tester (a model), who wrote none of the code, checked commit `0b6ff5ca686565b9fcaa6362159a42b92a1b81dc` against the [guarantees](../../docs/guarantees.md).
One later commit was checked with [one further history](#one-history-of-the-final-source), which passed. The first tester recorded five histories of the earlier commit, and none of them shows a lost frame or a wrong answer.

- The checker passed seeds 101, 105 and 109.
- It failed seed 103 for [one report](#the-report-in-seed-103) of unreachable data, which was a true answer during an outage of two receivers.
- It failed seed 107, which [does not count](#histories-that-do-not-count), because the harness lost its 150 workers before they joined.

## Method

The unchanged programs ran as separate processes on one machine with 32 cores. The cluster had three registry nodes, and six receivers in six failure domains with two disks each.
Each disk was an ext4 file system on a loop device. `repair_delay` and `pack_delay` were 2 s. The machine was overloaded by other work, so the times below are no measurements of the product.

Each client recorded the start, the end and the outcome of its calls on one monotonic clock. The workers' grants and commits came from their logs.
After the last fault, the clients read every frame, result and added value of every run, and ran `wedgeline verify` on each run. No run was deleted.

The checker is that of earlier testers, and imports no code of wedgeline. It used to accept any `WedgelineError` from any call, so the tester added a list of allowed errors.
The tester also added rules that require each kind of fault and a successful final read of each run. All rules were fixed before the first of the five histories.
The self-test corrupts a history in 30 ways, and the checker detected all 30 in the rehearsal and in seed 103. On seed 101 the self-test stopped, because it found no call to corrupt for one rule.

## Load

Two clients acquired short runs with wedges of 1 to 100 frames, up to three senders, and frames of 60 bytes to 2.3 MB. They also paused, finished and reprocessed runs, and excluded frames.
Two more clients offered 300 and 70 small frames a second, in wedges of 100 and 2 frames that took 4 s and 1.5 s to process. Senders repeated some frames, and sent some with other bytes on purpose.
Two readers, two writers of metadata, two clients that hold leases through the Python API, and three workers with two slots each ran throughout.

In addition, 150 `wedgeline worker` processes joined at once during ingest. They were started while their connections were refused, were stopped once they waited for the registry, and were continued together.
So the join excludes the start of Python. A receiver was killed 0.3 s after that signal. All 150 joined within one second in seeds 101 and 103, and within 1.2 s in the other two.

| Quantity | Seed 101 | Seed 103 | Seed 105 | Seed 109 |
|---|---|---|---|---|
| Recorded calls and events | 58,676 | 121,029 | 71,965 | 80,753 |
| Runs | 18 | 30 | 16 | 26 |
| Acknowledged frames | 27,409 | 53,056 | 26,392 | 32,886 |
| Accepted results | 5,428 | 12,177 | 8,903 | 8,269 |
| Seconds from the join to the last fault's end | 173 | 166 | 177 | 192 |
| Load average of the machine at the join | 247 | 179 | 55 | 161 |
| Acknowledgments in the 5 s before the join | 1,059 | 1,816 | 2,045 | 1,481 |
| Seconds between the first and the last of the 150 workers' joins | 0.77 | 0.87 | 1.06 | 1.11 |
| Joining workers that got a result accepted | 150 | 150 | 150 | 150 |
| Results that workers got accepted in the 25 s after the join | 78 | 4,073 | 1,661 | 668 |
| Longest interval without an acknowledgment, in seconds | 10 | 13 | 16 | 23 |
| Longest interval without a worker's accepted result, in seconds | 17 | 7 | 12 | 25 |

In seed 101, status took up to 5 s or timed out after the join, and few results were accepted, although the registry had no injected fault yet.
That history had the highest load average, and seed 103 accepted about 50 times as many results in the same interval. The tester did not prove that the overload was the cause.

## Faults

Four sequences of faults ran at the same time, one each for senders, workers, receivers and the registry. The registry had one of its faults at a time, and only one receiver ever lost disks.
A power loss shuts a node's file systems down without a flush. When it hits single processes or nodes, it also drops their packets, so that their peers get neither FIN nor RST.
An old disk is a snapshot that is at least 6 s old. Senders and workers keep no state on a disk, so they had no such fault.
Workers were hit ten at a time, preferably those that held a lease, and the table counts each of them. Some faults hit a receiver that was still starting after the previous one.

| Fault | Seed 101 | Seed 103 | Seed 105 | Seed 109 |
|---|---|---|---|---|
| A sender is killed | 3 | 3 | 3 | 3 |
| A sender is paused | 3 | 3 | 2 | 3 |
| Senders are cut off from every node | 2 | 2 | 2 | 2 |
| A sender loses power | 3 | 3 | 3 | 3 |
| Senders are cut off from the registry, and one is killed if any runs | 2 | 3 | 2 | 3 |
| A worker is killed | 20 | 20 | 20 | 20 |
| A worker is paused for 40 s | 20 | 20 | 20 | 30 |
| A worker is cut off for 13 s | 20 | 20 | 20 | 20 |
| A worker loses power | 20 | 20 | 20 | 20 |
| A receiver is killed | 4 | 4 | 4 | 4 |
| A receiver is paused | 3 | 4 | 3 | 3 |
| A receiver is cut off | 3 | 3 | 3 | 4 |
| A receiver loses power | 3 | 3 | 3 | 3 |
| A receiver restarts on old disks | 3 | 3 | 3 | 3 |
| A receiver restarts on empty disks | 3 | 3 | 4 | 4 |
| One or two further receivers are killed or lose power | 3 | 3 | 3 | 3 |
| The active coordinator is killed, and its etcd member with it | 1 | 2 | 1 | 1 |
| The active coordinator is paused | 1 | 1 | 1 | 1 |
| The active coordinator is cut off | 1 | 1 | 1 | 1 |
| An etcd member is killed | 1 | 1 | 1 | 1 |
| An etcd member is paused | 1 | 2 | 1 | 1 |
| An etcd member is cut off from its peers | 1 | 1 | 1 | 1 |
| The active coordinator and its etcd member lose power | 1 | 1 | 1 | 1 |
| The active coordinator and its etcd member restart on an old disk | 1 | 2 | 1 | 1 |
| All nodes lose power, all senders and ten workers are killed, and one disk is lost | 1 | 1 | 1 | 1 |
| The network has a random partition | 2 | 3 | 3 | 3 |
| Connections are reset at random for 6 s | 2 | 3 | 2 | 3 |

## Verdicts

| Promise | Seed 101 | Seed 103 | Seed 105 | Seed 109 |
|---|---|---|---|---|
| No saved frame is lost, and every read returns the bytes that were sent | Held | Held | Held | Held |
| A frame number never has two versions, and a repeat with the same bytes never conflicts | Held | Held | Held | Held |
| Each wedge has exactly one accepted result, and its bytes are those that were committed | Held | Held | Held | Held |
| A stale or superseded token never has the accepted result | Held | Held | Held | Held |
| Tokens are unique and increase | Held | Held | Held | Held |
| Every wedge whose frames are saved completes, and each frame is processed once or is excluded | Held | Held | Held | Held |
| The watermark only moves forward, across readers, and passes no wedge before its commit | Held | Held | Held | Held |
| No result covers an unsaved frame | Held | Held | Held | Held |
| Every send ends in an acknowledgment or an error, and `close` names each failed frame | Held | Held | Held | Held |
| Gaps are exactly the complement of the saved frames | Held | Held | Held | Held |
| A declared count covers every saved frame, and only it makes a run complete | Held | Held | Held | Held |
| Exclusions are permanent, late frames are listed, and a paused run grants nothing | Held | Held | Held | Held |
| `iter_results` yields each result once and in order | Held | Held | Held | Held |
| A lease yields exactly its frames, a batch has at most 64 wedges, and a wedge that has lost a lease is granted alone | Held | Held | Held | Held |
| Added metadata is stored whole, never changes, and gives the right groups | Held | Held | Held | Held |
| `history` lists each grant and commit of the sampled wedges | Held | Held | Held | Held |
| The cluster recovers without an operator, and every record has two valid copies again | Held | Held | Held | Held |
| Every error is on the list below, and no log has an unexpected traceback | Held | Held | Held | Held |
| Status lists no lost record at an audit | Held | One report | Held | Held |

Workers started 44 commits more than 40 s after the grant, and clients of the Python API completed 91 commits after 40 s of silence. Every one of them was refused as stale.

### The report in seed 103

One audit ran during the faults, and its status said "Data unreachable" for 2 frames and 8 results. It named the two receivers that were down: one had been killed 1.8 s earlier, and the other was restarting.
The reads that followed within 0.5 s returned all 1,135 frames and all 1,134 results. So did the final audit, at which status listed no lost record.
The rule does not know which receivers are down. The tester judges this report to be no violation, and has left the rule unchanged.

## Every error that the checker allows

Any other error of a call is a violation. The checker does not test whether a timeout was justified, whether a stale lease had really run out, or whether a partition was really held.
Three calls that began after the last fault raised `UnavailableError`. All were in seed 105 and had a timeout of 1 s, and the latest began 24 s after that fault.

| Error | When it is allowed | Seed 101 | Seed 103 | Seed 105 | Seed 109 |
|---|---|---|---|---|---|
| `UnavailableError` | A send fails. A third of the paced senders have a timeout of 3 s. | 771 | 89 | 521 | 2 |
| `UnavailableError` | A read of frames fails. | 17 | 11 | 8 | 5 |
| `UnavailableError` | Any other call fails. | 55 | 8 | 25 | 33 |
| `StaleTokenError` | A commit, a renewal or a lease's read is refused, and that token has no accepted result. | 26 | 34 | 50 | 25 |
| `FrameConflictError` | A send is refused, and the load has sent other bytes under that number. | 340 | 593 | 302 | 389 |
| `FrameRefusedError` | A send is refused because the buffer is full, or because it is past the declared count. | 1 | 27 | 477 | 4 |
| `UnsavedFramesError` | `close` raises it, and names every failed frame that was not saved later. | 19 | 30 | 19 | 27 |
| `PartitionHeldError` | `open_sender` is refused. | 35 | 18 | 12 | 20 |
| `InvalidRequestError` | Added metadata contradicts a stored value. | 105 | 143 | 42 | 88 |
| `PreconditionError` | An exclusion is refused after a commit of one of its wedges has started. | 4 | 8 | 3 | 10 |
| `IncompleteRunError` | `wait_until_complete` raises it, and a later call succeeds. | 0 | 0 | 0 | 0 |
| `RunExistsError` | The creation of a run is refused, as it can be after a timeout. | 0 | 0 | 0 | 0 |

The checker also allows the following outcomes. A write with an unknown outcome may or may not have taken effect, and a wedge may be computed more than once.
Warnings and errors in the logs are no violations unless they have a traceback. A reader that follows results resumes after `UnavailableError`, and those errors were not recorded.

| Outcome | Seed 101 | Seed 103 | Seed 105 | Seed 109 |
|---|---|---|---|---|
| A call has no recorded end, because its process was killed or the history ended | 255 | 40 | 115 | 54 |
| A frame is a listed gap at the end, because it was not saved and the load did not send it again | 641 | 610 | 1,164 | 1,008 |
| A saved frame is listed as late | 4 | 1,486 | 67 | 15 |
| A worker's commit is refused as stale | 20 | 32 | 39 | 34 |
| A worker abandons an attempt whose lease has ended | 2 | 2 | 4 | 1 |
| An attempt fails because the test's processor raises or exits on purpose | 12 | 28 | 22 | 17 |
| An attempt fails because no copy of a frame is reachable | 1 | 3 | 2 | 0 |
| A receiver logs the error "cannot sync with the registry" | 10 | 3 | 3 | 5 |
| The final `wedgeline verify` has to be repeated, which is allowed seven times | 0 | 0 | 0 | 0 |

## Histories that do not count

In seed 107, the shell that had launched the harness ended while the 150 workers were stopped, and they died of SIGHUP before they joined. The same sequence also kills a stopped `sleep` process with SIGHUP, so the product is not the cause.
The history went on with the three other workers and with those that faults restarted. Its summary crashed, and the rules were then run separately on its 94,147 calls and events.
They reported 142 unexpected exits of those workers and one timeout of the harness, and nothing else. The allowed errors were 615 of `FrameConflictError`, 219 of `UnavailableError`, 202 of `StaleTokenError`, 5 of `FrameRefusedError`,
and 18 each of `InvalidRequestError`, `UnsavedFramesError` and `PartitionHeldError`.

One rehearsal with seed 1 ran on the earlier commit `17a4c032`. Its only reports were 11 refused exclusions of wedges that had a result. That refusal is documented, so the tester added it to the allowed errors.

## One history of the final source

A second independent tester (a model), who wrote none of the code, recorded one history of commit `c9f76c311f42b55b75e5f4cf26267f3b82df1d13` with seed 111. The harness and the checker were unchanged, and there was no other attempt.
The checker passed the history, with no violation in 106,451 calls and events. Its self-test was not repeated. The limits in the next section apply to this history too.

The history has 26 runs, 35,426 acknowledged frames and 13,224 accepted results. All 150 workers joined within 0.13 s of the signal, at a load average of 18, and each got a result accepted.
The faults ended 162 s after the join. The table counts them as the table above does.

| Target | Killed | Paused | Cut off | Lost power | Restarted on old disks | Restarted on empty disks |
|---|---|---|---|---|---|---|
| Sender | 3 | 3 | 3 | 3 | 0 | 0 |
| Worker | 30 | 20 | 20 | 30 | 0 | 0 |
| Receiver | 4 | 3 | 2 | 3 | 3 | 3 |
| Active coordinator | 1 | 1 | 1 | 0 | 0 | 0 |
| etcd member | 2 | 2 | 1 | 0 | 0 | 0 |
| Active coordinator and its etcd member together | 0 | 0 | 0 | 1 | 1 | 0 |

The kill of the coordinator also ended its etcd member. In addition, all nodes lost power twice, further receivers were killed or lost power three times, and senders were cut off from the registry twice.
The network had three random partitions and two periods of connection resets.

These are all the allowed errors and outcomes, under the same conditions as above. No call that began after the last fault raised `UnavailableError`.

| Error or outcome | Seed 111 |
|---|---|
| `UnavailableError` from a send | 776 |
| `UnavailableError` from a read of frames | 13 |
| `UnavailableError` from any other call | 32 |
| `StaleTokenError` | 44 |
| `FrameConflictError` | 391 |
| `FrameRefusedError` | 360 |
| `UnsavedFramesError` | 36 |
| `PartitionHeldError` | 8 |
| `InvalidRequestError` | 147 |
| `PreconditionError` | 4 |
| `IncompleteRunError` | 0 |
| `RunExistsError` | 0 |
| A call has no recorded end | 227 |
| A frame is a listed gap at the end | 1,111 |
| A saved frame is listed as late | 304 |
| A worker's commit is refused as stale | 41 |
| A worker abandons an attempt whose lease has ended | 0 |
| An attempt fails because the test's processor raises or exits on purpose | 41 |
| An attempt fails because no copy of a frame is reachable | 0 |
| A receiver logs the error "cannot sync with the registry" | 6 |
| The final `wedgeline verify` has to be repeated | 0 |

## What the check does not cover

- The check covers no promise about time or rate, such as a failover in a second or two. It does not cover the join or the death of a receiver at the detector's full rate.
- It does not observe the two synced copies at the moment of an acknowledgment. It shows only that acknowledged frames survived these power losses and lost disks.
- It uses no separate hosts, no real disks, no real power cut and no differing clocks.
- It has no full, hung, failing or corrupt disk, and it does not test the bounds of queues, the priorities of runs or the reservations of receivers.
- It does not cover five registry nodes, the loss or rollback of most registry disks, `registry recover`, a reset, `export cluster` or a purge.
- It does not cover the gateway, JUNGFRAU detectors, calibration, `peakfinder`, external programs, code identity, stages, labels or merging.
- It does not cover archives, releases, exports, imports, deletion, drains, added receivers, migration or compatibility.
- It does not cover the HTTP API, Bluesky, autoscaling, health levels, metrics, security or the documented limits.
