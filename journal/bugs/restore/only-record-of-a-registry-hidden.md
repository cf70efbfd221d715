# Three commands hid or destroyed the only record of a registry

**Found by** an independent tester (a model). Each case lost all 5 accepted results of its run.

| Symptom | Cause | Fix |
|---|---|---|
| After a rollback, the reset named the rolled-back dump as the newest | Dumps were ordered by position, and a takeover after the rollback raises the epoch | A dump supersedes another only if its epoch and skip records include that position. The last dump of each history is named, a halted one last |
| On a full disk, the reset kept the last log without a dump, and nothing could read it | The dump needs a copy of the log, and was tried once | The copy then goes to the temporary directory. If that fails too, `registry dump --log` dumps the log later. Each later reset also dumps every kept log that has none |
| A periodic `registry dump --force` replaced the lost registry's dump with an empty one | `--force` looked only at the new dump | It replaces a usable dump only with one whose history includes it |

The first fix passed the tester's case only if the reset came early: a guard whose trial launch failed on the full disk exited, and the reset then never saw its log. It now waits for space.

A corrupt dump could also be named in place of an intact one of the same position. It now supersedes none.

**Cost.** A reset reads every dump on each node. A periodic dump fails after a reset until the old file is moved. Renaming that file automatically was the alternative,
but `export cluster --dump` would then have been pointed at the wrong one.

**Tests.** `test_reset_names_the_last_dump_of_each_history`, `test_log_is_dumped_although_its_disk_cannot_take_a_copy`, `test_log_that_a_reset_could_not_dump_is_dumped_later`, `test_failed_trial_on_a_full_disk_is_no_reason_to_exit`, `test_forced_dump_replaces_one_of_its_own_registry_only`.
