# A guard deleted its intact log to join an older or empty quorum

Found by an independent tester (a model). One old disk, on which its node was the only voter, elected itself, and the two
current nodes deleted their logs to join it: 3 of 3 results were gone. Separately, `update-roles` brought the bootstrap
marker back, three empty directories formed a new registry, and the intact disks were erased one by one: 300 of 300 frames.

## Causes and fixes

| Cause | Fix |
|---|---|
| The voters that had to be present came from a log that could be the old one | Unless one voter has kept running, or two have a log, every configured node must be present |
| A rejoin deleted the log unread | The guard compares the last confirmed head in its log with the quorum's history, and refuses if that lacks it |
| The log was deleted at once | It becomes `etcd-replaced` until the received records are verified. One that a recovery wrote off is kept for good |
| Deleting the marker was the only record of its use | A voter also writes `bootstrap-used-*` beside it, and any receiver with a registry id withdraws the permission |

etcd's cluster id was the obvious identity, and is useless: it is a hash of the addresses, so a second bootstrap gets the same
one. Raft positions of two histories cannot be compared either. The head that the last transaction *expects* is used, because the
one that it writes may have lost the comparison.

## Cost

A recovered node that restarts before the others have joined waits for them, or for a second `registry recover`. So does one of two
voters if the other has an empty disk and the third node is down: an old disk beside a rejoining member looks the same.
A rejoin briefly needs space for two databases.

Tests: `test_registry_disks.py` (`test_old_disk_on_which_a_node_is_the_only_voter_waits_for_the_others`,
`test_guard_keeps_a_log_whose_writes_the_quorum_lacks`, `test_copied_bootstrap_marker_creates_no_second_registry`).
