# An interrupted restore left an empty registry in service

Found by an independent tester (a model), with Ctrl-C after all registry disks were lost. The command permitted a bootstrap and then
marked the head. In between, the coordinators created a registry with a new id, which ended every open sender and worker.

One guard now creates a log that already holds the marked head, on a private client port, and renames it into place. The others
join as learners. No coordinator ever sees an empty etcd. The cost is that the restore starts on one copy, as a recovery does.

Test: `test_restore_that_is_interrupted_on_empty_disks_creates_no_registry`.
