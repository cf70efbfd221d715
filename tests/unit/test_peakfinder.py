"""The built-in hit finder, without a cluster."""

import itertools
import json
import math
import os
import shutil
import subprocess
import sys
import uuid
from pathlib import Path

import cbor2
import numpy as np
import pytest

import wedgeline
from tests import peakfinder_fuzz
from tests.support.gateway import read_sample
from wedgeline.client.lease import Frame
from wedgeline.errors import InvalidRequestError
from wedgeline.formats.image_format import ImageEncoder
from wedgeline.formats.kernels import compiler
from wedgeline.formats.peakfinder_parameters import MAX_PEAK_COUNT
from wedgeline.formats.pixel_validity import ENCODING_FIELD, RAW_JUNGFRAU_ENCODING
from wedgeline.formats.pixels import DTYPES
from wedgeline.gateway.settings import GatewaySettings
from wedgeline.peakfinder import processor
from wedgeline.worker.completeness import verify_declaration
from wedgeline.worker.wedge import Wedge

SHAPE = (300, 333)
ROWS, COLUMNS = np.indices(SHAPE)
SPOTS = [(row, column) for row in (40, 110, 180, 255) for column in (32, 130, 290)]
GEOMETRY = {"wavelength": 1.0, "distance": 0.05, "pixel_size": 1e-4, "sensor_thickness": 3e-4}


def compute_spots(height=40, width=1.0, centers=SPOTS):
    return sum(
        height * np.exp(-(np.hypot(ROWS - row, COLUMNS - column) ** 2) / (2 * width**2)) for row, column in centers
    )


def draw_counts(photons, dtype="u2"):
    return np.random.default_rng(0).poisson(np.broadcast_to(photons, SHAPE)).astype(dtype)


def process_payloads(payloads, start=None, run_name=None, first_frame=0, **parameters):
    """Return the wedge and the lines of its result. By default, it is the first wedge of a new run."""
    wedge = Wedge(
        run_name=run_name or uuid.uuid4().hex,
        wedge_index=0,
        frame_numbers=range(first_frame, first_frame + len(payloads)),
        iter_frames=lambda: (Frame(*item) for item in enumerate(payloads, first_frame)),
        metadata={"peakfinder": parameters},
        attachments={} if start is None else {"start.cbor": start},
    )
    records = [json.loads(line) for line in processor.find_hits(wedge).splitlines()]
    assert verify_declaration(wedge)
    unclassified_frames = {record["frame"] for record in records if record.get("unclassified_reason")}
    assert wedge.unclassified_frames == unclassified_frames
    hit_frames = {record["frame"] for record in records if record["is_hit"]} - unclassified_frames
    assert wedge.hit_frames.get_marked_frames() == hit_frames
    return wedge, records


def encode_run(image, **options):
    image_format = wedgeline.ImageFormat(image.shape, image.dtype, **options)
    return ImageEncoder(image_format).encode_image(0, image), image_format.encode_start()


def classify_image(image, parameters=None, **options):
    payload, start = encode_run(image, **options)
    return process_payloads([payload], start, **(parameters or {}))[1][0]


def classify_images(images, **options):
    payloads = [encode_run(image)[0] for image in images]
    return process_payloads(payloads, encode_run(images[0], **options)[1])[1]


def test_kernel_agrees_with_the_reference_for_every_dtype_and_target():
    assert peakfinder_fuzz.run_cases(0, 330) > 1000


@pytest.mark.parametrize("dtype", DTYPES.values(), ids=str)
def test_every_dtype_is_classified_without_a_compilation(dtype, monkeypatch):
    images = [draw_counts(photons, dtype) for photons in (2, 2 + compute_spots())]
    runs = [encode_run(image) for image in images]
    monkeypatch.setattr(compiler, "_compile_kernel", None)
    wedge, records = process_payloads([payload for payload, _ in runs], runs[0][1])
    assert records == [
        {"frame": 0, "is_hit": False, "peak_count": 0, "resolution": None},
        {"frame": 1, "is_hit": True, "peak_count": 12, "resolution": None},
    ]
    assert wedge.counters == {"hits": 1, "unclassified": 0}


@pytest.mark.parametrize(
    ("background", "height", "width"),
    [(0.01, 12, 0.7), (1, 10, 1.5), (5, 1e4, 0.4), (100, 70, 1), (1e4, 700, 1), (3, 500, 4), (3, 5e4, 7)],
)
def test_weak_narrow_and_wide_spots_are_peaks(background, height, width):
    assert 12 <= classify_image(draw_counts(background + compute_spots(height, width)))["peak_count"] <= 14


@pytest.mark.parametrize("marker", [60_000, 65_535])
def test_saturated_spots_make_a_hit(marker):
    image = draw_counts(3 + compute_spots(1e6, 2), "u4")
    assert classify_image(np.where(image > 50_000, marker, image).astype("u2"), saturation_value=50_000)["is_hit"]


def test_spots_of_a_dense_lattice_are_peaks():
    centers = [(row, column) for row in range(100, 196, 8) for column in range(100, 196, 8)]
    assert classify_image(draw_counts(2 + compute_spots(100, 0.7, centers)))["peak_count"] == 144


@pytest.mark.parametrize("background", [0.02, 3, 300])
@pytest.mark.parametrize("width", [0.7, 2, 6])
def test_rings_streaks_shadows_and_hot_pixels_are_no_peaks(background, width):
    radii, noise = np.hypot(ROWS + 100, COLUMNS - 150), math.sqrt(background + 1)
    photons = background + 100 * noise * np.exp(-(((ROWS - 0.4 * COLUMNS - 100) / width) ** 2) / 2)
    for radius, height in ((130, 1), (170, 3), (210, 10), (250, 100)):
        photons += height * noise * np.exp(-(((radii - radius) / width) ** 2) / 2)
    image = draw_counts(photons * np.where(abs(COLUMNS - 0.3 * ROWS - 100) < 20, 0.05, 1))
    image[7::61, 9::59] = 20_000
    record = classify_image(image)
    assert record["peak_count"] <= 3 and not record["is_hit"]


def test_each_parameter_changes_the_result():
    image, hot_image = draw_counts(2 + compute_spots()), draw_counts(2)
    hot_image[7::61, 9::59] = 100
    assert [classify_image(image, {"min_peak_count": count})["is_hit"] for count in (12, 13)] == [True, False]
    assert classify_image(image, {"min_snr": 30})["peak_count"] == 0
    assert [classify_image(hot_image, {"min_pixel_count": count})["peak_count"] for count in (1, 2)] == [30, 0]
    scaled_images = (draw_counts(photons, "f4") * 41 - 500 for photons in (0.05, 0.05 + compute_spots()))
    assert [classify_image(image, {"gain": 41})["peak_count"] for image in scaled_images] == [0, 12]
    assert classify_image(draw_counts(0.05) * 41)["is_hit"]


def test_masked_spots_are_no_peaks():
    assert classify_image(draw_counts(2 + compute_spots()), pixel_mask=COLUMNS > 280)["peak_count"] == 8


def test_lost_rows_lower_the_number_of_peaks_that_a_hit_needs():
    image = draw_counts(2 + compute_spots(), "i2")
    assert not classify_image(image, pixel_mask=ROWS >= 220)["is_hit"]
    image[220:] = -32_768
    assert classify_image(image) == {"frame": 0, "is_hit": True, "peak_count": 9, "resolution": None}


def test_search_ends_at_the_peak_limit_with_a_hit():
    image = np.zeros((3, 900, 900), "u2")
    image[:, ::12, ::12] = image[:, 1::12, ::12] = 1000
    record = classify_image(image, {"min_peak_count": MAX_PEAK_COUNT})
    assert (record["is_hit"], record["peak_count"]) == (True, MAX_PEAK_COUNT)


def change_start(start, **fields):
    return cbor2.dumps(cbor2.loads(start) | fields)


BLANK_PAYLOAD, START = encode_run(draw_counts(2))


@pytest.mark.parametrize(
    ("payload", "start", "reason"),
    [
        (b"opaque", START, "not a Stream V2 image"),
        (BLANK_PAYLOAD[:-2000] + b"\xff" * 2000, START, "bslz4 data"),
        (*encode_run(np.where(ROWS > 140, 65_535, draw_counts(2)).astype("u2")), "could be searched"),
        (*encode_run(draw_counts(2), pixel_mask=ROWS > 140), "could be searched"),
        (*encode_run(np.full(SHAPE, math.nan)), "only 0 pixels"),
        (*encode_run(draw_counts(2), underload_value=1e6), "only 0 pixels"),
        (*encode_run(np.zeros((1, 500), "u2")), "only 0 pixels"),
        (*encode_run(np.zeros((4, 70_000), "u1")), "70000 columns"),
        (BLANK_PAYLOAD, change_start(START, **{ENCODING_FIELD: RAW_JUNGFRAU_ENCODING}), "raw JUNGFRAU"),
        (BLANK_PAYLOAD, change_start(START, pixel_mask={"default": b"1"}), "pixel_mask"),
        (BLANK_PAYLOAD, START[:-1], "not a Stream V2 start"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_frame_that_cannot_be_classified_is_unclassified(payload, start, reason):
    wedge, (record,) = process_payloads([payload], start)
    assert record["is_hit"] and reason in record["unclassified_reason"]
    assert wedge.counters == {"hits": 0, "unclassified": 1}
    assert (wedge.hit_frames.get_marked_frames(), wedge.unclassified_frames) == (set(), {record["frame"]})


def test_frames_of_one_run_may_differ_in_shape_and_dtype():
    image = draw_counts(2 + compute_spots())
    payloads = [encode_run(variant)[0] for variant in (image, image[:150], image.astype("f4"), image)]
    assert [record["peak_count"] for record in process_payloads(payloads)[1]] == [12, 6, 12, 12]


def compute_expected_resolution(radii):
    """`radii` are in pixels."""
    radius = sorted(radii)[math.ceil(0.8 * len(radii)) - 1]
    return pytest.approx(1 / (2 * math.sin(math.atan(radius / 500) / 2)), abs=0.006)


def test_resolution_encloses_four_fifths_of_the_peaks():
    geometry = wedgeline.Geometry(**GEOMETRY, beam_center=(100.5, 20.5))
    record = classify_image(draw_counts(2 + compute_spots(4000)), geometry=geometry)
    assert record["resolution"] == compute_expected_resolution([math.dist(spot, (20, 100)) for spot in SPOTS])


@pytest.mark.parametrize("is_stack", [True, False])
def test_resolution_follows_the_position_of_each_module(is_stack):
    image = np.stack([draw_counts(2), draw_counts(2 + compute_spots(4000))])
    regions = [{} if is_stack else {"data_origin": (row, 0), "data_size": SHAPE} for row in (0, SHAPE[0])]
    modules = [
        wedgeline.Module((0, 0, 0), **regions[0]),
        wedgeline.Module((0.01, 0.02, 0), (0, 1, 0), (1, 0, 0), **regions[1]),
    ]
    geometry = wedgeline.Geometry(**GEOMETRY, modules=modules)
    record = classify_image(image if is_stack else np.concatenate(image), geometry=geometry)
    radii = [math.hypot(100.5 + row, 200.5 + column) for row, column in SPOTS]
    assert record["resolution"] == compute_expected_resolution(radii)


@pytest.mark.parametrize("fields", [{"detector_translation": [0, 0, 120]}, {"incident_wavelength": None}])
def test_impossible_or_incomplete_geometry_costs_only_the_resolution(fields):
    geometry = wedgeline.Geometry(**GEOMETRY, beam_center=(100, 20))
    payload, start = encode_run(draw_counts(2 + compute_spots()), geometry=geometry)
    expected_record = {"frame": 0, "is_hit": True, "peak_count": 12, "resolution": None}
    assert process_payloads([payload], change_start(start, **fields))[1] == [expected_record]


def test_real_eiger_image_without_diffraction_is_no_hit():
    """Its mask was applied and not sent, so only a second frame shows that its markers are dead pixels."""
    record, _ = process_payloads([read_sample("image")] * 2, read_sample("start"))[1]
    assert record == {"frame": 0, "is_hit": False, "peak_count": 2, "resolution": 1.53}


@pytest.mark.parametrize(
    ("metadata", "message"),
    [
        ({"peakfinder": {"min_snr": 0}}, r"Expected `float` >= 1.0 - at `\$.min_snr`"),
        ({"peakfinder": {"min_peak_count": "10"}}, "Expected `int`, got `str`"),
        ({"peakfinder": "{min_snr: 6}"}, "expected a JSON object"),
        ({"is_ambiguous": True}, "is_ambiguous is reserved"),
        ({"note": "x" * 10_000}, "the size of metadata"),
    ],
)
def test_gateway_refuses_invalid_metadata_before_it_starts(metadata, message):
    with pytest.raises(InvalidRequestError, match=message):
        GatewaySettings(endpoints=["tcp://127.0.0.1:1"], processor="peakfinder", metadata=metadata)


def test_version_changes_with_the_source_and_not_with_its_location(tmp_path):
    package = shutil.copytree(Path(wedgeline.__file__).parent, tmp_path / "wedgeline")
    script = """
from pathlib import Path
from wedgeline.peakfinder import processor, search_kernel
path = Path(search_kernel.__file__)
assert path.is_relative_to(Path.cwd())
path.write_text(path.read_text().replace("RAY_FACTOR = 1.5", "RAY_FACTOR = 1.6"))
print(processor.__version__, processor.compute_source_digest())
"""
    environment = os.environ | {"PYTHONPATH": str(package.parent)}
    output = subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path, env=environment, text=True)
    assert output.split()[0] == processor.__version__ != output.split()[1]


@pytest.mark.parametrize(("offset", "cold_value"), [(0, -3000), (0, -300), (3000, 0)])
def test_unmasked_cold_pixels_hide_no_peak(offset, cold_value):
    image = draw_counts(1 + compute_spots(), "i2") + np.int16(offset)
    image[3::16, 7::16] = cold_value
    assert classify_image(image)["peak_count"] == len(SPOTS)


@pytest.mark.parametrize(("photon_count", "sigma"), [(1e6, 1.5), (1e7, 1.0), (1e7, 2.0)])
def test_spot_with_a_saturated_center_is_one_peak(photon_count, sigma):
    image = draw_counts(1 + compute_spots(photon_count, sigma), "i4").clip(max=32767).astype("i2")
    assert classify_image(image)["peak_count"] == len(SPOTS)


def test_saturated_pixel_is_a_peak_only_beside_a_bright_one():
    """A sharp spot has few further pixels. A marker value alone can also be a dead pixel that no mask lists."""
    image, (rows, columns) = np.ones(SHAPE, "u2"), np.transpose(SPOTS)
    image[rows, columns] = 65534
    assert classify_image(image)["peak_count"] == 0
    image[rows, columns + 1] = 60
    assert classify_image(image)["peak_count"] == len(SPOTS)


def test_spots_beside_one_band_of_marker_values_stay_separate_peaks():
    image = np.ones(SHAPE, "i2")
    columns = np.arange(20, 320, 24)
    for row, column_step in itertools.product((62, 63), (0, 1)):
        image[row, columns + column_step] = 300 + row + column_step
    image[64:68] = 32767
    assert classify_image(image)["peak_count"] == len(columns)


@pytest.mark.parametrize("marker", [-32768, 32767])
@pytest.mark.parametrize(("first_step", "row_count", "sigma"), [(-1, 3, 1.5), (-2, 4, 1.5), (1, 2, 1.5), (-4, 8, 3)])
def test_spot_that_masked_rows_cut_is_one_peak(marker, first_step, row_count, sigma):
    image = draw_counts(2 + compute_spots(2000, sigma), "i2")
    for row in {row for row, _ in SPOTS}:
        image[row + first_step :][:row_count] = marker
    assert classify_image(image)["peak_count"] == len(SPOTS)


def test_spot_that_a_corner_of_four_chips_cuts_is_one_peak():
    rows, columns = np.transpose(SPOTS)
    pixel_mask = np.isin(ROWS, [rows, rows + 1]) | np.isin(COLUMNS, [columns, columns + 1])
    image = draw_counts(2 + compute_spots(2000, 1.5))
    assert classify_image(image, pixel_mask=pixel_mask)["peak_count"] == len(SPOTS)


@pytest.mark.parametrize("marker", [-32768, 32767])
@pytest.mark.parametrize(("photon_count", "sigma"), [(1e6, 1.5), (1e7, 1.0), (1e7, 2.0)])
def test_spot_whose_saturated_center_touches_a_gap_or_an_edge_is_one_peak(marker, photon_count, sigma):
    centers = [(row, column) for row in (1, 110, 180, 298) for column in (32, 130, 290)]
    image = draw_counts(1 + compute_spots(photon_count, sigma, centers), "i4").clip(max=32767).astype("i2")
    image[112:140] = image[179:183] = marker
    assert classify_image(image)["peak_count"] == len(centers)


def test_frame_whose_cut_spots_may_be_two_each_is_unclassified():
    image = draw_counts(2 + compute_spots(2000, 1.5, SPOTS[:6]), "i2")
    image[39:42] = image[109:112] = -32768
    record = classify_image(image)
    assert record["peak_count"] == 6 and record["unclassified_reason"].endswith(": 6 cut")


@pytest.mark.parametrize("value", [900, 2000])
def test_spot_above_saturation_value_is_no_evidence_of_a_blank_frame(value):
    """2000 is no marker of uint16, and the start message has a mask without these pixels."""
    image = np.ones(SHAPE, "u2")
    for row, column in SPOTS:
        image[row : row + 2, column : column + 2] = value
    result = classify_image(image, saturation_value=1000, pixel_mask=np.zeros(SHAPE, "u4"))
    assert result["is_hit"], result


@pytest.mark.parametrize("masked_value", [0, 65535])
def test_value_of_masked_pixels_does_not_change_the_peak_count(masked_value):
    image, mask = np.ones(SHAPE, "u2"), np.zeros(SHAPE, "u4")
    for row, column in SPOTS[:6]:
        mask[row + 2, column : column + 20] = 1
        for offset in (1, 17):
            image[row : row + 2, column + offset : column + offset + 2] = [[200, 201], [202, 300]]
    image[mask != 0] = masked_value
    result = classify_image(image, pixel_mask=mask)
    assert (result["peak_count"], result["is_hit"]) == (12, True)


def draw_saturated_spots(value, dtype="u2", spots=SPOTS):
    image = draw_counts(2, dtype)
    for row, column in spots:
        image[row : row + 2, column : column + 2] = value
    return image


@pytest.mark.parametrize(("dtype", "value"), [("u1", 255), ("u2", 65534), ("i2", 32767), ("f4", math.inf)])
def test_frame_with_only_saturated_spots_is_unclassified(dtype, value):
    record = classify_image(draw_saturated_spots(value, dtype))
    assert record["unclassified_reason"] == "it has too few peaks, but further possible spots: 12 saturated"
    assert not classify_image(draw_saturated_spots(value, dtype, SPOTS[:9]))["is_hit"]


def test_saturated_spots_and_peaks_add_up_and_each_spot_counts_once():
    image = draw_counts(1 + compute_spots(1e6, 1.5, SPOTS[:9]), "i4").clip(max=32767).astype("i2")
    assert not classify_image(image)["is_hit"]
    image[280:282, 200:202] = 32767
    assert classify_image(image)["unclassified_reason"].endswith(": 1 saturated")


def test_single_saturated_pixels_are_possible_spots_only_if_single_pixels_are_peaks():
    image = draw_counts(1)
    image[7::61, 9::59] = 65535
    assert [classify_image(image, {"min_pixel_count": count})["is_hit"] for count in (1, 2)] == [True, False]


def test_markers_of_a_mask_that_was_applied_and_not_sent_are_those_of_every_frame():
    blank = draw_saturated_spots(65535)
    images = [blank, *(np.maximum(blank, np.roll(blank, step, 0)) for step in (10, 20)), blank]
    start = change_start(encode_run(blank, saturation_value=1000)[1], pixel_mask_enabled=True)
    wedge, _ = process_payloads([encode_run(image)[0] for image in images], start)
    assert (wedge.hit_frames.get_marked_frames(), wedge.unclassified_frames) == (set(), {1, 2})
    assert process_payloads([encode_run(draw_saturated_spots(1001))[0]], start)[0].unclassified_frames == {0}


@pytest.mark.parametrize(
    ("spacing", "width", "height"),
    [(3, 0.5, 100), (4, 0.7, 100), (4, 0.7, 30), (4, 1, 300), (5, 0.7, 100), (5, 1, 1e4), (6, 1, 100), (8, 2, 300)],
)
def test_frame_of_dense_spots_is_kept(spacing, width, height):
    centers = [(100 + spacing * row, 100 + spacing * column) for row, column in np.ndindex(12, 12)]
    assert classify_image(draw_counts(2 + compute_spots(height, width, centers)))["is_hit"]


@pytest.mark.parametrize("offset", [0, 5, -5])
@pytest.mark.parametrize("background", [0.002, 2, 30])
@pytest.mark.parametrize("scale", [1e-6, 0.01, 0.08])
def test_spots_of_an_image_with_less_gain_than_the_parameter_are_kept(scale, background, offset):
    blank, image = (scale * (draw_counts(background + spots, "f4") + offset) for spots in (0, compute_spots()))
    assert not classify_image(blank)["is_hit"]
    assert classify_image(image)["is_hit"]


def test_gain_parameter_that_is_too_high_is_named():
    record = classify_image(draw_counts(2 + compute_spots()), {"gain": 41})
    assert record["unclassified_reason"].endswith(": 12 visible only with a gain of 1")


@pytest.mark.parametrize("background", [0.3, 30, 300])
@pytest.mark.parametrize("sigma_count", [12, 100])
def test_many_hot_pixels_make_no_hit_and_hide_no_spot(background, sigma_count):
    noise = math.sqrt(background + 1)
    images, other = np.random.default_rng(0).poisson(background, (2, 16, *SHAPE)).astype("u2")
    images[:, 5::20, 5::25] = other[:, 5::20, 5::25] = background + sigma_count * noise
    record, _ = classify_images([images, other])
    assert record["peak_count"] <= 2 and not record["is_hit"]
    images[0] += draw_counts(compute_spots(10 * noise))
    assert 12 <= classify_image(images)["peak_count"] <= 14


@pytest.mark.parametrize(
    ("background", "read_noise", "gain"), [(0, 20, 1), (0, 0.08, 1), (0.05, 0.05, 1), (3, 0.05, 1), (0.5, 0.5, 12.4)]
)
def test_blank_frame_with_read_noise_and_shared_charge_is_a_non_hit(background, read_noise, gain):
    generator, shape = np.random.default_rng(0), (2048, 2048)
    photons = generator.poisson(background, shape).astype("f4")
    shared_photons = 0.6 * photons + 0.1 * sum(np.roll(photons, step, axis) for step in (-1, 1) for axis in (0, 1))
    image = gain * shared_photons + read_noise * generator.standard_normal(shape, "f4")
    assert not classify_image(image, {"gain": gain})["is_hit"]


@pytest.mark.parametrize(("dtype", "offset"), [("u2", 1000), ("u2", 60_000), ("i2", -500), ("f4", 30)])
@pytest.mark.parametrize(("background", "height"), [(2, 100), (0.1, 20), (50, 400)])
def test_frame_of_dense_spots_on_a_large_offset_is_kept(dtype, offset, background, height):
    centers = [(100 + 3 * row, 100 + 3 * column) for row, column in np.ndindex(12, 12)]
    blank, image = (
        draw_counts(background + spots, dtype) + offset for spots in (0, compute_spots(height, 0.5, centers))
    )
    assert (classify_image(blank)["is_hit"], classify_image(image)["is_hit"]) == (False, True)


def test_hit_shows_that_the_markers_of_the_only_other_frame_are_no_dead_pixels():
    images = [draw_saturated_spots(65535), draw_counts(2 + compute_spots())]
    start = change_start(encode_run(images[0], saturation_value=60_000)[1], pixel_mask_enabled=True)
    wedge, _ = process_payloads([encode_run(image)[0] for image in images], start)
    assert (wedge.hit_frames.get_marked_frames(), wedge.unclassified_frames) == ({1}, {0})


@pytest.mark.parametrize(("dtype", "offset", "read_noise"), [("u2", 0, 0), ("u2", 1000, 0), ("f4", -50, 5)])
@pytest.mark.parametrize(
    ("spacing", "width", "count", "angle"), [(3, 0.6, 20, 0.8), (3.5, 0.5, 8, 0), (4, 0.85, 8, 0.7), (2.5, 0.5, 12, 0)]
)
def test_frame_of_dense_spots_between_the_pixels_is_kept(dtype, offset, read_noise, spacing, width, count, angle):
    rotation = [[math.cos(angle), math.sin(angle)], [-math.sin(angle), math.cos(angle)]]
    centers = np.indices((count, count)).reshape(2, -1).T @ rotation * spacing + 120.3
    noise = np.random.default_rng(1).normal(offset, read_noise, SHAPE).astype(dtype)
    blank, image = (draw_counts(30 + spots, dtype) + noise for spots in (0, compute_spots(300, width, centers)))
    assert (classify_image(blank)["is_hit"], classify_image(image)["is_hit"]) == (False, True)


def compute_patch(height, width=1, spacing=4, count=6, corner=(116, 116)):
    return compute_spots(height, width, np.indices((count, count)).reshape(2, -1).T * spacing + corner)


@pytest.mark.parametrize(
    ("background", "height", "width", "spacing", "count", "corner"),
    [
        (0.1, 10, 1, 4, 6, (116, 116)),
        (0.05, 3, 1, 3.7, 17, (60.5, 200)),
        (3, 18, 1.5, 5.7, 7, (0, 140)),
        (40, 45, 1.4, 3.9, 9, (250, 130.3)),
        (1.5, 8, 1.2, 5, 24, (90, 100)),
    ],
)
def test_frame_of_faint_overlapping_spots_is_kept(background, height, width, spacing, count, corner):
    photons = background * (1 + COLUMNS / 1000) + compute_patch(height, width, spacing, count, corner)
    assert "dense" in classify_image(draw_counts(photons))["unclassified_reason"]


@pytest.mark.parametrize(("dtype", "gain", "offset"), [("i4", 1, 1000), ("f4", 12.4, -50), ("f8", 0.01, 0)])
def test_patch_is_kept_in_any_panel_with_any_gain_offset_and_invalid_pixels(dtype, gain, offset):
    blank, image = (draw_counts(0.5 + spots, dtype) * gain + offset for spots in (0, compute_patch(5)))
    for each in (blank, image):
        each[5::59, 3::61] = 200 * gain + offset
    options = {"pixel_mask": np.stack([(ROWS * 7 + COLUMNS) % 50 == 0] * 2)}
    records = [classify_image(np.stack([blank, each]), {"gain": max(gain, 1)}, **options) for each in (blank, image)]
    assert [record["is_hit"] for record in records] == [False, True]


@pytest.mark.parametrize("height", [5, 60, 1000])
def test_smooth_scatter_is_no_patch(height):
    rows, columns = ROWS - 150, COLUMNS - 160
    radii = np.hypot(rows, columns)
    halo, spot = np.exp(-(radii**2) / 648) * (radii > 12), np.exp(-(radii**2) / 128)
    jet = np.exp(-(((columns + 0.2 * rows) / 10) ** 2) - (radii / 50) ** 2) * (radii > 25)
    assert not any(classify_image(draw_counts(0.6 + height * each))["is_hit"] for each in (halo, spot, jet))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the area is no rougher than its noise")
def test_frame_of_faint_spots_that_merge_into_a_smooth_area_is_kept():
    photons = 0.05 * (1 + COLUMNS / 1000) + compute_patch(3, 1.4, 3.7, 17, (60.5, 200))
    assert classify_image(draw_counts(photons))["is_hit"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the ring crosses the border of every window")
def test_frame_of_faint_overlapping_spots_on_a_ring_is_kept():
    ring = 10 * np.exp(-(((np.hypot(ROWS + 100, COLUMNS - 126) - 226) / 3) ** 2) / 2)
    assert classify_image(draw_counts(0.1 + ring + compute_patch(8, 1.2)))["is_hit"]


@pytest.mark.parametrize("wedge_size", [1, 80])
def test_scatter_that_most_frames_have_is_no_patch_but_a_crystal_of_many_consecutive_frames_is(wedge_size):
    generator, run_name, kept_frames = np.random.default_rng(0), uuid.uuid4().hex, []
    background, patch = 0.1 + compute_patch(3, count=12, corner=(210, 240)), compute_patch(7, 0.9, count=9)
    images = [
        generator.poisson(background * generator.uniform(0.6, 1.4) + patch * (number >= 60)).astype("u2")
        for number in range(80)
    ]
    assert classify_image(images[0])["is_hit"]
    for first in range(0, 80, wedge_size):
        payloads = [encode_run(image)[0] for image in images[first : first + wedge_size]]
        kept_frames += [
            each["frame"] for each in process_payloads(payloads, None, run_name, first)[1] if each["is_hit"]
        ]
    assert kept_frames == [*range(8 if wedge_size == 1 else 0), *range(60, 80)]


def draw_sharp_spots(generator, height, spot_count):
    means, (rows, columns) = np.full((1024, 1024), 30.0), np.mgrid[-3:4, -3:4]
    for row, column in itertools.islice(np.ndindex(4, 5), spot_count):
        squares = (rows - generator.uniform(-0.5, 0.5)) ** 2 + (columns - generator.uniform(-0.5, 0.5)) ** 2
        means[97 + 200 * row :, 97 + 200 * column :][:7, :7] += height * np.exp(-squares / (2 * 0.42**2))
    return generator.poisson(means).astype("u2")


def test_hot_pixels_make_no_weak_hit_a_non_hit():
    generator = np.random.default_rng(0)
    for _ in range(15):
        image = draw_sharp_spots(generator, 100, 20)
        assert classify_image(image)["is_hit"]
        image[25:1000:50, 20:1000:40] = 2000
        assert classify_image(image)["is_hit"]


@pytest.mark.parametrize("wedge_size", [1, 3, 24])
def test_many_hot_pixels_cost_no_hit_of_narrow_peaks_and_keep_no_blank_frame(wedge_size):
    """Each spot has one neighbor, which fails the threshold of an image with so many hot pixels."""
    images = np.random.default_rng(0).poisson(100, (24, 1024, 1024)).astype("u2")
    for index, image in enumerate(images[1::2]):
        image[500, 20 + index : 1000 : 80], image[500, 21 + index : 1001 : 80] = 250, 142
    hit_frames = {record["frame"] for record in classify_images(images) if record["is_hit"]}
    assert hit_frames == set(range(1, 24, 2))
    images[:, 10::20, 10::20] = 2000
    payloads, start, kept_frames = [encode_run(image)[0] for image in images], encode_run(images[0])[1], set()
    for first in range(0, 24, wedge_size):
        _, records = process_payloads(payloads[first : first + wedge_size], start, f"hot-{wedge_size}", first)
        kept_frames |= {record["frame"] for record in records if record["is_hit"]}
    assert kept_frames == hit_frames | ({0} if wedge_size == 1 else set())


def test_saturated_spots_in_a_wedge_of_one_frame_are_kept():
    payload, start = encode_run(draw_saturated_spots(65535), saturation_value=60_000)
    assert process_payloads([payload], change_start(start, pixel_mask_enabled=True))[0].unclassified_frames == {0}


def test_only_other_frames_of_the_run_show_that_the_markers_of_a_short_wedge_are_dead_pixels():
    blank = draw_saturated_spots(65535)
    spots = np.maximum(blank, np.roll(blank, 10, 0))
    start = change_start(encode_run(blank, saturation_value=60_000)[1], pixel_mask_enabled=True)

    def list_unclassified_frames(run_name, first_frame, images):
        payloads = [encode_run(image)[0] for image in images]
        return sorted(process_payloads(payloads, start, run_name, first_frame)[0].unclassified_frames)

    assert [list_unclassified_frames("markers", number, [blank]) for number in (0, 0, 1)] == [[0], [0], []]
    assert list_unclassified_frames("markers", 2, [spots]) == [2]
    assert list_unclassified_frames("markers", 3, [spots, spots]) == [3, 4]
    assert list_unclassified_frames("markers", 5, [spots] * 20) == list(range(5, 25))
    assert list_unclassified_frames("markers", 25, [blank] * 20) == []
    assert list_unclassified_frames("other-markers", 5, [blank]) == [5]
