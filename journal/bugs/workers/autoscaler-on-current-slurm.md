# `autoscale` worked on no Slurm since 23.02, and leaked jobs in a federation

**Found by** an independent tester (a model). From its first submission on, it logged `slurm_unavailable` and changed no job. In a federation it submitted up to `--max` jobs and ended none. Inside an allocation, its jobs' `srun` failed. Without file locks it did not start.

**Cause.** All tests had used Debian's Slurm 22.05, which prints `exit_code` as one number. Later releases print `STATUS:SIGNAL`, or nothing. The origin of a federation lists a job that a sibling has started as `REVOKED`. `sbatch` exports the whole environment, and `srun` reads `SLURM_*` as options. Only `BlockingIOError` of `flock` was handled.

**Fix.** All three forms of `exit_code` are parsed. `squeue` gets `--sibling`, and the copies of a job are reduced to the one that has started. The variables of the autoscaler's own allocation are omitted. An unusable lock file gives a warning, because no limit depends on it. `--sibling` costs one more call of slurmctld for each poll.

Each parsed field was compared with `src/squeue/print.c` of Slurm 26.11.2, and `exit_code` and `STDOUT` also with each release from 23.02 on. The tests on a real Slurm were run with 26.11.2, built from source. They showed one more difference: since 25.11, the default output path is relative to the job's directory. In a real federation of two clusters of 26.11.2, `--min 3` gave one running job on each and one pending, and `--max 0` drained both and cancelled the third.

**Tests.** `tests/unit/autoscale/test_slurm.py`, and `tests/faults/test_autoscale.py` with a current Slurm on `PATH`.
