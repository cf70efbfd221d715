# A test took a later position for that of a deletion

**Found by** a full test run. `test_receiver_has_stored_the_position_of_a_deletion_when_it_executes_it` once found the stored position two batches short.

**Cause.** Inferred from the code, and not reproduced. The test read the client's latest position after `delete` had returned. That call makes a further request after the deletion, and the receivers' reports cause batches meanwhile. So the position can be later than that of the directive which the receiver has rightly stored.

**Fix.** The test takes the position from the answer to the deletion itself, and its comparison is unchanged. A first version required only a position after the one before the deletion. A second reader (a model) showed that to be weaker, and proposed this one. The mutation `delete-before-the-position-is-synced` now also postpones the periodic save, which could coincide with the deletion and hide it.

**Tests.** The test above, and that mutation.
