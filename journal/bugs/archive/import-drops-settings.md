# `run import` dropped the gap policy and the stages

**Found by** an independent tester (a model), as a lead.

**Symptom.** An imported run had `on_gap="wait"` and no stages, whatever its description said, and the command exited
with 0. A stage cannot be added afterwards.

**Cause.** `import_run` passed neither to `create_run`.

**Fix.** It passes `on_gap`, and reads the processor, attachments, metadata and exclusions of each stage from the stage's
directory beside `DIR`. It names a stage that it cannot find, and exits with 1.

**Cost.** None.

**Test.** `test_imported_run_has_its_gap_policy_and_its_stages` in `tests/faults/test_whole_directories.py`.
