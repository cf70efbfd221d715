# Status was ok while an etcd member's database was corrupt

**Found by** the author of [the verified rejoin](../receivers/corrupt-leader-spreads.md) (a model).

**Symptom.** A guard had found its member corrupt and could not replace it. Only `cluster check` said so; `status` and the health metric were ok.

**Cause.** The coordinator never asked the guards.

**Fix.** Each coordinator asks every guard for its last verdict every 5 s, and status warns with the remedy. The request is a new one that touches
no disk, because a guard shares its event loop with a coordinator.

**Cost and limit.** One short connection for each pair of registry nodes in 5 s. A corruption shows only after the guard's next verification.

**Test.** `test_status_names_a_corrupt_database`.
