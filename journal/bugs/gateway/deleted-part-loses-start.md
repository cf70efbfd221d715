# The deletion of a series' first part left later images without their start message

**Found by** an independent tester (a model). Part 1 was exported and deleted while part 2 existed. The results of later images ignored the
pixel mask, and their run listed the earlier images as gaps.

**Cause.** The lookup rejected a chain that lacked a part. A writer that met a deleted part also forgot all the others.

**Fix.** Both continue the remaining parts. A new part's number follows the highest existing one.

**Cost.** A series that resumes without a start message in the range of a deleted part, or below it, still gets a run of its own. Its ids may
have been reused, and no saved frame remains to show that.

**Test.** `tests/integration/test_gateway_continuations.py::test_series_continues_after_its_first_part_is_deleted`.
