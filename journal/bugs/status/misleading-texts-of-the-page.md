# Small faults of status and the page misled their readers

**Found by** an independent tester (a model), in a browser.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| "crystals" read as a second indexing rate | Every small counter was a percentage | It is a count | `test_crystals_are_a_count` |
| A stage's non-hits read as a loss | They are stored as exclusions | They are "skipped as non-hits" | `test_stage_and_its_groups_have_no_hit_rate_and_its_non_hits_are_no_loss` |
| A search for the labels of a row found nothing | The list joined them with commas, and did not quote them | It prints what the search parses | `test_hit_frames_give_a_hit_rate_without_a_counter` |
| The fifth run in one tab got no merge | A page counted as open for 10 s after its last request | Each tab has an id, and holds one merge | `test_one_tab_opens_more_runs_than_the_limit_of_merges` |
| The advice for filling disks added `--release` to `--keep hits` | It treated both kinds of archive alike | It says that this destroys the non-hits | `test_advice_to_release_says_that_keep_hits_then_destroys_frames` |
| A run without an expected count got no advice after Ctrl-C | Only a shortfall against that count gave any | "Waiting for frames" names the finish if no sender is open | `test_run_whose_sender_closed_without_an_expected_count_names_the_finish` |
| The headline came and went as a duplicate notice, and a finding of the cluster had the run's name | The two were compared by their texts, whose figures come from two replies | The headline is the cluster's own finding, without the name | `test_finding_of_the_cluster_is_shown_once_and_without_the_name_of_the_run` |
| The history showed another wedge than its field | An invalid index kept the last valid selection | It selects none | `test_history_is_that_of_the_entered_index_or_of_no_wedge` |
| A skipped wedge was "done" there | The map had only the number of skipped wedges | Its reply lists them | `test_wedges_without_frames_do_not_count_as_done` |
| A gap's reason lacked its start | It was shortened like a traceback | It keeps both ends | `test_long_reason_of_a_gap_keeps_its_start` |
