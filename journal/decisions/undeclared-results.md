# When a result must declare its frames

## The problem

A slot's tracer covered only the threads that existed after the import. If a later thread took SIGTERM in a temporary native handler, and the supervisor got no signal, a truncated result was accepted as complete.

## Options

| Option | Verdict |
|---|---|
| Refuse every result without `processed_frames` | Stops nearly every existing processor |
| Count no undeclared result as complete | The truncated result is still the wedge's only one. Every hit finder that follows the documentation of 0.3.3 would stop selecting frames for its stages and for `--keep hits` |
| Require a declaration once the processor has started a thread | A thread that has ended leaves no record, and NumPy's BLAS starts threads |
| Trace every thread, and require a declaration for completeness wherever there is no trace | **Chosen** |

`PTRACE_O_TRACECLONE` was rejected once ([bug-unobserved-signals](../bugs/workers/unobserved-signals.md)), because a slot then stops at its next new thread while its supervisor is paused. That costs nothing real:
a paused supervisor renews no lease and commits nothing. The test of a paused worker now reads its frames before the pause. The CPU cost is in [code-identity](code-identity.md).
The rule that delayed a result after SIGCONT, which could divert a signal to an untraced thread, is deleted. The other signal rules stay, because they keep a truncated, undeclared result from being accepted at all.

## What cannot be known

A processor that blocks SIGTERM and takes it with `sigwait` or `signalfd` causes no ptrace stop and runs no handler. If only its process is signalled and it returns early, the worker sees what it would see of a processor that had finished with the same
bytes. The same holds for one that stops early for a reason of its own. Only `processed_frames` tells them apart. Without it, such a result counts as complete, so its unmarked frames are non-hits, which a stage skips and `--keep hits` may discard.
