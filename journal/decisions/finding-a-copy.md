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

Every fact only orders the requests. A read fails only at its timeout, as before.
