# The text of an exclusion's reason permitted a discard

**Found by** an independent tester (a model).

**Symptom.** `exclude_frames` with the reason "not a hit of the source run" made `--keep hits` discard the frame. `run import` of a
hits-only run passes that reason too.

**Cause.** The registry stores the selection of a stage as an exclusion with that text, and took any such exclusion for a classification.

**Fix.** A discard needs a declared result of some run, and such an exclusion only says that its own run does not object. If a request
excludes frames with that text, the registry also records them as protected, so the text is stored as given and permits nothing.

**Cost.** After the forced deletion of a source run, its non-hits that were not discarded yet are archived.

**Test.** `test_text_of_an_exclusion_reason_permits_no_discard`.
