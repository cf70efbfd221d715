"""The valid pixels and the chunks of the file that an external program reads.

The tests of real programs are skipped unless the program is on PATH.
"""

import io
import json
import shlex
import shutil

import h5py
import hdf5plugin
import numpy as np
import pytest

from wedgeline import Frame, InvalidRequestError
from wedgeline.errors import StorageError
from wedgeline.formats.pixel_validity import MAX_INTEGER_LIMIT
from wedgeline.formats.wedge_file import write_wedge_file
from wedgeline.synthetic.stream_v2 import SyntheticSeries, encode_array
from wedgeline.worker.command import create_command_processor
from wedgeline.worker.program_input import rewrite_images
from wedgeline.worker.wedge import Wedge

UNALIGNED_PANELS = [(range(1), range(1))] * 2
SHAPE = (200, 300)
SERIES = SyntheticSeries(1, SHAPE)
# The dtype, the fields of the start message, valid values and invalid values.
CASES = [
    ("float32", {}, [-1e6, -0.5, 0, 3e9], [np.nan, np.inf, -np.inf]),
    ("float16", {"saturation_value": 70_000}, [-0.5, 65_504], [np.nan, np.inf]),
    ("float64", {"underload_value": -0.5, "saturation_value": 1000.7}, [-0.5, -0.3, 1000.5], [-0.6, 1000.8, np.nan]),
    ("float32", {"underload_value": 0.25, "saturation_value": 100.1}, [0.25, 100.1], [0.2, 100.2]),
    ("float32", {"error_value": -1}, [-0.5, 0], [-1, -1.5]),
    ("float32", {"error_value": 500}, [499.5], [500, 500.5]),
    ("uint8", {}, [0, 253], [254, 255]),
    ("uint16", {"saturation_value": 1000.7}, [0, 1000], [1001, 65534, 65535]),
    ("uint32", {}, [0, 2**31 - 1024], [2**32 - 2, 2**32 - 1]),
    ("int16", {"underload_value": -2.5}, [-2, 32765], [-3, -32768, 32766, 32767]),
    ("int32", {}, [-5, 2**30], [-(2**31), 2**31 - 2, 2**31 - 1]),
]
DIALS_READER = """
import json, sys
from dxtbx.model.experiment_list import ExperimentListFactory
images = ExperimentListFactory.from_filenames(sys.argv[1:])[0].imageset
print(json.dumps(list(images.get_mask(0)[0].as_1d()[:300])))
"""


def create_wedge(image, frame_numbers=(0,), attachments=None, **start_fields):
    payload = SERIES.encode_image(0, data={"threshold_1": encode_array(image, "bslz4")})
    start = SERIES.encode_start(**{"pixel_mask": None, "saturation_value": None} | start_fields)
    return Wedge(
        run_name="run",
        wedge_index=0,
        frame_numbers=frame_numbers,
        iter_frames=lambda: (Frame(number, payload) for number in frame_numbers),
        attachments={"start.cbor": start, **(attachments or {})},
    )


def create_case(dtype, start_fields, valid_values, invalid_values):
    """Return a wedge whose first row starts with the values, its image, and whether each of the values is valid."""
    image, values = np.ones(SHAPE, dtype), valid_values + invalid_values
    image[0, : len(values)] = values
    return create_wedge(image, **start_fields), image, [True] * len(valid_values) + [False] * len(invalid_values)


def run_command(command, wedge, directory, output_format=None):
    return create_command_processor(command, output_format, directory)(wedge)


@pytest.mark.parametrize("case", CASES)
def test_readers_that_take_integer_limits_see_exactly_the_valid_pixels(tmp_path, case):
    wedge, image, expected = create_case(*case)
    assert wedge.find_valid_pixels(image)[0, : len(expected)].tolist() == expected
    with h5py.File(io.BytesIO(run_command("cat {input_file}", wedge, tmp_path))) as file:
        values, detector = file["/entry/data/data"][0, 0, : len(expected)], file["/entry/instrument/detector"]
        lowest, highest = (int(detector[name][()]) for name in ("underload_value", "saturation_value"))
    assert np.isfinite(values).all() and [lowest <= value <= highest for value in values.tolist()] == expected
    np.testing.assert_array_equal(values[expected], image[0, : len(expected)][expected])
    lines = run_command("cat {geometry}", wedge, tmp_path).decode().splitlines()
    flags = {name: int(value) for name, _, value in (line.partition(" = ") for line in lines) if "flag_" in name}
    assert max(map(abs, flags.values())) <= MAX_INTEGER_LIMIT
    values = values.astype("float32")
    assert ((values >= flags["flag_lessthan"]) & (values <= flags.get("flag_morethan", np.inf))).tolist() == expected


@pytest.mark.skipif(shutil.which("libtbx.python") is None, reason="DIALS is not on PATH")
@pytest.mark.parametrize("case", CASES)
def test_dials_trusts_exactly_the_valid_pixels(tmp_path, case):
    wedge, _, expected = create_case(*case)
    output = run_command(shlex.join(["libtbx.python", "-c", DIALS_READER]) + " {input_file}", wedge, tmp_path)
    assert json.loads(output)[: len(expected)] == expected


@pytest.mark.skipif(shutil.which("indexamajig") is None, reason="indexamajig is not on PATH")
@pytest.mark.parametrize(("value", "peak_count"), [(1000.5, 1), (1000.8, 0), (np.nan, 0), (np.inf, 0)])
def test_crystfel_finds_a_peak_only_in_valid_pixels(tmp_path, monkeypatch, value, peak_count):
    monkeypatch.setenv("HDF5_PLUGIN_PATH", hdf5plugin.PLUGIN_PATH)
    image = np.random.default_rng(0).poisson(5, SHAPE).astype("float32")
    image[50:52, 70:72] = value
    command = "indexamajig -i {input_list} -o {output} -g {geometry} --temp-dir={scratch} --indexing=none"
    command += " --peaks=peakfinder8 --threshold=100"
    stream = run_command(command, create_wedge(image, saturation_value=1000.7), tmp_path, "crystfel")
    assert b"\nnum_peaks = %d\n" % peak_count in stream


def format_panel(name, min_fs, max_fs):
    return f"{name}/min_ss = 0\n{name}/max_ss = 199\n{name}/min_fs = {min_fs}\n{name}/max_fs = {max_fs}\n".encode()


@pytest.mark.parametrize(
    ("geometry", "modules", "chunk_shape"),
    [
        (b"p0/min_fs = 0\n;p1/min_fs = 0\nbad_a/min_fs = 0\n", None, SHAPE),
        (b"p0/min_fs = 0\np1/min_fs=150\n", None, (128, 128)),
        (
            b"",
            [{"corner": [0, 0, 0], "data_origin": [row, 0], "data_size": [100, 300]} for row in (0, 100)],
            (100, 300),
        ),
        (
            b"",
            [{"corner": [0, 0, 0], "data_origin": [row, 0], "data_size": [99, 300]} for row in (0, 101)],
            (128, 128),
        ),
        (format_panel("a", 0, 149) + format_panel("b", 150, 299), None, (200, 150)),
        (format_panel("a", 0, 148) + format_panel("b", 149, 299), None, (128, 128)),
    ],
)
def test_images_of_several_panels_have_one_chunk_for_each_tile(tmp_path, geometry, modules, chunk_shape):
    image = np.random.default_rng(0).poisson(5, SHAPE).astype("uint16")
    wedge = create_wedge(image, [0, 2], {"a.geom": geometry}, modules=modules)
    content = run_command("sh -c 'cat $0' {input_file} {attachment:a.geom}", wedge, tmp_path)
    with h5py.File(io.BytesIO(content)) as file:
        images = file["/entry/data/data"]
        assert (images.chunks[1:], images.attrs["channel"]) == (chunk_shape, "threshold_1")
        np.testing.assert_array_equal(images, [image, np.full_like(image, 65535), image])
        assert file["/entry/instrument/detector/pixel_mask"].chunks == (128, 128)


@pytest.mark.parametrize(("command", "output_format"), [("cat {geometry}", None), ("true {output}", "dials")])
def test_program_that_would_use_an_impossible_geometry_is_not_started(tmp_path, command, output_format):
    wedge = create_wedge(np.ones(SHAPE, "uint16"), incident_wavelength=1e-10)
    with pytest.raises(InvalidRequestError, match=r"wavelength is 1e-10 angstroms.*run reprocess"):
        run_command(command, wedge, tmp_path, output_format)
    with pytest.warns(UserWarning, match="wavelength is 1e-10 angstroms"):
        assert run_command("echo ran", wedge, tmp_path) == b"ran\n"


@pytest.mark.parametrize("compression", ["bslz4", "bszstd", "lz4", None])
@pytest.mark.parametrize(("shape", "dtype"), [((3, 131, 257), "u4"), ((5, 7), "u1"), ((129, 128), "i2")])
def test_tiles_have_the_pixels_of_every_layout(tmp_path, compression, shape, dtype):
    image, path = np.random.default_rng(0).poisson(5, shape).astype(dtype), tmp_path / "wedge.h5"
    payload = SERIES.encode_image(0, data={"threshold_1": encode_array(image, compression)})
    channels = write_wedge_file(path, "run", range(2), [(1, payload)], None).channels
    rewrite_images(path, channels, None, UNALIGNED_PANELS)
    with h5py.File(path) as file:
        images = file["/entry/data/data"]
        assert images.fletcher32 and max(images.chunks) <= 128
        np.testing.assert_array_equal(images, [np.full(shape, channels[0].mask_value), image])


def test_damaged_image_is_not_rewritten_with_a_new_checksum(tmp_path):
    payload, path = SERIES.encode_image(0, data={"a": encode_array(np.ones(SHAPE, "u2"), None)}), tmp_path / "wedge.h5"
    channels = write_wedge_file(path, "run", range(1), [(0, payload)], None).channels
    path.write_bytes(path.read_bytes().replace(b"\1\0" * 1000, b"\2\0" * 1000, 1))
    with pytest.raises(StorageError, match=r"image 0 of .* differs from what was written"):
        rewrite_images(path, channels, None, UNALIGNED_PANELS)
