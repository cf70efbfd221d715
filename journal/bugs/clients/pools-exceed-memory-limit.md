# Pools exceeded the memory of the machine or the process

**Found by** an independent tester (a model).

**Symptom.** Four receivers on four addresses of one machine together took all of its memory. Pools ignored `memory.high`, and
under `ulimit -v` a receiver exited with "Cannot allocate memory".

**Cause.** Only receivers with the same `host` text shared the quarter, and the limit came from the host and the cgroup's hard
limit alone.

**Fix.** Receivers whose addresses can be bound on this machine share it. The limit includes `memory.high`, `RLIMIT_AS` and
`RLIMIT_DATA`.

**Tests.**

- `tests/unit/test_memory_limits.py::test_receivers_on_several_addresses_of_one_machine_share_a_quarter_of_its_memory`
- `tests/unit/test_memory_limits.py::test_limit_of_an_enclosing_cgroup_applies`
- `tests/unit/test_memory_limits.py::test_limit_of_the_process_applies`
