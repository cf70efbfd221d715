# After upgrades from 0.4.1 over 0.4.3, an archived run could not be deleted

**Found by** an independent tester (a model). The run had `is_archived`, but `run delete` called its intact wedge files incomplete. No data was lost.

**Cause.** The deletion rejects a discard that rests on no declaration. The first archiver after an upgrade cancels such discards, but we recognized that archiver by an archive record without `directory_identity`, which 0.4.2 and 0.4.3 fill in.

**Fix.** A record of format 6 is loaded without that field, so the same rule applies. Each unreleased discard is then decided again, and one with a declaration is made again.

**Cost.** Once after the upgrade, each wedge with unreleased discards gets a further job. If the run that justified a discard has been deleted, the frame is archived.

**Test.** `test_discards_of_format_6_are_decided_again_once`.
