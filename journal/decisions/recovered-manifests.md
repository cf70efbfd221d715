# The manifest of `export cluster` is merged with the others

**Problem.** Manifests are ordered by generation, which is a lease token. `export cluster` has no registry, and so no token. It numbered its manifests from 1, so any backup outranked them.

| Option | Why not |
|---|---|
| Give the export a generation above every token | An export without a dump knows less than a backup: it would erase the backup's exclusions and labels. After an outage, it would outrank the archiver for good |
| Give it the dump's highest token | The export also knows frames that are newer than any dump |
| Merge in `migrate` only | A reader before that command would get one of the two wrong answers |

**Choice.** No total order exists, so none is invented. If a directory has a recovered manifest and any other, every reader merges them by the rule with which the export merges
a dump and an archive (`formats/run_knowledge.py`). An archiver with a valid lease proves that the registry lives, and replaces the recovered manifest.
Exports of earlier versions are recognized by `confirmed_frames`, which only they set, so they are merged too.

**A wrong first version** took the names of the wedge files from the highest generation. One of 36 seeds of `test_each_run_has_the_newest_state_of_any_source` showed that a
backup of a stage's `export frames`, whose files have other names, then hid 9 of 14 frames. The names with the most frames count now.
