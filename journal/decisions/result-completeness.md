# Proving that a result is complete

## The problem

A memory watchdog signals only the program. One that handles the signal and exits with 0 had examined 13 of 100 frames, and
its result was committed after the 5 s delay of [preemption](preemption.md), since the worker never got a signal. `hit_frames`
implied that every other frame was a non-hit, so `archive --keep hits` destroyed frames that nobody had looked at.

## Options

| Option | Verdict |
|---|---|
| A longer delay | No delay sees a signal that reaches only the program |
| Refuse every result without a declaration | Breaks each existing program, also those whose results cause no discard |
| Drop `hit_frames` from an undeclared result | Safe without a new field, but readers of the released `{report}` would lose their hits |
| Commit a partial result with a bitmap of its frames | A wedge has one result for ever, so the other frames would never be processed |
| Fail a partial declaration; store one bit for the rest | **Chosen.** A result classifies all of its frames or none |

`--format` already required a CrystFEL chunk or a DIALS outcome for each frame, but nothing used that proof. Two holes were
found beside it: a chunk without a `hit` line counted as a non-hit, and a report could replace the checked `hit_frames`.

A Python processor needs no declaration when the slot can observe every signal that reaches it. If it reads some frames but not
all, the result is incomplete. If it reads none, it classified them by other means, and is believed.

Results stored by 0.2.0 count as incomplete, because nothing tells which of them were truncated. That costs archive space only.

## The delay

A declared result is committed at once. The first plan was to delete the delay altogether. But for an undeclared program it is
what keeps a pre-emption, which signals the program and then the worker, from committing half a result. It stays for those only.

## Tracing

The flag prevented deletions, but the truncated output was still the wedge's one result.

| Option | Verdict |
|---|---|
| Another session or process group | Slurm and systemd signal the processes of a cgroup or process tree, and a watchdog picks a pid |
| A PID namespace | It shields only its first process, and only from signals without a handler |
| A witness process beside the program | Nothing orders the signals of a job, and it misses one to the program alone |
| A seccomp filter on `sigaction` or `sigreturn` | Needs `no_new_privs`, which disables set-user-ID files as ptrace does, and misses a child that dies while its parent exits with 0 |
| The tracepoint `signal_deliver`, or eBPF | Needs privileges |
| Observing which frames are read | A program may read all frames first and then be interrupted |
| ptrace, without system call stops | **Chosen.** The kernel reports the signal and its sender before the receiver can react |

Only the last was built. The objections in [preemption](preemption.md) are met by falling back to the delay: a refused `PTRACE_SEIZE`
changes nothing for the program, a set-user-ID file is seen at its exec before it runs, and a program that needs ptrace itself is
recognized by that word in its error. A seccomp filter may kill the caller, so a forked process tries the call first.

A traced result is still not *complete*. A trace shows that no signal truncated it, but not that a remote step or the program's own
error handling did not, and a discard is irreversible. Programs whose `--format` declares the frames are not traced.

Cost for one wedge, five alternating runs at a load of 230 on 32 cores, where each stop waits for the scheduler: `true` took 50 to 126 ms
traced and 30 to 192 ms untraced; a script with 300 execs took 4.9 to 12.5 s and 2.4 to 4.0 s. Not tried under Slurm or a container runtime.

A review ran 13 programs with and without the tracer, and changed the first version:

| Finding | Change |
|---|---|
| A trace without a signal skipped the delay. But the work of `srun` or `docker run` is not a descendant, so a pre-emption could commit half a result that 0.2.0 discarded | The delay applies to every undeclared result. That also removed the stop at each exit |
| `script -c` and `pty.fork` failed on every attempt: closing a pseudo-terminal sends SIGHUP from the kernel | Of the kernel's signals, only SIGXCPU interrupts |
| A script that called `mount` was killed there and ran again, also as root | Root keeps its privileges under a tracer, and is not restarted. Other users still are |
| An ignored SIGCHLD made `epoll_wait` fail with EINTR, as ptrace(2) documents | None is possible; `--no-trace-signals` |

Three alternating runs of one wedge with six images, without `--format`, at a load of about 200: `indexamajig -j 2` took 3.2 to 3.8 s traced and 3.3 to 5.8 s
untraced; `dials.stills_process` with two processes 13.4 to 14.3 s and 13.2 to 16.7 s.

Open: an undeclared, flagged partial result can still be committed if the signal goes to an untraced program, to a Python processor's
subprocess or to `sigwait`, or if it is SIGKILL to a child whose parent exits with 0, and the worker gets none within 5 s.

## Runs of hits

| Option | Verdict |
|---|---|
| Create the run, then call `exclude_frames` | A worker can commit a whole wedge in between, and the exclusion is then refused |
| The registry follows the source's results | Needed for a run that starts with its source, but every claim may then read packed parts |
| The client sends the non-hits with `CreateRun` | **Chosen.** It is a snapshot: wedges without a complete result stay whole, with a warning |

`dials.stills_process` reads a whole file, and would search each masked image for spots. `{input_phil}` lists the image tags.
