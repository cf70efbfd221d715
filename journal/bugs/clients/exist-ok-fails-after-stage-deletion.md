# `create_run(exist_ok=True)` failed after a stage was deleted

**Found by** an independent tester (a model), by reading. A test against a cluster confirmed it.

**Cause.** The call fetched each stage by name to compare its parameters. A deleted stage raised `RunNotFoundError`, and an unrelated run of that name was compared instead.

**Fix.** Only stages that still belong to the run are compared. The deletion was deliberate, and it must not stop a sender that restarts.

**Test.** `test_exist_ok_returns_a_run_whose_stage_was_deleted`.
