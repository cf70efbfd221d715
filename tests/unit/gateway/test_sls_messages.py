"""The parser of slsReceiver's messages, and the collection of pieces."""

import contextlib
import json
import socket
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest

from tests.support.sls import encode_header, read_recorded_messages
from wedgeline.errors import InvalidRequestError, ProtocolError
from wedgeline.formats.stream_v2 import parse_image
from wedgeline.gateway.sls.assembly import Frame, FrameCollector
from wedgeline.gateway.sls.calibration_store import CalibrationStore
from wedgeline.gateway.sls.detector_files import load_calibration
from wedgeline.gateway.sls.encoding import MAX_BLOCKS_SIZE, PieceEncoder, encode_frame, split_frames
from wedgeline.gateway.sls.header import ImageReceived, Layout, parse_header
from wedgeline.gateway.sls.messages import (
    AcquisitionInfo,
    AssemblerAddress,
    AssignSegment,
    Piece,
    SetAcquisitions,
    SetCalibration,
    SetRoutes,
)
from wedgeline.gateway.sls.port import PortState
from wedgeline.gateway.sls.reader import Reader
from wedgeline.gateway.user_data import is_store_only
from wedgeline.jungfrau.calibration import Calibration, encode_calibration
from wedgeline.jungfrau.stored_run import get_daq_info
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.sender.pool import FramePool
from wedgeline.synthetic.jungfrau import JungfrauModel, JungfrauSettings
from wedgeline.synthetic.sls_stream import Acquisition, SlsPort

LAYOUT = Layout(1, 3, 512)
INFO = AcquisitionInfo(0, 1, LAYOUT)


@pytest.mark.parametrize(
    ("fields", "error"),
    [
        ({"detType": 5}, r"detType is 5 \(MOENCH\)"),
        ({"bitmode": 32}, "bitmode is 32"),
        ({"shape": [400, 400]}, r"shape is \[400, 400\]"),
        ({"size": 7}, "size is 7, expected 1048576"),
        ({"detshape": [1000, 1000]}, "at most 64 whole modules"),
        ({"shape": [1024, 256], "size": 524288}, "whole modules"),
        ({"row": 3}, "row is 3"),
        ({"frameIndex": 2**64 - 1}, "frameIndex is"),
        ({"frameNumber": -1}, r"\$.frameNumber"),
        ({"frameNumber": "5"}, r"\$.frameNumber"),
        ({"detSpec1": 2**64}, "exceeds 64 bits"),
    ],
)
def test_invalid_header_is_refused_with_its_cause(fields, error):
    with pytest.raises(ProtocolError, match=error):
        parse_header(encode_header(LAYOUT, 0, 5, origin=1, **fields))


@pytest.mark.parametrize("armed_count", [1, 3, 7, 12, 2000, 99_999, 123_457, 1_320_000, 10**8])
def test_progress_gives_the_armed_count_or_an_interval(armed_count):
    for frame_number in {1, armed_count // 3 + 1, armed_count}:
        lowest, highest = parse_header(encode_header(LAYOUT, 0, frame_number, 1, armed_count)).find_armed_counts()
        assert lowest <= armed_count <= highest and (lowest == highest or armed_count > 50_000)


@pytest.mark.parametrize("encoding", ["utf-8", "latin-1"])
@pytest.mark.parametrize("value", ["", '5" "x', 'a", "b', "D:\\temp\\data\\", "5 µm", "{x} ", "two\nlines"])
def test_unescaped_text_of_the_user_is_kept(value, encoding):
    parameters = {"path": value, "photon_energy_kev": "10", "z": value}
    port = SlsPort(JungfrauModel(JungfrauSettings(module_count=1)), 0)
    text, _, _ = next(port.iter_images(Acquisition(1, json_parameters=parameters)))
    text = text.decode().replace('"fname":"', f'"fname":"{value}').encode(encoding)
    assert parse_header(text).add_json_header == parameters


@pytest.mark.parametrize(("value", "is_set"), [("true", True), ("True", True), ("1", True), ("0", False), ("", False)])
def test_store_only_as_text(value, is_set):
    assert is_store_only({"user_data": {"store_only": value}}) == is_set


def test_frame_synchronizer_is_refused_with_advice():
    for message in read_recorded_messages():
        if "htype" in json.loads(text := message["parts"][0]):
            with pytest.raises(ProtocolError, match="rx_zmqport"):
                parse_header(text.encode())


def create_piece(port_index, image_id, bunch_id=0):
    return Piece(INFO, port_index, image_id, 10, 0, 0, bunch_id, 0, 0)


def list_ports(collector):
    """Return the ports of each emitted frame, and the number of side pieces."""
    frames, side_pieces = collector.take_output()
    return [(frame.image_id, sorted(frame.pieces)) for frame in frames], len(side_pieces)


def test_piece_of_another_pulse_is_not_joined():
    collector = FrameCollector(1.0, 1000)
    for image_id, bunch_ids in enumerate([(6, 7, 7), (0, 8, 8)]):
        for port_index, bunch_id in enumerate(bunch_ids):
            collector.add_piece(create_piece(port_index, image_id, bunch_id), b"", 0.0)
    assert list_ports(collector) == ([(0, [1, 2]), (1, [0, 1, 2])], 1)


def test_size_limit_emits_the_oldest_frame_and_its_late_piece_is_kept():
    collector = FrameCollector(1.0, 25)
    for port_index, image_id in [(0, 0), (1, 0), (0, 1), (2, 0)]:
        collector.add_piece(create_piece(port_index, image_id), b"", 0.0)
    assert list_ports(collector) == ([(0, [0, 1])], 1)
    collector.set_acquisitions(SetAcquisitions([], 1), 0.0)
    collector.add_piece(create_piece(1, 1), b"", 0.0)
    assert (list_ports(collector), collector.has_frames) == (([], 2), False)


def test_blocked_reader_reports_its_full_queue_to_the_leader(monkeypatch):
    """Status can show the overload only if the leader can distinguish a blocked reader from one with free space."""

    def list_leader_messages(size_limit):
        leader_link = Mock()
        monkeypatch.setattr("wedgeline.gateway.link.Link", Mock(return_value=leader_link))
        reader = Reader("tcp://127.0.0.1:1", None, Mock(family=socket.AF_UNIX))  # It is not started, so has no I/O.
        reader._port.size_limit = size_limit
        for number in range(1, 10):
            reader._port.add_image(ImageReceived(parse_header(encode_header(LAYOUT, 0, number, origin=1)), b"x"))
        reader._report_status()
        return [call.args[0] for call in leader_link.send_message.call_args_list]

    assert list_leader_messages(size_limit=8) != list_leader_messages(size_limit=1000)


@pytest.mark.parametrize(("daq_info", "is_refused"), [(1, True), (5 << 8, True), (7 << 16, False)])
def test_frame_whose_ports_differ_in_their_readout_mode_has_no_mode(daq_info, is_refused):
    pieces = {index: (Piece(INFO, index, 0, 0, 0, 0, 0, 0, daq_info * (index == 2)), b"") for index in range(3)}
    metadata = parse_image(encode_frame(Frame(INFO, 0, pieces), FramePool())[0]).metadata
    with pytest.raises(InvalidRequestError, match=r"ports \[2\]") if is_refused else contextlib.nullcontext():
        assert get_daq_info(metadata) == 0


def test_reader_converts_no_piece_of_another_module():
    planes = np.ones((3, 3, 512, 1024), np.float32)
    calibration = Calibration(planes, planes, planes, np.zeros(planes.shape[1:], np.uint32), module_ids=(7, 8, 9))
    encoder, info = PieceEncoder(), AcquisitionInfo(0, 1, LAYOUT, 5, 10.0)
    module_payloads = load_calibration(encode_calibration(calibration), Path("file")).module_payloads
    encoder.add_calibration(SetCalibration(5, 1, module_payloads[1]), set())

    def encode_piece(module_id):
        header = parse_header(encode_header(LAYOUT, 1, 1, origin=1, modId=module_id))
        pixels = np.full(1 << 19, 1001, np.uint16).tobytes()
        return encoder.encode_piece(info, 0, header, pixels, memoryview(bytearray(MAX_BLOCKS_SIZE)))

    raw_piece, raw_blocks = encode_piece(9)
    assert "has modId 9, but the calibration is for modId 8" in raw_piece.conversion_error
    converted_piece, converted_blocks = encode_piece(8)
    assert converted_piece.conversion_error is None
    pieces = {0: (converted_piece, converted_blocks), 1: (raw_piece, raw_blocks)}
    images = [parse_image(encode_frame(part, FramePool())[0]) for part in split_frames([Frame(info, 0, pieces)])]
    assert [image.metadata["incomplete_ports"] for image in images] == [[1, 2], [0, 2]]
    counts, raw_values = (image.get_channel().to_array() for image in images)
    assert (counts.dtype, raw_values.dtype) == (np.int16, np.uint16)
    assert (counts[0] == 100).all() and (raw_values[1] == 1001).all()


def test_header_of_version_6_has_other_names_and_six_decimals_of_progress():
    header = parse_header(encode_header(LAYOUT, 0, 1, origin=1, bunchId=77, debug=1, progress=0.003333))
    lowest, highest = header.find_armed_counts()
    assert (header.bunch_id, header.daq_info) == (77, 1) and lowest <= 30_000 <= highest


def test_end_of_a_port_is_announced_although_its_last_piece_has_left_before_an_earlier_one():
    port = PortState(lambda event: None)
    for index, number in enumerate((1, 3)):
        port.add_image(ImageReceived(parse_header(encode_header(LAYOUT, 0, number, origin=1)), b"x"))
        port.assign_segment(AssignSegment(index, INFO))
    port.add_end()
    next_ids = []
    for image in reversed([port.take_image(), port.take_image()]):
        port.release_image(image.segment, image.image_id)
        next_ids += [watermark.next_image_id for watermark in port.collect_watermarks()]
    assert next_ids == [0, MAX_FRAME_COUNT]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A small calibration is an attachment of each long run.")
def test_long_run_uploads_no_calibration_before_its_frames():
    store, calibration = CalibrationStore(Mock()), Mock(payload=b"calibration", checksum=7)
    store._store_calibration(store.record_load(calibration))
    assert not store.needs_attachment(calibration, armed_count=1_000_000)


def test_assembler_that_joins_after_the_end_of_a_port_gets_its_last_watermark(monkeypatch):
    monkeypatch.setattr("wedgeline.gateway.link.Link", Mock())
    monkeypatch.setattr(Reader, "_serve_outlet", lambda *_: None)
    reader = Reader("tcp://127.0.0.1:1", None, Mock(family=socket.AF_UNIX))
    addresses, routes = [AssemblerAddress(name, "", 1) for name in "ab"], {INFO.number: [(0, ["a"])]}
    reader._handle_message(SetRoutes(addresses[:1], routes))
    reader._port.add_image(ImageReceived(parse_header(encode_header(LAYOUT, 0, 1, origin=1)), b"x"))
    reader._handle_message(AssignSegment(0, INFO))
    reader._port.add_end()
    reader._port.release_image(reader._port.take_image().segment, 0)
    reader._report_status()
    reader._handle_message(SetRoutes(addresses, routes))
    reader._report_status()
    outlet = reader._outlets["b"]
    assert [each.next_image_id for each in outlet.watermarks.values()] == [MAX_FRAME_COUNT] and outlet.is_due
