"""Which run gets the images of a series after restarts, repeated ids and a late start message."""

# ruff: noqa: F811

import fcntl
import secrets
import signal
import threading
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


def start_series_and_kill_gateway(start_gateway, detector, client, series, repeated_ids=(), options=()):
    gateway = start_gateway(*options)
    detector.send_messages(series.encode_start(), *map(series.encode_image, [*range(9), *repeated_ids, 9]))
    run = wait_for_saved_frames(gateway, client, 10)
    gateway.kill()
    wait_until(lambda: not run.get_status().sender_count)
    return run, gateway.prefix


def test_successor_declares_a_run_whose_armed_images_are_saved(start_gateway, detector, client):
    gateway = start_gateway("--reorder-timeout", "1h")  # It never finishes the series.
    detector.send_series(create_series(3))
    run = wait_for_saved_frames(gateway, client, 3)
    gateway.kill()
    (event,) = start_gateway("--silence-timeout", "1h", prefix=gateway.prefix).wait_for_events("run_finished")
    assert (event["run"], event["is_declared"], run.get_status().frame_count) == (run.name, True, 3)


def test_end_message_after_a_restart_lists_the_unsaved_tail(start_gateway, detector, client):
    run, prefix = start_series_and_kill_gateway(start_gateway, detector, client, series := create_series(30))
    gateway = start_gateway(prefix=prefix)
    detector.send_messages(series.encode_end())
    gateway.wait_for_events("run_finished")
    assert list_gaps(run) == [(10, 29)]


@pytest.mark.parametrize("has_other_detector", [False, True])
def test_restart_between_two_triggers_excludes_no_image(start_gateway, detector, client, has_other_detector):
    with Detector() as other:
        options = [*([other.endpoint] if has_other_detector else []), "--exclude-gaps"]
        gateway, series = start_gateway(*options), create_series(30)
        detector.send_messages(series.encode_start(), *map(series.encode_image, range(10)))
        run = wait_for_saved_frames(gateway, client, 10)
        gateway.kill()
        gateway = start_gateway(*options, "--silence-timeout", "1s", prefix=gateway.prefix)
        if has_other_detector:
            other.send_messages(create_series(5, series_id=2).encode_start())
        gateway.wait_for_events("run_finished")
        assert (run.get_status().frame_count, list_gaps(run)) == (10, [])
        if has_other_detector:  # Otherwise the images wait for a start message on that connection.
            other.send_messages(series.encode_end())
        detector.send_messages(*map(series.encode_image, range(10, 30)), series.encode_end())
        wait_until(lambda: run.get_status().saved_frame_count == 30)
    assert_images(run, series, range(30))
    assert not run.get_status().excluded_frame_count


def test_series_resumes_in_its_own_run_after_a_repeated_image(start_gateway, detector, client):
    run, prefix = start_series_and_kill_gateway(start_gateway, detector, client, series := create_series(30), [5])
    gateway = start_gateway(prefix=prefix)
    detector.send_messages(*map(series.encode_image, range(10, 30)), series.encode_end())
    gateway.wait_for_events("run_finished")
    assert_images(run, series, range(30))


def assert_flagged(run):
    (finding,) = [finding for finding in run.get_status().findings if finding.title == "Paused for a check"]
    assert finding.needs_action and "may hold images of both" in finding.detail


def test_repeated_ids_on_several_connections_are_stored_flagged_and_not_processed(start_gateway, detector, client):
    first = create_series(4)
    second = create_series(4, series_unique_id=first.series_unique_id, seed=2)
    gateway = start_gateway(detector.endpoint)
    for run_count, series in enumerate([first, second], 1):
        detector.send_series(series)
        runs = gateway.wait_for_finished_runs(client, run_count)
    for run, series in [(runs["1"], first), (runs["1.2"], second)]:
        assert_images(run, series, range(4))
        assert run.attachments[START_ATTACHMENT] == series.encode_start()
        assert_flagged(run)
    assert (runs["1.2"].processor, runs["1.2"].metadata["is_ambiguous"]) == (None, True)
    assert client.claim_wedge(gateway.prefix, timeout=0) is None
    runs["1"].resume()
    client.claim_wedge(gateway.prefix, timeout=60).commit(b"result")
    assert runs["1"].wait_until_complete(60).pause_reason is None
    gateway.stop()
    assert {event["run"] for event in gateway.list_events("ambiguous_series")} == {run.name for run in runs.values()}
    assert gateway.list_events("stopped")[0]["gateway_ambiguous_runs_total"] == 2


def test_image_that_differs_only_in_its_last_pixel_is_stored_and_flagged(start_gateway, detector, client):
    gateway, series = start_gateway(), create_series(5, shape=(64, 64), compression=None)
    other_image = series.encode_image(1)[:-1] + b"\x7f"
    detector.send_messages(series.encode_start(), *map(series.encode_image, range(3)), other_image, series.encode_end())
    runs = gateway.wait_for_finished_runs(client, 2)
    assert_images(runs["1"], series, range(3))
    assert (runs["1.2"].read_frame(1), runs["1.2"].processor) == (other_image, None)
    assert_flagged(runs["1"])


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
    gateway.stop()
    assert_images(run, first, range(20))
    gateway = start_gateway(prefix=gateway.prefix)
    detector.send_messages(*map(second.encode_image, range(20)), second.encode_end())
    next_run = client.get_run(gateway.wait_for_events("run_finished")[0]["run"])
    assert_images(next_run, second, range(20))
    assert next_run.attachments[START_ATTACHMENT] == second.encode_start()


@pytest.mark.parametrize("has_deleted_run", [False, True])
def test_late_run_of_a_series_does_not_hide_the_next_series(start_gateway, detector, client, has_deleted_run):
    first = create_series(20)
    second = create_series(20, series_unique_id=first.series_unique_id, seed=2)
    gateway = start_gateway()
    if has_deleted_run:
        detector.send_messages(first.encode_start(), *map(first.encode_image, range(10)))
        first_run = wait_for_saved_frames(gateway, client, 10)
    gateway.stop()
    gateway = start_gateway("--reorder-timeout", "50s", prefix=gateway.prefix)
    detector.send_messages(*map(first.encode_image, range(10, 20)), first.encode_end(), second.encode_start())
    gateway.wait_for_events("run_created", 2 - has_deleted_run)
    gateway.stop()
    if has_deleted_run:
        first_run.delete(force=True)
    gateway = start_gateway(prefix=gateway.prefix)
    detector.send_messages(*map(second.encode_image, range(20)), second.encode_end())
    next_run = client.get_run(gateway.wait_for_events("run_finished")[0]["run"])
    assert_images(next_run, second, range(20))
    assert next_run.attachments.get(START_ATTACHMENT) == second.encode_start()


def test_late_end_message_does_not_finish_the_next_series(start_gateway, detector, client):
    first = create_series(10)
    second = create_series(20, series_unique_id=first.series_unique_id, seed=2)
    options = "--reorder-timeout", "1h"  # Otherwise a gateway with every armed image can finish before its kill.
    run, prefix = start_series_and_kill_gateway(start_gateway, detector, client, first, options=options)
    gateway = start_gateway("--reorder-timeout", "5s", prefix=prefix)
    detector.send_messages(first.encode_end(), second.encode_start())
    assert gateway.wait_for_events("run_finished")[0]["run"] == run.name
    assert not client.get_run(gateway.wait_for_events("run_created")[0]["run"]).get_status().is_finished


def test_copy_of_a_run_does_not_take_its_images(start_gateway, detector, client):
    run, prefix = start_series_and_kill_gateway(start_gateway, detector, client, series := create_series(30))
    imported_run = client.create_run(f"imported-{run.name}", "other", metadata=run.metadata)
    gateway = start_gateway(prefix=prefix)
    detector.send_messages(*map(series.encode_image, range(10, 30)), series.encode_end())
    gateway.wait_for_events("run_finished")
    assert_images(run, series, range(30))
    assert not imported_run.get_status().saved_frame_count


def test_run_without_an_image_takes_none_of_a_later_series(start_gateway, detector, client):
    gateway, series = start_gateway(), create_series(10, series_unique_id=(unique_id := secrets.token_hex(8)))
    detector.send_messages(series.encode_start(), series.encode_end())
    gateway.wait_for_events("run_finished")
    later_series = create_series(10, series_unique_id=unique_id, date=series.date + timedelta(hours=1))
    detector.send_messages(*map(later_series.encode_image, range(5, 10)), later_series.encode_end())
    run = client.get_run(gateway.wait_for_events("run_finished", 2)[1]["run"])
    assert START_ATTACHMENT not in run.attachments


@pytest.mark.parametrize(("earlier_delay", "delay"), [(None, 3600), (0, 0), (5, 3600)])
def test_armed_run_takes_its_images_after_a_restart(start_gateway, detector, client, earlier_delay, delay):
    """A delay is `series_date` minus `arm_date`, in seconds. None omits the earlier series, which has the same ids."""
    gateway, series = start_gateway(), create_series(10, series_unique_id=(unique_id := secrets.token_hex(8)))
    if has_earlier_series := earlier_delay is not None:
        earlier_series = create_series(1, series_unique_id=unique_id, date=series.date - timedelta(hours=1))
        image = earlier_series.encode_image(0, series_date=earlier_series.date + timedelta(seconds=earlier_delay))
        detector.send_messages(earlier_series.encode_start(), image, earlier_series.encode_end())
        gateway.wait_for_events("run_finished")
    detector.send_messages(series.encode_start())
    armed_run = client.get_run(gateway.wait_for_events("run_created", 1 + has_earlier_series)[-1]["run"])
    gateway.kill()
    wait_until(lambda: not armed_run.get_status().sender_count)
    gateway = start_gateway(prefix=gateway.prefix)
    later_series = create_series(10, series_unique_id=unique_id, date=series.date + timedelta(seconds=delay))
    detector.send_messages(*map(later_series.encode_image, range(5, 10)), later_series.encode_end())
    assert gateway.wait_for_events("run_finished")[0]["run"] == armed_run.name
    assert_images(armed_run, later_series, range(5, 10))
    assert START_ATTACHMENT in armed_run.attachments
    assert (armed_run.get_status().pause_reason is not None) == has_earlier_series


def test_third_gateway_flags_the_run_that_the_second_one_resumed(start_gateway, detector, client):
    gateway, series = start_gateway(), create_series(4, series_unique_id=(unique_id := secrets.token_hex(8)))
    detector.send_messages(series.encode_start(), series.encode_image(0))
    run = client.get_run(gateway.wait_for_events("run_created")[0]["run"])
    wait_until(lambda: run.get_status().saved_frame_count == 1)
    gateway.stop()
    gateway = start_gateway(prefix=gateway.prefix)
    detector.send_messages(*map(series.encode_image, range(1, 4)), series.encode_end())
    gateway.wait_for_events("run_finished")
    gateway.stop()
    assert run.get_status().pause_reason is None
    gateway = start_gateway(prefix=gateway.prefix)
    detector.send_series(create_series(4, series_unique_id=unique_id, date=series.date + timedelta(hours=1)))
    gateway.wait_for_events("run_finished")
    assert run.get_status().pause_reason is not None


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


def test_stage_of_a_deleted_run_is_not_resumed(start_gateway, detector, client):
    prefix, series = f"gateway-{secrets.token_hex(4)}", create_series(10)
    gateway = start_gateway("--stage", f"index={prefix}.index", prefix=prefix)
    detector.send_series(series, range(5))
    gateway.wait_for_finished_runs(client, 1)["1"].delete(force=True)
    client.get_run(f"{prefix}-1.index")
    detector.send_messages(*map(series.encode_image, range(5, 10)), series.encode_end())
    assert_images(client.get_run(gateway.wait_for_events("run_finished", 2)[1]["run"]), series, range(5, 10))
    assert client.get_run(f"{prefix}-1.index").get_status().saved_frame_count == 5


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


def test_images_of_a_run_that_another_sender_holds_go_to_a_refusal_run(client):
    series = create_series(30)
    metadata = {"source": "stream-v2", "series_id": 1, "series_unique_id": series.series_unique_id}
    attachments = {START_ATTACHMENT: series.encode_start()}
    run = client.create_run(f"held-{secrets.token_hex(4)}", "unused", metadata=metadata, attachments=attachments)
    with run.open_sender() as sender, serve_gateway(client, silence_timeout=1) as (gateway, detector, _):
        for image_id in range(10):
            sender.send_frame(image_id, series.encode_image(image_id))
        detector.send_messages(*map(series.encode_image, range(10, 30)), series.encode_end())
        wait_until(lambda: gateway.get_metrics()["gateway_saved_frames_total"] == 20)
    refusal_run = client.get_run(f"{run.name}-refused")
    assert_images(refusal_run, series, range(10, 30))
    assert refusal_run.processor is None
    assert_images(run, series, range(10))


@pytest.mark.parametrize("is_store_only", [False, True])
def test_start_message_that_arrives_after_the_run_was_created_is_not_lost(
    start_gateway, detector, client, shared_cluster, tmp_path, is_store_only
):
    series = create_series(28, shape=(256, 256), compression=None)  # 131 kB each, and all fit.
    start = series.encode_start(pixel_mask=None, user_data={"store_only": is_store_only})
    with Detector() as other:
        gateway = start_gateway(other.endpoint, "--buffer", "4MiB", "--stage", "index=indexer")
        detector.send_images(series, range(25))  # They take more than three quarters of the buffer.
        run = wait_for_saved_frames(gateway, client, 25)
        other.send_messages(start, *map(series.encode_image, range(25, 28)), series.encode_end())
        gateway.wait_for_events("run_finished")
    run_names = [run.name for run in client.list_runs() if run.name.startswith(gateway.prefix)]
    stage_names = [] if is_store_only else [f"{run.name}-with-start.index"]
    assert run_names == [run.name, f"{run.name}-with-start", *stage_names]
    run = client.get_run(f"{run.name}-with-start")
    assert_images(run, series, range(28))
    assert run.attachments[START_ATTACHMENT] == start
    assert run.get_status().frame_count == 28
    assert run.processor == (None if is_store_only else gateway.prefix)
    run_cli("export", "frames", run.name, tmp_path / "export", cluster=shared_cluster)
    client.get_run(run.name.removesuffix("-with-start")).delete(force=True)
    assert_images(run, series, range(28))


def test_late_store_only_leaves_no_run_with_a_processor(start_gateway, detector, client):
    series = create_series(25, shape=(256, 256), compression=None)
    with Detector() as other:
        gateway = start_gateway(other.endpoint, "--buffer", "4MiB")
        detector.send_images(series, range(25))  # They take more than three quarters of the buffer.
        wait_for_saved_frames(gateway, client, 25)
        other.send_messages(series.encode_start(pixel_mask=None, user_data={"store_only": True}), series.encode_end())
        gateway.wait_for_events("run_finished")
    assert [run.processor for run in client.list_runs() if run.name.startswith(gateway.prefix)] == [None, None]


def test_stored_continuation_takes_no_image_and_is_exported_with_its_own_angle_and_time(
    start_gateway, detector, client, shared_cluster, tmp_path
):
    """Version 0.3.3 continued a finished run in `NAME-part2`, whose frame 0 is the image `first_image_id`."""
    gateway, series = start_gateway(), create_series(30, frame_time=1.0)
    start = series.encode_start(goniometer={"omega": {"start": 10.0, "increment": 0.5}})
    metadata = {"source": "stream-v2", "series_id": 1, "series_unique_id": series.series_unique_id}
    metadata |= {"chain_id": secrets.token_hex(8), "part": 2, "first_image_id": 10}
    name = f"old-{gateway.prefix}-part2"
    continuation = client.create_run(name, None, metadata=metadata, attachments={START_ATTACHMENT: start})
    with continuation.open_sender() as sender:
        sender.send_frames(0, list(map(series.encode_image, range(10, 20))))
    detector.send_messages(*map(series.encode_image, range(20, 30)), series.encode_end())
    assert_images(gateway.wait_for_finished_runs(client, 1)["1"], series, range(20, 30))
    continuation.finish(10)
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


def test_stopping_gateway_does_not_finish_its_own_open_run_as_abandoned(client, monkeypatch):
    """The search for abandoned runs begins before the stop, and lists the runs after their writers have ended."""
    is_searching, has_stopped = threading.Event(), threading.Event()
    monkeypatch.setattr(abandoned, "wait_for_earlier_runs", lambda _: is_searching.set() or has_stopped.wait())
    with serve_gateway(client) as (gateway, detector, name):
        detector.send_messages((series := create_series(20)).encode_start(), series.encode_image(0))
        wait_until(lambda: is_searching.is_set() and gateway.get_metrics()["gateway_saved_frames_total"])
    has_stopped.set()
    gateway._finisher.join()
    assert not client.get_run(name).get_status().is_finished
