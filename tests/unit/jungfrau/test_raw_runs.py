"""A processor gets photon counts from a raw run that has a calibration, and never takes raw values for counts."""

import io

import numpy as np
import pytest

from tests.support.jungfrau import (
    INVALID,
    PHOTON_COUNTS,
    create_raw_frame,
    create_raw_image,
    create_uniform_calibration,
    encode_raw_start,
)
from wedgeline import Geometry, ImageFormat, InvalidRequestError
from wedgeline.formats.hdf5 import h5py
from wedgeline.formats.nxmx import Channel
from wedgeline.formats.nxmx_warnings import list_warnings
from wedgeline.formats.stream_v2 import parse_start
from wedgeline.formats.wedge_file import write_wedge_file
from wedgeline.jungfrau.calibration import MaskBit, encode_calibration
from wedgeline.worker.command import create_command_processor
from wedgeline.worker.raw_conversion import convert_wedge
from wedgeline.worker.wedge import Wedge

SHAPE = (2, 512)
ENERGY = {"photon_energy_kev": 10}
RAW_FORMAT = ImageFormat(SHAPE, "uint16", pixel_mask=np.arange(1024).reshape(SHAPE) == 6, saturation_value=50)
MASK = np.zeros(SHAPE)
MASK[0, 4:6] = MaskBit.NOISY, MaskBit.DOUBLE_SIZE
CALIBRATION = encode_calibration(create_uniform_calibration(SHAPE, MASK, module_ids=(7,), exposure_length=100))


def create_wedge(metadata=ENERGY, image_format=RAW_FORMAT, daq_info=0, frame_metadata=(), **start_fields):
    image = create_raw_image(image_format.shape)
    entries = dict(frame_metadata, daq_info=daq_info)
    frames = [create_raw_frame(number, image, {"id": number, **entries}) for number in (4, 5)]
    attachments = {"start.cbor": encode_raw_start(image_format, **start_fields), "jungfrau.calibration": CALIBRATION}
    return Wedge(
        run_name="raw",
        wedge_index=2,
        frame_numbers=range(4, 6),
        iter_frames=lambda: iter(frames),
        metadata=metadata,
        attachments=attachments,
    )


def read_counts(wedge):
    return next(convert_wedge(wedge, "test").iter_frames()).to_array()[0, :4].tolist()


def test_function_gets_counts_with_both_masks_and_shares_its_marks():
    source = create_wedge()
    wedge = convert_wedge(source, "test")
    frames = list(wedge.iter_frames())
    assert [(frame.number, frame.metadata["id"]) for frame in frames] == [(4, 4), (5, 5)]
    image = frames[1].to_array()
    assert image[0, :8].tolist() == [*PHOTON_COUNTS, INVALID, *PHOTON_COUNTS[1:]]
    assert np.flatnonzero(~wedge.find_valid_pixels(image)).tolist() == [4, 5, 6]
    assert wedge.hit_frames is source.hit_frames and wedge.counters is source.counters
    assert convert_wedge(wedge, "test") is wedge


def test_program_gets_an_nxmx_file_of_counts(tmp_path):
    result = create_command_processor("cat {input_file}", None, tmp_path)(convert_wedge(create_wedge(), "test"))
    with h5py.File(io.BytesIO(result)) as file:
        detector = file["/entry/instrument/detector"]
        assert file["/entry/definition"][()] == b"NXmx"
        assert file["/entry/data/data"][1, 0, :5].tolist() == [*PHOTON_COUNTS, INVALID]
        assert np.flatnonzero(detector["pixel_mask"]).tolist() == [4, 5, 6]
        assert (detector["underload_value"][()], detector["saturation_value"][()]) == (-32767, 32765)
        assert list(file["/entry/metadata/id"]) == [4, 5]


def test_photon_energy_comes_from_the_metadata_or_the_geometry():
    geometry = Geometry(wavelength=1.23984, distance=0.1, pixel_size=75e-6, sensor_thickness=3e-4, beam_center=(1, 1))
    with_geometry = ImageFormat(SHAPE, "uint16", geometry=geometry)
    assert read_counts(create_wedge({}, with_geometry)) == list(PHOTON_COUNTS)
    assert read_counts(create_wedge({"user_data": {"photon_energy_kev": "5"}}, with_geometry)) == [2, 40, 200, 0]
    assert read_counts(create_wedge(ENERGY | {"user_data": {"photon_energy_kev": "5"}})) == list(PHOTON_COUNTS)


def test_runs_with_one_calibration_read_it_once():
    read_counts(create_wedge())
    del (wedge := create_wedge()).attachments["jungfrau.calibration"]
    assert read_counts(wedge) == list(PHOTON_COUNTS)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"metadata": {"user_data": "text"}}, "no photon_energy_kev"),
        ({"image_format": ImageFormat((4, 512), "uint16")}, r"shape \(2, 512\), but the images have \(4, 512\)"),
        ({"module_ids": [8]}, "module 0 has modId 8, but the calibration is for modId 7"),
        ({"daq_info": 1}, "frame 4 cannot be converted: .* high gain and storage cell 0, but .* normal gain"),
        ({"daq_info": 2}, "a fixed gain stage"),
        ({"daq_info": 3 << 8}, "storage cell 3"),
        ({"frame_metadata": {"exposure_length": 1000}}, "exposure time of 100 us, but the darks .* had 10 us"),
        ({"frame_metadata": {"other_photon_energy_kev": 12.0}}, "taken at 12.0 keV, but the run has 10 keV"),
    ],
)
def test_calibration_that_does_not_apply_is_refused(options, message):
    with pytest.raises(InvalidRequestError, match=message):
        read_counts(create_wedge(**options))


def test_event_code_forced_gain_and_an_unknown_module_id_are_no_mismatch():
    assert read_counts(create_wedge(daq_info=0xAB3020, module_ids=[None])) == list(PHOTON_COUNTS)


def test_raw_values_reach_no_program_and_no_pixel_test(tmp_path):
    wedge = create_wedge()
    with pytest.raises(InvalidRequestError, match=r"raw JUNGFRAU values .* --attach jungfrau.calibration=FILE"):
        create_command_processor("cat {input_file}", None, tmp_path)(wedge)
    with pytest.raises(InvalidRequestError, match="raw JUNGFRAU values"):
        wedge.find_valid_pixels(next(wedge.iter_frames()).to_array())


def test_transform_can_convert_raw_values_itself(tmp_path):
    def transform(frame, wedge):
        return frame.to_array() / 100

    wedge = create_wedge(image_format=ImageFormat(SHAPE, "uint16"))
    with h5py.File(io.BytesIO(create_command_processor("cat {input_file}", None, tmp_path, transform)(wedge))) as file:
        assert (file["/entry/definition"][()], file["/entry/data/data"][0, 0, 0]) == (b"NXmx", 34)


def test_exported_raw_values_are_not_nxmx(tmp_path):
    wedge = create_wedge()
    start, frames = parse_start(wedge.attachments["start.cbor"]), wedge.iter_frames()
    write_wedge_file(
        tmp_path / "raw.h5", "raw", range(4, 6), ((frame.number, frame.payload) for frame in frames), start
    )
    with h5py.File(tmp_path / "raw.h5") as file:
        assert "definition" not in file["entry"] and file["/entry/pixel_encoding"][()] == b"jungfrau_raw"
        np.testing.assert_array_equal(file["/entry/data/data"][0], create_raw_image(SHAPE))
    assert "raw JUNGFRAU values" in list_warnings([Channel("default", SHAPE, "<u2", "bslz4")], start)[0]
