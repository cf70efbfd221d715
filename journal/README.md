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
- [groups](groups.md): Counts and exports for each value of a metadata key
- [image-calibration](image-calibration.md): Making modelled images compress like real ones
- [gateway](gateway.md): Stream V2 in
- [gateway-receive-path](gateway-receive-path.md): The gateway's receive path
- [gateway-backlog](gateway-backlog.md): A backlog of series in the gateway
- [gateway-connections](gateway-connections.md): Link outages, several connections, and when a missing image is final
- [gateway-overflow](gateway-overflow.md): Which images the gateway drops
- [gateway-readers](gateway-readers.md): One series through several processes and hosts

## Receivers

- [segment-store](segment-store.md): Writer threads, preallocation and recovery
- [past-the-gil](past-the-gil.md): Free-threaded receivers, and the helper process of a sender
- [host-identity](host-identity.md): Which machine, and which disk
- [dropping-records](dropping-records.md): Dropping, repeating and quarantining records
- [receiver-copy-path](receiver-copy-path.md): The copy path of a receiver
- [read-path](read-path.md): `O_DIRECT` against the page cache; who gets the disk
- [congestion-control](congestion-control.md): Keeping background traffic from refusing frames
- [scheduler](scheduler.md): Sharing a receiver among frames, repair, workers and the archive

## The registry

- [registry](registry.md): One coordinator over compare-and-swap
- [registry-layers](registry-layers.md): The order of imports inside the registry
- [relay](relay.md): The relay, and one registry client
- [sealing-and-repair](sealing-and-repair.md): Taking a dead sender's place; restoring two copies
- [replica-reconciler](replica-reconciler.md): The replica reconciler
- [finishing](finishing.md): Finishing, and reads of frames that are not reported yet
- [exclusion](exclusion.md): Excluded frames
- [stages](stages.md): Runs that process the hits of another run as they are found
- [merging](merging.md): Sums that give the same statistics in any order, and reading streams fast
- [merge-validation](merge-validation.md): The merge against known intensities, CrystFEL and DIALS, and its rate and latency
- [internal-errors](internal-errors.md): Exceptions in the state machine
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
- [result-completeness](result-completeness.md): Proving that a result is complete, and runs of hits
- [program-input](program-input.md): Invalid pixels, panels and geometry for programs
- [export](export.md): NXmx and CrystFEL out
- [verified-deletion](verified-deletion.md): Verified deletion, and fenced file replacement
- [retention](retention.md): Giving up the last copy: the order of releases, repeats, and workers without the archive
- [transfers](transfers.md): Drafts that workers write for the archive, against second copies from the sender
- [archive-rebuild](archive-rebuild.md): The archive's identity, hard links, generations, loss reports and adoption
- [archiving](archiving.md): Archiving, release and retention of hits
- [health](health.md): One health model
- [green-status](green-status.md): When status may be green: long wedges, slow reads, the forecast, and "ok" with records lost
- [dashboard](dashboard.md): Status and the page

## Scale and checks

- [baseline](baseline.md): The first commit that ran the main job, and its figures
- [scale](scale.md): Each bottleneck in the order met
- [ten-thousand-workers](ten-thousand-workers.md): Ten thousand workers
- [capacity](capacity.md): When a rate holds, and naming the limiting resource
- [simulation](simulation.md): The deterministic simulation
- [history-checker](history-checker.md): Checking the promises on real clusters
- [mutations](mutations.md): Evidence that the checks can fail
- [deterministic-tests](deterministic-tests.md): Why tests on real processes failed at random
- [faults-on-separate-machines](faults-on-separate-machines.md): Power loss, partitions and an hour of random faults
- [promise-check](promise-check.md): The promises, listed afresh and checked
- [promise-check-0.2](promise-check-0.2.md): Independent check of the promises, for 0.2.0
- [archive-weaknesses](archive-weaknesses.md): Marker conflicts, the scrub of earlier archives, and the meaning of `is_archived`
- [promise-check-0.3](promise-check-0.3.md): Independent checks of the archive's seams, of changed tests and of the new data path, for 0.3.0
- [bugs-found-by-checks](bugs-found-by-checks.md): Every bug, and how it was found
- [assumptions](assumptions.md): What the code assumes about other software
- [manual-and-upgrade](manual-and-upgrade.md): The manual, and the upgrade to 0.2.0
- [code-review](code-review.md): An independent review of the changes since 0490d7a
- [code-review-0.3](code-review-0.3.md): What could and could not be removed from the source after 0.2.0
- [rare-seeds](rare-seeds.md): What 200,000 seeds found in the rebuilt archive
- [restore-evidence](restore-evidence.md): Conflicting frames, guessed run ids and forgotten archives after a restore
