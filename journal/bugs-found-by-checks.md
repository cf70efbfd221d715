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
