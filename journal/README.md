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
- [cost-of-correctness-fixes](cost-of-correctness-fixes.md): What the checks of 0.3.0 cost on the data path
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

## Bugs

One file for each bug: who found it, its cause, its fix and its test. The README lists those that are open.

- [absent-disk-counts-as-listed](bug-absent-disk-counts-as-listed.md): A receiver without one of its known disks counted as having listed all that it holds
- [accept-disks-forgets-failed-disk](bug-accept-disks-forgets-failed-disk.md): `accept-disks` forgot a failed disk, whose empty mount point then took frames
- [accepted-absence-hides-frames](bug-accepted-absence-hides-frames.md): After `accept-disks` without a replacement, a receiver wrote to the empty mount point
- [add-receiver-edits-role-copy](bug-add-receiver-edits-role-copy.md): `add-receiver` edited only a role's copy of the cluster file
- [added-registry-nodes-unknown](bug-added-registry-nodes-unknown.md): Running receivers never connected to added registry nodes
- [adoption-ignores-rewritten-copy](bug-adoption-ignores-rewritten-copy.md): The adoption ended without the frames of `*.h5.rewritten`
- [adoption-never-completed](bug-adoption-never-completed.md): An adoption from the archive never completed
- [adoption-undoes-confirmed-count](bug-adoption-undoes-confirmed-count.md): The adoption of a master file undid the confirmation of a frame count
- [adoption-undoes-first-finish](bug-adoption-undoes-first-finish.md): The adoption of a master file made the given count of a first finish uncertain
- [adoption-wait-reported-as-outage](bug-adoption-wait-reported-as-outage.md): A read that awaited adoption said that the registry did not answer
- [advance-exclusion-of-unstarted-partition](bug-advance-exclusion-of-unstarted-partition.md): Excluded frames of an unstarted partition were reported as late
- [archive-change-skips-adoption](bug-archive-change-skips-adoption.md): A change of `DIR` after a restore dropped released frames
- [archive-marker-without-identity](bug-archive-marker-without-identity.md): Frames were released onto the wrong file system
- [archive-unreadable-to-group](bug-archive-unreadable-to-group.md): The archiver's service file hid the archive from the group
- [archived-stage-refuses-deletion](bug-archived-stage-refuses-deletion.md): An archived stage could not be deleted after its parent
- [archiver-replaces-unfinished-wedge-copy](bug-archiver-replaces-unfinished-wedge-copy.md): An archiver replaced a wedge file that was being put back
- [archiver-resumes-in-old-copy](bug-archiver-resumes-in-old-copy.md): A paused archiver resumed in the old copy of a moved archive
- [archiver-unlinks-unfinished-copy](bug-archiver-unlinks-unfinished-copy.md): An archiver unlinked a results file that was being put back
- [blocked-attachment-file](bug-blocked-attachment-file.md): One blocked `--attach` file cost later series every attachment
- [blocked-log](bug-blocked-log.md): A blocked or closed log stopped workers, the gateway and the registry
- [buffered-frames-called-missing](bug-buffered-frames-called-missing.md): After `finish`, a live sender's buffered frames were missing, and the run was drained
- [bursts-starve-repair](bug-bursts-starve-repair.md): A sender's bursts starved repair
- [calls-after-main-thread](bug-calls-after-main-thread.md): Reads and commits failed once the main thread had ended
- [cancelled-session-counts-as-lost-sender](bug-cancelled-session-counts-as-lost-sender.md): The session of a timed-out `open_sender` counts as a crashed sender
- [caught-read-error](bug-caught-read-error.md): A caught MemoryError in a frame read committed a partial result
- [check-passes-for-stuck-run](bug-check-passes-for-stuck-run.md): `status --check` passed for runs that only an operator could end
- [check-passes-with-missing-partition](bug-check-passes-with-missing-partition.md): `status --check` passed while a partition was missing
- [claims-depose-coordinator](bug-claims-depose-coordinator.md): A burst of claims on one connection deposed the coordinator
- [close-during-finalization-hangs](bug-close-during-finalization-hangs.md): Closing a sender during the interpreter's exit blocked for ever
- [close-excludes-frames-of-successor](bug-close-excludes-frames-of-successor.md): A sender's close excluded the frames of its successor
- [close-in-handler-during-image-copy](bug-close-in-handler-during-image-copy.md): `close` in a signal handler waited for ever during `send_image`
- [close-in-handler-under-other-locks](bug-close-in-handler-under-other-locks.md): `close` in a signal handler waited for ever during `get_status` or the first `send_image`
- [close-in-signal-handler](bug-close-in-signal-handler.md): `Sender.close` in a signal handler could wait for ever
- [close-timeout-blocks-exclusion](bug-close-timeout-blocks-exclusion.md): A `close` that timed out blocked the exclusion of unsent frames
- [command-line-continuation](bug-command-line-continuation.md): A line continuation in `--command` became an argument
- [complete-while-sender-is-presumed-dead](bug-complete-while-sender-is-presumed-dead.md): A run read as complete while its sender was only presumed dead
- [concurrent-close](bug-concurrent-close.md): `close` succeeded with frames unsaved while another thread was closing
- [confirmed-count-not-rearchived](bug-confirmed-count-not-rearchived.md): A confirmed frame count did not reach the archive until the scrub
- [connect-exceeds-timeout](bug-connect-exceeds-timeout.md): `connect` waited for a name server beyond its timeout
- [continuation-angle](bug-continuation-angle.md): A continuation was exported with the angle and time of image 0
- [continuation-with-two-origins](bug-continuation-with-two-origins.md): A continuation had files with two time origins after the upgrade
- [copies-green-with-lost-archive-file](bug-copies-green-with-lost-archive-file.md): "Copies" was green while released frames were lost
- [copy-jobs-after-directory-change](bug-copy-jobs-after-directory-change.md): A run that 0.1.0 reprocessed was not archived after a change of `DIR`
- [corrupt-chunk-in-master](bug-corrupt-chunk-in-master.md): An image with a corrupt compressed block failed reads of the master file
- [corrupt-database-blocks-restart](bug-corrupt-database-blocks-restart.md): A corrupt database with the longest log kept the registry down
- [corrupt-dump-replaces-intact](bug-corrupt-dump-replaces-intact.md): A dump of a corrupt registry replaced an intact one
- [corrupt-forgotten-frame](bug-corrupt-forgotten-frame.md): One corrupt forgotten frame held an adoption for ever
- [corrupt-frame-rewrites-master](bug-corrupt-frame-rewrites-master.md): The archive's master file mapped a corrupt released frame, and was rewritten every 10 s
- [corrupt-leader-spreads](bug-corrupt-leader-spreads.md): Rejoining registry nodes copied a corrupt leader's database
- [corrupt-repeat-blocks-adoption](bug-corrupt-repeat-blocks-adoption.md): One corrupt forgotten repeat blocked the adoption of its run
- [corrupt-result-index-is-accepted](bug-corrupt-result-index-is-accepted.md): The scrub and `run delete` accepted a corrupt index of results
- [corrupt-results-file-stays-lost](bug-corrupt-results-file-stays-lost.md): A result stayed lost after a backup replaced its corrupt file without the index
- [count-omits-unreported-extent](bug-count-omits-unreported-extent.md): A derived frame count omitted frames that a sender could not report
- [crystal-counts-outside-wedge](bug-crystal-counts-outside-wedge.md): `crystal_counts` accepts a frame outside the wedge (open)
- [cursor-after-restore](bug-cursor-after-restore.md): A result iterator silently mixed two histories across a restore
- [dashboard-redirect](bug-dashboard-redirect.md): The dashboard redirected a request without its secret to the secret URL
- [dead-sender-blocks-archived-reads](bug-dead-sender-blocks-archived-reads.md): A dead sender made reads of archived hits time out without a reason
- [default-channel-mask](bug-default-channel-mask.md): The default channel got another channel's mask
- [deferral-outlasts-the-series](bug-deferral-outlasts-the-series.md): A complete series stayed unsaved for 30 s
- [deferred-start-joins-previous-series](bug-deferred-start-joins-previous-series.md): A deferred start message joined the previous series
- [delayed-drop-erases-repeat](bug-delayed-drop-erases-repeat.md): A delayed drop erased frames that were acknowledged after their release
- [delayed-endpoint](bug-delayed-endpoint.md): A series was closed while a lagging connection held a part of it
- [delayed-truncation-is-accepted](bug-delayed-truncation-is-accepted.md): A truncation long after the open was accepted (open in part)
- [delete-erases-only-copies](bug-delete-erases-only-copies.md): `run delete` erased the only copies without `--force`
- [deleted-original-fails-repeats](bug-deleted-original-fails-repeats.md): Deleting a reprocessed original failed the repeats of its open sender
- [deleted-parent-leaves-stage-open](bug-deleted-parent-leaves-stage-open.md): A stage stayed open after its parent was deleted during the series
- [deleted-part-loses-start](bug-deleted-part-loses-start.md): The deletion of a series' first part left later images without their start message
- [deletion-accepts-master-from-before-the-finish](bug-deletion-accepts-master-from-before-the-finish.md): `run delete` accepted a master file from before the finish
- [deletion-drops-last-copies](bug-deletion-drops-last-copies.md): A deletion removed the only copy of results or metadata, or left a stale master file
- [deletion-hides-unadopted-run](bug-deletion-hides-unadopted-run.md): The deletion of a later run kept an unadopted run from returning
- [deletion-trusts-lost-link](bug-deletion-trusts-lost-link.md): A run was deleted while its directory had another run's only wedge file
- [destructor-at-exit-times-out](bug-destructor-at-exit-times-out.md): A call after the last exit handler timed out
- [detector-link-outage](bug-detector-link-outage.md): An outage of the detector's link lost its queued images
- [digest-covers-unimported-copies](bug-digest-covers-unimported-copies.md): An edit of a module that nothing imported stopped a run
- [digest-misses-named-files](bug-digest-misses-named-files.md): The code digest missed files that a command names
- [digest-misses-new-files](bug-digest-misses-new-files.md): The code digest missed files that appeared, disappeared or had a space in their path
- [digest-misses-search-path](bug-digest-misses-search-path.md): The code digest missed modules on `sys.path` and `PYTHONPATH`
- [documented-signatures](bug-documented-signatures.md): The manual gave `commit` another order of parameters
- [drain-of-absent-disk](bug-drain-of-absent-disk.md): `drain` retired a receiver whose disk was not mounted
- [drained-runs-delay-outage-warning](bug-drained-runs-delay-outage-warning.md): Drained runs delayed the outage warning of a merge
- [dry-run-makes-output-an-input](bug-dry-run-makes-output-an-input.md): After a dry run, a slot takes its program's output for an input (open)
- [earlier-archive-hangs-during-read](bug-earlier-archive-hangs-during-read.md): An earlier archive that hangs during a read held a slot for ever
- [earlier-archive-without-id](bug-earlier-archive-without-id.md): A restore forgot the frames in an earlier archive of 0.2.0
- [earlier-layout-hides-crashed-partition](bug-earlier-layout-hides-crashed-partition.md): Closed partitions of an earlier layout hid a crashed one
- [edited-processor](bug-edited-processor.md): An edited processor mixed two programs' results in one run
- [empty-disk-erases-repeat](bug-empty-disk-erases-repeat.md): An empty disk made the other copy of a repeat count as stale
- [empty-member-list-ends-guard](bug-empty-member-list-ends-guard.md): An empty member list ended a registry node
- [empty-mount-points](bug-empty-mount-points.md): Receivers acknowledged frames into empty mount points
- [empty-run-takes-later-series](bug-empty-run-takes-later-series.md): A run without an image takes those of a later series (open)
- [empty-voter-omits-learner](bug-empty-voter-omits-learner.md): The registry stayed down after a power loss during a rejoin, plus one lost disk
- [end-message-ends-next-series](bug-end-message-ends-next-series.md): After a gateway restart, an end message ended the next series
- [escaped-dollar-in-command](bug-escaped-dollar-in-command.md): `--command` kept the backslash of `\$` in double quotes
- [example-marks-no-hits](bug-example-marks-no-hits.md): `--keep hits` discarded nothing with the tutorial's processor
- [exclude-gaps-of-late-partition](bug-exclude-gaps-of-late-partition.md): `exclude_gaps` excluded a partition that had not opened
- [exclusion-erases-history](bug-exclusion-erases-history.md): An exclusion erased the history of a wedge
- [expiring-leases-never-critical](bug-expiring-leases-never-critical.md): A run whose leases all expired was never critical
- [export-json-undecodable-directory](bug-export-json-undecodable-directory.md): `export frames --json` crashed for a directory whose name is not UTF-8
- [export-refuses-valid-input](bug-export-refuses-valid-input.md): An export needed huge pages, and a valid bitshuffle chunk was refused
- [failed-partition-excludes-retry](bug-failed-partition-excludes-retry.md): The failed sender of a partition excluded the frames of its retry
- [failed-partition-truncates-run](bug-failed-partition-truncates-run.md): A finish derived the frame count from a failed partition
- [failed-repeat-excludes-its-original](bug-failed-repeat-excludes-its-original.md): A failed repeat excluded its original
- [failing-run-jobs-starve-wedges](bug-failing-run-jobs-starve-wedges.md): Failing run jobs occupied every slot of the archiver
- [failure-hides-no-workers](bug-failure-hides-no-workers.md): One failure hid that a run had no workers
- [filled-gap-excluded-by-number](bug-filled-gap-excluded-by-number.md): Status did not warn about a filled gap that was excluded by number
- [finish-during-seal-excludes-nothing](bug-finish-during-seal-excludes-nothing.md): A finish during the seal of a closed sender excluded nothing
- [finish-ignores-images-in-the-encoder](bug-finish-ignores-images-in-the-encoder.md): A run drained while its sender was still compressing images
- [finish-never-takes-effect](bug-finish-never-takes-effect.md): `finish` never took effect after a paused partition had closed, or on full disks
- [finish-omits-frames](bug-finish-omits-frames.md): `finish` omitted frames without listing a gap
- [finish-omits-partition-of-nested-layout](bug-finish-omits-partition-of-nested-layout.md): A finish did not await a partition of a nested layout
- [finish-omits-unlisted-gaps](bug-finish-omits-unlisted-gaps.md): `finish` omitted trailing gaps that did not fit in a report
- [finish-outdates-the-result-index](bug-finish-outdates-the-result-index.md): `run delete` refused an intact export of results
- [finish-remedy-names-reprocessed-run](bug-finish-remedy-names-reprocessed-run.md): Status advised finishing a reprocessed run
- [finish-timeout-cuts-off-frames](bug-finish-timeout-cuts-off-frames.md): A timeout let `finish` cut off acknowledged frames
- [finished-runs-share-one-weight](bug-finished-runs-share-one-weight.md): Finished runs share one weight against open runs (open)
- [first-archiver-on-wrong-disk](bug-first-archiver-on-wrong-disk.md): The very first archiver can release frames to an empty mount point (open)
- [first-results-not-recent](bug-first-results-not-recent.md): The hit rate of the last 10 s omitted a run's first results
- [followers-skip-unreachable-records](bug-followers-skip-unreachable-records.md): A following export listed intact records as lost
- [foreign-directory-finalized](bug-foreign-directory-finalized.md): A receiver finalizes the segments of another cluster's directory (open)
- [foreign-dump](bug-foreign-dump.md): A restore accepted another cluster's dump
- [forget-during-adoption](bug-forget-during-adoption.md): `archive --forget` during an adoption left discarded frames unexcluded
- [forgotten-repeats-count-as-discarded](bug-forgotten-repeats-count-as-discarded.md): Forgotten repeats counted as discarded while their archive was unmounted
- [forgotten-run-reported-as-deleted](bug-forgotten-run-reported-as-deleted.md): Just after a restore, an open sender was told that its run was deleted
- [forked-child-blocks-finish](bug-forked-child-blocks-finish.md): The forked child of a killed sender blocked the finish
- [frames-after-an-abort-are-no-gaps](bug-frames-after-an-abort-are-no-gaps.md): Frames that failed after a sender's abort were no gaps
- [full-directory-blocks-registry-state](bug-full-directory-blocks-registry-state.md): One full directory kept the registry's state from a receiver's other directories
- [full-queue-splits-series](bug-full-queue-splits-series.md): A full queue at the detector splits a series (open)
- [gap-reasons-replaced](bug-gap-reasons-replaced.md): Status replaced the reasons of `report_gaps` with a false one
- [gaps-after-an-abort-are-dropped](bug-gaps-after-an-abort-are-dropped.md): The frame count omitted gaps that were reported after a sender's abort
- [gateway-drops-too-many](bug-gateway-drops-too-many.md): A full gateway dropped more images than necessary
- [gateway-silent-connect-and-json-text](bug-gateway-silent-connect-and-json-text.md): The gateway hid failed connections, and did not parse an image's JSON text
- [given-count-omits-paused-sender](bug-given-count-omits-paused-sender.md): A finish with a frame count stopped waiting for a paused sender
- [green-status-during-faults](bug-green-status-during-faults.md): Status was green during faults, and misleading otherwise
- [group-archives-share-names](bug-group-archives-share-names.md): The DIALS files of one group replaced those of another
- [guard-deletes-intact-log](bug-guard-deletes-intact-log.md): A guard deleted its intact log to join an older or empty quorum
- [halt-shown-as-closed-port](bug-halt-shown-as-closed-port.md): A halted registry showed only as "Connection refused"
- [hidden-errors-and-growth](bug-hidden-errors-and-growth.md): Background errors were hidden or fatal, and bookkeeping grew without limit
- [hit-rate-after-discards](bug-hit-rate-after-discards.md): The hit rate read 100% for wedges that were processed after their non-hits were discarded
- [host-name-splits-domain](bug-host-name-splits-domain.md): Two names of one host were two failure domains
- [hung-archive-without-frame-backlog](bug-hung-archive-without-frame-backlog.md): A hung archive stayed healthy for minutes if no frame was due
- [hung-disk-blocks-export](bug-hung-disk-blocks-export.md): Exports omitted readable records of a receiver with a hung read
- [hung-disk-holds-buffer-pool](bug-hung-disk-holds-buffer-pool.md): A hung disk held the buffers that a receiver's other disks needed
- [hung-disk-starves-repair](bug-hung-disk-starves-repair.md): Records on a hung disk stalled the repair of the receiver's other disks
- [hung-disk-stays-healthy](bug-hung-disk-stays-healthy.md): A hung disk stayed "Healthy", and kept its repair tasks
- [hung-earlier-archive](bug-hung-earlier-archive.md): A hung earlier archive occupied every slot of the new one
- [hung-reads-count-as-copies](bug-hung-reads-count-as-copies.md): A run stayed complete while its last copies were on a disk that answered no read
- [hung-scratch-disk](bug-hung-scratch-disk.md): A worker with a hung scratch disk renewed its lease for ever
- [hung-second-disk-stops-sender](bug-hung-second-disk-stops-sender.md): One hung disk of a receiver with two stopped an open sender
- [icon-request-fails-browser-tests](bug-icon-request-fails-browser-tests.md): A browser test failed now and then with a console error
- [idle-claims-starve-other-fingerprint](bug-idle-claims-starve-other-fingerprint.md): Expiring claims of one fingerprint starved the claims of another
- [idle-claims-starve-other-processor](bug-idle-claims-starve-other-processor.md): Expiring claims of one processor starved the claims of another
- [idle-endpoint-drops-series](bug-idle-endpoint-drops-series.md): An idle endpoint made the gateway drop whole series
- [idle-sender-exclusion-is-inherited](bug-idle-sender-exclusion-is-inherited.md): A reprocessed run inherited the exclusion of frames that an idle sender then saved
- [ignored-sigchld](bug-ignored-sigchld.md): With an inherited ignored SIGCHLD, a crashed program's output was accepted
- [import-accepts-corrupt-description](bug-import-accepts-corrupt-description.md): `run import` accepted a corrupt `RUN_run.json`
- [import-drops-settings](bug-import-drops-settings.md): `run import` dropped the gap policy and the stages
- [import-drops-uncertain-count](bug-import-drops-uncertain-count.md): An import was complete although the original may have lost its last frames
- [import-in-exit-handler](bug-import-in-exit-handler.md): A first import inside an exit handler fails (open)
- [import-of-renamed-run](bug-import-of-renamed-run.md): The import of a run that a restore had renamed dropped its attachments and exclusions
- [import-omits-file-with-corrupt-number](bug-import-omits-file-with-corrupt-number.md): A corrupt frame number made `run import` omit a whole file of 0.2.0
- [import-omits-file-with-corrupt-row](bug-import-omits-file-with-corrupt-row.md): `run import` omitted a whole file of 0.2.0 because of one corrupt row
- [import-output-deadlock](bug-import-output-deadlock.md): A worker hung at its start if its processor printed much at import
- [import-refuses-master-copy](bug-import-refuses-master-copy.md): `run import` refused a directory with a copy of its master file
- [import-silent-differences](bug-import-silent-differences.md): `run import` gave other frames or another count than the run had, and exited with 0
- [import-takes-other-run](bug-import-takes-other-run.md): `run import --name` took the frames of another run
- [inotify-limits-fail-attempts](bug-inotify-limits-fail-attempts.md): The limits of inotify failed correct attempts
- [intact-earlier-archive-called-unreadable](bug-intact-earlier-archive-called-unreadable.md): Status called an intact earlier archive unreadable
- [intact-old-files-called-damaged](bug-intact-old-files-called-damaged.md): Intact files of 0.2.0 counted as damaged
- [integer-options-are-rounded](bug-integer-options-are-rounded.md): An integer option rounded a fraction
- [interrupt-at-start-of-close](bug-interrupt-at-start-of-close.md): One interrupt at the start of `close` skipped the flush
- [interrupt-raises-runtime-error](bug-interrupt-raises-runtime-error.md): Ctrl-C during a client call could raise `RuntimeError`
- [interrupted-close](bug-interrupted-close.md): One Ctrl-C discarded the buffer without naming it, or made `close` hang
- [interrupted-open-completes-partition](bug-interrupted-open-completes-partition.md): Ctrl-C in `open_sender` completed the partition
- [interrupted-restore](bug-interrupted-restore.md): An interrupted restore left an empty registry in service
- [iterator-stops-at-loss](bug-iterator-stops-at-loss.md): An iterator stopped at one bad frame and omitted the intact ones
- [json-with-byte-order-mark](bug-json-with-byte-order-mark.md): JSON with a byte order mark was not parsed
- [keep-hits-destroys-frames](bug-keep-hits-destroys-frames.md): `--keep hits` destroyed frames that were not known to be blank
- [killed-gateway-tail](bug-killed-gateway-tail.md): A killed gateway's last images were not a gap
- [late-image-joins-next-series](bug-late-image-joins-next-series.md): After a malformed message, a late image was stored in the next series
- [late-mount-after-disk-migration](bug-late-mount-after-disk-migration.md): After a move to a drive, frames were written below its late mount
- [late-mounts-erase-repeat](bug-late-mounts-erase-repeat.md): Late mounts erased frames that were sent again
- [late-run-hides-next-series](bug-late-run-hides-next-series.md): The late run of one series hid the next series
- [late-start-message](bug-late-start-message.md): A late start message split its series
- [late-store-only](bug-late-store-only.md): A late start message did not reach continuations, and its `store_only` misses the first run (partly open)
- [later-finish-ignores-failed-partition](bug-later-finish-ignores-failed-partition.md): A later finish treated a failed partition as complete
- [layout-change-discards-closed-partitions](bug-layout-change-discards-closed-partitions.md): A sender of a new layout cancels the close of earlier ones
- [layout-change-stalls-coordinator](bug-layout-change-stalls-coordinator.md): A layout change stalled the coordinator
- [lease-names-another-run](bug-lease-names-another-run.md): A lease had the name of another run after a restore
- [lost-data-called-complete](bug-lost-data-called-complete.md): A run with lost frames was complete, as was one without any copy just after a takeover
- [lost-description](bug-lost-description.md): The loss of a run's description made its released frames unreadable
- [lost-last-frames](bug-lost-last-frames.md): Lost last frames left no gap
- [lost-stub-file-not-rewritten](bug-lost-stub-file-not-rewritten.md): A lost wedge file without hits was not written again from an export
- [lost-stubs-block-release](bug-lost-stubs-block-release.md): Hits that were sent again after the loss of the archive were never released
- [malformed-arguments](bug-malformed-arguments.md): Malformed arguments were stored, or raised the wrong errors
- [master-descriptor-limit](bug-master-descriptor-limit.md): Open: one open dataset cannot read more wedge files than the process has descriptors
- [master-takes-foreign-checksum](bug-master-takes-foreign-checksum.md): The master file took the checksum of a foreign file of 0.2.0
- [merge-counts-import-twice](bug-merge-counts-import-twice.md): `merge` counted a run and its import twice
- [merge-counts-sparse-import-twice](bug-merge-counts-sparse-import-twice.md): A run and the import of its hits were merged twice
- [merge-dials-centering](bug-merge-dials-centering.md): `merge` took DIALS crystals in I2 for C-centered
- [merge-ends-in-outage](bug-merge-ends-in-outage.md): An outage of two receivers ended `merge --follow`, and left the page with a wrong final merge
- [merge-keeps-forgotten-results](bug-merge-keeps-forgotten-results.md): `merge --follow` ended with results that a restore had forgotten
- [merge-omits-results-after-drain](bug-merge-omits-results-after-drain.md): `merge --follow` omitted the later results of a drained run
- [metadata-block-overflow](bug-metadata-block-overflow.md): A long archive path or many retired receivers made every receiver's metadata unreadable
- [mixed-metadata-text](bug-mixed-metadata-text.md): Equal metadata values had different texts in a master file
- [mtz-label-with-comment-character](bug-mtz-label-with-comment-character.md): libccp4 could not open an MTZ file with a group such as "5 ps"
- [mtz-mean-without-sigma](bug-mtz-mean-without-sigma.md): cctbx loaded no array from the MTZ file of `merge`
- [mutation-check-depends-on-a-race](bug-mutation-check-depends-on-a-race.md): The check of one mutation failed now and then
- [new-archive-omits-stub-files](bug-new-archive-omits-stub-files.md): A reprocessed run in a new archive lacked the wedge files without hits
- [newer-dump-excludes-later-frames](bug-newer-dump-excludes-later-frames.md): A newer dump erased or hid frames that were sent after the restore of an older one
- [no-dump-unreachable-frames](bug-no-dump-unreachable-frames.md): Without a dump, the loss of every registry disk made intact frames unreachable
- [nothing-integrated](bug-nothing-integrated.md): A run in which every crystal failed was "ok"
- [old-absent-disk-blocks](bug-old-absent-disk-blocks.md): A disk that had left long before blocked seals, deletions and adoption
- [old-disk-keeps-deleted-frames](bug-old-disk-keeps-deleted-frames.md): An old disk kept the frames of a deleted run
- [old-drive-hides-accepted-copy](bug-old-drive-hides-accepted-copy.md): An old drive hid its accepted copy
- [old-export-blocks-deletion](bug-old-export-blocks-deletion.md): `run delete` refused every run that 0.2.0 had exported
- [old-master-link-names](bug-old-master-link-names.md): A master file of 0.2.0 with a damaged link name passed verification
- [old-master-with-optional-fields](bug-old-master-with-optional-fields.md): An intact master file of 0.1.0 counted as damaged
- [old-repeat-blocks-archived-reads](bug-old-repeat-blocks-archived-reads.md): A restored repeat blocked later reads of archived hits
- [old-results-recent-after-drain](bug-old-results-recent-after-drain.md): The hit rate of the last 10 s covered a whole run
- [omit-damaged-prints-traceback](bug-omit-damaged-prints-traceback.md): A successful `registry restore --omit-damaged` printed a traceback
- [on-gap-excludes-deliverable-frames](bug-on-gap-excludes-deliverable-frames.md): `on_gap="exclude"` excluded frames that another sender delivered, and kept gaps that nobody would fill
- [other-cluster-file-aborts-clients](bug-other-cluster-file-aborts-clients.md): Another cluster's file ended running clients
- [other-python-syntax-hides-imports](bug-other-python-syntax-hides-imports.md): A script with the syntax of another Python hid its imports from the digest
- [outdated-backup-erases-frames](bug-outdated-backup-erases-frames.md): An outdated backup of a wedge file erased frames
- [outdated-discards](bug-outdated-discards.md): Outdated discards survived a restore and the upgrade
- [outdated-master-file](bug-outdated-master-file.md): The archive's master file stayed or became outdated
- [output-read-early](bug-output-read-early.md): A program's output was read before its end, or was truncated by a full disk
- [oversized-frame-summary](bug-oversized-frame-summary.md): A frame summary could exceed etcd's transaction size
- [padded-series-id](bug-padded-series-id.md): `{series_id:04}` named series 1 "1000"
- [parked-claims-in-one-turn](bug-parked-claims-in-one-turn.md): All parked claims were answered in one turn of the event loop
- [path-drops-large-packets](bug-path-drops-large-packets.md): No wedge completed over a path that dropped only large packets
- [paused-sender-without-count](bug-paused-sender-without-count.md): Repair takes the space of a paused sender without an expected frame count (open)
- [pools-exceed-memory-limit](bug-pools-exceed-memory-limit.md): Pools exceeded the memory of the machine or the process
- [prefetch-timeout-under-gil](bug-prefetch-timeout-under-gil.md): Every attempt failed if native code held the GIL for 30 s
- [priority-change-starves-run](bug-priority-change-starves-run.md): A lowered priority starved a run
- [put-back-file-replaces-releases](bug-put-back-file-replaces-releases.md): Putting a lost file back destroyed what had been released since
- [put-under-deleted-prefix](bug-put-under-deleted-prefix.md): One transaction that etcd refuses stopped the registry for good
- [quota-forgets-buffered-frames](bug-quota-forgets-buffered-frames.md): A full registry forgot the buffered frames of a crashed sender
- [read-only-disk-abandoned](bug-read-only-disk-abandoned.md): A read-only disk was abandoned because of its own copies
- [receiver-resource-and-name-checks](bug-receiver-resource-and-name-checks.md): Three smaller faults of a receiver
- [recovered-run-attachments](bug-recovered-run-attachments.md): A recovered run got another run's geometry
- [recovered-run-lacks-geometry](bug-recovered-run-lacks-geometry.md): A recovered run was exported without its mask and geometry
- [recovery-port-taken](bug-recovery-port-taken.md): A recovery lost its port, and blamed the database
- [recovery-reuses-epoch](bug-recovery-reuses-epoch.md): A second recovery or restore reuses an epoch
- [refused-deletion-reports-false-loss](bug-refused-deletion-reports-false-loss.md): A refused deletion made intact frames count as lost
- [refused-frames-of-returned-sender](bug-refused-frames-of-returned-sender.md): A run stayed complete after it had refused the frames of a returning sender
- [refused-transaction-retried](bug-refused-transaction-retried.md): A transaction that etcd refuses permanently was retried as an outage
- [release-drops-crashed-senders-repeat](bug-release-drops-crashed-senders-repeat.md): A release destroyed the repeats of a crashed sender
- [release-drops-unreported-repeat](bug-release-drops-unreported-repeat.md): A release destroyed acknowledged repeats of discarded frames
- [release-stops-ingest](bug-release-stops-ingest.md): Receivers filled although `archive --release` ran
- [removed-scratch-directory](bug-removed-scratch-directory.md): A worker failed every wedge after its scratch directory was removed
- [reopened-standard-output](bug-reopened-standard-output.md): A program that reopens its standard output has a truncated result accepted
- [reordered-start-splits-series](bug-reordered-start-splits-series.md): A reordered start message split a series with unique ids
- [repair-shortfall-without-second-domain](bug-repair-shortfall-without-second-domain.md): Status said that repair lacked space on nearly empty disks
- [repair-takes-last-frames-space](bug-repair-takes-last-frames-space.md): Repair on full disks left an open sender too little for its last frames
- [repair-takes-space-of-senders](bug-repair-takes-space-of-senders.md): Repair took the space that a sender's expected frames needed
- [repair-takes-space-of-unordered-sender](bug-repair-takes-space-of-unordered-sender.md): Repair takes the space of a sender that interleaves distant blocks (open)
- [repeated-deletion-of-a-partly-archived-run](bug-repeated-deletion-of-a-partly-archived-run.md): Repeating the deletion of a partly archived run removed the frames that the archive lacked
- [repeated-deletion-removes-shared-frames](bug-repeated-deletion-removes-shared-frames.md): Repeating a deletion after a restore removed the frames of a forgotten run
- [repeated-deletion-trusts-the-dump](bug-repeated-deletion-trusts-the-dump.md): A repeated deletion trusted the dump's record of a removed archive directory
- [repeated-finish-excludes-idle-sender](bug-repeated-finish-excludes-idle-sender.md): A repeated finish excluded the later frames of an idle sender
- [repeated-open-gets-sealed-session](bug-repeated-open-gets-sealed-session.md): A repeated `open_sender` returned a sender with a sealed session
- [repeated-series-ids](bug-repeated-series-ids.md): Images were stored in the next series' run
- [repeats-fill-the-sender-buffer](bug-repeats-fill-the-sender-buffer.md): Duplicates fill a sender's buffer during a registry outage
- [repeats-of-released-frames-dropped](bug-repeats-of-released-frames-dropped.md): Acknowledged repeats of released or discarded frames were dropped
- [replaced-host-and-concurrent-recovery](bug-replaced-host-and-concurrent-recovery.md): Registry hosts evicted each other, and two recoveries deadlocked
- [replaced-moved-archive-lists-no-loss](bug-replaced-moved-archive-lists-no-loss.md): Replacing an archive that had once been moved listed no frame as lost
- [replaced-registry-hosts-disconnect-receivers](bug-replaced-registry-hosts-disconnect-receivers.md): Receivers and clients kept the addresses of replaced registry hosts
- [replaced-sender-returns](bug-replaced-sender-returns.md): A run stayed complete after refusing the frames of a replaced sender
- [report-gaps-after-close](bug-report-gaps-after-close.md): `report_gaps` of a closed sender is ignored (open)
- [reported-gaps-block-repair](bug-reported-gaps-block-repair.md): Reported gaps stopped repair on nearly empty disks
- [reprocess-blocked-by-excluded-gaps](bug-reprocess-blocked-by-excluded-gaps.md): A reprocessed run blocked on gaps that the original had excluded
- [reprocess-excludes-acknowledged-gap](bug-reprocess-excludes-acknowledged-gap.md): A reprocessed run inherited the exclusion of a gap that had been filled
- [reprocess-misses-pending-exclusion](bug-reprocess-misses-pending-exclusion.md): A reprocessed run never inherited the exclusion of a pending frame
- [reprocessed-archive-needs-original](bug-reprocessed-archive-needs-original.md): A reprocessed run's archive needed the directory of its deleted original
- [reprocessed-archive-wrong-images](bug-reprocessed-archive-wrong-images.md): A reprocessed run's files had other pixels or the old geometry
- [reprocessed-placeholder](bug-reprocessed-placeholder.md): A run that reprocessed a `recovered-*` run was never archived
- [reprocessed-run-of-0-1-not-archived](bug-reprocessed-run-of-0-1-not-archived.md): A run that 0.1.0 reprocessed was never archived
- [resized-standard-output-is-refused](bug-resized-standard-output-is-refused.md): A program that only resized its standard output was refused (open in part)
- [restart-excludes-later-triggers](bug-restart-excludes-later-triggers.md): A gateway restart between two triggers excluded the rest of the series
- [restart-with-a-host-down](bug-restart-with-a-host-down.md): With one registry host down, the restart of a second stops the registry
- [restarted-gateway-wrong-run](bug-restarted-gateway-wrong-run.md): A restarted gateway stored images without their start message
- [restarted-program-counts-twice](bug-restarted-program-counts-twice.md): A program that was started again multiplied the counts of its wedge
- [restore-after-directory-change](bug-restore-after-directory-change.md): A restore soon after a change of `DIR` omitted what the old archive held
- [restore-awaits-moved-disks](bug-restore-awaits-moved-disks.md): A restore awaits disks whose replacements were accepted before the dump
- [restore-denied-released-frames](bug-restore-denied-released-frames.md): After a restore, acknowledged frames read as not saved
- [restore-discards-repeats-in-earlier-archive](bug-restore-discards-repeats-in-earlier-archive.md): A restore discarded repeats that only an earlier archive held
- [restore-fails-open-sender](bug-restore-fails-open-sender.md): A restore that forgot a run failed its open sender
- [restore-forgets-added-receivers](bug-restore-forgets-added-receivers.md): A restore forgot the receivers that were added after the dump
- [restore-forgets-earlier-archive](bug-restore-forgets-earlier-archive.md): A restore forgot the frames of an earlier archive
- [restore-forgets-final-gap](bug-restore-forgets-final-gap.md): After a restore, the finish of an archived run dropped the gap at its end
- [restore-forgets-moved-archive](bug-restore-forgets-moved-archive.md): A restore forgot the move of an earlier archive
- [restore-forgets-released-frames](bug-restore-forgets-released-frames.md): A restore made released frames unreadable
- [restore-forgets-uncertain-count](bug-restore-forgets-uncertain-count.md): A run that returned from the archive lost its uncertain frame count
- [restore-forgets-waiting-sender](bug-restore-forgets-waiting-sender.md): `finish` omitted the buffer of a sender whose session a restore had forgotten
- [restore-ignores-later-disks](bug-restore-ignores-later-disks.md): A restore ignores disks that were mounted after the dump
- [restore-omits-accept-disks](bug-restore-omits-accept-disks.md): The restore procedure omitted `receiver accept-disks`
- [restore-omits-damaged-wedge-file](bug-restore-omits-damaged-wedge-file.md): A restore omitted the frames of a damaged or absent wedge file
- [restore-reactivates-receivers](bug-restore-reactivates-receivers.md): A restore returned retired receivers to service
- [restore-rejects-replaced-archive](bug-restore-rejects-replaced-archive.md): A restore rejected an archive whose file system was replaced after the dump
- [restore-resumes-cancelled-drain](bug-restore-resumes-cancelled-drain.md): A restore resumed a cancelled drain
- [restore-reuses-membership-version](bug-restore-reuses-membership-version.md): An idle client kept an outdated list of receivers after a restore
- [restore-revived-closed-sender](bug-restore-revived-closed-sender.md): A restore revived a closed sender, which blocked the finish
- [restore-skips-damaged-description](bug-restore-skips-damaged-description.md): A restore skipped a run with a damaged `RUN_run.json`, or adopted wrong settings
- [restore-truncates-archived-results](bug-restore-truncates-archived-results.md): After a restore, the results file of a deleted run lost most of its results
- [restore-trusts-refused-mount-points](bug-restore-trusts-refused-mount-points.md): A restore took refused mount points for evidence, and reused ids
- [restored-run-reads-successor](bug-restored-run-reads-successor.md): A restored run read the frames of a later run of its name
- [restored-run-refuses-results](bug-restored-run-refuses-results.md): A deleted run that a restore brought back never completed
- [result-index-lists-unverified](bug-result-index-lists-unverified.md): A corrupt list of gaps in the index of results passed the scrub and the deletion
- [results-name-other-images](bug-results-name-other-images.md): The results of a reprocessed run named another run's images
- [retired-name-reused](bug-retired-name-reused.md): A new receiver got a retired name, and stored nothing
- [returned-file-after-indirect-loss](bug-returned-file-after-indirect-loss.md): Putting a wedge file back erased frames after three kinds of loss
- [returned-file-erases-resent-wedge](bug-returned-file-erases-resent-wedge.md): Putting back a lost wedge file erased a wedge that was sent again
- [returned-file-in-earlier-archive](bug-returned-file-in-earlier-archive.md): A file that is put back into an earlier archive hid newer frames
- [returned-results-file-stays-lost](bug-returned-results-file-stays-lost.md): Released results stayed lost after their one lost file was put back
- [returned-run-excludes-forgotten-repeats](bug-returned-run-excludes-forgotten-repeats.md): A returned run excluded forgotten repeats, and an export omitted them
- [returned-stub-file-erases-frames](bug-returned-stub-file-erases-frames.md): Putting back a wedge file without hits erased frames that were released meanwhile
- [rewritten-file-refuses-commits](bug-rewritten-file-refuses-commits.md): A file that the program rewrote on some wedges had the other commits refused
- [rewritten-parameter-file](bug-rewritten-parameter-file.md): A command that wrote a parameter file failed for ever
- [run-metadata-changed-silently](bug-run-metadata-changed-silently.md): `create_run` changed metadata that is not JSON data
- [same-code-has-two-fingerprints](bug-same-code-has-two-fingerprints.md): Workers with the same code had different fingerprints
- [sealed-repeat-counts-as-discarded](bug-sealed-repeat-counts-as-discarded.md): A repeat counted as discarded after its session had ended
- [sealed-repeat-omitted-during-restart](bug-sealed-repeat-omitted-during-restart.md): The repeat of a sealed session was omitted while no holder had an inventory
- [second-address-loses-start](bug-second-address-loses-start.md): A late image cost the next series its start message
- [second-restore-lacks-evidence](bug-second-restore-lacks-evidence.md): The restore of a dump from before two disk replacements prevents the next restore
- [second-restore-refuses-known-disk](bug-second-restore-refuses-known-disk.md): A second restore refused a disk that its dump lists
- [sender-frame-count-abandons-partition](bug-sender-frame-count-abandons-partition.md): A sender's frame count gave up an unstarted partition
- [sender-misses-interrupt](bug-sender-misses-interrupt.md): A waiting sender could miss Ctrl-C
- [sender-queue-starves-repair](bug-sender-queue-starves-repair.md): A queue on a sender's own link starved repair on idle receivers
- [shadowed-import-mixes-results](bug-shadowed-import-mixes-results.md): An edit of an imported module mixed the results of two programs
- [short-future-timeout-never-expires](bug-short-future-timeout-never-expires.md): A very short timeout of a frame's future never expired
- [short-loss-never-critical](bug-short-loss-never-critical.md): Refused frames never made health critical
- [sigcont-hides-sigterm](bug-sigcont-hides-sigterm.md): SIGCONT before SIGTERM hid the signal from a slot's trace
- [signal-handler-disables-timeout](bug-signal-handler-disables-timeout.md): A slow signal handler disabled the timeout of a frame's future
- [sigpipe-kills-sender](bug-sigpipe-kills-sender.md): A receiver's death killed the sender's program
- [silently-wrong-geometry](bug-silently-wrong-geometry.md): Wrong geometry passed without a message
- [single-copies-unreported-or-unrepaired](bug-single-copies-unreported-or-unrepaired.md): Status omitted frames with one copy, and nearly full disks repaired nothing
- [slow-etcd-renews-leases](bug-slow-etcd-renews-leases.md): A slow etcd renewed a paused worker's lease for ever
- [slow-name-server](bug-slow-name-server.md): A slow name server stopped every connection, and crashed programs at exit
- [slow-readers-hold-read-pool](bug-slow-readers-hold-read-pool.md): Four slow readers held a receiver's read pool
- [slow-verify-clears-newer-loss](bug-slow-verify-clears-newer-loss.md): A slow `verify` cleared a newer loss report
- [small-frames-block-repair](bug-small-frames-block-repair.md): An open run of small frames stopped repair on nearly empty disks
- [stack-dump-crashes-slow-test](bug-stack-dump-crashes-slow-test.md): The stack dump of a slow test crashed its process
- [stage-indexing-rate](bug-stage-indexing-rate.md): Blanks counted as hits when a parent passed whole wedges to its stage
- [staged-copy-gets-no-dry-run](bug-staged-copy-gets-no-dry-run.md): A new host gets no wedge if its local copy has the name of the original (open)
- [staged-file-locks-out-new-host](bug-staged-file-locks-out-new-host.md): A file that the program created once locked out workers on other hosts
- [stale-bytecode-under-new-digest](bug-stale-bytecode-under-new-digest.md): A worker ran old bytecode under the digest of the edited source
- [stale-copies-block-archived-reads](bug-stale-copies-block-archived-reads.md): Stale copies block reads of archived hits
- [startup-drops-valid-copy](bug-startup-drops-valid-copy.md): A starting receiver erased the valid copy of a record
- [starved-reads](bug-starved-reads.md): Reads starved beside ingest
- [status-deposes-coordinators](bug-status-deposes-coordinators.md): Status and exclusions deposed each coordinator in turn
- [status-ok-with-corrupt-member](bug-status-ok-with-corrupt-member.md): Status was ok while an etcd member's database was corrupt
- [stored-finish-keeps-partition](bug-stored-finish-keeps-partition.md): A stored `finish(frame_count)` did not give up an unstarted partition
- [stubs-wait-for-dead-receiver](bug-stubs-wait-for-dead-receiver.md): After a restore, one dead receiver blocked a run with discards for ever
- [successful-exit-blocks-finish](bug-successful-exit-blocks-finish.md): `sys.exit(0)` in a partition's `with` block blocked the finish
- [summary-omits-accept-disks](bug-summary-omits-accept-disks.md): A stalled run advised adding a receiver while receivers awaited `accept-disks`
- [surviving-programs](bug-surviving-programs.md): Programs outlived their attempt or their worker
- [swapped-start-messages](bug-swapped-start-messages.md): Two short series with the same ids swapped their start messages
- [swapped-starts-when-ids-begin-to-repeat](bug-swapped-starts-when-ids-begin-to-repeat.md): Two series swapped their start messages when their ids began to repeat
- [tail-in-next-series](bug-tail-in-next-series.md): A restarted gateway stored the last images of a series in the next series
- [takeover-ends-space-reservation](bug-takeover-ends-space-reservation.md): Repair takes the space of a sender that is paused across a takeover (open)
- [takeover-forgets-skipped-frames](bug-takeover-forgets-skipped-frames.md): A skipping sender that was paused across a takeover stopped repair
- [takeover-hides-forgotten-deletion](bug-takeover-hides-forgotten-deletion.md): A forced deletion just after a takeover removed a forgotten run's frames
- [takeover-keeps-dead-lease](bug-takeover-keeps-dead-lease.md): A takeover kept the lease of a dead worker
- [takeover-loses-exclusion](bug-takeover-loses-exclusion.md): A takeover lost the exclusion that a sender's close had asked for
- [timed-out-finish-takes-effect](bug-timed-out-finish-takes-effect.md): A finish that had timed out took effect later
- [timed-out-open-holds-partition](bug-timed-out-open-holds-partition.md): An `open_sender` that had timed out opened a session without a sender
- [timed-queue-waits](bug-timed-queue-waits.md): A signal handler disabled the timeouts of the worker's supervisor and of `shed_frames`
- [timeout-despite-progress](bug-timeout-despite-progress.md): Frames timed out on a slow link while acknowledgments kept arriving
- [tmpdir-too-long-for-sockets](bug-tmpdir-too-long-for-sockets.md): A program's `TMPDIR` was too long for Unix sockets
- [tracebacks-for-malformed-arguments](bug-tracebacks-for-malformed-arguments.md): Three malformed arguments gave a traceback
- [transform-ignores-markers-of-other-channels](bug-transform-ignores-markers-of-other-channels.md): A transform turned the invalid pixels of a second channel into photons
- [transform-refuses-large-user-data](bug-transform-refuses-large-user-data.md): `--transform` failed on every attempt for an image with large `user_data`
- [two-markers-at-first-start](bug-two-markers-at-first-start.md): Two archivers that started at once could release frames onto one host's own disk
- [unadopted-frames-called-unsaved](bug-unadopted-frames-called-unsaved.md): After a restore, frames that awaited adoption were called unsaved and could be excluded
- [unbounded-store-test](bug-unbounded-store-test.md): A store test allocated without a bound, and a late repeat undid a deletion
- [unchecked-message-headers](bug-unchecked-message-headers.md): One flipped bit in a message lost an acknowledged frame
- [unchecked-registry-records](bug-unchecked-registry-records.md): One flipped bit in one etcd database gave a wedge a second result
- [unclosed-client-crashes-at-exit](bug-unclosed-client-crashes-at-exit.md): A program that does not close its client could crash at exit
- [unfinished-run-is-healthy](bug-unfinished-run-is-healthy.md): A run with every frame but no finish read as healthy
- [unhashed-directory-and-file-lists](bug-unhashed-directory-and-file-lists.md): The digest missed `python DIRECTORY` and parameter files in two notations
- [unhashed-script-forms](bug-unhashed-script-forms.md): Three ways to name code were missing from the digest
- [unobserved-signals](bug-unobserved-signals.md): A signal that the worker did not see truncated an accepted result
- [unreadable-segment-counts-as-listed](bug-unreadable-segment-counts-as-listed.md): Segments that were unreadable at startup were invisible to seals and drains
- [unreported-repeat-counts-as-discarded](bug-unreported-repeat-counts-as-discarded.md): An acknowledged repeat of a discarded frame still counted as discarded
- [unreported-repeat-in-the-original-session](bug-unreported-repeat-in-the-original-session.md): An unreported repeat in the session of its original was discarded
- [unseekable-standard-output](bug-unseekable-standard-output.md): A program could no longer write HDF5 to its standard output
- [unsent-frames-after-early-finish](bug-unsent-frames-after-early-finish.md): A finish before the sender's close excluded no unsent frames
- [unsent-frames-of-late-sender](bug-unsent-frames-of-late-sender.md): The close of a sender that opened after the finish excludes nothing
- [unverified-hdf5-metadata](bug-unverified-hdf5-metadata.md): Damaged HDF5 metadata passed verification, or made it hang
- [upgrade-into-another-archive](bug-upgrade-into-another-archive.md): An upgrade into another archive kept symbolic links
- [upgrade-keeps-symbolic-links](bug-upgrade-keeps-symbolic-links.md): The upgrade kept the symbolic links of a run with its deleted original's name
- [used-shared-memory-removed](bug-used-shared-memory-removed.md): A worker removed a shared memory file that another process had open
- [user-directory-called-forgotten-run](bug-user-directory-called-forgotten-run.md): After a restore, status called a user's directory of links a forgotten run
- [verify-does-not-report-lost-results](bug-verify-does-not-report-lost-results.md): Status stayed complete after `verify` missed released results
- [verify-leaves-the-loss-warning](bug-verify-leaves-the-loss-warning.md): `verify` reported lost results, but never cleared the report
- [verify-reads-an-export-for-the-archive](bug-verify-reads-an-export-for-the-archive.md): An export hid a corrupt archive file from `verify`
- [warning-hides-critical-headline](bug-warning-hides-critical-headline.md): A warning hid another run's critical finding from the headline
- [wedge-file-times](bug-wedge-file-times.md): `--transform` dropped the times of images, and the manual did not say which frame a time belongs to
- [wedges-wait-for-operator](bug-wedges-wait-for-operator.md): Three kinds of wedge with saved frames wait for an operator
- [whole-run-retry-truncates-run](bug-whole-run-retry-truncates-run.md): A failed retry without a partition applied a stored finish
- [withheld-wedges-blamed-on-fingerprint](bug-withheld-wedges-blamed-on-fingerprint.md): Status blamed the workers' fingerprint for wedges that awaited the archive
- [worker-replaces-results](bug-worker-replaces-results.md): The worker credential could destroy accepted results
- [wrong-archive-loss-status](bug-wrong-archive-loss-status.md): Status missed a lost archive file, and reported intact ones as lost
- [wrong-pixel-validity](bug-wrong-pixel-validity.md): Valid pixels were masked, and invalid ones counted as photons
