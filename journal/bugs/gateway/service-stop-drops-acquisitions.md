# SIGTERM to every process of a JUNGFRAU's gateway dropped received acquisitions

**Found by** an independent tester (a model).

**Symptom.** Under systemd's default `KillMode`, 10 of 15 received frames were in no run, and the exit status was 0.

**Cause.** An assembler left after `--reorder-timeout` without a piece. The readers still held pieces whose acquisition awaited a port. The leader stopped waiting once it had no assembler, and closed only the acquisitions that were open.

**Fix.** An assembler whose leader is stopping serves until the link is closed, and one that has left earlier is restarted. At the shutdown timeout, the acquisitions that are still undecided get runs, whose frames count as dropped.

**Wrong guess.** The first test signalled all processes at once, and passed without the fix, because the acquisitions' timeout then expires just before the assembler's.

**Test.** `test_sigterm_to_every_process_saves_the_acquisitions_that_wait_for_a_port`.
