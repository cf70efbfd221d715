# Exceptions in the state machine

## The problem

Found by reading. After an exception, the coordinator discarded its machine and loaded it again. The state is the same
after the load, so an exception in a timer, in a polled status request or in a parked call recurred at once, also in each standby.

| Option | Verdict |
|---|---|
| Log it and continue | Right for queries, which change nothing durable. A timer may have made half of a change, which the next batch would store |
| Roll the change back | The machine mutates its state in place; a copy for each tick costs more than the tick |
| Reload, and suspend that timer with backoff | Built. One reload after 30 s, 60 s and so on up to 10 minutes; the health is critical meanwhile |
| Suspend a request type that has failed | Rejected: one bad request would refuse all the others of its type. The call is answered before the reload instead, so that its client does not repeat it to the successor |

Timers only make progress: expiry, sealing, repair, packing. No deletion relies on one having run, so a suspension costs time only.

## A receiver's synchronization

A receiver repeats its message every second, so one exception reloaded the registry every second. Each of the three steps of one
receiver is now suspended like a timer. Without its inventory stream the receiver counts as down; without adoption or planning it stays up.

## The load

| Option | Verdict |
|---|---|
| Skip only the record | Only for epochs, tombstones, orphans and lists of result files. A wedge would get a second result, and its first would be dropped as an orphan. A frame log's next record would overwrite the damaged one |
| Continue with the same machine | It may hold half of the record. One load finds every damaged record, and the next skips them |
| Skip the frame set and its runs, and delete nothing of them | Built. Each takeover tries them again, so a corrected release or a restored dump brings them back |

A run record that cannot be decoded names neither its frame set nor its name. At first the other runs proceeded as if it were deleted, so
`--keep hits` discarded its hits.

| Option | Verdict |
|---|---|
| Skip every frame set with a lower id | One record would make every earlier run unavailable |
| Read the frame set id from the damaged bytes | A wrong id would permit the deletion |
| Keep those frame sets in service, and make the record an obstacle in `LastCopyGuard` and for `--force` | Built |
| Refuse new runs, since any name may be taken | It would stop acquisition. The run is renamed when it returns, and the archive already gives a taken name another directory |

`registry restore --omit-damaged` is the way out without an earlier dump. It applies the load's rules to the dump.

## What remains

- A skipped run is neither readable nor repaired until a restore. A record that decodes but cannot be loaded needs an earlier dump or a corrected release.
- While a run record cannot be decoded, an earlier run that still acquires frees no space.
- A damaged membership or archive record, or an exception in a step of the load that belongs to no run, still stops every
  coordinator. Each names the cause in its answer to a ping, which `cluster check` shows.
