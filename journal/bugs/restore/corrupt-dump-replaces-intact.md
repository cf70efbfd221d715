# A dump of a corrupt registry replaced an intact one

An independent tester (a model) suspected this from the code. With one damaged record on every etcd member,
`registry dump FILE --force` replaced the intact `FILE` and exited with 0. A periodic backup thus destroyed the only dump that could undo the damage.

**Cause.** `dump_registry` checked the records after it had written them, and only printed the result.

**Fix.** A corrupt dump replaces no file. It is still written under a new name, which `restore --omit-damaged` needs. Both cases exit with 1,
so that a script does not rotate its earlier dumps away.

**Test.** `test_dump_of_a_corrupt_registry_fails_and_replaces_no_file`.
