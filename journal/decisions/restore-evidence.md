# What a restored registry may conclude

[rare-seeds.md](../measurements/rare-seeds.md) and [archive-weaknesses.md](../measurements/archive-weaknesses.md) left five cases in which a restored registry
took a guess for a fact. Each now uses evidence, or gives nothing up.

## Two versions of one frame

The registry cannot always tell which was acknowledged. Take sessions 1 and 2, both after the dump, and a frame with bytes A in
session 1 and bytes B in session 2, each on two receivers. In one history A arrived late, and B was acknowledged. In another, B timed
out and landed afterwards, and A was adopted and read. An acknowledgment is a message that no disk records, so both leave the same disks and the same dump.

| Evidence | Use |
|---|---|
| The dump has the frame as saved | It is never replaced |
| The dump has a session's final report | Its other copies had no acknowledgment, and are dropped as before |
| Equal checksums | The copy is dropped, but only after a receiver has described it |
| None | The later session is saved. The other version survives trims, releases and drains, blocks a deletion without `--force`, and is named in status |

Before, the trimmer dropped a copy at another address without looking at its bytes. Saving neither version was considered. It turns a
nearly always right answer into a gap, and needs a command to choose. Comparisons are not persisted, because a conflict is the presence of its copies.

An archive file holds only saved frames, so its version now replaces one whose session has no final report in the dump. The archiver reports
the conflict before it replaces a file. The first version reported it in the job's commit, which a crash could lose, and never let the file win.

| Option | Verdict |
|---|---|
| Adoption from the receivers waits for an archiver | Not built. Without an archiver it hides acknowledged frames, and stops their wedges |
| The file's row replaces the saved row | **Chosen.** It gets an address that no receiver has, and the restoration and adoption of lost frames do the rest |
| A command that selects the other version in place | Not built. An accepted result is final, so it would describe other bytes than the frame's |
| A command that drops the other version | Not built. It may be the acknowledged one |
| `run resolve` sends the other versions into a new run | **Chosen.** The registry compares the rows of that run itself before it gives up a copy |

At first, readers and workers got the unreported version until the archiver had read the file, and a result from it stayed. Such frames are now
saved, but *withheld*: frame tables and grants wait until an archiver has verified the frame, or has completed its adoption. Delaying the save instead
would let a new session take the frame's number. The adoption now also needs each withheld frame of a file to be compared, which needs no
stored state. The cost is that a finish can wait for one more run job, 10 s, and that nothing reads those frames without an archiver or `--forget`.

A withheld frame that is lost on the receivers does not delay the adoption, because its file may be damaged. At first the adoption also ended its
withholding, so a copy that returned before the wedge job was served without a comparison. The adoption now stores such frames in the bitmap `uncompared`.
They stay withheld, and their wedge job is due, until a commit shows that the file was read, with or without an intact version. The bitmap is
persisted because the adoption is. Withholding only the readable frames would not suffice: a copy can return after a reader has got its row.

Still open:

- Frames that the dump has as saved are withheld too, if their session was open then.
- Status does not show "Awaiting the archive" for a frame that stays withheld after the adoption. A wedge job that never commits withholds it, and its wedge, until `--forget`.
- The stub of a discarded frame does not win, and neither does a file in an export. `saved_bytes` keeps the size of the replaced version.
- The kept version is not repaired or archived, and is dropped if all its copies are unreadable. `run resolve` then fails until the next takeover.
- A takeover before the resolved copies are dropped brings the warning back, and `run resolve` must be repeated.

## Guessed run ids

| Option | Verdict |
|---|---|
| A fresh id for each placeholder | Not built. Its attachments are stored under the guessed id, and repair, status and deletion find objects by run id |
| No placeholder until the archive is scanned | Not built. It hides frames while no archiver runs, and a later scan can still bring the id |
| Requests name the frame set too | **Chosen.** That id is never guessed. One check replaces the failing of parked calls |

It also covers the reverse case, a handle from before the restore that meets a placeholder. The error is not `RunNotFoundError`, which the
first version used: `Run.delete` takes that for success. A tombstone names only the id, so a guessed id gets none. Refusing the deletion
until the archive's scan was tried first, and protected nothing without a registered archive. No guess is certain: two interleaved creations give
the same ids as one. The cost is that the attachments and forgotten results under that id stay on the receivers, and that a later scan names
the archive directory of that id as not adopted.

## An archive that the dump lacks

A flag on the receivers would need its own state in the registry, its own finding and its own way to be cleared. Instead they store the last
`OpenArchive` with its position, before they accept a `Drop`, and a registry whose records are all older repeats it. Waiting, status, the
marker check and `--forget` then work as if the dump had the archive.

Writing the test showed a second way to fix too low a count: two failure domains that are down with the forgotten frames. A finish now waits for them.
The first version still returned 0 of 10 frames, because the 60 s for second copies had expired before the receivers returned. A first inventory now restarts it.

Still open: receivers of 0.2.0 stored nothing, and only the last archive is stored. There `check_frame_count` can only warn.

## Draining a quarantined frame

A drain gave up an unclaimed quarantined copy after 10 s. That can lose an acknowledged frame with one lost disk: its sender crashes before
the report, the other copy is on that disk, and a read error on the draining receiver lasts longer. The copy now holds the drain, unless its session
has given a final report or the frame has two copies elsewhere. `drain` names the cause, and `--dead` gives the copy up.

A finish also gave up after 10 s, and fixed a count below that frame. Waiting without a timeout would let one corrupt record block the last wedge for
ever. The count now includes the frame, a lower explicit count is refused, and `on_gap="exclude"` leaves that gap alone. `run exclude --gaps` still excludes it.
Still open: a receiver that has been down since the takeover has not listed its quarantined copies.

## Gaps of forgotten senders

A crash and a close after the dump leave the same evidence, and a session that the dump shows as closed may have had a successor that crashed. So
`on_gap="exclude"` takes no session from before a recovery as closed. This reverses [archive-weaknesses.md](../measurements/archive-weaknesses.md).
The cost is one `--stopped-early` or `run exclude --gaps`, which status advises.

## Runs that only 0.2.0 archived

Adoption in place would have to guess the cluster and the frame set. `run import` guesses nothing: the user names the directory, and its frames
are checked against their checksums and sent into a new run. The cost is a second pass of the bytes through the receivers.
That version stored no checksums of attachments. Results are computed again.

The first version read only the wedge files. A review found that it processed excluded frames again, and succeeded without the last wedge file or the
attachments. It now takes the frame count and the exclusions from the master file, and compares the frames with it.
