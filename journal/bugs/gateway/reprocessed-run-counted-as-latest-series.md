# A reprocessed run counted as a gateway's latest series

**Found by** an independent tester (a model). After `run reprocess` and the deletion of the original, a restarted Stream V2 gateway reported the series 3 to 499 as lost. A JUNGFRAU's successor missed the open run, and 53 mixed frames were processed in a run without a pause.

**Cause.** The reprocessed run stands for its deleted original, but was ordered by its own, newer id.

**Fix.** `get_original_run_id` orders such a run by the id of its frame set, which follows the original's. The list of gateway runs, the backlog and `earlier_run_id` all use it.

**Tests.** `tests/unit/gateway/test_backlog_keeper.py`.
