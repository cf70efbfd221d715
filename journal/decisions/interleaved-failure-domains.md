# The primaries of a run interleave the failure domains

## The problem

The first rehearsal of [the main job](../measurements/main-job.md) had 192 receivers in six failure domains, listed domain by domain. The median acknowledgment took 1.2 s,
although the receivers' cores were idle for 67% of the time. The senders sent 1.36 bytes for each byte of frames, and 1.23 once their initial retry budget was spent.

The bytes that each receiver had written repeated with a period of 32, the size of a domain, from 265 to 1,047 MB. A stripe's second copy goes to the primary's
successors *in other domains*, rotated once for each cycle. Adjacent primaries of one domain have the same such list. So 32 consecutive stripes, or 0.5 GB, all preferred one
secondary. The totals of a long run are even, which is all that the tests had checked. No earlier cluster had more than one receiver in a domain.

## The options

| Option | Outcome |
|---|---|
| Rotate the successors further, by the primary's rank in its domain | Rejected on paper. It changes where readers look for stored runs. And the entry after a dead secondary is in the same dead domain, so the stripes would gather again at the first receiver of the next one |
| **Order the primaries so that each domain's receivers are spaced evenly** | Chosen. The order is recorded with each frame set already, so neither placement nor any format changes. With one receiver in each domain, the order stays |

## What it gains

1,100 images/s for 30 s, on the same hosts. One run each, and each began with receivers that had just started.

| | Domain by domain | Interleaved |
|---|---|---|
| Acknowledgment: median, p99, maximum | 1.18, 3.31, 5.05 s | 0.20, 0.61, 1.39 s |
| Bytes on the senders' links, for each byte of frames | 1.36 | 1.05 |
| Waiting for the frames of a wedge: median, p99 | 2.2, 6.5 s | 1.1, 3.1 s |
| Last frame to result, with 1 s of integration: median, p99 | 7.0, 11.5 s | 3.7, 7.8 s |
