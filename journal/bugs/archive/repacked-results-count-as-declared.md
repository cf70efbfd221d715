# `--keep hits` trusted results of 0.4.1 that 0.4.2 or 0.4.3 had packed

**Found by** the developer (a model) who fixed `upgrade-trusts-undeclared-results.md`, as the remainder of that bug. A hit finder of 0.4.1 returns early, the cluster is upgraded to 0.4.2 or 0.4.3 before the results are packed, and an archiver of 0.4.4 then discards the frames that nobody has examined.

**Cause.** Format 6 decoded an absent `is_inferred` as false, and packing encoded that value. The result then has the bytes of a declaration.

**Wrong guess.** We had called this unknowable, because we looked only at the result. Its part has two more facts: the format that wrote it, and the epoch in its object id.

**Fix.** An upgrade begins a new epoch, and only packing stores an accepted result again. So in a part of format 6, a result is known to be of 0.4.2 or later if its token has the part's epoch. Any other counts as unknown, and permits no discard. Distrusting all of format 6 would have been simpler, but would archive every open `--keep hits` run of those versions whole.

**Cost.** A declared result that was packed after an ordinary takeover under 0.4.2 or 0.4.3 looks the same. Its wedge is archived whole, unless its non-hits were already released, and `run delete` can ask for `export frames`. No stored byte changes.

**Test.** `test_result_that_format_6_has_packed_after_a_takeover_permits_no_discard`.
