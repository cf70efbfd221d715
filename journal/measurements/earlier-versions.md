# The present code beside earlier versions

## The headline loads

55799046 (0.4.1) alternated three times with 12f3b1a (0.3.3) and 8618ed3 (0.1.0, [the baseline](baseline.md)) on one 32-core AMD EPYC VM (AVX2) that ran nothing else. Each cell lists the three runs.

**The VM's host was contended.** The virtual CPUs waited for it for 512, 251 and 110 s in the runs of 55799046, which took 190 to 225 s, and for 2, 103 and 107 s in those of the two older commits, which took 90 to 100 s.
The rooflines show how much that varied. The measurement was not repeated on a quiet host.

The older commits ran the present benchmark programs. For that, 0.3.3's image source was changed to call `send_image` with its defaults, and 0.1.0 got the function `list_child_pids`. The baseline ran only `write_read` through the library, with 1 GB of 20 kB frames in place of 2.7.

| Load | Figure | 55799046 | 12f3b1a | 8618ed3 | SeaweedFS |
|---|---|---|---|---|---|
| 20 kB, written and read back | Disk roofline, frames/s | 131,400; 57,200; 115,700 | 134,600; 52,100; 89,900 | Not measured | As 55799046 |
| Through `wedgeline worker` | Frames/s | 93,100; 37,300; 71,900 | 14,800; 14,100; 10,500 | | 55,500; 57,400; 53,000 |
| | Server core-s/GB | 2.3; 4.6; 2.8 | 10.2; 10.6; 14.7 | | 5.0; 4.9; 5.2 |
| Through `claim_wedge` | Frames/s | 42,100; 24,900; 38,600 | 29,000; 17,800; 22,200 | 26,000; 20,400; 17,700 | |
| | Server core-s/GB | 3.7; 6.6; 4.2 | 6.7; 10.0; 8.5 | 9.3; 11.5; 13.6 | |
| 9 MB, written and read back | Disk roofline, frames/s | 213; 190; 264 | 276; 200; 223 | Not measured | As 55799046 |
| | Frames/s | 88; 158; 177 | 144; 85; 127 | 149; 92; 141 | 85; 126; 140 |
| | Server core-s/GB | 4.0; 2.1; 2.0 | 2.6; 4.2; 2.9 | 3.0; 4.7; 3.1 | 7.9; 5.7; 4.7 |
| 5 kB for 5 s, synced, with 12 slots | Offered frames/s | 150,000 | 15,000 | | |
| | Holds | Yes; no; no | Yes; no; no | | |
| | Backlog trend of the workers | +0.2%; +45%; +5% | +0.4%; +38%; +23% | | |
| 9 MB with 12 workers, discarding store | The probe, frames/s | 696; 994; 697 | 1,076; 869; 665 | | |
| Default `send_image`, closed loop for 6 s | Images/s | 434; 921; 681 | 573; 416; 295 | | |
| | As a share of the probe | 0.62; 0.93; 0.98 | 0.53; 0.48; 0.44 | | |
| | Core-s/GB, all processes | 3.1; 2.6; 3.1 | 3.2; 4.2; 4.9 | | |
| Incompressible, closed loop for 6 s | Frames/s | 515; 723; 558 | 789; 620; 611 | | |
| | As a share of the probe | 0.74; 0.73; 0.80 | 0.73; 0.71; 0.92 | | |

The clear gains are those of small frames: by the medians, a worker reads back 5.1 times as many 20 kB frames as with 0.3.3, and the library 1.7 times. Images have nearly twice the share of the probe.
**Incompressible 9 MB frames show no gain** without a disk, and their ranges overlap with one.

The closed-loop trial of images was the first in a new cluster, and understates the rate: in the third run, the same cluster then held 1,100 images/s for 60 s.
The commands are in [performance](../../docs/performance.md); the closed-loop trials are `python -m experiments.sending_variants probe send_image,6,inf allocate_frame,6,inf`.

## Figures that were measured only on earlier versions

These stood in the manual, and come from 0.1.0 to 0.4.0. They predate the checksum on each message, inline results and claims of several wedges. The commands still exist.
*Small hosts* are VMs of one to eight cores with a tunnelled network, *32 cores* is one shared VM, and *32 idle cores* the same with no other job.

### Failures at peak load

`python -m benchmarks.scale_model` caps the links or the disks of six four-core receivers at 80 MB/s, so the roofline is
240 MB/s, or 200 with five. Frames have 1.1 MB, the buffer holds 1 s and refuses what does not fit, and real workers hash every
byte. `--help` says how to run it on separate hosts, as here, or in network namespaces of one machine.

The receivers run on CPython 3.11, with BBR. The busiest host of a trial lost 2% to 11% of its CPU time to other tenants. A wedge takes 18 s.
The *three failures* are `--seconds 180 --join-seconds 30 --early-host-count 1 --fault cut-receiver --fault-seconds 60 --pause-seconds 40`.

| Trial | Figure | Links capped | Disks capped |
|---|---|---|---|
| Three failures at 90% of the remaining roofline | Trials without a gap | 5 of 5 | 1 of 1 |
| | Backlog, wedges a minute | -1 to -5 | 0 |
| | Acknowledgment p99 | 0.5 to 0.6 s | 0.4 s |
| | From a wedge's last frame to its result, median | 19 to 22 s | 20 s |
| | Repair of 3.6 GB, of a spare 40 MB/s | 22 to 24 MB/s: two copies after 158 s in the one trial with `--seconds 240` | 39 MB/s: two copies after 102 s |
| `--load 1.1` | Whole wedges | 87% | 90% |
| | Of those that end 18 s before the stream does, with a result by then | 97% | 99% |
| | Backlog, wedges a minute | +1 | -2 |
| `--join-seconds 50 --worker-count 64 --load 0.85` | Share of the spare link for the backlog | 88% | |
| One link or disk five times slower, at 80% of what remains, for 90 s | | No gap; the backlog grows by 9 wedges a minute, because reads wait at the slow receiver | No gap; the backlog is steady |
| `--fault half-cpu --load 0.8`, for 90 s | | No gap; the backlog is steady | |
| Three failures at 90%, `--receiver-count 24 --sender-count 4` | | No gap, but workers read only 87% of the stream | |
| Three failures, 24 receivers capped at 20 MB/s (an earlier scheduler) | | Frames are refused at 80%, where raw TCP's latency also exceeds the buffer | No gap at 90%; two copies after 38 s |
| A receiver lost; MTU 1500, 0.1% loss, 40 MB/s links, 90% of the 74 MB/s that raw TCP carries | | No gap; the backlog is steady | |
| `--fault cut-coordinator` (version 0.2.0) | | No gap; commits pause 0.6 s | The same |

Rows after the first five are one trial each. The time to two copies includes `repair_delay` (10 s). The architecture says how a receiver is shared, and
[journal/decisions/scheduler.md](../decisions/scheduler.md) lists every trial.

### Incompressible frames at the full rate

The scenario `full-rate` sends 132,000 incompressible frames of 9 MB at 9.9 GB/s, with 200 real workers and the three failures. Version 0.2.0 ran it once, on 121 small receivers of five cores
and 47 senders with 9.5 s of buffer each. There was no gap, and all five promises held. Acknowledgments took 1.4 s, 5.5 s at p99 and 19 s at most.

![Ingest rate, latency, backlog, watermark and worker count over two minutes at 9.9 GB/s](full-rate.png)

`python -m benchmarks.scale.scale_out` compares saturated senders with raw TCP. Version 0.1.0 reached 89% to 92% of it on 6 to 48
receivers; that was not measured again.

### Workers

Lightweight workers of one slot, which read their frames. The figures are from a version in which they stored each result on two receivers. One run each unless stated. A wedge is ten frames of 200 bytes, and its duration sets the offered rate. Half of 2,000 workers
join within a second. 10,000 join at 500 a second, and have 24 receivers, which with the clients keep 18 further cores busy. The rate is
that of the last 10 s, and the p99 that of the whole run.

| Name | Hardware | Wedge | Offered commits/s | Commits/s | Claim p99 | Connect and first claim p99 | Read p99 |
|---|---|---|---|---|---|---|---|
| `2000-workers` | 32 cores | 1.7 s | 1,176 | 1,155 | 195 ms | 450 ms | 99 ms |
| `10000-workers` | 32 idle cores | 2.8 s | 3,571 | 2,826 | 1.9 s | 1.6 s | 71 ms |
| `10000-slower-workers` | 32 idle cores | 3.2 s | 3,125 | 2,293 to 2,889 (two VMs) | 1.4 to 2.1 s | 1.4 to 1.5 s | 73 to 109 ms |
| `10000-slower-workers-archive` | 32 idle cores | 3.2 s | 3,125 | 2,546 | 2.1 s | 1.8 s | 74 ms |
| `10000-slower-workers-pinned`: the coordinator has two CPUs of its own | 32 idle cores | 3.2 s | 3,125 | 2,951 | 1.1 s | 1.6 s | 74 ms |
| `10000-connected-workers`: 20 s longer | 32 idle cores | 3.2 s | 3,125 | 2,891 to 3,092 (three runs, two VMs) | 0.9 to 2.2 s | 1.1 to 1.6 s | 58 to 73 ms |

A join costs the coordinator about three commits, so the p99 is that of the queue which the joining leaves. In the last 10 s of
`10000-connected-workers`, the claim p99 is 296 to 516 ms.

`10000-workers-takeover` kills the coordinator. In version 0.2.0, commits paused for 3.3 s, the slowest took 14.6 s, and no lease was lost.

### Readers

Version 0.1.0, 32 cores, 1,100 frames/s, and eight real worker slots that are 68% busy. Of the lightweight readers, 60% poll the live run
four times a second, 15% fetch each of its results, 20% poll the cluster or an old run, and 5% read 9 MB frames at 1 MB/s.
Result latency counts from the last acknowledgment of a wedge, less the time in the processor.

| Name | Status p99 | Until the commit: median, p99 | Until a reader has the payload: median, p99 |
|---|---|---|---|
| `20-readers` | 11 ms | 19, 28 ms | 24, 34 ms |
| `200-readers`, three runs | 13 to 14 ms | 24, 37 to 40 ms | 52 to 58, 87 to 95 ms |

The readers of one result all ask the same receiver at once, which takes about 1 ms for each.

### Scheduling

`scheduling`: beside a backlog of 200 finished runs, an open run gets 50% of the grants, or 90% at priority 9, and every
finished run gets some.

### Frames in a run

`24m-frames` sends 24 M frames of 64 bytes as fast as they are acknowledged, beside 200 lightweight workers. The run stays open, and is
packed as it grows. A takeover is the longest time between two grants; a held lease survives it.

| Hardware | Takeover: coordinator killed, hung | Coordinator | Status | Frames/s: first tenth, last tenth |
|---|---|---|---|---|
| 32 cores | 1.3, 1.5 s | 129 MB | 5 ms | 21,000, 31,000 |
| 32 idle cores, the stream only | | | | 73,000, 84,000 |

`python -m benchmarks.scale.state_machine takeover FRAMES` measures the state machine alone, without etcd or receivers:

| Frames | etcd keys and values | CPU time to load them | Resident memory of the process |
|---|---|---|---|
| 24 M | 1,404; 0.2 MB | 0.04 s | 122 MB |
| 200 M | 4,338; 1.5 MB | 0.09 s | 128 MB |

`gaps`: with 13.2 M frames of which every other one is a gap, status takes 10 to 21 ms, the wedge map 6 to 11 ms, and a list
of 100,000 gaps 82 to 121 ms.

### Runs kept

One run of 13,200 wedges is sent, processed and packed for real. Its keys are then copied in etcd, and lightweight
receivers report a copy of the real inventory for each run.

| Name | Hardware | Takeover: coordinator killed, hung | Coordinator | Cluster status | Longest pause in grants after a receiver is lost |
|---|---|---|---|---|---|
| `100-runs` | 32 cores | 1.4, 1.6 s | 85 MB | 23 ms | 0.12 s |
| `1000-runs`, two takeovers of each kind | 32 cores, nearly idle | 1.96 to 1.98, 1.83 to 1.95 s | 160 MB | 12 ms | 0.17 s |

### Archiving

`python -m benchmarks.export --frame-count 800 --wedge-size 25`, on two VMs of 32 idle cores, twice each: eight archiver slots write and verify
1.3 to 1.5 GB/s. That is 88% to 94% of a plain verified copy on the same disk, and 170% in one run whose copy was slow. These runs predate the `O_DIRECT` writes; see the benchmarks for later ones. Several archiver hosts were not measured.

### What grows

Each cell has cores, peak resident MB, file descriptors and threads. The receiver is the busiest one, less its pool. In the
last two rows, cores are measured when idle.

| Name | Coordinator | etcd leader | Receiver | etcd database |
|---|---|---|---|---|
| `2000-workers` | 0.71 / 104 / 2,038 / 56 | 0.33 / 106 / 30 / 14 | 0.87 / 197 / 217 / 188 | 6 MB |
| `10000-workers` | 0.97 / 191 / 10,070 / 56 | 0.21 / 284 / 31 / 16 | 0.51 / 247 / 346 / 237 | 15 MB |
| `24m-frames` | 0.09 / 129 / 39 / 58 | 0.12 / 316 / 30 / 20 | 0.06 / 350 / 46 / 114 | 10 MB |
| `1000-runs` | 0.09 / 161 / 32 / 55 | 0.13 / 220 / 30 / 18 | lightweight | 11 MB |

The database file keeps the size of the largest unpacked state that it has held.

### Ingest and latency on one VM

| Name | Measure | Result |
|---|---|---|
| `two-receivers`, earlier version | The rate that holds for 15 s if each of two receivers takes in all of it. One run on each VM | 6.8 GB/s; acknowledgment p99 0.07 s. Contended: 3.7 |
| `ingest-no-workers --gigabytes 3`, earlier version | The peak, synced twice | 2.0 to 2.2 GB/s, 77 to 82% of the roofline, in three runs. Contended: 74 to 91% |
| `join-storm-1gb`, earlier version: 150 clients join and read a backlog, with etcd on the frames' disk | Acknowledgment p99; connect and claim p99. An 8-core VM, three runs | 0.23 to 0.29 s; 0.25 to 0.37 s; no gap |
| | A 32-core VM, whose disk stalls the same writes for 3.1 s without any reader. Two runs | 2.9 and 5.5 s; 0.19 and 2.2 s; no gap |

In an earlier version, receivers on a Python with a GIL carried about 5.5 GB/s instead of 7.5 to 7.9 (`experiments.interpreters workers=12`), and two of them 3.8 instead of 6.9 to 7.3.

`python -m benchmarks.receiver_cost --read-seconds 0.7` writes with `send_frames` from one process, then reads, half from disk. Three runs of an earlier version:

| Frame size | Written, frames/s | Read, frames/s |
|---|---|---|
| 2 kB | 441,000 to 508,000 | 170,000 to 204,000 |
| 7.5 to 9 kB | 153,000 to 185,000 | 91,000 to 123,000 |
| 30 to 36 kB | 46,000 to 51,000 | 36,000 to 39,000 |
| 9 MB, with pools of only 128 MiB | 146 to 162 | 211 to 218 |

### The segment store

On a shared 32-core AMD EPYC virtual machine with one ext4 virtual disk. Rates are three alternating runs of six processes.

| `python benchmarks/store.py append DIRECTORY --gigabytes 4` | GB/s | Ratio of medians | Process core-s/GB |
|---|---|---|---|
| Raw disk: 9 MB `O_DIRECT` writes, each synced | 3.35, 3.00, 3.71 | 1.00 | 0.05 |
| Store, one 9 MB record an entry | 3.34, 3.07, 3.80 | 1.00 | 0.10 |
| Store, 64 records of 20 kB an entry | 3.76, 3.55, 3.65 | 1.09 | 0.13 |

`python benchmarks/store.py restart DIRECTORY` opens 8 million records of 100 bytes in 32 segments in 1.0 s, after a crash
or a clean stop. Each further segment adds about 0.4 ms.

### A worker process

`python -m benchmarks.workers`, on one 32-core VM.

| Measure | Figure |
|---|---|
| Process start to first grant, with cached bytecode | 0.29 s median, 0.35 s worst |
| Peak memory on wedges of 900 MB | 405 to 469 MB a slot, within `--prefetch`, plus 38 MB for the supervisor |
| 200 workers on one host | All ready in 2.3 s; 0.3 cores in all when idle |

### The gateway

`python -m benchmarks.gateway --discard` measures the highest rate without a gap. Emitters, gateway and six discarding
receivers shared one idle 32-core VM, over loopback. Ranges are of three runs, each with its reference.

| Options | Gateway | Reference | Share |
|---|---|---|---|
| `--gigabytes 6` (9 MB images) | 2.1 to 2.2 GB/s, on 1.2 cores | One raw TCP stream | 61 to 82% |
| `--gigabytes 24 --endpoints 8 --reference probe` | 5.3 to 5.4 GB/s, on 2.2 cores, not counting its checksums and sends | The probe, 4.5 to 4.7 GB/s | 113 to 121% |
| The same through eight reader processes | 4.6 to 4.9 GB/s; the leader takes 0.7 cores | The probe | 101 to 105% |
| `--gigabytes 1.5 --frame-size 20000` | 32,000 to 39,000 images/s | Bare ZeroMQ | 58 to 80% |
| `--gigabytes 0.25 --frame-size 2000` | 118,000 to 136,000 images/s | Bare ZeroMQ | 37 to 59% |

The probe (`gateway_probe.py`) is the same path in plain Python, without decisions. The gateway beats it, so it is a reference and
not an upper bound. Several hosts have been tested for faults on one
machine, but their rate has not been measured, and 9.9 GB/s has not been shown.

`python -m benchmarks.gateway_overload` offers 110% of what the receivers take: 91% of the wedges stay whole.

### Merging

Both commands check every merged intensity. The figures are from a 32-core VM at a load average of 60 to 200: three runs
of `rate` and one of `latency`.

| `python -m benchmarks.merge` | Measures | Result |
|---|---|---|
| `rate` | `wedgeline merge` and `process_hkl`, which must be on `PATH`, alternately on 20,000 crystals. `--stream FILE` repeats your own | 1,900 to 3,090 against 610 to 710 crystals/s |
| `latency --crystal-count 400000` | From a commit to the report of `merge --follow`, after 400,000 crystals, and its memory. The results total 14 GB | Median 0.48 s, at most 0.58 s. Peak memory 162, 164 and 164 MB at 40,000, 200,000 and 400,000 crystals |
