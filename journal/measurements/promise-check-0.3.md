# Independent check of the archive and the promises, for 0.3.0

The rebuilt archive passed its own tests, the simulation and all 39 scripts that reproduce the faults of 0.2.0 (c7a183d). In 0.2.0
every fault had been at a seam between two features, so this check, by a model that wrote none of the code, looked only there.

## Method

1. Read the retention, archive, adoption, exclusion, completeness and host identity code, and list what could go wrong.
2. Try each guess on a real local cluster, through the public API and the commands: about 30 scenarios.
3. Run random sequences of an operator's actions on three receivers of 30 MB: 26 or 34 steps for each seed.
4. Upgrade a cluster that the real 0.2.0 had just written, with and without the restore of a dump of 0.2.0. It had two archive
   directories, discards, symbolic links, another wedge size, a deleted original and a reused name.

The random steps were: a new run with gaps under either `on_gap`, processing, `reprocess` with another geometry, wedge size or only
hits, deletion with and without `--force`, removal of the deleted run's directory, name reuse, repeats, a killed or paused archiver,
an unmount, a move, `--forget`, a change of `--keep`, dump and restore, a killed coordinator or receiver, a wiped receiver, a removed master file,
`export` and `verify`. At the end each acknowledged frame had to be readable or a discarded non-hit. Each master file had to show the
right pixels, metadata and distance, each results file had to equal `iter_results`, and each run had to be deletable without `--force`.
Two of 41 seeds found a fault, and pass now. The driver is not kept: it reads files that only this layout has, and takes a minute for a seed.

## Faults found

Each has a test, most of them in `tests/faults/test_archive_combinations.py`.

| Seam | What happened | Fix |
|---|---|---|
| Restore, name reuse | A forgotten run returned as `RUN+` and got a new directory. 14 of 22 frames were released into the old one, and listed as lost | It keeps its directory and file names (`RunInfo.archive_name`) |
| Restore, move | The registry knew the id, so nobody told it the new path. An export got 0 of 55 frames | Running archivers register the path again |
| Restore, bounded tombstones | Each run that had been deleted over 10 minutes before the dump returned, to be processed again | The archive's record keeps the highest removed tombstone |
| Two restores | After an old dump and then the right one, released results were lost: they were in `*.superseded-*` | The next results file takes them from there |
| Leases, release | Hung workers held every wedge, and the sender stopped at 100 of 200 frames | A leased wedge goes last, above 75% and after 10 s |
| One run, all slots | A user's file had a run's name. Its jobs came first and failed, so nothing was released: 75 of 200 frames | Such a name counts as taken, and a run with two failing jobs goes last |
| Run jobs, release | Any run job released its results while space was short, whatever their size, so hosts without the mount could not read a live run | The 5% threshold applies to the grant |
| `--keep hits`, lost file | A file with only the metadata of non-hits could vanish: healthy, archived, and never written again | A bitmap of stubs for each directory. The file is rewritten, or status is critical |
| New directory, `is_archived` | True at once, on the strength of the directory that had been removed | The present archive must be current too |
| Copy of the archive | Archivers worked on both, and the run was "archived" with 17 of 18 files in one | Refused if path and inode of the marker differ. A new path makes every run job due |
| `--forget`, shared frames | The original could be deleted while only its directory held the frames of a reprocessed run | Refused also without a present archive |
| Export, archive | `export results` replaced the archive's results file, which can be a last copy | Refused |
| Lost file, `iter_frames` | The read ended at the first lost file | It raises after the other frames |
| Lost copies, archive | Frames that both receivers had lost were reported as lost, although the archive had them | They are read from there |
| `reprocess`, name reuse | Under the name of its deleted original, a run's wedge files keep the old geometry | A warning. The master file is right |
| Gateway | A wrong geometry was not logged | Logged when the run is created |

Options that were not taken:

- **Keeping the tombstones of archived runs** would grow without a bound. A marker of deletion in the directory would need a job and a mount.
- **Revoking the lease at its release** would cost the result of each slow worker, although most have fetched their wedge by then.
  With six real workers that hung before their first read, 200 frames were saved in 12 s, and all wedges were complete 31 s after they woke.
- **Refusing every second path of an archive** would forbid hosts with other mount points.
- **Scrubbing earlier archives.** The usual reason to leave one is that it hangs, and each attempt would cost a slot for good.

## Guesses that were wrong

A repeat of a released frame with other bytes is refused, in the same session or a new one. Another run's file under a wedge's name is
reported and masked. A removed marker, `--forget` during an unmount, a directory that is moved away and back, a renamed directory, a wedge
larger than the receivers, and a hits-only run over a run without hits all lost nothing. The upgraded cluster read every kept frame, before
and after the directories of deleted runs were removed.

## Changed and deleted tests

| Change | Verdict |
|---|---|
| The arbiter's tests | Two checks were lost: reads recover after an overload, and every class advances at a load of 0.93. Restored, and they pass |
| The splicer's tests | Nothing checked an unaligned payload or a closed socket with `sendfile`. Restored, and they pass |
| The reply window's and the request queue's tests | `test_scheduling.py` has stalled readers and a hung disk |
| The mutations that released a frame before its result | Removed with that rule. Four for the new rules replace them |
| A first wedge that hangs is "Stalled" after minutes, not after 26 s | Looser by design, since a processor may take 30 s. It is a warning before that |
| A following export and an outage of the registry | Split into two tests, as strict |
| Limits of the compression ratio | The model changed, and the ranges are narrower |
| An endpoint listed twice, a block size of 0, symbolic links, "Not listed" | The behavior changed on purpose, and the new one is asserted |
| An aborted qualification may have gaps | Its senders were killed, and it still fails |
| The simulation allows the exclusion of gaps that a sender or user gave up, in every run over the frames | It follows inheritance and `on_gap` |
| The simulation's check of `is_archived` counts damaged frames as present | Looser: damage that nothing has read yet cannot be known |
| The benchmarks of result latency and of latency at a low rate | Deleted. `qualify capacity` prints both latencies, but no longer the parts of the first |

## What remains

Most of these were fixed afterwards: see [archive-weaknesses.md](archive-weaknesses.md).

| Weakness | Consequence |
|---|---|
| An earlier archive directory is not scrubbed | If it is lost, its runs stay healthy and archived until a read or `verify`. If its marker is gone too, only `verify` says so |
| Files that are not released are listed, but not read again | `is_archived` can be true over damaged pixels. A release and a deletion read them first |
| `is_archived` describes the files | It is true for a finished run whose wedges have no result yet |
| The first start of an archiver or a receiver has no id to compare | It accepts an empty mount point. So does an archiver after the restore of a dump that predates the archive |
| A description of 0.2.0 lacks the run's settings | A restore does not bring back such a run unless an upgraded archiver had seen it. Its files stay |
| A restore forgets exclusions and sessions | A returned run with `on_gap="exclude"` waits on its gaps until `run exclude --gaps`, as status advises |
| `verify` does not read the metadata of discarded frames | Only the scrub finds its loss |
| The upgrade copies a run from an earlier directory if 0.2.0 had begun another for it | Its released frames take space twice |

## The new data path

A second check, also by a model that wrote none of the code, covered the sender's helper process, shared memory, the free-threaded
receiver and its store, receiver identity, and the coordinator's claims and commits. The promises were the five of `docs/guarantees.md`.
The machine was shared, mostly at a load of 30 to 80 on 32 cores, so the runs say nothing about rates.

### Runs

| Scenario | Seed | Commit | Faults | Frames read back | Verdict |
|---|---|---|---|---|---|
| Large frames, 22 runs, 9 min | 9101 | e995593 | 163, and 47 kills and 88 pauses of helpers | 12,927 | Passed |
| `dense-faults`, 45 runs, 9 min | 9102 | e995593 | 296 | 24,801 | **Failed**: traces 1 and 2. The traceback left promises 2 to 5 incomplete |
| `random-faults`, 21 runs, 7 min | 9103 | 37e0878 | 230 | 83,901 | Passed |
| `archive-release`, 22 s | 9104 | 37e0878 | 3 | 770 | Passed |
| Unpaced script, 27 runs, 3.5 min | 9105 | 87dbbb6 | 33 on receivers, and 4 kills and 25 pauses of helpers | 201,000 | Passed |
| `dense-faults`, 45 runs, 10 min | 9102 | 87dbbb6 | 265 | 23,714 | **Failed**: trace 3 |
| Large frames, 15 runs, 7 min | 9106 | 6b864d6 | 109, and 24 kills and 60 pauses of helpers | 8,985 | Passed |
| `dense-faults`, 45 runs, 8 min | 9102 | 6b864d6 | 292 | 24,310 | **Failed**: trace 4 |
| `dense-faults`, 20 runs, 3 min | 9107 | d3642c9 | 139 | 9,853 | Passed. It is shorter and has another seed, so it does not clear trace 4 |
| `dense-faults`, 15 runs, 4 min | 9201 | Before ee70620 | 85 | 8,139 | Passed. This run and those below had the checker with release times, at a load of 150 to 300 |
| `dense-faults`, 30 runs, 7 min | 9102 | Before ee70620 | 164 | 15,765 | Passed, so a pass does not clear trace 4 |
| `dense-faults`, 30 runs, 6 min | 9203 | 54621e9 | 196 | 16,258 | Passed |
| `dense-faults`, 45 runs, 10 min | 9102 | After ee70620 | 263 | 24,827 | **Failed**: trace 5. No drop or exclusion was reported |

"Large frames" is `large-frames-hour` without archivers or a capacity, with 603 frames of 1 to 4 MB at 40 frames/s in each run, and
receiver faults twice as often. Its source had `START_BYTES_PER_SECOND = 1` and `RESTART_DELAY = 0.5`. Helpers sent at least 10.8 and 6.9 GB.
The script kept the real threshold, and helpers sent 20 GB. Three threads sent pooled and copied frames of 1 to 4 MB, or of 0.1 to 9 kB,
while three read the newest ones, and every byte was compared. No run lost an acknowledged frame or returned wrong bytes, and no receiver crashed.

### Traces

1. **Drops left fewer than two copies, in two runs.** The frames had been released. A repeat in one run, and a rolled-back disk in the other, then
   made them required again. The checker took the final set of released frames for all that were ever released. Coordinators now record each
   cancellation (`ReleaseCancelled`), and only the drops before it are excused. This cause is inferred from the order of writes and drops.
2. **A receiver logged a traceback** for a reset during a handshake. It was harmless: see below.
3. **A reprocessed run excluded four saved frames.** They had been discarded and released, which is a reason to exclude them for good, and an old
   disk brought them back. The checker now accepts that for the runs that existed at the cancellation.
4. **A drop left 11 frames with one copy on the receivers for 0.28 s.** They were released, and two drops were on their way when a third copy, from an earlier
   repair, cancelled the release. The second drop ran 5 ms later. Ten of the frames were also in the archive. One was a discarded non-hit, which became required with a
   single copy. 0f9102e, which was written independently, restores such a frame only with two copies. Archived frames now need two copies too: see
   [replica-reconciler.md](../decisions/replica-reconciler.md#cancelling-a-release). The check was left as it is.
5. **The read-back listed eight acknowledged frames as lost.** They were discarded and released, so the read skipped them. An old disk restored them 0.38 s into
   the read-back, before it fetched the discarded set. The two that were traced were in the archive when the run was deleted, and the check of that deletion
   reported none. The read-back now fetches the sets before its read too, and reads the restored frames again. A frame that is both discarded and restored between
   the two fetches would still be reported. The long run was not repeated.

A second review found that the changes for traces 1 and 3 excused too much. They were replaced: see [history-checker.md](../decisions/history-checker.md#release-times).

### Faults found

| Found by | What happened | Fix |
|---|---|---|
| Reading | A `Path` in `sys.path` ended the sender's thread when the helper was to start, at 512 MiB/s. Every buffered frame failed | Only strings are passed on |
| Reading | So did the death of a helper while no thread could be started | The reaper thread is optional |
| Reading | A fork that used its parent's sender wrote over a frame in the shared pool, before its checksum. The manual forbids that use, but the wrong bytes would have been acknowledged | The pool refuses a fork |
| Logs of two runs | After SIGTERM, a thread used the closed descriptor of a data directory. The receiver logged "replace the disk" and quarantined its records in memory | The directories stay open until the exit |
| Trace 2 | asyncio keeps a stream's error in a second future, and logs it if that is finalized before its protocol | `abort_stream` awaits it |

Reading found no state that the receiver's threads share unsafely, and no fault in identity, claims or commits. Two guesses were wrong: a batch keeps
its payloads after its outcome, so the helper cannot checksum a reused buffer, and a commit is never parked, so it needs no renewals.

Not tested: power loss, the gateway's remote frames under faults, and a cache directory that has lost part of the free-threaded Python. By the
code, such a receiver fails to start, and `cluster install-python` repairs nothing until the directory is removed.

## The check after the last fixes

A third check, by a model that wrote none of the fixes since 6b62244. Up to five clusters shared 10 cores, at a load of 150 to 300, so the runs say nothing about rates.

| Scenario | Seed | Commit | Faults | Frames read back | Verdict |
|---|---|---|---|---|---|
| `dense-faults`, 45 runs, 14 min | 9102 | fba7152 | 250, until run 16 | 25,357 | Passed |
| `dense-faults`, 45 runs, 12 min | 9102 | 3db8ea5 | 274, until run 22 | 24,810 | Passed |
| Bursts of 2 to 9 MB frames, 22 runs, 10 min | 9301 | fba7152 | 166 | 2,136 | **Failed**: trace 6. The same history passes the corrected checker |
| Bursts of 0.1 to 20 kB frames, 22 runs, 16 min | 9302 | fba7152 | 145 | 184,212 | **Failed**: trace 6. The same history passes the corrected checker |
| Restore script, 1 to 6 MB, 34 runs, 11 min | 9303 | fba7152 | 94, and 8 restores | 2,058 | Lost nothing, but showed trace 7 |
| Restore script, 0.1 to 8 kB, 41 runs, 13 min | 9304 | fba7152 | 107, and 7 restores | 443,467 | Lost nothing, but showed trace 7 |
| Restore script, 0.1 to 8 kB, 27 runs, 9 min | 9305 | 3db8ea5 | 62, and 4 restores | 129,920 | Passed |

The two burst scenarios had `--release --keep hits`, reprocessing, deletions, and no worker process for twice 80 s. Random faults end at the load's scheduled
end, so on a busy machine the later runs get none.

A scenario cannot restore the registry, so a script did, with dumps that were 5 to 60 s old. It had bursts, `--release --keep hits`, absent workers and deletions,
and it killed and paused receivers, coordinators and archivers. It lost no disk. It checked each acknowledged frame before a deletion, each result's checksums,
and the watermark and the uniqueness of results between restores. At the end, each acknowledged hit had to be in the archive, and in a results file. It counts a frame
each time that it reads it. Its first start, with seeds 9303 and 9304, ended after 90 s with an error in the script. Seed 9304 had a gap in every wedge, so it discarded little.

6. **97 observations of a wedge that was released before it had a result.** The checker still had the rule of 0.2.0, and no earlier history had broken it. Such a release is
   documented, but the wedge must be whole. The checker now reports a frame that is discarded before its wedge has a result. It does not check the order of releases.
7. **The archive emptied the results files of runs that were deleted after the dump.** Such a run returns, but its packed tables are gone, so the registry listed no result.
   The archiver moved the results to `*.superseded-*`, called the wedges "missing", and status said "Archived". In 25 of 74 directories, the results file lacked results, and none was lost.
   A lost table without a restore takes the same path. Unlisted results now count as lost, and their file stays unless there is a result to add. With seed 9305,
   five runs returned, none was called archived, and all 26 files were whole. The status of such a run is still critical, and advises `run reprocess`, until it is deleted with `--force`.

The qualification also left the archive directory of each reprocessed run: 9 GB after 22 runs. It now removes it with the original's.

### Review of the changed tests

| Change | Verdict |
|---|---|
| 35a5b6f: a repair copy counts as verified after any drain request | Too loose. It now counts only if it was written during the drain of a verified copy, and that drain is not cancelled. Seeds 17000000 to 17002999 pass |
| 35a5b6f: the operator gives up a corrupt unacknowledged frame | Sound. Status must name it, and no needed copy justifies it |
| 0b4bd52, 7a621bb: the audit ignores a quarantined copy of a discarded frame | Sound. It applies only while the session's repeats are unresolved |
| aa88d50: `check_run_not_found` | The simulation accepts `RunNotFoundError` for any placeholder, as before. Only unit tests check that reply |
| fba7152: a unit test replaces seed 11022274 | It checks only the model's reader. The product's `Run` has a test. The `frame_set_id` that leases, previews and export audits send has none |
| 68e3c10: seed 7093923 expects a merge | The behavior changed. No test asserts a refused link in the simulation now, and 2,000 seeds reached none |
| 54621e9 to 19c1bc8 | As strict, and stricter for copy counts and full disks. Tests with `default_registry_timeout` no longer exercise a short timeout on registry calls |
| 54b598f to 2d6ab6b | The model keeps the 5% bound, and its 17 trials include the full one. The cluster test accepts any rate that held in a full trial, so only the model checks the choice |

## Recorded histories with power loss

An independent tester (a model) ran 936dfe5 as separate processes on one machine, at a load of 30 to 200: three registry nodes and six receivers,
each on its own loop file system. A power loss was SIGKILL, `EXT4_IOC_SHUTDOWN` without a log flush, and a new mount. An unsynced file was gone after each.
Its checker imports nothing from the product. It caught 30 of 30 corruptions of a record, and named the lost frames when synced writes were discarded on purpose.

| Workload | Runs | Clients |
|---|---|---|
| Leases | 7 | The lease API, partitioned senders, conflicts, exclusions and forced deletions |
| Pipeline | 12 | Bursty and partitioned senders, the gateway, real workers, release, `--keep hits`, stages, reprocessing, deletions, and 18 restores or recoveries |
| The three failures | 3 | 9 MB frames at 540 MB/s, a pause of 40 s, two killed receivers, and 150 worker processes |

In 48 minutes there were 649 attempts at a fault, with 1,162 power losses of a disk, the registry's included, and partitions. None of 195,484 acknowledged
frames was lost, no wedge had two results, and no watermark fell except across a restore.

One run found [a registry that stayed down](../bugs/registry/empty-voter-omits-learner.md). Six others raised alarms that the tester traced to the harness, its timeouts or
documented behavior, one of them only probably. Adoption after a restore once took 120 s. The 150 workers needed 5.5 to 12 s to register, for lack
of cores, and the slowest acknowledgment took 12.4 s, so a join within one second was not shown.

Not checked: time bounds, the full rate, a disk's volatile cache, torn sectors, XFS, five registry nodes, drains, exports and `--command`.
