# The repeat of a sealed session was omitted while no holder had an inventory

**Found by** an independent tester (a model). A sender and one of two receivers died after 9 discarded frames were acknowledged again. After
the seal, the other receiver or the coordinator restarted. `iter_frames` omitted all 9, and `reprocess` excluded them permanently.

**Cause.** With two absent failure domains, calls waited only for sessions with `has_unconfirmed_repeats`, which only a report set.

**Fix.** The seal also sets the flag if a receiver lists a repeat that is not yet restored.

**Cost.** Until the flag is [cleared](../archive/old-repeat-blocks-archived-reads.md), these calls wait while two failure domains are absent.

**Test.** `test_two_absent_domains_block_reads_only_until_a_repeat_is_restored[False-exit]`.
