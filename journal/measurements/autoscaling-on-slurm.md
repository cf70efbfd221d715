# The autoscaler against a real Slurm

`python -m benchmarks.autoscale SCENARIO` ran each scenario once, with Debian's Slurm 22.05.8 on one node of 16 nominal CPUs, and Slurm's default scheduling delays and message timeout.
The autoscaler had its defaults, `--min 0 --max 12` and the worker credential. A job had two slots of a Python processor that sleeps. Every result was checked.
**All figures were taken under load**: the 32-core VM had a load average of 100 to 240 from other tests. An idle partition starts a job at once, so a site's queue adds to each time.

From the creation of a run to its first grant, with no job before: 1.4, 1.9, 2.1, 1.4 and 1.5 s. The aim was 10 s.

The other scenarios send two wedges a second. A wedge costs 4 s, or in `bursts` 1 and 7 s in turn for 30 s each.

| Scenario | Wedges | Jobs | Longest wait for a grant | Attempts besides one for each wedge |
|---|---|---|---|---|
| `bursts`, 15 minutes | 1,800 | 9 within the first 16 s, which saw only costly wedges. 3 drained after 5.5 minutes, and none was submitted again | 10.0 s | 0 |
| `time-limit`, 2 minutes for a job | 720 | 16, of which 11 reached the limit | 6.0 s | 0 |
| `time-limit-drain`, with `--signal=B:URG@40` | 720 | 30, all with exit status 0 | 7.0 s | 0 |
| `faults` | 720 | 13, of which 8 were pre-empted | 20.0 s | 0 |

- The median wait was under 0.1 s in each, and the last job ended within 62 s of the last result.
- `faults` has two pre-emptions of all but two CPUs, 30 s without slurmctld, a SIGKILL of the autoscaler, and a pause of all coordinators for 20 s, which is its longest wait.
  No job was submitted or ended during an outage, or because of the restart. One was added 5 s after the registry's pause.
  A first run of it is not in the table, because the benchmark failed at that pause on a wrong node name. Its 720 wedges also had one attempt each.
- Wedges of 4 s fit into the worker's 20 s after SIGTERM, which is why the pre-emptions and time limits cost no attempt. A `--command` would release its wedge there.
- Slurm checks time limits every 30 s, and sends `--signal` up to a minute early. The jobs of `time-limit` ran for about 150 s, and those of `time-limit-drain` for 50 to 90 s.
  That is too coarse for a test, so `tests/faults/test_autoscale.py` has pre-emption but no time limit.

Single runs by hand, under the same load:

| Operation | Time |
|---|---|
| Start the autoscaler and submit 200 jobs | 9.9 s |
| Start it with `--max 0` and cancel them | 2.3 s |
| The coordinator's CPU time for one query, with 10 runs that have a backlog | 0.04 to 0.25 ms |
| The same with 10,000 such runs, in the in-memory harness | 58 to 128 ms. The cluster's status took 57 ms |
| The same for another processor | 0.07 ms |

The query's cost is linear in the processor's runs that are not drained, and does not depend on drained runs. While there is work, it is made every 5 s.

The example script, the generated `worker.sbatch` and a script with `srun` and three tasks each processed a run and drained with exit status 0. The same autoscaler then followed a `registry reset`.
