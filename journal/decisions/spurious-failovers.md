# Bounding the resends to receivers that were only slow

## The problem

In three runs of the main job, with 16 senders and 192 receivers on busy hosts, the senders sent 11%, 15% and 12% more bytes than the frames have. The receivers wrote 8% to 10% more. TCP retransmitted 0.03% of
one sender's segments, so the product sent those bytes.

`python -m benchmarks.failover_model many-busy` runs the real `FailoverPolicy` of 16 senders among modelled hosts, which are paused for 12% of the time. Its parameters were guessed once from the description of the hosts, and not fitted.
All figures are shares of the frames' bytes, over 40 s. A batch that is resent to a pair counts twice in a cause, and once on the sender's link.

| The earlier rule | Extra bytes sent | Written | Timeouts of a primary | Of a forwarded copy | Batches on neither preferred receiver | Acknowledgment: median, p99 |
|---|---|---|---|---|---|---|
| As in the main job | 22.5% | 15.5% | 20.6% | 10.5% | 13.0% | 0.18, 0.57 s |
| No pauses | 8.5% | 4.8% | 2.3% | 7.2% | 5.7% | 0.13, 0.35 s |
| Stripes of 1 frame in place of 10 | 9.2% | 6.8% | 10.1% | 3.6% | 5.2% | 0.03, 0.30 s |
| Neither | 0 | 0 | 0 | 0 | 0 | 0.02, 0.04 s |

Every extra byte followed a timeout of a receiver that then answered. The timeout was three times the median receiver's longest pause, with a half-life of 2 s. One of 192 receivers gets a copy from a given sender every 1.4 s, so that
"longest" pause was a single decayed sample, and the timeout lay inside the usual delays. Only the retry budget bounded the waste, at 10% of the bytes plus 16 MB/s, which is 24% for these senders. An empty budget also withheld real failovers.

**Why a frame of 1.6 MB takes 0.2 s there.** A stripe of ten images goes through one pair of receivers. Ten senders therefore put 16 MB on one link of 0.1 to 0.7 GB/s at once, and then on a second one. The model needs neither slow start nor a batching
delay to give that median, and frames with a stripe each took 0.05 s on the real hosts. That was not confirmed by a change of the stripe on those hosts. The stripe stays, for [its gain in rate](images.md), and because its two hops compute to 10 ms on the links that six receivers need.

## The rule

A timeout has two effects, which are now separate. Passing a receiver over costs no byte, and still happens at the base timeout. The resend waits longer, as `ResendBudget` says: late answers are charged to 0.5% of the
acknowledged bytes, and a debt doubles the timeout that caused it. Its docstring has the bound. A quiet cluster has no debt, and so has the timeouts that it had.

Each row adds one change. The figure is the extra bytes sent, in the model.

| Change | Case | Before | After |
|---|---|---|---|
| The budget | `many-busy`, 40 s | 22.5% | 1.1%; 0.6% over 100 s |
| A receiver that was silent for a forwarded copy gets the next one directly | 32 receivers hang for 58 s, without pauses | 7.3% | 2.5%, nearly all of it once |
| The shortest timeout grows with a batch's size above 16 MiB, and each timeout of a batch doubles its next one (measured together) | Log-normal sizes with a deviation of 1.5, 15 s | 7.8% (31% before the budget) | 3.1%; 1.2% over 60 s |

The last row repairs a fault that the removal of the retry budget would have made worse: a frame that needed 0.6 s was sent to a further pair every 0.125 s, and all those copies shared the sender's link.
A tick with 192 receivers now takes 0.20 to 0.28 ms of CPU in place of 0.67 to 0.73, a hundred times a second.

With real processes, alternately, on one machine at a load average of 200 to 300:
`python -m benchmarks.scale_model --receiver-count 24 --domain-count 6 --paused-share 0.12 --receiver-rate 40e6 --frame-size 550000 --load 0.06 --stripe-size 6 --buffer-seconds 9 --seconds 60 --wedge-seconds 2 --worker-host-count 1 --buffer-pool 128MiB`.

| | Resent copies | Acknowledgment p99, s | Worst, s |
|---|---|---|---|
| Before | 10.3%, 8.4%, 9.8% | 0.21, 0.21, 0.21 | 0.42, 0.36, 0.37 |
| After | 2.1%, 1.9%, 2.1% | 0.42, 0.41, 0.45 | 1.3, 1.3, 0.71 |

These trials sent 1.7 GB, so the initial balance of 16 MiB is one point of the 2%.

In the main job at full size, on cd1f95bb, senders then resent 0.65% of the frames' bytes. The p99 of the acknowledgments was 0.57 s, and the worst took 2.9 s.

## The limit of the timeout

That version, which has every other figure of this page, doubled the whole base timeout up to three times. An independent tester (a model) found that frames then waited 1.8 to 2.0 s for a receiver that hung after several stalls, where they had waited 0.7 s
and the promise is a fraction of a second. The same stalls had lengthened the base timeout, and the two adaptations multiplied.

| Remedy | The tester's case, s | Extra bytes in `many-busy`; with pauses twice as long |
|---|---|---|
| None | 1.8, 2.0 | 1.1%; 1.4% |
| Do not double the part that comes from the receiver's own pauses | 1.6, because the others' pauses were long too | 1.2%; 1.5% |
| Also stop doubling at 0.875 s, or at three times the common timeout | 1.2, 0.76 | 1.4%; 2.4% |
| **Also limit the receiver's own part to that** | 0.80, 0.73, 0.79 | 1.4%; 2.4% |

So the promise costs bytes on hosts whose pauses often exceed 0.875 s. The main job was not repeated with the limit. In its last run, only 0.15% of the acknowledgments took longer than that.

## Options

**When the buffer overrides the budget.** Gaps and extra bytes sent, in the model, one seed each. Few gaps differ by chance.

| The budget doubles no timeout | `many-busy` with a buffer of 0.6 s, and a domain is cut off | `six-busy` with 0.5 s, long pauses and a hang | `six-busy` at 2,000 frames/s, long pauses |
|---|---|---|---|
| (The earlier rule) | 19; 30.6% | 141; 1.6% | 24,800; 2.6% |
| Never | **132**; 6.9% | 113; 0.9% | 24,200; 0.8% |
| While the buffer is half full | 20; 17.5% | 115; 1.1% | 24,600; 2.4% |
| While overdue batches take an eighth of the buffer | 22; 12.7% | 133; 1.4% | 24,200; 0.8% |
| While they take a quarter, or more than is free | 28; 9.9% | 137; 1.1% | 24,600; 2.1% |
| **While they take half as much as is free** | 24; 11.0% | 115; 1.1% | 24,600; 2.4% |

The fixed eighth wastes less in overload, but it would withhold a resend from a buffer that is about to overflow. The `free_buffer_bytes` that the model passes to `on_tick` selects each variant.

| Other option | Verdict |
|---|---|
| At most two doublings | 1.0% in place of 0.6%, and 1.7% in place of 1.4% with pauses twice as long. The worst acknowledgment at the loss of a domain is 2.6 s in place of 3.6 to 4.4 |
| A share of 1% | 0.9% in place of 0.6%, and 1.2% in place of 1.4% with the longer pauses. Each surplus copy also costs the coordinator work |
| A smaller retry budget | Not built. It withholds real failovers once false ones have emptied it |
| A quantile of the measured pauses | Not built. It bounds no bytes when the delays change, or come in bursts |
| A retry avoids the failure domain that timed out | No figure changed, because the next receiver of a list was in another domain anyway. That it caused the worst acknowledgments was a wrong guess |

## Past the user's load

One trial each of `benchmarks.scale_model` with links of 10 to 25 MB/s, at a load average of 220 to 300. Every result was checked, and none hung.

| Case | Gaps: before, after | Resent | Worst acknowledgment, s |
|---|---|---|---|
| Bursts of 60 frames at 90%, and a hang | 0, 0 | 2.6%, 4.2% | 1.9, 1.7 |
| Frames of 1 kB to 8 MB at 80%, and a cut | 0, 0 | 11.9%, 4.9% | 3.7, 5.8 |
| Three senders at 200%, and a kill | 1,996 and 2,033 of 4,500 | 3.9%, 5.4% | 3.5, 7.0 |
| Three of 18 receivers hang at 70% | 0, 0 | 4.1%, 2.8% | 1.3, 1.2 |

With a hang at 90% of the remaining links and a buffer of 1 s, neither rule had a gap in 11 trials each. The first seven pairs suggested a longer worst acknowledgment with the new rule. Four more pairs in the other order, and eight
seeds of the model, showed no difference. The worst acknowledgments of `failover-700mb` were not measured on a quiet machine; at a load average of 100 they were 0.17 to 0.55 s with both rules.

## What it costs, and what remains

- **The tail is longer on busy hosts**, because the needless resends did shorten it. In the model the p99 rises from 0.57 to 0.8 s, and the worst acknowledgment at the loss of a domain was 2.8 s before, 3.5 to 4.5 s without the limit, and 2.7 s with it.
- The bound does not hold while the buffer is nearly full, nor for silences beyond the limit of the timeout.
- Each sender finds each dead receiver by itself, at the cost of two or three frames. That is 0.1% of the main job.
- If a receiver's credit holds only one frame, most batches leave their preferred receivers at four times the main job's rate: 87% in the model, before and after.
- A sender still has two threads for each receiver, and sends each a heartbeat twice a second.
