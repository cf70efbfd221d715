# Slurm jobs that follow the backlog

Scientists added and killed workers by hand, although status told them how many were needed. `wedgeline autoscale` closes that loop.
[The measurements](../measurements/autoscaling-on-slurm.md) have the figures from a real Slurm.
The rejected options of the next two tables were reasoned through, and not built.

## No job is doubled

`sbatch` is not idempotent. It can time out, or its caller can die, while slurmctld still accepts the job later.

| Option | Outcome |
|---|---|
| A state file, with an intent written before `sbatch` | It cannot tell a lost submission from a late one, and a second host does not see it |
| Count the jobs of one name in `squeue` | Survives a restart. A late submission, or two instances that list at the same moment, exceed `--max` |
| A lease in the registry | The worker credential would need a new write, and a deposed holder's `sbatch` can still arrive |
| An index in the job's name, the lowest free one first, and `--dependency=singleton` | Chosen. slurmctld itself runs one job of a name, so a duplicate stays pending until the next poll cancels it |

A file lock refuses a second instance where it can, but only because two instances with different limits would undo each other's actions. No limit depends on it.

The name has a digest of the worker key and the processor. The registry's id would change at a reset, whereas the workers follow a reset.
`SQUEUE_PARTITION` and its relatives in a user's profile would hide the jobs from the listing, so they are removed from the environment.

## Ending a worker

| Option | Outcome |
|---|---|
| `scancel` | A worker with `--command` releases its wedge at SIGTERM, and a Python processor gets 20 s. That discards work |
| `scancel` of a job that the registry shows as idle | The job can get a wedge between the query and the signal. Claims are served in turn, so under a partial load a job with many slots is hardly ever idle |
| `worker --exit-when-idle` | The same lack of idle time, and `--min` would have to submit again and again |
| A drain by SIGUSR1 | It kills a shell that runs the worker without `exec`, and the worker must treat it as an interruption of its programs |
| A drain by SIGURG | Chosen. Its default action is to ignore it, so it can go to the whole job, and be repeated until the job ends. SIGWINCH would also come from a terminal |

A wrong guess: the manual of `scancel` says that `--full` also signals the job's steps. In 22.05.8 it reached the script and its children, but no task of `srun`.
Without `--full`, it reached only those tasks. So both calls are made.

`--no-requeue` makes a pre-empted job end, and a new one replaces it at the next poll. A time limit needs that replacement anyway.

## The demand

The cluster's status lists at most 100 runs, and its `additional_worker_count` is 0 unless the backlog grows or has no worker. It cannot say that there are too many workers.
A new query therefore returns the number that status computes for a backlog without workers, from the same `SharedLoad`. Before the first result it uses the ages of the leases as the cost.
Without that, wedges of 400 s kept one job until the first had ended. With it, the model has all ten jobs within 60 s.

That number includes clearing the queue in 120 s, so it falls with the queue, and following it would give the backlog an exponential tail. Busy jobs therefore count as demand while wedges are queued.

An option for the slots of a job can contradict the script, and the registry's slots divided by the jobs include workers that were started by hand.
So a worker in such a job puts the job's id into its worker ids. That also shows which jobs are idle, and which have never had a worker.

## When to scale down

`python -m benchmarks.autoscale model` runs the real policy and estimate against a model, for an hour and three seeds. Five wedges arrive each second, and cost 8 s, or 2 and 14 s in turn, with a spread of 50%.
A job has one slot, and waits 10 to 20 s in the queue. Each cell has the *reversals* (a submission after an end) and the submissions in the last 50 minutes, and then the utilization of the slots.

| Margin | Delay | Steady | Period of 60 s | Period of 200 s | Random phases, mean 10 s | Random phases, mean 30 s |
|---|---|---|---|---|---|---|
| 1.0 | 15 s | 13, 20, 90% | 36, 202, 84% | 15, 1,158, 70% | 26, 596, 80% | 21, 918, 76% |
| 1.0 | 60 s | 7, 11, 88% | 0, 2, 75% | 15, 619, 57% | 12, 256, 68% | 13, 446, 64% |
| 1.0 | 300 s | 1.7, 2, 84% | 0, 2, 69% | 2, 7, 50% | 1.3, 29, 58% | 3.7, 59, 53% |
| 1.2 | 60 s | 0, 0, 76% | 0, 0, 66% | 15, 549, 56% | 8, 177, 66% | 10, 353, 61% |
| **1.2** | **300 s** | 0, 0, 73% | 0, 0, 61% | 0, 0, 44% | 0.7, 10, 56% | 1.7, 18, 52% |
| 1.5 | 300 s | 0, 0, 64% | 0, 0, 55% | 0, 0, 38% | 0.3, 0, 51% | 0.3, 3, 48% |

The first design was a delay of 60 s without a margin. It oscillated even under a steady load, because the estimate's noise moves the maximum of a window by a job or two.
The margin alone removes that. Only the delay helps against long bursts, where it also shortens the 99th percentile of a wedge's wait, from 34 s to 3 s in the last column.
Together they cost 12 to 15 points of utilization against the first design. Five minutes would be a long time to hold nodes after the last run, so no demand at all ends the jobs after 60 s.

Random bursts still cause one or two reversals an hour, when a burst exceeds all those of the last five minutes. No finite window avoids that.

## Not done

- A job is replaced when it has ended, not before its time limit. Jobs that started together leave a gap of one wait in the queue.
- The cost of a wedge is forgotten when a processor's last run is drained, so the next run starts with one job again.
