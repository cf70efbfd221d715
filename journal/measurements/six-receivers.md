# Six receivers on their own hosts

## The question

The user has six receivers, and no cluster of that shape has been run: the main job used 192 small ones, for their disks. What share of raw TCP and of the disks do six hosts carry through the loss of one?
On one machine, the receivers share one disk and have no links, so it cannot answer that. The smallest cluster has six receivers, and just enough senders and workers to saturate them.

## The answer

**At 80% to 84% of raw TCP there was no gap through the loss, in both trials, but the rate held in only one.** In the other, acknowledgments ended 1.8 s behind. So the aim of 80% is at the edge, and is not shown to hold.
The links set the limit, at 1.1 GB/s of frames. The user's 1,100 images/s need 1.73 GB/s, so these hosts cannot run that rate.

## The set-up

Six receivers of eight cores, each with one virtual disk of 24 GB, four senders of eight cores, six worker hosts of four cores, and three registry hosts. Modelled images of 9 MB go through `send_image`, and shrink to 1.58 MB.
Workers decode and hash every image, and sleep for 1 s a wedge. About 18 s into each trial (29 s in the first), one receiver is cut off and loses power. The trial lasts until the five others' disks are nearly full, and repair runs meanwhile.

| Limit | Frames, MB/s | How it was measured |
|---|---|---|
| The disks | 3,400 or more | 16 GB of synced `O_DIRECT` writes on every receiver at once gave 1.3 to 4.9 GB/s. This is five times the slowest, for two copies. The hypervisor may cache them |
| Raw TCP | 1,070 to 1,180 | Each block goes through two of the five survivors and on to a worker host, for 10 s just before and after a trial. It makes no repair |

## The trials

The first three ran on b2fb84aa, and the last two on bcf38922. The hypervisor took 17% to 39% of one or two receivers' time, and up to 30% of a sender's.

| Images/s | Seconds | Share of raw TCP | Gaps | Acknowledgment: median, p99 | Last result after its earliest time | Resent | Outcome |
|---|---|---|---|---|---|---|---|
| 480 | 70 | About 69% | 0 | 0.15, 0.92 s | 0.9 s | 0.5% | Holds |
| 740 | 45 | About 106% | 884 frames, all reported | 1.7, 7.6 s | 14 s | 5.2% | An overload: the senders' buffers of 1 GB refused 2.7% |
| 620 | 55 | 90% | 0 | 0.34, 7.6 s | 11 s | 1.9% | Does not hold: the sender that lost 30% of its time called `send_image` up to 6 s late |
| 580 | 60 | 84% | 0 | 0.22, 1.8 s | 1.3 s | 0.8% | Holds |
| 580 | 60 | 80% | 0 | 0.22, 2.1 s | 4.0 s | 1.2% | The lag of the acknowledgments grew by 3% of the time |

The shares of the first two use the later trials' raw rate. In every trial, the workers decoded the pixels that were sent, and the checker found no lost frame, second result or unreported gap.
Its verdicts are "incomplete" all the same, because in runs this short the lease client got too few wedges to show each of its three behaviors.

## A wrong reference

The probe first sent each block to a random pair. It gave 1,090 MB/s with six receivers, then 1,448, 499 and 444 with five, while wedgeline carried 1,050 between the last two. One contended receiver collected every block in flight, and wedgeline sends around such a host.
The probe now chooses the hosts with the fewest blocks in flight. On 192 receivers, random pairs had given 3.4 GB/s, and the new rule gave 6.7 on other hosts of the same kind. Earlier ratios to raw TCP on uneven hosts are therefore too favorable.

## What stands in the way

The tunnel of each host. In the last trial, the three uncontended receivers each moved 380 MB/s in each direction, with 21% of their cores in the network stack, 10% in wedgeline and 58% to 69% idle. After the loss, repair adds about a sixth to their traffic, which the probe lacks.
