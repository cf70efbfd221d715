# A signal that the worker did not see truncated an accepted result

**Found by** an independent tester (a model), in two forms. Under `nohup`, SIGHUP to the whole job gave a result with 10 of 100 frames.
So did SIGTERM to a Python processor whose native library installs a handler for one call and then restores the previous one.

**Cause.** The supervisor and the slot relied on being killed by SIGHUP. The tracer of `--command` had closed most of that case, but not
with `--no-trace-signals`, `sigwait` or a host without ptrace. The slot looked for native handlers only after the processor had returned.

**Fix.** The supervisor handles each terminating signal that it inherits as ignored. It keeps running, as `nohup` intends, and releases every
result that waits for the commit delay. For the native handler, the supervisor traces the slot's
threads. If the trace saw more signals than the slot's own handler absorbed, the attempt fails. Without a trace, an
undeclared result is released if the supervisor got a signal during the attempt and the slot absorbed none.

**Rejected.** Nothing in the process records a handler that was restored, and a sampling thread needs the GIL. Blocking the signals in the
slot passes the mask to subprocesses, so `terminate` would hang. The untraced rule alone misses a signal that reaches the slot
first, and wastes the wedge after a `kill` of the supervisor alone.

**Cost.** A debugger cannot attach to a slot without `--no-trace-signals`. Each signal to a slot waits for the supervisor.
Untraced, a signal that a restored handler takes before the supervisor gets one is still missed, unless the processor declares its frames.

**Tests.** `tests/faults/test_worker_evidence.py`: `test_worker_under_nohup_survives_sighup_and_discards_the_interrupted_result`,
`test_signal_to_a_native_handler_that_is_removed_again_fails_the_attempt` and
`test_untraced_result_is_released_if_a_native_handler_may_have_taken_the_signal`.

**Left open then** for a thread that the attempt starts. `PTRACE_O_TRACECLONE` makes `test_signal_to_a_native_handler_on_a_new_thread_fails_the_attempt`
pass, and was not kept. Each read of frames starts threads, so a slot would stop whenever its supervisor does, and
`test_paused_worker_has_its_commit_refused_and_carries_on` would depend on a race: on one loaded core, two of three runs did not end within 130 s.
Seizing new threads at intervals only narrows the window.

**Later.** Fixed: [every thread is traced](../../decisions/undeclared-results.md) after all (`test_signal_to_a_native_handler_on_a_new_thread_fails_the_attempt`).
