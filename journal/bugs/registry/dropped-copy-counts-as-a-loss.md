# A healthy stream warned "Counting copies"

**Found by** the run at full size. Status said that up to 1,330 records were being counted again, although nothing had failed.

**Cause.** A receiver reports a surplus copy as removed when it accepts the `Drop`, and again when it has executed that. The coordinator excused only a removal that matched its last directive, so it took the second one for a loss. Status is not green while a loss is uncounted.

**Fix.** A removal is a loss only if the copy was still in the coordinator's inventory. A dropped copy has left it when the `Drop` was issued.

**Tests.** `test_repeated_removal_of_a_dropped_copy_is_no_loss`.
