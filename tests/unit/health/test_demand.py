"""What status says about the workers, with wedges of 15 to 30 s and when reads are slow."""

import random
import re

import pytest

from tests.unit.health.beamline import list_title_changes
from wedgeline.health import indicators

WEDGE_RATE = 3.4  # 76 workers keep up.


def use_long_wedges(beamline):
    generator = random.Random(1)
    beamline.get_duration = lambda grant: generator.uniform(15, 30)


def list_levels(statuses):
    return [indicators.describe_finding("", status.findings[0]).level for status in statuses]


@pytest.mark.parametrize("worker_count", [8, 40, 60, 70])
def test_too_few_workers_are_never_green(beamline, worker_count):
    use_long_wedges(beamline)
    beamline.add_workers(worker_count)
    beamline.start_run(WEDGE_RATE)
    statuses = beamline.advance_time(70)
    assert list_title_changes(statuses)[-1] == "Falling behind"
    assert "good" not in list_levels(statuses)
    assert list_title_changes(statuses).count("Falling behind") == 1
    assert 68 <= statuses[-1].needed_worker_count <= 84


def test_worker_count_is_not_advised_before_the_first_result(beamline):
    use_long_wedges(beamline)
    beamline.add_workers(8)
    beamline.start_run(WEDGE_RATE)
    statuses = beamline.advance_time(6)
    assert "good" not in list_levels(statuses)
    assert re.fullmatch("Falling behind: .* and grows; the first result will show .*", statuses[-1].summary)
    assert (statuses[-1].needed_worker_count, statuses[-1].additional_worker_count) == (None, 0)


def test_preemption_of_most_workers_shows_within_seconds(beamline):
    use_long_wedges(beamline)
    beamline.add_workers(88)
    beamline.start_run(WEDGE_RATE)
    assert list_title_changes(beamline.advance_time(60)[1:]) == ["Starting", "Keeping up"]
    beamline.kill_workers(80)
    status = beamline.advance_time(4)[-1]
    assert status.findings[0].title == "Falling behind"
    beamline.add_workers(status.additional_worker_count)
    assert {status.health for status in beamline.advance_time(40)[3:]} == {"ok"}


def test_processor_that_takes_30_seconds_is_healthy(beamline):
    beamline.get_duration = lambda grant: 30
    beamline.add_workers(4)
    beamline.start_run(0.11)
    assert list_title_changes(beamline.advance_time(120)) == ["Starting", "Keeping up"]


@pytest.mark.parametrize(("wedge_seconds", "expected_delay"), [(1, 11), (8, 13), (14, 22)])
def test_hang_of_every_worker_is_a_warning_soon_after_their_usual_duration(beamline, wedge_seconds, expected_delay):
    beamline.get_duration = lambda grant: wedge_seconds
    beamline.add_workers(100)
    beamline.start_run(wedge_rate=1)
    assert {status.health for status in beamline.advance_time(40)} == {"ok"}
    beamline.workers = {}  # They stay connected, and commit nothing.
    assert beamline.advance_time(expected_delay + 1)[-1].findings[0].title == "Stalled"


def test_cluster_is_not_green_before_the_first_result_of_a_run(beamline):
    beamline.get_duration = lambda grant: 30
    beamline.add_workers(4)
    beamline.start_run(0.11)
    beamline.advance_time(20)
    cluster = beamline.admin.get_cluster_status()
    assert (cluster.health, list_levels([cluster])) == ("ok", ["neutral"])
    assert cluster.summary.startswith("Starting: run run: no wedge is done yet")
    beamline.advance_time(60)
    assert list_levels([beamline.admin.get_cluster_status()]) == ["good"]


def test_late_results_are_not_green(beamline):
    beamline.start_healthy_run(wedge_rate=0.5)
    beamline.get_duration = lambda grant: 1000
    status = beamline.advance_time(8)[-1]
    assert (status.findings[0].title, list_levels([status])) == ("Waiting for results", ["neutral"])


@pytest.mark.parametrize(("processing_seconds", "advised_counts"), [(0.25, [0]), (4, range(20, 40))])
def test_time_for_reads_is_no_demand_for_workers(beamline, processing_seconds, advised_counts):
    beamline.get_duration = lambda grant: 8 + processing_seconds
    beamline.get_read_seconds = lambda grant: 8
    beamline.add_workers(20)
    beamline.start_run(wedge_rate=10)
    status = beamline.advance_time(30)[-1]
    assert status.read_share == pytest.approx(8 / (8 + processing_seconds), abs=0.03)
    assert re.match("Falling behind: .*reads limit the workers", status.summary)
    assert status.additional_worker_count in advised_counts
    assert ("add " in status.summary) == (processing_seconds == 4)


def test_large_backlog_at_most_doubles_the_advised_workers(beamline):
    beamline.start_run(wedge_rate=4).send_time -= 150
    beamline.advance_time(12)
    beamline.add_workers(2)
    status = beamline.advance_time(6)[-1]
    assert status.backlog_wedge_count > 600
    assert 6 <= status.additional_worker_count <= 8


@pytest.mark.parametrize("read_seconds", [float("nan"), float("inf"), -1.0])
def test_impossible_read_time_stays_within_the_lease(beamline, read_seconds):
    beamline.get_read_seconds = lambda grant: read_seconds
    beamline.start_healthy_run()
    assert beamline.admin.get_status(beamline.run).read_share == (read_seconds > 0)


def test_slot_in_its_backoff_is_a_worker_until_it_disconnects(beamline):
    beamline.start_run(wedge_rate=4)
    beamline.advance_time(1)
    worker = beamline.harness.create_client()
    worker.release_lease(worker.claim_wedge(), "ValueError: bad geometry")
    assert [status.worker_count for status in beamline.advance_time(5)] == [1] * 5
    assert beamline.admin.get_cluster_status().worker_count == 1
    worker.disconnect()
    assert beamline.advance_time(1)[-1].worker_count == 0


def test_unverified_results_are_shown_beside_a_warning(beamline):
    beamline.start_run(wedge_rate=4)
    status = beamline.advance_time(6)[-1]
    status.unverified_result_count = 2
    assert status.health == "warning"
    assert "2 results not known to cover every frame" in indicators.describe_run_details(status)


def test_backlog_of_failing_wedges_does_not_shrink(beamline):
    beamline.get_error = lambda grant: "ValueError: bad geometry"
    beamline.start_run(wedge_rate=30)
    beamline.advance_time(2)
    beamline.finish_run()
    beamline.add_workers(3)
    assert {status.backlog_trend for status in beamline.advance_time(15)} == {"steady"}


def test_backlog_without_a_worker_asks_for_workers(beamline):
    beamline.start_run(wedge_rate=3)
    assert beamline.advance_time(3)[-1].additional_worker_count == 1  # The cost of a wedge is not known yet.
    beamline.add_workers(1)
    beamline.advance_time(10)
    beamline.kill_workers(1)
    assert beamline.advance_time(20)[-1].additional_worker_count == 5  # 3.3 for the arrivals, and the backlog.
    beamline.finish_run()
    assert beamline.advance_time(15)[-1].additional_worker_count == 1
