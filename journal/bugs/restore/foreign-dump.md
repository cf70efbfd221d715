# A restore accepted another cluster's dump

Suspected by an independent tester (a model) from the code: nothing compared the dump's registry id with anything. The restore
replaced the registry, and every receiver and client was then refused as belonging to another.

The command already asks the receivers for their epochs. It now refuses, before any change, if none of them belongs to the dump's registry.

Test: `test_restore_refuses_a_foreign_dump_and_one_that_lacks_a_record`.
