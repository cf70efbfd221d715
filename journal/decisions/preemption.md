# Signals to a whole job

## The problem

Slurm ends a job by sending SIGTERM to every process in it. A program that handles the signal and exits with status 0
looked like a success, and its truncated output became the wedge's one accepted result. The earlier test had signalled
every process too, but its program ignored the signal.

## Options

| Option | Outcome |
|---|---|
| Discard results that arrive after the supervisor's own signal | Necessary, but not enough: nothing orders the signals, so the program may exit and be committed first |
| Start programs with SIGTERM ignored | A program that installs a handler overrides that. Not built |
| Start programs with SIGTERM blocked | The mask is inherited, so `Pool.terminate` inside the program would hang, and a program can clear it. Not built |
| Trace the slot's descendants with ptrace | It would see each handled signal and its sender at any spacing. But a traced program loses setuid, on which some container runtimes rely, and sites disable ptrace. Built later for `--command`, with a fallback: see [result-completeness](result-completeness.md) |
| A wakeup descriptor in the slot's process | Chosen for Python handlers. It is exact at any spacing, even for a handler that is removed again before the processor returns |
| Delay the commit | Chosen for whatever the slot cannot observe: subprocesses, asyncio and native handlers. 5 s |

The delay would have limited a slot to one wedge in 5 s, because a slot waited for its previous commit. It now waits only
for commits that are due. The delay adds 5 s to the latency of such results, and a pre-emption recomputes 5 s more.
A plain Python processor pays nothing, and still finishes its wedge after SIGTERM.

A process whose handler has run is replaced: a typical handler sets a global flag, which would truncate the next wedge.

What remains: a signal that reaches only an untraced subprocess, and not the supervisor within 5 s of the result. That cannot be
told from a program that ended normally. `--format` still refuses output that lacks a frame.

## A real pre-emption

Slurm 22.05.8 from Debian, one node, `proctrack/linuxproc`, `preempt/partition_prio` with `PreemptMode=CANCEL`. A job in
a higher partition pre-empted a worker whose program wrote one line for each of 100 frames, and exited with 0 on SIGTERM.
The worker was started twice by `srun`, once by `exec` and once as a child of the batch script.

| Version | Outcome of four pre-emptions |
|---|---|
| 0490d7a | Committed 16, 17, 15 and 16 of 100 lines |
| With the change | Released four times, with no failure and no result. The program's handler ran each time |
