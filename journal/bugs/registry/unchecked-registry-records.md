# One flipped bit in one etcd database gave a wedge a second result

Found by an independent tester (a model), who flipped a bit of a wedge index on one member. The watermark fell from 10 to 5.
etcd has checksums on its log but none on its database pages, and a load read from one member and checked nothing.

| Option | Verdict |
|---|---|
| A checksum in each value | Built. It names the record, but cannot show a missing or stale one |
| Compare two members at each load | Not built. A learner copies the leader's database, so two members can agree on the damage |
| etcd's own corruption check | Not built. It compares members too, and its alarm stops all writes |
| A digest of all records in the head | Built. Each transaction updates it, so one member's records can be judged alone |

A load, or a dump, that does not match tries each member. If none matches, records with a bad checksum are skipped as before; without
any, no coordinator starts. An answer with a corrupt head counts as a failure of that member. Each guard verifies its member when it becomes
a voter and then every minute, and rejoins as a learner if it is corrupt and [the leader is not](../receivers/corrupt-leader-spreads.md). A recovery verifies its source, and a restore its dump.

The cost is 8 bytes for each value, and one hash for each key in the active coordinator's memory.

Not covered: a registry of format 1 or 2 is trusted at its first load, which computes the digest. An older, valid head that
resurfaces on one member makes its comparisons differ from the others'; that shows only once its records differ from its digest.

Tests: `test_record_digest.py`, and `test_flipped_bit_changes_no_result_and_its_database_is_replaced`.
