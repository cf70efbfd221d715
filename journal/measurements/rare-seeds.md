# Rare simulation seeds

Each sweep ran `python -m tests.simulation --fast` over new seeds, after every earlier failure had been fixed.

| First seed | Seeds | Commit | Failures | Product faults among them |
|---|---|---|---|---|
| 7,000,000 | 201,600 | f37d951 | 15 | 14 |
| 9,000,000 | 201,600 | d3642c9 | 1 | 1 |
| 11,000,000 | 100,800 | 35bce50 | 2 | 1 |
| 13,000,000 | 201,600 | 246be76 | 7 | 3 |
| 14,000,000 | 201,600 | 83df834 | 5 | 3 |
| 15,000,000 | 201,600 | fba7152 | 3 | 3 |
| 16,000,000 | 201,600 | 7a621bb | **0** | |
| 17,000,000 | 100,800 | a5dbad1 | **0** | |
| 1,001,000,000, with stages | 64,000 | a5dbad1 | 9 | 0: see the last section and [stages.md](../decisions/stages.md) |

The count rose after d3642c9, when restores got new rules and the model's operator stopped avoiding some cases. One clean sweep is weak
evidence of none: a fault that shows once in 200,000 seeds escapes it in one case of three. The first four sections are of the first sweep.

## A frame count that excludes saved frames after a restore

- **7069492, 7038124, 7100269: product, fixed.** One adopted directory ended the wait for the archive, even the empty one of a
  reprocessed run. `State.awaits_adoption` now requires an adopted directory for each run from before the recovery.
- **7161305, 7180121: product, fixed.** The last frame of a forgotten session was quarantined, and only sealing waited for read
  retries. A finish and an exclusion of gaps now wait too, bounded by `QUARANTINE_TIMEOUT`, after which the count includes the frame. A new session does not wait.
- **7099039: product, fixed.** The dump holds a pending finish and predates the first `OpenArchive`, so the restored registry applies the
  finish without knowing of the archive. `check_frame_count` can only mark the count as uncertain afterwards. The model's operator
  avoids this case, but a stored request does not. The oracle is unchanged, because docs/archive.md says that a finish waits.
  A recovery that knows no archive now forgets a pending finish, as it forgets any request after the dump.
  Receivers now also store the archive's registration ([restore-evidence.md](../decisions/restore-evidence.md)), and the operator no longer avoids the case.
## Adoption order and guessed run ids after a restore

- **7023970, 7014139 (product).** A restore made an ended session active again. Its partition blocked the adoption from a later, forgotten
  session, so its own unacknowledged bytes replaced an acknowledged frame. Only later sessions block now, and their frames have precedence.
  Without a session record, a later unacknowledged write cannot be told from an acknowledged one, and still wins if its bytes differ.
  The other version is now kept and reported ([restore-evidence.md](../decisions/restore-evidence.md)).
- **7108869 (product).** A parked `FinishRun` for a recovered run finished the archived run that later took its guessed id. Parked calls now
  fail when a placeholder loses its id. A request that is first sent or repeated after that still reached the other run.
  Requests now name the frame set too, which replaces that fix.
## Stale copies of discarded frames, and a stale frame table

- 7008751, 7118436 (product). A stale copy of a discarded frame counted as a repeat and cancelled the discard. It was corrupt, or on a
  retired receiver, so status reported a loss for ever. Such a frame is now restored only after repair has given it two copies.
  The cost: an unreported repeat with one copy left stays discarded, and its wedge unreleased, until a second failure domain accepts a copy.
- 7112403 (model). The audit fetched the frame table 3 ms after a quarantined frame became readable, before its receiver had reported that.
  The row had size 0, correctly, and the audit used it 4 s later. It now fetches such a table again; a row that still has size 0 fails as before.

## A hard link over the last intact copy of a released frame

- **7093923 (product, fixed).** A wedge job rebuilt a removed file without a frame that only a directory outside `job.sources` held, and
  linked it over that directory's file. The frame survived only in `*.damaged-*`, which no reader opens.
- **7041046, 7024622 (product, fixed).** A job kept its lease after its run was deleted, while a second job wrote and released the wedge for
  the reprocessed run. The first then linked its file, corrupt by then, over that one. The indexes were equal, so no `*.damaged-*` was kept.
- `replace_with_link` now reads both files, and refuses if the source lacks an intact frame or a stub. The job then updates the target
  separately, which costs a second copy of that wedge. The oracle is unchanged. Seed 15199681, below, made that the exception.
- The leases overlapped because their keys name the oldest run over the frames. A renewal or commit under any other run is now refused, so
  these two seeds no longer reach the link. A key by frame set was rejected: the job would go on writing to a deleted run's directory.
  A writer without a valid lease can still be running, as after an expiry, and is fenced on the file system.

## After those fixes

Seeds 9,000,000 to 9,201,599 on d3642c9 had one failure, 9160737 (product, fixed). A released frame was sent again, both new copies were
quarantined, and one was dropped.

- **The first diagnosis was wrong.** It blamed the drop of unreadable copies, which waits for 10 s. This drop came after 0.2 s. A copy task for
  the repeat had ended, and its target's copy counted as a repeat only if the source still had a readable one. A task now remembers which of
  its frames were already released when it was planned. That change alone makes the seed pass.
- **The suspected fault existed too.** After 10 s, a quarantined copy of a released frame was dropped on the strength of an old verification.
  It now makes its wedge job due, and goes only if that job reads the frame back. It also stays while a readable repeat exists elsewhere.
- **A discarded frame has no file to verify.** Its quarantined copy stays while its session is active, since a report would make it required.
  It was dropped after that at first, which could lose a repeat. Seed 14164370, below, reversed that.

## Seeds 11,000,000 to 11,100,799

On 35bce50, two failed.

- **11022274 (model).** The model's reader asked for the frame table of a placeholder whose guessed id had just gone to another run, and
  recorded that run's frame 0 as saved in the placeholder's frame set. The status that lacked frame 0 was right. `Run` names the frame set in
  each such request, and the model did not. It now does, and gets the same refusal. The oracle is unchanged. Four other callers in the
  product omitted it too, and now name it: the trial, the export audit, a lease's search for released frames, and the preview.
- **11051053 (product).** A master file was removed after its last run job, so only the scrub could find that. Run checks and wedge
  read-backs took turns on one timer, and a pass over five runs needed ten pauses of about 18 s. Each kind now has its own timer, which halves that
  pass, and the scrub's share of an idle slot doubles to about 4%. The shared timer had a second defect: its pause came from the shorter of the last two
  jobs, usually the run job, so the read-back of large wedges could far exceed its 2%. The change alters this seed's schedule, so a state-machine test covers it.

Still open: the time to notice a removed master file grows with the number of runs. A wedge job could report the absence at once, with a new field in its commit.

## A drain during a stalled drop, and a drain of a corrupt unacknowledged frame

Two of the seeds 13,000,000 to 13,201,599 on 246be76. The first guess, that the changes to restores caused them, was wrong: neither seed has a restore.

- **13200710 (oracle).** A drop relied on verified copies on receivers 0 and 2, and stalled for 4 s. Receiver 0 was drained into receiver 1,
  which was then destroyed. The oracle accepts the loss of a verified copy before a pending drop, but did not accept the loss of its replacement.
  No product can pass that check: the loss may come an instant before the drop, and a drain that waited for the drop would leave the same one copy.
  A repair copy now counts as verified if it was written during the uncancelled drain of a verified holder. So its loss also counts towards a double loss.
  Still open: a `Copy` does not cancel a pending drop of the same record, so a repair onto that receiver counts only after the stall.
- **13172203 (model).** A power loss left one copy of an unacknowledged frame, which then became corrupt. The registry cannot tell it from an
  acknowledged frame whose other copy was rolled back, so it holds the drain and asks for `--dead` ([restore-evidence.md](../decisions/restore-evidence.md)).
  The model's operator did that only after a double loss. It now also does for a corrupt copy that no client needs, but only if status counts it.

## Missed targets behind a blocked drain

- **13103931 and 13142664 (model).** Both have the cause of 13172203. The audit named a missed target only because it counts a draining
  receiver until that is retired. The reconciler, which was suspected first, had met every target. Each trace is unchanged until the operator reads status, at about 110 s.
- **A related case (product, found by reading).** A quarantined repeat also blocks a drain if its frame is lost, in the archive or at its required
  address. Status did not count it as unreadable, so for a frame lost from the archive `drain` waited without naming a cause. Status now counts both.

Still open: a quarantined repeat of an archived frame blocks a drain until an archiver has verified the file, and `drain` does not name that cause.
- **A neighbouring fault (product, fixed).** A workload biased towards drains found that a drain examined its receiver's inventory only once.
  A copy that was reported later was given up without a verification of the others, which were both corrupt. Each addition is now examined too.

## Seeds 13,000,000 to 13,201,599: a rewritten results file, and a late report

- **13027807, 13067640 (product).** A results file was removed, and a result was lost on the receivers. The scrub's run job wrote a new
  file without that result, and `is_archived` stayed true until its commit, which a crash could have prevented. The renewal before each
  replacement now durably marks the run's files as outdated. Testing for lost results in `is_archived` was rejected: a result that the job
  skipped can return before the commit. The cost is one more registry write for each run job that replaces a file.
- **13145342 (product).** The first guess, a slow scrub, was wrong. A frame was discarded and released before the report of its second
  write was applied. The report found one quarantined copy, whose `Drop` had been accepted, and cancelled the release, so status listed a loss.
  A receiver now omits a quarantined copy whose drop is pending, as it omits a readable one. Such a report also waits until each live
  receiver has accepted or ignored the drop of the copies that were listed at the release.

A late report could still cancel a release because of a stale copy. Seed 15016043, below, closed that.

## Seeds 14,000,000 to 14,201,599: placeholders that the archive replaces

- **14116149 (product and oracle).** An adoption removed a placeholder, and its parked finish got "was deleted". `Run.delete` takes that error
  for success, so it could return with every frame still stored. A request for an absent run without a tombstone now gets a `PreconditionError` that
  names the run which has its frames. That also covers a handle from before the restore. The oracle always accepted a missing placeholder, but
  looked the run up by id when the reply arrived, and by then another run had that id. It now uses the run that the request named.
- **14184636 (model).** The operator deleted a placeholder, and recorded its guessed id as deleted. It then sent a forced deletion for the
  archived run with that id. It now records no guessed id, and names the frame set as `Run.delete` does. The oracle is unchanged.
- **14197917 (model).** A sender opened on a placeholder, whose `on_gap` is `"wait"`, and reported failures after the archived run had returned
  with `"exclude"`. The exclusion was right. The model now takes the policy from the frame set's runs, and not from the sender's handle.

Two workloads biased towards early dumps, deletions and delayed replies, of over 3,000 seeds each, found nothing more.
Seeds 11022274 and 13103931 no longer reach their cases. A direct test replaces the first, and two other seeds cover the second.

Still open: after a restore, a deletion that is repeated once its tombstone has expired gets that `PreconditionError`, if another run shares the frames.

A forgotten run whose frames had no run yet was also reported as deleted. It now gets that error while a receiver lists its frames, an inventory
is missing, or the archive scan is pending. Refusing every id from before the restore that has no tombstone would be simpler, but tombstones expire,
and a repeated deletion would then fail permanently.

Still open: a deletion of a run from before the restore, repeated after its tombstone has expired, gets the error while an inventory is missing.
A run whose frames are only in an archive that the registry has also forgotten is reported as deleted until that archive is configured again.

## A quarantined repeat of a discarded frame, and a pause from before a restore

Two of the seeds 14,000,000 to 14,201,599 on 83df834.

- **14164370 (product).** A discarded frame was sent again and acknowledged. Its sender crashed before the report, and both copies were
  quarantined. They were dropped 10 s later, although a read error can last longer. That rule is removed: the copy stays, and is saved again if it becomes
  readable. It blocks a drain, which names it. The cost is that a corrupt copy of a discarded frame can stay until its run is deleted.
  The audit required the drop of such a copy if it was unacknowledged, and the drop oracle forbids it otherwise. The registry sees the same in both
  cases, so no product can pass both. The audit now exempts only an unreadable quarantined copy of a discarded frame whose session has no final report.
- **14128407 (product).** A partition delayed a client's `Hello` and `SetPaused`. The client died, the registry was restored, and the operator
  resumed the run. The pause then arrived, and was applied. A finish, an exclusion or a deletion could do the same. A takeover closed only the
  connections whose `Hello` had arrived. `Hello` now names the epoch for which the client chose the route, and any other epoch answers `NotActive`.

Still open: status of the run does not list such an unreported repeat as lost. Within one epoch, a dead client's unanswered call can still take effect late.

## A drain that gave up the last valid copy

- **15092872 (product).** A packed part had three copies, and two were corrupt. The valid one's receiver was drained while a second holder was
  draining too, so the examination counted one other copy and left the record to repair. The second drain was cancelled before any repair. The record
  then had two listed copies, which nothing verified, and the receiver was retired. The model and the oracles are unchanged.
- The cause was that a drain examined each record once. A holder's late inventory and a late frame report had the same effect. The condition is
  now evaluated at each step and at retirement: a required record that has two other failure domains without a repair copy of this drain must be verified.
- Verifying every record was rejected, because it would read the drained bytes twice more.

Still open: the other copies of a record that is still unclaimed at retirement are counted without a verification. Where repair makes one copy,
the older second copy is not verified either, so the drain guarantees one valid copy there.

## Different wedge files in the directories of one frame set

- **15199681 (product, on fba7152).** The oldest run's wedge file was removed, and rebuilt with stubs for two discarded frames. A reprocessed run had
  linked a deleted run's file, which held their pixels. The link over it was rightly refused, but the commit recorded the first file's frames for both
  directories. The run job then found two unrecorded frames and made the wedge job due, which erased them again. The two jobs alternated without end.
- A wedge job now first merges every intact frame and stub of the other directories' files into the oldest run's file, and then links it. So the one
  set in its commit is true of every directory. The model's archiver does the same, and the oracles are unchanged.
- A commit with one set for each directory was rejected. It keeps the second copy, and a frame that a restore has forgotten could still not be
  copied between the files, because the separate update reads only saved frames. The merge reads the files directly.
- Seed 7093923 now reaches the merge instead of the refused link, which `tests/unit/archive/test_links.py` still covers.

Still open: a frame of another directory's file whose bytes differ from the saved ones is not merged, and is not reported as a conflict. That file is
updated separately. If the saved version is lost too, the two jobs can still alternate, for a run that is rightly not archived.

## A late report while two failure domains are down

- **15016043 (product).** A sender lost a receipt and sent its report again after frame 15 had been discarded and dropped. Receivers in two
  failure domains were unreachable, so the registry assumed a repeat and cancelled the discard. No copy existed, and status listed a loss for ever.
  The first guess, a stale copy, was wrong for this seed, but has the same cause: a report cancelled a release if a repeat was merely possible.
- A report now cancels a release only with readable copies in two failure domains, or with one if the archive has lost the frame. If a copy of
  any other reported frame may exist, the session durably records `has_unconfirmed_repeats`. Its final report then makes no copy droppable, and
  sealing restores a real repeat as it restores an unreported one.
- Rejected: parking the report until the receivers return, which blocks the sender on a corrupt copy for ever, and a sequence number, which
  does not identify the late first report of seed 13145342.
- The audit's exemption for an unreadable quarantined copy of a discarded frame now covers such a session too. The registry cannot tell that
  copy from an acknowledged repeat, whose drop `check_drop` forbids. The flag and the exemption apply to the session, not to single frames.

Still open: status does not list a reported repeat as lost while none of its copies is readable, and a quarantined one does not block a deletion.
Two stale copies that are both corrupt, but not yet quarantined, still cancel a release.

## A commit in the transaction that deletes a stage's parent

- **1001009468, 1001013085, 1001015776, 1001026423, 1001038427 and 1001044428 (model).** The registry accepted a result of the parent, excluded its
  non-hits from the stage, and deleted the parent, all in one transaction. The deletion dropped the write of the wedge record, from which the oracle
  takes the accepted result. The exclusion was right: the transaction is atomic, and equals the commit followed by the deletion.
- In a transaction that deletes a parent's wedge records, the store now takes a stage's exclusion of non-hits as evidence of the commit. The expected
  frames still come from the worker's submission under the stored lease, and no assertion is changed.

Still open: in that one transaction, the oracle cannot tell an accepted result from a submitted one that the registry passed on without accepting it.

## Pinned seeds with patches

An independent tester (a model) found that seeds 7093923 and 14197917 ran only without announced repeats. They and 2980 now run on the unchanged
product first. There they pass but miss their events, which reseeded continuations reach. None of 550 unpatched continuations of 7093923 merged
files, so that event uses seed 1661, and a further test removes the patches from 7093923 after 6 s.
