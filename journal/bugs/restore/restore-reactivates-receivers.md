# A restore returned retired receivers to service

Found by an independent tester (a model). A dump from before two drains made both receivers active again. They took both copies of new
frames, and erasing them, as `drain` had permitted, lost those. Only the registry knew of a retirement.

Copying the retirements from the registry that is replaced would fail when its disks are lost, and for `registry recover`. Instead every
receiver stores the retired names of its directives, and sends them in each message. A recovered registry retires them again before it answers.
The metadata block holds about 70 names, and always a receiver's own.

The registry cannot tell such a retirement from `drain --dead`, so sessions that are open then count as having lost a disk.

Test: `test_receivers_stay_retired_after_a_restore_and_a_restart`.
