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
one exception (`Placement` with an outdated membership). [bugs-found-by-checks.md](../measurements/bugs-found-by-checks.md) describes them.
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

## The archive

The first model of the archive was a set of rows for each file, and its seeds were clean while 21 scripts lost data. It had no
mounts, directories, derived files, restores or deletions without force, which is where those faults were.

| Part | Model |
|---|---|
| Files | Directories with hard links to inodes, master and results files with a generation, a marker; each host has the archive or a local directory with no marker or a stale one |
| Archiver | The steps of `Slot` in their order, with a pause or crash between any two. Half of them never compare markers, and all commit after their lease, so that the registry's fences are tested |
| Faults | Unmounts, damaged rows, removed links, derived files and directories of deleted runs; in some seeds, damage after the release |
| Restore | To a dump from up to 9 s earlier. Receivers, coordinators and archivers live through it; an operator finishes, resends and deletes afterwards |
| Absent workers | None starts, and one sender stays open, until the receivers hold no acknowledged frame |

**Running the real slot was rejected.** It blocks in file and socket calls, and h5py alone would cost more than a whole seed. So
a fault in `archive/` itself shows only in `tests/faults/`.

**Two ways to check "acquisition never waits".** Receivers with a real capacity would test it most directly, but any other fault
then also refuses frames, and the check needs a time limit. Withholding the workers makes it a plain liveness condition.

**Clients restart at a restore.** A reply from before it would otherwise be compared with the history from after it. The shift
in `tests/faults/test_shift.py` keeps a real sender open across one instead.

The rebuilt archive had passed its own tests and the 21 scripts. The seeds found:

| Bug | Seeds |
|---|---|
| A run that was reprocessed with another wedge size never got its files | 20 of 160 |
| After a restore, `finish` fixed the frame count before the archive's frames were adopted, and `exclude_gaps` took them for gaps | 1 of 160 |
| Frames on the receivers were never adopted if their run returned from the archive first. A real shift showed this too | 4 of 640 |
| Adoption took a packed part for a copy of the frame with the same number | 1 of 640 |
| A corrupt copy on a receiver kept the archived frame from ever returning | 2 of 2,400 |
| A recovered run stayed beside the run that returned, or had guessed the id of another, which then could not return | 4 of 4,000 |
| A run was finished while the registry had forgotten the archive itself. Nothing can wait for that, so status now warns | 1 of 2,400 |
| A copy that was compared with an unreadable row counted as conflicting for the rest of the epoch | 1 of 8,000 |
| A lost frame whose repeat was unreadable too awaited adoption for ever, and blocked the release of its wedge | 1 of 17,000 |
| One scrub job that stalled for 10 s stopped the scrub for 500 s, so a removed master file stayed away | 4 of 15,000 |
| A dump from before the first sync of a receiver let `run delete` erase its forgotten frames, which no inventory had listed yet | 1 of 6,000 |
| A report that arrived just after a takeover was taken for a repeat, and made a discarded frame a lost one | 1 of 25,000 |
| A repeat whose copies were unreadable at its report was taken for a late report, and dropped | 1 of 25,000 |
| After a restore, `run delete` erased a forgotten frame whose two copies both had a transient read error | 1 of 35,000 |

Writing the model found one more, which no seed had reached: a paused archiver could link an older file over a newer one in the
directory of a reprocessed run. About as many failures were errors of the checks. Most took an undetected fault, or a decision
that a restore had forgotten, for a wrong answer.

One check was narrowed. An unacknowledged copy with other bytes than a released frame stays until its run is deleted, and the
audit now allows that: dropping it would rest on a comparison with a row that can be unreadable.

The first guard against the early finish reused the condition of `run delete`, that the master file is current. That is false
most of the time while frames arrive, so a finish would have waited for the whole backlog. It is now one stored epoch.

`archive_mutations.py` has 15 mutations, at least one for each rule. The one that finishes before the adoption survived 514 seeds,
because a dump rarely lacked the release of a run's last frames. Half of the restores now wait until the receivers are empty, and seed 33 caught it.
A seed costs about 0.2 processor seconds with `--fast` on a saturated machine, against 0.15 before on the same.

**The goal of 200,000 clean seeds was reached only later** ([rare-seeds.md](../measurements/rare-seeds.md)). Ten niced cores ran about 40 seeds a second. On 351c0b7, seeds 6,000,000 to about
6,017,000 are clean. The 35,000 before that fix had one failure of the product and two of the model, so more seeds will probably find more.

The shift failed once, after 153 s at a load of 110 on 32 cores, and its output was not kept. It passed the next 40 times,
and 39 more at loads of 150 to 300: 19 were pinned to two cores, and about 17 had the fix below. Reading found one race, in the test: it expected every
forgotten run to return under its name, which needs the run's description in the archive. With the archiver paused from the last run
until the restore, that run returned as `recovered-1-134`, and the test timed out after 60 s. It now waits for the descriptions, and
passes with a pause of 20 s. Whether this was the original failure is unknown.

The same shift passed once with 2,000 images of 200 kB in each run, in wedges of 50, on 6b62244 at a load of about 230. A run had
369 MB, and the three receivers of 150 MB held at most 225 MB of frames. All 20,306 saved frames of the eleven runs, the reprocessed one
included, were compared pixel by pixel through the client, and again through the master files after the runs were deleted. It took 10 min.

## Not simulated

etcd's own consensus, the launch guard; exports, `archive --forget` and a change of the archive's path; a restore together with a drain or a double loss; the segment store; batches of several frames; inventories
that span several messages; runs large enough for several archive parts or result pages; several processors or
priorities; clocks that run at different rates; the loss of every copy of an unreported frame or of a packed table of results; read errors
that outlast the 10 s for which the registry waits.
