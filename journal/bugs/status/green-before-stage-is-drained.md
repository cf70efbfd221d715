# A run was green while its stage had most of its work left, or while it indexed nothing

**Found by** an independent tester (a model), in a browser.

**Symptom.** When collection ended with 79 of 100 wedges not indexed, the run turned green, with "Backlog 0" and a full bar.
A run that indexed no hit was green if its processor gave `crystal_counts` but no counter `indexed`.

**Cause.** "Draining" was green, and the backlog and the bar counted only the parent. The registry gets only the crystal counts that
are not 0, and only with `group_by`, so it could not tell a processor that finds no crystal from one that seeks none.

**Fix.** "Draining" is grey, and every green title gives way to that of a slower stage. The backlog includes the stages, and the bar is that of the slowest.
A result that reports crystals gets the counter `indexed`, unless it has one. That needs no new stored field, but a program that compares all counters of a result sees one more.

**Limit.** A Python processor that sets `crystal_counts` only for a crystal, and finds none, reports nothing. Its run cannot be told from one of a hit finder.

**Tests.** `test_run_is_grey_and_has_a_backlog_until_its_stage_is_drained`, `test_crystal_counts_without_a_crystal_give_a_warning`.
