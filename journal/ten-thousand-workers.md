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

## What is left

Sending and receiving take about 40% of the core, one system call each for every call. The next step is to move the
connections and handshakes to other processes, which would pass calls to the state machine in batches.
