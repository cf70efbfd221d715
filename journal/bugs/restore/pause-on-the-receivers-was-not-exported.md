# `export cluster` ignored a pause that a gateway had stored on the receivers

**Found by** a fixer (a model), by reading. A gateway that doubts its frames while the registry is down stores a marker. If that registry never returned, the run was exported without its pause, and its import was processed after a general warning.

**Cause.** The marker was new, and the export kept it as an unassigned object.

**Fix.** A marker pauses every run over its frames, unless the dump shows that the registry had settled it.

**Tests.** `test_pause_that_a_gateway_has_stored_only_on_the_receivers_is_exported`.
