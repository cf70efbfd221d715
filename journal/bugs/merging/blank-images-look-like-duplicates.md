# Two runs that began with blank images were refused as duplicates

**Found by** an independent tester (a model). Both had 200 zero images before the shutter opened.

**Cause.** An image's message has its frame number, so blank images have distinct checksums that agree between runs. The comparison covered only the frames around the first wedge.

**Fix.** The harm of a duplicate is a crystal that counts twice, so equal frames count only once one of them has a crystal. The result is parsed a second time only while two runs still look equal.

**Tests.** `test_equal_frames_are_duplicates_only_if_one_has_a_crystal`.
