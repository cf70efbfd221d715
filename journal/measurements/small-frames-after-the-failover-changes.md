# Small frames became 7% slower to send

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
