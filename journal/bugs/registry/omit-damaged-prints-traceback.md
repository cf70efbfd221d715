# A successful `registry restore --omit-damaged` printed a traceback

Found by an independent tester (a model). The command shares `DamagedRecords` with the coordinator, which logs the traceback of each
record that it cannot load. The command expects such records, and now disables that log entry.

Test: `test_restore_ends_the_damage_of_a_run_record` expects an empty standard error.
