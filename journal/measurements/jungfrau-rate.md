# A JUNGFRAU 4M from its streams to hits, on one VM

`python -m benchmarks.jungfrau rate --seconds 8`, on 32-core AMD EPYC VMs with AVX2. The simulated detector, eight readers, four assemblers, six discarding
receivers, the registry and 16 worker slots share one VM. Every VM was contended: its virtual CPUs waited for the host.

## The rate that holds

| Code | Wait of the virtual CPUs, in a run of about 120 s | Probe | Holds | Share | CPU ms a frame: product; probe |
|---|---|---|---|---|---|
| Before the readers shed the same wedges | 28 s | 751 | 676 | 90% | 35.2; 32.6 |
| | 20 s | 774 | 619 | 80% | 35.2; 31.4 |
| After | 184 s | 647 | 550 | 85% | 36.8; 31.7 |
| | 245 s | 669 | 602 | 90% | 35.5; 31.8 |
| | 247 s | 696 | 557 | 80% | 36.3; 31.4 |

The search descends in steps of 5% of the probe's rate, so a share is known only to that step. The two groups ran on different VMs, and do not compare the versions.

At 602 frames/s the roles took these milliseconds of CPU for a frame:

| | Detector | Readers | Assemblers | Leader | Receivers | Registry | Workers |
|---|---|---|---|---|---|---|---|
| Product | 5.5 | 15.4 | 2.6 | 0.6 | 3.2 | 2.0 | 6.3 |
| Probe | 6.0 | 13.9 | 1.7 | | 3.3 | | 6.9 |

## What stands in the way of 1,100 frames/s

The probe misses that rate too. At 32 ms a frame it would need 35 cores, of which the simulated detector takes more than 6. On a busy AVX-512 VM, at 400 frames/s, the product
took 19.6 ms a frame; its peak there has not been measured.

**The first guess was memory bandwidth**, because a frame moves about 100 MB, of which a third is the G0 tables. The probe tried two remedies, alternately, three times:

| `probe --frames 5600` | Frames/s |
|---|---|
| The product's path | 729, 729, 689 |
| `--batch-size 4`: a reader converts four images for each pass over its tables | 717, 736, 739 |
| `--split-frames`: a worker decodes and searches one module at a time | 712, 770, 741 |
| Both | 768, 787, 771 |

Each gains about 3% by itself, which is within the noise, and both gain 8%. So the tables are not the limit, and the product has neither change.

**The 32 virtual CPUs are about 21 cores.** `python -m experiments.core_scaling` runs the conversion kernel on data in the cache. On the most contended VM, 8, 16 and 32 processes gave 6.8 to 7.4,
12.5 to 13.8 and 21.3 to 22.3 times the throughput of one.

**Seven to nine virtual CPUs stay idle**, under the probe and under an overloaded product alike (`/proc/stat`). The cause is not known. On a less contended VM, every CPU was idle for 15 to 26% of the time,
so no group of CPUs is unused. Confining each process of the probe to one of four groups of eight CPUs changed nothing: 733 and 737 frames/s, against 741 and 699.

## Overload

Each port's PUB socket drops images on its own. At an offer of 800 frames/s, where about 660 got through, only 51% of the frames were whole, and at 1,100 only 19%. The readers
were then changed to shed the same wedges once most ports have overflowed. Two later trials of 8 s, at 5 to 6% above the rate that held and on the most contended VM, kept 40% and 79% of their frames whole and had no gap, so that rule had not engaged.

An overloaded gateway can also lose every end message. The run then stays open for `--silence-timeout`, which the benchmark lowers to 10 s.

## Kills at the rate that holds

`faults --rate 619 --seconds 5`, with two copies on tmpfs. One run. Every pixel of the saved frames was compared with the known photons, and every incomplete frame with the gateway's log.

| Killed | Whole, of 3,095 | Incomplete | Gaps | Worst time to a result |
|---|---|---|---|---|
| A reader | 2,140 | 941 until its successor had subscribed, and 14 that a port dropped at the end | 0 | 2.7 s |
| An assembler | 3,075 | 10 | 10 | 1.4 s |
| A receiver | 3,095 | 0 | 0 | 1.3 s |

## Separate hosts, as network namespaces

`rehearse` ran 8 modules at 100 frames/s and 40 modules at 20, with two hosts each for the detector, the gateway and the workers. It shows that the roles work, not how they scale.
When one of the two gateway hosts failed silently and rebooted 5 s later, 7 and 22 frames became gaps in two runs, and the later frames lacked its four modules. Without the reboot, the frames that it held
stay pending for the five minutes of the link's timeout, and the run does not finish before that.

## 0.4.1 against the matching by number

`rate --rates 600 --seconds 8` ran alternately with 0.4.1 and with the version that suspends subscriptions, on an otherwise idle 32-core AMD EPYC VM. The figures are CPU milliseconds for each frame.

| Version | All roles | Readers | Workers | Frames whole of 4,800 | Holds | Seconds that the host withheld the CPUs |
|---|---|---|---|---|---|---|
| 0.4.1 | 34.6, 37.9, 39.3 | 13.6, 16.1, 16.9 | 8.1, 7.8, 8.0 | 3,229, all, all | No, yes, yes | 60, 1, 3 |
| Later | 36.4, 41.8, 39.5 | 14.8, 18.2, 16.9 | 8.5, 8.5, 8.7 | 3,478, all, all | No, yes, no (the results' lag grew) | 34, 1, 15 |

The first pair lost frames, so its figures are too low. The withheld seconds also cover an overload trial that followed each run. The median of the total is 4% higher, which is within the spread of either version.
Only the workers' 0.5 to 0.7 ms is consistent; `peakfinder` has gained checks for defects and possible spots since 0.4.1, which is the likely cause. At 150 frames/s on a shared machine, the totals were 24.1, 26.9 and 29.7 ms, against 27.1, 24.9 and 28.2 ms.
In one thread, a reader's work besides the encoding took 17 to 28 µs for each piece in 0.4.1, and 19 to 40 µs later. That is at most 1% of the 2 ms that a piece costs a reader under load.

## 0.4.3 against 0.4.4

`rate --rates 550 --seconds 8` ran alternately on such a VM, after the changes of the restarts, the shedding and `peakfinder`. Both held in three of three runs, with every frame whole.
A frame took 42.1, 40.7 and 38.2 ms of CPU time in 0.4.3, and 42.9, 36.9 and 40.0 ms in 0.4.4. No higher rate was tried.

## The search for patches

The same command ran alternately on d063843e and on 45b5f290, which has `peakfinder`'s search for patches, the comparison of input files and the checks of a counter that is behind. Both held 550 frames/s in three of three runs.

| | Before | After |
|---|---|---|
| The workers' CPU time for a frame | 10.1, 8.8 and 8.4 ms | 13.0, 12.7 and 11.7 ms |
| All roles | 42.2, 38.5 and 37.8 ms | 43.1, 42.7 and 41.1 ms |
| Median latency of a result | 0.93, 0.91 and 0.82 s | 1.33, 1.38 and 1.20 s |

So those fixes cost the workers about 3.5 ms a frame, or two fifths more. That is twice what the kernel alone had suggested. The gateway's roles are unchanged. The three changes were not timed separately, and no higher rate was tried.
