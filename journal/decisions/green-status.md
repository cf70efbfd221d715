# When status may be green

## The problem

Tried in a browser with the user's wedges of 15 to 30 s, the page said "Keeping up" for up to 28 s with 8 of 76 workers, and
"Stalled" for a healthy 30 s processor. It stayed green with a receiver down, and with the disks full in 8 s. When reads were
slow it advised 20,531 workers. With a slow archive it showed no forecast for 56 s, and then "13.3 s". The common cause: green
was the absence of a finding, and each finding waited for proof.

## Too few workers

The trend of the queue needs a window of one wedge, and the cost of a wedge is unknown before the first result.

| Option | Outcome |
|---|---|
| A shorter window | Workers that start together empty the queue in steps, so it oscillates. Rejected, as before |
| The mean of an earlier run with the same processor | A dark run of 1 s wedges makes the next run "Stalled". Rejected without a trial |
| Arrival rate times cost, against the workers, with the ages of open leases as a lower bound of the cost | Chosen, beside the trend. It needs an overload of 6%, a queue, and a rise of that queue |

Seconds from the first frame to "Falling behind", with 76 workers needed, on the virtual clock: 5 with 8 workers, 18 with 40, 34
with 60 and 49 with 70. A live cluster with 8 gave 5 s. After the pre-emption of 80 of 88 workers it takes 2 s. Before the first
result, no number of workers is advised, because reads may be the limit.

Wrong at first:

- The first results are those of the quickest wedges: they gave 56 to 59 workers for 76, so 60 workers were green while the queue
  grew. The headline then stayed a grey "Starting" while there was a queue and fewer results than leases. With 70 workers, 8% too few,
  it was still green for 5 s with a queue, and for 7 s before any queue had formed. See "Green on evidence".
- The cost came from Little's law over sampled leases. With 20 workers in lockstep it was too high often enough to give a false
  overload. The scheduler now sums the leases' durations on the service clock, which also excludes outages, and that estimator is gone.
- 77 workers that join together leave a queue of up to 47 wedges although 85 suffice, and the trend then advised 14 more. While the
  estimate says that the workers suffice, the queue must now grow by their number.
- Right after an outage the rate meter reads 8% high, so two workers for a load of two were overloaded. Hence the required rise.
- The queue of ready wedges shrinks when they fail, so 60 failing wedges were "shrinking". A screenshot showed it.

A hang before the first result cannot be told from a slow processor: a sleeping test processor uses no CPU either. The warning moved
from 25 s to 40 s and is called "No result yet"; "Stalled" follows at 2 minutes. Later, a pause of 1.5 wedge times turns the headline grey.

## Reads

If reads limit the throughput, each added worker lengthens every wedge, so the advice diverged. The receivers' queues could show that,
but not a worker's own full link. Workers now report how long the processor waited for frames. From half of a wedge's time, only the
rest counts as demand, and the finding names reads. Live, with reads delayed by 0.3 s a frame, that took 6 s, and no worker was advised.
The share cannot tell the receivers from the workers' links, so the remedy names both. A few workers with a trivial processor also
look read-bound, although more would help. Clearing a backlog now at most doubles the advice.

## The forecast

| Option | Outcome |
|---|---|
| No forecast until a receiver is 75% full, then the ingest rate | The old rule: silent, and then too short |
| The slope of the free space | Equals the ingest rate until releases are due at 50%, however fast the archive is. A false alarm |
| The growth of the archive's backlog, and the slope of the free space once releases are due | Chosen |

Growth is the rise of the minimum over three periods, and must hold twice, so that a step or a sawtooth gives zero. Live, with four
receivers of 200 MB and 5.6 MB/s, an archiver was paused for 98% of the time:

| Version | Healthy archive, 55 s | First forecast after the slowdown | Disks full at |
|---|---|---|---|
| 18 s for both signals, the smaller rise | One false warning: space returns by segments, about every 10 s | At 12 s: "2 min" | 36 s |
| 12 s for the backlog, 30 to 60 s for the space, the latest rise | "Releases keep up" throughout | At 9 s: "22.4 s" | 34 s |

The forecast ignores frames that are archived and not yet released, so it errs towards too little time.

## Green on evidence

"Keeping up" was still the title of last resort. It now needs three positive conditions, and each one that is lacking has a grey title.

| Condition | Before | After |
|---|---|---|
| Once, as many results as leases | 70 of 76 workers: green for 12 s | Never green, on the virtual clock. With enough workers, green comes about one wedge time later |
| No queue for 10 s, or 6% of workers to spare | An overload of 3%: green until "Falling behind" | "At capacity" until then |
| The archive's backlog is not above its peak in the first half of the last minute | Green until a rate was measured, 9 s | Grey from the third sample after a stop, on modelled samples |

- Comparing results with leases at each instant flickered with four workers and 30 s wedges, as the leases were still rising. The condition is latched.
- A stopped archive with one wedge in 10 s never raised the minimum twice in 12 s, so releases "kept up" until the stall timeout of 2 minutes.
  Growth is now also measured over a minute.
- The run's headline was grey before its first result, but the cluster's summary was a green "Healthy". It now repeats the run's title.
- Live, with a paused archiver at 2 wedges/s on an overloaded host, the page was still green after about 5 s, grey after 8 s and a warning after 11 s (polled every 3 s).
- A fourth value of `health` was rejected: scripts and alerts compare it with "ok", and every run would begin with it.
- On an overloaded host, a healthy archive was "lagging" for about 6 s, when its backlog rose by one wedge twice. Requiring a new peak would hide
  that, but would also hide real growth for a minute after any spike. It stays, since it is grey unless the disks are nearly full.

## The histories that said "ok" with records lost

The two one-hour histories are not in the repository, so the symptom was produced again on their source, 62d1fc3: `random-faults` with seed 2033,
36 runs at 50 frames/s, a coordinator fault every 7 s and a status read every 0.1 s, saving each offending status. In 13 minutes and
426 faults there were two such reads, 0.3 s apart:

| Second | Event |
|---|---|
| 339.4 | One receiver is killed for 4.5 s |
| 343.8 | A second is terminated for 5 s |
| 344.3 | The active coordinator is terminated |
| About 347 | Its successor counts 6 frames and 29 results without a reachable copy. The health is "ok": "Recovering: rates are measured again" |

That is the fault that 8c9a284 had fixed: while receivers were unconfirmed, the rule for lost data returned nothing. The fix left half
of it. A new coordinator that has counted nothing yet has zero lost records, so a run that was critical before a takeover was
"Complete" for 3 s after it (c7a183d, on the virtual clock), which the checker cannot see, as it reads the same counts. A run with frames is now a warning until every
receiver has reported or counts as down. The same scenario and seed at fa82908 had no such read among 16,846. That run failed for
another reason: receivers logged a traceback when they could not save their registry state on a full disk.

## Other cases of the same kind

- With gaps excluded at once, lost frames blocked no wedge, and so gave no finding. They are critical for 10 s, as other losses are.
- The cluster's status holds 100 runs, and 100 idle ones hid an older one that failed. Runs with a sender or a backlog now come first.
- An archiver that stopped between the last wedge file and the master file left no backlog, and so no warning.
- A registry node whose standby was silent had a green mark.
- The opposite: a client that met a coordinator during its takeover kept a relay for 3 s, and "Coordinator cut off" failed
  `status --check` on a new cluster. The first direct probe now follows after 0.3 s.

## Where the advice runs

Assessing in each client would keep every exception out of the coordinator, but the metrics need the health there. Each rule, the
sampling and the estimates now run under one context manager, which logs an exception and adds a critical finding. The other rules still apply.
