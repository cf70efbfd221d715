# A read that awaited adoption said that the registry did not answer

**Found by** the developers (models), as a lead, and reproduced with a restore while no archiver ran.

**Symptom.** `read_frame` raised "the registry did not answer ...; check that the registry nodes are running", although all of them ran.

**Cause.** The registry parks such a request, and the client had one message for every timeout.

**Fix.** If the coordinator has answered pings during the call, the error says that the registry is reachable, lists what a request can wait for,
and refers to `wedgeline status`. Its type is still `UnavailableError`.

**Cost.** None.

**Test.** `test_read_that_awaits_adoption_does_not_report_an_unreachable_registry` in tests/faults/test_restored_decisions.py.
