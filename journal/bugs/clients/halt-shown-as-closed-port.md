# A halted registry showed only as "Connection refused"

Found by an independent tester (a model). `registry serve` closed the coordinator's port while it waited for a recovery, so `status` and
`cluster check` advised starting nodes or opening a firewall. The port now stays open, and each answer carries the reason of the halt,
which `cluster check` lists as an error. With `--only coordinator` the process still exits, with that reason.

Test: `test_halted_coordinators_resume_after_recover`.
