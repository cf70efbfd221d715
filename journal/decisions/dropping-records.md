# Dropping, repeating and quarantining records

## The problem

Space returned only when a whole run was deleted. Surplus copies stayed for ever, and each retry of a result appended it
again until the disk was full. One `EIO` dropped every record of the read for good, even the last copy. Releasing archived
wedges adds a harder case: the oldest frames of a live run must go, on a disk that is nearly full and never idle.

## How space returns

| Option | For | Against |
|---|---|---|
| Delete empty segments only | One `unlink` | One wedge that cannot be released (a gap, a failing processor) pins two 1 GiB segments on each of six receivers: 12 GB for 1.8 GB of copies. Surplus copies from a hedged write lie among frames that stay |
| Also compact when idle (the plan) | Frees everything in the end | A shift is never idle. Compaction needs free space just when there is none, reads and writes the surviving bytes, and moves records under readers, the cache and concurrent drops |
| **Also punch holes** | Frees to 4 KiB at once, moves nothing, needs no space | `fallocate` through `ctypes`. Records under 4 KiB free nothing until their neighbours go. The trailer stays until the segment goes |

Compaction was not built. Where a file system refuses holes, whole segments still go: a segment is at most 1/32 of the
capacity, and repair copies have their own.

On ext4, on a busy VM: dropping 33 frames of 9 MB took 21 to 32 ms, and 30,000 frames of 500 bytes 81 to 116 ms, syncs
included. On a 100 MB loop device with no block left, dropping a third of the records freed 29 MB, and the next write
succeeded. That needed the ballast file: even the list of drops wants a block.

## What holes must not do

A hole reads as zeros, so the order is: out of the index, into the synced list, then the hole. Three mistakes in the first
version, all of which lost or invented a record after a restart:

- An empty record at the very end of the last entry did not protect that entry's header. A random test of writes, drops and
  crashes against a set found it at its first seed. 150 seeds are clean now.
- Recovery splits a torn entry into one extent for each record, which hid where its header is. That is harmless once a trailer
  is written, but a full disk has no space for one. Header ranges now come from the scan. Found by reading, while chasing a
  wrong count of used bytes.
- The released code deleted a segment's list before the segment, and ignored older duplicates of a record without listing
  them. Either would bring a dropped record back. The list now goes last, and duplicates are dropped at startup.

## Repeats

Trusting the index would confirm a copy that has rotted, and a resend is exactly how a user replaces such a frame. So a
repeat reads its copy back, which costs what the append did. It first waits for any write of the same number, or twenty
concurrent retries would each append. A confirmed record refuses drops for 10 s, since a drop decided before the
acknowledgment could otherwise remove one of its two copies.

The client's retry sent the whole result to the one live receiver ten times a second. Remembering that copy for the whole call
was rejected: its disk may be lost before the other receiver returns. The retry now tries the missing domain first, and asks
the first one to confirm only when that has succeeded. With one of two receivers down for 40 s, four results of 10 MB now
take 40 MB. Before, they filled the disk.

## Read errors, and disks that take no writes

A record is read a second time by itself before it is quarantined. A pooled buffer may still hold the record from an earlier
read, so a checksum that matches after a failed read proves nothing.

After a write error, keeping the directory's records in the inventory would leave a dead disk counted until the scrub got
there, hours later. Withdrawing them for good, as before, made readable last copies unreadable. They are now quarantined
together, so repair starts at once, and each counts again when it verifies.

## Missing directories

A failed mount and a replaced disk both look like an empty directory, and the registry cannot tell them apart either. An
explicit format command would, but it breaks every documented first start and disk replacement. Two rules cover the real
cases: a directory is never created, and an empty one is refused while `/etc/fstab` lists an unmounted file system above it.
Still open: a data directory that is itself the mount point of a disk that `fstab` does not list.
