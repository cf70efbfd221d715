# The records of an earlier registry

## The problem

A registry that `registry reset` starts issues the same run ids, sessions and tokens as its predecessor. An address on a receiver
would then have two contents, and a tombstone of the new registry would delete a run of the old one. The old frames may be the
only copies, and senders, workers and archivers may live through the reset with old ids in hand.

## Which registry a segment belongs to

| Option | Verdict |
|---|---|
| The registry id in each entry | A new segment format, and every lookup of the catalog gains a key |
| Start the new registry's ids above the old ones | That is the guess that the restore made: no node may know the highest id |
| Leave the old segments, and write the new ones to a subdirectory | It needs no move, but the top level would have a meaning that depends on history |
| Move the old segments to `registry-ID/` | Chosen. Segment format 1 stays, and the write path is untouched |

The metadata names the old id as the owner of the top level before the first rename, and until the last one is synced. A test
interrupts the start at each rename, `mkdir` and directory sync.

## How a running receiver changes its id

Changing it in place would have to fence the catalog, the cache, the writers, the repair tasks, the forwarding streams and every
connection. The receiver instead stores the new id and calls `execv`. Nothing of the old registry survives that, a connection
needs its id checked only once, and the move has one code path, that of the start, which a receiver that was down needs anyway. The cost is
one restart at a moment when no run is open. A receiver with a hung disk restarts only when that disk responds.

The first design had a flaw here: a periodic save that was queued before the change would have stored a position of the old
registry under the new id, and so halted the new one. Each save now derives the metadata from the directory's own, on that directory's
thread, and fails if the id has changed.

## Which registry a receiver may follow

"It was started by a reset" is not enough: another cluster's disk on a cluster that was ever reset would be taken for an earlier
registry, and purged. A list of predecessors in the head is not enough either, because a reset may run while every receiver is down. So
the metadata has a digest of the cluster's secret. Two clusters that share a secret are one cluster to every handshake too.

Directories of 0.3.3 have no digest, and a changed secret gives another. Such directories open without any write until the
registry confirms them: by having their id, or by listing it among those that its reset found on the cluster's nodes. That costs one restart
after the upgrade. It also ends an old bug, in which a receiver finalized the segments of another cluster before it was refused. A directory of 0.3.3 from another
cluster that a receiver has open during the reset cannot be recognized, and is taken for an earlier registry's.

A secret that changes while no registry runs makes the directories look like another cluster's. Unless a registry node still has its log,
they follow only a reset under the earlier secret, which the receiver's error says.

A list of earlier ids cannot order a registry that a receiver has never seen, such as the middle one of two missed resets. The
generation does.

## Reading them

An index of the earlier records would cost 24 to 37 bytes a record and time at each start, for data that is read once. Each
request therefore reads the index of one segment, and a row carries its segment and offset, so a read needs no state. The same code
lists the present registry while it is down. A purge rereads the segment, and deletes it only if it then finds no record and no read error.

## Empty directories

The new registry knows no disk, so it would take an empty mount point for a first disk, and the later mount would hide new frames.
Receivers already store their list of known disks, and the new registry inherits it. If the present disks are exactly those, no
operator is needed, which is what lets a new run start within a minute. Otherwise a placeholder stays among the known disks: new
directories are refused, status is critical, and the receiver's drain waits, until the disks return or `accept-disks` gives them up.
An outdated copy of a directory below its mount point, whose list names only itself, cannot be told from the current disk by a registry
that has never seen either. So mount every disk before a reset.

The member list, the archive and the ids of deleted runs served only the restore, and have left the metadata. Removing the retired names
with them was a mistake: a retired receiver that still ran became active under the new id, and took frames although its operator was about to remove it. Each
receiver now stores its own retirement. One that was retired as dead while it was down has not learned of that, and joins as active.

## Clients

A client that followed the new id by itself would send old run ids and tokens to it, from any cache of any caller. So a client belongs
to one id for life, and each service replaces the client together with its caches. The worker replaces its child processes too. The
slots of archivers and exports are started with the id of their parent, because one that started during the outage would otherwise
have taken its parent's run id to the new registry. The id reaches every data connection as a field of the membership.

## The position of a deletion

A receiver stored the registry's position every 5 s. A registry that was rolled back by less could forget a deletion that receivers had executed,
and show that run with unreachable frames. The position is now synced first. One directory suffices, and a full one
takes the space from its filler file: requiring every directory would let one full disk block the deletion that frees it.

## A trial under load

Four receivers and two workers took 40 frames/s of 2 MB and 15,000 frames/s of 2 kB for 8 s, on a busy shared machine. Every registry node
was then killed and its disk emptied. In two trials, a new run of 200 frames was complete 6.6 and 6.5 s after the start of `registry reset`,
and a receiver's restart took 0.6 s. One thread then listed 309,654 copies in 0.17 s, and read 148,000 small copies a second, or
569 MB/s of large ones. The first trial showed that `simulate` went on emitting frames that could only fail; it now ends at a reset.

## The cost for ingest

A connection costs one more round trip, and a batch nothing. `python -m benchmarks.receiver_cost --read-seconds 0.3` ran three times
on each version, alternately, on 32 cores with a load average of 30 to 58 from other work. The rates are therefore noisy, and the receivers' CPU
time says more. Each cell has the three runs in order.

| Frame size | Frames/s before | Frames/s after | CPU µs a frame before | CPU µs a frame after |
|---|---|---|---|---|
| 2 kB | 323k, 329k, 188k | 287k, 257k, 274k | 6.7, 6.1, 7.3 | 6.6, 6.7, 6.8 |
| 7.5 to 9 kB | 88k, 75k, 97k | 91k, 88k, 104k | 19.1, 16.8, 17.2 | 17.1, 17.8, 16.5 |
| 30 to 36 kB | 17.7k, 19.8k, 24.3k | 19.7k, 18.2k, 20.7k | 62, 59, 62 | 61, 64, 58 |
| 9 MB | 63, 60, 71 | 61, 54, 65 | 10,583, 10,083, 10,250 | 10,583, 11,500, 9,667 |

No difference exceeds the spread between runs.

## Two clusters with one secret

This was listed as a limit, but the product neither refuses nor marks it, so it is a known issue. A receiver could refuse a registry whose list of predecessors shares no id with its own.
That list is incomplete after a reset during which no receiver and no log answered. If such a reset is repeated, as after an interruption, the list names only the empty registry in between, and every
receiver would be refused until a third reset. A fix needs each head and each directory to store whether its list reaches back to the first registry, which existing ones do not say.
