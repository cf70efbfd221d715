# An independent review of the changes since 0490d7a

A model that wrote none of the code read `sender`, `rpc`, `registry/replicas`, `registry/exports`, the drops of `storage`,
most of `receiver` and `health`, and the parts of `export` and `client` that verify or replace files. The other packages got
only the scripted checks below.

## Faults

Each has a test that failed before its fix. Three are in the sender's contact with callers' threads, which the simulation does not run.

### A write through an alias changed a sent frame

`send_frame` released the view from `allocate_frame`, but an array or a second view over that buffer stayed writable. The checksum
is computed later, on a stream's thread, so the changed bytes were acknowledged with a valid checksum. All eight variants of the test failed.

| Option | Outcome |
|---|---|
| Treat a `BufferError` from `release` as the sign of an alias | Wrong: a slice or a second `memoryview` raises none |
| Compute the checksum in `send_frame` | Never stores wrong bytes, but loses the frame, and moves a pass to the caller's one thread. Not built |
| Copy if the buffer's exporter outlives the release, as a weak reference shows | Chosen. No frame is lost, and a buffer with one view is not copied |

A slice whose parent view is alive, or a buffer with a live array over it, is therefore now copied. `del` or `copy=False` avoids that.
A raw pointer that holds no buffer export is still not detected.

### An abort could store a reused `copy=False` payload

An interrupted or timed-out `close` failed the futures of batches that a stream had yet to send. Their owner may then reuse the
buffer. The stream would checksum the new bytes, and the seal would adopt them. The frame timeout fixed the checksum first; the abort now does too.

### `concurrent.futures.wait` could deadlock the sender

`wait` and `as_completed` take the condition of each future in turn. The first access to a lazy future takes the lock of its batch.
The sender's thread held that lock while it called `set_result`, which takes the condition. With two frames in one batch, an
acknowledgment between them stopped every sender of the client. Futures are now completed outside the lock.

### A later archive discarded the hits of a deleted run

[The simulation had found](../decisions/archiving.md) this for an open archive, and the fix covered only that order of events. The completed
wedges of a deleted run are now protected whether or not an archive exists. The price is that `--keep hits` keeps them whole.

## Scripted checks

| Check | Result |
|---|---|
| Private attributes of libraries: ruff's SLF001 and PLC2701, and each class against its library bases | None is used or overridden by name |
| Repeated runs of six lines | 19 pairs. Those in the source are imports, signatures, constants and command boilerplate |
| Names that are defined and never used | Only commands, library callbacks, public methods and members of enumerations |
| Cited files that do not exist | None in source, tests or manual. Two journal entries name tests by their former paths |
| `from` imports of project modules in `benchmarks` and `experiments` | All resolve. The programs were not run |

## Style

Three `SILENCE_TIMEOUT` and three `STALL_TIMEOUT` constants now name their subject. In the registry, "release" also meant to stop
requiring a record, to make a wedge ready and to send a batch's answers; those are renamed. About 90 tuple assignments of fields were split.

## Left as it is

- `FrameFuture` creates the state of its base class in `__getattr__`, so it assumes that `Future` keeps that state in instance attributes.
- `SenderLoop` ignored a membership with a lower version, which a restored dump can have, so a sender that stayed open through
  a restore missed new receivers. Since reproduced and fixed (`test_registry_dump.py`).
- An export record is matched by path and not by host. An export to the archive's path on a host with another file system there
  could mark released frames as lost until the next verification. Found by reading, not reproduced.
- "Seal" applies to sessions and segments, and "release" to leases, archived frames and buffers. `ballast` is a metaphor, but names a stored file.
  Eleven modules have a `POLL_INTERVAL`. `gateway` and `qualification` keep their tuple assignments.
- The copy count of two is defined in the sender and in the registry, and is a literal in `rpc` and `health`.
- `sender/driver.py` holds both one sender's driver and the loop that all share. `registry/exports/archiving.py` holds settings, grants and status.

## Lines of Python in `src`

Blank lines and comments count. The redesigns did not pay for the features: the source grew by 63%.
`sender` and `rpc` were parts of `client`.

| Package | 0490d7a | At this review | Change |
|---|---|---|---|
| `cli` | 1,857 | 2,272 | +415 |
| `client` | 3,005 | 1,260 | -1,745 |
| `cluster` | 2,303 | 2,794 | +491 |
| `dashboard` | 672 | 784 | +112 |
| `export` | 970 | 1,624 | +654 |
| `formats` | 932 | 2,332 | +1,400 |
| `gateway` | 1,151 | 2,030 | +879 |
| `health` | 0 | 952 | +952 |
| `protocol` | 1,195 | 1,726 | +531 |
| `qualification` | 2,823 | 4,262 | +1,439 |
| `receiver` | 1,301 | 1,769 | +468 |
| `registry` | 4,539 | 8,708 | +4,169 |
| `rpc` | 0 | 1,348 | +1,348 |
| `sender` | 0 | 2,970 | +2,970 |
| `storage` | 1,761 | 2,642 | +881 |
| `synthetic` | 617 | 841 | +224 |
| Top-level modules | 467 | 479 | +12 |
| `transport` | 427 | 617 | +190 |
| `worker` | 1,164 | 1,715 | +551 |
| **Total** | 25,184 | 41,125 | +15,941 |
