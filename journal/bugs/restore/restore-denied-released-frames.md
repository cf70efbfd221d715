# After a restore, acknowledged frames read as not saved

Found by an independent tester (a model). Until an archiver had adopted the run, `read_frame` returned None for released frames
that the restore had forgotten. A read waited only for frames that receivers held.

A read of an unsaved frame now waits on the same condition as a finish, which also covers two absent failure domains. Gaps are listed as
pending meanwhile. The cost is that a read across a true gap waits too, and raises `UnavailableError` at its timeout.

Tests: `test_read_waits_for_released_frames_that_a_restore_has_forgotten`, `test_read_waits_for_two_absent_domains_that_may_hold_forgotten_frames`.
