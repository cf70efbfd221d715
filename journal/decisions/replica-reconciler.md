# The replica reconciler

## The problem

Five modules each had a part of the answer to "is this copy needed?", and none could say no. Reproductions on 0490d7a showed
the results: third copies and the results of stale tokens stayed for ever; a drain that could not fit filled the other disks
and stopped ingest; the loss of two receivers out of six took a packed table, and with it a whole run; and a lost frame that a
dying sender had restored was ignored by sealing and abandoned by the next drain.

## When may a copy be dropped?

| Option | Verdict |
|---|---|
| When inventories list two others | No. An inventory also lists a copy that has rotted since its last read |
| After the two others answer an index lookup | No, for the same reason |
| After the two others are read from disk | Chosen. It costs two bytes read for each byte freed, at the priority of `verify` |

A confirmation says nothing about a drop that is already on its way. Suppose that C is told to drop because A and B confirmed,
C's disk stalls, and a new coordinator keeps B and C and drops A. Persisting each drop in etcd would prevent that, at a write
for each. It is cheaper to let the receiver hide the copy from the moment that it reads the directive: it has one message in
flight, so everything that any coordinator hears from it afterwards omits the copy. The epoch and the disk ids in a `Drop` are
a second fence, which no simulated schedule has needed.

A first design ended a drop when the next message did not list its task id, as for copies. A duplicated call breaks that: the
duplicate looks like a next message, and the coordinator counts a copy that is about to go. Tasks are now planned and
collected only for a message that advances the stream.

The copies that stay are the first two of the placement. That keeps reads at one request, and empties repair segments whole.
After each of four receivers was down for 15 s in turn, disk usage peaked at 1.33 times its start and returned to 1.00.

## Frames with two addresses

A repeat is stored under its own session, and its report moves the requirement there. Always adopting the newest address at a
seal was considered. It needs the packed rows at every seal, and does nothing if the new copies die before the old ones are
dropped. Instead, any other address is kept until the required one is verified, and a *lost* frame moves to whichever session
still has its bytes. A frame can therefore return to an earlier session. The frame log merges reports by session and would
have lost that order, so a restoration closes the log's tail.

## Cancelling a release

A stale copy of a released frame cannot be told from an unreported repeat, so it cancels the release. In `dense-faults`, a late repair copy did
that while two drops were pending, and 11 required frames had one copy for 0.28 s.

| Option | Verdict |
|---|---|
| Remember each copy task until its copy appears | No. A takeover forgets the tasks, and a rolled-back disk has the same effect without one |
| Wait until the drops have been executed | No. A receiver reports a drop when it accepts it, and a paused one executes it at any later time |
| Cancel only once two failure domains list a copy | Chosen. A copy whose drop is pending is never listed. Discarded frames already had this rule |

The second copy yields to ingest, as it did when the frame was required first. It may therefore never be made, and only a further release
frees a stale copy. So one copy cancels the release of an archived frame after 30 s, and at once if the archive has lost the frame. A drop that
is still pending then leaves one copy. So does one that races a sender's late report, which cancels a release while any copy is listed.

## Orphans

Recording each object id when its lease is revoked or its job is abandoned would miss the orphans that 0490d7a has left, and
needs a write before each packed part. The coordinator instead looks at unclaimed objects, and persists a decision for those
whose id it issued and whose lease or job has ended. Ids from before `registry recover` are exempt. A reservation has no end, so
it gets a tombstone after 60 s, and `create_run` reserves again.

## Space

Repair used every free byte. It now leaves a tenth of each receiver, capped at 100 GB (30 s of ingest at the user's load), or what
open runs are expected to write. A horizon of ten minutes for runs without an expected count was rejected on paper: at 1 GB/s it
would stop all repair on disks with less than 240 GB free. The cost of any headroom is that records keep one copy on nearly full
disks, which status reports as a problem.

## `registry recover`

Three ways stranded frames with two copies. A sender that stayed open never repeated its forgotten reports, and closed
normally; such sessions are now sealed at the load. A finish directly after the recovery fixed the count before the receivers had
synced; it now waits. A forgotten run had no name; it now gets one. Its attachments are found by the order in which ids are
issued, which can pair them wrongly if two runs were created at the same instant.

## What the simulation found

- A corrupt copy at a superseded address stayed in quarantine for ever (7 of the first 600 seeds). Quarantined copies now count as
  stored when unclaimed records are listed.
- A drain never ends while the receiver holds the last copy of a record in quarantine. That is intended, because a read error may
  pass, so the command now says so and names `--dead`.
- During a read error on every copy of a packed part, accepted results were listed as lost and checksums were given up (4 of
  about 3,500 seeds). Neither happens now while a receiver has recently quarantined a copy.
- Sealing waits for a quarantined last copy. With a limit of 30 s, a corrupt one outlasted the timeout of a live sender that needed a
  new session. The limit is 10 s, and simulated read errors now last at most 6 s instead of 16.
- A released frame that was sent again was acknowledged and dropped at once, whether or not its archive file still existed. Each
  session now stores which frames were released before it opened. Its copies of those are kept, and its report takes the release back.
- A failed read of a packed table, together with a lost frame, gave that frame a row of zeros. The table must now be lost as well.
- A table was given up while its last copy lay unreported on a receiver that had just lost power. Each receiver must now report after the loss.
- A drain retired the holder of an attachment's last valid copy, because four corrupt ones were listed (1 of about 55,000 seeds). Where a
  drain makes no new copy, the others are now verified first. Verifying every record instead would triple the reads of a drain.

Four of ten new mutations survived 600 seeds of random faults: counting a copy whose drop is pending, a drain that moves only
required records, sealing without quarantined frames, and no restoration. `tests/simulation/races.py` aims faults at the record in
question, and each is now caught.

## Frames that are never reported

A fault run on real processes lost an acknowledged frame to two faults 11 s apart. Its session stayed open without a report for 50 s,
so the frame was unclaimed, and nothing repaired or counted its first loss. Frames of a silent session that keep one copy over two scans
3 s apart are now repaired. Sessions that do report are exempt: their unclaimed single copies are failed sends, which nobody was promised.

## Memory

`Locations` alone, six receivers, one run of 24 M frames reported 12,000 at a time, one measurement each:

| Frames | Bitmaps at the end | Processor time for each report, early and late |
|---|---|---|
| Placed singly, released 600,000 frames behind | 0.5 MB | 0.71 and 0.87 ms |
| Placed singly, none released | 18 MB, or 0.75 bytes for each stored frame | 0.46 and 0.48 ms |
| In stripes of 256, none released | 0.4 MB | 0.13 and 0.13 ms |

Inventories therefore grow with what the disks hold, and not with history. That of a retired receiver is freed once it is down.
