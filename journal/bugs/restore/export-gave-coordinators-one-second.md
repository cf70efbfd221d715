# `export cluster` gave each coordinator one second

**Found by** a second reader (a model). It was found by reading, and was not reproduced. A coordinator that answered later counted as absent, so the export skipped its refusal of an unmounted archive, and only warned.

**Cause.** The probe had the timeout of a periodic check, not that of a command.

**Fix.** It has the 5 s of the other commands.

**Tests.** `test_export_probes_with_the_command_timeout`.
