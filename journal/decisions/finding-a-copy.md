# How a reader finds a copy

## The problem

In both runs of [the main job](../measurements/main-job-repeated.md), the median fetch of a wedge doubled when a failure domain of 32 receivers went silent, and stayed there. Fetches of 14 to 48 s occurred, and 60 attempts failed.
`python -m benchmarks.reads_after_loss` shows both on one machine, and counts what each wedge costs.

1. **Each reader had to find each dead receiver by a timeout of 1 s.** [Probing in the background](probing-failed-receivers.md) had removed only the repeats. A wedge has ten stripes, so it meets 1.7 of the 32 dead receivers, and a worker
   processes 66 wedges in the whole run. After 20 wedges it has met two thirds of them. A supervisor's uploads learned the same separately, at 0.25 s each.
2. **A copy off the head of its list was searched for on one receiver after another**, and so was the other copy whenever a holder was late once.
3. **A miss waited in the receiver's scheduler**, with the size of the request, behind the frames of other readers.

## The decision

- Each answer of the registry says which receivers are down. Reads and uploads try those last. The coordinator encodes the bitmap once for each change.
- After three requests without a record, or two failures, the rest of the list is asked concurrently (`rpc/block_fetch.py`). A late holder is asked again at once, and nothing waits for a suspected receiver.
- A miss is answered without the scheduler, and a partial reply is scheduled with its own size.
- Once only suspected receivers are left, the registry is asked whether the record was released, beside their requests. Each released run had cost a reader 1 s for as long as a receiver was down.

Every fact only orders the requests. A read fails only at its timeout, as before.

A commit also starts its two handshakes while it waits for its permit. With many receivers it rarely has connections to those of its stripe.

## The result

All runs were on 16 cores of a VM with a load average of 20 to 230, so counts and large differences are reliable, and small ones are not. The figures are seconds for a wedge.

With the default options, which pause 12 of 72 receivers, the median fetch before and after the loss was 0.09 and 1.07 for a running reader, and 0.09 and 1.13 for a new one. It is now 0.11 and 0.07, and 0.12 and 0.12.
The timeouts for a wedge fell from 1.0 and 1.7 to 0.0. The median commit of a new reader was 0.06 and 0.28, and is now 0.10 and 0.10. That was one pair of runs, and a second with `--write-seconds 0.1` agreed.

Each change was then taken out by itself, in three alternating runs with `--receiver-count 60 --frame-rate 300 --phase-seconds 12 --round-trip 0.03 --write-seconds 0.1 --misplaced-share 0.01`. A cell has about 20 wedges, so its p90 is rough.

| Version | Running reader after the loss, median | New reader after the loss, median | New reader before the loss, p90 | New reader's commit after the loss, median |
|---|---|---|---|---|
| Earlier | 1.58; 1.67; 2.35 | 1.77; 2.24; 1.42 | 7.6; 6.5; 7.3 | 0.48; 0.48; 0.48 |
| **Now** | 0.26; 0.33; 0.30 | 0.70; 1.01; 1.03 | 2.0; 1.4; 2.3 | 0.36; 0.36; 0.42 |
| Without the registry's report | 1.14; 1.13; 0.88 | 1.58; 1.43; 1.43 | 4.1; 3.3; 1.6 | 0.41; 0.42; 0.38 |
| With a serial search | 0.87; 0.25; 0.49 | 0.93; 1.62; 0.53 | 7.3; 5.3; 5.6 | 0.38; 0.37; 0.41 |
| With misses in the scheduler | 0.45; 0.60; 0.57 | 0.55; 0.43; 0.73 | 1.4; 5.3; 19.0 | 0.39; 0.41; 0.53 |
| Without the early handshakes | 0.33; 0.41; 0.43 | 0.80; 0.79; 1.01 | 1.7; 1.5; 7.6 | 0.50; 0.45; 0.47 |

The report removes the rise of the median, and the concurrent search most of the tail. The gain of the immediate miss is not separable from the load here: the run with 19 s also had commits of twice the usual time.

With six receivers (`--receiver-count 6 --frame-rate 300 --phase-seconds 12`), a running reader had already paid only once. A new reader's median after the loss fell from 1.16, 1.25 and 1.15 to 0.19, 0.23 and 0.17.

## At full size

The main job ran once before these changes (01c51ec2) and once after them (cd1f95bb), with the loss at about 305 s. The later run also has changes to the coordinator, repair and failover, and its hypervisors took 7% of the receivers' time, not 11%.
So only the step within each run can be attributed to the readers.

| Seconds for a fetch: median, p99, maximum | Earlier | Now |
|---|---|---|
| 190 to 303 s, with all workers | 0.79, 2.8, 4.5 | 0.60, 1.9, 4.7 |
| 303 to 400 s | 1.27, 24, 36 | 0.71, 2.6, 6.7 |
| From 400 s | 1.06, 7.1, 75 | 0.53, 1.8, 5.7 |
| Failed attempts | 8 | 0 |

From 400 s on, a wedge cost 10.0 replies, and under 0.01 misses and failures. Its requests spent 3.8 s in transfers and 0.3 s waiting, six at a time, so the transfers now set the time of a fetch.
The longest fetch, 8.7 s, belongs to the 150 workers that join at once.

The p99 of commits was 0.43 s, which misses the target of 0.25 s. Inline results, which need no receiver, had 0.16 to 0.42 s in the phases of the run, and stored ones 0.31 to 0.57. So the registry's answers take most of it.

## The other options

| Option | Outcome |
|---|---|
| Name each frame's holders in the grant | Not built. The lookup alone takes 0.5 to 1.2 ms for a grant (`experiments/holders_in_grants.py`), which is affordable for 11 grants a second but not for 1,500. Inventories also lag behind the grant of a fresh wedge, and a holder that is late still needs the search |
| Suspect a whole failure domain after two timeouts in it | Not built. It is a guess, and a new reader would still pay those two |
| Ask every receiver at once after the first miss | Not built. A sender that passes over one receiver would cost 190 requests and a second payload |
| Skip the down receivers | Not built. An outdated report would then fail a read whose copy is reachable |

## Wrong guesses

The first model had stripes of one frame. Its running readers met every dead receiver within two wedges, and so showed no lasting rise. With slow writes it also showed 500 misses for a wedge, probably because a sender joins
stripes below 64 KiB in one batch, which the main job never has. The stripes of ten, which the error messages of the main job show, reproduced the rise.

## What remains

- For about 2 s, until the registry reports it, a silent receiver costs each reader that meets it 1 s, and an upload 0.25 s. One that only a reader's host cannot reach costs that reader the same, once.
- A holder that keeps sending slowly is not replaced by the other copy.
- A stored result needs two durable answers of the registry. At full size, the median commit takes 0.04 s for an inline result and 0.08 s for a stored one.
- A healthy read of 100 frames of 5 kB first cost 9% to 30% more CPU time in the client, and 12% to 39% more on the receiver, which looked its rows up twice. With one lookup and a short path for one stripe, three alternating runs
  gave 553, 441 and 407 us in the client of 0.4.1, and 535, 509 and 424 now. The receivers took 567, 510 and 417, and 545, 632 and 400, at a load average of 220.
