"""A table of situations, played against a real coordinator on a virtual clock, with the health that each must give."""

import random
import re

import pytest
from pyroaring import BitMap

from tests.unit.health.beamline import list_title_changes
from wedgeline.health import indicators
from wedgeline.health.run_rules import select_current_run
from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition


def keep_up(beamline):
    beamline.start_healthy_run(expected_frame_count=60_000)


def skip_frames(beamline):
    beamline.add_workers(3)
    beamline.start_run(expected_frame_count=60_000, skipped_offset=50)
    beamline.advance_time(6)


def refuse_frames(beamline):
    sender = beamline.start_healthy_run()
    failure = control.FailedFrames(BitMap(range(600, 650)).serialize(), "the buffer is full")
    sender.client.report_frames(sender.session_id, failures=[failure])
    sender.position += 50
    beamline.advance_time(2)


def finish_right_after_a_loss(beamline):
    refuse_frames(beamline)
    beamline.finish_run()
    beamline.advance_time(3)


def finish_with_gaps(beamline):
    finish_right_after_a_loss(beamline)
    beamline.advance_time(6)


def overload_gateway(beamline):
    beamline.start_healthy_run(expected_frame_count=60_000)
    beamline.admin.call(control.RecordSeriesFacts(beamline.run.run_id, overloaded_reader_count=2))
    beamline.advance_time(2)


def end_gateway_overload(beamline):
    overload_gateway(beamline)
    beamline.advance_time(9)


def lose_rows_late_in_a_run(beamline):
    """The incomplete frames are less than 1% of the run."""
    beamline.start_healthy_run(expected_frame_count=60_000)
    beamline.advance_time(30)
    beamline.admin.call(control.RecordSeriesFacts(beamline.run.run_id, incomplete_frame_count=30))
    beamline.advance_time(2)


def end_loss_of_rows(beamline):
    lose_rows_late_in_a_run(beamline)
    beamline.advance_time(10)


def hang_processor(beamline):
    beamline.start_healthy_run(expected_frame_count=60_000)
    beamline.get_duration = lambda grant: 1000
    beamline.advance_time(25)


def hang_from_the_start(beamline):
    beamline.get_duration = lambda grant: 1000
    beamline.add_workers(3)
    beamline.start_run()
    beamline.advance_time(2)
    beamline.finish_run()
    assert "Draining" not in {status.findings[0].title for status in beamline.advance_time(41)}


def hang_from_the_start_for_minutes(beamline):
    hang_from_the_start(beamline)
    beamline.advance_time(80)


def hang_one_wedge(beamline):
    beamline.get_duration = lambda grant: 1000 if grant.wedge_index == 2 else 1
    beamline.start_healthy_run()
    beamline.advance_time(20)


def stop_two_receivers(beamline):
    beamline.start_healthy_run()
    beamline.finish_run()
    beamline.harness.receivers[1].stop()
    beamline.harness.receivers[2].stop()
    beamline.harness.advance_time(1)


def stop_one_receiver(beamline):
    complete_run(beamline)
    beamline.harness.receivers[1].stop()
    beamline.advance_time(1)


def lose_both_copies(beamline):
    complete_run(beamline)
    beamline.harness.receivers[0].stop()
    beamline.harness.receivers[1].stop()
    beamline.advance_time(1)


def fill_disks(beamline):
    beamline.start_healthy_run().wedge_rate = 0
    for receiver in beamline.harness.receivers:
        receiver.free_bytes = 0
    beamline.advance_time(1)


def fail_every_wedge(beamline):
    """The worker is in its backoff, and so has neither a lease nor a claim."""
    beamline.get_error = lambda grant: "ValueError: bad geometry"
    beamline.start_run(wedge_rate=8)
    beamline.advance_time(2)
    beamline.finish_run()
    for _ in range(3):
        beamline.admin.release_lease(beamline.admin.claim_wedge(), "ValueError: bad geometry")
    beamline.advance_time(4)


def start_failing(beamline):
    beamline.start_healthy_run()
    beamline.get_error = lambda grant: "OSError: scratch is full"
    beamline.advance_time(12)


def fail_one_wedge(beamline):
    beamline.get_error = lambda grant: grant.wedge_index == 7 and "ValueError: no peaks"
    beamline.start_healthy_run()
    beamline.advance_time(12)


def preempt_one_worker(beamline):
    beamline.start_healthy_run(wedge_rate=2.5)
    beamline.kill_workers(2)
    beamline.add_workers(2)
    assert {status.health for status in beamline.advance_time(3)} == {"ok"}


def preempt_every_worker(beamline):
    beamline.start_healthy_run(expected_frame_count=60_000)
    beamline.kill_workers(3)
    beamline.advance_time(4)


def kill_sender(beamline):
    beamline.start_healthy_run(expected_frame_count=60_000)
    beamline.senders.pop().client.disconnect()
    beamline.advance_time(4)


def stop_detector(beamline):
    beamline.start_healthy_run(expected_frame_count=60_000).wedge_rate = 0
    beamline.advance_time(12)


def close_sender_early(beamline):
    beamline.start_healthy_run(expected_frame_count=60_000)
    beamline.close_sender()
    beamline.advance_time(12)


def destroy_receiver_during_sealing(beamline):
    beamline.start_healthy_run()
    beamline.harness.receivers[2].start(is_wiped=True)
    beamline.advance_time(1)
    beamline.harness.receivers[1].stop()
    beamline.senders.pop().client.disconnect()
    beamline.advance_time(9)


def cut_sender_off_from_receivers(beamline):
    sender = beamline.start_healthy_run()
    sender.wedge_rate = 0
    sender.client.report_frames(sender.session_id, frame_extent=700)
    beamline.advance_time(5)


def cut_sender_off_from_registry(beamline):
    beamline.start_healthy_run()
    machine, sender = beamline.harness.active_node.core.machine, beamline.senders.pop()
    for _ in range(8):
        machine.sessions.active[sender.session_id].receiver_contact_time = machine.state.clock.service
        beamline.advance_time(1)


def fill_registry(beamline):
    beamline.start_run()
    beamline.advance_time(2)
    beamline.finish_run()
    quota = beamline.harness.active_node.core.store_status.quota
    quota.quota_bytes = quota.written_bytes = 1 << 30
    beamline.add_workers(1)
    beamline.advance_time(6)


def complete_run(beamline):
    beamline.start_healthy_run()
    beamline.finish_run()
    assert {status.health for status in beamline.advance_time(3)} == {"ok"}


# The situation, the health of the run, whether `status --check` fails, and a pattern for the summary.
SITUATIONS = [
    (keep_up, "ok", False, "Keeping up"),
    (complete_run, "ok", False, "Complete: 6 wedges done"),
    (preempt_one_worker, "ok", False, "Keeping up"),
    (skip_frames, "warning", False, r"Frames missing: .*\(50, 150"),
    (refuse_frames, "critical", True, r"Losing frames: 50 frames \(600-649\) not saved: the buffer is full"),
    (finish_right_after_a_loss, "critical", True, "Losing frames: .*`wedgeline run exclude run --gaps`"),
    (finish_with_gaps, "warning", False, "Finished with gaps: .*`wedgeline run exclude run --gaps`"),
    (overload_gateway, "warning", True, "Gateway overloaded: the gateway has 2 readers behind the detector"),
    (end_gateway_overload, "ok", False, "Keeping up"),
    (lose_rows_late_in_a_run, "warning", False, "Incomplete frames: rows are lost and masked in 30 frames"),
    (end_loss_of_rows, "ok", False, "Keeping up: .*30 incomplete frames"),
    (hang_processor, "critical", True, "Stalled: .*wedge 6 .*the processor hangs"),
    (hang_from_the_start, "warning", False, "No result yet: .*wedge 0 .*the processor hangs"),
    (hang_from_the_start_for_minutes, "warning", True, "Stalled: .*wedge 0 .*the processor hangs"),
    (hang_one_wedge, "warning", False, "Slow wedge: .*wedge 2 "),
    (stop_one_receiver, "warning", True, "One copy"),
    (stop_two_receivers, "critical", True, "Stalled: fewer than two failure domains.*restart receiver-1, receiver-2"),
    (lose_both_copies, "critical", True, r"Data unreachable: .*\(0-599\).*restart receiver-0, receiver-1"),
    (fill_disks, "critical", True, "Disks full: .*delete a run"),
    (fail_every_wedge, "critical", True, "Processor failing: .*ValueError: bad geometry"),
    (start_failing, "critical", True, "Processor failing: .*OSError: scratch is full"),
    (fail_one_wedge, "warning", True, "Retrying: 1 failing wedge; wedge 7 .*ValueError: no peaks"),
    (preempt_every_worker, "warning", False, "No workers: .*start workers for processor 'processor'"),
    (kill_sender, "warning", True, "Sender lost: .*600 of 60,000 frames.*`wedgeline run finish run --stopped-early`"),
    (cut_sender_off_from_receivers, "warning", True, "Stalled: the sender has frames, but none is being saved"),
    (cut_sender_off_from_registry, "critical", True, "Sender cut off: .*network"),
    (fill_registry, "critical", True, "Registry full: .*quota"),
    (stop_detector, "warning", False, "No frames: a sender is open"),
    (close_sender_early, "warning", True, "No frames: the sender closed"),
    (destroy_receiver_during_sealing, "critical", True, "Cannot finish: .*`wedgeline drain receiver-1 --dead`"),
]


@pytest.mark.parametrize(("create_situation", "health", "has_problems", "pattern"), SITUATIONS)
def test_situation(beamline, create_situation, health, has_problems, pattern):
    create_situation(beamline)
    run, cluster = beamline.admin.get_status(beamline.run), beamline.admin.get_cluster_status()
    assert re.match(pattern, run.summary), run.findings
    assert (run.health, cluster.health, bool(cluster.problems)) == (health, health, has_problems)
    text = " ".join(finding.summary for finding in cluster.findings)
    assert ("delete" in text) == (create_situation in (fill_disks, fill_registry))
    assert (indicators.describe_space(cluster).value == "now") == (create_situation is fill_disks)
    assert ("start workers" in text) == (create_situation is preempt_every_worker)
    assert not re.search(r"add \d|\b1 (wedge|frame|record|failure)s", text)
    is_progressing = health == "ok" or create_situation in (overload_gateway, lose_rows_late_in_a_run)
    assert bool(run.eta_seconds) == (is_progressing and not run.is_drained)


def test_repair_is_not_said_to_lack_space_while_one_failure_domain_is_writable(beamline):
    complete_run(beamline)
    for receiver in beamline.harness.receivers[1:]:
        receiver.stop()
    beamline.advance_time(15)
    text = " ".join(finding.detail for finding in beamline.admin.get_cluster_status().findings)
    assert "no other failure domain can store it; restart receiver-1, receiver-2" in text


def test_clients_that_are_cut_off_from_the_active_coordinator_are_a_problem(beamline):
    beamline.start_healthy_run()
    beamline.harness.active_node.core.store_status.relayed_client_count = 4
    (problem,) = beamline.admin.get_cluster_status().problems
    assert problem.startswith("4 clients cannot reach the active coordinator coordinator-0")


def test_lost_results_are_listed_by_wedge_with_their_remedy(beamline):
    lose_both_copies(beamline)
    detail = beamline.admin.get_status(beamline.run).findings[1].detail
    assert re.search(r"result of 6 wedges \(0, 1, 2, 3, 4, \.\.\.\).*`wedgeline run reprocess run NEW`", detail)


def test_overload_of_three_percent_is_reported_without_oscillation(beamline):
    generator = random.Random(1)
    beamline.get_duration = lambda grant: generator.choice([1.5, 2, 2.5])
    beamline.add_workers(20)
    beamline.start_run(wedge_rate=10.3)
    statuses = beamline.advance_time(120)
    assert list_title_changes(statuses[3:]) == ["Starting", "At capacity", "Falling behind"]
    assert statuses[45].backlog_trend == "growing"


def test_workers_that_complete_in_lockstep_are_not_falling_behind(beamline):
    beamline.get_duration = lambda grant: 18
    beamline.start_run()
    beamline.advance_time(24)
    beamline.add_workers(20)
    assert {status.health for status in beamline.advance_time(80)[20:]} == {"ok"}


def test_advised_workers_clear_the_backlog_of_two_runs_that_share_them(beamline):
    beamline.add_workers(7)
    beamline.start_run(wedge_rate=7, name="first")
    beamline.start_run(wedge_rate=7, name="second")
    status = beamline.advance_time(15)[-1]
    assert status.needed_worker_count in (14, 15)
    assert 8 <= status.additional_worker_count <= 11
    assert f"add {status.additional_worker_count} workers" in status.summary
    beamline.add_workers(status.additional_worker_count)
    statuses = beamline.advance_time(50)
    assert not any(status.additional_worker_count for status in statuses)
    assert list_title_changes(statuses)[-2:] == ["Catching up", "Keeping up"]


def test_run_that_just_ended_stays_current_and_an_older_failure_is_a_notice(beamline):
    fail_one_wedge(beamline)
    beamline.finish_run()
    beamline.start_run(name="second")
    beamline.advance_time(3)
    beamline.finish_run()
    beamline.advance_time(3)
    beamline.admin.create_run("next")
    cluster = beamline.admin.get_cluster_status()
    run = select_current_run(cluster.runs)
    assert (run.name, indicators.select_headline(cluster, run).value) == ("second", "Complete")
    assert [(notice.label, notice.value) for notice in indicators.list_notices(cluster, run)] == [("run", "Retrying")]


def test_every_counter_has_a_recent_rate_beside_its_mean(beamline):
    beamline.get_counters = lambda grant: {"hits": 50 * (grant.wedge_index < 6), "peaks": 250}
    beamline.start_healthy_run()
    figures = indicators.list_run_indicators(beamline.advance_time(15)[-1])
    assert (figures["hit_rate"].value, figures["counter-peaks"].value) == ("0.0%", "2.5/frame")
    assert figures["hit_rate"].detail == "last 10 s; mean 15.0%, 300 in 2,000 frames"


@pytest.mark.parametrize("is_takeover", [False, True])
def test_recovery_from_an_outage_shows_nothing_false(beamline, is_takeover):
    harness = beamline.harness
    beamline.start_healthy_run(wedge_rate=2)
    node = harness.active_node
    node.is_store_reachable = False
    harness.advance_time(20)
    node.is_store_reachable = True
    harness.exchange_messages()
    if is_takeover:
        harness.restart_coordinator()
    store_status = harness.active_node.core.store_status
    store_status.members = dict.fromkeys(["registry-0", "registry-1", "registry-2"], False)  # Polled in the outage.
    for _ in range(20):
        cluster = beamline.admin.get_cluster_status()
        assert {finding.title for finding in cluster.findings} <= {"Recovering", "Healthy", "At capacity"}
        assert (cluster.runs[0].needed_worker_count or 0) <= 3
        figures = [indicators.describe_space(cluster), indicators.describe_replication(cluster)]
        assert {figure.level for figure in figures + indicators.list_node_indicators(cluster)} <= {"good", "neutral"}
        beamline.advance_time(1)
        store_status.members = dict.fromkeys(store_status.members, True)
    assert cluster.health == "ok"


def test_receiver_that_is_down_is_the_headline_after_its_repair(beamline):
    beamline.start_healthy_run()
    beamline.harness.receivers[2].stop()
    run = beamline.advance_time(2)[-1]
    assert (run.findings[0].title, run.under_replicated_frame_count) == ("Receiver down", 0)
    assert len(beamline.admin.get_cluster_status().problems) == 1
    beamline.finish_run()
    run = beamline.advance_time(3)[-1]
    headline = indicators.select_headline(beamline.admin.get_cluster_status(), run)
    assert (run.health, headline.value, headline.level) == ("ok", "Receiver down", "warning")


def test_run_that_loses_frames_is_the_headline_of_a_complete_one(beamline):
    complete_run(beamline)
    complete = beamline.admin.get_status(beamline.run)
    sender = beamline.start_run(name="second")
    beamline.advance_time(2)
    failure = control.FailedFrames(BitMap([200]).serialize(), "the buffer is full")
    sender.client.report_frames(sender.session_id, failures=[failure])
    sender.position += 1
    beamline.advance_time(2)
    headline = indicators.select_headline(beamline.admin.get_cluster_status(), complete)
    assert (headline.value, headline.level) == ("Losing frames in another run", "critical")


@pytest.mark.parametrize("warning", ["Paused", "Receiver down"])
def test_critical_finding_of_another_run_replaces_a_warning_as_the_headline(beamline, warning):
    refuse_frames(beamline)
    shown_run = beamline.admin.create_run("shown")
    if warning == "Paused":
        beamline.admin.wait_for_reply(control.SetPaused(shown_run.run_id, True))
    else:
        beamline.harness.receivers[2].stop()
    beamline.harness.advance_time(2)
    run, cluster = beamline.admin.get_status(shown_run), beamline.admin.get_cluster_status()
    headline = indicators.select_headline(cluster, run)
    assert (headline.value, headline.level) == ("Losing frames in another run", "critical")
    assert warning in [notice.value for notice in indicators.list_notices(cluster, run)]


def test_exclusion_does_not_hide_that_frames_are_being_lost(beamline):
    refuse_frames(beamline)
    beamline.admin.wait_for_reply(
        control.ExcludeFrames(beamline.run.run_id, BitMap(range(600, 650)).serialize(), "gap")
    )
    statuses = beamline.advance_time(12)
    assert re.match("Losing frames: 50 frames not saved, and excluded", statuses[0].summary)
    assert re.match("Keeping up: .*without 50 excluded frames", statuses[-1].summary)


def test_takeover_never_makes_a_run_with_lost_frames_ok(beamline):
    lose_both_copies(beamline)
    beamline.harness.restart_coordinator()
    statuses = [beamline.admin.get_status(beamline.run), *beamline.advance_time(8)]
    assert list_title_changes(statuses) == ["Recovering", "Data unreachable"]
    assert "ok" not in {status.health for status in statuses}


def test_finished_run_shows_its_mean_hit_rate(beamline):
    beamline.get_counters = lambda grant: {"hits": 50 * (grant.wedge_index < 6)}
    beamline.start_healthy_run()
    beamline.advance_time(14)
    beamline.finish_run()
    figure = indicators.list_run_indicators(beamline.advance_time(3)[-1])["hit_rate"]
    assert (figure.value, figure.detail) == ("15.0%", "mean, 300 in 2,000 frames")


@pytest.mark.parametrize(
    "target",
    [
        "wedgeline.health.run_rules._describe_progress",
        "wedgeline.health.run_rules.find_storage_outage",
        "wedgeline.health.cluster_rules.find_space_shortage",
        "wedgeline.health.cluster_rules.select_current_run",
        "wedgeline.health.demand._compute_load",
        "wedgeline.health.history.RunHistory._update_trend",
        "wedgeline.health.space.SpaceHistory.add_forecast",
    ],
)
def test_defect_in_the_health_model_is_critical_and_stops_no_wedge(beamline, monkeypatch, target):
    beamline.start_healthy_run()
    with monkeypatch.context() as patch:
        patch.setattr(target, lambda *_: 1 / 0)
        assert beamline.advance_time(5)[-1].completed_wedge_count == 10
        cluster = beamline.admin.get_cluster_status()
    assert cluster.health == "critical"
    assert re.match("Status failed: .*ZeroDivisionError", cluster.summary)
    beamline.advance_time(2)
    assert beamline.admin.get_cluster_status().health == "ok"


def test_many_idle_runs_do_not_hide_an_older_one_that_fails(beamline):
    fail_one_wedge(beamline)
    for index in range(101):
        beamline.admin.create_run(f"planned-{index}")
    assert beamline.admin.get_cluster_status().summary.startswith("Retrying: run run:")


def test_lost_sender_gets_no_advice_to_finish_while_the_finish_waits_for_another_sender(beamline):
    admin = beamline.admin
    run, lost_sender = admin.create_run(), admin.harness.create_client()
    lost_sender.open_session(run, Partition(0, 2))
    admin.open_session(run, Partition(1, 2))
    lost_sender.disconnect()
    admin.harness.wait_until(lambda: admin.get_status(run).lost_sender_count)
    assert "`wedgeline run finish run --stopped-early`" in admin.get_status(run).summary
    admin.finish_run(run, stopped_early=True)
    status = admin.get_status(run)
    assert status.is_finish_pending and re.fullmatch("Sender lost: [^`]* wait for the finish[^`]*", status.summary)
