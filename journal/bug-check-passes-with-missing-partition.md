# `status --check` passed while a partition was missing

**Found by** an independent tester (a model). One sender had failed or never started while another streamed, so no wedge could complete.

**Cause.** "Partition missing" needed a pending finish and no open sender.

**Fix.** It is also shown when frames of such a partition are 10 s overdue.

**Test.** `test_missing_partition_needs_action_while_another_sends`.
