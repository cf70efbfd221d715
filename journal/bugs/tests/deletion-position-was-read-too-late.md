# A test took a later position for that of a deletion

**Found by** a full test run. `test_receiver_has_stored_the_position_of_a_deletion_when_it_executes_it` once found the stored position two batches short.

**Cause.** Inferred from the code, and not reproduced. The test read the client's latest position after `delete` had returned. That call makes a further request after the deletion, and the receivers' reports cause batches meanwhile. So the position can be later than that of the directive which the receiver has rightly stored.

**Fix.** The stored position must be later than the one that the client had just before the deletion. That accepts a batch between the two, which the old assertion did not. Only the periodic save, every 5 s, could store such a position, so the mutation `delete-before-the-position-is-synced` is still caught. That mutation now also postpones the periodic save, which could coincide with the deletion and hide it.

**Tests.** The test above, and that mutation.
