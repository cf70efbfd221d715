# Deterministic simulation

## The problem

The registry's unit tests cover the races that their author thought of. Fault tests on real processes take tens of seconds
for a few faults, and cannot put a crash between two particular messages. Neither explores three faults within 50 ms.

## What runs

    python -m tests.simulation --first 0 --count 1000    # seeds in parallel; prints failures and coverage
    python -m tests.simulation --trace 109               # one seed, with every event and message

| Product code | Model |
|---|---|
| `CoordinatorCore` (1 to 3 instances), with the control protocol's encoding | The store: revisions, stale head reads, lost replies, transactions applied after their timeout |
| `FailoverPolicy`, `Placement` | Senders: sessions, reports, resumption, conflicting duplicates, 1 to 3 partitions |
| `Admission`, `InventoryChanges` | Receivers: unsynced and synced writes, forwarding, repair, scrub, deletion |
| `registry.invariants` | Workers, readers, users (finish, reprocess, fill gaps, delete), connections and partitions |

A seed draws its cluster, latencies and a subset of the fault kinds. It lasts about 10 virtual seconds and 1,800 steps.
Faults come at random times and directly after events such as an acknowledgment, a seal or a takeover. `history.py` checks
the five promises from what clients were told and what disks synced. After healing, every run must drain, every record
must regain two copies, drains and deletions must end, and a new coordinator must load the same state from the store.

The fault model lets a copy be destroyed unless it is the last one of a record that has already lost a copy.

## Choices

- **Models for the threaded code.** The real sender and receiver block in threads, which a seeded scheduler cannot order.
  Their bugs are therefore invisible here: the hang in `Sender.close` was found on a real cluster, and could not have been
  found by this simulation.
- **Coarse timers.** Coordinators tick every 0.2 s instead of 0.025 s, and receivers sync every 0.2 to 0.8 s. A profile
  was flat, with about 60% of the time in the coordinator's events.
- **Invariants after each step, or with each write** (`--fast`). The table below has the cost of each. The test suite
  checks after each step.

## What the coverage counts and mutations corrected

- No frame was adopted after its seal in 2,400 seeds, because a frame rarely has exactly one copy on a receiver that is
  cut off. With a fault aimed at that, 495 adoptions occurred in 100,000 seeds.
- A drain that retires a receiver without copying survived 500 seeds, because repair still read from the retired
  receiver. The model now removes that host at once, and checks the remaining copies. That check found a product bug.
- Two failures were errors of the simulation. A model user slept for twice `pack_delay` and exceeded the liveness timeout.
  A deposed coordinator that *attempts* to halt was counted as halted, although its conditional write fails as designed.

`test_mutations.py` breaks the product in 13 ways, with the product's own invariants switched off. The first failing seeds
were:

| Mutation | Seed | Caught by |
|---|---|---|
| Acknowledge on one copy | 0 | Promise 1 |
| Count receivers instead of failure domains | 37 | Promise 1 |
| Seal on too few domains | 12 | Promise 1 |
| Receivers accept a sealed session | 54 | Promise 1 |
| Adopt nothing | 2 | Promise 1 |
| Retire without copying | 83 | Promise 1 |
| No repair | 8 | Liveness |
| Skip the token check | 8 | Promise 2 |
| Do not persist results | 0 | Reload |
| Answer before confirmation | 6 | A false halt by the rollback detector |
| Never revoke a lease | 64 | Liveness |
| Watermark passes holes | 0 | Promise 4 |
| Status omits a gap | 0 | Promise 5 |

## Results

The simulation found three bugs against promise 1 (sealing trusted an old disk and an old inventory, and a drain overlooked new attachments) and
one exception (`Placement` with an outdated membership). [bugs-found-by-checks.md](bugs-found-by-checks.md) describes them.
These runs came after the first two fixes, on 12 processes of a busy 32-core machine. The product changed between them.

| Seeds | Invariants | Failed | CPU per seed | Wall time |
|---|---|---|---|---|
| 0 to 99,999 | With each write | 0 | 48 ms | 7 min 16 s |
| 100,000 to 199,999 | After each step | 1: the `Placement` exception | 63 ms | 9 min 35 s |
| 160,000 to 199,999, after that fix | With each write | 0 | 52 ms | About 3 min |
| 500,000 to 599,999 | With each write | 1: sealing trusted an inventory from before a disk loss | 51 ms | About 10 min |
| 500,000 to 799,999, after that fix (2314119), on 24 processes | With each write | 0 | 53 ms | 11 min |

A seed replays exactly only on the same source: any change to the product or a model can change its schedule.

The first run had 183 million steps, 1.2 million acknowledged frames, 68,224 seals, 69,156 adoptions during sealing, 51,808
takeovers, 28,669 refused commits, 41,035 empty, old or destroyed disks, 9,437 drains and 132,112 packed collections.

## After a loss

The first fault model stopped at one lost copy, and checked stored bytes only from below. It now also has double losses (of saved frames
and results, or of packed frame tables), resends of lost frames, transient read errors, all disks full, cancelled drains, abandoned
reservations, stalled drops and partitions of one client. `copies.py` checks each acknowledgment, drop and retirement against the disks
at that moment, and `audit.py` waits until every record has exactly its target of copies. [replica-reconciler.md](replica-reconciler.md)
lists the product bugs that this found. Four further failures were errors of the model or its checks.

A seed now costs about 0.11 processor seconds with `--fast`, against 0.05. The new faults and checks took it to 0.06; the rest came with
the real sender, the real control channel and the archiver. Its profile is flat. Seeds 6,000,000 to 6,039,999 were clean at 322326a,
and 1,004,300 new seeds, from 10,000,000 up, at 07d4c2c.

## Not simulated

etcd's own consensus, the launch guard and `registry recover`; the segment store; batches of several frames; inventories
that span several messages; runs large enough for several archive parts or result pages; several processors or
priorities; clocks that run at different rates; the loss of every copy of an unreported frame or of a packed table of results; read errors
that outlast the 10 s for which the registry waits.
