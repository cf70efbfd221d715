# Every attempt failed if native code held the GIL for 30 s

**Found by** an independent tester (a model). The reason was "no receiver returned a valid copy", in a healthy cluster.

**Cause.** The timeout of a prefetched frame ran while its thread could not, and the stored error was raised when the consumer came to that frame.

**Fix.** If the consumer itself has waited less than half of the timeout for the failed frame, the rest is fetched again. Each repetition
must have yielded a frame, so a lost frame still fails. Leases, readers and the archiver share this path.

**Cost.** Frames that were prefetched after the failed one are transferred twice. A lost frame can take 1.5 timeouts to fail.

**Test.** `tests/unit/test_prefetch_retry.py`.
