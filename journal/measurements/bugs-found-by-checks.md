# Bugs found by checks

## A dead receiver's load fell mostly on its successor

Found by a unit test that counts the first two entries of 600 preference lists with one of six receivers missing. Only the
second entry rotated, so the third was nearly always the missing receiver's successor: it got 300 copies instead of 240
(+50% instead of +20%). The third entry now rotates independently.

## A sender that was sealed while closing hung for ever

**Found by** `wedgeline qualify run random-faults DIR --seed 3`, in both of two runs, and by `--seed 7`.
A sender was paused for 13.5 s, so
the registry sealed its session. It woke after the end of the run's schedule, sent its overdue frames and closed. The
history had 310 sends without an outcome, and the driver waited for the sender. That breaks promise 5: every send ends
in an acknowledgment or an error.

**Cause.** `close` ended the thread that submits partly filled batches, and then waited for the futures. The sender
learned of the seal only after that, and put the frames into new partly filled batches, which nothing submitted. A stack
dump showed `flush` waiting and that thread gone. A scripted pause just before the end of a run did not reproduce it.

**Test.** `tests/faults/test_sealed_close.py` seals the session with `run.finish`, sends and closes.

## A float subclass was refused as an argument

**Found by** the first run of the demo. A lease client passed a duration from its scenario file, a subclass of `float`,
as `lease_duration`, and got "cannot encode ClaimWedge". The client now converts such numbers.

## Sealing trusted a receiver that had restarted on an old disk

**Found by** the deterministic simulation: seed 109, and 3 more of the first 4,400. A frame was acknowledged on receivers
0 and 1. Before its next inventory message, receiver 1 restarted on an older image of its disk, which has the same disk
id. Receiver 0 went down, and the session was sealed. Receiver 1 answered the seal without the frame, so the registry
ended the session without receiver 0, and told the next session that the frame was not saved. That session could have
replaced it, and a finish could have fixed the frame count below it. That breaks promise 1.

**Cause.** A lost copy was noticed only by a new disk id, or by comparing two inventories. The comparison misses a copy
that no inventory of this epoch has listed: a recent one, or any after a takeover. A corrupt record that is dropped around
a takeover is missed in the same way (seen by reading; no seed showed it).

**Fix.** A restart of a receiver, or a new inventory stream from one that has dropped a record, now counts as a possible
loss for each active session, until that sender has reported for another 10 s. Such a session is sealed only when every
other failure domain has answered. The cost: if one receiver restarts while another is down and a sender dies, as after a
power loss everywhere with one host that stays down, the run cannot be finished or resumed until that host returns or
`drain --dead` is used. Status says so. Frames that any receiver lists are adopted and processed meanwhile. The registry
cannot tell that case from the faulty one, because the only trace of the frame is on the receiver that is down.

**Test.** `test_copy_is_lost_before_any_inventory_of_this_epoch_lists_it` in `tests/unit/registry/test_sealing.py`.

## A drain retired a receiver that held a new attachment

**Found by** the deterministic simulation, in 1 of 30,000 seeds, through the check that every promised record has two
copies on the remaining receivers when one is retired. A user stored an attachment on receivers 0 and 1, and a power loss
delayed `CreateRun`. Meanwhile receiver 1 was drained and retired, because nothing required the attachment yet. The run
was created with one copy. Draining both holders, or losing the other disk, would have lost it.

**Cause.** The drain copied frames that are acknowledged but not reported, and waited for results that are stored but not
committed. It overlooked the two other kinds of record that are stored before the registry requires them: attachments,
and the archive parts that replace a packed run's keys in etcd. It now copies those too.

**Test.** `test_drain_moves_an_attachment_of_a_run_that_is_only_reserved` and
`test_drain_moves_an_archive_part_whose_summary_is_not_written` in `tests/unit/registry/test_repair.py`.

## A takeover took 8 s after the etcd leader was cut off

**Found by** partitions on separate machines, under load. When the host of the active coordinator was cut off from the
other two registry hosts, commits paused for 1.4, 2.1, 7.5 and 8.1 s. No promise was broken.

**Cause.** In both slow cases, and in neither fast one, both surviving etcd members logged "timed out waiting for read
index response" 6 s after the election. A ReadIndex request had been lost during the election. etcd 3.4.16 does not repeat
it, and every later linearizable read on that member waits behind it. Writes worked, but the standbys could not read the
head, so they never counted it as unchanged. A first guess, TCP backoff left from the previous partition, was wrong.

**Fix.** The head is read by a transaction that goes through the Raft log and changes nothing. Pages are serializable
reads at a fixed revision. This costs etcd about 20 more log entries a second.

**Test.** `test_head_is_read_through_the_log_without_changing_it` in `tests/integration/test_registry.py`. It checks the
mechanism, not the race.

## An outdated membership made reads raise `KeyError`

**Found by** the deterministic simulation, in 1 of 200,000 seeds (192882). A receiver was added and became a primary of
a new run. A worker got a wedge of that run, its refresh of the membership timed out, and it fell back to the cached one,
as the client does while the registry is down. `Placement` then looked up a primary that the membership lacked. The same
defect had been corrected a few minutes earlier, while that range of seeds was running: such a primary is omitted.

**Test.** `test_primary_that_an_outdated_membership_lacks_is_omitted` in `tests/unit/protocol/test_placement.py`.

## Ctrl-C inside `send_frame` made `close` hang

**Found by** reading, and reproduced by raising `KeyboardInterrupt` at each call and return inside `send_frame`. A busy
caller spends most of its time there. An interrupt between buffering a frame and submitting its batch left futures that
nothing would resolve, and leaving the `with` block waits for them without a timeout.

**Fix.** The sender completes or undoes the half-done step, submits the batch again and recounts its buffer. That passed
the test, but not 1,500 real signals at random times: one arrived inside `threading.Event.set`, which takes its lock in
Python code, and the next `send_frame` blocked on the leaked lock. The flags that the caller's thread sets are now single
calls into C. Three further runs of 1,500 signals each lost no frame. `Condition.wait` has a similar window of a few
instructions, which those runs did not hit.

**Test.** `test_interrupt_anywhere_in_send_frame_loses_no_other_frame` in `tests/integration/test_client_lifecycle.py`.

## A sender hung for ever when one of its threads ended

**Found by** reading. Each case failed its test in `tests/integration/test_client_lifecycle.py` before the fix.

| Cause | Fix |
|---|---|
| A callback called `sys.exit`. `Future` catches only `Exception`, so the network thread ended without a message | Callbacks cannot end the thread |
| The caller released its `memoryview` of `bytes` after `send_frame`, which kept that same object | The sender holds its own view |
| Any other exception on the failover or the report thread | Every frame fails with an error that names it |

## A closed client leaked the threads and sockets of its senders

**Found by** reading. After `Client.close`, an open sender failed its frames but kept its streams, and so its share of each
receiver's credit, for the life of the process. A lease of a closed client raised `RuntimeError` from the thread pool. Both
failed their tests in `tests/integration/test_client_lifecycle.py` before the fix.

## A worker credential could destroy accepted results

**Found by** reading the store's "insert or replace" against the rule that an address fixes its content. Only the client
enforced that rule for objects. Other bytes at the address of an attachment were accepted by both receivers, and the same
request would replace a result or the frame table of a packed run, while the inventories still showed two copies. A
receiver now refuses them. Two first writes to one address that overlap in time are still not ordered.

**Test.** `test_stored_object_cannot_be_replaced` in `tests/integration/test_bad_peers.py`.

## A worker credential could halt the registry

This was a documented limit: the rollback detector believed any `seen_position`. Ignoring workers would have weakened the
detector, because receivers save their position only every 5 s, so after a power loss a worker can be the only witness of
the last commits. Each answer now carries a keyed hash of its position, and a worker is believed only with that.

**Test.** The two tests named `test_worker_credential_*` in `tests/unit/registry/test_takeover.py`, written with the fix.

## Calls ignored their timeout, or could not be repeated

**Found by** reading. All but the last failed a test before the fix.

| Fault | Test |
|---|---|
| A read checked its deadline only after a pass over all receivers, at 1 s or more for each silent one | `tests/unit/client/test_records.py` |
| A read kept a receiver's old address through all its retries | The same |
| A membership older than the run raised `KeyError` | The same |
| `open_sender` after a timeout raised `PartitionHeldError` for up to 10 s: the unanswered request had opened a session | `tests/faults/test_sender_faults.py` |
| In a registry outage, `claim_wedge` gave up after 90 s whatever its timeout, and a short one took 30 s more | The same |

## The default timeout dropped frames that the buffer could have held

**Found by** reading the defaults. After 30 s without an acknowledgment every buffered frame failed, so a slow source lost
frames to the reboot of a host although its buffer was nearly empty and it had asked to be blocked.

Waiting for ever would break promise 5, and would hang a script that is pointed at a dead cluster. Failing a frame helps
only a caller who is waiting to hear. The default is now 30 s while a thread waits for an outcome, and 10 minutes
otherwise. The cost: a caller who is blocked in `send_frame`, or who waits only through callbacks or
`concurrent.futures.wait`, has nothing but log warnings for 10 minutes.

**Test.** `test_frames_outlast_an_outage_unless_a_thread_waits_for_them` in `tests/faults/test_sender_faults.py`.

## A suspected busy loop was not reproduced

A process whose sender waited with one live receiver had used 3.3 s of CPU in 30 s. Measured by thread, after the sender's
change to one failover thread, with 5,000 frames waiting: 0.16 s in 10 s, of which 0.09 s were the failover ticks.

## A client lost a live lease after the active coordinator hung

**Found by** the takeover benchmark, in both of two runs: a lease of 3 s expired although its holder kept renewing it. A
single call during the same fault took 1.2 s, which is why the integration tests passed.

**Cause.** After moving to the successor, the client's repeated calls were already overdue, so it searched for a still newer
coordinator after each answer. The search blocked for 2 s on the hung node, on the thread that reads answers. That made
the next calls overdue, and the client read one answer every 2 s for as long as the node stayed hung.

**Fix.** A confirmed answer proves that the coordinator is active, so the delay counts from the last one.

**Test.** `tests/faults/test_hung_coordinator.py`.

## The checker took unreachable frames for lost ones

**Found by** an hour of random faults on separate machines, as its only violation. The status read before a read-back fell
into the overlap of two receiver outages, and counted 1,397 frames as lost. All of them were then read back. Status means
"no reachable copy", and the checker means "no copy". Any scenario with two receivers down at once can fail this way.
[faults-on-separate-machines.md](faults-on-separate-machines.md) has the timing and two possible fixes.

**Fix.** The coordinator cannot tell a paused receiver from a destroyed one, and an operator must hear of both, so status
keeps its meaning. The audit now takes the count after the read-back, and waits up to the scenario's timeout for it to reach
0. A frame that is really gone still fails twice: in the read-back and in that count. The hour's verdict stands as failed.
A second hour, with this checker, reported no lost frame. It failed at the assumed clock uncertainty of 100 ms, because the
client hosts' clocks drifted 153 ms apart, and passed at 2 ms with corrected timestamps. The same page has the verdicts and their review.

## Sealing trusted an inventory from before a disk loss

**Found by** the deterministic simulation: seed 528743, the only failure in 100,000 new seeds. A sender and one of its
frame's two receivers died together. During sealing, repair copied the frame to a third receiver, which had already
answered the seal and lost power before its next message. The other copy was then found corrupt. Every receiver had
"answered", none had listed the frame, and the session ended without it. The run drained with a gap at an acknowledged
frame, which a disk still held. That breaks promise 1.

**Cause.** The answers are not one snapshot. They suffice only while no copy disappears: a frame can move from a receiver
that answers late to one that answered early.

**Fix.** A disk loss voids the earlier answers, so sealing waits for each receiver to answer again.

**Test.** `test_inventory_from_before_a_disk_loss_does_not_end_sealing` in `tests/unit/registry/test_sealing.py`.

## Senders at the stream limit locked out copies

**Found by** writing a test for the documented limit of 1,024 write streams. Senders and forwarding receivers shared it, so
a primary that reconnected to its secondary could be refused, and the admitted senders then got no acknowledgment. They have
a limit each now.

## A lost etcd snapshot crashed the launch guards

**Found by** comparing `cluster/etcd_log.py` with etcd's source. A member whose snapshot files were gone reported no voters,
and every guard that ranked its log first raised `ValueError`. Such a log now counts as absent. The reader also ignored
snapshot checksums, breaks in the checksum chain between log files, and member updates.

## Waiting for a frame in a long outage failed the whole buffer

**Found by** the independent check of the promises, with senders cut off from the registry for a minute. Frames wait 10 minutes
by default, but only 30 s while a thread waits for them. Those 30 s counted from the send, so a call of `close`, or a poll with
`result(timeout=1)`, failed every older frame at once.

**Fix.** They count from the start of the call. **Test.** `test_short_wait_in_a_long_outage_fails_no_frame`.
