# The worker credential could destroy accepted results

**Found by** an independent tester (a model).

**Symptom.** A worker wrote other bytes under the ids of accepted results, to receivers that had no copy. These counted as copies,
trimming dropped the right ones, and 8 of 50 results were unreadable while status and `verify` passed. It could also occupy the
ids of later results.

**Cause.** Inventories, repair, trimming and `verify` all rely on an address having one content. Only a receiver that already held
the object enforced that.

**Fix.** The rule is now enforced where bytes enter. A receiver takes an object from the worker credential only with a permit, a
MAC of its address, size and checksum. The coordinator gives it only to the client that holds the lease, persists which result it
was for, and permits and accepts no other. A permit for the token alone was rejected: the holder could then replace its own result
after the commit. Checksums in `Verify` alone were rejected too: wrong copies would still have counted as replicas.

**Cost.** A commit with the worker credential makes one more call, and one more write to etcd.

**Tests.** `test_worker_credential_writes_only_the_result_of_its_lease` in `tests/integration/test_bad_peers.py`, and
`tests/unit/registry/test_write_permits.py`.
