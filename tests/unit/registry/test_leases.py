from collections import Counter

import msgspec
import pytest
from pyroaring import BitMap

from wedgeline.errors import InvalidRequestError, StaleTokenError
from wedgeline.protocol import control
from wedgeline.protocol.records import decode_bitmap
from wedgeline.protocol.status import WedgeState


@pytest.fixture
def worker(harness, admin, run):
    admin.save_frames(run, range(30))
    return harness.create_client("worker")


def test_oldest_wedge_is_granted_first_with_rising_tokens(worker):
    grants = [worker.claim_wedge() for _ in range(3)]
    assert [grant.wedge_index for grant in grants] == [0, 1, 2]
    assert grants[0].token < grants[1].token < grants[2].token
    assert worker.claim_wedge() == control.NoWork(unfinished_wedge_count=3, open_run_count=1)


def test_parked_claim_is_answered_in_the_batch_of_the_report(harness, admin, run):
    worker, session_id = harness.create_client(), admin.open_session(run)
    claim = worker.send(worker.format_claim(wait_seconds=60))
    admin.report_frames(session_id, range(9))
    assert claim.reply is None
    admin.report_frames(session_id, [9])
    assert claim.reply.wedge_index == 0
    assert worker.seen_position == admin.seen_position


def test_paused_worker_commits_after_its_lease_was_superseded(harness, admin, run, worker):
    stale = worker.claim_wedge(duration=1)
    harness.advance_time(1.2)
    successor = harness.create_client("successor")
    current = successor.claim_wedge()
    assert (current.wedge_index, current.failure_count) == (0, 1)
    with pytest.raises(StaleTokenError, match="expired"):
        worker.commit_result(stale)
    successor.commit_result(current)
    with pytest.raises(StaleTokenError):
        worker.commit_result(stale)
    (result,) = admin.call(control.GetResult(run.run_id, 0)).results
    assert (result.worker_id, result.pointer.object_id) == ("successor", current.token)


def test_expired_token_stays_stale_without_a_successor_and_after_a_takeover(harness, worker):
    grant = worker.claim_wedge(duration=1)
    harness.advance_time(1.2)
    harness.restart_coordinator()
    for operation in (worker.renew_lease, worker.commit_result):
        with pytest.raises(StaleTokenError):
            operation(grant)


def test_renewals_outlast_the_lease_duration(harness, worker):
    grant = worker.claim_wedge(duration=1)
    for _ in range(10):
        harness.advance_time(0.5)
        worker.renew_lease(grant)
    assert worker.commit_result(grant) == control.Done()


def test_winning_commit_is_repeated_after_a_takeover(harness, admin, run, worker):
    grant = worker.claim_wedge()
    worker.commit_result(grant, counters={"hits": 2})
    harness.restart_coordinator()
    assert worker.commit_result(grant, counters={"hits": 2}) == worker.renew_lease(grant) == control.Done()
    with pytest.raises(InvalidRequestError, match="different result"):
        worker.commit_result(grant, payload=b"other")
    assert admin.get_status(run).counters == {"hits": 2}


def test_token_of_another_wedge_is_refused(worker):
    first, second = worker.claim_wedge(), worker.claim_wedge()
    with pytest.raises(StaleTokenError):
        worker.call(control.CommitResult(second.wedge_index, worker.format_commit(first).result))


def test_claim_whose_reply_was_lost_gets_the_same_grant(harness, worker):
    grant = worker.claim_wedge(request_key="claim")
    harness.restart_coordinator()
    assert worker.claim_wedge(request_key="claim") == grant


def test_cancel_races_with_a_grant(admin, run, worker):
    worker.claim_wedge(request_key="claim")
    worker.call(control.CancelClaim("claim"))
    grant = worker.claim_wedge()
    assert (grant.wedge_index, grant.failure_count) == (0, 0)


def test_cancel_answers_a_parked_claim(admin, run):
    claim = admin.send(admin.format_claim(wait_seconds=60, request_key="claim"))
    admin.call(control.CancelClaim("claim"))
    assert isinstance(claim.reply, control.NoWork)


def test_disconnect_revokes_only_after_the_grace_period(harness, worker):
    grant = worker.claim_wedge()
    worker.disconnect()
    harness.advance_time(0.3)
    worker.renew_lease(grant)
    harness.advance_time(1)
    worker.disconnect()
    harness.advance_time(0.6)
    assert harness.create_client().claim_wedge().wedge_index == grant.wedge_index
    with pytest.raises(StaleTokenError, match="disconnected"):
        worker.renew_lease(grant)


def test_watermark_waits_at_a_hole_and_results_keep_commit_order(harness, admin, run, worker):
    grants = [worker.claim_wedge() for _ in range(3)]
    watermarks = []
    for index in (2, 0, 1):
        worker.commit_result(grants[index])
        watermarks.append(admin.get_status(run).watermark)
    assert watermarks == [0, 1, 3]
    harness.restart_coordinator()
    results = admin.call(control.ListResults(run.run_id, after=1)).results
    assert [(result.cursor, result.wedge_index) for result in results] == [(2, 0), (3, 1)]


def test_failing_wedge_backs_off_for_ever_and_blocks_no_other(harness, admin, run, worker):
    worker.release_lease(worker.claim_wedge(), "bad geometry")
    worker.complete_wedges()
    status = admin.get_status(run)
    assert (status.completed_wedge_count, status.watermark) == (2, 0)
    assert [(wedge.wedge_index, wedge.reason) for wedge in status.failing_wedges] == [(0, "bad geometry")]
    assert admin.call(control.GetWedgeMap(run.run_id)).states[0] == WedgeState.FAILING
    delays = []
    for _ in range(14):
        start_time = harness.now
        grant = worker.claim_wedge(wait_seconds=60)
        delays.append(harness.now - start_time)
        worker.release_lease(grant, "bad geometry")
    assert delays[1] < delays[3] < delays[5] < delays[-1] < 31
    history = admin.call(control.GetWedgeHistory(run.run_id, 0))
    assert len(history.events) + history.omitted_event_count == 30
    assert history.omitted_event_count > 0
    assert "1 failing wedge; wedge 0 has 15 failures: bad geometry" in admin.get_cluster_status().problems[0]


def test_slow_failing_wedges_do_not_starve_the_rest(harness, admin, run):
    admin.save_frames(run, range(100))
    for _ in range(40):
        grant = admin.claim_wedge(duration=100, wait_seconds=60)
        if grant.wedge_index < 3:
            harness.advance_time(20)  # Two such attempts outlast the longest backoff.
            admin.release_lease(grant, "timed out")
        else:
            admin.commit_result(grant)
        if admin.get_status(run).completed_wedge_count == 7:
            break
    assert admin.get_status(run).completed_wedge_count == 7


def test_hanging_wedge_takes_at_most_half_of_a_lone_worker(harness, admin, run):
    admin.save_frames(run, range(10))
    other_run = admin.create_run("other")
    admin.release_lease(admin.claim_wedge(), "timed out")
    admin.save_frames(other_run, range(1000))
    busy_seconds = Counter()
    while busy_seconds[other_run.run_id] < 100:
        grant = admin.claim_wedge(duration=100)
        seconds = 40 if grant.run_id == run.run_id else 1
        harness.advance_time(seconds)
        busy_seconds[grant.run_id] += seconds
        if grant.run_id == run.run_id:
            admin.release_lease(grant, "timed out")
        else:
            admin.commit_result(grant)
    assert 80 <= busy_seconds[run.run_id] <= 100 + 40


def test_worker_that_fails_everything_does_not_delay_a_healthy_one(harness, worker):
    for _ in range(20):
        worker.release_lease(worker.claim_wedge(wait_seconds=60), "missing library")
    healthy = harness.create_client()
    start_time = harness.now
    assert {healthy.claim_wedge(wait_seconds=60).wedge_index for _ in range(3)} == {0, 1, 2}
    assert harness.now - start_time < 1


def test_first_result_pins_the_fingerprint_and_revokes_the_leases_of_others(harness, admin, run, worker):
    other_grant = worker.claim_wedge(fingerprint="v2")
    grant = worker.claim_wedge(fingerprint="v1")
    assert admin.get_status(run).fingerprint is None
    harness.restart_coordinator()
    worker.commit_result(grant)
    harness.restart_coordinator()
    with pytest.raises(StaleTokenError, match="another fingerprint"):
        worker.commit_result(other_grant)
    refusal = worker.claim_wedge(fingerprint="v2")
    assert "'v1'" in refusal.reason
    assert refusal.unfinished_wedge_count == 0
    retry = worker.claim_wedge(fingerprint="v1")
    assert (retry.wedge_index, retry.failure_count) == (other_grant.wedge_index, 0)


def test_hit_frames_are_stored_with_the_result_and_must_be_in_the_wedge(harness, admin, run, worker):
    def commit_hits(grant, numbers):
        worker.call(msgspec.structs.replace(worker.format_commit(grant), hit_frames=BitMap(numbers).serialize()))

    grants = [worker.claim_wedge() for _ in range(3)]
    with pytest.raises(InvalidRequestError, match="hit frame 10 "):
        commit_hits(grants[0], [3, 10])
    commit_hits(grants[0], [3, 9])
    commit_hits(grants[1], [])
    worker.commit_result(grants[2])
    harness.restart_coordinator()
    results = admin.call(control.ListResults(run.run_id, 0)).results
    assert [result.hit_frames and list(decode_bitmap(result.hit_frames)) for result in results] == [[3, 9], [], None]


def test_backlog_of_old_runs_does_not_dilute_the_live_run(admin):
    for index in range(20):
        old_run = admin.create_run(f"old-{index}")
        admin.save_frames(old_run, range(100))
        admin.finish_run(old_run)
    live_run = admin.create_run("live")
    admin.save_frames(live_run, range(1000))
    grant_counts = Counter(admin.claim_wedge().run_id for _ in range(40))
    assert grant_counts.pop(live_run.run_id) == 20
    assert list(grant_counts.values()) == [1] * 20


def test_priority_is_the_share_of_grants(admin):
    runs = [admin.create_run(name) for name in ("first", "second")]
    for run in runs:
        admin.save_frames(run, range(1000))
    admin.call(control.SetPriority(runs[1].run_id, 3))
    assert Counter(admin.claim_wedge().run_id for _ in range(40)) == {runs[0].run_id: 10, runs[1].run_id: 30}


def test_invalid_commit_keeps_the_lease(worker):
    grant = worker.claim_wedge()
    with pytest.raises(InvalidRequestError, match="counter name"):
        worker.commit_result(grant, counters={"not a name": 1})
    assert worker.commit_result(grant) == control.Done()


def test_backlog_that_no_worker_takes_is_a_problem(harness, admin, worker):
    worker.commit_result(worker.claim_wedge(fingerprint="v1"))
    worker.send(worker.format_claim(fingerprint="v2", wait_seconds=100))
    assert admin.get_cluster_status().problems == []
    harness.advance_time(31)
    (problem,) = admin.get_cluster_status().problems
    assert "2 wedges that no worker takes" in problem
    worker.claim_wedge(fingerprint="v1")
    assert admin.get_cluster_status().problems == []


def test_worker_with_several_leases_and_a_waiting_claim_counts_once(harness, admin, run, worker):
    for _ in range(3):
        worker.claim_wedge()
    for client in (worker, harness.create_client("idle worker")):
        client.send(client.format_claim(wait_seconds=60))
    assert admin.get_status(run).worker_count == admin.get_cluster_status().worker_count == 2


def test_grant_carries_the_run_only_on_request(admin):
    run = admin.create_run()
    admin.save_frames(run, range(20))
    assert admin.claim_wedge().run_info is None
    assert admin.call(control.ClaimWedge("key", "worker", "processor", "v1", 10, 0, True)).run_info == run


def test_wedge_with_an_unreachable_frame_is_granted_only_after_its_receiver_returns(harness, admin, run):
    admin.save_frames(run, range(9), holders=(1, 2))
    admin.save_frames(run, [9], holders=(0, 1))
    admin.save_frames(run, range(10, 20), holders=(1, 2))
    harness.receivers[2].accepts_repair = False
    for receiver in harness.receivers[:2]:
        receiver.stop()
    harness.wait_until(lambda: admin.get_status(run).lost_frame_count == 1)
    grant = admin.claim_wedge()
    assert grant.wedge_index == 1
    admin.commit_result(grant)
    assert "unreachable frames" in admin.claim_wedge().reason
    claim = admin.send(admin.format_claim(wait_seconds=60))
    harness.advance_time(20)
    status = admin.get_status(run)
    assert status.unreachable_wedge_count == 1
    assert "Not served" not in [finding.title for finding in status.findings]
    harness.receivers[0].start()
    harness.advance_time(2)
    assert claim.get_reply().wedge_index == 0
