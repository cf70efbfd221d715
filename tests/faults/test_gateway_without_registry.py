"""Series that start while the registry is down, from the frame sets that it has granted in advance."""

import os
import signal
import sys
import urllib.request
from functools import partial

import pytest

import wedgeline
from tests.support import allocate_port, wait_until
from tests.support.gateway import Detector, assert_images, create_series, list_gaps, manage_gateways
from tests.support.registry_loss import export_cluster, open_directory, read_frames
from tests.support.resets import reset_registry
from tests.support.sls import ScriptedPorts
from wedgeline.formats.stream_v2 import START_ATTACHMENT
from wedgeline.gateway.service import SPARE_WRITER_THREAD_COUNT
from wedgeline.protocol.limits import MAX_SPARE_GRANT_COUNT
from wedgeline.registry.frame_sets.pauses import MARKER_REASON

LARGE_IMAGES = {"shape": (512, 512), "compression": None}  # 524 kB each, which stay in their readers.


@pytest.fixture
def detector():
    with Detector() as detector:
        yield detector


@pytest.fixture
def start_gateway(cluster, detector, tmp_path):
    with manage_gateways(tmp_path) as start:
        yield lambda *arguments, **options: start(cluster, detector.endpoint, *arguments, **options)


def kill_registry(cluster, gateway):
    gateway.wait_for_events("granted")
    for node in cluster.get_nodes():
        if node.role in ("coordinator", "etcd"):
            cluster.signal_node(node.name, signal.SIGKILL)


def wait_for_declared_count(run):
    def get_final_status():
        status = run.get_status()
        return status.is_finished and not status.is_frame_count_uncertain and not status.sender_count and status

    return wait_until(get_final_status, timeout=120)


def test_next_64_series_are_saved_and_the_65th_waits_in_the_buffer(cluster, start_gateway, detector, tmp_path):
    """The saved series are twice the buffer, and so are their start messages."""
    (geometry_path := tmp_path / "detector.geom").write_text("clen = 0.12")
    options = "--buffer", "16MiB", "--reorder-timeout", "0.05s", "--attach", f"geometry={geometry_path}"
    gateway = start_gateway(*options, "--stage", "index=indexer")
    series_list = [create_series(1, series_id=index, **LARGE_IMAGES) for index in range(MAX_SPARE_GRANT_COUNT + 1)]
    starts = [series.encode_start(pixel_mask=None, padding=bytes(1 << 19)) for series in series_list]
    kill_registry(cluster, gateway)
    for index, (series, start) in enumerate(zip(series_list, starts, strict=True)):
        if index >= 8:
            gateway.wait_for_events("saved_without_registry", index - 7)
        detector.send_messages(start, series.encode_image(0), series.encode_end())
    gateway.wait_for_events("saved_without_registry", MAX_SPARE_GRANT_COUNT)
    gateway.wait_for_events("stalled", len(gateway.list_events("stalled")) + 1)
    assert len(gateway.list_events("saved_without_registry")) == MAX_SPARE_GRANT_COUNT
    assert not gateway.list_events("run_created")
    cluster.start_registry_nodes()
    with wedgeline.connect(cluster.config_path) as client:
        runs = gateway.wait_for_finished_runs(client, len(series_list))
        assert len(runs) == len(series_list)
        for series, start in zip(series_list, starts, strict=True):
            run = runs[str(series.series_id)]
            assert_images(run, series, [0])
            assert wait_for_declared_count(run).frame_count == 1
            for each in (run, client.get_run(f"{run.name}.index")):
                assert dict(each.attachments) == {"geometry": b"clen = 0.12", START_ATTACHMENT: start}
        assert len(client.list_runs()) == 2 * len(series_list)
    gateway.stop()


@pytest.fixture
def idle_detector():
    with Detector() as detector:
        yield detector


@pytest.mark.parametrize("awaited_reply", ["finish", "lookup", "binding"])
def test_series_that_wait_for_the_registry_do_not_block_a_new_one(
    cluster, start_gateway, detector, idle_detector, awaited_reply
):
    """More series wait for `awaited_reply` than the gateway saves at a time."""
    # An incomplete series stays open while another endpoint may deliver its images.
    endpoints = [idle_detector.endpoint] if awaited_reply == "binding" else []
    gateway = start_gateway(*endpoints, "--reorder-timeout", "0.05s")
    *earlier_series, new_series = (create_series(2, series_id=index) for index in range(SPARE_WRITER_THREAD_COUNT + 9))
    if awaited_reply == "finish":
        for series in earlier_series:
            detector.send_images(series, [0])
        gateway.wait_for_events("run_created", len(earlier_series))
    kill_registry(cluster, gateway)
    for series in earlier_series:
        if awaited_reply == "binding":
            detector.send_messages(series.encode_start(), series.encode_image(1))
        else:
            detector.send_messages(series.encode_image(1), series.encode_end())
    if awaited_reply != "binding":
        gateway.wait_for_events("stalled")
    detector.send_series(new_series)
    wait_until(
        lambda: new_series.series_id in [event["series_id"] for event in gateway.list_events("saved_without_registry")]
    )
    gateway.kill()
    cluster.start_registry_nodes()
    with wedgeline.connect(cluster.config_path) as client:
        name = f"{gateway.prefix}-{new_series.series_id}"
        (run,) = wait_until(lambda: [run for run in client.list_runs() if run.name == name], timeout=120)
        assert wait_for_declared_count(run).frame_count == 2
        assert_images(run, new_series, range(2))


@pytest.mark.parametrize("stop_signal", [signal.SIGKILL, signal.SIGTERM])
def test_series_outlive_the_gateway_and_a_receiver(cluster, start_gateway, detector, stop_signal):
    """No gateway runs when the registry returns. One name is taken, one series is interrupted, one stops early."""
    gateway = start_gateway("--stage", "index=indexer")
    with wedgeline.connect(cluster.config_path) as client:
        client.create_run(f"{gateway.prefix}-1", None)
    series_list = [create_series(20, series_id=series_id, **LARGE_IMAGES) for series_id in (1, 2, 3)]
    kill_registry(cluster, gateway)
    detector.send_series(series_list[0])
    gateway.wait_for_events("saved_without_registry")
    cluster.signal_node("receiver-0", signal.SIGKILL)
    detector.send_messages(series_list[1].encode_start(), series_list[1].encode_image(0), b"malformed")
    detector.send_messages(*map(series_list[1].encode_image, range(1, 20)), series_list[1].encode_end())
    detector.send_series(series_list[2], range(7))
    gateway.wait_for_events("saved_without_registry", 3)
    gateway.stop() if stop_signal == signal.SIGTERM else gateway.kill()
    cluster.start_registry_nodes()
    with wedgeline.connect(cluster.config_path) as client:
        wait_until(lambda: len(client.list_runs()) == 7, timeout=120)
        for suffix, series, image_count in zip(["1.2", "2", "3"], series_list, [20, 20, 7], strict=True):
            run = client.get_run(f"{gateway.prefix}-{suffix}")
            status = wait_for_declared_count(run)
            assert (status.frame_count, status.stages) == (image_count, [f"{run.name}.index"])
            assert f"saved {image_count} of 20 expected frames" in status.finish_reason
            assert status.has_unordered_frames == (suffix == "2")
            assert_images(run, series, range(image_count))
            assert run.attachments[START_ATTACHMENT] == series.encode_start()
        assert len(list(client.claim_wedge(gateway.prefix, timeout=60).iter_frames())) in (7, 20)


def test_joined_reader_saves_its_images_without_the_registry(cluster, start_gateway, detector):
    address, series = f"127.0.0.1:{allocate_port()}", create_series(40, **LARGE_IMAGES)
    leader, follower = start_gateway("--listen", address), start_gateway("--join", address)
    kill_registry(cluster, leader)
    detector.send_series(series)
    assert leader.wait_for_events("saved_without_registry")[0]["saved_frame_count"] == 40
    follower.kill()
    leader.kill()
    cluster.start_registry_nodes()
    with wedgeline.connect(cluster.config_path) as client:
        (run,) = wait_until(client.list_runs, timeout=120)
        assert wait_for_declared_count(run).frame_count == 40
        assert_images(run, series, range(40))
        assert run.get_status().has_unordered_frames


def test_jungfrau_acquisitions_are_saved_without_the_registry(cluster, tmp_path):
    with ScriptedPorts((1, 2), 256) as ports, manage_gateways(tmp_path) as start_gateway:
        gateway = start_gateway(cluster, "--protocol", "sls", *ports.endpoints, "--reorder-timeout", "60s")
        ports.wait_for_subscriptions(ports.endpoints)
        kill_registry(cluster, gateway)
        for index, frame_numbers in enumerate([range(1, 6), range(6, 11)]):
            ports.send_acquisition(frame_numbers, armed_count=5, omitted=[(1, frame_numbers[2])])
            gateway.wait_for_events("saved_without_registry", index + 1)
    cluster.start_registry_nodes()
    with wedgeline.connect(cluster.config_path) as client:
        wait_until(lambda: len(client.list_runs()) == 2, timeout=120)
        for run in client.list_runs():
            assert wait_for_declared_count(run).frame_count == len(list(run.iter_frames(range(5)))) == 5
            assert run.get_status().incomplete_frame_count == 1
            assert run.image_format.shape[-2:] == (512, 1024)


def test_jungfrau_acquisition_that_is_split_between_two_runs_is_reported(cluster, tmp_path):
    """The successor receives the rest of the acquisition before the registry answers its lookup of the first run."""
    with ScriptedPorts((1, 2), 256) as ports, manage_gateways(tmp_path) as start_gateway:
        arguments = "--protocol", "sls", *ports.endpoints, "--reorder-timeout", "60s"
        gateway = start_gateway(cluster, *arguments, "--metrics-port", port := allocate_port())
        ports.wait_for_subscriptions(ports.endpoints)
        kill_registry(cluster, gateway)
        ports.send_frames(range(101, 105), origin=101, armed_count=12)
        wait_for_saved_images(port, 4)
        gateway.kill()
        successor = start_gateway(cluster, *arguments, prefix=gateway.prefix)
        ports.wait_for_subscriptions(ports.endpoints)
        ports.send_frames(range(108, 113), origin=101, armed_count=12)
        ports.send_ends()
        successor.wait_for_events("stalled")
        cluster.start_registry_nodes()
        successor.wait_for_events("run_finished", 2)
        (event,) = successor.list_events("split_series")
    with wedgeline.connect(cluster.config_path) as client:
        first, second = client.list_runs()
        assert event["run"] == first.name
        assert f"the series is split, and continues in run {second.name}" in first.get_status().finish_reason
        assert (list_gaps(first), list_gaps(second)) == ([(4, 11)], [(0, 6)])


def test_jungfrau_run_that_is_doubted_during_an_outage_is_paused_although_its_gateway_is_killed(cluster, tmp_path):
    with ScriptedPorts((1, 2), 512) as ports, manage_gateways(tmp_path) as start_gateway:
        arguments = "--protocol", "sls", *ports.endpoints, "--reorder-timeout", "60s"
        gateway = start_gateway(cluster, *arguments, "--metrics-port", port := allocate_port())
        ports.wait_for_subscriptions(ports.endpoints)
        for number in range(11, 19):
            if number == 15:  # The second module misses this trigger.
                gateway.wait_for_events("run_created")
                kill_registry(cluster, gateway)
            for index in range(2):
                ports.send_image(index, number, origin=11, timestamp=1000 * (number + (index == 1 and number >= 15)))
            wait_for_saved_images(port, number - 10 + (number >= 15))  # One piece goes to a side run.
        gateway.kill()
    cluster.start_registry_nodes()
    with wedgeline.connect(cluster.config_path) as client:
        run = client.list_runs()[0]
        wait_until(lambda: run.get_status().saved_frame_count == 8, timeout=120)
        assert run.get_status().pause_reason == MARKER_REASON


def wait_for_saved_images(metrics_port, image_count):
    url = f"http://127.0.0.1:{metrics_port}/metrics"
    wait_until(lambda: f"saved_frames_total {image_count}.0" in urllib.request.urlopen(url).read().decode())


def save_first_half(cluster, start_gateway, detector, series):
    """Return a gateway that was killed after it had saved five images without the registry."""
    gateway = start_gateway("--metrics-port", port := allocate_port())
    kill_registry(cluster, gateway)
    detector.send_messages(series.encode_start(), *map(series.encode_image, range(5)))
    wait_for_saved_images(port, 5)
    gateway.kill()
    return gateway


def test_successor_continues_the_run_that_a_killed_gateway_never_bound(cluster, start_gateway, detector):
    gateway = save_first_half(cluster, start_gateway, detector, series := create_series(10))
    successor = start_gateway(prefix=gateway.prefix)
    detector.send_messages(*map(series.encode_image, range(5, 10)), series.encode_end())
    successor.wait_for_events("stalled")
    cluster.start_registry_nodes()
    successor.wait_for_events("run_finished")
    with wedgeline.connect(cluster.config_path) as client:
        (run,) = client.list_runs()
        assert_images(run, series, range(10))
        assert (wait_for_declared_count(run).frame_count, run.processor) == (10, gateway.prefix)


def end_series_during_outage(cluster, gateway, detector, series):
    """Send seven images of `series`, and its end message. The registry is killed after it has created the run."""
    detector.send_messages(series.encode_start(), series.encode_image(0))
    gateway.wait_for_events("run_created")
    kill_registry(cluster, gateway)
    detector.send_messages(*map(series.encode_image, range(1, 7)), series.encode_end())
    gateway.wait_for_events("saved_without_registry")


@pytest.mark.parametrize("stop_signal", [signal.SIGKILL, signal.SIGTERM, None])
def test_series_that_began_before_the_outage_gets_its_finish(cluster, start_gateway, detector, stop_signal):
    end_series_during_outage(cluster, gateway := start_gateway(), detector, series := create_series(20))
    if stop_signal:
        gateway.stop() if stop_signal == signal.SIGTERM else gateway.kill()
    cluster.start_registry_nodes()
    if not stop_signal:
        gateway.wait_for_events("run_finished")
    with wedgeline.connect(cluster.config_path) as client:
        (run,) = client.list_runs()
        assert (wait_for_declared_count(run).frame_count, list_gaps(run)) == (7, [])
        assert_images(run, series, range(7))


def test_late_end_message_does_not_delay_the_stop(cluster, start_gateway, detector):
    kill_registry(cluster, gateway := start_gateway())
    detector.send_messages((series := create_series(3)).encode_start(), *map(series.encode_image, range(3)))
    gateway.wait_for_events("saved_without_registry")
    detector.send_messages(series.encode_end(), b"this message shows that the previous one has arrived")
    gateway.wait_for_events("rejected_message")
    gateway.stop()
    assert not gateway.list_events("unsaved")


# This gateway sends itself SIGSTOP at the first call of one method of `SeriesRuns`.
PAUSING_GATEWAY_PROGRAM = """
import signal
from wedgeline.__main__ import main
from wedgeline.gateway.runs import SeriesRuns

def pause_and_call(*arguments):
    SeriesRuns.{method_name} = original_method
    signal.raise_signal(signal.SIGSTOP)
    return original_method(*arguments)

original_method, SeriesRuns.{method_name} = SeriesRuns.{method_name}, pause_and_call
main()
"""


@pytest.mark.parametrize("method_name", ["find_unanswered_run", "finish_runs"])
def test_series_that_is_closing_when_the_outage_begins_gets_no_false_gap(
    cluster, start_gateway, detector, monkeypatch, method_name
):
    """The outage begins at the call of `method_name`: before the probe of the registry, or after it."""
    with monkeypatch.context() as patch:
        command = [sys.executable, "-c", PAUSING_GATEWAY_PROGRAM.format(method_name=method_name)]
        patch.setattr("tests.support.gateway.WEDGELINE_COMMAND", command)
        gateway = start_gateway()
    gateway.wait_for_events("granted")
    detector.send_messages((series := create_series(20)).encode_start(), *map(series.encode_image, range(7)))
    gateway.wait_for_events("run_created")
    with wedgeline.connect(cluster.config_path) as client:
        wait_until(lambda: client.list_runs()[0].get_status().saved_frame_count == 7)
    detector.send_messages(series.encode_end())
    wait_until(lambda: os.waitid(os.P_PID, gateway.process.pid, os.WSTOPPED | os.WNOHANG))
    kill_registry(cluster, gateway)
    stall_count = len(gateway.list_events("stalled"))
    gateway.process.send_signal(signal.SIGCONT)
    if method_name == "finish_runs":  # A blocked writer logs no other event.
        wait_until(
            lambda: gateway.list_events("saved_without_registry") or gateway.list_events("stalled")[stall_count + 1 :]
        )
    else:
        gateway.wait_for_events("saved_without_registry")
    gateway.kill()
    cluster.start_registry_nodes()
    start_gateway(prefix=gateway.prefix)
    detector.send_series(create_series(1, series_id=2))
    with wedgeline.connect(cluster.config_path) as client:
        run = client.get_run(f"{gateway.prefix}-1")
        assert (wait_for_declared_count(run).frame_count, list_gaps(run)) == (7, [])


def test_finish_that_the_registry_applies_first_is_logged(cluster, start_gateway, detector, monkeypatch):
    with monkeypatch.context() as patch:
        command = [sys.executable, "-c", PAUSING_GATEWAY_PROGRAM.format(method_name="find_unanswered_run")]
        patch.setattr("tests.support.gateway.WEDGELINE_COMMAND", command)
        gateway = start_gateway()
    detector.send_series(create_series(20), range(7))
    wait_until(lambda: os.waitid(os.P_PID, gateway.process.pid, os.WSTOPPED | os.WNOHANG))
    with wedgeline.connect(cluster.config_path) as client:
        run = wait_until(client.list_runs)[0]
        run.finish(7, force=True, until_next_sender=True)  # This is what the registry does with the stored finish.
        gateway.process.send_signal(signal.SIGCONT)
        assert gateway.wait_for_events("run_finished")[0]["saved_frame_count"] == 7
        assert run.get_status().is_short_of_armed_count


def test_series_that_stops_early_is_finished_while_the_receivers_are_down(cluster, start_gateway, detector):
    (gateway := start_gateway()).wait_for_events("granted")
    detector.send_messages((series := create_series(20)).encode_start(), *map(series.encode_image, range(7)))
    gateway.wait_for_events("run_created")
    with wedgeline.connect(cluster.config_path) as client:
        (run,) = client.list_runs()
        wait_until(lambda: run.get_status().saved_frame_count == 7)
        for receiver in cluster.config.receivers:
            cluster.signal_node(receiver.name, signal.SIGKILL)
        detector.send_messages(series.encode_end())
        assert (wait_for_declared_count(run).frame_count, list_gaps(run)) == (7, [])


@pytest.mark.parametrize("history", ["silence_finish", "resumed"])
def test_early_stop_of_an_interrupted_series_keeps_its_count(cluster, start_gateway, detector, history):
    gateway = start_gateway(*(["--silence-timeout", "2s"] if history == "silence_finish" else []))
    gateway.wait_for_events("granted")
    detector.send_messages((series := create_series(20)).encode_start(), *map(series.encode_image, range(6)))
    gateway.wait_for_events("run_created")
    with wedgeline.connect(cluster.config_path) as client:
        (run,) = client.list_runs()
        wait_until(lambda: run.get_status().saved_frame_count == 6)
        if history == "resumed":
            gateway.kill()
            (gateway := start_gateway(prefix=gateway.prefix)).wait_for_events("granted")
        detector.send_messages(series.encode_image(6))
        wait_until(lambda: run.get_status().saved_frame_count == 7)
        if history == "silence_finish":
            wait_until(lambda: (status := run.get_status()).is_finished and not status.sender_count)
    kill_registry(cluster, gateway)
    detector.send_messages(series.encode_end())
    gateway.wait_for_events("finish_stored")
    gateway.kill()
    cluster.start_registry_nodes()
    start_gateway(prefix=gateway.prefix).wait_for_events("granted")
    detector.send_series(create_series(1, series_id=2))
    with wedgeline.connect(cluster.config_path) as client:
        run = client.get_run(f"{gateway.prefix}-1")
        assert (wait_for_declared_count(run).frame_count, list_gaps(run)) == (7, [])


def test_saved_series_gets_no_empty_run_after_a_reset(cluster, start_gateway, detector):
    end_series_during_outage(cluster, gateway := start_gateway(), detector, create_series(20))
    reset_registry(cluster)
    detector.send_series(create_series(3, series_id=2))
    gateway.wait_for_events("run_finished")
    gateway.stop()
    with wedgeline.connect(cluster.config_path) as client:
        assert [run.name for run in client.list_runs()] == [f"{gateway.prefix}-2"]


def test_successor_keeps_the_stored_finish(cluster, start_gateway, detector):
    """It finishes abandoned runs oldest first, so it has examined the first one when it finishes the second."""
    gateway, open_series = start_gateway("--metrics-port", port := allocate_port()), create_series(20, series_id=2)
    kill_registry(cluster, gateway)
    detector.send_series(create_series(20), range(7))
    detector.send_messages(open_series.encode_start(), open_series.encode_image(0))
    wait_for_saved_images(port, 8)
    gateway.wait_for_events("saved_without_registry")
    gateway.kill()
    successor = start_gateway(prefix=gateway.prefix)
    detector.send_series(create_series(3, series_id=3))
    cluster.start_registry_nodes()
    finished_names = {event["run"] for event in successor.wait_for_events("run_finished", 2)}
    assert finished_names == {f"{gateway.prefix}-{series_id}" for series_id in (2, 3)}
    with wedgeline.connect(cluster.config_path) as client:
        status = wait_for_declared_count(client.get_run(f"{gateway.prefix}-1"))
        assert status.frame_count == 7 and status.finish_reason.startswith("the detector sent the end message")


def test_series_that_is_split_between_two_runs_is_reported(create_cluster, detector, tmp_path):
    """The receivers with the first half are paused while the successor looks for its run."""
    cluster, series = create_cluster(receiver_count=2), create_series(10)
    with manage_gateways(tmp_path) as start_gateway:
        gateway = save_first_half(cluster, partial(start_gateway, cluster, detector.endpoint), detector, series)
        for receiver in cluster.config.receivers:
            cluster.signal_node(receiver.name, signal.SIGSTOP)
        cluster.start_registry_nodes()
        successor = start_gateway(cluster, detector.endpoint, prefix=gateway.prefix)
        detector.send_messages(*map(series.encode_image, range(5, 10)), series.encode_end())
        detector.send_series(create_series(1, series_id=2))
        successor.wait_for_events("missing_start")
        for receiver in cluster.config.receivers:
            cluster.signal_node(receiver.name, signal.SIGCONT)
        first_name = successor.wait_for_events("split_series")[0]["run"]
        with wedgeline.connect(cluster.config_path) as client:
            first = client.get_run(first_name)
            (second,) = (run for run in client.list_runs() if run.processor is None)
            assert (
                f"the series is split, and continues in run {second.name}"
                in wait_for_declared_count(first).finish_reason
            )
            assert_images(first, series, range(5))
            assert (list_gaps(first), wait_for_declared_count(second).saved_frame_count) == ([(5, 9)], 5)


@pytest.mark.parametrize("is_killed", [True, False])
def test_export_after_a_reset_finds_series_without_a_run(cluster, start_gateway, detector, tmp_path, is_killed):
    """The second series asks for the name of an existing run, which must not make that one look deleted."""
    gateway = start_gateway()
    series_list = [create_series(5, series_id=1, series_unique_id=unique_id) for unique_id in "ab"]
    detector.send_series(series_list[0])
    gateway.wait_for_events("run_finished")
    kill_registry(cluster, gateway)
    detector.send_series(series_list[1])
    # The first series has this event too, if it has ended before the registry had created its run.
    wait_until(lambda: "b" in [each["series_unique_id"] for each in gateway.list_events("saved_without_registry")], 60)
    if is_killed:
        gateway.kill()
    reset_registry(cluster)
    if not is_killed:
        gateway.wait_for_events("granted", 2)
        gateway.stop()
    runs = export_cluster(cluster, tmp_path / "export")["runs"]
    assert len(runs) == 2 and not any(run["is_deleted"] for run in runs.values())
    for name, series in zip(sorted(runs), series_list, strict=True):
        assert read_frames(tmp_path / "export" / name) == {index: series.encode_image(index) for index in range(5)}
        assert open_directory(tmp_path / "export" / name).read_attachments() == {
            START_ATTACHMENT: series.encode_start()
        }
