# An edit of a module that nothing imported stopped a run

**Found by** an independent tester (a model). A frozen copy in `project/release/` used `sys.path`, and an edit of `project/peaks.py` changed its fingerprint.

**Cause.** Any use of `sys.path` added the working directory, the script's parent and every string as a search directory. A module was hashed in each.

**Fix.** The expression that is added to `sys.path` is evaluated, and nothing is guessed.

**Limit.** A directory from any other expression, such as `os.environ[...]`, is not found. A shadowed copy on an evaluated search path is still hashed:
leaving it out [mixed results](shadowed-import-mixes-results.md).

**Test.** `test_digest_covers_a_copy_of_a_module_only_if_it_is_imported`. Its two cases with a shadowed copy are expected to fail.

**Later.** Fixed: [digests now come from what a program loads](../../decisions/code-identity.md), so a shadowed copy has none. `test_edit_conflicts_only_if_the_processor_uses_the_file` has replaced that test.
