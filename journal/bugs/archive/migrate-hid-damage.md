# `migrate` exited with 0 on a damaged directory, and readers took an outdated manifest

**Found by** an independent tester (a model). The directory of a deleted run had an absent wedge file, an absent batch, or a damaged newest manifest beside one from a backup. `migrate` found nothing, and `open_archive` selected the run by a label that had been corrected.

**Cause.** For a directory of the present format, `migrate` looked only at the wedge files that exist. A reader took the newest intact manifest for the newest.

**Fix.** `migrate` compares the files with the manifest, and derives nothing from a manifest that may be outdated. A reader refuses such a directory until the damaged file is restored or deleted.

**Not covered.** The manifest that a migration writes does not tell unexported frames from absent ones, so `migrate` does not compare it. A read of such a frame fails.

**Tests.** `test_migrate_names_the_damage_of_a_present_directory` and `test_earlier_manifest_does_not_stand_in_for_a_damaged_one`.

A second independent tester (a model) found that an absent directory of results or attachments still passed. Both are reported now.
