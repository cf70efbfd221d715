# `export frames --json` crashed for a directory whose name is not UTF-8

**Found by** an independent tester (a model). A good export ended in a traceback.

**Cause.** The path had surrogates, which JSON cannot hold.

**Fix.** Such bytes are printed as U+FFFD, as in status.

**Test.** `test_export_prints_json_for_a_directory_whose_name_is_not_utf_8`.
