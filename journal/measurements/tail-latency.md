# The slowest 1% of wedges, through failures and a storm of workers

## The trial

`python -m benchmarks.tail_latency DIRECTORY` offers 3,000 wedges a second for 20 s, open loop, to six receivers that sync to one disk. A receiver is killed after 4 s
and the coordinator after 8 s, and neither returns. After 12 s, 400 workers join within a second. Every result is checked.

| Part | Load | What was scaled for one machine |
|---|---|---|
| Frames | Log-normal sizes with a median of 2 kB, up to 200 kB | A wedge has 10 frames instead of 100 |
| Processing | Pareto times: median 2 ms, 99th percentile 22 ms, at most 2 s | It is a sleep |
| Results | Pareto sizes from 256 bytes. One in eight exceeds 1 kB, and so needs a permit and the receivers | |
| Workers | Real processes: 8 with 8 slots each, and then 400 with one | They are forked after the import of `wedgeline`, which would take 400 workers many seconds on 32 cores |

The latency runs from the *scheduled* time of a wedge's last frame until `iter_results(follow=True)` yields its result. So it includes a late sender, and the reader.
A pause is the time in which the run's count of results, polled every 50 ms, did not rise.

## Figures

Each column has three runs on an otherwise idle 32-core VM. Other guests of its host delayed the first run of the last column, and all runs of the middle one.
The first column had phases of 3 s instead of 4.

| Measure | One wedge for each message | With batches and inline results | Also with a floor on the share, a cheaper coordinator and cheaper reads |
|---|---|---|---|
| Refused frames | 0 | 0 | 0 |
| Longest pause, s | 1.22 to 1.25 | 1.15 to 1.28 | 1.11 to 1.43 |
| Backlog at the last frame, wedges | 28,600 to 33,100 | 2,450 to 4,800 | 238, 261, 879 |
| Whole run: median, ms | 11,300 to 14,200 | 475 to 1,276 | 105, 117, 167 |
| Whole run: 99th percentile, ms | 16,400 to 19,900 | 1,737 to 4,459 | 1,419, 1,515, 1,575 |
| Before the first failure: 99th percentile, ms | 6,800 to 10,400 | 316 to 557 | 263 to 301 |
| While the workers join: 99th percentile, ms | 14,700 to 17,900 | 1,863 to 4,843 | 793, 956, 1,775 |
| The last 4 s: 99th percentile, ms | 16,500 to 19,900 | 1,641 to 4,495 | 204, 214, 510 |

The takeover sets the percentile of the whole run, because its pause covers 6% of the wedges. The killed receiver causes no visible pause.
With `--hangs-receiver`, one run at a load average of 40 refused no frame, paused 0.44 s at the hang, and had a 99th percentile of 1.3 s to the end.
The likely cause is that each worker finds the hung receiver by a timeout of its own.

## More workers made it slower

With batches, 64 slots held the rate, but 464 did not: a backlog of thousands of wedges stood, and the coordinator used a whole core. A profile
showed no hot spot. The cause was the fair share of a claim. With more workers than ready wedges it is one wedge, so each wedge had its own messages again, until
the backlog was large enough to raise the share. A claim now gets at least a quarter of the wedges that it asks for, which is 25 ms of its measured work.
Slow wedges are claimed one at a time, and spread as before. This change alone, in one run each at a load average of 49 to 67:

| The last 4 s | Before | After |
|---|---|---|
| Median; 99th percentile, ms | 294; 449 | 82; 197 |
| Cores of the workers; of the receivers | 10.3; 3.8 | 5.8; 2.5 |

The coordinator still uses 0.9 cores in the last phase, in part because its batches are smaller when it has time. Its headroom in this trial was not measured.
