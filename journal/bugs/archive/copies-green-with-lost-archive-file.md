# "Copies" was green while released frames were lost

**Found by** an independent tester (a model). Health was critical, but the indicator said "two of every record".

**Cause.** It counted only records that belong on the receivers.

**Fix.** It includes the losses of the runs. The metric `lost_records` still covers only the receivers; `health` and `problems` show the rest.

**Test.** `test_copies_are_not_green_while_a_released_frame_is_lost`.
