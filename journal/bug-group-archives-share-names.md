# The manual did not say that the DIALS archives of groups need separate directories

**Found by** an independent tester (a model), with DIALS.

**Symptom.** Extracting the archives of light and dark into the export's directory left 2 of 4 crystals. The archives were intact.

**Cause.** A group's archive keeps the names of each wedge's files.

**Decision.** The names stay, and `docs/groups.md` says to use a directory for each group. Distinct names would be worse: a merge of
`*integrated.expt` in that one directory would then mix light and dark, and count each crystal twice beside the whole run's files.
A subdirectory inside the archive would break the relative image paths. No code changed, so there is no test.
