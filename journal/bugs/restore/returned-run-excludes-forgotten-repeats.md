# A returned run excluded forgotten repeats, and an export omitted them

**Found by** an independent tester (a model). Under `--keep hits`, a restore forgot 20 repeats and the run that had reprocessed them. That run
returned, excluded them as discarded, and read "Complete". Before the adoption, `export frames` exited with 0 without them.

**Cause.** The scan job excluded the discarded frames before any wedge job had found the repeats. An export did not ask about the adoption.

**Fix.** The commit that ends the adoption makes these exclusions, and their wedges get no grant until then. An export of a run with discarded
frames is incomplete while the run awaits adoption.

**Cost.** Such an export needs an archiver's pass, or `--allow-incomplete`. If the adoption ends without a commit, as when the archive is forgotten,
the returned run's workers fail on the discarded frames until the user excludes them.

**Tests.** `test_returned_run_processes_a_forgotten_repeat`, `test_read_of_a_forgotten_repeat_raises_while_its_archive_is_unmounted`.
