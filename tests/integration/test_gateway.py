"""The gateway as a process, between a scripted detector and a real cluster."""

import fcntl
import itertools
import secrets
import signal
import time
import urllib.request
from datetime import timedelta

import numpy as np
import pytest
import zmq

from tests.support import allocate_port, run_cli, wait_until
from tests.support.gateway import (
    Detector,
    GatewayProcess,
    assert_images,
    create_series,
    list_gaps,
    manage_gateways,
    read_sample,
)
from wedgeline.formats.stream_v2 import START_ATTACHMENT
from wedgeline.synthetic.stream_v2 import emit_series


@pytest.fixture
def detector():
    with Detector() as detector:
        yield detector


@pytest.fixture
def start_gateway(shared_cluster, detector, tmp_path):
    with manage_gateways(tmp_path) as start:
        yield lambda *arguments, **options: start(shared_cluster, detector.endpoint, *arguments, **options)


def wait_for_saved_frames(gateway, client, frame_count):
    gateway.wait_for_events("run_created")
    run = gateway.list_runs(client)[0]
    wait_until(lambda: run.get_status().saved_frame_count == frame_count)
    return run


def test_wrong_geometry_is_logged_and_its_series_is_saved(start_gateway, detector, client):
    gateway, series = start_gateway(), create_series(2)
    detector.send_messages(series.encode_start(pixel_size_x=75.0), *map(series.encode_image, range(2)))
    assert "pixel_size is 75 meters" in str(gateway.wait_for_events("wrong_geometry"))
    assert_images(wait_for_saved_frames(gateway, client, 2), series, range(2))


def test_series_becomes_a_run_that_workers_can_decode(start_gateway, detector, client, tmp_path):
    (tmp_path / "detector.geom").write_bytes(b"clen = 0.12\n")
    port = allocate_port()
    gateway = start_gateway("--wedge-size", 8, "--attach", f"geometry={tmp_path}/detector.geom", "--metrics-port", port)
    series = create_series(20, shape=(512, 512), channels=("threshold_1", "threshold_2"))
    detector.send_series(series)
    run = gateway.wait_for_finished_runs(client, 1)["1"]
    assert_images(run, series, range(20))
    assert dict(run.attachments) == {"geometry": b"clen = 0.12\n", START_ATTACHMENT: series.encode_start()}
    status = run.get_status()
    assert (status.frame_count, status.expected_frame_count, status.wedge_count, status.gaps) == (20, 20, 3, [])
    assert status.finish_reason == "the detector sent the end message; saved 20 of 20 expected frames"
    frame = next(client.claim_wedge(run.processor, timeout=60).iter_frames())
    np.testing.assert_array_equal(frame.to_array("threshold_2"), series.compute_image(frame.number, 1))

    def read_metrics():
        return urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics").read().decode()

    wait_until(lambda: "wedgeline_gateway_buffered_bytes 0.0" in read_metrics())
    assert "wedgeline_gateway_saved_frames_total 20.0" in read_metrics()
    gateway.stop()


@pytest.mark.parametrize("has_dtype", [True, False])
def test_run_has_the_image_format_of_the_detector(start_gateway, detector, client, has_dtype):
    gateway, series = start_gateway(), create_series(3, dtype="uint32")
    detector.send_messages(series.encode_start(image_dtype="uint32" if has_dtype else None))
    run = wait_for_saved_frames(gateway, client, 0)
    assert (run.image_format is not None) == has_dtype
    detector.send_messages(series.encode_image(1), series.encode_end())
    gateway.wait_for_events("run_finished")
    image_format = run.image_format
    assert (image_format.shape, image_format.dtype, image_format.channel) == ((32, 48), "uint32", "threshold_1")
    assert (image_format.geometry.distance, image_format.geometry.beam_center) == (0.12, (24, 16))
    np.testing.assert_array_equal(image_format.pixel_mask, series.pixel_mask)
    copy = client.create_run(f"copy-{run.name}", None, image_format=image_format)
    assert client.get_run(copy.name).image_format == image_format


def test_frames_just_before_start_and_just_after_end_are_kept(start_gateway, detector, client):
    gateway, series = start_gateway("--reorder-timeout", "3s"), create_series(10)
    images = [series.encode_image(image_id) for image_id in range(10)]
    detector.send_messages(*images[:2], series.encode_start(), *images[2:8], series.encode_end(), *images[8:])
    (run,) = gateway.wait_for_finished_runs(client, 1).values()
    assert_images(run, series, range(10))
    assert run.attachments[START_ATTACHMENT] == series.encode_start()
    assert run.get_status().frame_count == 10


def test_leftovers_of_an_old_series_never_enter_the_new_run(start_gateway, detector, client):
    gateway = start_gateway()
    old, new = (create_series(10, series_id=index, series_unique_id="reused", seed=index) for index in (1, 2))
    detector.send_messages(new.encode_start(), new.encode_image(0), old.encode_image(1), old.encode_image(2))
    detector.send_messages(old.encode_end())
    assert gateway.wait_for_events("missing_start")[0]["series_id"] == 1
    gateway.wait_for_events("run_finished")
    detector.send_images(new, range(1, 10))
    detector.send_messages(new.encode_end())
    runs = gateway.wait_for_finished_runs(client, 2)
    assert_images(runs["2"], new, range(10))
    assert_images(runs["1"], old, [1, 2])


def test_frames_without_a_start_message_are_saved(start_gateway, detector, client):
    gateway, series = start_gateway(), create_series(10)
    detector.send_images(series, range(3, 10))
    detector.send_messages(series.encode_end())
    run = gateway.wait_for_finished_runs(client, 1)["1"]
    assert_images(run, series, range(3, 10))
    assert list_gaps(run) == [(0, 2)]
    assert (run.metadata["start_message"], run.processor, dict(run.attachments)) == ("missing", None, {})
    assert "the start message is missing" in run.get_status().finish_reason


def test_abort_and_rearm_with_malformed_messages(start_gateway, detector, client):
    gateway = start_gateway()
    aborted, second = create_series(1000, series_id=1), create_series(6, series_id=2)
    detector.send_series(aborted, range(4))
    detector.send_messages(aborted.encode_end(), second.encode_start(), second.encode_image(0))
    malformed = [b"", b'{"htype": "dheader-1.0"}', second.encode_image(1)[:-5], second.encode_image(1 << 40)]
    detector.send_messages(*malformed)
    detector.send_images(second, range(1, 6))
    detector.send_messages(second.encode_end())
    runs = gateway.wait_for_finished_runs(client, 2)
    gateway.stop()
    assert_images(runs["1"], aborted, range(4))
    assert_images(runs["2"], second, range(6))
    assert sum(event["message_count"] for event in gateway.list_events("rejected_message")) == len(malformed)
    assert len(gateway.list_runs(client)) == 2


def test_series_without_an_end_message_lists_its_tail_as_a_gap(start_gateway, detector, client):
    gateway, series = start_gateway(), create_series(20)
    detector.send_messages(series.encode_start(), *map(series.encode_image, [0, 1, 3, 4]))
    detector.send_messages(create_series(5, series_id=2).encode_start())
    run = gateway.wait_for_finished_runs(client, 1)["1"]
    assert run.get_status().finish_reason.startswith("another series started")
    assert list_gaps(run) == [(2, 2), (5, 19)]
    detector.send_messages(*map(series.encode_image, [5, 2, 6, 7]), series.encode_end())
    wait_until(lambda: run.get_status().saved_frame_count == 8)
    assert_images(run, series, range(8))
    assert list_gaps(run) == [(8, 19)] and gateway.list_events("late_frames")


def test_frames_after_silence_join_their_run(start_gateway, detector, client):
    gateway, series = start_gateway("--silence-timeout", "2s"), create_series(20)
    detector.send_messages(series.encode_start(), *map(series.encode_image, [0, 1, 3, 4]))
    run = gateway.wait_for_finished_runs(client, 1)["1"]
    assert run.get_status().finish_reason.startswith("no message arrived for 2 s")
    assert list_gaps(run) == [(2, 2)] and run.get_status().is_frame_count_uncertain
    detector.send_messages(*map(series.encode_image, [5, 2, 6, 7]), series.encode_end())
    assert list(gateway.wait_for_finished_runs(client, 2)) == ["1"]
    assert_images(run, series, range(8))
    status = run.get_status()
    assert (status.frame_count, status.gaps, status.is_frame_count_uncertain) == (8, [], False)


def test_status_advice_processes_the_images_that_follow_a_silence(start_gateway, detector, client, shared_cluster):
    gateway, series = start_gateway("--silence-timeout", "1s"), create_series(10)
    detector.send_messages(series.encode_start(), *map(series.encode_image, range(3)))
    run = gateway.wait_for_finished_runs(client, 1)["1"]
    client.claim_wedge(run.processor, timeout=60).commit(b"result")
    detector.send_messages(*map(series.encode_image, range(3, 10)), series.encode_end())
    wait_until(lambda: run.get_status().late_frame_count == 7 and run.get_status().is_complete)
    (finding,) = [finding for finding in run.get_status().findings if finding.title == "Frames not processed"]
    arguments = finding.detail.split("`")[1].replace("NEW", f"{run.name}-again").split()[1:]
    run_cli(*arguments, cluster=shared_cluster)
    assert [frame.number for frame in client.claim_wedge(run.processor, timeout=60).iter_frames()] == list(range(10))


def test_sigterm_after_an_earlier_silence_leaves_the_run_open(start_gateway, detector, client):
    gateway, series = start_gateway("--silence-timeout", "1s"), create_series(10)
    detector.send_messages(series.encode_start(), series.encode_image(0))
    run = gateway.wait_for_finished_runs(client, 1)["1"]
    gateway.stop()
    gateway = start_gateway(prefix=gateway.prefix)
    detector.send_images(series, [1])
    wait_until(lambda: run.get_status().saved_frame_count == 2)
    gateway.stop()
    assert not run.get_status().is_finished


def test_late_frame_lets_its_finished_run_complete(start_gateway, detector, client):
    gateway, series = start_gateway(), create_series(3)
    detector.send_series(series, [0, 2])
    run = gateway.wait_for_finished_runs(client, 1)["1"]
    detector.send_images(series, [1])
    client.claim_wedge(run.processor, timeout=60).commit(b"result")
    assert run.wait_until_complete(timeout=60).is_complete


def test_early_stop_reports_expected_against_received(start_gateway, detector, client):
    gateway, series = start_gateway(), create_series(1000)
    detector.send_series(series, range(37))
    status = gateway.wait_for_finished_runs(client, 1)["1"].get_status()
    assert (status.expected_frame_count, status.saved_frame_count, status.frame_count) == (1000, 37, 37)
    assert status.finish_reason.endswith("saved 37 of 1000 expected frames")
    assert gateway.list_events("run_finished")[0]["levelname"] == "WARNING"


def test_run_sizes_around_the_wedge_size(start_gateway, detector, client):
    gateway = start_gateway()
    wedge_counts = {601: 7, 0: 0, 1: 1, 99: 1, 100: 1, 101: 2}
    series_list = [create_series(frame_count, series_id=frame_count) for frame_count in wedge_counts]
    for series in series_list:
        detector.send_series(series)
    runs = gateway.wait_for_finished_runs(client, len(series_list))
    for series in series_list:
        run = runs[str(series.frame_count)]
        status = run.get_status()
        assert (status.frame_count, status.gaps) == (series.frame_count, [])
        assert status.wedge_count == status.backlog_wedge_count == wedge_counts[series.frame_count]
        assert_images(run, series, range(series.frame_count))


def test_reused_series_ids_get_separate_runs_across_a_restart(start_gateway, detector, client):
    series_list = [create_series(5, series_unique_id="reused", seed=seed) for seed in range(3)]
    gateway = start_gateway()
    detector.send_series(series_list[0])
    gateway.wait_for_events("run_created")
    detector.send_series(series_list[1])
    gateway.wait_for_events("run_finished", 2)
    gateway.stop()
    gateway = start_gateway(prefix=gateway.prefix)
    detector.send_images(series_list[2], range(5))  # Its start message was lost.
    detector.send_messages(series_list[2].encode_end())
    runs = gateway.wait_for_finished_runs(client, 1)
    for name, series in zip(["1", "1.2", "1.3"], series_list, strict=True):
        assert_images(runs[name], series, range(5))
    assert runs["1.3"].metadata["start_message"] == "missing"


@pytest.mark.parametrize(("images_per_date", "expected_counts"), [(1, [20]), (10, [10, 10])])
def test_restart_takes_series_date_as_evidence_only_if_it_is_constant(
    start_gateway, detector, client, images_per_date, expected_counts
):
    gateway, series = start_gateway(), create_series(20)
    dates = [series.date + timedelta(seconds=index // images_per_date) for index in range(20)]
    images = [series.encode_image(index, series_date=date) for index, date in enumerate(dates)]
    detector.send_messages(series.encode_start(), *images[:10])
    wait_for_saved_frames(gateway, client, 10)
    gateway.kill()
    gateway = start_gateway(prefix=gateway.prefix)
    detector.send_messages(*images[10:], series.encode_end())
    runs = gateway.wait_for_finished_runs(client, 1)
    assert [run.get_status().saved_frame_count for run in runs.values()] == expected_counts


def test_attachments_are_read_for_each_series(start_gateway, detector, client, tmp_path):
    path = tmp_path / "detector.geom"
    path.write_bytes(b"clen = 0.1")
    gateway = start_gateway("--attach", f"geometry={path}", "--reorder-timeout", "0.05s")
    for series_id, content in enumerate([b"clen = 0.2", None, b"clen = 0.3"], 1):
        path.write_bytes(content) if content else path.unlink()
        detector.send_series(series := create_series(3, series_id=series_id))
        run = gateway.wait_for_finished_runs(client, series_id)[str(series_id)]
        assert_images(run, series, range(3))
        assert run.attachments.get("geometry") == content
    (event,) = gateway.list_events("missing_attachment")
    assert str(path) in event["error"]


def test_legacy_stream_format_names_the_setting_to_change(start_gateway, detector):
    gateway = start_gateway()
    detector.socket.send_multipart([b'{"frame": 0, "htype": "dimage-1.0", "series": 1}', bytes(range(256))])
    assert "set its stream `format` to `cbor`" in gateway.wait_for_events("rejected_message")[0]["error"]


def test_restart_after_sigkill_resumes_the_open_run(start_gateway, detector, client):
    gateway, series = start_gateway(), create_series(30)
    detector.send_messages(series.encode_start(), *map(series.encode_image, range(10)))
    run = wait_for_saved_frames(gateway, client, 10)
    gateway.kill()
    gateway = start_gateway(prefix=gateway.prefix)
    detector.send_messages(*map(series.encode_image, range(15, 30)), series.encode_end())
    assert list(gateway.wait_for_finished_runs(client, 1)) == ["1"]
    assert_images(run, series, [*range(10), *range(15, 30)])
    assert list_gaps(run) == [(10, 14)]


@pytest.mark.parametrize("has_next_series", [True, False])
def test_restart_finishes_a_run_whose_series_ended_meanwhile(start_gateway, detector, client, has_next_series):
    gateway, series = start_gateway(), create_series(30)
    detector.send_messages(series.encode_start(), *map(series.encode_image, range(10)))
    run = wait_for_saved_frames(gateway, client, 10)
    gateway.kill()
    other_run = client.create_run(f"{run.name}-other", "other", metadata=run.metadata | {"endpoints": ["tcp://other"]})
    gateway = start_gateway("--silence-timeout", "1h" if has_next_series else "1s", prefix=gateway.prefix)
    if has_next_series:
        detector.send_messages(create_series(5, series_id=2).encode_start())
    assert gateway.wait_for_events("run_finished")[0]["run"] == run.name
    status = run.get_status()
    if has_next_series:
        reason, expected_state = "the gateway stopped before it had recorded the end", (30, [(10, 29)], False)
    else:
        reason, expected_state = "no message of the series arrived after the gateway restarted", (10, [], True)
    assert status.finish_reason == f"{reason}; saved 10 of 30 expected frames"
    assert (status.frame_count, list_gaps(run), status.is_frame_count_uncertain) == expected_state
    assert not other_run.get_status().is_finished
    assert len(gateway.list_events("run_finished")) == 1


@pytest.mark.parametrize("is_restarted", [False, True])
def test_exclude_gaps_lets_the_wedge_of_a_missing_image_complete(start_gateway, detector, client, is_restarted):
    gateway, series = start_gateway("--exclude-gaps"), create_series(10)
    detector.send_messages(series.encode_start(), *map(series.encode_image, [0, 1, 3, 4, 5, 6, 8, 9]))
    run = wait_for_saved_frames(gateway, client, 8)
    if is_restarted:
        gateway.kill()
        run.reprocess(f"{run.name}-again", processor="another")
        gateway = start_gateway("--exclude-gaps", "--silence-timeout", "1s", prefix=gateway.prefix)
    else:
        detector.send_messages(series.encode_end())
    gateway.wait_for_events("run_finished")
    client.claim_wedge(run.processor, timeout=60).commit(b"result")
    assert run.wait_until_complete(timeout=60).watermark == 1
    assert run.get_result(0).excluded_frames == [2, 7]


def test_each_series_gets_its_stage_also_with_the_longest_name(start_gateway, detector, client):
    prefix, stage_name = f"stage-{secrets.token_hex(4)}".ljust(120, "x"), "s" * 32
    gateway, series = start_gateway("--stage", f"{stage_name}={prefix}.index", prefix=prefix), create_series(4)
    detector.send_series(series)
    (event,) = gateway.wait_for_events("run_finished")
    client.claim_wedge(prefix, timeout=60).commit(b"result", hit_frames=[2])
    lease = client.claim_wedge(f"{prefix}.index", timeout=60)
    (frame,) = lease.iter_frames()
    np.testing.assert_array_equal(frame.to_array(), series.compute_image(2, 0))
    lease.commit(b"result")
    assert client.get_run(f"{event['run']}.{stage_name}").wait_until_complete(60).parent == event["run"]


def test_exclude_gaps_acts_during_the_series_and_spares_a_lagging_connection(start_gateway, detector, client):
    with Detector() as other:
        gateway = start_gateway(other.endpoint, "--exclude-gaps", "--wedge-size", 4, "--reorder-timeout", "0.05s")
        detector.send_messages((series := create_series(100)).encode_start())
        gateway.wait_for_events("run_created")
        detector.send_images(series, [0, 4, 6, 8, 10])
        other.send_images(series, [1, 3])
        lease = client.claim_wedge(gateway.prefix, timeout=60)
        assert [frame.number for frame in lease.iter_frames()] == [0, 1, 3]
        lease.commit(b"result")
        other.send_images(series, [5, 7, 9])
        lease = client.claim_wedge(gateway.prefix, timeout=60)
        assert [frame.number for frame in lease.iter_frames()] == [4, 5, 6, 7]
    (run,) = gateway.list_runs(client)
    status = run.get_status()
    assert not status.is_finished and "the detector skipped" in status.gaps[0].reason
    assert run.get_result(0).excluded_frames == [2]


def test_reordered_start_with_a_later_arm_date_gives_one_run(start_gateway, detector, client):
    series = create_series(6, series_unique_id=secrets.token_hex(8))
    arm_date = series.date + timedelta(seconds=0.2)
    start = create_series(6, series_unique_id=series.series_unique_id, date=arm_date).encode_start()
    with Detector() as other:
        gateway = start_gateway(other.endpoint, "--reorder-timeout", "1s")
        detector.send_messages(*map(series.encode_image, (0, 2)), start, series.encode_image(4), series.encode_end())
        detector.send_messages(create_series(1, series_id=series.series_id + 1).encode_start())
        gateway.wait_for_events("run_created", 2)
        other.send_images(series, [1, 3, 5])
        run = gateway.wait_for_finished_runs(client, 1)[str(series.series_id)]
    assert_images(run, series, range(6))
    assert run.attachments[START_ATTACHMENT] == start


def test_group_by_applies_to_each_series(start_gateway, detector, client):
    gateway, series = start_gateway("--group-by", "laser_on"), create_series(3, has_user_data=True)
    detector.send_messages(series.encode_start(), *map(series.encode_image, range(3)), series.encode_end())
    run = wait_for_saved_frames(gateway, client, 3)
    client.claim_wedge(run.processor, timeout=60, lease_duration=600).commit(b"result")
    assert run.get_result(0).groups == {"True": [0, 2], "False": [1]}


def test_user_data_becomes_metadata_and_can_mark_a_series_store_only(start_gateway, detector, client):
    gateway = start_gateway()
    cases = [
        ({"sample": "lysozyme", "part": 7}, {"sample": "lysozyme", "part": 7}, gateway.prefix),
        ('{"store_only": true}', {"store_only": True}, None),
        ({"trace": [0] * 300_000, "note": "x" * 100_000, "store_only": True}, {"store_only": True}, None),
    ]
    series_list = [create_series(3, series_id=index) for index in range(len(cases))]
    for series, (user_data, _, _) in zip(series_list, cases, strict=True):
        detector.send_messages(series.encode_start(user_data=user_data), series.encode_image(0), series.encode_end())
    runs = gateway.wait_for_finished_runs(client, len(cases))
    for series, (user_data, expected_value, expected_processor) in zip(series_list, cases, strict=True):
        run = runs[str(series.series_id)]
        assert_images(run, series, [0])
        assert (run.metadata["user_data"], run.processor) == (expected_value, expected_processor)
        assert run.attachments[START_ATTACHMENT] == series.encode_start(user_data=user_data)
    detector.send_messages(series_list[1].encode_image(1), series_list[1].encode_end())
    gateway.wait_for_events("run_finished", len(cases) + 1)
    assert client.get_run(f"{gateway.prefix}-1-refused").processor is None


def test_restart_waits_for_the_session_of_its_predecessor(start_gateway, detector, client):
    gateway, series = start_gateway(), create_series(20)
    detector.send_messages(series.encode_start(), *map(series.encode_image, range(10)))
    run = wait_for_saved_frames(gateway, client, 10)
    gateway.kill()
    wait_until(lambda: not run.get_status().sender_count)
    with run.open_sender():  # The registry sees the same after the power loss of a gateway's host.
        gateway = start_gateway(prefix=gateway.prefix)
        detector.send_messages(*map(series.encode_image, range(10, 20)), series.encode_end())
        gateway.wait_for_events("retry")
    assert list(gateway.wait_for_finished_runs(client, 1)) == ["1"]
    assert_images(run, series, range(20))


def test_restart_finishes_an_open_run_whose_ids_the_next_series_reuses(start_gateway, detector, client):
    gateway, series = start_gateway(), create_series(20)
    detector.send_messages(series.encode_start(), series.encode_image(0))
    run = wait_for_saved_frames(gateway, client, 1)
    gateway.kill()
    gateway = start_gateway(prefix=gateway.prefix)
    detector.send_messages(series.encode_start())
    assert gateway.wait_for_events("run_finished")[0]["run"] == run.name


@pytest.mark.parametrize("evidence", ["endpoint", "armed count", "repeated image"])
def test_images_with_reused_ids_and_no_date_do_not_join_an_earlier_run(
    shared_cluster, tmp_path, detector, client, evidence
):
    series_id = secrets.randbits(40)
    old, new = (create_series(5, series_id=series_id, series_unique_id=None, seed=seed) for seed in (1, 2))
    image_ids = {"endpoint": [1], "armed count": [5, 6], "repeated image": [1, 2, 3]}[evidence]
    with manage_gateways(tmp_path) as start, Detector() as other:
        gateway = start(shared_cluster, detector.endpoint)
        images = [old.encode_image(image_id, series_date=None) for image_id in (0, 2, 4)]
        detector.send_messages(old.encode_start(), *images, old.encode_end())
        (old_run,) = gateway.wait_for_finished_runs(client, 1).values()
        gateway.stop()
        source = other if evidence == "endpoint" else detector
        gateway = start(shared_cluster, source.endpoint)
        source.send_messages(*(new.encode_image(index, series_date=None) for index in image_ids), new.encode_end())
        new_run = client.get_run(gateway.wait_for_events("run_finished")[0]["run"])
    assert (new_run.metadata["start_message"], new_run.get_status().saved_frame_count) == ("missing", len(image_ids))
    assert old_run.get_status().saved_frame_count == 3


def test_blocked_attachment_file_is_omitted_before_the_buffer_overflows(start_gateway, detector, client, tmp_path):
    (path := tmp_path / "detector.geom").write_bytes(b"clen = 0.1")
    gateway, series = start_gateway("--attach", f"geometry={path}", "--buffer", "1MiB"), create_series(200)
    previous_handler = signal.signal(signal.SIGIO, signal.SIG_IGN)
    with path.open("r+b") as file:
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)  # Another process now blocks in `open`.
        detector.send_series(series)
        run = gateway.wait_for_finished_runs(client, 1)["1"]
        gateway.stop()
    signal.signal(signal.SIGIO, previous_handler)
    assert_images(run, series, range(200))
    assert "geometry" not in run.attachments and str(path) in gateway.list_events("missing_attachment")[0]["error"]


def test_restart_keeps_an_armed_run_open_past_the_silence_timeout(start_gateway, detector, client):
    gateway, series = start_gateway(), create_series(5)
    detector.send_messages(series.encode_start())
    run = wait_for_saved_frames(gateway, client, 0)
    gateway.kill()
    wait_until(lambda: not run.get_status().sender_count)
    gateway = start_gateway("--silence-timeout", "1s", prefix=gateway.prefix)
    time.sleep(3)
    assert not run.get_status().is_finished


def test_gateway_reconnects_after_a_protocol_error(shared_cluster, tmp_path, client):
    with zmq.Context() as context, context.socket(zmq.PUB) as other_socket:
        other_socket.bind(endpoint := f"tcp://127.0.0.1:{allocate_port()}")
        with other_socket.get_monitor_socket(zmq.EVENT_DISCONNECTED) as monitor:
            gateway = GatewayProcess(shared_cluster, tmp_path, [endpoint])
            monitor.poll(60_000)
    try:
        with Detector(endpoint) as detector:
            gateway.wait_for_events("connected")
            detector.send_series(series := create_series(3))
            assert_images(gateway.wait_for_finished_runs(client, 1)["1"], series, range(3))
    finally:
        gateway.kill()


def test_sigterm_leaves_the_run_open_and_a_restart_resumes_it(start_gateway, detector, client):
    gateway, series = start_gateway(), create_series(30)
    detector.send_messages(series.encode_start(), *map(series.encode_image, range(10)))
    run = wait_for_saved_frames(gateway, client, 10)
    gateway.stop()
    assert not run.get_status().is_finished
    assert client.claim_wedge(run.processor, timeout=0) is None
    run.reprocess(f"{run.name}-again", processor="another")
    gateway = start_gateway(prefix=gateway.prefix)
    detector.send_messages(*map(series.encode_image, range(10, 30)), series.encode_end())
    assert list(gateway.wait_for_finished_runs(client, 1)) == ["1"]
    assert_images(run, series, range(30))
    assert (run.get_status().frame_count, run.get_status().is_frame_count_uncertain) == (30, False)
    assert run.get_status().finish_reason.endswith("saved 30 of 30 expected frames")


def test_frames_are_saved_after_a_user_finishes_the_live_run(start_gateway, detector, client):
    gateway, series = start_gateway(), create_series(30)
    detector.send_messages(series.encode_start(), *map(series.encode_image, range(10)))
    wait_for_saved_frames(gateway, client, 10).finish(frame_count=10)
    detector.send_messages(*map(series.encode_image, range(10, 30)), series.encode_end())
    run = gateway.wait_for_finished_runs(client, 1)["1-refused"]
    assert_images(run, series, range(10, 30))
    assert (run.processor, run.metadata["refused_by"]) == (None, f"{gateway.prefix}-1")
    assert gateway.list_events("refused_images")[0]["run"] == run.name


def test_frames_are_saved_after_a_user_deletes_the_live_run(start_gateway, detector, client):
    gateway, series = start_gateway(), create_series(10_000)
    detector.send_messages(series.encode_start(), *map(series.encode_image, range(10)))
    wait_for_saved_frames(gateway, client, 10).delete(force=True)
    image_ids = itertools.count(10)  # Until the receivers learn of the deletion, frames are deleted with the run.
    wait_until(lambda: detector.send_images(series, [next(image_ids)]) or len(gateway.list_events("run_created")) == 2)
    last_image_id = next(image_ids)
    detector.send_messages(series.encode_image(last_image_id), series.encode_end())
    successor = gateway.wait_for_finished_runs(client, 1)["1"]
    assert successor.attachments[START_ATTACHMENT] == series.encode_start()
    ((_, last_missing_frame),) = list_gaps(successor)
    assert_images(successor, series, range(last_missing_frame + 1, last_image_id + 1))


def test_several_endpoints_carry_one_series_or_separate_ones(start_gateway, detector, client):
    with Detector() as other:
        gateway = start_gateway(other.endpoint)
        split = create_series(40, series_id=1)
        detector.send_messages(split.encode_start())
        other.send_messages(split.encode_start())
        gateway.wait_for_events("run_created")
        detector.send_messages(*map(split.encode_image, range(0, 40, 2)), split.encode_end())
        other.send_messages(*map(split.encode_image, range(1, 40, 2)), split.encode_end())
        gateway.wait_for_events("run_finished")
        long, tiny = create_series(20, series_id=2), create_series(1, series_id=3)
        detector.send_messages(long.encode_start(), *map(long.encode_image, range(10)))
        other.send_series(tiny)
        assert not gateway.wait_for_finished_runs(client, 2)["2"].get_status().is_finished
        detector.send_messages(*map(long.encode_image, range(10, 20)), long.encode_end())
        runs = gateway.wait_for_finished_runs(client, 3)
    assert len(runs) == 3
    for series in (split, long, tiny):
        assert_images(runs[str(series.series_id)], series, range(series.frame_count))


def test_several_connections_to_one_port_give_one_run_for_each_series(start_gateway, detector, client):
    gateway = start_gateway(detector.endpoint, detector.endpoint)
    series_list = [create_series(count, series_id=index) for index, count in enumerate([50, 0, 1, 30])]
    for series in series_list:
        detector.send_series(series)
    runs = gateway.wait_for_finished_runs(client, len(series_list))
    assert len(runs) == len(series_list)
    for series in series_list:
        assert_images(run := runs[str(series.series_id)], series, range(series.frame_count))
        assert run.attachments[START_ATTACHMENT] == series.encode_start()


def test_warning_at_arming_if_the_run_will_not_fit(start_gateway, detector):
    gateway = start_gateway()
    detector.send_series(create_series(5, series_id=1))
    gateway.wait_for_events("run_finished")
    detector.send_messages(create_series(1 << 27, series_id=2).encode_start(image_size_x=4148, image_size_y=4362))
    (event,) = gateway.wait_for_events("run_too_large")
    assert event["series_id"] == 2 and event["needed_bytes"] > event["free_bytes"]


def test_emitter_drives_the_gateway(start_gateway, client):
    endpoint, series = f"ipc://@wedgeline-test-{secrets.token_hex(8)}", create_series(50, hit_rate=0.5)
    gateway = start_gateway(endpoint)
    report = emit_series(series, endpoint, rate=500)
    assert (report.sent_frame_count, report.hit_count) == (50, sum(map(series.is_hit, range(50))))
    assert_images(gateway.wait_for_finished_runs(client, 1)["1"], series, range(50))


def test_real_capture(start_gateway, detector, client):
    start, image, end = map(read_sample, ["start", "image", "end"])
    gateway = start_gateway()
    detector.send_messages(start, image, end)
    run = gateway.wait_for_finished_runs(client, 1)["15614"]
    assert (run.read_frame(0), run.attachments[START_ATTACHMENT]) == (image, start)
    assert next(run.iter_frames(range(1))).to_array().shape == run.image_format.shape == (4362, 4148)


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (["127.0.0.1:31001"], "use tcp://HOST:PORT"),
        (["ENDPOINT"] * 65, "the number of endpoints is 65"),
        (["ENDPOINT", "--name", "{sample}"], "{sample} is not one of the fields"),
        (["ENDPOINT", "--name", "../{series_id}"], "is invalid"),
        (["ENDPOINT", "--attach", "geometry"], "expected NAME=FILE"),
        (["ENDPOINT", "--wedge-size", "0"], "wedge_size is 0"),
        (["ENDPOINT", "--listen", "31002"], "--listen is '31002', expected HOST:PORT"),
        (["ENDPOINT", "--join", "127.0.0.1:1"], "--join takes only"),
    ],
)
def test_invalid_arguments_are_refused_at_startup(shared_cluster, detector, arguments, expected_text):
    arguments = [detector.endpoint if argument == "ENDPOINT" else argument for argument in arguments]
    result = run_cli("gateway", *arguments, "--processor", "unused", cluster=shared_cluster, expected_status=2)
    assert expected_text in result.stderr.splitlines()[-1]
