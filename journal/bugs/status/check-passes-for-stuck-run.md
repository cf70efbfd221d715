# `status --check` passed for runs that only an operator could end

**Found by** an independent tester (a model), with a killed sender, and with a finish that waited for a partition that never started.

**Cause.** "Sender lost" lacked `needs_action`, and no rule examined a pending finish. For partitions, the advised plain `run finish`
did nothing either.

**Fix.** Both need a person now, as does a sender that closed short of the expected frames. The advice has `--frame-count` or
`--stopped-early` where the run needs one.

**Tests.** `test_status_names_the_command_that_ends_the_wait_for_a_partition` and `test_crashed_sender_needs_a_person`, in
`tests/unit/registry/test_finish_evidence.py`.
