# Converted runs named a calibration's run that did not exist

**Found by** independent testers (models).

**Symptom.** After that run was deleted and the file was loaded again, or after a reset of the registry, short runs named it, and it was never created again.

**Cause.** It was checked when an acquisition opened, once, and only from the third run of one loaded object on. So the check could precede the deletion, or go to the old registry.

**Fix.** It is checked when the registry has created a run that names it, after which a deletion is refused. The check is repeated until it succeeds, and a stop waits for it. A gateway that is killed between the two can still leave such a run.

**Tests.** `test_calibration_run_is_created_again_for_the_first_run_after_its_deletion`.
