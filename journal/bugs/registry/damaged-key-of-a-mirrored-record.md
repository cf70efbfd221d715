# A damaged key of one mirrored record stopped the registry

**Found by** a reviewer (a model), by reading. With one flipped bit in the key of the membership, of an archive's record or of a mirror, no coordinator started, although the other copy was intact.

**Cause.** The load compared the copies only if both keys existed, so the digest never matched.

**Fix.** These records are never deleted, so an absent copy is restored from the other. A value under another key than its own is left out, and that key is deleted. The digest must confirm the result, as before.

A damaged key of any other record, in every member, still stops the registry, because nothing says which run lacks a record.

**Tests.** `test_copy_with_a_damaged_key_is_restored_from_the_other`, 12 cases.
