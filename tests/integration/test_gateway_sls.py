"""The gateway of a JUNGFRAU as a process, between scripted ports of slsReceiver and a real cluster."""

import itertools
import json
import os
import signal
import sys
import time
from datetime import datetime
from pathlib import Path

import numpy as np
import pytest

from tests.support import allocate_port, is_running, run_cli, wait_until
from tests.support.gateway import list_gaps, manage_gateways
from tests.support.jungfrau import GAINS, create_planes
from tests.support.sls import ScriptedPorts, create_pixels, encode_header, read_recorded_messages
from wedgeline.cli.frame_numbers import parse_frame_numbers
from wedgeline.dashboard.preview import PreviewService
from wedgeline.errors import InvalidRequestError, PreconditionError
from wedgeline.formats.hdf5 import h5py
from wedgeline.formats.pixel_validity import has_raw_pixels
from wedgeline.formats.stream_v2 import START_ATTACHMENT, parse_image, parse_start
from wedgeline.gateway.settings import DEFAULT_BUFFER_BYTES
from wedgeline.gateway.sls.doubts import REPEAT_REASON, SHIFT_REASON, UNREAD_FRAMES_REASON
from wedgeline.jungfrau.calibration import CALIBRATION_ATTACHMENT, Calibration, encode_calibration
from wedgeline.jungfrau.conversion import INVALID_COUNT
from wedgeline.jungfrau.detector import ReadoutMode
from wedgeline.protocol.duplicates import DUPLICATE_REASON
from wedgeline.protocol.status import CONVERTED_GAP_REASON, UNCONVERTED_GAP_REASON
from wedgeline.synthetic.jungfrau import JungfrauModel, JungfrauSettings

LONG_TIMEOUT = ("--reorder-timeout", "60s")  # No frame of these tests waits for a silent port.
UNLIMITED_LOOKUP_PROGRAM = """
from wedgeline.__main__ import main
from wedgeline.gateway.sls import service

service.LOOKUP_TIMEOUT = float("inf")
main()
"""
UNLIMITED_OVERLAP_PROGRAM = """
import logging
from datetime import timedelta
from wedgeline.__main__ import main
from wedgeline.gateway import overlap
from wedgeline.gateway.sls import service

def update_and_log_runs(*arguments, update_runs=overlap.PredecessorRuns.update_runs):
    update_runs(*arguments)
    logging.getLogger("wedgeline").info("the runs of the predecessors are listed", extra={"event": "runs_listed"})

overlap.PredecessorRuns.update_runs = update_and_log_runs
overlap.PREDECESSOR_TIMEOUT = timedelta(hours=1)
service.SUCCESSOR_TIMEOUT = service.LOOKUP_TIMEOUT = 3600
main()
"""
BLOCKED_LOOKUP_PROGRAM = """
import threading
from wedgeline.__main__ import main
from wedgeline.gateway.sls import continuation

continuation.wait_for_earlier_runs = lambda _: threading.Event().wait()
main()
"""
UNREPORTED_COUNT_PROGRAM = """
from wedgeline.__main__ import main
from wedgeline.gateway import runs

runs.SeriesRuns.record_incomplete_frames = lambda *_: None
main()
"""
SINGLE_REPORT_PROGRAM = """
from wedgeline.__main__ import main
from wedgeline.gateway.sls import service

service.REPORT_INTERVAL = service.LOOKUP_TIMEOUT = float("inf")
main()
"""
LARGE_CALIBRATION_PROGRAM = """
from wedgeline.__main__ import main
from wedgeline.gateway.sls import calibration_store

calibration_store.MAX_ATTACHED_SIZE = 0
main()
"""


@pytest.fixture
def start_gateway(shared_cluster, tmp_path):
    with manage_gateways(tmp_path) as start:

        def start_subscribed_gateway(ports, *arguments, endpoints=None, **options):
            gateway = start(shared_cluster, "--protocol", "sls", *(endpoints or ports.endpoints), *arguments, **options)
            ports.wait_for_subscriptions(endpoints or ports.endpoints)
            return gateway

        yield start_subscribed_gateway


@pytest.fixture
def unlimited_lookup(monkeypatch):
    """Make each gateway wait for its lookup of a run to resume. After `LOOKUP_TIMEOUT`, it would start a new run."""
    monkeypatch.setattr("tests.support.gateway.WEDGELINE_COMMAND", [sys.executable, "-c", UNLIMITED_LOOKUP_PROGRAM])


def read_images(run):
    """Return the pixels and the metadata of each saved frame, by frame number."""
    status = run.get_status()
    frames = run.iter_frames(range(status.saved_frame_count + status.missing_frame_count))
    images = {frame.number: parse_image(frame.payload) for frame in frames}
    return {number: (image.get_channel().to_array(), image.metadata) for number, image in images.items()}


def create_image(ports, frame_number):
    pieces = [create_pixels(index, frame_number, ports.row_count) for index in range(len(ports.endpoints))]
    return np.concatenate(pieces).reshape(-1, 512, 1024)


def write_calibration(path, pedestal, module_count=1, **fields):
    """At 10 keV, a raw value in G0 converts to its difference from `pedestal`."""
    planes = np.ones((3, module_count, 512, 1024), np.float32)
    pedestals = planes * pedestal + np.arange(512, dtype=np.float32)[:, None]
    calibration = Calibration(pedestals, planes / 10, planes, np.zeros(planes.shape[1:], np.uint32), **fields)
    path.with_suffix(".new").write_bytes(encode_calibration(calibration))
    path.with_suffix(".new").rename(path)


def test_raw_frames_have_their_rows_metadata_and_losses(start_gateway, client):
    with ScriptedPorts((2, 2), 256) as ports:
        gateway = start_gateway(ports, *LONG_TIMEOUT)
        for number in range(101, 126):
            for index in range(4):
                pixels, fields = create_pixels(index, number, 256), {"origin": 101, "armed_count": 25}
                if number == 104 or (index, number) in ((0, 101), (2, 107)):
                    continue
                if index == 0:
                    fields["origin"] = 102
                if (index, number) == (1, 110):
                    pixels[8:12], fields["packetNumber"] = 0xFFFF, 63
                if (index, number) == (3, 111):  # With `rx_padding 0`, nothing shows which rows are stale.
                    fields["packetNumber"] = 63
                ports.send_image(index, number, pixels, detSpec1=5000 + number, detSpec3=7 << 16 | 0x1000, **fields)
        ports.send_ends()
        run = gateway.wait_for_finished_runs(client, 1)["101"]
        gateway.stop(expected_status=3)  # No port has delivered frame 3.
    status, images = run.get_status(), read_images(run)
    assert (status.frame_count, status.is_frame_count_provisional, list_gaps(run)) == (25, False, [(3, 3)])
    assert status.incomplete_frame_count == 4
    assert status.is_drained and "Incomplete frames" in [finding.title for finding in status.findings]
    assert "4 frames lack 772 rows, which are masked: 0, 6, 9-10" in status.finish_reason
    assert (run.info.expected_frame_count, run.metadata["source"]) == (25, "sls")
    assert has_raw_pixels(parse_start(run.attachments[START_ATTACHMENT]))
    assert (run.image_format.shape, run.metadata["user_data"]) == ((2, 512, 1024), {"sample": "lyso"})
    lost_rows = {0: range(256), 6: range(512, 768), 9: range(264, 268), 10: range(768, 1024)}
    assert sorted(images) == [number for number in range(25) if number != 3]
    for number, (pixels, metadata) in images.items():
        expected_pixels, rows = create_image(ports, 101 + number), lost_rows.get(number, range(0))
        expected_pixels.reshape(-1, 1024)[rows.start : rows.stop] = 0xFFFF
        assert np.array_equal(pixels, expected_pixels)
        assert metadata == {
            "detector_frame_number": 101 + number,
            "bunch_id": 5101 + number,
            "timestamp": 10 * (101 + number),
            "daq_info": 7 << 16 | 0x1000,
            "event_code": 7,
            "gain_mode": "forceswitchg1",
            "missing_row_count": len(rows),
            "exposure_check": "bunch_id" if number else "none",  # One bunch id does not show that the ids change.
            **({} if number else {"timestamp_offsets": [None, 0, 0, 0]}),
            **({"incomplete_ports": [rows.start // 256]} if rows else {}),
        }
    assert sum(event["frame_count"] for event in gateway.list_events("incomplete_frames")) == 4


def test_calibration_converts_and_follows_its_file_and_darks_stay_raw(start_gateway, client, tmp_path):
    write_calibration(path := tmp_path / "detector.calibration", 100)
    with ScriptedPorts((1, 2), 256) as ports:
        gateway = start_gateway(ports, *LONG_TIMEOUT, "--calibration", path, "--metadata", "photon_energy_kev=10")
        ports.send_acquisition(range(1, 4), omitted={(1, 2)})
        gateway.wait_for_events("run_finished")
        first_payload = path.read_bytes()
        write_calibration(path, 200)
        gateway.wait_for_events("file_loaded")
        ports.send_acquisition(range(4, 6), armed_count=2)
        ports.send_acquisition(range(6, 8), addJsonHeader={"store_only": "true"})
        ports.send_acquisition(range(18, 20), detSpec3=1)  # The calibration is not for high gain.
        runs = gateway.wait_for_finished_runs(client, 4)
        gateway.stop(expected_status=3)  # The numbers 8 to 17 may be lost frames.
    for first_number, pedestal, payload in ((1, 100, first_payload), (4, 200, path.read_bytes())):
        run = runs[str(first_number)]
        assert run.attachments[CALIBRATION_ATTACHMENT] == payload
        images = read_images(run)
        assert len(images) == run.get_status().frame_count
        for number, (pixels, _) in images.items():
            counts = create_image(ports, first_number + number).astype(int) - pedestal - np.arange(512)[:, None]
            if first_number + number == 2:
                counts[0, 256:] = INVALID_COUNT
            assert np.array_equal(pixels, counts)
    for first_number in (6, 18):
        assert np.array_equal(read_images(runs[str(first_number)])[0][0], create_image(ports, first_number))
    assert (runs["6"].processor, runs["18"].processor) == (None, gateway.prefix)
    assert [runs[name].metadata.get("skipped_frame_numbers") for name in ("1", "6", "18")] == [None, None, [8, 17]]
    assert "10 frames (frameNumber 8-17)" in str(runs["18"].get_status().findings)
    assert "high gain" in runs["18"].metadata["conversion_error"]
    assert len(gateway.list_events("not_converted")) == 1


def test_scan_stores_its_calibration_once_and_again_after_a_deletion(start_gateway, client, tmp_path):
    write_calibration(path := tmp_path / "detector.calibration", 321)
    with ScriptedPorts((1, 1), 512) as ports:
        gateway = start_gateway(ports, *LONG_TIMEOUT, "--calibration", path, "--metadata", "photon_energy_kev=10")
        for number in (1, 2, 3):
            ports.send_acquisition([number], armed_count=1)
        name = gateway.wait_for_events("calibration_stored")[0]["run"]
        client.get_run(name).delete(force=True)
        ports.send_acquisition([4], armed_count=1)
        gateway.wait_for_events("calibration_stored", 2)
        ports.send_acquisition([5], armed_count=1)
        ports.send_acquisition([6], armed_count=1000)
        runs = gateway.wait_for_finished_runs(client, 6)
    assert [CALIBRATION_ATTACHMENT in runs[number].attachments for number in "12356"] == [True] * 3 + [False, True]
    holder = client.get_run(runs["5"].metadata["calibration_run"])
    assert (holder.attachments[CALIBRATION_ATTACHMENT], holder.get_status().health) == (path.read_bytes(), "ok")
    with pytest.raises(InvalidRequestError, match="cannot change its frames"):
        runs["5"].reprocess(f"{gateway.prefix}-again", "processor", metadata={"photon_energy_kev": 20})


def test_export_of_a_short_run_has_its_calibration(start_gateway, client, shared_cluster, tmp_path):
    write_calibration(path := tmp_path / "detector.calibration", 322)
    with ScriptedPorts((1, 1), 512) as ports:
        gateway = start_gateway(ports, *LONG_TIMEOUT, "--calibration", path, "--metadata", "photon_energy_kev=10")
        for number in (1, 2, 3):
            ports.send_acquisition([number], armed_count=1)
        gateway.wait_for_events("calibration_stored")
        ports.send_acquisition([4], armed_count=1)
        run = gateway.wait_for_finished_runs(client, 4)["4"]
    run_cli("export", "frames", run.name, tmp_path / "export", cluster=shared_cluster)
    exported_paths = list(tmp_path.glob(f"export/**/{CALIBRATION_ATTACHMENT}"))
    assert exported_paths, f"the export names {run.metadata['calibration_run']}, but has no {CALIBRATION_ATTACHMENT}"
    assert exported_paths[0].read_bytes() == path.read_bytes()
    run_cli("run", "import", tmp_path / "export", "--name", f"{run.name}-imported", cluster=shared_cluster)
    assert client.get_run(f"{run.name}-imported").attachments[CALIBRATION_ATTACHMENT] == path.read_bytes()
    holder = client.get_run(run.metadata["calibration_run"])
    with pytest.raises(PreconditionError, match="it holds the calibration of run"):
        holder.delete()


def test_frames_after_a_change_of_the_readout_mode_are_stored(start_gateway, client, tmp_path):
    write_calibration(path := tmp_path / "detector.calibration", 100)
    high_gain, other_cell = 1, 5 << 8
    daq_infos = [(0, 0), (high_gain, high_gain), (0, 0), (0, other_cell), (0, 0), (other_cell, other_cell), (0, 0)]
    with ScriptedPorts((1, 2), 256) as ports:
        gateway = start_gateway(ports, *LONG_TIMEOUT, "--calibration", path, "--metadata", "photon_energy_kev=10")
        for number, port_infos in enumerate(daq_infos, 1):
            for index, daq_info in enumerate(port_infos):
                ports.send_image(index, number, origin=1, armed_count=7, detSpec3=daq_info)
        ports.send_ends()
        runs = gateway.wait_for_finished_runs(client, 2)
        gateway.stop()
    run, raw_run = runs["1"], runs["1-unconverted"]
    images, raw_images = read_images(run), read_images(raw_run)
    assert (sorted(images), sorted(raw_images)) == ([0, 2, 3, 4, 6], [1, 3, 5])
    for number, (pixels, _) in images.items():
        counts = create_image(ports, number + 1).astype(int) - 100 - np.arange(512)[:, None]
        if number == 3:
            counts[0, 256:] = INVALID_COUNT
        assert np.array_equal(pixels, counts)
    for number, (pixels, metadata) in raw_images.items():
        raw_pixels = create_image(ports, number + 1)
        if number == 3:
            raw_pixels[0, :256] = 0xFFFF
        assert np.array_equal(pixels, raw_pixels) and metadata["daq_info"] == daq_infos[number][1]
    status, raw_status = run.get_status(), raw_run.get_status()
    assert (status.frame_count, raw_status.frame_count, raw_status.is_frame_count_provisional) == (7, 6, False)
    assert (status.incomplete_frame_count, raw_status.incomplete_frame_count) == (1, 1)
    assert {gap.reason for gap in status.gaps} == {UNCONVERTED_GAP_REASON} and status.health != "ok"
    assert {gap.reason for gap in raw_status.gaps} == {CONVERTED_GAP_REASON}
    assert raw_run.processor is None and has_raw_pixels(parse_start(raw_run.attachments[START_ATTACHMENT]))
    assert raw_run.metadata["unconverted_part_of"] == run.metadata["series_unique_id"]
    assert "the frame was taken with" in raw_run.metadata["conversion_error"]
    assert not gateway.list_events("rejected_message") + gateway.list_events("late_pieces")


@pytest.mark.usefixtures("unlimited_lookup")
def test_restart_resumes_the_converted_run_and_keeps_storing_unconverted_frames(start_gateway, client, tmp_path):
    write_calibration(path := tmp_path / "detector.calibration", 100)
    options = (*LONG_TIMEOUT, "--calibration", path, "--metadata", "photon_energy_kev=10")
    with ScriptedPorts((1, 1), 512) as ports:
        gateway = start_gateway(ports, *options)
        ports.send_image(0, 500, origin=500)
        ports.send_image(0, 501, origin=500, detSpec3=1)
        wait_until(lambda: [run.get_status().saved_frame_count for run in gateway.list_runs(client)] == [1, 1])
        gateway.stop()
        successor = start_gateway(ports, *options, prefix=gateway.prefix)
        ports.send_image(0, 502, origin=500)
        ports.send_image(0, 503, origin=500, detSpec3=1)
        ports.send_ends()
        wait_until(lambda: sum(run.get_status().saved_frame_count for run in successor.list_runs(client)) == 4)
        successor.stop()
    saved_numbers = [sorted(read_images(run)) for run in successor.list_runs(client)]
    assert sorted(saved_numbers) == [[0, 2], [1], [3]]


def test_invalid_messages_cost_no_other_frame(start_gateway, client):
    with ScriptedPorts((1, 1), 512) as ports:
        gateway, pixels = start_gateway(ports, *LONG_TIMEOUT), create_pixels(0, 1, 512)
        header = encode_header(ports.layout, 0, 99, origin=1)
        invalid_messages = [
            [b"{not json", pixels],
            [header, pixels[:100]],
            [header],
            [pixels],
            [encode_header(ports.layout, 0, 99, origin=1, detType=1), pixels],
        ]
        for number, message in enumerate(invalid_messages, 1):
            ports.send_image(0, number, origin=1)
            ports.sockets[0].send_multipart(message)
            if message[-1] is header:  # The next part shows that the pixels are absent.
                ports.sockets[0].send(b'{"htype":"series_end"}')
        ports.send_image(0, 6, origin=1)
        ports.send_ends()
        run = gateway.wait_for_finished_runs(client, 1)["1"]
        gateway.stop()
    images = read_images(run)
    assert sorted(images) == list(range(6))
    assert all(np.array_equal(images[number][0], create_image(ports, number + 1)) for number in images)
    rejections = gateway.list_events("rejected_message")
    assert sum(event["message_count"] for event in rejections) == 6
    assert rejections[-1]["error"] == "detType is 1 (EIGER), expected 3 (JUNGFRAU)"


def test_header_with_an_outlying_number_costs_only_its_piece(start_gateway, client):
    with ScriptedPorts((1, 2), 256) as ports:
        gateway = start_gateway(ports, *LONG_TIMEOUT)
        for number in range(1, 9):
            ports.send_image(0, number, origin=1)
            ports.send_image(1, 9000 if number == 4 else number, origin=1)
        ports.send_ends()
        runs = gateway.wait_for_finished_runs(client, 1)
        gateway.stop()
    run, side_run = runs["1"], client.get_run(f"{gateway.prefix}-9000-side")
    assert (side_run.processor, side_run.metadata["source"], side_run.get_status().frame_count) == (None, "sls-side", 1)
    pixels, metadata = read_images(side_run)[0]
    assert np.array_equal(pixels[0, 256:], create_pixels(1, 9000, 256)) and (pixels[0, :256] == 0xFFFF).all()
    assert (metadata["detector_frame_number"], metadata["port_index"]) == (9000, 1)
    assert "does not fit" in metadata["side_reason"] and metadata["rx_jsonpara"] == {"sample": "lyso"}
    images = read_images(run)
    assert [metadata["missing_row_count"] for _, metadata in images.values()] == [0, 0, 0, 256, 0, 0, 0, 0]
    assert run.get_status().frame_count == 8 and np.array_equal(images[4][0], create_image(ports, 5))
    (rejection,) = gateway.list_events("rejected_message")
    assert "frameNumber 9000" in rejection["error"] and rejection["endpoint"] == ports.endpoints[1]


def test_dead_port_is_masked_and_its_run_is_declared(start_gateway, client):
    with ScriptedPorts((1, 2), 512) as ports:
        gateway = start_gateway(ports)
        ports.send_acquisition(range(1, 13), port_indexes=[0])
        run = gateway.wait_for_finished_runs(client, 1)["1"]
    assert (run.get_status().frame_count, run.get_status().is_frame_count_provisional) == (12, False)
    assert "Incomplete frames" in [finding.title for finding in run.get_status().findings]
    images = read_images(run)
    assert len(images) == 12
    for number, (pixels, metadata) in images.items():
        assert np.array_equal(pixels[0], create_pixels(0, number + 1, 512)) and (pixels[1] == 0xFFFF).all()
        assert metadata["incomplete_ports"] == [1]


@pytest.mark.parametrize(("first_number", "is_resumed"), [(500, True), (1, False)])
@pytest.mark.usefixtures("unlimited_lookup")
def test_restart_resumes_a_run_only_if_its_numbering_identifies_it(start_gateway, client, first_number, is_resumed):
    with ScriptedPorts((1, 2), 256) as ports:
        gateway, numbers = start_gateway(ports, *LONG_TIMEOUT), range(first_number, first_number + 12)
        ports.send_frames(numbers[:4], origin=first_number, armed_count=12)
        gateway.wait_for_events("run_created")
        wait_until(lambda: gateway.list_runs(client)[0].get_status().saved_frame_count == 4)
        gateway.kill()
        successor = start_gateway(ports, *LONG_TIMEOUT, prefix=gateway.prefix)
        ports.send_frames(numbers[7:], origin=first_number, armed_count=12)
        ports.send_ends()
        successor.wait_for_events("run_finished", 1 if is_resumed else 2)
    runs = successor.list_runs(client)
    assert [list_gaps(run) for run in runs] == ([[(4, 6)]] if is_resumed else [[(4, 11)], [(0, 6)]])
    assert [run.get_status().frame_count for run in runs] == [12] * len(runs)
    assert np.array_equal(read_images(runs[-1])[7][0], create_image(ports, first_number + 7))


@pytest.mark.parametrize("is_killed", [False, True])
def test_status_counts_the_incomplete_frames_of_a_gateway_and_its_successor(
    start_gateway, client, monkeypatch, is_killed
):
    """The count does not depend on a periodic report, and each gateway saves one incomplete frame."""
    monkeypatch.setattr("tests.support.gateway.WEDGELINE_COMMAND", [sys.executable, "-c", SINGLE_REPORT_PROGRAM])
    with ScriptedPorts((1, 2), 256) as ports:
        gateway = start_gateway(ports, *LONG_TIMEOUT)
        ports.send_frames([500], origin=500)
        (run,) = wait_until(lambda: gateway.list_runs(client))
        wait_until(lambda: run.get_status().saved_frame_count == 1)
        successor = start_gateway(ports, *LONG_TIMEOUT, prefix=gateway.prefix)
        ports.send_frames(range(501, 505), omitted={(1, 502)}, origin=500)
        wait_until(lambda: run.get_status().saved_frame_count == 5)
        wait_until(lambda: run.get_status().incomplete_frame_count == 1)
        gateway.kill() if is_killed else gateway.stop()
        ports.send_frames(range(505, 508), omitted={(1, 505)}, origin=500)
        ports.send_ends()
        successor.wait_for_events("run_finished")
    assert [metadata["missing_row_count"] for _, metadata in read_images(run).values()] == [0, 0, 256, 0, 0, 256, 0, 0]
    assert run.get_status().incomplete_frame_count == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only the registry can store the count")
def test_status_counts_an_incomplete_frame_that_a_killed_gateway_had_not_reported(start_gateway, client, monkeypatch):
    with ScriptedPorts((1, 2), 256) as ports:
        with monkeypatch.context() as patch:  # No report arrives, as in an outage of the registry.
            patch.setattr("tests.support.gateway.WEDGELINE_COMMAND", [sys.executable, "-c", UNREPORTED_COUNT_PROGRAM])
            gateway = start_gateway(ports, *LONG_TIMEOUT)
        ports.send_frames(range(500, 504), omitted={(1, 501)}, origin=500)
        (run,) = wait_until(lambda: gateway.list_runs(client))
        wait_until(lambda: run.get_status().saved_frame_count == 4)
        gateway.kill()
        successor = start_gateway(ports, *LONG_TIMEOUT, prefix=gateway.prefix)
        ports.send_frames([504], origin=500)
        ports.send_ends()
        successor.wait_for_events("run_finished")
    assert run.get_status().incomplete_frame_count == 1


def test_joined_host_gets_the_calibration_and_assembles_its_share(start_gateway, client, tmp_path):
    write_calibration(path := tmp_path / "detector.calibration", 100, module_count=2)
    address = f"127.0.0.1:{allocate_port()}"
    with ScriptedPorts((2, 1), 512) as ports:
        options = ("--listen", address, "--calibration", path, *LONG_TIMEOUT)
        leader = start_gateway(ports, *options, endpoints=ports.endpoints[:1])
        host = start_gateway(ports, "--join", address, endpoints=ports.endpoints[1:])
        ports.send_acquisition(range(1, 31), addJsonHeader={"photon_energy_kev": "10"})
        run = leader.wait_for_finished_runs(client, 1)["1"]
        for pid in host.list_reader_pids():
            os.kill(pid, signal.SIGKILL)
        leader.wait_for_events("reader_lost")
        ports.wait_for_subscriptions(ports.endpoints[1:])
        ports.send_acquisition(range(31, 61), addJsonHeader={"photon_energy_kev": "10"})
        later_run = leader.wait_for_finished_runs(client, 2)["31"]
        leader.stop()
    # Both gateways share the memory of one host.
    assert leader.list_events("stopped")[0]["gateway_buffer_capacity_bytes"] == DEFAULT_BUFFER_BYTES
    for first_number, images in ((1, read_images(run)), (31, read_images(later_run))):
        assert len(images) == 30
        for number, (pixels, _) in images.items():
            counts = create_image(ports, first_number + number).astype(int) - 100 - np.arange(512)[:, None]
            assert np.array_equal(pixels, counts)


def test_recorded_streams_of_the_real_receiver(start_gateway, client):
    messages = [message for message in read_recorded_messages() if message["acquisition"] != "synchronizer"]
    expected_counts = {}  # This maps each frame number to its lost rows.
    with ScriptedPorts((1, 4), 256) as ports:
        gateway = start_gateway(ports, *LONG_TIMEOUT)
        for message in messages:
            header, index = json.loads(message["parts"][0]), message["socket_index"]
            parts = [message["parts"][0].encode()]
            if header["data"]:
                parts.append(pixels := create_pixels(index, header["frameNumber"], 256))
                pixels[4 * header["packetNumber"] :] = 0xFFFF
                number = header["frameNumber"]
                expected_counts[number] = expected_counts.get(number, 1024) - 4 * header["packetNumber"]
            ports.sockets[index].send_multipart(parts)
        runs = gateway.wait_for_finished_runs(client, 4)
    frame_counts = {name: (run.get_status().frame_count, run.info.expected_frame_count) for name, run in runs.items()}
    assert frame_counts == {"1": (20, 20), "21": (20, 20), "41": (12, 12), "53": (100, 100)}
    images = [image for run in runs.values() for image in read_images(run).values()]
    assert {
        metadata["detector_frame_number"]: metadata["missing_row_count"] for _, metadata in images
    } == expected_counts
    assert all((pixels == 0xFFFF).sum() == 1024 * metadata["missing_row_count"] for pixels, metadata in images)


@pytest.mark.parametrize(
    ("arguments", "error"),
    [
        (["tcp://127.0.0.1:1", "--calibration", "file"], "need --protocol sls"),
        (["--protocol", "sls", "tcp://127.0.0.1:1", "tcp://localhost:1"], "is listed twice"),
        (["--protocol", "sls", "tcp://127.0.0.1:1", "--calibration", __file__], "is not a file that"),
        (["--protocol", "sls", "tcp://127.0.0.1:1", "--geometry", "absent.geom"], "cannot read absent.geom"),
    ],
)
def test_invalid_options_are_refused_at_the_start(shared_cluster, arguments, error):
    result = run_cli("gateway", *arguments, "--processor", "p", cluster=shared_cluster, expected_status=None)
    assert result.returncode and error in result.stderr


@pytest.mark.parametrize("is_converted", [False, True])
def test_export_and_preview_read_the_stored_frames(start_gateway, client, shared_cluster, tmp_path, is_converted):
    write_calibration(path := tmp_path / "detector.calibration", 100, module_count=2)
    geometry_path = JungfrauModel(JungfrauSettings(module_count=2)).write_geometry_file(tmp_path)
    with ScriptedPorts((1, 2), 512) as ports:
        options = ("--geometry", geometry_path, *(["--calibration", path] if is_converted else []), *LONG_TIMEOUT)
        gateway = start_gateway(ports, *options)
        ports.send_acquisition(range(1, 4), omitted={(1, 2)}, addJsonHeader={"photon_energy_kev": "10"})
        run = gateway.wait_for_finished_runs(client, 1)["1"]
    assert run.image_format.geometry.wavelength == pytest.approx(1.23984, rel=1e-5)
    run_cli("export", "frames", run.name, tmp_path / "export", cluster=shared_cluster)
    (master_path,) = tmp_path.glob("export/**/*_master.h5")
    with h5py.File(master_path) as file:
        assert np.array_equal(file["/entry/data/data"][()], [pixels for pixels, _ in read_images(run).values()])
        assert file["/entry/metadata/missing_row_count"][()].tolist() == [0, 512, 0]
        assert sum(name.startswith("module") for name in file["/entry/instrument/detector"]) == 16
    assert PreviewService(client, 60).get_preview(run.name).latest.image_id is not None


def format_chip_geometry(chip_count):
    """Return a geometry file for the first `chip_count` chips. Its panels omit the edge pixels of each chip."""
    lines = ["photon_energy = 10000", "clen = 0.1", "res = 13333.3", "fs = x", "ss = y"]
    for index in range(chip_count):
        row, column = divmod(index, 4)
        entries = {"min_ss": 256 * row + 1, "max_ss": 256 * row + 254, "corner_y": 258 * row}
        entries |= {"min_fs": 256 * column + 1, "max_fs": 256 * column + 254, "corner_x": 258 * column}
        lines += [f"chip{index}/{key} = {value}" for key, value in entries.items()]
    return "\n".join(lines)


def test_geometry_that_lacks_chips_is_not_used_and_status_warns(start_gateway, client, tmp_path):
    (path := tmp_path / "detector.geom").write_text(format_chip_geometry(16))
    with ScriptedPorts((1, 2), 512) as ports:
        gateway = start_gateway(ports, "--geometry", path, *LONG_TIMEOUT)
        ports.send_acquisition([1], armed_count=1)
        for number, chip_count, event in ((2, 8, "file_loaded"), (3, 11, "file_unusable")):
            gateway.wait_for_events("run_created", number - 1)
            path.with_suffix(".new").write_text(format_chip_geometry(chip_count))
            path.with_suffix(".new").rename(path)
            gateway.wait_for_events(event)
            ports.send_acquisition([number], armed_count=1)
            gateway.wait_for_events("wrong_geometry", number - 1)
        runs = gateway.wait_for_finished_runs(client, 3)
    assert len(runs["1"].image_format.geometry.modules) == 16 and "geometry_error" not in runs["1"].metadata
    for name, error in (("2", "no panel for 8 of the 16 chips"), ("3", "no panel for 5 of the 16 chips")):
        assert runs[name].image_format.geometry is None and len(read_images(runs[name])) == 1
        (finding,) = [finding for finding in runs[name].get_status().findings if finding.title == "No geometry"]
        assert (
            finding.health == "warning" and error in finding.detail and error in runs[name].metadata["geometry_error"]
        )
    corrected_run = runs["2"].reprocess(f"{gateway.prefix}-corrected", geometry=runs["1"].image_format.geometry)
    assert "No geometry" not in [finding.title for finding in corrected_run.get_status().findings]


@pytest.mark.parametrize(("chip_count", "error"), [(3, "5 of the 8 chips"), (8, "8 of the 16 chips")])
def test_geometry_that_lacks_chips_is_refused_at_the_start(shared_cluster, tmp_path, chip_count, error):
    write_calibration(calibration_path := tmp_path / "detector.calibration", 100, module_count=2)
    (path := tmp_path / "detector.geom").write_text(format_chip_geometry(chip_count))
    with ScriptedPorts((1, 2), 512) as ports:
        arguments = ("--protocol", "sls", *ports.endpoints, "--calibration", calibration_path, "--geometry", path)
        result = run_cli("gateway", *arguments, "--processor", "p", cluster=shared_cluster, expected_status=None)
    assert result.returncode and f"no panel for {error}" in result.stderr


def test_import_counts_the_incomplete_frames(start_gateway, client, shared_cluster, tmp_path):
    with ScriptedPorts((1, 2), 256) as ports:
        gateway = start_gateway(ports, *LONG_TIMEOUT)
        ports.send_acquisition(range(1, 6), omitted={(1, 2), (0, 4)})
        run = gateway.wait_for_finished_runs(client, 1)["1"]
    run_cli("export", "frames", run.name, tmp_path / "export", cluster=shared_cluster)
    run_cli("run", "import", tmp_path / "export", "--name", f"{run.name}-imported", cluster=shared_cluster)
    assert client.get_run(f"{run.name}-imported").get_status().incomplete_frame_count == 2


def test_stop_during_an_acquisition_saves_what_has_arrived(start_gateway, client):
    with ScriptedPorts((1, 2), 256) as ports:
        gateway = start_gateway(ports, *LONG_TIMEOUT)
        ports.send_frames(range(7, 12), origin=7)
        gateway.wait_for_events("run_created")
        pids = gateway.list_reader_pids()
        wait_until(lambda: gateway.list_runs(client)[0].get_status().saved_frame_count == 5)
        gateway.stop()
    status = gateway.list_runs(client)[0].get_status()
    assert (status.saved_frame_count, status.is_finished, len(pids)) == (5, False, 3)
    assert not gateway.list_events("reader_lost") + gateway.list_events("assembler_lost")
    wait_until(lambda: not any(map(is_running, pids)))


def test_runs_of_a_scan_are_named_and_listed_in_the_order_of_their_acquisitions(start_gateway, client):
    """No acquisition can start before the second port delivers it, and all of those arrive at once."""
    with ScriptedPorts((1, 2), 256) as ports:
        gateway = start_gateway(ports, *LONG_TIMEOUT)
        for port_index, bunch_id in itertools.product(range(2), range(100, 116)):
            ports.send_acquisition([1], [port_index], detSpec1=bunch_id)
        names = list(gateway.wait_for_finished_runs(client, 16))
        gateway.stop()
    assert names == ["1", *(f"1.{number}" for number in range(2, 17))]
    runs = gateway.list_runs(client)
    assert [read_images(run)[0][1]["bunch_id"] for run in runs] == list(range(100, 116))
    assert [run.metadata["acquisition_index"] for run in runs] == list(range(16))
    assert all(datetime.fromisoformat(run.metadata["acquisition_time"]).tzinfo for run in runs)


def test_frames_that_no_port_delivers_are_logged_and_keep_a_warning_although_excluded(start_gateway, client):
    with ScriptedPorts((1, 1), 512) as ports:
        gateway = start_gateway(ports, *LONG_TIMEOUT, "--exclude-gaps")
        ports.send_acquisition([1, 2, 6, 7])
        run = gateway.wait_for_finished_runs(client, 1)["1"]
        gateway.stop(expected_status=3)
    logged_ranges = [event["frames"] for event in gateway.list_events("lost_frames")]
    assert [number for text in logged_ranges for number in parse_frame_numbers("", text)] == [2, 3, 4]
    assert gateway.list_events("stopped")[0]["gateway_dropped_frames_total"] == 3
    assert run.get_status().gateway_lost_frame_count == 3


def test_padded_pieces_cost_only_their_rows(start_gateway, client, tmp_path):
    """slsReceiver sends them with zeros for the detector's fields. The calibration is for storage cell 15."""
    write_calibration(path := tmp_path / "detector.calibration", 100, readout_mode=ReadoutMode(storage_cell=15))
    padding, padded_pieces = np.full((256, 1024), 0xFFFF, "<u2"), {(0, 3), (1, 10), (1, 11)}
    with ScriptedPorts((1, 2), 256) as ports:
        gateway = start_gateway(ports, *LONG_TIMEOUT, "--calibration", path, "--metadata", "photon_energy_kev=10")
        for number, index in itertools.product(range(1, 31), range(2)):
            if (index, number) in padded_pieces:
                ports.send_image(index, number, padding, origin=1, packetNumber=0, timestamp=0)
            else:
                ports.send_image(index, number, origin=1, detSpec3=1 << 16 | 15 << 8)
        ports.send_ends()
        gateway.wait_for_events("run_finished")
        gateway.stop()
    (run,) = gateway.list_runs(client)
    entries = [metadata for _, metadata in read_images(run).values()]
    assert [(each["event_code"], each["timestamp"]) for each in entries] == [(1, 10 * n) for n in range(1, 31)]
    masked_pieces = {(i, each["detector_frame_number"]) for each in entries for i in each.get("incomplete_ports", ())}
    assert masked_pieces == padded_pieces


@pytest.mark.parametrize(
    ("parameters", "other_energy"),
    [({"photon_energy_kev": "20"}, 20), ({}, None), ({"photon_energy_kev": "10", "store_only": "true"}, None)],
)
def test_frames_after_a_change_of_the_parameters_stay_raw(start_gateway, client, tmp_path, parameters, other_energy):
    write_calibration(path := tmp_path / "detector.calibration", 100)
    with ScriptedPorts((1, 1), 512) as ports:
        gateway = start_gateway(ports, *LONG_TIMEOUT, "--calibration", path)
        for number, entries in enumerate([{"photon_energy_kev": "10"}, {"photon_energy_kev": "10.0"}, parameters], 1):
            ports.send_image(0, number, origin=1, addJsonHeader=entries)
        ports.send_ends()
        gateway.wait_for_events("run_finished")
        gateway.stop()
    images, raw_images = map(read_images, gateway.list_runs(client))
    assert (sorted(images), sorted(raw_images)) == ([0, 1], [2])
    pixels, metadata = raw_images[2]
    assert np.array_equal(pixels, create_image(ports, 3)) and metadata.get("other_photon_energy_kev") == other_energy


def test_acquisition_that_waits_for_a_port_keeps_the_files_of_its_first_piece(start_gateway, client, tmp_path):
    write_calibration(path := tmp_path / "detector.calibration", 100)
    first_payload = path.read_bytes()
    with ScriptedPorts((1, 2), 256) as ports:
        gateway = start_gateway(ports, *LONG_TIMEOUT, "--calibration", path, "--metadata", "photon_energy_kev=10")
        ports.send_acquisition([1, 2], [0])
        ports.sockets[0].send(b"{not json")  # Its rejection shows that the leader has had the images.
        gateway.wait_for_events("rejected_message")
        write_calibration(path, 200)
        gateway.wait_for_events("file_loaded")
        ports.send_acquisition([1, 2], [1])
        run = gateway.wait_for_finished_runs(client, 1)["1"]
    assert run.attachments[CALIBRATION_ATTACHMENT] == first_payload


def test_sigterm_to_every_process_saves_the_acquisitions_that_wait_for_a_port(start_gateway, client):
    with ScriptedPorts((1, 2), 256) as ports:
        gateway = start_gateway(ports, "--reorder-timeout", "3s")
        commands = {pid: Path(f"/proc/{pid}/cmdline").read_text() for pid in gateway.list_reader_pids()}
        (assembler_pid,) = [pid for pid, command in commands.items() if "sls.assembler" in command]
        os.kill(assembler_pid, signal.SIGTERM)
        time.sleep(1)  # The assembler's timeout then expires before that of the acquisitions.
        for number in (1, 3, 5):
            ports.send_acquisition([number, number + 1], [0])
        ports.sockets[0].send(b"{not json")
        gateway.wait_for_events("rejected_message")
        for pid in commands.keys() - {assembler_pid}:
            os.kill(pid, signal.SIGTERM)
        gateway.stop()
    assert [run.get_status().saved_frame_count for run in gateway.list_runs(client)] == [2, 2, 2]


def test_missed_trigger_pauses_the_run_and_keeps_every_piece(start_gateway, client, tmp_path):
    write_calibration(path := tmp_path / "detector.calibration", 100, module_count=2)
    with ScriptedPorts((1, 2), 512) as ports:
        gateway = start_gateway(ports, *LONG_TIMEOUT, "--calibration", path, "--metadata", "photon_energy_kev=10")
        for number in range(11, 19):
            for index in range(2):
                timestamp = 1000 * (number + (index == 1 and number >= 15))
                ports.send_image(index, number, origin=11, timestamp=timestamp)
            wait_until(
                lambda n=number: any(r.get_status().saved_frame_count > n - 11 for r in gateway.list_runs(client))
            )
        ports.send_ends()
        gateway.stop()
    run, side_run = gateway.list_runs(client)
    assert "the timestamps of the ports 1 disagree" in run.get_status().pause_reason
    entries = [metadata for _, metadata in read_images(run).values()]
    assert [each.get("incomplete_ports") for each in entries] == [None] * 4 + [[1]] + [None] * 3
    assert [each.get("other_exposure_ports") for each in entries] == [None] * 5 + [[1]] * 3
    ((pixels, metadata),) = read_images(side_run).values()
    assert np.array_equal(pixels[1], create_pixels(1, 15, 512).astype(int) - 100 - np.arange(512)[:, None])
    assert metadata["detector_frame_number"] == 15 and side_run.attachments[CALIBRATION_ATTACHMENT] == path.read_bytes()


def test_scan_with_equal_headers_pauses_its_runs_including_the_finished_first_one(start_gateway, client):
    with ScriptedPorts((1, 2), 256) as ports:
        gateway = start_gateway(ports, *LONG_TIMEOUT)
        ports.send_acquisition([1, 2])
        assert not gateway.wait_for_finished_runs(client, 1)["1"].get_status().is_paused
        ports.send_acquisition([1, 2])
        ports.send_acquisition([1, 2], addJsonHeader={"point": "3"})
        runs = gateway.wait_for_finished_runs(client, 3)
        gateway.stop()
    assert [run.get_status().pause_reason for run in runs.values()] == [REPEAT_REASON, REPEAT_REASON, None]
    assert runs["1.2"].reprocess(f"{gateway.prefix}-again").get_status().pause_reason == REPEAT_REASON
    assert runs["1.2"].metadata["initial_pause_reason"] == REPEAT_REASON and runs["1.2"].processor == gateway.prefix


@pytest.mark.parametrize("is_paused_by_user", [False, True])
def test_lost_first_frame_of_a_module_pauses_the_run_until_its_end(start_gateway, client, is_paused_by_user):
    with ScriptedPorts((1, 2), 512) as ports:
        gateway = start_gateway(ports, *LONG_TIMEOUT)
        for index, origin in enumerate((11, 12)):
            ports.send_frames(range(origin, 15), [index], origin=origin, armed_count=4, timestamp=0)
        (run,) = wait_until(lambda: gateway.list_runs(client))
        wait_until(lambda: run.get_status().saved_frame_count == 4)
        assert "the ports 1 have started at another frameNumber" in wait_until(lambda: run.get_status().pause_reason)
        if is_paused_by_user:
            run.pause()
        ports.send_ends()
        gateway.wait_for_events("run_finished")
    assert (run.get_status().is_paused, run.get_status().pause_reason) == (is_paused_by_user, None)


def test_frames_of_another_exposure_time_are_not_converted_or_mixed_as_darks(
    start_gateway, client, shared_cluster, tmp_path
):
    write_calibration(path := tmp_path / "detector.calibration", 100, exposure_length=100)
    with ScriptedPorts((1, 1), 512) as ports:
        gateway = start_gateway(ports, *LONG_TIMEOUT, "--calibration", path, "--metadata", "photon_energy_kev=10")
        for number, length in enumerate((101, 1000, 2000), 1):
            ports.send_acquisition([number], expLength=length)
        runs = gateway.wait_for_finished_runs(client, 3)
    assert [run.image_format.dtype for run in runs.values()] == ["int16", "uint16", "uint16"]
    assert "exposure time of 100 us" in runs["2"].metadata["conversion_error"]
    create_planes(GAINS[:3], (512, 1024)).tofile(gain_path := tmp_path / "gains.bin")
    arguments = runs["2"].name, runs["3"].name, "--gains", gain_path, "--output", tmp_path / "new.calibration"
    result = run_cli("calibrate", "jungfrau", *arguments, cluster=shared_cluster, expected_status=None)
    assert result.returncode and "exposure time of 200 us" in result.stderr


def test_calibration_run_is_created_again_for_the_first_run_after_its_deletion(start_gateway, client, tmp_path):
    write_calibration(path := tmp_path / "detector.calibration", 323)
    with ScriptedPorts((1, 1), 512) as ports:
        gateway = start_gateway(ports, *LONG_TIMEOUT, "--calibration", path, "--metadata", "photon_energy_kev=10")
        for number in (1, 2, 3):
            ports.send_acquisition([number], armed_count=1)
        name = gateway.wait_for_events("calibration_stored")[0]["run"]
        client.get_run(name).delete(force=True)
        write_calibration(path, 323)
        gateway.wait_for_events("file_loaded")
        ports.send_acquisition([4], armed_count=1)
        run = gateway.wait_for_finished_runs(client, 4)["4"]
        gateway.stop()
    assert client.get_run(run.metadata["calibration_run"]).attachments[CALIBRATION_ATTACHMENT] == path.read_bytes()


@pytest.mark.usefixtures("unlimited_lookup")
def test_successor_that_overlaps_with_its_predecessor_continues_the_run(start_gateway, client, tmp_path):
    """The successor lacks a port at first, so its images differ from those that its predecessor saves."""
    write_calibration(path := tmp_path / "detector.calibration", 100)
    options = ("--calibration", path, "--metadata", "photon_energy_kev=10")
    with ScriptedPorts((1, 2), 256) as ports:
        gateway = start_gateway(ports, *LONG_TIMEOUT, *options)
        ports.send_frames(range(500, 502), origin=500)
        (run,) = wait_until(lambda: gateway.list_runs(client))
        wait_until(lambda: run.get_status().saved_frame_count == 2)
        successor = start_gateway(ports, *options, endpoints=ports.endpoints[:1], prefix=gateway.prefix)
        ports.send_frames(range(502, 505), origin=500)
        wait_until(lambda: run.get_status().saved_frame_count == 5)
        successor.wait_for_events("incomplete_frames")
        gateway.stop()
        ports.send_frames(range(505, 507), origin=500)
        ports.send_ends()
        wait_until(lambda: sum(each.get_status().saved_frame_count for each in successor.list_runs(client)) >= 7)
        wait_until(lambda: run.get_status().incomplete_frame_count >= 2)
        successor.stop()
    assert [each.name for each in successor.list_runs(client)] == [run.name] and not run.get_status().is_paused
    assert [metadata["missing_row_count"] for _, metadata in read_images(run).values()] == [0] * 5 + [256] * 2
    assert run.get_status().incomplete_frame_count == 2


def test_converted_frames_that_their_run_refuses_keep_their_format_and_calibration(start_gateway, client, tmp_path):
    write_calibration(path := tmp_path / "detector.calibration", 100)
    with ScriptedPorts((1, 1), 512) as ports:
        gateway = start_gateway(ports, *LONG_TIMEOUT, "--calibration", path, "--metadata", "photon_energy_kev=10")
        ports.send_frames(range(500, 502), origin=500)
        (run,) = wait_until(lambda: gateway.list_runs(client))
        wait_until(lambda: run.get_status().saved_frame_count == 2)
        run.finish(2, force=True)
        ports.send_frames([502], origin=500)
        ports.send_ends()
        gateway.wait_for_events("refused_images")
        gateway.stop()
    refusal_run = client.get_run(f"{run.name}-refused")
    assert (refusal_run.processor, refusal_run.image_format.dtype) == (None, "int16")
    assert refusal_run.attachments[CALIBRATION_ATTACHMENT] == path.read_bytes()


def test_large_calibration_is_stored_when_it_is_loaded_and_no_run_uploads_it(
    start_gateway, client, tmp_path, monkeypatch
):
    monkeypatch.setattr("tests.support.gateway.WEDGELINE_COMMAND", [sys.executable, "-c", LARGE_CALIBRATION_PROGRAM])
    write_calibration(path := tmp_path / "detector.calibration", 324)
    with ScriptedPorts((1, 1), 512) as ports:
        gateway = start_gateway(ports, *LONG_TIMEOUT, "--calibration", path, "--metadata", "photon_energy_kev=10")
        for count in (1, 2):
            name = gateway.wait_for_events("calibration_stored", count)[-1]["run"]
            ports.send_acquisition([count], armed_count=5000)
            run = gateway.wait_for_finished_runs(client, count)[str(count)]
            assert run.metadata["calibration_run"] == name and CALIBRATION_ATTACHMENT not in run.attachments
            assert client.get_run(name).attachments[CALIBRATION_ATTACHMENT] == path.read_bytes()
            write_calibration(path, 324 + count)


@pytest.fixture
def start_two_gateways(start_gateway, monkeypatch):
    """Each gateway waits for the other, and for the registry, without a timeout."""
    monkeypatch.setattr("tests.support.gateway.WEDGELINE_COMMAND", [sys.executable, "-c", UNLIMITED_OVERLAP_PROGRAM])

    def start_both(ports, *successor_arguments):
        (gateway := start_gateway(ports, *LONG_TIMEOUT)).wait_for_events("granted")
        ports.send_acquisition([499])
        gateway.wait_for_events("run_finished")
        successor = start_gateway(ports, *LONG_TIMEOUT, *successor_arguments, prefix=gateway.prefix)
        successor.wait_for_events("runs_listed")  # It takes each run of its first listing for an earlier one.
        return gateway, successor

    return start_both


def test_acquisition_that_begins_while_two_gateways_run_gets_one_run(start_two_gateways, client):
    """The predecessor saves all of one acquisition, part of the next one, and nothing of the last one."""
    with ScriptedPorts((1, 1), 512) as ports:
        gateway, successor = start_two_gateways(ports)
        ports.send_acquisition([500, 501])
        ports.send_frames([502, 503], origin=502)
        successor.wait_for_events("run_shared", 2)
        wait_until(lambda: client.get_run(f"{gateway.prefix}-502").get_status().saved_frame_count == 2)
        gateway.stop()
        ports.send_frames([504, 505], origin=502)
        ports.send_ends()
        ports.send_acquisition([506])
        wait_until(lambda: len(gateway.list_runs(client)) >= 4)
        successor.stop()
    statuses = [run.get_status() for run in gateway.list_runs(client)]
    assert [(each.saved_frame_count, each.frame_count, each.is_paused) for each in statuses] == [
        (count, count, False) for count in (1, 2, 4, 1)
    ]


@pytest.mark.parametrize(("first_number", "arguments"), [(1, []), (500, ["--metadata", "photon_energy_kev=10"])])
def test_successor_pauses_its_run_if_numbers_repeat_or_it_describes_the_acquisition_differently(
    start_two_gateways, client, first_number, arguments
):
    with ScriptedPorts((1, 1), 512) as ports:
        gateway, successor = start_two_gateways(ports, *arguments)
        ports.send_acquisition([first_number, first_number + 1])
        successor.wait_for_events("run_finished")
    first, second = (client.get_run(f"{gateway.prefix}-{first_number}{suffix}") for suffix in ("", ".2"))
    assert (first.get_status().pause_reason, second.get_status().saved_frame_count) == (None, 2)
    assert second.get_status().pause_reason == DUPLICATE_REASON.format(first.name)


def test_running_acquisition_that_a_successor_cannot_resume_pauses_one_of_the_two_runs(start_gateway, client):
    with ScriptedPorts((1, 1), 512) as ports:
        gateway = start_gateway(ports, *LONG_TIMEOUT)
        ports.send_frames([1, 2], origin=1)
        (run,) = wait_until(lambda: gateway.list_runs(client))
        wait_until(lambda: run.get_status().saved_frame_count == 2)
        successor = start_gateway(ports, *LONG_TIMEOUT, prefix=gateway.prefix)
        ports.send_frames([3, 4], origin=1)
        other = client.get_run(successor.wait_for_events("run_created")[0]["run"])
        wait_until(lambda: run.get_status().saved_frame_count == 4)
    reasons = run.get_status().pause_reason, other.get_status().pause_reason
    assert reasons in [(None, DUPLICATE_REASON.format(run.name)), (DUPLICATE_REASON.format(other.name), None)]


def test_repeated_acquisition_of_a_single_port_after_a_hand_over_is_not_paused(start_two_gateways, client):
    with ScriptedPorts((1, 1), 512) as ports:
        gateway, successor = start_two_gateways(ports)
        ports.send_acquisition([1, 2])
        gateway.wait_for_events("run_finished", 2)
        successor.wait_for_events("run_finished")
        gateway.stop()
        ports.send_acquisition([1, 2], pixels=create_pixels(0, 77, 512))
        successor.wait_for_events("run_finished", 2)
    runs = [client.get_run(f"{gateway.prefix}-{name}") for name in ("1", "1.2", "1.3")]
    assert [run.get_status().is_paused for run in runs] == [False, True, False]


def test_hand_over_stores_no_partial_frame_that_the_successor_has_whole(start_two_gateways, client):
    with ScriptedPorts((1, 2), 256) as ports:
        gateway, successor = start_two_gateways(ports)
        # Frame 501 is saved once port 0 is past it, which shows that the predecessor has a piece of frame 502.
        ports.send_frames(range(500, 504), origin=500, omitted={(0, 501), (1, 502), (1, 503)})
        successor.wait_for_events("run_shared")
        run = client.get_run(f"{gateway.prefix}-500")
        wait_until(lambda: run.get_status().saved_frame_count >= 2)
        gateway.stop()
        ports.send_frames([502, 503], [1], origin=500)
        ports.send_ends()
        wait_until(lambda: run.get_status().saved_frame_count == 4)
    assert [metadata["missing_row_count"] for _, metadata in read_images(run).values()] == [0, 256, 0, 0]
    (side_run,) = (each for each in gateway.list_runs(client) if each.metadata["source"] == "sls-side")
    side_numbers = sorted(metadata["detector_frame_number"] for _, metadata in read_images(side_run).values())
    assert side_numbers in ([502], [502, 503])  # The stop can precede the arrival of the last piece.


def restart_during_acquisition(start_gateway, client, ports, origin, missed_index):
    """Return the last run. The gateways get the frames 0 to 7 and 12 to 15, and module 1 misses one trigger."""

    def send_frames(indexes):
        for index, port_index in itertools.product(indexes, range(2)):
            timestamp = 1000 * (1 + index + (port_index == 1 and index >= missed_index)) + 7300 * port_index
            ports.send_image(port_index, origin + index, origin=origin, timestamp=timestamp)

    def list_main_runs():
        return [run for run in gateway.list_runs(client) if run.metadata["source"] == "sls"]

    gateway = start_gateway(ports, *LONG_TIMEOUT)
    send_frames(range(8))
    wait_until(lambda: [run.get_status().saved_frame_count for run in list_main_runs()] == [8])
    gateway.stop()
    start_gateway(ports, *LONG_TIMEOUT, prefix=gateway.prefix)
    send_frames(range(12, 16))
    wait_until(lambda: sum(run.get_status().saved_frame_count for run in list_main_runs()) == 12)
    return list_main_runs()[-1]


@pytest.mark.parametrize(("origin", "missed_index", "shifted_count"), [(1, 4, 4), (500, 4, 4), (1, 10, 3), (1, 99, 0)])
@pytest.mark.usefixtures("unlimited_lookup")
def test_rest_of_an_acquisition_with_a_missed_trigger_is_paused_after_a_restart(
    start_gateway, client, origin, missed_index, shifted_count
):
    """If the trigger is missed during the restart, the first piece that disagrees goes to a side run."""
    with ScriptedPorts((1, 2), 512) as ports:
        run = restart_during_acquisition(start_gateway, client, ports, origin, missed_index)
    assert run.get_status().pause_reason == (SHIFT_REASON.format(1) if shifted_count else None)
    entries = [each for number, (_, each) in read_images(run).items() if number >= 12 and not each["missing_row_count"]]
    facts = [(each.get("other_exposure_ports"), each["timestamp_offsets"]) for each in entries]
    assert facts == ([([1], [0, 8300])] * shifted_count or [(None, [0, 7300])] * 4)
    assert entries[-1]["exposure_check"] == ("none" if shifted_count else "timestamp")


def test_successor_whose_lookup_times_out_pauses_the_rest_of_the_acquisition(start_gateway, client, monkeypatch):
    monkeypatch.setattr("tests.support.gateway.WEDGELINE_COMMAND", [sys.executable, "-c", BLOCKED_LOOKUP_PROGRAM])
    with ScriptedPorts((1, 2), 512) as ports:
        run = restart_during_acquisition(start_gateway, client, ports, origin=500, missed_index=4)
    assert (run.metadata["first_received_image_id"], run.get_status().pause_reason) == (12, UNREAD_FRAMES_REASON)


def test_successor_whose_lookup_times_out_pauses_a_run_that_has_only_partial_frames_since(
    start_gateway, client, monkeypatch
):
    monkeypatch.setattr("tests.support.gateway.WEDGELINE_COMMAND", [sys.executable, "-c", BLOCKED_LOOKUP_PROGRAM])
    with ScriptedPorts((1, 2), 512) as ports:
        (gateway := start_gateway(ports, *LONG_TIMEOUT)).wait_for_events("granted")
        ports.send_frames([500, 501], origin=500)
        (run,) = wait_until(lambda: gateway.list_runs(client))
        successor = start_gateway(ports, *LONG_TIMEOUT, prefix=gateway.prefix)
        ports.send_frames(range(502, 508), omitted={(number % 2, number) for number in range(502, 508)}, origin=500)
        successor.wait_for_events("run_shared")
        assert UNREAD_FRAMES_REASON in wait_until(lambda: run.get_status().pause_reason, 30)


def test_successor_whose_lookup_times_out_pauses_no_run_that_its_predecessor_checks(start_gateway, client, monkeypatch):
    monkeypatch.setattr("tests.support.gateway.WEDGELINE_COMMAND", [sys.executable, "-c", BLOCKED_LOOKUP_PROGRAM])
    with ScriptedPorts((1, 2), 512) as ports:
        (gateway := start_gateway(ports, *LONG_TIMEOUT)).wait_for_events("granted")
        ports.send_frames([500, 501], origin=500)
        (run,) = wait_until(lambda: gateway.list_runs(client))
        successor = start_gateway(ports, *LONG_TIMEOUT, prefix=gateway.prefix)
        ports.send_frames([502, 503], origin=500)
        successor.wait_for_events("run_shared")
        gateway.stop()
        ports.send_frames([504], origin=500)
        ports.send_ends()
        successor.wait_for_events("run_finished")
    assert (run.get_status().saved_frame_count, run.get_status().pause_reason) == (5, None)


@pytest.mark.usefixtures("unlimited_lookup")
def test_successor_ends_the_inherited_pause_for_a_lost_first_frame(start_gateway, client):
    def send_frames(numbers):
        for index, origin in enumerate((11, 12)):
            ports.send_frames([each for each in numbers if each >= origin], [index], origin=origin, timestamp=0)

    with ScriptedPorts((1, 2), 512) as ports:
        gateway = start_gateway(ports, *LONG_TIMEOUT)
        send_frames([11, 12, 13])
        (run,) = wait_until(lambda: gateway.list_runs(client))
        wait_until(lambda: run.get_status().saved_frame_count == 3)
        gateway.stop()
        assert run.get_status().is_paused
        successor = start_gateway(ports, *LONG_TIMEOUT, prefix=gateway.prefix)
        send_frames([14, 15])
        ports.send_ends()
        successor.wait_for_events("run_finished")
    assert (run.get_status().saved_frame_count, run.get_status().is_paused) == (5, False)
