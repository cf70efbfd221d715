# Design journal

One file for each key decision: the problem, the options with their numbers, and the wrong guesses. Figures here are
historical. The current ones are in [performance](../docs/performance.md) and [scale](../docs/scale.md).

| Entry | Topic |
|---|---|
| [baseline](baseline.md) | The first commit that ran the main job, and its figures |
| [write-path](write-path.md) | The roofline; forwarding against fan-out; failover timeouts |
| [tcp-tuning](tcp-tuning.md) | Streams, congestion control and vmsplice |
| [small-frames](small-frames.md) | The sender's cost for each frame; stripes and batches |
| [frames-that-wait-for-the-registry](frames-that-wait-for-the-registry.md) | Repeats and sealed sessions, without stopping the caller |
| [read-path](read-path.md) | `O_DIRECT` against the page cache; who gets the disk |
| [segment-store](segment-store.md) | Lanes, preallocation and recovery |
| [registry](registry.md) | One coordinator over compare-and-swap |
| [sealing-and-repair](sealing-and-repair.md) | Taking a dead sender's place; restoring two copies |
| [packing](packing.md) | Keeping etcd small |
| [etcd-launch-guard](etcd-launch-guard.md) | Why etcd never votes from its own disk alone |
| [worker-supervisor](worker-supervisor.md) | Slots, renewal and claiming ahead |
| [gateway](gateway.md) | Stream V2 in |
| [export](export.md) | NXmx and CrystFEL out |
| [dashboard](dashboard.md) | Status and the page |
| [scale](scale.md) | Each bottleneck in the order met |
| [simulation](simulation.md) | The deterministic simulation |
| [history-checker](history-checker.md) | Checking the promises on real clusters |
| [mutations](mutations.md) | Evidence that the checks can fail |
| [faults-on-separate-machines](faults-on-separate-machines.md) | Power loss, partitions and an hour of random faults |
| [promise-check](promise-check.md) | The promises, listed afresh and checked |
| [bugs-found-by-checks](bugs-found-by-checks.md) | Every bug, and how it was found |
| [assumptions](assumptions.md) | What the code assumes about other software |
