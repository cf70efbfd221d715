# A starting receiver erased the valid copy of a record

**Found by** an independent tester (a model), who moved a dead host's disk, with silent corruption, into another receiver.

**Symptom.** 18 to 110 of 300 saved frames were lost, although each had an intact copy before the start.

**Cause.** Of two copies of a record, recovery kept the one with the higher sequence and freed the other without reading
either. The sequences of two receivers are unrelated. The late recovery of a segment with read errors did the same.

**Fix.** The other copies are *duplicates*, which keep their blocks (`storage/duplicates.py`). A duplicate is dropped when
the indexed copy has the same size and checksum and has just been verified. If that copy is corrupt, a duplicate that
verifies takes its place. If neither verifies, both stay. Startup reads at most 64 MiB for this; the retry thread does the rest.
Refusing a foreign disk was rejected: it may hold a last copy, and a receiver's own two disks have duplicates after a failure.

**The other places that remove bytes** were read too:

| Place | What it relies on |
|---|---|
| Recovery truncates a segment after its last entry, and omits torn records | Only past the highest synced offset; never after a read error |
| A repeated write replaces a copy | The new copy is verified and synced first; a stored object refuses other bytes |
| A trim drops a surplus, quarantined or superseded copy | Two copies were just read from disk, and an address has one content (`bug-worker-replaces-results.md`) |
| A release or an orphan's drop | A persisted decision |
| The deletion of a collection | A persisted tombstone, from the registry whose id is on the disk |
| Holes, and the deletion of an empty segment | The list of drops is synced first, and the segment was recovered whole |

**Cost.** Duplicates take space until they have been read.

**Tests.** `tests/unit/storage/test_duplicates.py`.
