# A receiver grew by 20 MB an hour

**Partly fixed.**

**Found by** an hour's soak with five short runs a second. [An earlier examination](../../decisions/work-follows-changes.md#what-still-grows) had found no leak of objects, and suspected the allocator.

**It is no leak for each run.** `python -m benchmarks.run_turnover` wrote, read, processed and deleted 44,000 runs, which is 2.4 hours of that soak. Receivers grew by 3.4 to 4.6 MB, and by 2.1 MB on Python 3.11.
In the soak itself, with a constant number of runs, the number of allocated blocks was constant from the tenth minute on.

**One cause.** A `ThreadPoolExecutor` keeps every thread that a burst has needed, up to 1,024 for each kind of request, and uses them in turn. On free-threaded Python each has its own heap, which took about 1 MB.
Ever rarer bursts added threads for as long as the soak ran.

**Fix.** Requests use the thread that became idle last, and a thread ends after 10 s without one. Three receivers of each kind ran in one soak of four runs a second, on a loaded machine:

| | Threads at 12 and 27 minutes | Anonymous memory at 12 minutes, MB | At 27 minutes |
|---|---|---|---|
| Before | 59 to 60; 61 to 63 | 95.7; 93.5; 94.5 | 101.6; 96.8; 99.6 |
| Now | 48 to 50; 49 to 51 | 89.5; 91.0; 90.4 | 93.4; 95.6; 94.4 |

**Cost.** None was measured. In five pairs of simultaneous runs of `benchmarks.write_read`, the receivers' CPU time was within 5%, and the rate 0.81 to 1.09 times the earlier one, on a loaded machine.

**What remains.** The threads were expected to explain all of the growth, and they do not: with a constant number of them, receivers still gained 16 MB an hour in that quarter of an hour. Only the soak has runs of up to 3,000 frames,
so the heaps of the permanent threads may be filling with more classes of sizes. That would end, but no run was long enough to show it. A collection every 30 s and `MIMALLOC_PURGE_DELAY=0` lowered the level by up to 5 MB, and not the growth.

**Whether it ends.** Two receivers got runs of 3 to 3,000 frames of 1 kB from three threads, each run read and deleted at once. Their anonymous memory was 53 MB at the start, 93 MB after 1,000 runs, 99 MB after 5,900,
and between 99 and 104 MB from 8,400 to 18,400 runs, where the trial ended. So that load has a limit. A soak of 70 minutes with four runs a second did not reach one: a receiver's resident memory was 251, 259, 262, 263, 265 and 270 MB in its sixths.
The last two rose together with the number of threads, as the machine's load average rose to 500.

**Tests.** `test_elastic_executor.py`. `test_memory_of_a_receiver_returns_to_its_level_after_runs_are_deleted` is expected to fail.
