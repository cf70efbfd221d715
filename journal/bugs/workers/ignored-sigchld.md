# With an inherited ignored SIGCHLD, a crashed program's output was accepted

**Found by** an independent tester (a model), whose launcher ignored SIGCHLD. A program that was killed after 40 of 100 lines had
its output accepted.

**Cause.** SIG_IGN survives exec. The kernel then reaps each child, and `Popen.poll` turns the resulting ECHILD into status 0.

**Fix.** Every command resets SIGCHLD and the signal mask at its start, since the registry, the gateway and `merge` have children too.
A slot resets every other ignored signal. The exit status now comes from `waitpid`, where ECHILD fails the attempt. It costs nothing.

**Tests.** `tests/faults/test_worker_evidence.py`: `test_inherited_ignored_sigchld_hides_no_exit_status` and
`test_program_inherits_no_ignored_or_blocked_signal`; `tests/unit/test_program_run.py::test_lost_exit_status_is_no_success`.
