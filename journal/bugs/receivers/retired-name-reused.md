# A new receiver got a retired name, and stored nothing

Found by an independent tester (a model). `add-receiver` chose a name from the cluster file alone, from which the retired receiver had been
removed. The new one refused every write, while `cluster check` said "retired", as it does for any.

The command works without a registry, so the cluster directory now lists every name that it has had in `receiver-names`. A name can also be
typed by hand, so a receiver whose new disks meet a retired name does not start serving, and `cluster check` reports that as an error.

Tests: `test_add_receiver_never_reuses_the_name_of_a_removed_one`, `test_check_reports_a_new_receiver_with_a_retired_name`.
