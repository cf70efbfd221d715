# The duration of CI

The suite took 1,443 to 1,504 s with 8 test processes on 32 cores. The aim was 900 s.

| Option | Outcome |
|---|---|
| Run tests on three quarters of the cores, in the tiers `test`, `test-lowest`, `test-faults` and `mutations` | Kept. |
| Drop the unmutated control runs of pytest checks from `mutations`, which the other tiers already run | Kept. |
| Start the longest test (240 s) first, with `starts_first` | Kept. |
| Share clusters among more tests | Not pursued: a cluster starts in 1.5 s and 8.5 core-seconds. |

The options were not timed separately. Together, one run of f5e163f took 736 s, of which setup was 97 s, `test` 188 s and
`test-lowest` 57 s. One run of ec37362 beside other load took 1,094 s: `test` 315 s, `test-lowest` 77 s, `test-faults`
450 s and `mutations` 122 s.

## The idle clusters

On a3707d1 the tier `test` took 351 s and all of CI 912 to 979 s. The first guess was the sender's kernels, which each process compiles. The CPU time of
each test and of its children showed something else: the last test of each process was charged 100 to 190 core-seconds, when it reaped the cluster that the
process had shared among its tests. An idle cluster takes 0.5 cores on this VM, of which etcd's heartbeats take 0.28.

| Option | Outcome, with 20 test processes beside other load; one run each |
|---|---|
| Before | 5,520 core-s, 302 s |
| `GOMAXPROCS` of 2 or 1 for etcd | An idle cluster's etcd takes 0.26 and 0.26 cores instead of 0.28. Dropped |
| End the shared cluster with each module | 5,060 core-s, 288 s. Kept. More clusters start, which takes back most of the gain |

The rest is spread evenly: an integration test costs 4 core-seconds, mostly for starting interpreters, at 0.5 s each. The tier left a third of the cores idle,
so it now has a process for each core.

## The long tests start first, each in its own process

The scheduler gives each process a contiguous share of the tests, and an idle process takes the end of another's. So the simulation's seeds, of up to 140 s each, queued in one process
and started late. `starts_first` now puts one such test at the head of each share.

One run on an idle VM then took 879 s, of which `test` took 218 s, `test-lowest` 63 s, `test-faults` 399 s and `mutations` 112 s. The run before the change shared its VM, and took 1,118 s, so it is no control.
