# Design journal

One file for each key decision: the problem, the options with their numbers, and the wrong guesses. Figures here are
historical. The current ones are in [performance](../docs/performance.md) and [scale](../docs/scale.md).

## Sending

- [write-path](write-path.md): The roofline; forwarding against fan-out; failover timeouts
- [tcp-tuning](tcp-tuning.md): Streams, congestion control and vmsplice
- [small-frames](small-frames.md): The sender's cost for each frame; stripes and batches
- [sender-core](sender-core.md): The sender as a state machine
- [sender-copy-path](sender-copy-path.md): The sender's cost for each byte and each frame
- [sender-flow-control](sender-flow-control.md): Slow receivers, and overload
- [frames-that-wait-for-the-registry](frames-that-wait-for-the-registry.md): Repeats and sealed sessions, without stopping the caller
- [images](images.md): Images
- [gateway](gateway.md): Stream V2 in
- [gateway-receive-path](gateway-receive-path.md): The gateway's receive path
- [gateway-backlog](gateway-backlog.md): A backlog of series in the gateway
- [gateway-overflow](gateway-overflow.md): Which images the gateway drops

## Receivers

- [segment-store](segment-store.md): Writer threads, preallocation and recovery
- [dropping-records](dropping-records.md): Dropping, repeating and quarantining records
- [receiver-copy-path](receiver-copy-path.md): The copy path of a receiver
- [read-path](read-path.md): `O_DIRECT` against the page cache; who gets the disk
- [congestion-control](congestion-control.md): Keeping background traffic from refusing frames

## The registry

- [registry](registry.md): One coordinator over compare-and-swap
- [relay](relay.md): The relay, and one registry client
- [sealing-and-repair](sealing-and-repair.md): Taking a dead sender's place; restoring two copies
- [replica-reconciler](replica-reconciler.md): The replica reconciler
- [finishing](finishing.md): Finishing, and reads of frames that are not reported yet
- [exclusion](exclusion.md): Excluded frames
- [packing](packing.md): Keeping etcd small
- [checkpoints](checkpoints.md): Checkpoints, and lost parts
- [etcd-launch-guard](etcd-launch-guard.md): Why etcd never votes from its own disk alone
- [etcd-versions](etcd-versions.md): Which etcd runs, and how the guard knows that it can
- [etcd-quota](etcd-quota.md): etcd's quota, and dumps of the registry

## Processing and output

- [worker-supervisor](worker-supervisor.md): Slots, renewal and claiming ahead
- [worker-prefetch](worker-prefetch.md): Keeping workers' reads off the disk
- [preemption](preemption.md): Signals to a whole job
- [external-programs](external-programs.md): CrystFEL and DIALS
- [export](export.md): NXmx and CrystFEL out
- [verified-deletion](verified-deletion.md): Verified deletion, and fenced file replacement
- [archiving](archiving.md): Archiving, release and retention of hits
- [health](health.md): One health model
- [dashboard](dashboard.md): Status and the page

## Scale and checks

- [baseline](baseline.md): The first commit that ran the main job, and its figures
- [scale](scale.md): Each bottleneck in the order met
- [ten-thousand-workers](ten-thousand-workers.md): Ten thousand workers
- [simulation](simulation.md): The deterministic simulation
- [history-checker](history-checker.md): Checking the promises on real clusters
- [mutations](mutations.md): Evidence that the checks can fail
- [faults-on-separate-machines](faults-on-separate-machines.md): Power loss, partitions and an hour of random faults
- [promise-check](promise-check.md): The promises, listed afresh and checked
- [promise-check-0.2](promise-check-0.2.md): Independent check of the promises, for 0.2.0
- [bugs-found-by-checks](bugs-found-by-checks.md): Every bug, and how it was found
- [assumptions](assumptions.md): What the code assumes about other software
- [manual-and-upgrade](manual-and-upgrade.md): The manual, and the upgrade to 0.2.0
- [code-review](code-review.md): An independent review of the changes since 0490d7a
