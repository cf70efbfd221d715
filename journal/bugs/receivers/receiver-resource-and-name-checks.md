# Three smaller faults of a receiver

**Found by** an independent reviewer (a model), by reading. Each was then shown by its test.

| Symptom | Cause | Fix | Cost |
|---|---|---|---|
| A repeated write completed twice, and its released buffer was read | An executor that cannot start a thread raises, but keeps the task | A lock lets either the task or the error complete the write | None |
| A directory exceeded its `capacity` | Open segments preallocated by the file system's free space | No preallocation with `capacity` | Each sync there also records the file's new size |
| Two processes with one name replaced each other's inventory without end | The registry knew a receiver by its name alone | While one is up, a process on other disks or another kernel is refused, and logs why | A replacement waits up to 3 s for its predecessor's silence |

**Tests.** `tests/unit/storage/test_resource_limits.py`, and
`test_second_process_with_the_name_of_a_receiver_is_refused_until_the_first_is_down`.
