# A child that was forked during another thread's first `send_image` hung

**Found by** an independent tester (a model). It waited for the import lock of a module, or for the lock of a `cached_property`.

**Cause.** A sender defers the imports of NumPy and LLVM to their first use, and a fork copies the lock that the importing thread holds. Python 3.11 computes a `cached_property` under one lock for all instances.

**Fix.** A fork waits for those imports, as it did for compilations. Both use one lock, because two would be taken in opposite orders by the fork and by an import that compiles. The sender's cached properties have no lock.

**Tests.** `test_child_that_is_forked_during_a_deferred_import_sends_an_image` and `test_cached_property_of_one_instance_does_not_wait_for_that_of_another`.

The first fix missed that NumPy imports `numpy.ma` on first use, which `send_image` triggered outside the lock. The new test failed once in CI for that reason, and 20 of 144 children hung in a loop with random delays.
That module is now imported with the encoder, and a child gets a new lock for the senders' loops.
One of 288 then failed because a thread's first connection imports the `idna` codec, so that is imported in advance too.
One of 600 then hung in the first encoding by cbor2, so the encoder is created under the lock. Other first uses of a library in another thread may remain: the lock covers those that were seen.
