# A hung probe, or one run's error, ended a background check

**Found by** an independent tester (a model), by reading.

**Symptom.** A worker whose probe of the archive hung never claimed that run's released wedges again, even after a new mount had replaced the hung one.
An error in one run restarted the scrub of earlier archives, so it never reached the later runs.

**Cause.** A probe was repeated only after it had ended. The scrub had one error handler for the whole pass.

**Fix.** A probe that hangs is repeated after 30 s, and then at doubling intervals, which bounds its threads. The scrub handles errors for each run.

**Cost.** A few more threads while a mount hangs.

**Tests.** `tests/unit/archive/test_earlier_archives.py`.
