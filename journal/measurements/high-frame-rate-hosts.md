# A high frame rate on separate hosts

## The question

One 32-core VM commits 5,300 to 6,700 wedges a second for 10,000 slots, while the slots' ten processes share its caches and its loopback device with the coordinator.
Does the registry reach 10,000 a second, with a claim p99 of 250 ms and 1,000 slots joining in a second, once the clients have hosts of their own? And does the rate of 200 kB frames
that holds grow with the number of receivers as raw TCP does? On one machine, more receivers only divide the same cores and the same disk.

The smallest cluster that answers the first question has three registry hosts, four client hosts and six receivers. The second needs four groups of one sender, six receivers
and two worker hosts, which are measured apart and then together.

## The answer

- **The registry does not reach 10,000 commits a second.** It commits 5,000 to 5,500, about as on one VM, so the clients were not the limit there. The coordinator's one core is. The claim p99 stays under 250 ms at 2,900 commits a second,
  and in two of three trials at 4,300. The 1,000 joining slots then have their first wedge within 0.35 s at p99.
- **The rate of 200 kB frames scales.** Each of four groups held 2,000 frames/s, and together they held 8,000 in two of three trials, which is 80% of raw TCP. In the third, the hypervisor took 69% of one sender's time.

The hosts are VMs whose network is tunnelled through their own cores. The product's code was that of be144bed.

## Commits

Three registry hosts and four client hosts of four cores, and six receivers of two. 500 lightweight workers of 20 slots make every registry call of real ones, but read no frames. A tenth of the slots joins in the first of the 10 s that are measured.

```sh
python -m benchmarks.scale.remote_slots CLUSTER I/4 0.85 1.25 2.2    # On client host I; each number is the wedge time of one trial
```

Each trial is listed. No lease was lost, no standby took over, and 2,000 results of each trial were checked. The percentiles come from histograms whose bins are 3% wide.

| Wedge time | Offered commits/s | Commits/s | Claim median, ms | Claim p99, ms | Connect and first claim p99, ms | Cores of the coordinator |
|---|---|---|---|---|---|---|
| 0.85 s | 11,765 | 5,021; 5,060; 5,507 | 931; 1,079; 987 | 1,837; 1,367; 1,632 | 1,179; 1,450; 1,215 | 0.95; 0.93; 0.93 |
| 1.25 s | 8,000 | 5,417 | 672 | 1,145 | 1,017 | 0.91 |
| 2.2 s | 4,545 | 4,242; 4,317; 4,335 | 82; 61; 48 | 431; 206; 232 | 351; 277; 218 | 0.95; 0.91; 0.92 |
| 3.3 s | 3,030 | 2,929; 2,964; 2,895 | 51; 23; 43 | 132; 101; 194 | 194; 144; 167 | 0.83; 0.80; 0.87 |

etcd on the coordinator's host used 0.3 to 0.4 cores, and every client host had at least 2.3 idle ones. **Wrong guess:** [an earlier measurement](ten-thousand-workers.md#what-is-left) suspected that the clients' use of the caches slowed the coordinator.
Moving them away gained nothing on these hosts. 10,000 a second need [a second core](../decisions/wedge-cost-in-the-registry.md#what-remains).

## Frames of 200 kB

A group has one sender of four cores, and six receivers and two worker hosts of two cores. The groups ran at the same time, each with a registry of its own on the same three hosts. Then all hosts formed one cluster.

A trial is a [scenario](../../docs/qualification.md#an-existing-cluster) of 40 s, open loop, with incompressible frames that are synced twice. Each sender sends whole wedges of 100 frames, from a buffer of 2 GB that refuses what does not fit. Real workers hash every byte and then sleep for 3 s.
They have 2,000 slots for each 35,000 frames/s. `qualify check` checks the promises, and `benchmarks.scale.time_table` prints the backlog trends. A rate *holds* if there is no gap, the lag of ingest grows by at most 0.5% of the time, and that of the results by at most 2%.

Raw TCP carries blocks of 2 MB from the senders through two receivers to a worker host (`host_probe tcp`), twice for 10 s. Blocks of 200 kB reached 1,600 to 2,700 frames/s in the groups.

| Hosts | Raw TCP, frames/s | Offered | Outcome | Acknowledgment: median, p99 | Fetch: median, p99 |
|---|---|---|---|---|---|
| Each of four groups | 2,400, 2,370; 2,785, 2,585; 2,155, 3,070; 3,055, 3,520 | 1,200 | Holds in all | 0.04 to 0.09, 0.15 to 1.5 s | 0.1 to 0.2, 0.4 to 2.8 s |
| | | 1,600 | Holds in three. In the fourth, one fetch of 20 s stopped the watermark | 0.05 to 0.07, 0.14 to 1.4 s | 0.1 to 0.2, 1.4 to 3.6 s |
| | | 2,000 | Holds in all | 0.05 to 0.07, 0.11 to 0.30 s | 0.1 to 0.2, 2.6 to 5.2 s |
| All: 24 receivers | 9,075, 10,890 | 4,800 | Holds | 0.06, 0.21 s | 0.16, 3.1 s |
| | | 6,400 | Holds | 0.07, 0.31 s | 0.24, 8.4 s |
| | | 8,000, with 464 slots | Holds | 0.07, 0.27 s | 0.33, 7.8 s |
| | | 8,000 | Holds | 0.08, 0.37 s | 0.29, 11 s |
| | | 8,000 | Does not hold: one sender refused 21,466 frames, which were reported as gaps | 0.11, 14 s | 0.40, 4.5 s |
| | | 9,600 | Does not hold: no gap, but the lag of the results grew by 38% | 0.19, 4.2 s | 1.9, 10 s |

The checks of the promises passed in every trial, except that the scenario allows no gap. These trials had no injected fault and no stale commit.

The groups were not offered more than 2,000 frames/s, so their own limit is unknown. It is below their raw TCP, whose sum is 11,000, so 8,000 is at least 73% of linear.

At 8,000 frames/s the receivers spent 6% of their time computing, 5% in system calls and 34% in the network stack and its tunnel, and were idle for 46%. **The slow fetches are at the start.** 14% of the wedges took over 3 s to fetch, and 87% of those began in the first 20 s.
In six sampled slow connections, all to one worker host, the round trip took about 0.5 s and the worker's receive window was the limit for half of the time or more. So a worker host with 58 slots on two cores probably falls behind while each slot makes its first connections.
That was not traced further, and it also lowers the trend of the lag, which was as low as -16%.

## Extrapolation to 35,000 frames/s

**Nothing here was measured at that rate.** Scaled linearly, it needs about 105 of these receivers and 18 of these senders. Its 350 commits a second are 7% of what the registry can do.
But the coordinator's load grows with the product of receivers and senders, and [was too high](../bugs/registry/full-assessment-causes-takeovers.md) with 192 and 16 after a failure. Fewer and larger hosts avoid that.
