# The cost of a wedge on the worker

## The problem

With wedges of 100 frames of 5 kB, 12 slots held 15,000 frames/s, and `qualify capacity` called the limit `unknown`. The target is 150,000, which is 1,500
wedges/s. One supervisor serves all 12 slots with one GIL, so it may spend 0.67 ms on a wedge. It spent 3.2 ms, the child 2.7 ms and the receivers 3.9 ms.
A slot also made its round trips in series: a claim, the job, a read, a permit, two synced writes and a commit.

Unless a figure says "quiet", **other jobs shared the 32 cores and the disk**, and the load average is given. CPU times moved by about 10% with that load, and rates by more.

## The roofline

| Step for 500 kB | ms of one core |
|---|---|
| `recv` from a loopback socket | 0.065 |
| 100 checksums | 0.014 |
| 100 `bytes` objects | 0.030 |
| **The child's floor** | **0.11** |

The supervisor touches no frame. Its floor is about 20 µs: three log lines, and a few small structs. The latency is the harder bound. A claim is confirmed by etcd,
which takes 5 ms on an idle disk and 150 to 250 ms while frames saturate the same disk. A slot must do 125 wedges/s, so it needs 1 to 30 wedges for each claim.

## What was built

A slot claims a *batch*: the wedges that fit into 0.2 s by the child's own timing of the previous batch, at most 64, and at most four times as many as before.
A slow wedge is a batch of one, so there is one code path. The child gets one message, and answers each wedge by itself, so that a crash, a timeout or a
signal is attributed to the right wedge. The results are committed in one message. One thread renews all leases of the worker in one message.

`python -m experiments.wedge_cost_ablations` turns off one saving at a time. It drains 2,000 wedges with four slots, with the cluster in memory. The figures
are medians of three runs at a load of 20 to 60, in ms of CPU for a wedge, with batches of 0.1 s.

| Variant | Wedges/s (range) | Supervisor | Children | Coordinators | etcd | Receivers |
|---|---|---|---|---|---|---|
| Before (one run, load 212) | 177 | 3.2 | 2.7 | | | 3.9 |
| **All savings** | **2,680** (2,523 to 2,734) | **0.18** | **1.08** | **0.14** | **0.21** | **0.23** |
| Without batches | 451 (421 to 463) | 2.12 | 1.56 | 1.34 | 2.54 | 0.85 |
| Without shared log records | 1,077 (1,015 to 1,103) | 0.89 | 1.11 | 0.21 | 0.31 | 0.29 |
| Without shared reads | 1,948 (1,903 to 2,005) | 0.19 | 1.26 | 0.15 | 0.22 | 0.58 |
| Without results inside commits | 2,528 (2,518 to 2,867) | 0.19 | 1.03 | 0.17 | 0.21 | 0.29 |
| With a new thread for each commit | 2,464 (2,396 to 2,725) | 0.19 | 1.08 | 0.15 | 0.20 | 0.24 |
| Without batches and results inside commits | 318 (283 to 341) | 3.15 | 1.70 | 2.10 | 3.97 | 2.72 |
| Without batches, with a new thread for each commit | 399 (389 to 403) | 2.49 | 1.64 | 1.49 | 2.74 | 1.28 |

- **Batches** gain six times. Once wedges share a permit and a sync, results inside commits gain nothing more. They matter for wedges that come alone.
- **The log** was the surprise. A record waits until a thread has written it, so that SIGKILL loses none. That cost 0.24 ms for each of a wedge's three
  records. Now a batch is one record with one line for each wedge, and the lines have the same fields as before.
- **Subprocess detection** came after that table. After each attempt the child listed `/proc/self/task/*/children`, and NumPy's BLAS starts a thread for each core.
  One `waitid` now shows that there is no child. The children's cost fell from 1.15 to 0.90 ms for the synthetic processor, and **from 2.1 to 1.1 ms for a traced
  function that imports NumPy** (`benchmarks.workers traced-wedge-cost`, load 20). The built-in processor alone would have hidden this.
- **One renewal thread** and **digests that are sent only when they change** were not measured by themselves. The first removes a thread start from each wedge.

The child is still eight times above its floor. Its profile is flat: about a third is the read, a fifth the synthetic processor, and the rest is validation, generators and the reply.

### Why no wedge waits for a slow one

The supervisor cannot take a wedge back from a child that may be about to start it. So the job carries a deadline on the host's monotonic clock, 0.4 s ahead.
The child reads the clock only after it has sent a reply. A supervisor that reads a later time, and then finds no reply, therefore knows that at most one more wedge
runs. It commits what it has and releases the rest, without a message to a child that may be hung. Unstarted leases are never renewed, so they also expire if the slot's thread blocks.

The child may be in the next wedge when the supervisor reads a reply. The tracer therefore records the time of each signal before it delivers it, and a reply
counts only the signals up to its own end. The end is read after the child has counted its own signals. In the other order, a SIGTERM between the two would be
absorbed by one attempt and charged to the next.

### What independent tests found

None of these lost a result or accepted a wrong one. Each came from a rule that had been right for one wedge at a time.

| Defect | Rule now |
|---|---|
| With 2% of fast wedges always failing, the others ran at 82 wedges/s instead of 2,262. Retries come back to back, and the slot took them for its own fault | Only a wedge's first failure counts towards the slot's backoff. The slowdown fell from 27 times to 4 to 6. The rest is probably the retries themselves: each is claimed alone, and so is the wedge after it. **That remains** |
| A 40 MB result that fitted on no receiver held the other 63 wedges of its batch for 90 s, and each then counted a failure | A result over 4 MB is committed alone. The others took 3 s. Smaller results still share their fate |
| Status showed 199 ms a wedge for wedges of 6 ms, because the grant and the commit enclose the whole batch | The worker states each attempt's duration. Dividing by the size of the claim would have been wrong for a slow wedge whose neighbours were released |
| The refused commits of one edit counted as failures in a row, so the slot resumed 14 s after the undo | They do not count, since the registry refuses that slot's claims anyway. It took 3.7 s |
| A wedge that ends the whole worker is charged to the first wedge of its batch | Unchanged, and documented. Recording each start would cost a message for each wedge, and later attempts come alone |

## What was rejected

| Option | Numbers | Why not |
|---|---|---|
| Frames as views of a reused buffer | Saves 0.02 ms of 0.9 for 5 kB, and 0.05 ms for 20 kB | `Frame.payload` is `bytes`, and nothing shows whether a processor keeps it |
| One reply for the whole batch | Not built | A hung or crashed wedge would take the finished results with it, and could not be named |
| Claiming the next batch during the present one | Not built. It could hide one claim of 5 to 20 ms in 200. With 0.3 s added to each claim, 150,000 frames/s still held in four of four trials | It adds leases behind a wedge that may be slow, and a second claim to cancel at a stop |
| Sizing a batch by the supervisor's clock | Built first, and not measured under overload | A busy supervisor would see slow wedges, shrink its batches, and become busier |
| Batches of 0.1 s | On a saturated shared disk at 150,000 frames/s, the workers' backlog grew by -2, 4, 5, 32 and 33%. With 0.2 s: -2, 4 and 5%. In memory there was no difference | Weak evidence, but slow reads do shrink a batch just when claims are slow too. The price is 0.4 s instead of 0.25 s behind a hung wedge |
| Reserving wedges in `claim_wedge` | See below | |

### Loops over `claim_wedge`

The consumers of `benchmarks.write_read` are 12 threads that claim, read and commit in series, so each wedge waits twice for etcd. They gained from results
inside commits and from cheaper reads: 27,800 to 28,600 frames/s of 20 kB became 35,200 to 37,300 (quiet, three runs each, 1 GB).

`python -m experiments.lease_reserve wedgeline` lets such a loop claim for several calls at once. These runs alternated, with batches of 0.1 s:

| Cluster | Frames/s without | With | Registry core-s/GB without | With |
|---|---|---|---|---|
| In memory, load 40 to 50 | 87,900; 89,400 | 98,400; 100,500 | 1.32; 1.31 | 1.11; 1.11 |
| On the shared disk, load 16 to 29 | 28,700; 25,000 | 29,800; 30,000 | 1.74; 1.79 | 1.46; 1.44 |

The guess was a gain of 1.7 times, because a claim takes as long as a commit. A trace of the claims showed why it is 1.1: while the frames arrive, each round trip
takes 150 to 250 ms behind their writes, and the commit alone then limits 12 threads to 70 wedges/s. That gain does not justify what a program would see: after it
stops, wedges that nobody processes are leased for a moment, and another client's `claim_wedge(timeout=0)` returns None. A program that needs the rate should be a processor.

## `qualify capacity`

**It could not offer the rate.** With fast workers, its own process was the limit, at 110,000 to 130,000 frames/s. Each step was tried at 150,000 frames/s:

| Frames | Share of the GIL for making and queueing them | Outcome |
|---|---|---|
| Views of the pool, with `send_frames` and one callback for each batch | 40% | The backlog of ingest grew by 11 to 28% |
| A `bytes` copy of each | 27% | It grew by 16% |
| A prepared cycle of `bytes`, whose length is a prime | About 10% | Holds |

**It could not name the limit**, because it measured only the time in which slots computed. While wedges queue, a slot's time has three parts: computing, waiting for
frames, and the time between wedges. The synthetic processor now reports the second, and its supervisor's CPU time. The largest part selects `workers`, a receiver's
resource or `worker reads`, or `supervisor CPU` or `registry`. The last is found by exclusion: the command does not sample the coordinator or etcd.

## Results

`wedgeline qualify capacity --frame-size 5kB --slots 12 --rate RATE --duration SECONDS`, on a default `wedgeline local up`:

| Version and storage | Frames/s | Outcome |
|---|---|---|
| 0.4.0, disk, quiet, 4 s | 20,000 | The workers' backlog grew by 20 to 27% in three trials. The limit was `unknown` |
| This one, in memory, load 23 to 25, 8 s | 150,000 | Held in three of three trials. The p99 from last frame to result was 0.31 to 0.49 s |
| The same, load 38, 5 s | 200,000 | Held in one trial |
| The same, load 27, 8 s | 250,000 | Did not hold: `sender CPU` |
| This one, on a shared disk, load 25 to 29, 5 s | 150,000 | Held in one of three trials. The others named `receiver disk`, and their backlogs grew by 3 to 5% |

The trials in memory had batches of 0.1 s. Two copies of that stream are 1.5 GB/s, and the shared disk took about 1.7 GB/s. So **the target is shown for the CPU, and
not yet reliably on a disk**. No trial of the final code ran on a quiet machine, or for the default 20 s.

With wedges of 900 MB (`benchmarks.workers memory`, in memory, load 27 to 35, three alternating runs), a slot's second and third wedges took 3.8 to 6.9 GB/s in 0.4.0,
and 3.3 to 5.7 GB/s now. The medians are 4.6 and 4.7. The supervisor's 38 MB are unchanged. **The child's peak was 405 to 469 MB, against 288 to 361 MB.** Both are far below
`--prefetch`, and depend on how far the prefetch threads run ahead of the processor. Such a wedge is never in a shared read. The read path changed in the same version, and the cause was not isolated.

### Repeated on an otherwise idle VM (7caa260)

The same command at 150,000 frames/s, with a new cluster for each trial. Each run has a trial of 5 s on the disk, and then one of 10 s on tmpfs.

| Run; time that the virtual CPUs waited for the host | Store | Outcome | Backlog trend of ingest; of workers | Acknowledgment p50; p99, ms | Last frame to result p99, ms |
|---|---|---|---|---|---|
| 1; 15.1 s in 112 s | Disk, fresh | Did not hold; 86% of the wedges processed | +1.9%; +4.9% | 73; 1,200 | 2,030 |
| | tmpfs | Did not hold; 97% processed | +0.7%; +1.0% | 118; 291 | 680 |
| 2; 3.8 s in 87 s | Disk, after 7.5 GB | Held | 0.0%; +1.6% | 58; 189 | 624 |
| | tmpfs | Held | -0.2%; +1.0% | 89; 291 | 625 |
| 3; 2.5 s in 84 s | Disk, after 15 GB | Held | +0.1%; -0.5% | 50; 166 | 438 |
| | tmpfs | Held | 0.0%; +0.2% | 40; 128 | 379 |

The guess was that the fresh disk would do best. Its trial was the one that failed, and so did the trial on tmpfs in that run. Both named `sender CPU`: the sender used 1.0 and 1.3 cores,
and waited for 0.3 and 0.5 more. That run was the most contended, and also the first on the VM. So the rate holds synced, but with little margin in the sending process.
No trial lasted the default 20 s, and ingest alone was not measured beside it.
