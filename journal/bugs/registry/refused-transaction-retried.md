# A transaction that etcd refuses permanently was retried as an outage

**Found by** the author of the fix for [one such transaction](../archive/put-under-deleted-prefix.md) (a model). No request is known to cause another.

**Symptom.** "request is too large" and "too many operations" read as "etcd did not answer". The coordinator repeated the transaction without end,
and could not even learn that it was deposed.

**Cause.** Every error other than the quota and a compaction counted as temporary.

**Fix.** Such a refusal has its own error. The coordinator logs it, fails every unconfirmed call with the cause, so that no client repeats
the culprit to a successor, and loads its state again. `registry restore` and `recover` fail at once.

**Cost and limit.** One takeover, and an `UnavailableError` for concurrent calls. A timer that causes a refusal causes it again after each takeover.

**Tests.** `test_permanent_refusal_is_not_reported_as_an_outage` and `tests/unit/registry/test_refused_transactions.py`.
