# Status replaced the reasons of `report_gaps` with a false one

**Found by** an independent tester (a model). 14 of 30 reasons became "the sender could not save it".

**Cause.** A report holds 16 reasons, and the sender replaced further ones. The registry did the same from the 65th of a run.

**Fix.** Further reasons wait for the next report. A sender refuses its 201st distinct reason, and the registry keeps 256, which bounds
its records. Only several senders together can exceed that, and the text then says so.

**Test.** `tests/integration/test_client_arguments.py::test_each_reason_of_a_gap_is_shown_or_refused`.
