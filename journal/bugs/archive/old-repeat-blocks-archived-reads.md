# A restored repeat blocked later reads of archived hits

**Found by** an independent tester (a model). A receiver restarted between a repeat and `close`. After the run was archived, any outage of
two failure domains made `iter_frames` over archived hits time out.

**Cause.** [An earlier fix](sealed-repeat-counts-as-discarded.md) made reads wait on `has_unconfirmed_repeats`, which nothing cleared.

**Fix.** The flag is cleared once the session has ended, and every receiver has sent a later inventory without a released frame of it.

**Cost.** The flag stays set while any receiver is absent.

**Test.** `test_two_absent_domains_block_reads_only_until_a_repeat_is_restored[True-close]`.
