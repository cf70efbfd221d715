# Ten thousand workers

## The problem

One coordinator served 2,000 workers at 1,100 commits/s. The target is 10,000 at 3,000, with a claim p99 of 250 ms.

The old benchmark understated the load: its clients sent no renewals, pings or probes. They now run the product's RPC
layer, so a commit costs about three calls.

## Tuning or several coordinators

`python -m benchmarks.scale.state_machine commits` gave 100 µs for a claim, a renewal and a commit with 10,000 leases open
(171 µs on a slower VM): 0.3 to 0.5 cores at the target. In the whole process the state machine was 9% of a saturated core.
A coordinator for each group of runs was therefore not built. It would not help the main job either, which is one run.

## What took the core

It was congestion collapse. An answer that is 0.25 s late causes a ping, and one that is 0.5 s late a round of connections to
every registry node, with two relays. A handshake was abandoned after 2 s, less than the wait in the accept queue, so the
coordinator accepted 1,400 connections a second of which almost none became a route.

One run each, with clients that skip the receivers, on a machine with a load average of 12 to 74. They show the cause, and
are too noisy to price the small changes.

| Step | Commits/s | Connect and claim p99 |
|---|---|---|
| Start | 1,615 | 24 s |
| One queue of connections, instead of rescheduling each in every turn; fewer collections; workers' timers scaled by the client count; no scan of all leases at each tick | 1,258 | 25 s |
| The same, without the search for lost results, which these clients provoke | 1,972 | 19 s |
| A new connection's first call is answered at once; at most 8 relay handshakes; a `Pong` carries the client count | 2,423, and 2,700 to 3,040 after the joining | 1.3 s |

The first guess, the cost of scheduling and of garbage collection, gained nothing measurable. Counting calls by type found
in one run what two profiles had not.

With real reads and writes on 24 receivers, on a VM whose cores were 1.7 times slower, it collapsed again: 561 commits/s in
one run, and two more did not end within 90 s. Workers now double a probe's timeout, up to 16 s, and wait in a queue apart
from receivers and senders. The benchmark was also eased: workers join at 500 a second instead of 1,000.

After that, one run each with real reads and writes: 1,929 commits/s with a claim p99 of 1.4 s and no lost lease at a load
average of 19 to 48, and 463 commits/s with 1,440 lost leases at a load average of 120. **The target is missed**, and was
not measured on an idle machine. 2,000 workers gave 1,081 commits/s, against 922 for version 0.1.0 with its lighter clients a
minute later. With 500 clients in a process instead of 125 they gave 675, so the clients' interpreters also limit the run
with 10,000.

## A takeover

10,000 handshakes took longer than a lease on a busy machine, and 5,039 leases expired. A takeover now adds one second for
each 400 leases. The one run after that, on another VM, lost none: commits paused for 3.3 s, and the slowest took 14.6 s.

## Tuning on an idle machine

All on idle 32-core VMs, one run each, three VMs in all. The rate is that of the last 10 s, which begin 2 s after the last worker
has joined. The coordinator's core was saturated in every run. "Steal" is the cores that the VM's host withheld.

| VM | Source | Wedge | Steal | Commits/s | Claim p99 |
|---|---|---|---|---|---|
| 1 | Start, profiled | 2.8 s | 0.3 | 1,751 | 2.4 s |
| 2 | Cheaper state machine, one write for each connection | 2.8 s | 0.2 | 2,592 | 2.0 s |
| 2 | The same, and the claim waits for the commit; profiled | 2.8 s | 5.2 | 1,854 | 2.1 s |
| 2 | The same, with an archiver | 2.8 s | 3.6 | 2,227 | 2.3 s |
| 3 | Also no renewal after the commit is sent, and clients without threads | 2.8 s | 0.1 | 2,826 | 2.0 s |
| 3 | The same | 3.2 s | 4.2 | 2,402 | 2.3 s |
| 3 | The same, with an archiver; profiled | 3.2 s | 0.1 | 2,546 | 1.9 s |
| 3 | Without the archiver and without the claim's wait | 3.2 s | 0.2 | 2,889 | 1.4 s |

Only the state machine's gain was measured by itself: `state_machine commits` fell from 241 and 242 to 159 and 165 µs, old and new side
by side on a busy machine. The other changes are each within the difference between two VMs.

| Change | Finding |
|---|---|
| No frame table in the grant | Not built. A worker would need the checksums from somewhere else, which is another call. The cost was not the table, but a NumPy scan over the bounds of every part and a search through NumPy scalars. With bisection, the table fell from 5.4% of the core at 1,751 commits/s to about 3% at 2,200 to 2,500. A part without gaps now needs no search at all |
| One request for a commit and the next claim | Not built. A claim can park, and the commit's answer must not wait for it. The coordinator instead reads once and writes once for all the calls that a connection has waiting |
| The claim waits for the result to be stored, up to 2% of the attempt | Built, and removed. **Wrong guess:** that the two would otherwise not share a system call. At a busy coordinator the commit arrives while the claim waits for its turn, and an idle one does not need the saving. Both runs without the wait were the best of their VM |
| No renewal after the commit is sent | Kept. It arrives behind the commit, so it can save no lease. In overload such renewals looked up their finished wedge in a packed part, for 3% of the core, which no longer shows |
| Clients without threads | Kept. With `RecordClient` the clients took about 13 cores at 2,600 commits/s, and the VM 24 in all; now it is 19 at 2,800. The servers get the same requests |
| An archiver with two slots | Planning does not show in the profile. Its reads of the results are 1.5% |

The final source was not measured with 10,000 workers. It is that of the last row, with three small savings: no search in a part without
gaps, a result added to the bitmaps as one number, and no needless resumption of reading. **The target is missed**, in rate and in p99.

## What is left

A commit costs about 345 µs in the whole process, and the profile is flat: a fifth is `send`, at about 50 µs a call on loopback, and no
other function has more than 7%. Even trivial functions take several times as long as in a loop. The likely cause is that the receivers
and clients keep 18 further cores of the VM busy, on one 32 MB cache. No run had the coordinator on a host of its own.

The p99 is that of the queue which the joining leaves. 500 handshakes a second come on top of the rising load, the queue reaches 1.3 to
2 s, and it drains only at the small difference between the capacity and the load. In the best run it took 4 s; after that, the p99 of
single seconds was 156 to 471 ms.

## What the p99 is

One run each on idle VMs, a different VM for each, with 3,125 commits/s offered. No product code differs between them.

| Name | Steal | Commits/s, last 10 s | Claim p99: last 10 s, whole run |
|---|---|---|---|
| `10000-slower-workers`, profiled | 1.1 | 2,293 | 2.1, 2.1 s |
| `10000-slower-workers-pinned`, profiled | 0.1 | 2,951 | 1.2, 1.1 s |
| `10000-connected-workers`, which lasts 20 s longer | 0.8 | 3,092 | 0.30, 2.2 s |
| `10000-connected-workers-pinned`, on the VM of the row above | 5.4 | Stopped after 115 s | |

- **It is queueing.** In the worst seconds the median claim took 1.9 s and the p99 2.2 s. At 1,400 commits/s between the two waves of joins, the p99 was 50 ms.
- **Joins cause the queue.** While 500 workers joined each second, a saturated core served 1,700 commits/s, against 3,300 afterwards. So a join costs
  about 1 ms, or three commits. Its profile is flat too.
- **It is not garbage collection.** The pauses under load were 17 to 45 ms, and none came after the joining. The one full collection, of 150 to 230 ms, came as the clients left.
- **The load generator has a share.** With two CPUs of its own, the coordinator's `send` fell from 24% to 15% of the core. The VMs differed too, so the gain in rate is not attributed.
- **With all connected, the core is 95% busy,** and the p99 of two-second intervals is 160 to 480 ms.

No line of the state machine has 3% of its 126 µs, so it was not tuned further. The rate is met once the queue has drained, in one run. **The p99 is missed.**

## Shorter turns and a cheaper handshake

Two changes were tried, and neither was kept.

- **`TURN_SECONDS` of 4 ms instead of 20 ms.** By a count in the source, an etcd transaction and a handshake each take up to ten iterations of
  the event loop, so shorter iterations should lower the latency of both.
- **`recv` before `sock_recv` in the handshake,** which saves a registration with the event loop if the greeting has arrived.

`10000-connected-workers` on one idle VM, in the order of the rows. The coordinator's core was 97% to 100% busy, and no lease was lost.

| Source | Steal | Commits/s, last 10 s | Claim p99: last 10 s, whole run | Connect and first claim p99 |
|---|---|---|---|---|
| Unchanged | 0.3 | 2,891 | 516, 981 ms | 1,146 ms |
| Both changes | 0.1 | 2,737 | 775, 1,833 ms | 219 ms |
| Unchanged | 0.0 | 2,991 | 389, 891 ms | 1,633 ms |
| Both changes | 0.0 | 2,991 | 293, 1,084 ms | 198 ms |

**Wrong guess:** that the length of an iteration sets the claim p99. Workers join five to eight times sooner, but the rate is no higher, and
the p99 of the whole run is worse in both pairs. The likely cause is that a first claim does not wait in the queue of the workers, so faster
joins only move the wait to the connected workers. Values between 4 and 20 ms were not tried.

The handshake change was also measured alone, as the CPU time of a `Listener` for 1,500 connections, six times each on a busy machine:
133 to 221 µs a connection before, and 111 to 230 µs after. It gains nothing measurable. Accepting, authenticating and closing is thus about a
fifth of the 1 ms estimated for a join. The rest was not attributed.

In a profile with 2,000 workers at 480 commits/s, on a busy machine, writes to sockets had 21% of the samples, calls of etcd 20%, the handling
of requests 16% and the listener 6%. No change to the claim or the commit was tried.

The unchanged source stayed below 3,000 commits/s in both runs, so **the rate is met in only one run of three, and the p99 in none.**

The next step is still to move the connections and handshakes to other processes, which would pass calls to the state machine in batches.
