# `export cluster` dropped the pause with which a gateway had created a run

**Found by** an independent tester (a model): after a registry loss, three runs of a scan with repeated numbers were imported unpaused, and 40 mixed frames were processed.

**Cause.** The export looked only for the doubt marker. A gateway stores none for a reason that it knows at the creation, because the descriptor has it as `initial_pause_reason`.

**Fix.** The export takes that reason, unless a dump or an archive has a state of the run.

**Cost.** A run that was resumed after the last dump is paused again, and so is one that reprocessed or imported it after that dump.

**Test.** `test_pause_with_which_a_gateway_has_created_a_run_is_exported_unless_the_dump_has_the_run`.
