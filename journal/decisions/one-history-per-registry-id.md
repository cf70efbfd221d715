# One registry id has one history

## The problem

Up to version 0.3.3, `registry restore` and `registry recover` took the registry back in time under the same id, and left it the right to delete. It then had to guess what it had
forgotten: which frames belonged to which run, which disks existed, what had been released, and which deletions had happened. `recovery_epoch` occurred in 31 files. Each guess
was a branch in finishing, sealing, exclusion, deletion, archiving or status, and each fix opened the next case. 47 of the 404 bug reports in this journal at 0.3.3 name a restore or
a recovery, and 14 known issues were still open, of which several lost frames.

## Options

| Option | Outcome |
|---|---|
| Keep the restore, and fix the 14 issues | Rejected. In several of them, no surviving component holds the forgotten fact |
| A second journal of the registry on the receivers | Not built. It doubles the latency of a commit, makes claims wait for frame disks, and still needs a reset when both are lost |
| A consensus protocol of our own | Not built. It loses writes with a majority of the disks, as Raft does |
| No command continues an id after confirmed writes may have been lost | **Chosen.** etcd does the same, by giving a restored cluster a new id |

## The design

- **`registry recover` loses nothing.** The guards count each lost node as present and empty, and launch by their usual rules, which need a log on a majority of the voters. Raft
  then continues. `--force-new-cluster`, the raised term and the epoch jump are gone. Otherwise the command refuses, and names the reset.
- **A rollback halts.** The halt is in the rolled-back log alone, and a log that ends in a halt counts as an empty disk. So the registry serves again once a majority of the newest disks is back.
- **`registry reset --force` starts an empty registry with a new id.** Its head has a `generation`: the larger of the wall clock in milliseconds and one more than any node or receiver reports.
  Receivers follow only a higher one. Each guard stores it, and sets aside a log of a lower one. So an old majority that returns joins with empty logs, and an interrupted reset can be repeated.
- **A reset deletes nothing.** Each guard renames its log, and writes a dump from a copy of it, which it starts as a one-member etcd on private ports. That works with a single surviving log.
- **A damaged record** had the restore as its only remedy. Other runs continue beside it, so the remedy is now a reset between two runs, and `export cluster`.

## What was removed, and what it costs

| Change | Source | Tests |
|---|---|---|
| Deleting the restore, conflicts, adoption, `recovered-*` runs and awaited disks, and adding format 4 | 84 files, +481, −2,565 lines | +136, −4,593 |
| Adding the reset, and replacing the recovery | 28 files, +928, −571 lines | +445, −168 |

The loss of two of three registry disks now ends the open runs, and results after the last dump are computed again. Old runs come back through `export cluster` and `run import`, with new ids.
So the docs recommend five nodes.

Times through the command line, with three registry nodes and three receivers on one disk, on 32 cores with a load average of 35 to 40:

| Operation | Nearly empty registry | 5,000 runs |
|---|---|---|
| `registry recover` | 3.8 to 4.5 s | 5.0 s |
| `registry reset --force`, until a new run's first frame is acknowledged | 2.3 to 2.5 s | 3.1 s, with dumps of 11.7 MB |
| Loading that dump for an export | | 2.0 s |

A recovery first waits 3 s for an election, so that it changes nothing in a registry that is merely starting. Neither command has been run on separate hosts.

## A registry that 0.3.3 has restored

`recovered-*` runs are ordinary runs, and open. Conflicting frames and frames that awaited adoption are on the receivers only.

| Option | Outcome |
|---|---|
| Refuse the upgrade until they are resolved | Rejected. Conflicts were computed from the inventories and never stored, so they are known only after the takeover, when receivers have converted their disks |
| Keep the adoption for one more release | Rejected. It is most of the deleted code |
| Keep every such copy, report it, and require `--force` to delete its run | **Chosen.** `Head.first_intact_epoch` is the old `recovery_epoch`. A reset and `export cluster` return the frames |

`tests/compatibility/test_restored_registry.py` upgrades a cluster in which 0.3.3 itself made a conflict, a `recovered-*` run and a pending adoption, and finds every payload.

## What each old failure of the restore became

| What had to hold | Test |
|---|---|
| An interrupted operation does not put an empty registry into service, and a refused one ends no sender | `test_open_sender_outlasts_a_refused_recovery_and_continues_when_the_disks_return`, `test_reset_that_is_interrupted_after_one_node_stops_the_old_registry_and_can_be_repeated` |
| No finish or deletion drops frames that the registry has forgotten | `test_rollback_halts_until_the_newest_disks_return`, `test_receiver_that_missed_two_resets_keeps_its_records_until_they_are_purged` |
| An old dump hides no later frame | `test_dump_adds_results_counts_and_names_and_hides_no_later_frame` |
| A retired receiver stays retired | `test_retired_receiver_that_still_runs_stays_retired` |
| A deleted run or an undone release cannot return into a running registry | No command loads a dump into one |

The simulation has two worlds in place of the restore. One rolls the store back at a random moment, requires the halt, puts the newest revisions back, and audits every promise.
The other keeps the coordinators and repeats the requests of an earlier world, whose ids now belong to other runs.

## Wrong guesses

- **The head of a log is its last transaction, or the one with the highest position.** etcd also logs transactions whose comparison fails, such as those of a coordinator of another registry.
  The reader now follows the chain in which each transaction expects the head that the previous one wrote.
- **A node with the new log starts by the usual rules.** It found the old quorum running, and never launched. A guard that has just created a log now starts it, and the others end theirs when they see its generation.
- **A halted coordinator can keep the last position that it has seen.** That position is on the rolled-back branch, so the coordinator halted the newest disks when they returned. It now forgets it.
- **A receiver's generation can retire a log.** A receiver with a foreign disk would then end a healthy registry. It only withholds a launch. Only another guard makes a guard set its log aside.
- **Five of 250 seeds of the reset world lost frames.** Both causes were in the simulation: the kept coordinator had the receivers of the earlier world, and simulated receivers do not get the registry id
  with a write. Real ones refuse that connection.
