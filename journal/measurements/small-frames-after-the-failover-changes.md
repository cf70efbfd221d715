# Small frames seemed 7% slower to send, and a kill three times slower

The changes to the sender between 01c51ec2 and 74034a3a were made for large frames and many receivers. These alternating runs on fresh 32-core VMs checked what they cost elsewhere.

| Measurement | 01c51ec2 | 74034a3a |
|---|---|---|
| `benchmarks.sender_cost bytes --frame-size 5000`: thousands of frames/s through `send_frame` | 310; 294; 314; 301 | **289; 279; 298; 270** |
| The same with `list`, through `send_frames` | 723; 790; 793; 777 | 775; 788; 792; 779 |
| `qualify capacity --frame-size 5kB --slots 12 --rate 150000 --duration 5` holds | In seven of eight runs | **In three of eight** |
| `failover-700mb` on tmpfs: the worst acknowledgment at a kill, ms | 159; 124; 87; 87; 86 | 92; 95; 88; 77; 92 |
| The same at a hang | 144; 234; 171; 143; 146 | 148; 153; 151; 161; 153 |

**`send_frame` has regressed by 7% for small frames**, and a rate of 150,000 frames/s was already near the sender's limit. The host was contended during one or two of the five failed runs, so they are not all noise.
The cause has not been looked for by measurement. Lists are unchanged, so the cost is for each batch or tick on the sender's thread, which shares the GIL with the caller.
Candidates from reading are the count of a partition's share of a wedge after each acknowledgment, the failover policy's timers, and the search for a batch's smallest payload.

Neither version had a gap at a failure. Neither reached the 0.03 s at a kill that was measured earlier on tmpfs; that was not examined.

## Repeated

Neither conclusion held. These are alternating runs on fresh VMs too.

| Measurement | 01c51ec2 | Later |
|---|---|---|
| Thousands of frames/s through `send_frame`, against 7465af68 | 296; 318; 305; 298; 290 | 300; 278; 296; 295; 298 |
| CPU time of the caller and the sender's thread for a frame with a callback, in microseconds, on a quiet host, against 0c43322a | 9.8 to 10.5 | 9.6 to 10.5 |
| 150,000 frames/s holds, against 1e1842e1, on a partly contended host | In one of five runs | In two of five |

The ratio of the medians in the first row is 0.994. All nine pairs together give 0.97, which is inside the range of either version, so the three candidates were not changed. Both versions are at the sender's limit at 150,000 frames/s.

**The worst acknowledgment in the run with a kill had nothing to do with the kill.** 6cb1d2fd, which had given 25 to 29 ms, also took 84 ms or more. The slowest frames came every 1.1 s, the first of them before the kill, and the dead receiver's
sockets closed after 9 to 34 ms. That the kernel took longer to free its memory was a wrong guess. Each writer thread preallocates 128 MiB at a time, and on tmpfs that allocates the pages, which took about 65 ms on these VMs.
With a `capacity`, which turns preallocation off, the worst acknowledgments at a kill were 36, 30, 39 and 29 ms, and 84 ms on a contended host. The benchmark now sets one on tmpfs. Why the earlier VM did not show the delay is not known.

**A caller that changes its array after `send_frame`** was tried too: 22,800 copies of 8 MiB by twelve threads on four CPUs, with 333 late pieces. After each, the array was overwritten, dropped or resized without a check of its references.
No copy was wrong, and 79 resizes raised `ValueError`, as intended.
