# A coordinator that was reverted with its memory did not halt for a client that had seen a lost write

**Found by** a reviewer (a model), by reading. It was listed as a limit, although the client had the proof, and nothing marked the outcome.

**Cause.** The reverted coordinator issues the lost positions again until a receiver goes up or down. A position did not say in which history it was issued.

**Fix.** The proof that each answer carries has a nonce, which is a hash of the clocks, and the coordinator remembers the nonces of its last 262,144 answered batches or more. An authentic proof with another
nonce halts it. [An earlier decision](../../decisions/logs-of-two-histories.md) had rejected nonces as a replacement for skipped positions; here they cover only what the skips leave.

**Still open.** A takeover forgets the nonces, and a restarted receiver has no proof. Storing them would add a record to every transaction. Skipping positions every second would survive a takeover,
but would push the receivers' skips out of the 1,000 that are kept, and would still miss a second. `test_witness_halts_the_successor_of_a_reverted_coordinator` is expected to fail.

**Tried later: a skip each second**, with a length from the clock, as a prototype in the unit tests' harness. After a takeover 30 s later, a witness then halted the registry if 0.5, 2 or 10 s were lost, which it does not today.
It still did not for the write of that test, which directly follows the snapshot, nor after 1,100 s. By then the periodic skips had replaced all 1,000 records, and with them the receivers' skips, which today protect for good. So it was not kept.
A fix needs a new kind of stored record with the nonces, and a mistake in it is a false halt, which only a reset ends. That was not built.

**Cost.** 8 bytes in each call and answer, and at most 8 MB of memory.

**Tests.** `tests/unit/registry/test_position_proofs.py`.
