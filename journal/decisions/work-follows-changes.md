# The coordinator's work follows what has changed

## The problem

A raster scan makes thousands of short runs. With 1,000 of them waiting, an archiver wrote 617 master files and no wedge
file in 40 s, at 59 ms of coordinator CPU for each. Nothing was released, so the next run's frames were refused.
Reading the registry for other passes over all runs found these:

| Pass | How often |
|---|---|
| A new plan for every frame set with a backlog, and a sort of all plans | Each archive job |
| The same for every frame set | Each start of an archiver |
| Every undrained run of a processor | Each claim |
| Every run: the sample, the selection for status, the metrics, a count of wedge keys | Every second |
| Every unpacked collection | Every 40 ms |
| A receiver's whole inventory | Each release, end of a session, removal and directive |
| Every run's id | Each page of `run list`, which then asked for the status of each run |

## How an index learns of a change

| Option | Verdict |
|---|---|
| Handlers add to a set of changed runs, as the planner had it | Replaced. It had 13 call sites and still missed changes, which is why every plan with a backlog was "volatile" and made again ten times a second |
| `BatchQueue.put_record` records the first id of each key | Built. Every durable change is a write, so a new handler cannot forget it. Granted frame sets arrived in the same hour and needed no call |
| A version in each frame set that the indexes poll | Rejected on paper: the poll is the pass |

Only derived wedge states and lost records change without a write, and each has one source. One input of a plan was
neither: under `--keep hits` a plan asked whether an adoption was pending. That question moved to the grant.

`tests/support/index_invariants.py` recomputes every index for each frame set that has no pending change. On every
event it doubled the time of a simulation seed (13 of 26 s for 25 seeds), so the simulation does that for one seed in 4, as do
the unit tests at each of their checks. One batch in 16 of every seed was tried first, on the wrong assumption that a
missed change stays missed: the next write to the frame set hides it. It found one real defect, a cached row that kept "One copy" because the frames of a silent
sender were not among the reasons to bypass the cache. `tests/unit/registry/test_many_runs.py` counts executed lines with
20 and with 200 runs, and allows less than one line for each further run.

## The order of the archive's jobs

Run jobs came first, so each short run got a master file without frames, and a second one later. Now releases come first,
and a frame set's run job follows its wedges. The first version of that starved the run jobs: a review showed that an
archiver which never catches up released 150 wedges and wrote no manifest. One run job at a time now precedes the
releases, for a tenth of one slot's time. The backlog of 1,000 runs then took 29 s for all 2,000 files, at 10 ms each
(one run of each version, at a load average of 53 to 63).

## Claims

Smooth weighted round robin needs every candidate. A heap of virtual times would be exact, but a run can be unclaimable
for one worker and not for another (fingerprint, archive access), so the heap would be searched anyway. Each pair of
finished-or-not and priority has a queue instead, whose first 16 claimable runs compete as before. Up to 16 runs nothing
changes. Beyond that a rare priority gets more than its exact share, which is what raising it is for.

## Status and `run list`

A status costs 0.3 ms, so 10,000 cannot take a second. The table's rows are cached for drained runs, filled in the
background, and bypassed while anything outside the frame set could change them. `--json` has every field, including
rates and worker counts, so it is computed, in pages of 100.

The first indexes covered only drained runs, on the guess that few are undrained. With 10,000 runs and no worker the
passes over those took a quarter of a core, and a status 141 ms. They are indexed too. One pass remains: the load that
the undrained runs of a processor put on their workers is summed once a second, 4% of a core for 10,000.

`status` took 1.3 to 1.9 CPU seconds, of which the idle threads of OpenBLAS took all but 0.5. With one such thread, and
without NumPy for the wedge map, it takes 0.35 to 0.38.

## The takeover

With 10,000 runs a takeover took 19 s, and a receiver's restart then started a series of nine more. Pages were loaded
between heartbeats, but everything after the last page was one step of over a second, part of it quadratic (`min` of a
set, once for each member). The standby deposed the new coordinator just as it became active, until the failure detector
had doubled its timeout. That step is now a generator, with heartbeats that carry none of its writes. A receiver sends
at most 2,000 series in a message, and the archive plans 40 frame sets in a step. The same cluster size then took 3.2 s,
and 4.3 s with an archive, with no step over 0.2 s. What stands in the way now is the load itself: 0.2 to 0.3 ms for each
run, spread over decoding seven keys and deriving the wedge states. A snapshot or a warm standby would remove it.

## What a short run costs the receivers

A run had three objects that are never released: its descriptor and two packed parts, each in five failure domains, and
each a segment file of 12 kB. For 10,000 runs one receiver of six had 28,270 files and 260 MB, more than the tenth of the
shift that it was meant to hold. A part of at most 2 KiB now stays in its summary in etcd. The price is that the inline
results of such a run are lost with the registry, unless a dump or the archive has them. Not packing short runs at all
was rejected: each would keep a 32 kB array of rows, and use up the allowance for inline results.

## What grew

Five runs a second were archived and deleted, with `mallinfo2` and object counts logged inside the processes.
`tracemalloc` slowed the coordinator until deletions lagged, so its differences showed only the additional runs.

| Process | What | Cure |
|---|---|---|
| Active coordinator | 2 MB a minute in the C heap. pyroaring 1.2.0 never frees an iterator that yields nothing: 48 bytes from `iter_equal_or_larger`, as in each status, and 224 from an empty `BitMap64`, which the new indexes added | `bitmaps.iter_from` checks first |
| Active coordinator | Parts of deleted runs stayed in the cache, whose limit of 24 MiB counts no overhead | Removed with the run |
| Standbys | Each closed connection was a reference cycle, and the collector runs after 50,000 allocations | The cycle is broken |
| Receivers | Three collections with an entry for each deleted run: the refused ids, a deletion count, and the highest numbers, which each deletion also scanned | Bounded, removed, and exact |
| Every node | 31 idle threads of OpenBLAS | One thread |

The soak also found a race that has nothing to do with growth. About one short run in 2,000 was archived as `RUN@ID`,
beside a nearly empty `RUN`. Its wedge job and its run job started together, and one created the directory between the
other's `is_dir` and `lexists`, which then took it for a foreign file. The two calls are now in the other order.

Tombstones last for 10 to 20 minutes, so the coordinator reaches its level only then. While a receiver is down and not
retired they are all kept, at about 1 kB for each deleted run.

## What still grows

Over the second half of an hour's soak each receiver gained 0.3 MB a minute, or 1 kB a run. A second soak, of six minutes
at three to seven runs a second (it lagged on a loaded machine) with 140 runs retained, sampled each receiver every 20 s. It showed the same growth, and no leak of
Python objects. The table compares about 1,400 deleted runs with about 1,800, two minutes later.

| Measurement | Receivers | After 1,400 runs | After 1,800 runs |
|---|---|---|---|
| Anonymous memory, MiB | The three without a heap scan | 88.2, 89.6, 89.8 | 88.9, 90.5, 90.3 |
| Allocated Python blocks | The same | 289,410, 304,292, 304,439 | 285,926, 302,162, 302,238 |
| C heap in use (`mallinfo2`), MB | The same | 2.33, 2.45, 2.41 | 2.45, 2.57, 2.51 |
| Objects that the collector tracks | Two others | 82,725, 86,327 | 81,625, 83,180 |
| The 150 largest allocation sites in `tracemalloc`, MB | The sixth | 16.35 | 16.35 |

Three containers do grow with the first runs, and each stopped at its limit. An earlier comparison would take them for leaks.

| Container | Limit | Reached after |
|---|---|---|
| `SenderActivity._entry_overheads` | 256 frame sets | About 800 runs |
| `Admission._deleted_collection_ids` | 1,024 ids and those of one directive | About 1,000 runs |
| `RecentEntries`, which keeps the entries of deleted runs | The ingest pool, and 16,384 entries of about 500 bytes for a pool of up to 4 GiB | About 1,500 runs, when 1,800 to 2,700 entries had filled the pool |

Two guesses were wrong. The collector hardly ever runs in a receiver, but one collection after six minutes found only 1,207
unreachable objects (0.4 MB), and a receiver that collected every 20 s grew as fast as the others. `pathlib` of Python 3.14 does not
intern the names of segment files, which would have made them immortal.

Resident memory therefore grows while the live objects do not. About 90% of it is the arena of mimalloc, the free-threaded
interpreter's allocator, which has separate heaps for each of a receiver's 60 threads. That points to pages which the
allocator retains. No bound for them has been measured. The C heap's 0.3 kB a run is not explained either: the
per-thread caches of glibc count as in use, so it may be those or a small leak.

A control with frames of 40 kB ran three receivers on Python 3.11 beside three free-threaded ones. In the last 80 s of its
5.5 minutes (670 runs), the free-threaded ones gained 0.9 to 1.2 MiB. The others gained 0.1, 0.3 and 1.5 MiB, but two of them varied
by 2 to 4 MiB between samples, so the control is too short to confirm the allocator as the cause. The C heap grew steadily on
both interpreters: by 0.1 to 0.2 kB a run on the free-threaded one, and by 0.3 to 0.4 kB on 3.11. The next step is the same
control for an hour, with `GLIBC_TUNABLES=glibc.malloc.tcache_count=0`, which removes the caches from that figure.

The hour's soak ran without the fix of the race above, and 6 of its 18,000 runs failed their check: `RUN` had no wedge file. The first
had a `RUN@ID` beside it. The other five were not examined before the archive was removed. With the fix, a shift of 10,001
runs had no such directory, and read back whole.

In that shift 27 results took 2 to 2.9 s. All were within 9 s of the first kill of an archiver, while the machine's load
average rose from 69 to 154. No later kill delayed a result beyond 2 s.
