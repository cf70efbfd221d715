# `add-receiver` edited only a role's copy of the cluster file

Suspected by an independent tester (a model). The deployment guide sets `WEDGELINE_CLUSTER` to the sender role's file. The command
then changed only that file: `roles/receiver` lacked the receiver, `update-roles` erased it, and its name could be issued again.

Given a role's file, the command now edits the cluster directory's and writes the roles. On a host without that directory it refuses.

That fix missed symbolic links. One with another name hid the role's file, and one to the cluster directory's file left the roles and the list of
used names unchanged. The command now examines each link of a chain, because either file may itself be a link into version control.

Tests: `test_add_receiver_never_edits_only_the_copy_of_a_role` and `test_add_receiver_through_a_symbolic_link_updates_every_role`.
