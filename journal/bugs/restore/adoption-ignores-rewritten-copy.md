# The adoption ended without the frames of `*.h5.rewritten`

**Found by** an independent tester (a model). A lost file was put back over its successor, and an older dump was restored. After the adoption,
`read_frame` returned None for an acknowledged frame until the scrub reached its wedge.

**Cause.** Run jobs did not list [that copy](../archive/returned-file-erases-resent-wedge.md).

**Fix.** During an adoption, they report its intact frames, except those that the registry knows as released.

**Cost.** Each such job reads the copies of its run.

**Test.** `test_adoption_awaits_the_copy_of_a_rewritten_file`.
