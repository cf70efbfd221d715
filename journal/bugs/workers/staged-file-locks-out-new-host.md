# A file that the program created once locked out workers on other hosts

**Found by** an independent tester (a model). A command derived `local.cell` on its first execution. A worker on a new host never got a wedge.

**Cause.** The first worker pinned a fingerprint with that file. The second could create it only by executing a wedge.

**Fix.** A slot that lacks a named file, and is refused for its fingerprint, claims once without its digest. It executes the wedge, releases it
without a commit, and hashes its files again.

**Rejected.** Ignoring new files [mixes results](digest-misses-new-files.md). Always claiming without a digest while a file is missing
would make edited code compute the wedges of an older run for ever, only to have them refused.

**Cost and limit.** One discarded execution for each such slot. If it fails before it creates the file, the worker must be restarted.
A created file whose content differs between hosts still gives them different fingerprints.

**Test.** `test_worker_on_a_new_host_creates_a_missing_file_and_serves_the_run_if_it_is_equal`.
