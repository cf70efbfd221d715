# Design journal

Each decision has one file: the problem, the options with their numbers, and the wrong guesses. Each bug has one too:
who found it, its cause, its fix and its test. An entry describes the code of its time, so it may name commands that
no longer exist.
The current figures are in [performance](../docs/performance.md) and [scale](../docs/scale.md).

`python journal/generate_index.py` writes this index.

## Decisions

- [added-metadata](decisions/added-metadata.md): Metadata from the timing system
- [archive-limits](decisions/archive-limits.md): Four known issues of the archive and of results are limits
- [archive-rebuild](decisions/archive-rebuild.md): Rebuilding the archive: identity, files and generations
- [archiver-cost](decisions/archiver-cost.md): What the archiver costs for a byte, a wedge and a run
- [archiving](decisions/archiving.md): Archiving, release and retention of hits
- [autoscaling](decisions/autoscaling.md): Slurm jobs that follow the backlog
- [busy-is-not-dead](decisions/busy-is-not-dead.md): A busy coordinator keeps its epoch
- [capacity](decisions/capacity.md): Measuring capacity
- [checkpoints](decisions/checkpoints.md): Checkpoints, and lost parts
- [cluster-export](decisions/cluster-export.md): Exporting and purging the records of a lost registry
- [code-identity-absences](decisions/code-identity-absences.md): Files and modules that are absent for part of an attempt
- [code-identity-cost](decisions/code-identity-cost.md): The cost of code identity for each attempt
- [code-identity](decisions/code-identity.md): Code identity from what was really loaded
- [congestion-control](decisions/congestion-control.md): Keeping background traffic from refusing frames
- [contradictions-of-the-manual](decisions/contradictions-of-the-manual.md): Seventeen contradictions of the manual
- [coordinator-with-many-receivers](decisions/coordinator-with-many-receivers.md): The coordinator's load with 192 receivers and 16 senders
- [cost-of-a-stored-result](decisions/cost-of-a-stored-result.md): The cost of a result that is stored on the receivers
- [cost-of-small-frames-in-receivers](decisions/cost-of-small-frames-in-receivers.md): The cost of small frames in the receivers and the read path
- [dashboard](decisions/dashboard.md): Status and dashboard
- [declared-counts](decisions/declared-counts.md): Only a declared frame count is final
- [deterministic-tests](decisions/deterministic-tests.md): Deterministic tests on real processes
- [dropping-records](decisions/dropping-records.md): Dropping, repeating and quarantining records
- [duration-of-ci](decisions/duration-of-ci.md): The duration of CI
- [earlier-registry-records](decisions/earlier-registry-records.md): The records of an earlier registry
- [etcd-launch-guard](decisions/etcd-launch-guard.md): The etcd launch guard
- [etcd-quota](decisions/etcd-quota.md): etcd's quota, and dumps of the registry
- [etcd-upgrade-source](decisions/etcd-upgrade-source.md): The etcd release from which an upgrade starts
- [etcd-versions](decisions/etcd-versions.md): Which etcd runs, and how the guard knows that it can
- [exclusion](decisions/exclusion.md): Excluded frames
- [export](decisions/export.md): Export
- [external-programs](decisions/external-programs.md): CrystFEL and DIALS
- [finding-a-copy](decisions/finding-a-copy.md): How a reader finds a copy
- [finishing](decisions/finishing.md): Finishing, and reads of frames that are not reported yet
- [forked-export-slots](decisions/forked-export-slots.md): The processes of an export are forked from one
- [frames-that-wait-for-the-registry](decisions/frames-that-wait-for-the-registry.md): Frames that wait for the registry
- [gateway-backlog](decisions/gateway-backlog.md): A backlog of series in the gateway
- [gateway-connections](decisions/gateway-connections.md): Link outages, several connections, and when a missing image is final
- [gateway-overflow](decisions/gateway-overflow.md): Which images the gateway drops
- [gateway-readers](decisions/gateway-readers.md): One series through several processes and hosts
- [gateway-receive-path](decisions/gateway-receive-path.md): The gateway's receive path
- [gateway](decisions/gateway.md): Gateway
- [granted-frame-sets](decisions/granted-frame-sets.md): A series starts from a frame set that was granted in advance
- [green-status](decisions/green-status.md): When status may be green
- [groups](decisions/groups.md): Groups
- [health](decisions/health.md): One health model
- [history-checker](decisions/history-checker.md): The history checker
- [hit-rate-by-frame](decisions/hit-rate-by-frame.md): The page plots the hit rate by frame, and has another layout for many groups
- [host-identity](decisions/host-identity.md): Which machine, and which disk
- [image-errors](decisions/image-errors.md): An image error must fail the attempt
- [image-kernels](decisions/image-kernels.md): The bslz4 codec is LLVM IR that each process compiles
- [images](decisions/images.md): Images
- [interleaved-failure-domains](decisions/interleaved-failure-domains.md): The primaries of a run interleave the failure domains
- [internal-errors](decisions/internal-errors.md): Exceptions in the state machine
- [jungfrau-acquisitions](decisions/jungfrau-acquisitions.md): Which pieces of a JUNGFRAU's ports belong together
- [jungfrau-calibration](decisions/jungfrau-calibration.md): A JUNGFRAU's counts are int16, and a raw run is converted by attaching a calibration
- [jungfrau-conversion](decisions/jungfrau-conversion.md): One kernel converts JUNGFRAU pixels as the encoder asks for them
- [jungfrau-gateway](decisions/jungfrau-gateway.md): A JUNGFRAU's ports through readers and assemblers
- [jungfrau-limits](decisions/jungfrau-limits.md): What a JUNGFRAU's headers cannot show
- [jungfrau-matching](decisions/jungfrau-matching.md): A JUNGFRAU's pieces: join by number, mark every doubt, and keep the rest
- [jungfrau-shedding](decisions/jungfrau-shedding.md): Overloaded JUNGFRAU readers shed a prefix of each period
- [late-pieces](decisions/late-pieces.md): A sender on a busy host: repeating late pieces
- [logs-of-two-histories](decisions/logs-of-two-histories.md): The guards compare histories, not only Raft positions
- [manual-and-upgrade](decisions/manual-and-upgrade.md): The manual, and the upgrade to 0.2.0
- [master-file-guards](decisions/master-file-guards.md): Each source of the master file has a guard
- [merging](decisions/merging.md): Merging while a run is collected
- [migration](decisions/migration.md): Old archives and exports are converted once
- [mutations](decisions/mutations.md): Mutations: evidence that the checks can fail
- [native-sender](decisions/native-sender.md): Native threads in the sender
- [next-run-hand-over](decisions/next-run-hand-over.md): The gateway holds the next run's settings, and the API holds nothing
- [one-history-per-registry-id](decisions/one-history-per-registry-id.md): One registry id has one history
- [optional-frames](decisions/optional-frames.md): Gaps are made optional, and only a result excludes them
- [packing](decisions/packing.md): Packing
- [past-the-gil](decisions/past-the-gil.md): Past the GIL
- [peakfinder](decisions/peakfinder.md): The hit finder tests each peak against rays, and needs no geometry
- [pixel-checksums](decisions/pixel-checksums.md): Pixel chunks carry a checksum that HDF5 verifies
- [preemption](decisions/preemption.md): Signals to a whole job
- [probing-failed-receivers](decisions/probing-failed-receivers.md): A failed receiver is probed in the background
- [program-input](decisions/program-input.md): Pixels and geometry that programs read correctly
- [read-path](decisions/read-path.md): The read path
- [reading-without-a-cluster](decisions/reading-without-a-cluster.md): One reading interface for a cluster and an archive
- [receiver-copy-path](decisions/receiver-copy-path.md): The copy path of a receiver
- [receivers-store-the-membership](decisions/receivers-store-the-membership.md): Every receiver stores the list of all receivers
- [recorded-series-date](decisions/recorded-series-date.md): The registry records a run's series date
- [recovered-manifests](decisions/recovered-manifests.md): The manifest of `export cluster` is merged with the others
- [registry-layers](decisions/registry-layers.md): The registry's layers
- [registry-loss-on-separate-hosts](decisions/registry-loss-on-separate-hosts.md): Recovery, reset, export and purge on separate hosts
- [registry](decisions/registry.md): The registry
- [relay](decisions/relay.md): The relay, and one registry client
- [repair-rate](decisions/repair-rate.md): Repair at the spare rate
- [repair-reservation](decisions/repair-reservation.md): Repair reserves a declared amount, for a fixed time
- [replica-reconciler](decisions/replica-reconciler.md): The replica reconciler
- [restarted-voter-cannot-prove-its-disk](decisions/restarted-voter-cannot-prove-its-disk.md): A restarted voter cannot prove that its disk is current
- [restore-evidence](decisions/restore-evidence.md): What a restored registry may conclude
- [result-completeness](decisions/result-completeness.md): Proving that a result is complete
- [retention](decisions/retention.md): Giving up the last copy
- [run-descriptors](decisions/run-descriptors.md): The creator of a run stores its descriptor
- [run-labels](decisions/run-labels.md): Labels: inherited by lookup, versioned for the archive, and listed from a cache
- [run-status-fields](decisions/run-status-fields.md): `RunStatus` is grouped by topic, and stays flat
- [scheduler](decisions/scheduler.md): One scheduler for a receiver's link and disk
- [scripted-races](decisions/scripted-races.md): Scripts in place of pinned simulation seeds
- [sealing-and-repair](decisions/sealing-and-repair.md): Sealing and repair
- [segment-store](decisions/segment-store.md): The segment store
- [sender-copy-path](decisions/sender-copy-path.md): The sender's cost for each byte and each frame
- [sender-core](decisions/sender-core.md): The sender as a state machine
- [sender-flow-control](decisions/sender-flow-control.md): Slow receivers, and overload
- [series-accounting](decisions/series-accounting.md): A gateway accounts for lost series and lost settings
- [series-by-ids](decisions/series-by-ids.md): The two ids select the run
- [simulation](decisions/simulation.md): Deterministic simulation
- [slow-receiver-trials](decisions/slow-receiver-trials.md): Beside a slow receiver, the others yield in trials
- [slow-uploads](decisions/slow-uploads.md): A slow uploader costs only itself
- [small-frames](decisions/small-frames.md): Small frames
- [spurious-failovers](decisions/spurious-failovers.md): Bounding the resends to receivers that were only slow
- [stages](decisions/stages.md): Stages
- [synthetic-jungfrau](decisions/synthetic-jungfrau.md): The synthetic JUNGFRAU has known photons, and the real receiver's messages
- [transfers](decisions/transfers.md): Fewer transfers
- [undeclared-results](decisions/undeclared-results.md): When a result must declare its frames
- [unknown-is-not-zero](decisions/unknown-is-not-zero.md): A run and its stages are one thing, and an unknown figure is not zero
- [unreachable-wedges](decisions/unreachable-wedges.md): Wedges with unreachable frames are not granted
- [verified-deletion](decisions/verified-deletion.md): Verified deletion, and fenced file replacement
- [wedge-cost-in-the-registry](decisions/wedge-cost-in-the-registry.md): The cost of a wedge in the registry
- [wedge-cost-on-the-worker](decisions/wedge-cost-on-the-worker.md): The cost of a wedge on the worker
- [wedge-file-cost](decisions/wedge-file-cost.md): A wedge file checks its images without decoding them
- [why-the-known-issues-grew](decisions/why-the-known-issues-grew.md): Why the known issues grew from 35 to 66, and what removed them
- [work-follows-changes](decisions/work-follows-changes.md): The coordinator's work follows what has changed
- [worker-prefetch](decisions/worker-prefetch.md): Keeping workers' reads off the disk
- [worker-supervisor](decisions/worker-supervisor.md): The worker supervisor
- [write-once-archive](decisions/write-once-archive.md): Archive files are written once
- [write-only-result-pipe](decisions/write-only-result-pipe.md): The standard output is a write-only pipe
- [write-path](decisions/write-path.md): The write path

## Measurements

- [archive-weaknesses](measurements/archive-weaknesses.md): The weaknesses that the check of 0.3.0 left
- [assumptions](measurements/assumptions.md): Assumptions about other software
- [autoscaling-on-slurm](measurements/autoscaling-on-slurm.md): The autoscaler against a real Slurm
- [baseline](measurements/baseline.md): Baseline
- [bugs-found-by-checks](measurements/bugs-found-by-checks.md): Bugs found by checks
- [code-review-0.3](measurements/code-review-0.3.md): An independent review of the size of the source after 0.2.0
- [code-review](measurements/code-review.md): An independent review of the changes since 0490d7a
- [cost-of-correctness-fixes](measurements/cost-of-correctness-fixes.md): What the checks of 0.3.0 cost on the data path
- [cost-of-recorded-facts](measurements/cost-of-recorded-facts.md): What the redesign of 0.4.0 costs the main job
- [earlier-versions](measurements/earlier-versions.md): The present code beside earlier versions
- [export-profile](measurements/export-profile.md): Where the archive of many gaps, and of small frames, spends its time
- [faults-on-separate-machines](measurements/faults-on-separate-machines.md): Faults on separate machines
- [final-promise-check](measurements/final-promise-check.md): The final promise check found no broken promise in four histories with 150 joining workers
- [high-frame-rate-hosts](measurements/high-frame-rate-hosts.md): A high frame rate on separate hosts
- [image-calibration](measurements/image-calibration.md): Calibrating the image model
- [jungfrau-hosts](measurements/jungfrau-hosts.md): A JUNGFRAU on separate hosts
- [jungfrau-rate](measurements/jungfrau-rate.md): A JUNGFRAU 4M from its streams to hits, on one VM
- [main-job-on-busy-hosts](measurements/main-job-on-busy-hosts.md): The main job on busy hosts
- [main-job-repeated](measurements/main-job-repeated.md): The main job, repeated
- [main-job](measurements/main-job.md): Where the time goes in the main job
- [merge-validation](measurements/merge-validation.md): Checking the merge against known intensities, CrystFEL and DIALS
- [promise-check-0.2](measurements/promise-check-0.2.md): Independent check of the promises, for 0.2.0
- [promise-check-0.3](measurements/promise-check-0.3.md): Independent check of the archive and the promises, for 0.3.0
- [promise-check](measurements/promise-check.md): Independent check of the promises
- [rare-seeds](measurements/rare-seeds.md): Rare simulation seeds
- [real-sls-receiver](measurements/real-sls-receiver.md): The gateway behind the real slsReceiver
- [rsync-backups](measurements/rsync-backups.md): Backups with real rsync
- [scale](measurements/scale.md): Scale
- [shift-with-disk-errors](measurements/shift-with-disk-errors.md): A shift with `--keep hits --release`, disk errors and kills
- [six-receivers](measurements/six-receivers.md): Six receivers on their own hosts
- [small-frames-after-the-failover-changes](measurements/small-frames-after-the-failover-changes.md): Small frames seemed 7% slower to send, and a kill three times slower
- [sweep-after-the-redesign](measurements/sweep-after-the-redesign.md): The long sweep after the redesign
- [tail-latency](measurements/tail-latency.md): The slowest 1% of wedges, through failures and a storm of workers
- [tcp-tuning](measurements/tcp-tuning.md): From 5 to 10 GB/s without a disk
- [ten-thousand-workers](measurements/ten-thousand-workers.md): Ten thousand workers

## Bugs: archive

- [archive-marker-without-identity](bugs/archive/archive-marker-without-identity.md): Frames were released onto the wrong file system
- [archive-unreadable-to-group](bugs/archive/archive-unreadable-to-group.md): The archiver's service file hid the archive from the group
- [archived-stage-refuses-deletion](bugs/archive/archived-stage-refuses-deletion.md): An archived stage could not be deleted after its parent
- [archiver-replaces-unfinished-wedge-copy](bugs/archive/archiver-replaces-unfinished-wedge-copy.md): An archiver replaced a wedge file that was being put back
- [archiver-resumes-in-old-copy](bugs/archive/archiver-resumes-in-old-copy.md): A paused archiver resumed in the old copy of a moved archive
- [archiver-unlinks-unfinished-copy](bugs/archive/archiver-unlinks-unfinished-copy.md): An archiver unlinked a results file that was being put back
- [background-checks-stopped](bugs/archive/background-checks-stopped.md): A hung probe, or one run's error, ended a background check
- [checks-skip-the-own-directory](bugs/archive/checks-skip-the-own-directory.md): `run delete` and `verify` passed without reading the run's own directory
- [confirmed-count-not-rearchived](bugs/archive/confirmed-count-not-rearchived.md): A confirmed frame count did not reach the archive until the scrub
- [copies-green-with-lost-archive-file](bugs/archive/copies-green-with-lost-archive-file.md): "Copies" was green while released frames were lost
- [copy-at-the-same-path](bugs/archive/copy-at-the-same-path.md): Archivers wrote to two copies of one archive
- [copy-jobs-after-directory-change](bugs/archive/copy-jobs-after-directory-change.md): A run that 0.1.0 reprocessed was not archived after a change of `DIR`
- [corrupt-chunk-in-master](bugs/archive/corrupt-chunk-in-master.md): An image with a corrupt compressed block failed reads of the master file
- [corrupt-frame-rewrites-master](bugs/archive/corrupt-frame-rewrites-master.md): The archive's master file mapped a corrupt released frame, and was rewritten every 10 s
- [corrupt-result-index-is-accepted](bugs/archive/corrupt-result-index-is-accepted.md): The scrub and `run delete` accepted a corrupt index of results
- [corrupt-results-file-stays-lost](bugs/archive/corrupt-results-file-stays-lost.md): A result stayed lost after a backup replaced its corrupt file without the index
- [dead-sender-blocks-archived-reads](bugs/archive/dead-sender-blocks-archived-reads.md): A dead sender made reads of archived hits time out without a reason
- [delete-erases-only-copies](bugs/archive/delete-erases-only-copies.md): `run delete` erased the only copies without `--force`
- [deleted-original-fails-repeats](bugs/archive/deleted-original-fails-repeats.md): Deleting a reprocessed original failed the repeats of its open sender
- [deleted-parent-leaves-stage-open](bugs/archive/deleted-parent-leaves-stage-open.md): A stage stayed open after its parent was deleted during the series
- [deleted-stage-kept-an-old-label](bugs/archive/deleted-stage-kept-an-old-label.md): A corrected label did not reach the directory of a deleted stage
- [deletion-accepted-an-outdated-manifest](bugs/archive/deletion-accepted-an-outdated-manifest.md): `run delete` lost a label or a frame count that the files lacked
- [deletion-accepted-other-directories](bugs/archive/deletion-accepted-other-directories.md): `run delete` and `verify` accepted files that were not the run's, or would not stay
- [deletion-accepts-damaged-own-objects](bugs/archive/deletion-accepts-damaged-own-objects.md): `run delete` accepted an archive directory with a damaged attachment or result
- [deletion-accepts-master-from-before-the-finish](bugs/archive/deletion-accepts-master-from-before-the-finish.md): `run delete` accepted a master file from before the finish
- [deletion-accepts-outdated-stage](bugs/archive/deletion-accepts-outdated-stage.md): `run delete` accepted a stage whose only directory lacked its exclusions
- [deletion-changed-other-runs](bugs/archive/deletion-changed-other-runs.md): A deletion changed the labels and the optional gaps of other runs
- [deletion-dropped-a-quarantined-repeat](bugs/archive/deletion-dropped-a-quarantined-repeat.md): `run delete` removed acknowledged repeats that were quarantined
- [deletion-drops-last-copies](bugs/archive/deletion-drops-last-copies.md): A deletion removed the only copy of results or metadata, or left a stale master file
- [deletion-skips-added-metadata](bugs/archive/deletion-skips-added-metadata.md): `run delete` did not read back the added metadata of a run with a stage
- [deletion-trusts-lost-link](bugs/archive/deletion-trusts-lost-link.md): A run was deleted while its directory had another run's only wedge file
- [earlier-archive-hangs-during-read](bugs/archive/earlier-archive-hangs-during-read.md): An earlier archive that hangs during a read held a slot for ever
- [earlier-archive-without-id](bugs/archive/earlier-archive-without-id.md): A restore forgot the frames in an earlier archive of 0.2.0
- [empty-mount-point-was-green](bugs/archive/empty-mount-point-was-green.md): Status was ok while frames were released into an empty mount point
- [exclusion-reason-permitted-a-discard](bugs/archive/exclusion-reason-permitted-a-discard.md): The text of an exclusion's reason permitted a discard
- [export-json-undecodable-directory](bugs/archive/export-json-undecodable-directory.md): `export frames --json` crashed for a directory whose name is not UTF-8
- [export-refuses-valid-input](bugs/archive/export-refuses-valid-input.md): An export needed huge pages, and a valid bitshuffle chunk was refused
- [failing-run-stopped-all-releases](bugs/archive/failing-run-stopped-all-releases.md): One run that could not be archived stopped every release
- [finish-outdates-the-result-index](bugs/archive/finish-outdates-the-result-index.md): `run delete` refused an intact export of results
- [first-archiver-on-wrong-disk](bugs/archive/first-archiver-on-wrong-disk.md): The very first archiver can release frames to an empty mount point
- [group-archives-share-names](bugs/archive/group-archives-share-names.md): The DIALS files of one group replaced those of another
- [group-export-replaced-its-own-source](bugs/archive/group-export-replaced-its-own-source.md): `export results --archive --group` overwrote the last copy of the results
- [growing-archive-reports-loss](bugs/archive/growing-archive-reports-loss.md): A healthy, growing archive reported lost frames
- [guard-deletes-intact-log](bugs/archive/guard-deletes-intact-log.md): A guard deleted its intact log to join an older or empty quorum
- [hit-rate-after-discards](bugs/archive/hit-rate-after-discards.md): The hit rate read 100% for wedges that were processed after their non-hits were discarded
- [hung-archive-without-frame-backlog](bugs/archive/hung-archive-without-frame-backlog.md): A hung archive stayed healthy for minutes if no frame was due
- [hung-disk-blocks-export](bugs/archive/hung-disk-blocks-export.md): Exports omitted readable records of a receiver with a hung read
- [hung-earlier-archive](bugs/archive/hung-earlier-archive.md): A hung earlier archive occupied every slot of the new one
- [import-drops-settings](bugs/archive/import-drops-settings.md): `run import` dropped the gap policy and the stages
- [import-drops-uncertain-count](bugs/archive/import-drops-uncertain-count.md): An import was complete although the original may have lost its last frames
- [import-forgot-discards](bugs/archive/import-forgot-discards.md): The import of an archive of hits had a hit rate of 100%
- [import-in-exit-handler](bugs/archive/import-in-exit-handler.md): A first import inside an exit handler failed
- [import-of-renamed-run](bugs/archive/import-of-renamed-run.md): The import of a run that a restore had renamed dropped its attachments and exclusions
- [import-omits-file-with-corrupt-number](bugs/archive/import-omits-file-with-corrupt-number.md): A corrupt frame number made `run import` omit a whole file of 0.2.0
- [import-omits-file-with-corrupt-row](bugs/archive/import-omits-file-with-corrupt-row.md): `run import` omitted a whole file of 0.2.0 because of one corrupt row
- [import-omits-values-of-a-stage](bugs/archive/import-omits-values-of-a-stage.md): `run import` omitted added metadata that only a stage's directory had
- [import-refuses-master-copy](bugs/archive/import-refuses-master-copy.md): `run import` refused a directory with a copy of its master file
- [import-silent-differences](bugs/archive/import-silent-differences.md): `run import` gave other frames or another count than the run had, and exited with 0
- [import-takes-other-run](bugs/archive/import-takes-other-run.md): `run import --name` took the frames of another run
- [intact-earlier-archive-called-unreadable](bugs/archive/intact-earlier-archive-called-unreadable.md): Status called an intact earlier archive unreadable
- [intact-old-files-called-damaged](bugs/archive/intact-old-files-called-damaged.md): Intact files of 0.2.0 counted as damaged
- [job-writes-after-deletion](bugs/archive/job-writes-after-deletion.md): An archiver still wrote into a run's directory after `run delete` had returned
- [keep-hits-destroys-frames](bugs/archive/keep-hits-destroys-frames.md): `--keep hits` destroyed frames that were not known to be blank
- [keep-policy-changed-after-takeover](bugs/archive/keep-policy-changed-after-takeover.md): A refused `--keep hits` archiver was accepted after a takeover
- [layout-change-discards-closed-partitions](bugs/archive/layout-change-discards-closed-partitions.md): A sender of a new layout cancels the close of earlier ones
- [lost-stub-file-not-rewritten](bugs/archive/lost-stub-file-not-rewritten.md): A lost wedge file without hits was not written again from an export
- [lost-stubs-block-release](bugs/archive/lost-stubs-block-release.md): Hits that were sent again after the loss of the archive were never released
- [master-takes-foreign-checksum](bugs/archive/master-takes-foreign-checksum.md): The master file took the checksum of a foreign file of 0.2.0
- [migrate-expects-attachments-of-an-earlier-archive](bugs/archive/migrate-expects-attachments-of-an-earlier-archive.md): `migrate` called an intact archive damaged if an attachment was in an earlier archive
- [migrate-hid-damage](bugs/archive/migrate-hid-damage.md): `migrate` exited with 0 on a damaged directory, and readers took an outdated manifest
- [migrate-misses-absent-stubs](bugs/archive/migrate-misses-absent-stubs.md): `migrate` does not miss a file that held only the metadata of discarded frames
- [mount-point-with-a-file](bugs/archive/mount-point-with-a-file.md): Frames were released below a mount point that held a file, with the health ok
- [new-archive-omits-stub-files](bugs/archive/new-archive-omits-stub-files.md): A reprocessed run in a new archive lacked the wedge files without hits
- [old-disk-keeps-deleted-frames](bugs/archive/old-disk-keeps-deleted-frames.md): An old disk kept the frames of a deleted run
- [old-export-blocks-deletion](bugs/archive/old-export-blocks-deletion.md): `run delete` refused every run that 0.2.0 had exported
- [old-master-link-names](bugs/archive/old-master-link-names.md): A master file of 0.2.0 with a damaged link name passed verification
- [old-master-with-optional-fields](bugs/archive/old-master-with-optional-fields.md): An intact master file of 0.1.0 counted as damaged
- [old-repeat-blocks-archived-reads](bugs/archive/old-repeat-blocks-archived-reads.md): A restored repeat blocked later reads of archived hits
- [older-copy-outranked-an-export](bugs/archive/older-copy-outranked-an-export.md): An old copy of a run outranked its newer export
- [one-read-error-repeats-a-whole-job](bugs/archive/one-read-error-repeats-a-whole-job.md): Frequent transient read errors stopped the archive, and the receivers refused frames
- [open-archive-kept-a-deleted-run](bugs/archive/open-archive-kept-a-deleted-run.md): An open archive returned a deleted run after its name was used again
- [open-archive-omits-nested-runs](bugs/archive/open-archive-omits-nested-runs.md): `open_archive` omitted some directories of runs without a warning
- [open-archive-skipped-directories](bugs/archive/open-archive-skipped-directories.md): A listing of copies skipped two kinds of directory
- [outdated-backup-erases-frames](bugs/archive/outdated-backup-erases-frames.md): An outdated backup of a wedge file erased frames
- [outdated-discards](bugs/archive/outdated-discards.md): Outdated discards survived a restore and the upgrade
- [outdated-master-file](bugs/archive/outdated-master-file.md): The archive's master file stayed or became outdated
- [put-back-file-replaces-releases](bugs/archive/put-back-file-replaces-releases.md): Putting a lost file back destroyed what had been released since
- [put-under-deleted-prefix](bugs/archive/put-under-deleted-prefix.md): One transaction that etcd refuses stopped the registry for good
- [read-errors-were-final](bugs/archive/read-errors-were-final.md): A read error stopped a run's jobs, or masked its frames, for good
- [readers-omit-doubts-of-a-gateway](bugs/archive/readers-omit-doubts-of-a-gateway.md): `merge` and the frame table omitted "Settings lost" and "Fewer frames than armed"
- [refused-deletion-reports-false-loss](bugs/archive/refused-deletion-reports-false-loss.md): A refused deletion made intact frames count as lost
- [refused-frames-of-returned-sender](bugs/archive/refused-frames-of-returned-sender.md): A run stayed complete after it had refused the frames of a returning sender
- [release-drops-crashed-senders-repeat](bugs/archive/release-drops-crashed-senders-repeat.md): A release destroyed the repeats of a crashed sender
- [release-drops-unreported-repeat](bugs/archive/release-drops-unreported-repeat.md): A release destroyed acknowledged repeats of discarded frames
- [release-stops-ingest](bugs/archive/release-stops-ingest.md): Receivers filled although `archive --release` ran
- [repacked-results-count-as-declared](bugs/archive/repacked-results-count-as-declared.md): `--keep hits` trusted results of 0.4.1 that 0.4.2 or 0.4.3 had packed
- [repaired-manifest-counted-as-damaged](bugs/archive/repaired-manifest-counted-as-damaged.md): A manifest that the scrub had written again still counted as damaged
- [repeats-of-released-frames-dropped](bugs/archive/repeats-of-released-frames-dropped.md): Acknowledged repeats of released or discarded frames were dropped
- [replaced-moved-archive-lists-no-loss](bugs/archive/replaced-moved-archive-lists-no-loss.md): Replacing an archive that had once been moved listed no frame as lost
- [reprocess-inherited-discards](bugs/archive/reprocess-inherited-discards.md): A reprocessed run omitted discarded frames that had been sent again
- [reprocessed-archive-needs-original](bugs/archive/reprocessed-archive-needs-original.md): A reprocessed run's archive needed the directory of its deleted original
- [reprocessed-archive-wrong-images](bugs/archive/reprocessed-archive-wrong-images.md): A reprocessed run's files had other pixels or the old geometry
- [reprocessed-run-of-0-1-not-archived](bugs/archive/reprocessed-run-of-0-1-not-archived.md): A run that 0.1.0 reprocessed was never archived
- [result-index-lists-unverified](bugs/archive/result-index-lists-unverified.md): A corrupt list of gaps in the index of results passed the scrub and the deletion
- [results-name-other-images](bugs/archive/results-name-other-images.md): The results of a reprocessed run named another run's images
- [returned-file-after-indirect-loss](bugs/archive/returned-file-after-indirect-loss.md): Putting a wedge file back erased frames after three kinds of loss
- [returned-file-erases-resent-wedge](bugs/archive/returned-file-erases-resent-wedge.md): Putting back a lost wedge file erased a wedge that was sent again
- [returned-file-in-earlier-archive](bugs/archive/returned-file-in-earlier-archive.md): A file that is put back into an earlier archive hid newer frames
- [returned-results-file-stays-lost](bugs/archive/returned-results-file-stays-lost.md): Released results stayed lost after their one lost file was put back
- [returned-stub-file-erases-frames](bugs/archive/returned-stub-file-erases-frames.md): Putting back a wedge file without hits erased frames that were released meanwhile
- [sealed-repeat-counts-as-discarded](bugs/archive/sealed-repeat-counts-as-discarded.md): A repeat counted as discarded after its session had ended
- [second-backup-replaces-the-first](bugs/archive/second-backup-replaces-the-first.md): A second backup can replace what the first has brought back
- [second-slot-removes-calibration](bugs/archive/second-slot-removes-calibration.md): A second archiver slot removed an intact calibration for a moment
- [slow-verify-clears-newer-loss](bugs/archive/slow-verify-clears-newer-loss.md): A slow `verify` cleared a newer loss report
- [stale-copies-block-archived-reads](bugs/archive/stale-copies-block-archived-reads.md): Stale copies block reads of archived hits
- [stubs-wait-for-dead-receiver](bugs/archive/stubs-wait-for-dead-receiver.md): After a restore, one dead receiver blocked a run with discards for ever
- [tiny-wedges-released-first](bugs/archive/tiny-wedges-released-first.md): The tiny wedges of short runs kept the slots from freeing space
- [two-unexplained-refusals](bugs/archive/two-unexplained-refusals.md): A refused deletion and refused drafts, which a soak test of 0.3.3 left unexplained
- [two-upgrades-block-deletion](bugs/archive/two-upgrades-block-deletion.md): After upgrades from 0.4.1 over 0.4.3, an archived run could not be deleted
- [unclassified-frame-counted-as-a-hit](bugs/archive/unclassified-frame-counted-as-a-hit.md): One unclassified frame got a run without hits discarded
- [unconfirmed-discard-blocks-deletion](bugs/archive/unconfirmed-discard-blocks-deletion.md): A discard that no result confirmed any more blocked the run's deletion for good
- [unexamined-frames-discarded](bugs/archive/unexamined-frames-discarded.md): Frames that no processor had examined were discarded
- [unmounted-archive-counted-as-confirmed](bugs/archive/unmounted-archive-counted-as-confirmed.md): A brief unmount ended the warning that an archive may be unmounted
- [unreported-repeat-counts-as-discarded](bugs/archive/unreported-repeat-counts-as-discarded.md): An acknowledged repeat of a discarded frame still counted as discarded
- [unverified-hdf5-metadata](bugs/archive/unverified-hdf5-metadata.md): Damaged HDF5 metadata passed verification, or made it hang
- [upgrade-into-another-archive](bugs/archive/upgrade-into-another-archive.md): An upgrade into another archive kept symbolic links
- [upgrade-keeps-symbolic-links](bugs/archive/upgrade-keeps-symbolic-links.md): The upgrade kept the symbolic links of a run with its deleted original's name
- [upgrade-trusts-undeclared-results](bugs/archive/upgrade-trusts-undeclared-results.md): After an upgrade, `--keep hits` destroyed frames on results that declare none
- [verify-does-not-report-lost-results](bugs/archive/verify-does-not-report-lost-results.md): Status stayed complete after `verify` missed released results
- [verify-leaves-the-loss-warning](bugs/archive/verify-leaves-the-loss-warning.md): `verify` reported lost results, but never cleared the report
- [verify-reads-an-export-for-the-archive](bugs/archive/verify-reads-an-export-for-the-archive.md): An export hid a corrupt archive file from `verify`
- [wedge-file-times](bugs/archive/wedge-file-times.md): `--transform` dropped the times of images, and the manual did not say which frame a time belongs to
- [write-error-published-a-wrong-master](bugs/archive/write-error-published-a-wrong-master.md): One failed write gave a wrong master file with a valid checksum
- [wrong-archive-loss-status](bugs/archive/wrong-archive-loss-status.md): Status missed a lost archive file, and reported intact ones as lost

## Bugs: clients

- [bluesky-labels-and-waits](bugs/clients/bluesky-labels-and-waits.md): The Bluesky device labelled runs with offsets, and withdrew settings in transit
- [bluesky-prepare-fails-the-plan](bugs/clients/bluesky-prepare-fails-the-plan.md): The Bluesky device failed plans that it should have continued
- [bursts-cause-resends](bugs/clients/bursts-cause-resends.md): Bursts of uneven frames caused resends without a fault
- [calls-after-main-thread](bugs/clients/calls-after-main-thread.md): Reads and commits failed once the main thread had ended
- [close-during-finalization-hangs](bugs/clients/close-during-finalization-hangs.md): Closing a sender during the interpreter's exit blocked for ever
- [close-in-handler-during-image-copy](bugs/clients/close-in-handler-during-image-copy.md): `close` in a signal handler waited for ever during `send_image`
- [close-in-handler-under-future-locks](bugs/clients/close-in-handler-under-future-locks.md): `close` in a signal handler waited for ever if the handler had interrupted a method of a future
- [close-in-handler-under-other-locks](bugs/clients/close-in-handler-under-other-locks.md): `close` in a signal handler waited for ever during `get_status` or the first `send_image`
- [close-in-signal-handler](bugs/clients/close-in-signal-handler.md): `Sender.close` in a signal handler could wait for ever
- [concurrent-close](bugs/clients/concurrent-close.md): `close` succeeded with frames unsaved while another thread was closing
- [connect-exceeds-timeout](bugs/clients/connect-exceeds-timeout.md): `connect` waited for a name server beyond its timeout
- [corrupt-upload-is-final](bugs/clients/corrupt-upload-is-final.md): One corrupted packet failed a commit or `create_run`
- [csv-lines-that-may-be-rows](bugs/clients/csv-lines-that-may-be-rows.md): Five timing files were stored wrongly
- [csv-row-equal-to-header](bugs/clients/csv-row-equal-to-header.md): A row of a timing file that equalled the header was skipped
- [csv-skipped-lines-and-blank-cells](bugs/clients/csv-skipped-lines-and-blank-cells.md): A timing file's blank cell, comment or second header shifted its values
- [csv-trailing-comment](bugs/clients/csv-trailing-comment.md): A comment at the end of a row was stored as part of a text
- [default-channel-mask](bugs/clients/default-channel-mask.md): The default channel got another channel's mask
- [destructor-at-exit-times-out](bugs/clients/destructor-at-exit-times-out.md): A call after the last exit handler timed out
- [documented-signatures](bugs/clients/documented-signatures.md): The manual gave `commit` another order of parameters
- [exist-ok-fails-after-stage-deletion](bugs/clients/exist-ok-fails-after-stage-deletion.md): `create_run(exist_ok=True)` failed after a stage was deleted
- [fetches-stayed-slow-after-a-loss](bugs/clients/fetches-stayed-slow-after-a-loss.md): Fetches stayed slow after the loss of a failure domain
- [following-merge-keeps-older-copy](bugs/clients/following-merge-keeps-older-copy.md): `merge --follow --archive` kept reading an older copy of a run
- [fork-during-first-send](bugs/clients/fork-during-first-send.md): A child that was forked during another thread's first `send_image` hung
- [frame-table-differs-from-groups](bugs/clients/frame-table-differs-from-groups.md): The frame table and the groups disagreed about a frame's value
- [frame-table-dropped-result-values](bugs/clients/frame-table-dropped-result-values.md): The frame table dropped a result's values without a warning
- [halt-shown-as-closed-port](bugs/clients/halt-shown-as-closed-port.md): A halted registry showed only as "Connection refused"
- [hung-second-disk-stops-sender](bugs/clients/hung-second-disk-stops-sender.md): One hung disk of a receiver with two stopped an open sender
- [integer-options-are-rounded](bugs/clients/integer-options-are-rounded.md): An integer option rounded a fraction
- [interrupt-raises-runtime-error](bugs/clients/interrupt-raises-runtime-error.md): Ctrl-C during a client call could raise `RuntimeError`
- [interrupted-close](bugs/clients/interrupted-close.md): One Ctrl-C discarded the buffer without naming it, or made `close` hang
- [iterator-stops-at-loss](bugs/clients/iterator-stops-at-loss.md): An iterator stopped at one bad frame and omitted the intact ones
- [json-with-byte-order-mark](bugs/clients/json-with-byte-order-mark.md): JSON with a byte order mark was not parsed
- [malformed-arguments](bugs/clients/malformed-arguments.md): Malformed arguments were stored, or raised the wrong errors
- [merge-omits-mixed-code-of-parent](bugs/clients/merge-omits-mixed-code-of-parent.md): `merge` of a stage did not warn that its parent had mixed code
- [metadata-block-overflow](bugs/clients/metadata-block-overflow.md): A long archive path or many retired receivers made every receiver's metadata unreadable
- [metadata-values-change](bugs/clients/metadata-values-change.md): Metadata lost its unit, or had two group names
- [mixed-metadata-text](bugs/clients/mixed-metadata-text.md): Equal metadata values had different texts in a master file
- [nan-masks-a-wedge](bugs/clients/nan-masks-a-wedge.md): One NaN in a result masked its whole wedge in the frame table
- [open-archive-omits-runs](bugs/clients/open-archive-omits-runs.md): `open_archive` omitted a nested archive, and failed for a run named like a manifest directory
- [oversize-frame-blocks-retries](bugs/clients/oversize-frame-blocks-retries.md): One frame that fitted on no disk blocked the smaller ones
- [pools-exceed-memory-limit](bugs/clients/pools-exceed-memory-limit.md): Pools exceeded the memory of the machine or the process
- [preempted-thread-stalls-send-image](bugs/clients/preempted-thread-stalls-send-image.md): One preempted thread stalled `send_image`
- [read-error-counts-as-final-loss](bugs/clients/read-error-counts-as-final-loss.md): A passing read error counted as a final loss
- [read-of-added-metadata-after-a-takeover](bugs/clients/read-of-added-metadata-after-a-takeover.md): A read of added metadata failed if the registry learned of a loss only after the listing
- [read-waits-for-each-receiver-of-a-dead-domain](bugs/clients/read-waits-for-each-receiver-of-a-dead-domain.md): A read waited for each receiver of a dead failure domain in turn
- [repair-takes-space-of-senders](bugs/clients/repair-takes-space-of-senders.md): Repair took the space that a sender's expected frames needed
- [repair-takes-space-of-unordered-sender](bugs/clients/repair-takes-space-of-unordered-sender.md): Repair takes the space of a sender that interleaves distant blocks
- [repeats-fill-the-sender-buffer](bugs/clients/repeats-fill-the-sender-buffer.md): Duplicates fill a sender's buffer during a registry outage
- [replaced-sender-returns](bugs/clients/replaced-sender-returns.md): A run stayed complete after refusing the frames of a replaced sender
- [reprocess-restores-excluded-frames](bugs/clients/reprocess-restores-excluded-frames.md): `run reprocess` took back the frames that an operator had excluded
- [resends-to-slow-receivers](bugs/clients/resends-to-slow-receivers.md): Senders resent a tenth of their bytes to receivers that were only slow
- [reservation-expires-during-stage-uploads](bugs/clients/reservation-expires-during-stage-uploads.md): A run's reservation expired while the attachments of its stages were stored
- [retries-keep-a-stale-membership](bugs/clients/retries-keep-a-stale-membership.md): A client that retried a write never learned of new receivers
- [run-metadata-changed-silently](bugs/clients/run-metadata-changed-silently.md): `create_run` changed metadata that is not JSON data
- [send-image-swallows-interrupts](bugs/clients/send-image-swallows-interrupts.md): `send_image` swallowed a tenth of the interrupts
- [sender-applies-older-membership](bugs/clients/sender-applies-older-membership.md): A sender that opened during a change of the membership could abort
- [sender-misses-interrupt](bugs/clients/sender-misses-interrupt.md): A waiting sender could miss Ctrl-C
- [sender-queue-starves-repair](bugs/clients/sender-queue-starves-repair.md): A queue on a sender's own link starved repair on idle receivers
- [short-future-timeout-never-expires](bugs/clients/short-future-timeout-never-expires.md): A very short timeout of a frame's future never expired
- [sigpipe-kills-sender](bugs/clients/sigpipe-kills-sender.md): A receiver's death killed the sender's program
- [silent-majority-stopped-failover](bugs/clients/silent-majority-stopped-failover.md): A sender did not fail over when most receivers were cut off at once
- [silently-wrong-geometry](bugs/clients/silently-wrong-geometry.md): Wrong geometry passed without a message
- [slow-holder-behind-a-dead-domain](bugs/clients/slow-holder-behind-a-dead-domain.md): A read waited for 32 dead receivers before it asked a slow holder again
- [slow-holder-misses-every-retry](bugs/clients/slow-holder-misses-every-retry.md): A slow holder behind a dead failure domain still failed reads
- [slow-name-server](bugs/clients/slow-name-server.md): A slow name server stopped every connection, and crashed programs at exit
- [timed-queue-waits](bugs/clients/timed-queue-waits.md): A signal handler disabled the timeouts of the worker's supervisor and of `shed_frames`
- [timeout-despite-progress](bugs/clients/timeout-despite-progress.md): Frames timed out on a slow link while acknowledgments kept arriving
- [tracebacks-for-malformed-arguments](bugs/clients/tracebacks-for-malformed-arguments.md): Three malformed arguments gave a traceback
- [unclosed-client-crashes-at-exit](bugs/clients/unclosed-client-crashes-at-exit.md): A program that does not close its client could crash at exit
- [wrong-pixel-validity](bugs/clients/wrong-pixel-validity.md): Valid pixels were masked, and invalid ones counted as photons

## Bugs: finishing

- [absent-disk-counts-as-listed](bugs/finishing/absent-disk-counts-as-listed.md): A receiver without one of its known disks counted as having listed all that it holds
- [advance-exclusion-of-unstarted-partition](bugs/finishing/advance-exclusion-of-unstarted-partition.md): Excluded frames of an unstarted partition were reported as late
- [cancelled-session-counts-as-lost-sender](bugs/finishing/cancelled-session-counts-as-lost-sender.md): The session of a timed-out `open_sender` counts as a crashed sender
- [check-passes-with-missing-partition](bugs/finishing/check-passes-with-missing-partition.md): `status --check` passed while a partition was missing
- [close-excludes-frames-of-successor](bugs/finishing/close-excludes-frames-of-successor.md): A sender's close excluded the frames of its successor
- [close-timeout-blocks-exclusion](bugs/finishing/close-timeout-blocks-exclusion.md): A `close` that timed out blocked the exclusion of unsent frames
- [complete-while-sender-is-presumed-dead](bugs/finishing/complete-while-sender-is-presumed-dead.md): A run read as complete while its sender was only presumed dead
- [count-omits-unreported-extent](bugs/finishing/count-omits-unreported-extent.md): A derived frame count omitted frames that a sender could not report
- [earlier-layout-hides-crashed-partition](bugs/finishing/earlier-layout-hides-crashed-partition.md): Closed partitions of an earlier layout hid a crashed one
- [exclude-gaps-of-late-partition](bugs/finishing/exclude-gaps-of-late-partition.md): `exclude_gaps` excluded a partition that had not opened
- [exclusion-erases-history](bugs/finishing/exclusion-erases-history.md): An exclusion erased the history of a wedge
- [exclusion-of-a-non-hit-was-not-recorded](bugs/finishing/exclusion-of-a-non-hit-was-not-recorded.md): The exclusion of a non-hit was not recorded
- [failed-partition-excludes-retry](bugs/finishing/failed-partition-excludes-retry.md): The failed sender of a partition excluded the frames of its retry
- [failed-partition-truncates-run](bugs/finishing/failed-partition-truncates-run.md): A finish derived the frame count from a failed partition
- [failed-repeat-excludes-its-original](bugs/finishing/failed-repeat-excludes-its-original.md): A failed repeat excluded its original
- [filled-gap-excluded-by-number](bugs/finishing/filled-gap-excluded-by-number.md): Status did not warn about a filled gap that was excluded by number
- [finish-during-seal-excludes-nothing](bugs/finishing/finish-during-seal-excludes-nothing.md): A finish during the seal of a closed sender excluded nothing
- [finish-ignores-images-in-the-encoder](bugs/finishing/finish-ignores-images-in-the-encoder.md): A run drained while its sender was still compressing images
- [finish-never-takes-effect](bugs/finishing/finish-never-takes-effect.md): `finish` never took effect after a paused partition had closed, or on full disks
- [finish-omits-frames](bugs/finishing/finish-omits-frames.md): `finish` omitted frames without listing a gap
- [finish-omits-partition-of-nested-layout](bugs/finishing/finish-omits-partition-of-nested-layout.md): A finish did not await a partition of a nested layout
- [finish-omits-unlisted-gaps](bugs/finishing/finish-omits-unlisted-gaps.md): `finish` omitted trailing gaps that did not fit in a report
- [finish-remedy-names-reprocessed-run](bugs/finishing/finish-remedy-names-reprocessed-run.md): Status advised finishing a reprocessed run
- [finish-timeout-cuts-off-frames](bugs/finishing/finish-timeout-cuts-off-frames.md): A timeout let `finish` cut off acknowledged frames
- [finished-runs-share-one-weight](bugs/finishing/finished-runs-share-one-weight.md): Finished runs share one weight against open runs (a deliberate limit)
- [forked-child-blocks-finish](bugs/finishing/forked-child-blocks-finish.md): The forked child of a killed sender blocked the finish
- [frames-after-an-abort-are-no-gaps](bugs/finishing/frames-after-an-abort-are-no-gaps.md): Frames that failed after a sender's abort were no gaps
- [gap-reasons-replaced](bugs/finishing/gap-reasons-replaced.md): Status replaced the reasons of `report_gaps` with a false one
- [gaps-after-an-abort-are-dropped](bugs/finishing/gaps-after-an-abort-are-dropped.md): The frame count omitted gaps that were reported after a sender's abort
- [given-count-omits-paused-sender](bugs/finishing/given-count-omits-paused-sender.md): A finish with a frame count stopped waiting for a paused sender
- [hung-reads-count-as-copies](bugs/finishing/hung-reads-count-as-copies.md): A run stayed complete while its last copies were on a disk that answered no read
- [idle-sender-exclusion-is-inherited](bugs/finishing/idle-sender-exclusion-is-inherited.md): A reprocessed run inherited the exclusion of frames that an idle sender then saved
- [interrupted-open-completes-partition](bugs/finishing/interrupted-open-completes-partition.md): Ctrl-C in `open_sender` completed the partition
- [later-finish-ignores-failed-partition](bugs/finishing/later-finish-ignores-failed-partition.md): A later finish treated a failed partition as complete
- [layout-change-stalls-coordinator](bugs/finishing/layout-change-stalls-coordinator.md): A layout change stalled the coordinator
- [lost-data-called-complete](bugs/finishing/lost-data-called-complete.md): A run with lost frames was complete, as was one without any copy just after a takeover
- [lost-last-frames](bugs/finishing/lost-last-frames.md): Lost last frames left no gap
- [on-gap-excludes-deliverable-frames](bugs/finishing/on-gap-excludes-deliverable-frames.md): `on_gap="exclude"` excluded frames that another sender delivered, and kept gaps that nobody would fill
- [other-cluster-file-aborts-clients](bugs/finishing/other-cluster-file-aborts-clients.md): Another cluster's file ended running clients
- [paused-sender-without-count](bugs/finishing/paused-sender-without-count.md): Repair takes the space of a paused sender without an expected frame count
- [repair-takes-last-frames-space](bugs/finishing/repair-takes-last-frames-space.md): Repair on full disks left an open sender too little for its last frames
- [repeated-finish-excludes-idle-sender](bugs/finishing/repeated-finish-excludes-idle-sender.md): A repeated finish excluded the later frames of an idle sender
- [repeated-open-gets-sealed-session](bugs/finishing/repeated-open-gets-sealed-session.md): A repeated `open_sender` returned a sender with a sealed session
- [report-gaps-after-close](bugs/finishing/report-gaps-after-close.md): `report_gaps` of a closed sender is ignored
- [reported-gaps-block-repair](bugs/finishing/reported-gaps-block-repair.md): Reported gaps stopped repair on nearly empty disks
- [reprocess-blocked-by-excluded-gaps](bugs/finishing/reprocess-blocked-by-excluded-gaps.md): A reprocessed run blocked on gaps that the original had excluded
- [reprocess-excludes-acknowledged-gap](bugs/finishing/reprocess-excludes-acknowledged-gap.md): A reprocessed run inherited the exclusion of a gap that had been filled
- [reprocess-misses-pending-exclusion](bugs/finishing/reprocess-misses-pending-exclusion.md): A reprocessed run never inherited the exclusion of a pending frame
- [reprocessed-placeholder](bugs/finishing/reprocessed-placeholder.md): A run that reprocessed a `recovered-*` run was never archived
- [sealed-repeat-omitted-during-restart](bugs/finishing/sealed-repeat-omitted-during-restart.md): The repeat of a sealed session was omitted while no holder had an inventory
- [sender-frame-count-abandons-partition](bugs/finishing/sender-frame-count-abandons-partition.md): A sender's frame count gave up an unstarted partition
- [stage-indexing-rate](bugs/finishing/stage-indexing-rate.md): Blanks counted as hits when a parent passed whole wedges to its stage
- [stored-finish-keeps-partition](bugs/finishing/stored-finish-keeps-partition.md): A stored `finish(frame_count)` did not give up an unstarted partition
- [successful-exit-blocks-finish](bugs/finishing/successful-exit-blocks-finish.md): `sys.exit(0)` in a partition's `with` block blocked the finish
- [takeover-loses-exclusion](bugs/finishing/takeover-loses-exclusion.md): A takeover lost the exclusion that a sender's close had asked for
- [timed-out-finish-takes-effect](bugs/finishing/timed-out-finish-takes-effect.md): A finish that had timed out took effect later
- [timed-out-open-holds-partition](bugs/finishing/timed-out-open-holds-partition.md): An `open_sender` that had timed out opened a session without a sender
- [unfinished-run-is-healthy](bugs/finishing/unfinished-run-is-healthy.md): A run with every frame but no finish read as healthy
- [unreadable-segment-counts-as-listed](bugs/finishing/unreadable-segment-counts-as-listed.md): Segments that were unreadable at startup were invisible to seals and drains
- [unsent-frames-after-early-finish](bugs/finishing/unsent-frames-after-early-finish.md): A finish before the sender's close excluded no unsent frames
- [unsent-frames-of-late-sender](bugs/finishing/unsent-frames-of-late-sender.md): The close of a sender that opened after the finish excludes nothing
- [whole-run-retry-truncates-run](bugs/finishing/whole-run-retry-truncates-run.md): A failed retry without a partition applied a stored finish

## Bugs: gateway

- [api-changes-the-run-that-took-the-name](bugs/gateway/api-changes-the-run-that-took-the-name.md): After a name collision, a scan's calls changed the other run
- [assembler-without-reference](bugs/gateway/assembler-without-reference.md): An assembler missed a shift that preceded its first frame
- [blocked-attachment-file](bugs/gateway/blocked-attachment-file.md): One blocked `--attach` file cost later series every attachment
- [blocked-readers-left-status-ok](bugs/gateway/blocked-readers-left-status-ok.md): Status stayed `ok` while a JUNGFRAU's images were dropped
- [blocked-writers-stop-new-series](bugs/gateway/blocked-writers-stop-new-series.md): Writers that waited for the registry stopped new series
- [calibration-input-misread](bugs/gateway/calibration-input-misread.md): `calibrate` and the gateway misread or refused ordinary input
- [command-line-continuation](bugs/gateway/command-line-continuation.md): A line continuation in `--command` became an argument
- [continuation-angle](bugs/gateway/continuation-angle.md): A continuation was exported with the angle and time of image 0
- [continuation-with-two-origins](bugs/gateway/continuation-with-two-origins.md): A continuation had files with two time origins after the upgrade
- [conversion-with-another-energy](bugs/gateway/conversion-with-another-energy.md): Frames were converted with the energy of another point
- [converted-run-names-absent-calibration](bugs/gateway/converted-run-names-absent-calibration.md): Converted runs named a calibration's run that did not exist
- [deferral-outlasts-the-series](bugs/gateway/deferral-outlasts-the-series.md): A complete series stayed unsaved for 30 s
- [deferred-start-joins-previous-series](bugs/gateway/deferred-start-joins-previous-series.md): A deferred start message joined the previous series
- [delayed-endpoint](bugs/gateway/delayed-endpoint.md): A series was closed while a lagging connection held a part of it
- [delays-in-an-outage](bugs/gateway/delays-in-an-outage.md): In an outage, a late end message delayed SIGTERM by ten minutes, and open waits delayed a `PUT`
- [deleted-part-loses-start](bugs/gateway/deleted-part-loses-start.md): The deletion of a series' first part left later images without their start message
- [deletion-without-the-shared-calibration](bugs/gateway/deletion-without-the-shared-calibration.md): `run delete` accepted an export that lacked a short run's calibration
- [detector-link-outage](bugs/gateway/detector-link-outage.md): An outage of the detector's link lost its queued images
- [disconnected-predecessor-duplicates-runs](bugs/gateway/disconnected-predecessor-duplicates-runs.md): Two gateways processed each acquisition twice if the first had no connection to the registry
- [doubt-during-an-outage](bugs/gateway/doubt-during-an-outage.md): A doubt during an outage of the registry was lost with its gateway
- [doubt-is-lost](bugs/gateway/doubt-is-lost.md): A gateway's doubt of a run can be lost
- [duplicates-were-found-by-clocks](bugs/gateway/duplicates-were-found-by-clocks.md): Two runs of one acquisition were recognized by their hosts' clocks
- [early-stop-after-silence-or-restart](bugs/gateway/early-stop-after-silence-or-restart.md): An early stop got a false gap if its series had been silent or resumed
- [empty-run-takes-later-series](bugs/gateway/empty-run-takes-later-series.md): A run without an image takes those of a later series
- [end-message-ends-next-series](bugs/gateway/end-message-ends-next-series.md): After a gateway restart, an end message ended the next series
- [excluded-losses-were-green](bugs/gateway/excluded-losses-were-green.md): Half of a JUNGFRAU run was lost, and status, log, metrics and exit status showed nothing
- [first-faults-of-the-new-matching](bugs/gateway/first-faults-of-the-new-matching.md): Faults that a tester found in the new matching
- [first-repeat-paused-late](bugs/gateway/first-repeat-paused-late.md): The first run of a repeated scan was paused one timeout after the second had begun
- [first-run-of-a-scan-mixes-before-its-pause](bugs/gateway/first-run-of-a-scan-mixes-before-its-pause.md): The first run of a scan with equal headers got mixed frames before it was paused
- [foreign-image-format](bugs/gateway/foreign-image-format.md): A foreign `image_format` in a start message lost its series
- [frames-wait-for-the-calibration](bugs/gateway/frames-wait-for-the-calibration.md): No frame was saved until a large calibration was
- [full-queue-splits-series](bugs/gateway/full-queue-splits-series.md): A full queue at the detector splits a series
- [gateway-drops-too-many](bugs/gateway/gateway-drops-too-many.md): A full gateway dropped more images than necessary
- [gateway-silent-connect-and-json-text](bugs/gateway/gateway-silent-connect-and-json-text.md): The gateway hid failed connections, and did not parse an image's JSON text
- [green-after-lost-acquisitions](bugs/gateway/green-after-lost-acquisitions.md): Status stayed green after whole JUNGFRAU acquisitions were lost
- [hand-over-miscounts-incomplete-frames](bugs/gateway/hand-over-miscounts-incomplete-frames.md): A successor counted incomplete frames that it had not stored
- [hand-over-stores-partial-frames](bugs/gateway/hand-over-stores-partial-frames.md): A stopping gateway stored partial frames that its successor had whole
- [header-that-other-fields-contradict](bugs/gateway/header-that-other-fields-contradict.md): Wrong JUNGFRAU headers were believed although other fields contradicted them
- [high-gain-converted-with-g0](bugs/gateway/high-gain-converted-with-g0.md): High-gain frames were converted with G0
- [idle-endpoint-drops-series](bugs/gateway/idle-endpoint-drops-series.md): An idle endpoint made the gateway drop whole series
- [import-loses-incomplete-count](bugs/gateway/import-loses-incomplete-count.md): An imported JUNGFRAU run had no incomplete frames
- [incomplete-count-after-a-kill](bugs/gateway/incomplete-count-after-a-kill.md): Status counted too few incomplete frames after a gateway had ended (fixed in part)
- [inherited-pause-never-ended](bugs/gateway/inherited-pause-never-ended.md): A successor never ended the pause for a lost first frame
- [interrupt-at-start-of-close](bugs/gateway/interrupt-at-start-of-close.md): One interrupt at the start of `close` skipped the flush
- [killed-assembler-loses-its-reference](bugs/gateway/killed-assembler-loses-its-reference.md): A killed assembler took the checked timestamps with it
- [killed-gateway-loses-series](bugs/gateway/killed-gateway-loses-series.md): A killed gateway's series left no run, gap or warning
- [killed-gateway-tail](bugs/gateway/killed-gateway-tail.md): A killed gateway's last images were not a gap
- [late-image-joins-next-series](bugs/gateway/late-image-joins-next-series.md): After a malformed message, a late image was stored in the next series
- [late-run-hides-next-series](bugs/gateway/late-run-hides-next-series.md): The late run of one series hid the next series
- [late-start-message](bugs/gateway/late-start-message.md): A late start message split its series
- [late-store-only](bugs/gateway/late-store-only.md): A late start message did not reach continuations, and its `store_only` misses the first run
- [lost-packets-start-shedding](bugs/gateway/lost-packets-start-shedding.md): One short loss of packets made all readers shed a burst
- [lost-reference-hides-missed-trigger](bugs/gateway/lost-reference-hides-missed-trigger.md): Losses on two ports in turn hid a missed trigger
- [lost-series-between-saved-ones](bugs/gateway/lost-series-between-saved-ones.md): Series that were lost between saved ones were not reported
- [lost-start-with-repeated-ids](bugs/gateway/lost-start-with-repeated-ids.md): Two series with the same ids shared a run, unmarked, if a start message was lost
- [metadata-keys-in-the-log](bugs/gateway/metadata-keys-in-the-log.md): A metadata key such as `filename` made `wait` hang for good
- [missed-trigger-mixes-exposures](bugs/gateway/missed-trigger-mixes-exposures.md): A missed trigger, or unequal counters, mixed two exposures in frames that looked whole
- [module-with-a-counter-behind](bugs/gateway/module-with-a-counter-behind.md): A module whose counter was behind mixed every frame of a run that nothing marked
- [new-assembler-lacks-watermarks](bugs/gateway/new-assembler-lacks-watermarks.md): An assembler that joined after a port's end delayed the finish of its run
- [next-run-ready-without-subscription](bugs/gateway/next-run-ready-without-subscription.md): `PUT /next-run` reported a JUNGFRAU's gateway as ready before it had subscribed
- [outlying-frame-number](bugs/gateway/outlying-frame-number.md): One wrong JUNGFRAU header created a run, or cost its port's later pieces
- [overlap-stores-acquisitions-twice](bugs/gateway/overlap-stores-acquisitions-twice.md): An acquisition that began while two gateways ran was processed twice
- [overlapping-gateways-split-run](bugs/gateway/overlapping-gateways-split-run.md): A successor that overlapped with its predecessor paused and split a JUNGFRAU's run
- [overload-costs-more-than-its-share](bugs/gateway/overload-costs-more-than-its-share.md): An overloaded JUNGFRAU gateway lost far more than its share
- [padded-piece-taken-for-data](bugs/gateway/padded-piece-taken-for-data.md): slsReceiver's padded pieces were taken for the detector's data
- [padded-series-id](bugs/gateway/padded-series-id.md): `{series_id:04}` named series 1 "1000"
- [partial-frames-cancelled-a-pause](bugs/gateway/partial-frames-cancelled-a-pause.md): A predecessor's partial frames cancelled the pause for unread frames
- [partial-geometry](bugs/gateway/partial-geometry.md): A `--geometry` file that lacked modules or chips was accepted
- [pause-belonged-to-one-run](bugs/gateway/pause-belonged-to-one-run.md): A pause for a check held only one of the runs over the doubted frames
- [pieces-of-another-readout-mode](bugs/gateway/pieces-of-another-readout-mode.md): Pieces that the calibration did not fit were discarded
- [pieces-queued-for-a-lost-host](bugs/gateway/pieces-queued-for-a-lost-host.md): Readers kept the pieces for a lost host's assemblers for five minutes
- [probe-without-ping-ended-at-once](bugs/gateway/probe-without-ping-ended-at-once.md): The probe of a detector without PING ended at once, even during an outage
- [probe-without-ping-never-ended](bugs/gateway/probe-without-ping-never-ended.md): The probe of a busy detector without PING never ended
- [rebooted-module-takes-settings](bugs/gateway/rebooted-module-takes-settings.md): A rebooted module's run took a scan point's settings
- [received-pieces-thrown-away](bugs/gateway/received-pieces-thrown-away.md): Received pieces were thrown away
- [reordered-start-splits-series](bugs/gateway/reordered-start-splits-series.md): A reordered start message split a series with unique ids
- [repeated-series-ids](bugs/gateway/repeated-series-ids.md): Images were stored in the next series' run
- [reprocessed-run-counted-as-latest-series](bugs/gateway/reprocessed-run-counted-as-latest-series.md): A reprocessed run counted as a gateway's latest series
- [restart-excludes-later-triggers](bugs/gateway/restart-excludes-later-triggers.md): A gateway restart between two triggers excluded the rest of the series
- [restart-loses-shifted-ports](bugs/gateway/restart-loses-shifted-ports.md): The advice of a pause was wrong after a restart of the gateway
- [restart-marked-the-next-point](bugs/gateway/restart-marked-the-next-point.md): A restart across two points of a scan marked a healthy acquisition as mixed
- [restart-with-a-host-down](bugs/gateway/restart-with-a-host-down.md): With one registry host down, the restart of a second stops the registry
- [restarted-count-reported-false-lost-series](bugs/gateway/restarted-count-reported-false-lost-series.md): A restart of `series_id` with a lagging connection reported series that were not lost
- [restarted-gateway-wrong-run](bugs/gateway/restarted-gateway-wrong-run.md): A restarted gateway stored images without their start message
- [restarted-numbers-join-acquisitions](bugs/gateway/restarted-numbers-join-acquisitions.md): With restarted numbers, the pieces of two acquisitions were joined
- [runs-of-a-scan-out-of-order](bugs/gateway/runs-of-a-scan-out-of-order.md): The runs of a JUNGFRAU scan were named and listed out of order
- [runs-that-are-not-as-asked](bugs/gateway/runs-that-are-not-as-asked.md): Status and `wait` accepted runs that were short, unprocessed or without an attachment
- [saved-series-reported-as-lost](bugs/gateway/saved-series-reported-as-lost.md): After an orderly restart, saved and deleted series were reported as lost
- [scan-with-a-lagging-port](bugs/gateway/scan-with-a-lagging-port.md): A scan with restarted numbers was split by a lagging port, and could be mixed by one that had missed an acquisition
- [scan-with-bunch-ids](bugs/gateway/scan-with-bunch-ids.md): A scan with restarted numbers was split despite its bunch ids, and a late port lost its first acquisitions
- [second-address-loses-start](bugs/gateway/second-address-loses-start.md): A late image cost the next series its start message
- [series-across-an-outage](bugs/gateway/series-across-an-outage.md): A series across the start or the end of an outage
- [service-stop-drops-acquisitions](bugs/gateway/service-stop-drops-acquisitions.md): SIGTERM to every process of a JUNGFRAU's gateway dropped received acquisitions
- [settings-pass-to-a-later-series](bugs/gateway/settings-pass-to-a-later-series.md): A series got another point's name, sample and geometry
- [short-run-without-its-calibration](bugs/gateway/short-run-without-its-calibration.md): The directory of a short JUNGFRAU run lacked its calibration
- [small-loss-detaches-port](bugs/gateway/small-loss-detaches-port.md): A small loss or a reboot cost whole modules
- [start-of-an-overload](bugs/gateway/start-of-an-overload.md): The start of an overload cost far more than its share
- [stop-trusted-an-old-answer-about-its-successor](bugs/gateway/stop-trusted-an-old-answer-about-its-successor.md): A stopping gateway trusted an old answer about its successor
- [stopped-idle-reader-invented-gaps](bugs/gateway/stopped-idle-reader-invented-gaps.md): SIGTERM on an idle joined host turned the last early stop into lost frames
- [stopped-reader-lost-messages-silently](bugs/gateway/stopped-reader-lost-messages-silently.md): SIGTERM on a joined host lost a series without a report
- [successor-overtakes-stored-finish](bugs/gateway/successor-overtakes-stored-finish.md): A successor could declare the armed count before the registry had read a stored finish
- [suspended-reader-misses-end-message](bugs/gateway/suspended-reader-misses-end-message.md): A suspended reader missed the end message of slsReceiver 10.1
- [swapped-start-messages](bugs/gateway/swapped-start-messages.md): Two short series with the same ids swapped their start messages
- [tail-in-next-series](bugs/gateway/tail-in-next-series.md): A restarted gateway stored the last images of a series in the next series
- [two-markers-at-first-start](bugs/gateway/two-markers-at-first-start.md): Two archivers that started at once could release frames onto one host's own disk
- [unprocessed-series-is-green](bugs/gateway/unprocessed-series-is-green.md): A series without its start message was green
- [wait-ignores-excluded-frames](bugs/gateway/wait-ignores-excluded-frames.md): `wait` called a point complete whose saved frames were excluded
- [wait-returns-run-that-took-the-name](bugs/gateway/wait-returns-run-that-took-the-name.md): The API's wait returned another run while the gateway did not answer
- [watermark-of-a-later-segment-lost](bugs/gateway/watermark-of-a-later-segment-lost.md): A reader could forget that its port had ended
- [whole-run-stays-open-after-kill](bugs/gateway/whole-run-stays-open-after-kill.md): A gateway's kill just after a whole series left its run open

## Bugs: merging

- [blank-images-look-like-duplicates](bugs/merging/blank-images-look-like-duplicates.md): Two runs that began with blank images were refused as duplicates
- [blocked-wedges-omitted-silently](bugs/merging/blocked-wedges-omitted-silently.md): `merge` silently omitted the wedges that a gap blocks
- [exclude-keeps-stage](bugs/merging/exclude-keeps-stage.md): `merge --where ... --exclude RUN` merged that run's stage
- [follow-ended-on-half-copied-directory](bugs/merging/follow-ended-on-half-copied-directory.md): A following merge ended on a copy that was still arriving
- [follow-skips-reordered-batch](bugs/merging/follow-skips-reordered-batch.md): `merge --follow --archive` skipped a batch that was copied after a later one
- [followed-copy-differed-from-the-cluster](bugs/merging/followed-copy-differed-from-the-cluster.md): A cluster, its archive and a followed copy gave different answers
- [import-merged-twice-without-pixels](bugs/merging/import-merged-twice-without-pixels.md): A run and its import were merged twice from an archive without pixels
- [late-frames-omitted-silently](bugs/merging/late-frames-omitted-silently.md): `merge` and the frame table omitted late frames without a warning
- [merge-counts-import-twice](bugs/merging/merge-counts-import-twice.md): `merge` counted a run and its import twice
- [merge-counts-sparse-import-twice](bugs/merging/merge-counts-sparse-import-twice.md): A run and the import of its hits were merged twice
- [merge-dials-centering](bugs/merging/merge-dials-centering.md): `merge` took DIALS crystals in I2 for C-centered
- [merge-ends-in-outage](bugs/merging/merge-ends-in-outage.md): An outage of two receivers ended `merge --follow`, and left the page with a wrong final merge
- [merge-omits-results-after-drain](bugs/merging/merge-omits-results-after-drain.md): `merge --follow` omitted the later results of a drained run
- [mtz-label-with-comment-character](bugs/merging/mtz-label-with-comment-character.md): libccp4 could not open an MTZ file with a group such as "5 ps"
- [mtz-mean-without-sigma](bugs/merging/mtz-mean-without-sigma.md): cctbx loaded no array from the MTZ file of `merge`
- [outputs-omit-facts](bugs/merging/outputs-omit-facts.md): An MTZ file did not name its groups, and exports did not mention an uncertain count
- [page-ignores-late-values](bugs/merging/page-ignores-late-values.md): The page's merge ignored values that were added to a drained run

## Bugs: receivers

- [accept-disks-forgets-failed-disk](bugs/receivers/accept-disks-forgets-failed-disk.md): `accept-disks` forgot a failed disk, whose empty mount point then took frames
- [add-receiver-edits-role-copy](bugs/receivers/add-receiver-edits-role-copy.md): `add-receiver` edited only a role's copy of the cluster file
- [bursts-starve-repair](bugs/receivers/bursts-starve-repair.md): A sender's bursts starved repair
- [corrupt-leader-spreads](bugs/receivers/corrupt-leader-spreads.md): Rejoining registry nodes copied a corrupt leader's database
- [delayed-drop-erases-repeat](bugs/receivers/delayed-drop-erases-repeat.md): A delayed drop erased frames that were acknowledged after their release
- [drain-counts-corrupt-copy](bugs/receivers/drain-counts-corrupt-copy.md): `drain` counted a copy that nobody had read
- [drain-of-absent-disk](bugs/receivers/drain-of-absent-disk.md): `drain` retired a receiver whose disk was not mounted
- [empty-disk-erases-repeat](bugs/receivers/empty-disk-erases-repeat.md): An empty disk made the other copy of a repeat count as stale
- [empty-mount-points](bugs/receivers/empty-mount-points.md): Receivers acknowledged frames into empty mount points
- [foreign-directory-finalized](bugs/receivers/foreign-directory-finalized.md): A receiver finalizes the segments of another cluster's directory
- [host-name-splits-domain](bugs/receivers/host-name-splits-domain.md): Two names of one host were two failure domains
- [hung-disk-delays-frames](bugs/receivers/hung-disk-delays-frames.md): One hung disk delayed frames by 20 s with two failure domains
- [hung-disk-holds-buffer-pool](bugs/receivers/hung-disk-holds-buffer-pool.md): A hung disk held the buffers that a receiver's other disks needed
- [hung-disk-starves-repair](bugs/receivers/hung-disk-starves-repair.md): Records on a hung disk stalled the repair of the receiver's other disks
- [idle-threads-were-kept](bugs/receivers/idle-threads-were-kept.md): A receiver grew by 20 MB an hour
- [late-mount-after-disk-migration](bugs/receivers/late-mount-after-disk-migration.md): After a move to a drive, frames were written below its late mount
- [late-mounts-erase-repeat](bugs/receivers/late-mounts-erase-repeat.md): Late mounts erased frames that were sent again
- [lost-peers-are-dialed-for-ever](bugs/receivers/lost-peers-are-dialed-for-ever.md): A receiver dialed each lost peer for ever
- [old-absent-disk-blocks](bugs/receivers/old-absent-disk-blocks.md): A disk that had left long before blocked seals, deletions and adoption
- [old-drive-hides-accepted-copy](bugs/receivers/old-drive-hides-accepted-copy.md): An old drive hid its accepted copy
- [path-drops-large-packets](bugs/receivers/path-drops-large-packets.md): No wedge completed over a path that dropped only large packets
- [queues-without-a-bound](bugs/receivers/queues-without-a-bound.md): Two queues grew for as long as a fault lasted
- [read-only-disk-abandoned](bugs/receivers/read-only-disk-abandoned.md): A read-only disk was abandoned because of its own copies
- [receiver-resource-and-name-checks](bugs/receivers/receiver-resource-and-name-checks.md): Three smaller faults of a receiver
- [repair-shortfall-without-second-domain](bugs/receivers/repair-shortfall-without-second-domain.md): Status said that repair lacked space on nearly empty disks
- [replaced-registry-hosts-disconnect-receivers](bugs/receivers/replaced-registry-hosts-disconnect-receivers.md): Receivers and clients kept the addresses of replaced registry hosts
- [retired-name-reused](bugs/receivers/retired-name-reused.md): A new receiver got a retired name, and stored nothing
- [single-copies-unreported-or-unrepaired](bugs/receivers/single-copies-unreported-or-unrepaired.md): Status omitted frames with one copy, and nearly full disks repaired nothing
- [slow-readers-hold-read-pool](bugs/receivers/slow-readers-hold-read-pool.md): Four slow readers held a receiver's read pool
- [small-frames-block-repair](bugs/receivers/small-frames-block-repair.md): An open run of small frames stopped repair on nearly empty disks
- [spool-read-error-ends-receiver](bugs/receivers/spool-read-error-ends-receiver.md): A read error of a spool file ended the receiver with SIGBUS
- [startup-drops-valid-copy](bugs/receivers/startup-drops-valid-copy.md): A starting receiver erased the valid copy of a record
- [starved-reads](bugs/receivers/starved-reads.md): Reads starved beside ingest
- [swapped-starts-when-ids-begin-to-repeat](bugs/receivers/swapped-starts-when-ids-begin-to-repeat.md): Two series swapped their start messages when their ids began to repeat
- [thread-limit-ended-streams](bugs/receivers/thread-limit-ended-streams.md): A short time at the limit of threads ended write streams for good
- [unreported-repeat-in-the-original-session](bugs/receivers/unreported-repeat-in-the-original-session.md): An unreported repeat in the session of its original was discarded

## Bugs: registry

- [accepted-absence-hides-frames](bugs/registry/accepted-absence-hides-frames.md): After `accept-disks` without a replacement, a receiver wrote to the empty mount point
- [added-registry-nodes-unknown](bugs/registry/added-registry-nodes-unknown.md): Running receivers never connected to added registry nodes
- [blocked-log](bugs/registry/blocked-log.md): A blocked or closed log stopped workers, the gateway and the registry
- [buffered-frames-called-missing](bugs/registry/buffered-frames-called-missing.md): After `finish`, a live sender's buffered frames were missing, and the run was drained
- [busy-coordinator-causes-a-storm-of-routes](bugs/registry/busy-coordinator-causes-a-storm-of-routes.md): A busy coordinator made its clients change routes, until it answered nobody
- [claims-depose-coordinator](bugs/registry/claims-depose-coordinator.md): A burst of claims on one connection deposed the coordinator
- [corrupt-database-blocks-restart](bugs/registry/corrupt-database-blocks-restart.md): A corrupt database with the longest log kept the registry down
- [corrupt-head-was-called-no-quorum](bugs/registry/corrupt-head-was-called-no-quorum.md): A corrupt head was reported as a missing quorum
- [damaged-key-of-a-mirrored-record](bugs/registry/damaged-key-of-a-mirrored-record.md): A damaged key of one mirrored record stopped the registry
- [damaged-membership-stops-the-registry](bugs/registry/damaged-membership-stops-the-registry.md): One damaged record of the membership or of an archive kept every coordinator from starting
- [drain-passes-over-every-series](bugs/registry/drain-passes-over-every-series.md): A drain blocked a coordinator that kept 10,000 runs
- [dropped-copy-counts-as-a-loss](bugs/registry/dropped-copy-counts-as-a-loss.md): A healthy stream warned "Counting copies"
- [empty-member-list-ends-guard](bugs/registry/empty-member-list-ends-guard.md): An empty member list ended a registry node
- [empty-voter-omits-learner](bugs/registry/empty-voter-omits-learner.md): The registry stayed down after a power loss during a rejoin, plus one lost disk
- [exclusions-split-from-their-run](bugs/registry/exclusions-split-from-their-run.md): A takeover could start a reprocessed run without its non-hits
- [expired-reservation-creates-run](bugs/registry/expired-reservation-creates-run.md): `create_run` succeeded with attachments that the cluster had deleted
- [failing-run-jobs-starve-wedges](bugs/registry/failing-run-jobs-starve-wedges.md): Failing run jobs occupied every slot of the archiver
- [failing-wedges-store-repeated-errors](bugs/registry/failing-wedges-store-repeated-errors.md): Each failing wedge stored up to 16 kB of repeated errors
- [followers-skip-unreachable-records](bugs/registry/followers-skip-unreachable-records.md): A following export listed intact records as lost
- [forced-finish-exceeds-transaction](bugs/registry/forced-finish-exceeds-transaction.md): `finish --force` with 4,096 partitions exceeded etcd's limit on operations
- [forced-finish-loops-for-ever](bugs/registry/forced-finish-loops-for-ever.md): A forced finish could keep the coordinator in one step for ever
- [full-assessment-causes-takeovers](bugs/registry/full-assessment-causes-takeovers.md): With 192 receivers and 16 senders, each takeover caused the next
- [full-directory-blocks-registry-state](bugs/registry/full-directory-blocks-registry-state.md): One full directory kept the registry's state from a receiver's other directories
- [full-receiver-starved-repair](bugs/registry/full-receiver-starved-repair.md): Metadata that waited for a full receiver slowed every repair
- [garbage-collector-scans-every-run](bugs/registry/garbage-collector-scans-every-run.md): The garbage collector paused a coordinator with 10,000 runs for up to 2.7 s
- [guard-stopped-supervising](bugs/registry/guard-stopped-supervising.md): One error ended the supervision of an etcd member for good
- [hidden-errors-and-growth](bugs/registry/hidden-errors-and-growth.md): Background errors were hidden or fatal, and bookkeeping grew without limit
- [high-frame-numbers-cause-takeovers](bugs/registry/high-frame-numbers-cause-takeovers.md): Frame numbers near 2^28 and one absent sender caused takeovers
- [hits-only-runs-block-takeover](bugs/registry/hits-only-runs-block-takeover.md): Kept hits-only runs of one-frame wedges stopped the registry for good
- [lease-names-another-run](bugs/registry/lease-names-another-run.md): A lease had the name of another run after a restore
- [lists-limited-by-count](bugs/registry/lists-limited-by-count.md): Replies were limited by count, so long lists failed for good or were cut silently
- [omit-damaged-prints-traceback](bugs/registry/omit-damaged-prints-traceback.md): A successful `registry restore --omit-damaged` printed a traceback
- [overload-executes-abandoned-calls](bugs/registry/overload-executes-abandoned-calls.md): An overloaded coordinator executed abandoned calls, and let leases expire
- [overloaded-coordinator-is-left-late](bugs/registry/overloaded-coordinator-is-left-late.md): Clients left a coordinator that hung while it was overloaded after up to 9 s
- [parent-deletion-drops-exclusion-of-a-non-hit](bugs/registry/parent-deletion-drops-exclusion-of-a-non-hit.md): The deletion of a parent dropped its exclusion of non-hits from the stage
- [parked-claims-in-one-turn](bugs/registry/parked-claims-in-one-turn.md): All parked claims were answered in one turn of the event loop
- [priority-change-starves-run](bugs/registry/priority-change-starves-run.md): A lowered priority starved a run
- [quota-forgets-buffered-frames](bugs/registry/quota-forgets-buffered-frames.md): A full registry forgot the buffered frames of a crashed sender
- [receiver-loss-causes-takeovers](bugs/registry/receiver-loss-causes-takeovers.md): The loss of a failure domain started a series of takeovers, which stopped repair
- [recovery-port-taken](bugs/registry/recovery-port-taken.md): A recovery lost its port, and blamed the database
- [recovery-reuses-epoch](bugs/registry/recovery-reuses-epoch.md): A second recovery or restore reuses an epoch
- [refused-transaction-retried](bugs/registry/refused-transaction-retried.md): A transaction that etcd refuses permanently was retried as an outage
- [removed-label-returns](bugs/registry/removed-label-returns.md): A label that a stage had removed came back
- [repeated-metadata-blocks-coordinator](bugs/registry/repeated-metadata-blocks-coordinator.md): Adding a growing timing file again and again caused takeovers
- [replaced-host-and-concurrent-recovery](bugs/registry/replaced-host-and-concurrent-recovery.md): Registry hosts evicted each other, and two recoveries deadlocked
- [restart-of-many-receivers-never-ends](bugs/registry/restart-of-many-receivers-never-ends.md): After a restart of 192 receivers, the coordinator did not recover
- [reverted-coordinator-accepts-every-witness](bugs/registry/reverted-coordinator-accepts-every-witness.md): A coordinator that was reverted with its memory did not halt for a client that had seen a lost write
- [slow-etcd-renews-leases](bugs/registry/slow-etcd-renews-leases.md): A slow etcd renewed a paused worker's lease for ever
- [stage-results-prolong-takeover](bugs/registry/stage-results-prolong-takeover.md): Each kept stage prolonged a takeover
- [status-advises-a-pending-finish](bugs/registry/status-advises-a-pending-finish.md): Status advised a finish that had been requested already
- [stuck-learner-blocks-rejoins](bugs/registry/stuck-learner-blocks-rejoins.md): One node that could not catch up cost every restarted node its vote
- [takeover-ends-space-reservation](bugs/registry/takeover-ends-space-reservation.md): Repair takes the space of a sender that is paused across a takeover
- [takeover-forgets-skipped-frames](bugs/registry/takeover-forgets-skipped-frames.md): A skipping sender that was paused across a takeover stopped repair
- [takeover-forgot-the-first-part-of-an-acquisition](bugs/registry/takeover-forgot-the-first-part-of-an-acquisition.md): A takeover paused a later point as a duplicate
- [takeover-keeps-dead-lease](bugs/registry/takeover-keeps-dead-lease.md): A takeover kept the lease of a dead worker
- [takeover-reads-small-and-large-records-slowly](bugs/registry/takeover-reads-small-and-large-records-slowly.md): A takeover read a stage's 323 records in pages of 64, and failing wedges in pages of 10,000
- [unbounded-queues-of-the-coordinator](bugs/registry/unbounded-queues-of-the-coordinator.md): The coordinator's queues had limits only for each connection
- [unchecked-message-headers](bugs/registry/unchecked-message-headers.md): One flipped bit in a message lost an acknowledged frame
- [unchecked-registry-records](bugs/registry/unchecked-registry-records.md): One flipped bit in one etcd database gave a wedge a second result
- [unreported-frames-counted-for-each-sync](bugs/registry/unreported-frames-counted-for-each-sync.md): Each sync counted the unreported frames of every silent sender
- [wedges-wait-for-operator](bugs/registry/wedges-wait-for-operator.md): Three kinds of wedge with saved frames wait for an operator

## Bugs: restore

- [adoption-ignores-rewritten-copy](bugs/restore/adoption-ignores-rewritten-copy.md): The adoption ended without the frames of `*.h5.rewritten`
- [adoption-never-completed](bugs/restore/adoption-never-completed.md): An adoption from the archive never completed
- [adoption-undoes-confirmed-count](bugs/restore/adoption-undoes-confirmed-count.md): The adoption of a master file undid the confirmation of a frame count
- [adoption-undoes-first-finish](bugs/restore/adoption-undoes-first-finish.md): The adoption of a master file made the given count of a first finish uncertain
- [adoption-wait-reported-as-outage](bugs/restore/adoption-wait-reported-as-outage.md): A read that awaited adoption said that the registry did not answer
- [archive-change-skips-adoption](bugs/restore/archive-change-skips-adoption.md): A change of `DIR` after a restore dropped released frames
- [corrupt-dump-replaces-intact](bugs/restore/corrupt-dump-replaces-intact.md): A dump of a corrupt registry replaced an intact one
- [corrupt-forgotten-frame](bugs/restore/corrupt-forgotten-frame.md): One corrupt forgotten frame held an adoption for ever
- [corrupt-repeat-blocks-adoption](bugs/restore/corrupt-repeat-blocks-adoption.md): One corrupt forgotten repeat blocked the adoption of its run
- [cursor-after-restore](bugs/restore/cursor-after-restore.md): A result iterator silently mixed two histories across a restore
- [damaged-manifest-ignored](bugs/restore/damaged-manifest-ignored.md): The export and the import ignored a damaged manifest
- [deleted-run-takes-the-name](bugs/restore/deleted-run-takes-the-name.md): A deleted stage or reprocessed run took the live run's directory
- [deletion-hides-unadopted-run](bugs/restore/deletion-hides-unadopted-run.md): The deletion of a later run kept an unadopted run from returning
- [export-drops-exclusion-of-pending-frames](bugs/restore/export-drops-exclusion-of-pending-frames.md): `export cluster` erased the exclusion of frames that were saved after the last manifest
- [export-drops-exclusions](bugs/restore/export-drops-exclusions.md): The export dropped exclusions, and kept a pause that had ended
- [export-drops-initial-pause](bugs/restore/export-drops-initial-pause.md): `export cluster` dropped the pause with which a gateway had created a run
- [export-fails-for-good](bugs/restore/export-fails-for-good.md): `export cluster` failed for good, and could export a refused call
- [export-gave-coordinators-one-second](bugs/restore/export-gave-coordinators-one-second.md): `export cluster` gave each coordinator one second
- [export-hides-failed-disks](bugs/restore/export-hides-failed-disks.md): A disk that failed during an export or a purge counted as empty
- [export-skips-added-receivers](bugs/restore/export-skips-added-receivers.md): `export cluster` skipped receivers that its cluster file lacked
- [export-without-a-dump-accepts-unmounted-path](bugs/restore/export-without-a-dump-accepts-unmounted-path.md): Without a dump, `export cluster` wrote below an unmounted mount point without a word
- [foreign-dump](bugs/restore/foreign-dump.md): A restore accepted another cluster's dump
- [forget-during-adoption](bugs/restore/forget-during-adoption.md): `archive --forget` during an adoption left discarded frames unexcluded
- [forgotten-repeats-count-as-discarded](bugs/restore/forgotten-repeats-count-as-discarded.md): Forgotten repeats counted as discarded while their archive was unmounted
- [forgotten-run-reported-as-deleted](bugs/restore/forgotten-run-reported-as-deleted.md): Just after a restore, an open sender was told that its run was deleted
- [import-hides-what-a-migration-could-not-know](bugs/restore/import-hides-what-a-migration-could-not-know.md): An import said nothing of what a migration could not know
- [import-ignores-adjacent-directories](bugs/restore/import-ignores-adjacent-directories.md): An import took an outdated label, or dropped added metadata that it could read
- [import-takes-stage-from-older-export](bugs/restore/import-takes-stage-from-older-export.md): An import took a stage from an older export
- [import-trusts-the-age-of-a-dump](bugs/restore/import-trusts-the-age-of-a-dump.md): An import did not warn of a run that was paused or had frames excluded after the dump
- [inherited-label-stayed-outdated](bugs/restore/inherited-label-stayed-outdated.md): A recovered stage kept a label that its parent had corrected
- [interrupted-restore](bugs/restore/interrupted-restore.md): An interrupted restore left an empty registry in service
- [merge-keeps-forgotten-results](bugs/restore/merge-keeps-forgotten-results.md): `merge --follow` ended with results that a restore had forgotten
- [newer-dump-excludes-later-frames](bugs/restore/newer-dump-excludes-later-frames.md): A newer dump erased or hid frames that were sent after the restore of an older one
- [no-dump-unreachable-frames](bugs/restore/no-dump-unreachable-frames.md): Without a dump, the loss of every registry disk made intact frames unreachable
- [old-result-covers-later-frames](bugs/restore/old-result-covers-later-frames.md): A result from an older dump made later frames non-hits
- [old-wedge-files-lose-value-types](bugs/restore/old-wedge-files-lose-value-types.md): Wedge files from before 0.4.1 gave `1` for `True`
- [older-state-replaces-newer-manifest](bugs/restore/older-state-replaces-newer-manifest.md): An older state replaced a newer manifest
- [only-record-of-a-registry-hidden](bugs/restore/only-record-of-a-registry-hidden.md): Three commands hid or destroyed the only record of a registry
- [outdated-disk-passes-after-reset](bugs/restore/outdated-disk-passes-after-reset.md): After a reset, outdated files passed for a receiver's disk
- [outdated-files-on-every-receiver](bugs/restore/outdated-files-on-every-receiver.md): An export from outdated files on every receiver omitted runs without a word
- [pause-on-the-receivers-was-not-exported](bugs/restore/pause-on-the-receivers-was-not-exported.md): `export cluster` ignored a pause that a gateway had stored on the receivers
- [purge-accepts-unnamed-directory](bugs/restore/purge-accepts-unnamed-directory.md): The purge took `unnamed-ID/` for the copy of a named run
- [recorded-loss-erased](bugs/restore/recorded-loss-erased.md): The export and the import erased a recorded loss
- [recovered-non-hits-lose-their-reason](bugs/restore/recovered-non-hits-lose-their-reason.md): `export cluster` turned a stage's non-hits into permanent exclusions
- [recovered-run-attachments](bugs/restore/recovered-run-attachments.md): A recovered run got another run's geometry
- [recovered-run-lacks-geometry](bugs/restore/recovered-run-lacks-geometry.md): A recovered run was exported without its mask and geometry
- [refused-metadata-call-is-exported](bugs/restore/refused-metadata-call-is-exported.md): `export cluster` exported a part of a refused call of `add_frame_metadata`
- [repeated-deletion-of-a-partly-archived-run](bugs/restore/repeated-deletion-of-a-partly-archived-run.md): Repeating the deletion of a partly archived run removed the frames that the archive lacked
- [repeated-deletion-removes-shared-frames](bugs/restore/repeated-deletion-removes-shared-frames.md): Repeating a deletion after a restore removed the frames of a forgotten run
- [repeated-deletion-trusts-the-dump](bugs/restore/repeated-deletion-trusts-the-dump.md): A repeated deletion trusted the dump's record of a removed archive directory
- [reprocessed-run-lost-its-exclusions](bugs/restore/reprocessed-run-lost-its-exclusions.md): A run that was reprocessed after the dump was recovered without its exclusions
- [reset-revived-a-dead-receiver](bugs/restore/reset-revived-a-dead-receiver.md): A reset made a receiver active that `drain --dead` had retired
- [reset-starts-archive-on-mount-point](bugs/restore/reset-starts-archive-on-mount-point.md): After a reset, a running archiver made a new archive of an unmounted mount point
- [restore-after-directory-change](bugs/restore/restore-after-directory-change.md): A restore soon after a change of `DIR` omitted what the old archive held
- [restore-awaits-moved-disks](bugs/restore/restore-awaits-moved-disks.md): A restore awaits disks whose replacements were accepted before the dump
- [restore-denied-released-frames](bugs/restore/restore-denied-released-frames.md): After a restore, acknowledged frames read as not saved
- [restore-discards-repeats-in-earlier-archive](bugs/restore/restore-discards-repeats-in-earlier-archive.md): A restore discarded repeats that only an earlier archive held
- [restore-fails-open-sender](bugs/restore/restore-fails-open-sender.md): A restore that forgot a run failed its open sender
- [restore-forgets-added-receivers](bugs/restore/restore-forgets-added-receivers.md): A restore forgot the receivers that were added after the dump
- [restore-forgets-earlier-archive](bugs/restore/restore-forgets-earlier-archive.md): A restore forgot the frames of an earlier archive
- [restore-forgets-final-gap](bugs/restore/restore-forgets-final-gap.md): After a restore, the finish of an archived run dropped the gap at its end
- [restore-forgets-moved-archive](bugs/restore/restore-forgets-moved-archive.md): A restore forgot the move of an earlier archive
- [restore-forgets-released-frames](bugs/restore/restore-forgets-released-frames.md): A restore made released frames unreadable
- [restore-forgets-uncertain-count](bugs/restore/restore-forgets-uncertain-count.md): A run that returned from the archive lost its uncertain frame count
- [restore-forgets-waiting-sender](bugs/restore/restore-forgets-waiting-sender.md): `finish` omitted the buffer of a sender whose session a restore had forgotten
- [restore-ignores-later-disks](bugs/restore/restore-ignores-later-disks.md): A restore ignores disks that were mounted after the dump
- [restore-omits-accept-disks](bugs/restore/restore-omits-accept-disks.md): The restore procedure omitted `receiver accept-disks`
- [restore-omits-damaged-wedge-file](bugs/restore/restore-omits-damaged-wedge-file.md): A restore omitted the frames of a damaged or absent wedge file
- [restore-reactivates-receivers](bugs/restore/restore-reactivates-receivers.md): A restore returned retired receivers to service
- [restore-rejects-replaced-archive](bugs/restore/restore-rejects-replaced-archive.md): A restore rejected an archive whose file system was replaced after the dump
- [restore-resumes-cancelled-drain](bugs/restore/restore-resumes-cancelled-drain.md): A restore resumed a cancelled drain
- [restore-reuses-membership-version](bugs/restore/restore-reuses-membership-version.md): An idle client kept an outdated list of receivers after a restore
- [restore-revived-closed-sender](bugs/restore/restore-revived-closed-sender.md): A restore revived a closed sender, which blocked the finish
- [restore-skips-damaged-description](bugs/restore/restore-skips-damaged-description.md): A restore skipped a run with a damaged `RUN_run.json`, or adopted wrong settings
- [restore-truncates-archived-results](bugs/restore/restore-truncates-archived-results.md): After a restore, the results file of a deleted run lost most of its results
- [restore-trusts-refused-mount-points](bugs/restore/restore-trusts-refused-mount-points.md): A restore took refused mount points for evidence, and reused ids
- [restored-run-reads-successor](bugs/restore/restored-run-reads-successor.md): A restored run read the frames of a later run of its name
- [restored-run-refuses-results](bugs/restore/restored-run-refuses-results.md): A deleted run that a restore brought back never completed
- [returned-run-excludes-forgotten-repeats](bugs/restore/returned-run-excludes-forgotten-repeats.md): A returned run excluded forgotten repeats, and an export omitted them
- [second-restore-lacks-evidence](bugs/restore/second-restore-lacks-evidence.md): The restore of a dump from before two disk replacements prevents the next restore
- [second-restore-refuses-known-disk](bugs/restore/second-restore-refuses-known-disk.md): A second restore refused a disk that its dump lists
- [stage-keeps-outdated-label](bugs/restore/stage-keeps-outdated-label.md): After a reset, a stage can keep a label that its parent has corrected
- [takeover-hides-forgotten-deletion](bugs/restore/takeover-hides-forgotten-deletion.md): A forced deletion just after a takeover removed a forgotten run's frames
- [unadopted-frames-called-unsaved](bugs/restore/unadopted-frames-called-unsaved.md): After a restore, frames that awaited adoption were called unsaved and could be excluded
- [user-directory-called-forgotten-run](bugs/restore/user-directory-called-forgotten-run.md): After a restore, status called a user's directory of links a forgotten run

## Bugs: status

- [archived-frames-called-unreachable](bugs/status/archived-frames-called-unreachable.md): Archived frames were "unreachable" while their two receivers were down
- [check-passes-for-stuck-run](bugs/status/check-passes-for-stuck-run.md): `status --check` passed for runs that only an operator could end
- [dashboard-redirect](bugs/status/dashboard-redirect.md): The dashboard redirected a request without its secret to the secret URL
- [drained-runs-delay-outage-warning](bugs/status/drained-runs-delay-outage-warning.md): Drained runs delayed the outage warning of a merge
- [expiring-leases-never-critical](bugs/status/expiring-leases-never-critical.md): A run whose leases all expired was never critical
- [first-results-not-recent](bugs/status/first-results-not-recent.md): The hit rate of the last 10 s omitted a run's first results
- [forecast-omits-padding](bugs/status/forecast-omits-padding.md): "Disks full in" was 2 to 3.5 times too long for frames of 1 to 4 kB
- [green-before-stage-is-drained](bugs/status/green-before-stage-is-drained.md): A run was green while its stage had most of its work left, or while it indexed nothing
- [green-status-during-faults](bugs/status/green-status-during-faults.md): Status was green during faults, and misleading otherwise
- [hit-plot-omitted-wedges-without-hits](bugs/status/hit-plot-omitted-wedges-without-hits.md): The plot of the hit rate omitted wedges without a hit
- [hit-rate-of-selected-frames](bugs/status/hit-rate-of-selected-frames.md): The hit rate was 100% for frames that had been selected as hits
- [hung-disk-stays-healthy](bugs/status/hung-disk-stays-healthy.md): A hung disk stayed "Healthy", and kept its repair tasks
- [idle-slots-not-counted](bugs/status/idle-slots-not-counted.md): After failed attempts, live slots were not counted as workers
- [misleading-texts-of-the-page](bugs/status/misleading-texts-of-the-page.md): Small faults of status and the page misled their readers
- [nothing-integrated](bugs/status/nothing-integrated.md): A run in which every crystal failed was "ok"
- [old-results-recent-after-drain](bugs/status/old-results-recent-after-drain.md): The hit rate of the last 10 s covered a whole run
- [oversized-frame-summary](bugs/status/oversized-frame-summary.md): A frame summary could exceed etcd's transaction size
- [short-loss-never-critical](bugs/status/short-loss-never-critical.md): Refused frames never made health critical
- [status-deposes-coordinators](bugs/status/status-deposes-coordinators.md): Status and exclusions deposed each coordinator in turn
- [status-ok-with-corrupt-member](bugs/status/status-ok-with-corrupt-member.md): Status was ok while an etcd member's database was corrupt
- [summary-omits-accept-disks](bugs/status/summary-omits-accept-disks.md): A stalled run advised adding a receiver while receivers awaited `accept-disks`
- [warning-hides-critical-headline](bugs/status/warning-hides-critical-headline.md): A warning hid another run's critical finding from the headline

## Bugs: tests

- [archiver-stopped-before-its-first-commit](bugs/tests/archiver-stopped-before-its-first-commit.md): A deletion test stopped the archiver before the registry knew its directory
- [deletion-position-was-read-too-late](bugs/tests/deletion-position-was-read-too-late.md): A test took a later position for that of a deletion
- [first-gateway-finished-before-its-kill](bugs/tests/first-gateway-finished-before-its-kill.md): A test's first gateway finished the run before its kill
- [foreign-client-takes-detector-messages](bugs/tests/foreign-client-takes-detector-messages.md): Any TCP client could take half of a test detector's messages
- [icon-request-fails-browser-tests](bugs/tests/icon-request-fails-browser-tests.md): The tab icon's request failed browser tests at random
- [mutation-check-depends-on-a-race](bugs/tests/mutation-check-depends-on-a-race.md): The check of one mutation failed now and then
- [mutation-needs-hundreds-of-seeds](bugs/tests/mutation-needs-hundreds-of-seeds.md): Two mutations of the simulation took hundreds of seeds to show
- [returned-corrupt-copy-failed-the-oracle](bugs/tests/returned-corrupt-copy-failed-the-oracle.md): The simulation took an unreachable result for a known loss
- [second-reading-of-changed-tests](bugs/tests/second-reading-of-changed-tests.md): A second reading of the changed tests and limits
- [second-reading-of-later-changes](bugs/tests/second-reading-of-later-changes.md): A second reading of the last changed tests, the limits and three promises
- [second-reading-of-the-last-fixes](bugs/tests/second-reading-of-the-last-fixes.md): A second reading of the last fixes' tests and limits
- [slow-merge-poll-yielded-twice](bugs/tests/slow-merge-poll-yielded-twice.md): Two merge tests took an interim report for the last of its poll
- [stack-dump-crashes-slow-test](bugs/tests/stack-dump-crashes-slow-test.md): The stack dump of a slow test crashed its process
- [stale-commit-missed-its-successor](bugs/tests/stale-commit-missed-its-successor.md): The mutation without a token check survived one run of eleven
- [stop-between-manifest-and-master](bugs/tests/stop-between-manifest-and-master.md): A test's deletion failed if its first archiver stopped within a job
- [tests-that-a-pause-failed](bugs/tests/tests-that-a-pause-failed.md): Three tests failed after a pause of a few seconds
- [thread-reused-the-pid-of-a-reader](bugs/tests/thread-reused-the-pid-of-a-reader.md): A test waited for a gateway's process whose id a thread had taken
- [tooltip-vanished-before-its-measurement](bugs/tests/tooltip-vanished-before-its-measurement.md): The test of the narrow page found no tooltip
- [unbounded-store-test](bugs/tests/unbounded-store-test.md): A store test allocated without a bound, and a late repeat undid a deletion
- [wait-matched-the-event-of-an-earlier-series](bugs/tests/wait-matched-the-event-of-an-earlier-series.md): A test's wait matched the event of an earlier series
- [watch-started-after-the-stall](bugs/tests/watch-started-after-the-stall.md): A test of `status --watch` waited for a headline that had passed

## Bugs: workers

- [autoscaler-counts-refused-workers](bugs/workers/autoscaler-counts-refused-workers.md): The autoscaler counted an idle worker with another fingerprint as capacity
- [autoscaler-keeps-refused-job](bugs/workers/autoscaler-keeps-refused-job.md): `autoscale` replaced no lost job while a refused one idled
- [autoscaler-on-current-slurm](bugs/workers/autoscaler-on-current-slurm.md): `autoscale` worked on no Slurm since 23.02, and leaked jobs in a federation
- [autoscaler-refuses-valid-scripts](bugs/workers/autoscaler-refuses-valid-scripts.md): The autoscaler refused a quoted `-a`, and misreported a UTF-16 script
- [caught-read-error](bugs/workers/caught-read-error.md): A caught MemoryError in a frame read committed a partial result
- [crystal-counts-outside-wedge](bugs/workers/crystal-counts-outside-wedge.md): `crystal_counts` accepts a frame outside the wedge
- [delayed-truncation-is-accepted](bugs/workers/delayed-truncation-is-accepted.md): A truncation long after the open was accepted
- [digest-covers-unimported-copies](bugs/workers/digest-covers-unimported-copies.md): An edit of a module that nothing imported stopped a run
- [digest-misses-named-files](bugs/workers/digest-misses-named-files.md): The code digest missed files that a command names
- [digest-misses-new-files](bugs/workers/digest-misses-new-files.md): The code digest missed files that appeared, disappeared or had a space in their path
- [digest-misses-search-path](bugs/workers/digest-misses-search-path.md): The code digest missed modules on `sys.path` and `PYTHONPATH`
- [dry-run-makes-output-an-input](bugs/workers/dry-run-makes-output-an-input.md): After a dry run, a slot takes its program's output for an input
- [edited-input-mixed-results](bugs/workers/edited-input-mixed-results.md): An edited input file mixed two results without a mark
- [edited-processor](bugs/workers/edited-processor.md): An edited processor mixed two programs' results in one run
- [escaped-dollar-in-command](bugs/workers/escaped-dollar-in-command.md): `--command` kept the backslash of `\$` in double quotes
- [example-marks-no-hits](bugs/workers/example-marks-no-hits.md): `--keep hits` discarded nothing with the tutorial's processor
- [failure-hides-no-workers](bugs/workers/failure-hides-no-workers.md): One failure hid that a run had no workers
- [generated-script-marks-run](bugs/workers/generated-script-marks-run.md): A job script that a Python processor wrote for each wedge marked every run as mixed code
- [hits-from-a-list-selected-nothing](bugs/workers/hits-from-a-list-selected-nothing.md): Hits that a processor marked without reading a frame selected nothing
- [hung-scratch-disk](bugs/workers/hung-scratch-disk.md): A worker with a hung scratch disk renewed its lease for ever
- [idle-claims-starve-other-fingerprint](bugs/workers/idle-claims-starve-other-fingerprint.md): Expiring claims of one fingerprint starved the claims of another
- [idle-claims-starve-other-processor](bugs/workers/idle-claims-starve-other-processor.md): Expiring claims of one processor starved the claims of another
- [ignored-sigchld](bugs/workers/ignored-sigchld.md): With an inherited ignored SIGCHLD, a crashed program's output was accepted
- [import-accepts-corrupt-description](bugs/workers/import-accepts-corrupt-description.md): `run import` accepted a corrupt `RUN_run.json`
- [import-output-deadlock](bugs/workers/import-output-deadlock.md): A worker hung at its start if its processor printed much at import
- [inotify-limits-fail-attempts](bugs/workers/inotify-limits-fail-attempts.md): The limits of inotify failed correct attempts
- [lost-description](bugs/workers/lost-description.md): The loss of a run's description made its released frames unreadable
- [master-descriptor-limit](bugs/workers/master-descriptor-limit.md): Open: one open dataset cannot read more wedge files than the process has descriptors
- [other-python-syntax-hides-imports](bugs/workers/other-python-syntax-hides-imports.md): A script with the syntax of another Python hid its imports from the digest
- [output-read-early](bugs/workers/output-read-early.md): A program's output was read before its end, or was truncated by a full disk
- [packages-and-programs-mixed-results](bugs/workers/packages-and-programs-mixed-results.md): Two versions of a package or program mixed unnoticed, and two kinds of program were refused for ever
- [peakfinder-calls-spots-non-hits](bugs/workers/peakfinder-calls-spots-non-hits.md): `peakfinder` took saturated, dense and faint spots for blank frames
- [peakfinder-dense-spots-between-pixels](bugs/workers/peakfinder-dense-spots-between-pixels.md): `peakfinder` called frames of bright, dense spots non-hits
- [peakfinder-faint-patches](bugs/workers/peakfinder-faint-patches.md): `peakfinder` called frames of faint, overlapping spots non-hits
- [peakfinder-false-peaks](bugs/workers/peakfinder-false-peaks.md): Hot pixels and cut spots made false hits
- [peakfinder-guessed-defects](bugs/workers/peakfinder-guessed-defects.md): `peakfinder` took spots for defects without evidence, and an offset for photons
- [prefetch-timeout-under-gil](bugs/workers/prefetch-timeout-under-gil.md): Every attempt failed if native code held the GIL for 30 s
- [program-failures-counted-as-non-hits](bugs/workers/program-failures-counted-as-non-hits.md): Some failures of CrystFEL and DIALS counted as non-hits or as unindexable
- [removed-scratch-directory](bugs/workers/removed-scratch-directory.md): A worker failed every wedge after its scratch directory was removed
- [reopened-standard-output](bugs/workers/reopened-standard-output.md): A program that reopens its standard output has a truncated result accepted
- [resized-standard-output-is-refused](bugs/workers/resized-standard-output-is-refused.md): A program that only resized its standard output was refused
- [restarted-program-counts-twice](bugs/workers/restarted-program-counts-twice.md): A program that was started again multiplied the counts of its wedge
- [rewritten-file-refuses-commits](bugs/workers/rewritten-file-refuses-commits.md): A file that the program rewrote on some wedges had the other commits refused
- [rewritten-parameter-file](bugs/workers/rewritten-parameter-file.md): A command that wrote a parameter file failed for ever
- [same-code-has-two-fingerprints](bugs/workers/same-code-has-two-fingerprints.md): Workers with the same code had different fingerprints
- [script-that-no-word-names](bugs/workers/script-that-no-word-names.md): A shell script that no word names could differ without a mark
- [shadowed-import-mixes-results](bugs/workers/shadowed-import-mixes-results.md): An edit of an imported module mixed the results of two programs
- [sigcont-hides-sigterm](bugs/workers/sigcont-hides-sigterm.md): SIGCONT before SIGTERM hid the signal from a slot's trace
- [signal-handler-disables-timeout](bugs/workers/signal-handler-disables-timeout.md): A slow signal handler disabled the timeout of a frame's future
- [staged-copy-gets-no-dry-run](bugs/workers/staged-copy-gets-no-dry-run.md): A new host gets no wedge if its local copy has the name of the original
- [staged-file-locks-out-new-host](bugs/workers/staged-file-locks-out-new-host.md): A file that the program created once locked out workers on other hosts
- [stale-bytecode-under-new-digest](bugs/workers/stale-bytecode-under-new-digest.md): A worker ran old bytecode under the digest of the edited source
- [surviving-programs](bugs/workers/surviving-programs.md): Programs outlived their attempt or their worker
- [thread-limit-ended-workers](bugs/workers/thread-limit-ended-workers.md): At the limit of threads, workers and registry nodes exited with a traceback
- [tmpdir-too-long-for-sockets](bugs/workers/tmpdir-too-long-for-sockets.md): A program's `TMPDIR` was too long for Unix sockets
- [transform-ignores-markers-of-other-channels](bugs/workers/transform-ignores-markers-of-other-channels.md): A transform turned the invalid pixels of a second channel into photons
- [transform-refuses-large-user-data](bugs/workers/transform-refuses-large-user-data.md): `--transform` failed on every attempt for an image with large `user_data`
- [unhashed-directory-and-file-lists](bugs/workers/unhashed-directory-and-file-lists.md): The digest missed `python DIRECTORY` and parameter files in two notations
- [unhashed-script-forms](bugs/workers/unhashed-script-forms.md): Three ways to name code were missing from the digest
- [unobserved-signals](bugs/workers/unobserved-signals.md): A signal that the worker did not see truncated an accepted result
- [unseekable-standard-output](bugs/workers/unseekable-standard-output.md): A program could no longer write HDF5 to its standard output
- [used-shared-memory-removed](bugs/workers/used-shared-memory-removed.md): A worker removed a shared memory file that another process had open
- [withheld-wedges-blamed-on-fingerprint](bugs/workers/withheld-wedges-blamed-on-fingerprint.md): Status blamed the workers' fingerprint for wedges that awaited the archive
- [worker-replaces-results](bugs/workers/worker-replaces-results.md): The worker credential could destroy accepted results
