# One health model

## The problem

The headline was computed in the client from one instant of a run's status, and the registry kept a second list of
problems for `status --check`. One instant cannot tell a hung processor from a busy one, or a skipped frame from one in
transit, so both showed green. The two lists also disagreed: a run could be "Draining" on a cluster that stored nothing.

## Where the model runs

| Option | Outcome |
|---|---|
| In each client, over successive polls | A single `status` call and the metric would have no history. Rejected |
| Timestamps updated by each handler | Exact, but adds work to every report and commit, and spreads over five modules. Rejected |
| The coordinator samples each undrained run once a second; pure rules read the status | Chosen. Nothing is persisted, so a takeover restarts the timers, and a stall is reported again only after its threshold |

Every figure that a rule reads about a run is a field of its status, so `status --json` shows why a finding exists.

## The backlog trend

The old test was a 10 s rate against 5% of the ingest rate. It cannot see a 3% overload, and near its threshold it
changes every second. Lowering the threshold would only add to that.

The trend now compares extremes of the queue of ready wedges. It grows once its minimum over a window exceeds an earlier
maximum by the square root of the worker count. The window is one wedge's duration, since workers that start together
empty the queue in steps. With 20 modelled workers at 3% overload, it changes once in 120 s. On a live cluster, with
21 workers where 22 were needed, it said "Falling behind" after 15 s and did not change in the next 55 s.

Wrong at first:

- After the advised workers had joined, the lagging minimum still said "growing", and the model asked for more. It now
  remembers how many workers were busy at the last peak, and withdraws the finding when enough more are busy.
- Workers that joined a backlog late were "Falling behind" for a further window. A queue far below its earlier minimum
  now ends the trend at once.
- After a 20 s outage the model needed 7 workers instead of 2, although the rates had been reset: the mean duration of a
  wedge is wall time, and included the outage. The cost of a wedge is now busy worker-seconds over results, on the
  service clock. That also keeps the commit delay of external programs out of it.
- Treating every silent node as unknown for 5 s after a start hid a receiver that had reported and then died. A
  receiver that has reported since the outage is now judged at once.
- In the repair delay, the page extrapolated "4 h left" for 35 MB from a few early copies. It now gives no time then.

## Thresholds

Before the first result, a hung processor cannot be told from a slow one. The warning comes at 25 s, just above the 18 s
of the reference load plus the commit delay, and says "hangs or is slow". Until then the headline is a grey "Starting".

`status --check` does not fail on every warning, because scripts rely on gaps and a backlog not failing it.

## The page

Replacing the children of a list at each poll lost the focus and the selection. The page now patches nodes in place.
Changing a text node collapses a selection in it, so selected text keeps its value until it is deselected; the headline
is exempt. The address always has `?run=NAME`, and "follow the current run" lives in `history.state`, which survives a
reload and is not copied with the link.

Sampling reads every lease each second, and so exposed an unrelated fault in the simulation: an exclusion could reopen a
run while it was being packed.
