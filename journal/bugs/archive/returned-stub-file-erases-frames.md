# Putting back a wedge file without hits erased frames that were released meanwhile

**Found by** an independent tester (a model). The file was lost, a gap of its wedge was filled and released, and the file was put back as status advises.

**Cause.** Only lost frames blocked a release into a wedge file. This one had only stubs.

**Fix.** A wedge job releases nothing unless its file has every released stub of the wedge, and is retried with a backoff. The new frames of that wedge stay on
the receivers until the file is back.

The first version blocked too much: [bug-lost-stubs-block-release.md](lost-stubs-block-release.md).

**Test.** `test_nothing_is_released_into_a_file_that_lacks_released_stubs`.
