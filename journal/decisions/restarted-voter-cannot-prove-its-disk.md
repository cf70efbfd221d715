# A restarted voter cannot prove that its disk is current

## The problem

With three registry nodes, one host is down and a second restarts. Two logs remain, which is a majority, and yet the registry waits. This was listed as a bug. It is a limit of the fault model,
in which any one disk can come back as an older copy of itself.

## Proof

Call the nodes A, B and C. A keeps running, B restarts, and C is down. Compare two executions:

1. All three hold the log L. C goes down. B restarts with its disk.
2. All three hold L. A is cut off. B and C confirm a write W, and its client gets the answer. C goes down. B restarts with a copy of its disk from before W, and A is reachable again.

A and B have the same disks in both. A's memory is the same too, if in the first execution it was cut off for as long and nothing was written. The client of W need not be running, and no receiver need have
heard of W. So every rule by which A and B decide does the same in both. If they serve in the first, they serve in the second, without W, although only one disk has failed. In the second, waiting loses nothing,
because C returns with W. Therefore a rule that never loses a confirmed write must wait in the first.

`test_restarted_voter_waits_for_a_dead_third_because_its_disk_may_be_old` runs both executions on real etcd, with a restart of A as well. A and B wait in each, and every key is there once C is back.

## Options

| Option | Outcome |
|---|---|
| Trust a disk that looks intact, as plain etcd does | Loses W. `test_unguarded_etcd_erases_acknowledged_writes` shows the same with an empty disk |
| Start if A had the last entry that it knows to be committed | A has that in both executions |
| Start if A, still the leader, proves that no other term has begun | B's vote for a later term is on the disk that was lost |
| Ask the receivers for the last position that they have seen | They can prove a rollback, and do. They cannot prove its absence, unless each write waits for them, which is a second journal |
| A monotonic counter in a TPM | Not built. Virtual machines revert theirs with the snapshot, and it would be written at each commit |
| Wait for C or for the operator | **Chosen.** `registry recover` is the operator's statement that B's disk is its own, and takes about 4 s |

With five nodes, one host down and one restart leave three running voters, so nothing waits. The docs recommend five.

## Two limits that follow

**A rollback is detected only when a witness answers.** If every registry disk is reverted together, the nodes are in a state that they really had, and would have served from. Only a receiver, a client or a coordinator
that has seen a later position can tell. The guards ask the receivers before they launch, and the coordinator checks the position in every call. While no witness is reachable, the registry serves new clients, and may issue tokens and accept results again.
`test_rollback_halts_until_the_newest_disks_return[late receivers]` has the witnesses return late.

**After that, neither history may be complete.** If the rolled-back registry has confirmed a write, the newest disks lack it, and its witness halts them too. No choice of disks has every confirmed write,
so the remedy is a reset, after which `export cluster` finds the frames of both.
