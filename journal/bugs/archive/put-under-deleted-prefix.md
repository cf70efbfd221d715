# One transaction that etcd refuses stopped the registry for good

Found by an independent tester (a model). After a restore, a forgotten run with `on_gap="exclude"` returned from the archive. Its adoption
deleted the exclusions of its placeholder by prefix, and put its own under that prefix in the same batch. etcd refuses such a transaction
with "duplicate key", and each coordinator retried it as an outage.

The rule against it was only a docstring. `BatchQueue` now closes the batch before such a put, so no sequence of writes can break it.
The stores of the unit tests and the simulation already refused the overlap, but no test had reached it.

The cost is that this put ends its group. An adoption already stored each exclusion in a group of its own.

Test: `test_any_sequence_of_writes_gives_valid_transactions`.
