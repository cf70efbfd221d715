"""The images of a series keep its start message through repeats, restarts and a late start message."""

# ruff: noqa: F811

import fcntl
import secrets
import signal
import time
from datetime import datetime, timedelta

import h5py
import pytest

from tests.integration.test_gateway import detector, start_gateway, wait_for_saved_frames  # noqa: F401
from tests.integration.test_gateway_writer import serve_gateway
from tests.support import run_cli, wait_until
from tests.support.gateway import Detector, assert_images, create_series, list_gaps
from wedgeline.archive.importing import import_run
from wedgeline.formats.stream_v2 import START_ATTACHMENT
from wedgeline.gateway import abandoned
from wedgeline.gateway.attachments import AttachmentReader
from wedgeline.gateway.earlier_runs import list_gateway_runs


def start_series_and_kill_gateway(start_gateway, detector, client, series, repeated_ids=()):
    gateway = start_gateway()
    detector.send_messages(series.encode_start(), *map(series.encode_image, [*range(10), *repeated_ids]))
    run = wait_for_saved_frames(gateway, client, 10)
    wait_until(
        lambda: sum(run.get_status().saved_frame_count for run in gateway.list_runs(client)) == 10 + len(repeated_ids)
    )
    gateway.kill()
    wait_until(lambda: not run.get_status().sender_count)
    return run, gateway.prefix


def test_end_message_after_a_restart_lists_the_unsaved_tail(start_gateway, detector, client):
    run, prefix = start_series_and_kill_gateway(start_gateway, detector, client, series := create_series(30))
    gateway = start_gateway(prefix=prefix)
    detector.send_messages(series.encode_end())
    gateway.wait_for_events("run_finished")
    assert list_gaps(run) == [(10, 29)]


@pytest.mark.parametrize("has_other_detector", [False, True])
def test_restart_between_two_triggers_excludes_no_image(start_gateway, detector, client, has_other_detector):
    with Detector() as other:
        options = [other.endpoint, "--exclude-gaps"] if has_other_detector else ["--exclude-gaps"]
        gateway, series = start_gateway(*options), create_series(30)
        detector.send_messages(series.encode_start(), *map(series.encode_image, range(10)))
        run = wait_for_saved_frames(gateway, client, 10)
        gateway.kill()
        timeout = "1h" if has_other_detector else "1s"
        gateway = start_gateway(*options, "--silence-timeout", timeout, prefix=gateway.prefix)
        if has_other_detector:
            other.send_messages(create_series(5, series_id=2).encode_start())
        gateway.wait_for_events("run_finished")
        assert (run.get_status().frame_count, list_gaps(run)) == (10, [])
        detector.send_messages(*map(series.encode_image, range(10, 30)), series.encode_end())
        wait_until(lambda: sum(run.get_status().saved_frame_count for run in gateway.list_runs(client)) == 30)
    assert_images(client.get_run(f"{run.name}-part2"), series, range(10, 30))


def test_series_resumes_in_its_own_run_after_a_repeated_image(start_gateway, detector, client):
    run, prefix = start_series_and_kill_gateway(start_gateway, detector, client, series := create_series(30), [5])
    gateway = start_gateway(prefix=prefix)
    detector.send_messages(*map(series.encode_image, range(10, 30)), series.encode_end())
    gateway.wait_for_events("run_finished")
    assert_images(run, series, range(30))


@pytest.mark.parametrize(("has_dates", "expected_counts"), [(True, [10, 5]), (False, [5, 5, 5])])
def test_restart_does_not_mix_two_detectors_with_equal_ids(start_gateway, detector, client, has_dates, expected_counts):
    series_id, overrides = secrets.randbits(40), {} if has_dates else {"series_date": None}
    first, second = (create_series(10, series_id=series_id, series_unique_id=None, seed=seed) for seed in (1, 2))

    def get_saved_counts():
        return [run.get_status().saved_frame_count for run in gateway.list_runs(client)]

    with Detector() as other:
        gateway = start_gateway(other.endpoint)
        for run_count, (source, series) in enumerate([(detector, first), (other, second)], 1):
            source.send_messages(series.encode_start(), *(series.encode_image(n, **overrides) for n in range(5)))
            wait_until(lambda run_count=run_count: get_saved_counts() == [5] * run_count)
        gateway.kill()
        wait_until(lambda: not any(run.get_status().sender_count for run in gateway.list_runs(client)))
        gateway = start_gateway(other.endpoint, prefix=gateway.prefix)
        detector.send_messages(*(first.encode_image(n, **overrides) for n in range(5, 10)), b"malformed")
        gateway.wait_for_events("rejected_message")
        gateway.stop()
    wait_until(lambda: sum(get_saved_counts()) == 15)
    assert get_saved_counts() == expected_counts


@pytest.mark.parametrize("is_killed", [False, True])
def test_last_images_do_not_join_the_next_series_with_equal_ids(start_gateway, detector, client, is_killed):
    first = create_series(20)
    second = create_series(20, series_unique_id=first.series_unique_id, seed=2)
    gateway = start_gateway()
    detector.send_messages(first.encode_start(), *map(first.encode_image, range(10)))
    run = wait_for_saved_frames(gateway, client, 10)
    gateway.kill() if is_killed else gateway.stop()
    wait_until(lambda: not run.get_status().sender_count)
    gateway = start_gateway("--reorder-timeout", "50s", prefix=gateway.prefix)
    detector.send_messages(*map(first.encode_image, range(10, 20)), first.encode_end(), second.encode_start())
    gateway.wait_for_events("run_created")
    gateway.stop()  # Images 10-19 stop waiting for a start message, after the run of `second` was created.
    last_part = run if is_killed else client.get_run(f"{run.name}-part2")
    assert_images(last_part, first, range(0 if is_killed else 10, 20))
    gateway = start_gateway(prefix=gateway.prefix)
    detector.send_messages(*map(second.encode_image, range(20)), second.encode_end())
    next_run = client.get_run(gateway.wait_for_events("run_finished")[0]["run"])
    assert_images(next_run, second, range(20))
    assert next_run.attachments[START_ATTACHMENT] == second.encode_start()


@pytest.mark.parametrize("has_deleted_part", [False, True])
def test_late_run_of_a_series_does_not_hide_the_next_series(start_gateway, detector, client, has_deleted_part):
    first = create_series(20)
    second = create_series(20, series_unique_id=first.series_unique_id, seed=2)
    gateway = start_gateway()
    if has_deleted_part:
        detector.send_messages(first.encode_start(), *map(first.encode_image, range(10)))
        first_part = wait_for_saved_frames(gateway, client, 10)
    gateway.stop()
    gateway = start_gateway("--reorder-timeout", "50s", prefix=gateway.prefix)
    detector.send_messages(*map(first.encode_image, range(10, 20)), first.encode_end(), second.encode_start())
    gateway.wait_for_events("run_created")
    gateway.stop()  # Images 10-19 get their run after that of `second`.
    if has_deleted_part:
        first_part.delete(force=True)
    gateway = start_gateway(prefix=gateway.prefix)
    detector.send_messages(*map(second.encode_image, range(20)), second.encode_end())
    next_run = client.get_run(gateway.wait_for_events("run_finished")[0]["run"])
    assert_images(next_run, second, range(20))
    assert next_run.attachments.get(START_ATTACHMENT) == second.encode_start()


def test_late_end_message_does_not_finish_the_next_series(start_gateway, detector, client):
    first = create_series(10)
    second = create_series(20, series_unique_id=first.series_unique_id, seed=2)
    run, prefix = start_series_and_kill_gateway(start_gateway, detector, client, first)
    gateway = start_gateway("--reorder-timeout", "5s", prefix=prefix)
    detector.send_messages(first.encode_end(), second.encode_start())
    assert gateway.wait_for_events("run_finished")[0]["run"] == run.name
    assert not client.get_run(gateway.wait_for_events("run_created")[0]["run"]).get_status().is_finished


@pytest.mark.parametrize("is_series_open", [False, True])
def test_series_continues_after_its_first_part_is_deleted(start_gateway, detector, client, is_series_open):
    gateway, series = start_gateway(), create_series(30)
    detector.send_series(series, range(1, 10))
    run = gateway.wait_for_finished_runs(client, 1)["1"]
    detector.send_images(series, range(10, 20))
    second_part = client.get_run(gateway.wait_for_events("run_created", 2)[1]["run"])
    wait_until(lambda: second_part.get_status().saved_frame_count == 10)
    detector.send_messages(series.encode_end())
    gateway.wait_for_events("run_finished", 2)
    if is_series_open:  # Its writer has adopted both parts before the deletion.
        detector.send_images(series, [19])
        gateway.wait_for_events("late_frames", 2)
    run.delete(force=True)
    detector.send_images(series, range(20, 30))
    third_part = client.get_run(gateway.wait_for_events("run_created", 3)[2]["run"])
    assert third_part.name == f"{run.name}-part3"
    detector.send_messages(series.encode_image(0), series.encode_end())  # It is in the range of the deleted part.
    runs = gateway.wait_for_finished_runs(client, 4)
    assert_images(third_part, series, range(20, 30))
    assert (third_part.attachments[START_ATTACHMENT], list_gaps(third_part)) == (series.encode_start(), [])
    assert_images(runs["1-part4"], series, [0])


def test_copy_of_a_run_does_not_take_its_images(start_gateway, detector, client):
    run, prefix = start_series_and_kill_gateway(start_gateway, detector, client, series := create_series(30))
    imported_run = client.create_run(f"imported-{run.name}", "other", metadata=run.metadata)
    gateway = start_gateway(prefix=prefix)
    detector.send_messages(*map(series.encode_image, range(10, 30)), series.encode_end())
    gateway.wait_for_events("run_finished")
    assert_images(run, series, range(30))
    assert not imported_run.get_status().saved_frame_count


@pytest.mark.timeout(120)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the date of a saved image is evidence of reuse")
def test_run_without_an_image_takes_none_of_a_later_series(start_gateway, detector, client):
    gateway, series = start_gateway(), create_series(10, series_unique_id=(unique_id := secrets.token_hex(8)))
    detector.send_messages(series.encode_start(), series.encode_end())
    gateway.wait_for_events("run_finished")
    later_series = create_series(10, series_unique_id=unique_id, date=series.date + timedelta(hours=1))
    detector.send_messages(*map(later_series.encode_image, range(5, 10)), later_series.encode_end())
    run = client.get_run(gateway.wait_for_events("run_finished", 2)[1]["run"])
    assert START_ATTACHMENT not in run.attachments


def test_import_of_a_deleted_run_takes_no_images(start_gateway, detector, client, shared_cluster, tmp_path):
    prefix, series = f"gateway-{secrets.token_hex(4)}", create_series(10)
    gateway = start_gateway("--stage", f"index={prefix}.index", prefix=prefix)
    detector.send_series(series, range(5))
    run = gateway.wait_for_finished_runs(client, 1)["1"]
    for name in (run.name, f"{run.name}.index"):
        run_cli("export", "frames", name, tmp_path / name, cluster=shared_cluster)
    for name in (f"{run.name}.index", run.name):
        client.get_run(name).delete(force=True)
    imported_run = import_run(client, tmp_path / run.name, f"imported-{run.name}")
    assert not [other for other in list_gateway_runs(client) if other.name.startswith(imported_run.name)]
    detector.send_messages(*map(series.encode_image, range(5, 10)), series.encode_end())
    assert gateway.wait_for_events("run_finished", 2)[1]["run"] != imported_run.name
    status = imported_run.get_status()
    assert (status.saved_frame_count, status.is_finished) == (5, False)


def test_stage_of_a_deleted_run_is_not_continued(start_gateway, detector, client):
    prefix, series = f"gateway-{secrets.token_hex(4)}", create_series(10)
    gateway = start_gateway("--stage", f"index={prefix}.index", prefix=prefix)
    detector.send_series(series, range(5))
    gateway.wait_for_finished_runs(client, 1)["1"].delete(force=True)
    client.get_run(f"{prefix}-1.index")
    detector.send_messages(*map(series.encode_image, range(5, 10)), series.encode_end())
    assert client.get_run(gateway.wait_for_events("run_finished", 2)[1]["run"]).processor == prefix


def test_stage_is_finished_if_its_parent_is_deleted_during_the_series(start_gateway, detector, client):
    prefix, series = f"gateway-{secrets.token_hex(4)}", create_series(10)
    gateway = start_gateway("--stage", f"index={prefix}.index", prefix=prefix)
    detector.send_messages(series.encode_start(), *map(series.encode_image, range(10)))
    wait_until(lambda: gateway.list_events("run_created"))
    stage = client.get_run(f"{prefix}-1.index")
    wait_until(lambda: stage.get_status().saved_frame_count == 10)
    time.sleep(3 * abandoned.POLL_INTERVAL)  # A stage that has no parent at the first poll is finished as abandoned.
    client.get_run(f"{prefix}-1").delete(force=True)
    detector.send_messages(series.encode_end())
    wait_until(lambda: stage.get_status().is_finished)
    assert (stage.get_status().frame_count, stage.get_status().is_frame_count_uncertain) == (10, False)


def test_images_of_a_run_that_another_sender_holds_go_to_a_continuation(client, monkeypatch):
    monkeypatch.setattr("wedgeline.gateway.runs.FALLBACK_TIMEOUT", 0)
    series = create_series(30)
    metadata = {"source": "stream-v2", "series_id": 1, "series_unique_id": series.series_unique_id}
    metadata |= {"chain_id": secrets.token_hex(8), "part": 1, "first_image_id": 0, "number_of_images": 30}
    attachments = {START_ATTACHMENT: series.encode_start()}
    run = client.create_run(f"held-{secrets.token_hex(4)}", "unused", metadata=metadata, attachments=attachments)
    with run.open_sender() as sender, serve_gateway(client) as (gateway, detector, _):
        for image_id in range(10):
            sender.send_frame(image_id, series.encode_image(image_id))
        detector.send_messages(*map(series.encode_image, range(10, 30)), series.encode_end())
        wait_until(lambda: gateway.get_metrics()["gateway_saved_frames_total"] == 20)
    continuation = client.get_run(f"{run.name}-part2")
    assert_images(continuation, series, range(10, 30))
    assert (dict(continuation.attachments), list_gaps(continuation)) == (attachments, [])
    assert_images(run, series, range(10))


@pytest.mark.parametrize("is_store_only", [False, True])
def test_start_message_that_arrives_after_the_run_was_created_is_not_lost(
    start_gateway, detector, client, shared_cluster, tmp_path, is_store_only
):
    series = create_series(28, shape=(256, 256), compression=None)  # 131 kB each, and all fit.
    start = series.encode_start(pixel_mask=None, user_data={"store_only": is_store_only})
    with Detector() as other:
        gateway = start_gateway(other.endpoint, "--buffer", "4MiB")
        detector.send_images(series, range(25))  # They take more than three quarters of the buffer.
        run = wait_for_saved_frames(gateway, client, 25)
        other.send_messages(start, *map(series.encode_image, range(25, 28)), series.encode_end())
        gateway.wait_for_events("run_finished")
    run_names = [run.name for run in client.list_runs() if run.name.startswith(gateway.prefix)]
    assert run_names == [run.name, f"{run.name}-with-start"]
    run = client.get_run(f"{run.name}-with-start")
    assert_images(run, series, range(28))
    assert run.attachments[START_ATTACHMENT] == start
    assert run.get_status().frame_count == 28
    assert run.processor == (None if is_store_only else gateway.prefix)
    run_cli("export", "frames", run.name, tmp_path / "export", cluster=shared_cluster)
    client.get_run(run.name.removesuffix("-with-start")).delete(force=True)
    assert_images(run, series, range(28))


def send_late_store_only_start(start_gateway, detector, other, client, series):
    """Send 25 images before the start message. Return the gateway, and the run that it has finished."""
    gateway = start_gateway(other.endpoint, "--buffer", "4MiB")
    detector.send_images(series, range(25))  # They take more than three quarters of the buffer.
    run = wait_for_saved_frames(gateway, client, 25)
    other.send_messages(series.encode_start(pixel_mask=None, user_data={"store_only": True}), series.encode_end())
    gateway.wait_for_events("run_finished")
    return gateway, run


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the run is created before its label is known")
@pytest.mark.timeout(300)
def test_late_store_only_leaves_no_run_with_a_processor(start_gateway, detector, client):
    series = create_series(25, shape=(256, 256), compression=None)
    with Detector() as other:
        gateway, _ = send_late_store_only_start(start_gateway, detector, other, client, series)
    assert {run.processor for run in client.list_runs() if run.name.startswith(gateway.prefix)} == {None}


@pytest.mark.parametrize("is_restarted", [False, True])
def test_continuation_after_a_late_store_only_has_no_processor(start_gateway, detector, client, is_restarted):
    series = create_series(28, shape=(256, 256), compression=None)
    with Detector() as other:
        gateway, run = send_late_store_only_start(start_gateway, detector, other, client, series)
        if is_restarted:
            gateway.stop()
            gateway = start_gateway(prefix=gateway.prefix)
        detector.send_images(series, range(25, 28))
        wait_until(lambda: any(other_run.name == f"{run.name}-part2" for other_run in client.list_runs()))
    continuation = client.get_run(f"{run.name}-part2")
    assert (continuation.processor, START_ATTACHMENT in continuation.attachments) == (None, True)


def test_continuation_is_exported_with_its_own_angle_and_time(
    start_gateway, detector, client, shared_cluster, tmp_path
):
    gateway, series = start_gateway(), create_series(20, frame_time=1.0)
    start = series.encode_start(goniometer={"omega": {"start": 10.0, "increment": 0.5}})
    detector.send_messages(start, *map(series.encode_image, range(10)))
    run = wait_for_saved_frames(gateway, client, 10)
    gateway.stop()
    assert run.get_status().is_frame_count_uncertain
    gateway = start_gateway(prefix=gateway.prefix)
    detector.send_messages(*map(series.encode_image, range(10, 20)), series.encode_end())
    name = gateway.wait_for_finished_runs(client, 1)["1-part2"].name
    assert not run.get_status().is_frame_count_uncertain
    run_cli("export", "frames", name, tmp_path / "export", cluster=shared_cluster)
    paths = list((tmp_path / "export").glob("*.h5"))
    assert len(paths) == 2
    for path in paths:
        with h5py.File(path) as file:
            assert file["entry/sample/goniometer/omega_start"][()] == 15
            assert datetime.fromisoformat(file["entry/start_time"].asstr()[()]) == series.date + timedelta(seconds=10)


def test_blocked_attachment_file_does_not_block_another(tmp_path):
    paths = {name: tmp_path / name for name in ("blocked", "readable")}
    for name, path in paths.items():
        path.write_text(name)
    reader = AttachmentReader(paths)
    previous_handler = signal.signal(signal.SIGIO, signal.SIG_IGN)
    try:
        with paths["blocked"].open("r+b") as file:
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)  # Every other `open` now blocks.
            reads = [reader.start_read() for _ in range(2)]
            assert [read["readable"].result(30) for read in reads] == [b"readable"] * 2
            assert not reads[0]["blocked"].done()
        assert reads[1]["blocked"].result(60) == b"blocked"
    finally:
        signal.signal(signal.SIGIO, previous_handler)
