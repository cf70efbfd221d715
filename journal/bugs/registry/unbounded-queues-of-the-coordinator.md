# The coordinator's queues had limits only for each connection

**Found by** a reviewer (a model), by reading.

**Cause.** Each of 16,000 connections could hold 64 MiB of unconfirmed and 128 MiB of unsent answers. Calls were read while closed batches piled up behind a slow etcd. The positions of unsettled records grew while one live receiver completed no inventory.

**Fix.** No connection gets a turn while 128 MiB of writes and answers wait for etcd. Once a second, the connections with the most unsent bytes are closed until 1 GiB is left. Past 4,096 positions, the newest records settle together.

**Not changed.** A tombstone stays while a receiver is absent, because that receiver may return with the run's records. It takes one integer.

**Tests.** `test_answers_of_all_clients_together_fill_the_batches`, `test_slowest_readers_are_closed_until_the_unsent_bytes_fit`.
