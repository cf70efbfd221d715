# After an upgrade, `--keep hits` destroyed frames on results that declare none

**Found by** an independent tester (a model). Version 0.4.1 had processed a run with a hit finder that returned early. After the upgrade, an archiver discarded the frames that nobody had examined: 12 of 20 hits.

**Cause.** `is_inferred` was appended to the stored result with the default false, so an absent fact read as a declaration.

**Fix.** The default is now None, and only a stored false permits a discard. That also covers the false non-hits of 0.4.1's `peakfinder`, CrystFEL and DIALS formats.

**Cost.** Runs that were processed before 0.4.2 are archived whole, and status does not say why. If 0.4.2 or 0.4.3 has packed such a result, it has the value false; `repacked-results-count-as-declared.md` has that case.

**Tests.** `test_result_from_before_declarations_were_stored_permits_no_discard`.

A second tester (a model) found the same mistake in the count of declared results. An old result made its processor pass for one that declares frames, so each later result without a declaration was incomplete, and a stage got the non-hits. Only a stored declaration counts now, and a packed summary with an old result counts none. `test_only_a_stored_declaration_makes_a_later_inferred_result_incomplete`.
