# A corrupt database with the longest log kept the registry down

Found by an independent tester (a model). After a power failure, the former leader's etcd exited at each launch. Its log was intact
and the most advanced, so the policy kept it among the first electors and withheld an intact member. `registry recover` chose it too.

After three failed launches a log now counts as an empty disk, which the policy already survives: every acknowledged write is
on one of the other two. If the others are no majority, it counts as before, so a fault that all nodes share ends by itself.
`recover` prefers a member that can start, and `cluster check` names the failing one. The cost is about three launches of delay.

Tests: `test_most_advanced_log_that_cannot_start_yields_only_to_a_majority`, `test_corrupt_database_with_the_longest_log_blocks_nobody`.
