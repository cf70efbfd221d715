"""The forecast of full disks, its cause and its remedy."""

import dataclasses

import pytest

from wedgeline.health import indicators, run_rules, space
from wedgeline.health.findings import StorageStatus
from wedgeline.protocol.status import ArchiveStatus

INGEST_RATE, FRAME_SIZE = 10**9, 10**6


def create_archive(**values):
    defaults = {
        "directory": "/beam time",
        "keeps_only_hits": False,
        "releases_frames": True,
        "slot_count": 2,
        "backlog_frame_count": 0,
        "stalled_seconds": 0.0,
        "error": None,
        "is_release_due": False,
    }
    return ArchiveStatus(**defaults | values)


def create_storage(archive, free_frame_bytes=100 * INGEST_RATE):
    return StorageStatus(
        down_receivers=[],
        is_confirmed=True,
        writable_domain_count=3,
        free_frame_bytes=free_frame_bytes,
        is_registry_full=False,
        used_bytes=0,
        ingest_bytes_per_second=INGEST_RATE,
        ingest_frames_per_second=INGEST_RATE / FRAME_SIZE,
        expected_bytes=None,
        archive=archive,
    )


def list_forecasts(get_backlog, get_free_seconds, sample_count=40, **values):
    history, forecasts = space.SpaceHistory(), []
    for second in range(sample_count):
        archive = create_archive(backlog_frame_count=get_backlog(second), **values)
        storage = create_storage(archive, get_free_seconds(second) * INGEST_RATE)
        history.add_sample(second, storage)
        forecasts.append(history.add_forecast(storage))
    return forecasts


def test_slow_archive_is_forecast_from_the_net_rate_before_releases_are_due():
    forecasts = list_forecasts(lambda second: 750 * second, lambda second: 100 - second)
    assert not any(forecast.archive.is_freeing_space for forecast in forecasts)
    assert {forecast.fill_bytes_per_second for forecast in forecasts[5:]} == {0.75 * INGEST_RATE}
    assert forecasts[10].seconds_until_full == 120
    assert "the archive is 7,500 frames behind" in space.find_space_shortage(forecasts[10]).detail


@pytest.mark.parametrize("wedge_interval", [1, 10])
def test_stopped_archive_is_not_said_to_keep_up_once_its_backlog_has_risen(wedge_interval):
    forecasts = list_forecasts(
        lambda second: max(second - 60, 0) // wedge_interval * wedge_interval * 1000, lambda _: 1000, sample_count=130
    )
    assert all(forecast.archive.is_freeing_space for forecast in forecasts[5:61])
    assert not any(forecast.archive.is_freeing_space for forecast in forecasts[62 + wedge_interval :])
    assert forecasts[-1].fill_bytes_per_second == INGEST_RATE


@pytest.mark.parametrize(("fill_rate", "title"), [(None, "Measuring"), (1e6, "Archive lagging"), (0.0, "Keeping up")])
def test_run_keeps_up_only_if_the_releases_do(beamline, fill_rate, title):
    beamline.start_healthy_run()
    storage = dataclasses.replace(create_storage(create_archive()), fill_bytes_per_second=fill_rate)
    (finding,) = run_rules.report_progress(beamline.admin.get_status(beamline.run), storage)
    assert (finding.title, indicators.describe_finding("", finding).level == "good") == (title, fill_rate == 0)


def test_slow_releases_are_forecast_although_the_archive_has_no_backlog():
    forecast = list_forecasts(lambda _: 0, lambda second: 50 - second / 2, is_release_due=True)[30]
    assert forecast.seconds_until_full == 70
    forecast = list_forecasts(lambda _: 0, lambda second: 20 - second / 2, is_release_due=True)[17]
    assert forecast.seconds_until_full == 23


@pytest.mark.parametrize("is_release_due", [False, True])
def test_releases_that_keep_up_in_steps_give_no_forecast(is_release_due):
    forecasts = list_forecasts(
        lambda second: 0 if second < 3 else 2000 + 500 * (second % 4),
        lambda second: 50 - (second % 10 if is_release_due else second),
        is_release_due=is_release_due,
    )
    assert all(forecast.archive.is_freeing_space and forecast.seconds_until_full is None for forecast in forecasts[11:])


@pytest.mark.parametrize("values", [{"releases_frames": False}, {"slot_count": 0}, {"error": "Stale file handle"}])
def test_without_releases_the_disks_fill_at_the_ingest_rate(values):
    assert list_forecasts(lambda _: 0, lambda _: 100, **values)[0].seconds_until_full == 100


@pytest.mark.parametrize(
    ("archive", "cause", "advises_archiver"),
    [
        (None, "export and delete a run", True),
        (create_archive(slot_count=0), "start `wedgeline archive '/beam time' --release`", True),
        (create_archive(slot_count=0, keeps_only_hits=True), "archive '/beam time' --keep hits --release`", True),
        (create_archive(releases_frames=False), "restart them with the option --release", False),
        (create_archive(error="No space left on device"), "No space left on device", False),
        (create_archive(backlog_frame_count=5, stalled_seconds=200), "no file was completed", False),
        (create_archive(backlog_frame_count=900), "the archive is 900 frames behind", False),
        (create_archive(), "the archive has no backlog", False),
    ],
)
def test_full_disks_name_their_cause_and_no_command_that_is_running(archive, cause, advises_archiver):
    detail = space.find_storage_outage(create_storage(archive, 0)).detail
    assert cause in detail
    assert ("`wedgeline archive" in detail) == advises_archiver


def set_space(beamline, free_bytes, used_bytes=0):
    """Three receivers hold `free_bytes` of frames. A model sender saves 100 kB/s."""
    for receiver in beamline.harness.receivers:
        receiver.free_bytes, receiver.used_bytes = free_bytes * 2 // 3, used_bytes * 2 // 3
    run = beamline.advance_time(1)[-1]
    cluster = beamline.admin.get_cluster_status()
    return run, cluster, indicators.select_headline(cluster, run)


@pytest.mark.parametrize(
    ("seconds", "expected_frame_count", "run_health", "level"),
    [(8, None, "critical", "critical"), (8, 1000, "ok", "warning"), (300, None, "ok", "warning")],
)
def test_filling_disks_are_the_headline(beamline, seconds, expected_frame_count, run_health, level):
    beamline.start_healthy_run(expected_frame_count=expected_frame_count)
    run, cluster, headline = set_space(beamline, seconds * 100_000)
    assert (run.health, cluster.health, headline.value, headline.level) == (run_health, level, "Disks filling", level)
    assert indicators.describe_space(cluster).level == level
    assert (len(cluster.findings), indicators.list_notices(cluster, run)) == (1, [])


@pytest.mark.parametrize(
    ("fill_rate", "expected"),
    [
        (None, ("-", "measuring the releases", "neutral")),
        (0.0, ("never", "while releases keep up", "good")),
        (1e6, ("20 min", "releases lag by 1 MB/s", "neutral")),
    ],
)
def test_indicator_says_whether_releases_keep_up(beamline, fill_rate, expected):
    beamline.start_healthy_run()
    cluster = beamline.admin.get_cluster_status()
    cluster.archive = create_archive(is_freeing_space=fill_rate == 0)
    cluster.fill_bytes_per_second, cluster.seconds_until_full = fill_rate, 1200.0 if fill_rate else None
    indicator = indicators.describe_space(cluster)
    assert (indicator.value, indicator.detail.partition(";")[0], indicator.level) == expected


def test_nearly_full_disks_are_the_headline_between_runs(beamline):
    beamline.start_healthy_run()
    beamline.finish_run()
    beamline.advance_time(3)
    assert set_space(beamline, 6 * 10**9, 94 * 10**9)[2].value == "Complete"
    assert set_space(beamline, 4 * 10**9, 96 * 10**9)[2].value == "Disks nearly full"


@pytest.mark.timeout(60)
def test_archive_that_hangs_with_only_results_due_is_reported():
    archive = create_archive(unarchived_run_count=1, stalled_seconds=200)
    assert "no file was completed" in (space.describe_archive_fault(archive) or "")


@pytest.mark.parametrize("slot_count", [0, 2])
@pytest.mark.parametrize("keeps_only_hits", [False, True])
def test_advice_to_release_says_that_keep_hits_then_destroys_frames(slot_count, keeps_only_hits):
    archive = create_archive(keeps_only_hits=keeps_only_hits, releases_frames=False, slot_count=slot_count)
    remedy = space.describe_storage_remedy(create_storage(archive))
    assert "--release" in remedy
    assert ("destroys the only copies of the non-hits" in remedy) == keeps_only_hits


def test_forecast_counts_the_headers_and_the_padding_of_small_frames(beamline):
    beamline.start_healthy_run()
    payload_rate = beamline.advance_time(12)[-1].ingest_bytes_per_second
    frame_size = payload_rate / beamline.admin.get_status(beamline.run).ingest_frames_per_second
    beamline.harness.receivers[0].entry_overheads = {beamline.run.frame_set_id: (10, round(30 * frame_size))}
    beamline.advance_time(1)
    cluster = beamline.admin.get_cluster_status()
    assert cluster.seconds_until_full == pytest.approx(cluster.free_frame_bytes / (4 * payload_rate), rel=0.02)
