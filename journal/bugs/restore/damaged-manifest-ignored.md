# The export and the import ignored a damaged manifest

**Found by** an independent tester (a model), as a lead.

**Symptom.** With a flipped bit in a run's newest manifest, both commands went on with an older one or with none, lost its exclusions and labels, and exited with 0.

**Cause.** A damaged manifest counted as absent. That is right only for an archiver, which has the state from its registry.

**Fix.** Both commands do the rest of their work, name the file and exit with 1.

**Cost.** The operator must restore or delete that file.

**Tests.** `test_damaged_manifest_is_named_until_it_is_deleted`, `test_damaged_newest_manifest_is_named`.
