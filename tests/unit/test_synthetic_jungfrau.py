"""The modelled JUNGFRAU, and its streams against those of the real slsReceiver."""

import json
import os
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import zmq

from wedgeline.errors import UnavailableError
from wedgeline.jungfrau.geometry import parse_crystfel_geometry
from wedgeline.synthetic.indexer import measure_crystal
from wedgeline.synthetic.jungfrau import IS_DOUBLE_SIZE, PHOTON_ENERGY, JungfrauModel, JungfrauSettings
from wedgeline.synthetic.jungfrau_indexer import integrate_reflections
from wedgeline.synthetic.sls_stream import END_HEADER, Acquisition, SlsPort, SlsPublisher

ANY_PORT = "tcp://127.0.0.1:*"


@pytest.fixture(scope="module")
def model():
    return JungfrauModel(JungfrauSettings(module_count=2, hit_rate=0.5, seed=3))


def test_raw_values_convert_back_to_the_known_photons(model, tmp_path):
    frame_number = next(number for number in range(1, 100) if model.compute_photons(1, number).max() >= 700)
    gains = np.fromfile(model.write_gain_files(tmp_path)[1], "<f8").reshape(3, 512, 1024)
    raw, photons = model.compute_raw_image(1, frame_number), model.compute_photons(1, frame_number)
    is_good = ~model.get_calibration(1).bad_pixels
    for stage, (gain_code, tolerance) in enumerate([(0, 0), (1, 2), (3, 15)]):
        darks = np.array([model.compute_dark_image(1, number, stage) for number in range(16)])
        assert (darks[:, is_good] >> 14 == gain_code).all()
        converted = ((raw & 0x3FFF) - (darks & 0x3FFF).mean(axis=0)) / gains[stage] / PHOTON_ENERGY
        is_in_stage = is_good & (raw >> 14 == gain_code)
        assert abs(converted.round() - photons)[is_in_stage].max() <= tolerance


def test_pixels_between_chips_collect_twice_the_photons(model):
    counts = sum(model.compute_photons(0, number) for number in range(40) if not model.settings.is_hit(number))
    for borders, neighbors in [(counts[255:257], counts[[254, 257]]), (counts[:, 767:769], counts[:, [766, 769]])]:
        assert borders.sum() / neighbors.sum() == pytest.approx(2, rel=0.05)


def test_modules_fill_the_first_column_first():
    assert [JungfrauSettings(module_count=count).grid_shape for count in (1, 2, 8, 40)] == [
        (1, 1), (2, 1), (4, 2), (10, 4),
    ]  # fmt: skip
    assert JungfrauSettings(module_count=8).get_grid_position(5) == (1, 1)


def test_pedestal_mode_forces_the_last_frame_of_each_period(model):
    images = list(SlsPort(model, 0).iter_images(Acquisition(12, "pedestal", 41, pedestal_period=3)))
    assert [int(np.median(pixels >> 14)) for _, pixels, _ in images] == [0, 0, 1, 0, 0, 1, 0, 0, 3, 0, 0, 3]
    assert [json.loads(header)["detSpec3"] >> 12 for header, _, _ in images] == [0, 0, 1, 0, 0, 1, 0, 0, 2, 0, 0, 2]


def test_headers_are_those_of_the_real_receiver(model):
    path = Path(os.environ.get("WEDGELINE_SAMPLES", ""), "jungfrau/headers.jsonl")
    if not path.exists():
        pytest.skip("WEDGELINE_SAMPLES has no jungfrau/headers.jsonl")
    records = [json.loads(line) for line in path.read_text().splitlines()]
    acquisition = Acquisition(20, first_frame_number=21, json_parameters={"sample": "lyso"})
    # The virtual detector of the recording leaves these fields constant.
    constant_fields = re.compile(r'"(expLength|detSpec1|detSpec3|timestamp|modId)":\d+')
    for index in range(4):
        *recorded, end = (
            record["parts"]
            for record in records
            if (record["acquisition"], record["socket_index"]) == ("second acquisition", index)
        )
        assert end == [END_HEADER.decode()]
        assert [(constant_fields.sub(r"\1", header), size) for header, size in recorded] == [
            (constant_fields.sub(r"\1", header.decode()), pixels.nbytes)
            for header, pixels, _ in SlsPort(model, index, 2).iter_images(acquisition)
        ]


def receive_acquisition(endpoint):
    with zmq.Context() as context, context.socket(zmq.SUB) as socket:
        socket.rcvtimeo = 120_000
        socket.subscribe(b"")
        socket.connect(endpoint)
        messages = iter(socket.recv_multipart, [END_HEADER])
        return [(json.loads(header), np.frombuffer(pixels, "<u2").reshape(-1, 1024)) for header, pixels in messages]


def test_a_subscriber_gets_each_port_with_its_losses(model):
    acquisition = Acquisition(3, first_frame_number=7, lost_packets={(3, 7): range(64), (3, 9): [0, 5]})
    with SlsPublisher(model, [ANY_PORT] * 4, [2, 3]) as publisher, ThreadPoolExecutor() as executor:
        streams = executor.map(receive_acquisition, publisher.endpoints)
        report = publisher.publish(acquisition)
        complete, lossy = streams
    assert (report.sent_image_count, report.omitted_image_count, report.incomplete_image_count) == (5, 1, 1)
    assert [(header["frameNumber"], header["row"]) for header, _ in complete] == [(7, 2), (8, 2), (9, 2)]
    fields = ("frameNumber", "frameIndex", "completeImage", "packetNumber")
    assert [[header[name] for name in fields] for header, _ in lossy] == [[8, 0, 1, 64], [9, 1, 0, 62]]
    expected = model.compute_raw_image(1, 9).copy()
    expected[256:260] = expected[276:280] = 0xFFFF
    assert np.array_equal(np.vstack([complete[2][1], lossy[1][1]]), expected)


def test_a_full_queue_drops_images_and_counts_them(model):
    with (
        SlsPublisher(model, [ANY_PORT] * 2, [0], high_water_mark=2) as publisher,
        zmq.Context() as context,
        context.socket(zmq.SUB) as socket,
    ):
        socket.rcvhwm, socket.linger = 1, 0
        socket.subscribe(b"")
        socket.connect(publisher.endpoints[0])
        report = publisher.publish(Acquisition(100, "dark-g0", rate=1e6))
    assert 0 < report.dropped_image_count == 100 - report.sent_image_count


def test_publishing_without_a_subscriber_times_out(model):
    with (
        pytest.raises(UnavailableError, match="start a gateway"),
        SlsPublisher(model, [ANY_PORT] * 2, timeout=0.1) as p,
    ):
        p.publish(Acquisition(1, "dark-g0"))


def test_the_geometry_file_places_each_spot_where_the_model_draws_it(model, tmp_path):
    geometry = parse_crystfel_geometry(model.write_geometry_file(tmp_path).read_text())
    assert geometry.distance == pytest.approx(model.plane.distance * geometry.pixel_size)
    for chip in geometry.modules:
        # This is the center of the chip's pixel (1, 1), which has the single size.
        x, y, _ = np.divide(chip.corner, geometry.pixel_size) + 1.5 * np.add(chip.fast_axis, chip.slow_axis)
        row, column = np.floor(np.array(model.plane.shape) / 2 - (y, x)).astype(int)[:, None]
        module_index, first_row, first_column = chip.data_origin
        assert model.locate_pixels(module_index, row, column)[1] == [(first_row + 1) * 1024 + first_column + 1]


def test_integration_recovers_the_intensities_of_a_crystal(model):
    frame_number = next(filter(model.settings.is_hit, range(1, 100)))
    photons = np.stack([model.compute_photons(index, frame_number) for index in range(2)])
    expected = measure_crystal(frame_number, model.settings.seed)
    crystal = integrate_reflections(model, expected, np.where(IS_DOUBLE_SIZE, np.nan, photons))
    is_integrated = np.isin(expected.positions[:, 0], crystal.positions[:, 0])
    assert 0.8 < is_integrated.mean() < 1
    assert np.corrcoef(crystal.intensities, expected.intensities[is_integrated])[0, 1] > 0.99
    assert crystal.intensities.sum() == pytest.approx(expected.intensities[is_integrated].sum(), rel=0.02)


def test_image_without_packets_is_padded_between_two_received_ones(model):
    acquisition = Acquisition(5, lost_packets={(1, number): range(128) for number in (1, 3, 5)})
    images = list(SlsPort(model, 1).iter_images(acquisition))
    assert [image is None for image in images] == [True, False, False, False, True]
    header, pixels = json.loads(images[2][0]), images[2][1]
    zero_fields = ("packetNumber", "timestamp", "detSpec1", "detSpec3", "modId", "expLength")
    assert [header[name] for name in zero_fields] == [0] * 6 and (pixels == 0xFFFF).all()
    assert (header["frameNumber"], header["frameIndex"], header["row"]) == (3, 1, 1)
