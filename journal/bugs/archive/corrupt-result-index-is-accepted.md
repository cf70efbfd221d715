# The scrub and `run delete` accepted a corrupt index of results

**Found by** an independent tester (a model), who flipped one bit of `hit_frames` in `RUN_results.bin.index.json`. The deletion removed the only correct list.

**Cause.** The index has no checksum, and only the payload was compared with the registry.

**Fix.** Both compare every value of each entry of `results`. Readers and rewrites still need only the payload, which can be a last copy.
A checksum would not have covered existing files. The lists for the whole run, such as `gaps`, are not compared: the master file has those, with a checksum.

**Test.** `test_corrupt_result_index_blocks_the_deletion_and_is_rewritten`.
