# Independent check of the promises, for 0.2.0

Done by a model that had written none of the sender, reconciler, relay, checkpoints, exclusion or archive. It extended
`wedgeline qualify`, ran it, and reviewed the tests that had changed since 0490d7a. It then wrote the second and third fix below.

**Outcome.** One run lost an acknowledged frame, through two disk faults between which status showed no missing copy. Both
causes are fixed. Another saw a status that was "ok" with records lost, which is fixed too.

## What is promised, and what the record shows

| Promise | Rule on the record |
|---|---|
| An acknowledgment follows a sync in two failure domains, also for a repeat | Receivers record each `pwritev` and `fdatasync`. Two of them synced the frame before each acknowledgment, on disks that still existed at the send |
| No saved frame is lost | Each is read back with its digest, from a receiver or the archive, or is listed as discarded |
| Nothing irreplaceable is given up | A replay of syncs, drops and lost disks: no drop leaves an unreleased frame with under two copies. A deletion without force succeeds only if the archive's files hold every frame and result |
| A read never denies an acknowledged frame | Readers probe frames about 50 ms after their emission. No None, and no final gap, after an acknowledgment |
| Damage stays local; a resend restores a frame | After a double loss, what cannot be read was on both disks, is on no other and is listed. The frames are sent again and read back. A run with a lost result is not complete |
| Stored bytes return to the target | At the end: the bytes that `verify` reads, the receivers' used bytes, and no segment after the deletions |
| One accepted result; stale tokens are refused; tokens rise | As in [the earlier check](promise-check.md), with revocation by exclusion, and hit frames |
| No frame is in two results; each is in one or is listed | The accepted attempt read exactly its wedge less the listed exclusions. Each accepted exclusion is listed, and no refused one |
| Every saved wedge completes; the watermark only moves forward | As before, with skipped wedges, and for reprocessed runs |
| Nothing is dropped silently | As before |
| A release follows the result and a verified file; only non-hits are discarded | A reader opens the file of the latest release at each poll. After the deletion, the driver reads every file. Reprocessing begins during releases |
| Mutable and pooled buffers may be reused | Senders mix four kinds of payload, and overwrite a copied one at once |
| Green means good | Only in part: no status is "ok" while it counts losses or blocking gaps |

Not on the record: power loss; partitions between registry nodes; a full, unmounted or damaged archive; resends of released
frames whose file is lost; `registry recover`; etcd's quota; the gateway; external programs; bounds on queues; the
credentials; "new frames come first"; and every promised duration. The ledger replays the drops of frames, not of results,
and does not know which copies have flipped bits. A reader's timeout is always legal, so only the read-back shows that a
record with a surviving copy is readable.

## How the faults are injected

- **Partitions.** Clients learn receivers' addresses from the registry, so a cluster file for each client cannot redirect
  them. The first design attached a drop-all socket filter inside the client. It worked as root, and the kernel refused it to
  other users. Each outgoing connection now passes through a loopback proxy in its own process. That copies the bytes, and
  keeps TCP's own timeouts from firing, so only the targets of partitions get it.
- **Read errors and full disks** replace `os.preadv`, `pwritev`, `posix_fallocate` and `fstatvfs` in the receiver.
- **Two copies at the acknowledgment.** Asking receivers after an acknowledgment would cover a sample, too late, and says
  nothing while one is down. The hook parses entry headers from the documented format instead.

Each new rule has a corrupted history in `tests/unit/qualification/test_checker.py`. The mutations `skip-sync-under-load`,
`deny-unreported-frames` and `discard-hits` show that real bugs reach the rules.

## The lost frame

The load of `dense-faults` with 20 runs, seed 311, frame 287 of run 6:

| Second | Event |
|---|---|
| 59.9 | The active coordinator is stopped |
| 60.0 | The frame is synced on receivers 0 and 3, and acknowledged |
| 61.1 | The sender is killed before it has reached the new coordinator |
| 70 to 100 | More takeovers, each within 10 s of the last. Each restarts the session's silence timeout |
| 91.6 | Receiver 3 loses its disk. Repair ends, status counts no under-replicated record, and `verify` passes |
| 102.6 | A bit flips in the frame on receiver 0 |
| 111 | The session's other 62 frames are adopted. Frame 287 becomes an ordinary gap |

Two causes:

1. Unreported frames of an open session were neither counted nor repaired. A sender that is cut off from the registry now
   keeps its session, so that window had no bound. They are now repaired once the session is silent.
2. A new coordinator never sees a dead sender disconnect. Its successor waited 50 s here, and 18 to 22 s in two other runs.
   While another sender waits, such a session is now sealed after 3 s. Sealing every unconnected session that early was
   rejected: a slow takeover would seal live ones.

The runner changed too: before the next loss of a disk, it waits until the registry knows every acknowledged frame. A few
seconds remain in which nobody can count an unreported frame, and two losses within them are outside the fault model. **So
later runs cannot show the first fix**; its own tests must. If both copies of an unreported frame are lost and its sender
dies, it is still listed as a gap, not as lost.

## A green status with lost records

Seed 352 lost two disks and the coordinator in the same second. Six seconds later, one status counted 87 lost records and was
"ok". While receivers may still be reconnecting, the health model ignored the counts of copies, to avoid a false alarm. It now
gives the warning "Recovering" for that time.

## A blind spot in the checker

The mutation `answer-reads-before-confirmation` survived. It had become outdated, and made the coordinator raise and reload
its state several times a second. The qualification passed all the same. A traceback in the log of a server or an archiver
now fails it.

## Runs

On one shared 32-core machine at a load average of 20 to 55, on successive commits up to 8c9a284. Frames are incompressible,
except for the modelled images. Each run has 2 to 7 minutes of load.

| Load | Seeds | Faults | Outcome |
|---|---|---|---|
| `large-frames-hour` at 3 frames/s | 101, 202, 324 | 272 | Held |
| `small-frames-hour` | 102, 353 | 167 | Held |
| `double-losses-hour` | 103 | 56 | Held |
| `random-faults` | 104 | 67 | Held |
| `dense-faults`, before the fixes | 301, 311, 321, 322 | 630 | **311 failed** |
| `dense-faults`, after them | 311, 342, 351 | 649 | Held; the longest acknowledgment took 7 s |
| The same with double losses, no archive | 302, 312, 344 | 281 | Held; 3,188 frames lost and restored, 193 results lost and listed |
| The same with double losses and the archive | 303, 313, 333 (images) | 284 | Held; 128 frames and 99 results |
| The same | 352 | 97 | **Failed**: the green status |
| The same, after that fix | 352, 361 | 218 | Held |
| `dense-faults` with images | 332 | 142 | Held |
| `dense-faults` on receivers of 32 and 12 MB, without sender faults | 331, 343 | 225 | Held; at 12 MB, acknowledgments waited up to 17 s |

False alarms and stalls, all in the new checking code:

- The watermark does not pass a skipped wedge that lies beyond every saved frame. The rule demanded that it does.
- A sender waited for ever to read a discarded frame (seed 102, repeated after the fix).
- A reprocessed run has no result that marks the frames which were discarded before it began. The history of seed 313 was
  checked again after the fix.
- Back-to-back double losses starved the driver of its lock.
- Two runs (seeds 201 and 202) reported wrong bytes from the first restart of a client on, because the digest function was
  edited under them. They are void, and 202 was repeated. Later runs used a copy of the source.

## The hours

Each ran on its own VM, with the whole cluster on that VM. The developer started and read these runs.

| Scenario | Seed | Source | Minutes | Faults | Outcome |
|---|---|---|---|---|---|
| `large-frames-hour` | 2014 | 62d1fc3 | 60 | 1,883 | Held |
| `double-losses-hour` | 2015 | 62d1fc3 | 37 | 603 | Held |
| `small-frames-hour` | 2031 | 62d1fc3 | 60 | 1,794 | **Failed**: 8 status reads were "ok" with records lost or missing |
| `random-faults` | 2033 | 62d1fc3 | 60 | 1,810 | **Failed**: 3 such reads |
| `dense-faults` | 2030, 2032 | 62d1fc3 | 7 each | 498 | Held |
| `dense-faults` | 3030, 3032 | 07d4c2c | 7 and 6 | | Held |
| `large-frames-hour`; `small-frames-hour`, shortened | 4030; 4032 | 07d4c2c | 8 each | | Held |

No other rule was violated. The hours began before the green status was fixed (8c9a284), and their symptom is the same. Each
count that this rule reads now gives a finding unconditionally. The two histories were not examined further, and no full hour
has run since the fix. [The symptom was later produced again, and traced](../decisions/green-status.md#the-histories-that-said-ok-with-records-lost).

## Tests that changed since 0490d7a

| Test | Change | Judgment |
|---|---|---|
| `missing_extra_is_one_line` | Deleted when h5py became a dependency | The gateway's extra was left without a test. Restored for it |
| `interrupt_anywhere_in_send_frame_loses_no_other_frame` | Requires 5 interruption points, not 11 | The path is shorter, and every point is still tried |
| `reprocess_shares_frames_until_the_last_run_is_deleted`, `packed_run_is_reprocessed_and_then_deleted` | Delete with force | Required: results now need an export. `test_deletion.py` deletes a source without force |
| `last_run_over_unexported_frames_is_not_deleted` | Deleted | Replaced by `test_deletion.py` |
| `frames_outlast_an_outage_unless_a_thread_waits_for_them`, `short_wait_in_a_long_outage_fails_no_frame`, `frames_of_a_sealed_session_outlast_a_registry_outage` | The shorter timeout of awaited frames is gone | Required |
| `first_grant_pins_the_fingerprint`, `drain_waits_for_a_result_that_is_stored_but_not_committed` | Replaced | Required; as strict |
| `overflow_becomes_gaps_and_memory_stays_bounded` | The gaps need not be one range | Follows from shedding by wedge. Counts, reasons and images are still checked |
| `test_failover.py` | `Acknowledge` no longer names its receivers | The step at which it comes still shows them |
| The simulation's `mutation_is_caught` | A seed that fails otherwise is skipped | The expected message is still required |
| The simulation's check of retired receivers | Excuses lost and released records | Follows from double losses and release |
| The registry harness | Status calls may park | Follows from the report barrier |

The rewritten tests of the arbiter and of the dashboard's verdict, and the simulation's new oracles, were not compared
case by case.

## Loosened checks, restored

- **The drop oracle** of the simulation no longer counts the lost copies of a content whose verified holder was drained.
- **`unreported-losses`** loses two disks in turn without waiting for the sender's reports. Its mutation, which does not
  repair unreported frames, survived at first. The reason was worse than the loosened wait: **no injected partition had ever
  cut a process off from the registry.** The hook replaced `socket.socket.connect`, and the registry client connects through
  uvloop, which never calls it. Every local history with `peers` leader or registry had tested nothing there. The hook now
  covers `asyncio.open_connection`, and a test shows that a blocked client cannot connect.
- **A scenario that timed out** had no read-back, so none of its runs was checked. It is now read back, and a run that cannot
  be gets the checks that need no read-back.
