"""The counters of the latest results, in the status of a run."""


def test_results_before_the_first_sample_of_a_new_run_are_recent(harness, admin):
    harness.advance_time(0.1)
    run = admin.create_run()
    admin.save_frames(run, range(30))
    admin.commit_result(admin.claim_wedge(), counters={"hits": 2})
    harness.advance_time(2)
    admin.commit_result(admin.claim_wedge(), counters={"hits": 3})
    status = admin.get_status(run)
    assert (status.recent_counters, status.recent_frame_count) == ({"hits": 5}, 20)


def test_results_before_a_takeover_are_not_recent(harness, admin, run):
    admin.save_frames(run, range(30))
    admin.commit_result(admin.claim_wedge(), counters={"hits": 2})
    harness.restart_coordinator()
    assert admin.get_status(run).recent_frame_count == 0


def test_results_before_a_run_was_drained_are_not_recent(harness, admin, run):
    admin.save_frames(run, range(10))
    admin.finish_run(run, 30)
    admin.commit_result(admin.claim_wedge(), counters={"hits": 2})
    harness.advance_time(15)
    assert admin.get_status(run).is_drained
    admin.save_frames(run, range(10, 30))
    harness.advance_time(2)
    admin.commit_result(admin.claim_wedge(), counters={"hits": 3})
    status = admin.get_status(run)
    assert (status.recent_counters, status.recent_frame_count) == ({"hits": 3}, 10)
