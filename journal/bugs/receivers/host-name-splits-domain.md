# Two names of one host were two failure domains

**Found by** an independent tester (a model).

**Symptom.** Receivers on `localhost` and `LOCALHOST` passed `cluster check`, and acknowledged a frame with both copies on one
machine.

**Cause.** The failure domain was the text of `host`.

**Fix.** The name is case-folded, and receivers that report one kernel boot id share a domain. `/etc/machine-id` failed, since
cloned machines share it: [host-identity.md](../../decisions/host-identity.md#the-machine).

**Cost.** A trial on one machine needs a `failure_domain` for each receiver.

**Tests.**

- `tests/faults/test_host_identity.py::test_spellings_of_one_host_name_are_one_failure_domain`
- `tests/faults/test_host_identity.py::test_addresses_of_one_machine_are_one_failure_domain`
