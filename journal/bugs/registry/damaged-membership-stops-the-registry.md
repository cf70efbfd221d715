# One damaged record of the membership or of an archive kept every coordinator from starting

**Found by** a reviewer (a model), by reading. If the value was damaged in every etcd member, each load failed, and only a reset continued.

**Cause.** A load skips a damaged record together with the runs that depend on it. Every run depends on these records, so the load gave up.

**Fix.** Each of them is stored twice, under two keys of one transaction (registry format 7). A load takes the copy that decodes, and writes both again. The digest in the head is compared
with the repaired values, so an outdated mirror is refused, and no other damage is hidden. The first takeover of an earlier registry adds the mirrors.

**The other option** was to serve without the record. Receivers store the list of receivers, but nothing shows that the newest list that answers is the newest there was, and a seal needs every
failure domain. An archive's paths and its `--keep` policy are nowhere else. So the registry would have had to stop seals, releases and deletions until an operator stated those facts: a new state, for which
every reader of the membership needs a rule. A second copy leaves nothing unknown.

**Cost.** Each change of the membership writes twice the bytes. If both copies are damaged in every member, no coordinator starts, as with a damaged head. That includes a defect that encodes a value which cannot be decoded.

**Tests.** `tests/unit/registry/test_mirrored_records.py`, and `test_coordinator_starts_without_the_membership_record`, which was expected to fail.
