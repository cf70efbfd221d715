import cbor2
import h5py
import numpy as np
import nxmx
import pytest

from wedgeline import Frame, InvalidRequestError
from wedgeline.formats.geometry import Geometry, Module
from wedgeline.formats.image_format import ImageEncoder, ImageFormat
from wedgeline.formats.pixels import TYPE_TAGS
from wedgeline.formats.stream_v2 import parse_image, parse_start
from wedgeline.formats.wedge_file import iter_intact_frames, write_wedge_file
from wedgeline.synthetic.stream_v2 import SyntheticSeries

ENCODER = ImageEncoder(ImageFormat((4, 6), "uint16"))
IMAGE = np.zeros((4, 6), "uint16")


def create_geometry(**fields):
    return Geometry(**{"wavelength": 1.3, "distance": 0.1, "pixel_size": 75e-6, "sensor_thickness": 320e-6} | fields)


def write_image(path, image_format, image):
    payload = ImageEncoder(image_format).encode_image(0, image)
    write_wedge_file(path, "run", range(1), [(0, payload)], parse_start(image_format.encode_start()))
    return payload


@pytest.mark.parametrize("compression", ["bslz4", None])
@pytest.mark.parametrize("shape", [(1, 3), (301, 263), (3, 17, 5)])
@pytest.mark.parametrize("dtype", [dtype.name for dtype in TYPE_TAGS])
def test_every_bit_survives_in_the_array_and_in_the_file(tmp_path, dtype, shape, compression):
    data = np.random.default_rng(0).bytes(np.empty(shape, dtype).nbytes)
    image = np.asfortranarray(np.frombuffer(data, dtype).reshape(shape))
    payload = write_image(tmp_path / "wedge.h5", ImageFormat(shape, dtype, compression), image)
    array = Frame(0, payload).to_array()
    assert (array.shape, array.dtype, array.tobytes(), array.flags.writeable) == (shape, dtype, data, True)
    assert cbor2.loads(payload)["type"] == "image"
    assert dict(iter_intact_frames(tmp_path / "wedge.h5")) == {0: payload}
    with h5py.File(tmp_path / "wedge.h5") as file:
        dataset = file["/entry/data/data"]
        assert dataset[0].tobytes() == data
        assert dataset.id.read_direct_chunk((0,) * dataset.ndim)[1][:-4] == parse_image(payload).get_channel().chunk


def test_format_is_restored_from_the_start_message():
    geometry = create_geometry(modules=[Module(np.array([0.0, 0.01 * index, 0.0])) for index in range(2)])
    mask = np.arange(48).reshape(2, 4, 6) % 5 == 0
    image_format = ImageFormat([2, 4, 6], np.float32, None, mask, geometry, saturation_value=np.float32(1e6))
    restored_format = ImageFormat.from_start(parse_start(image_format.encode_start()))
    assert restored_format == image_format != ImageFormat((2, 4, 6), "float32")
    assert (restored_format.shape, restored_format.geometry.modules[1].corner) == ((2, 4, 6), (0, 0.01, 0))
    np.testing.assert_array_equal(restored_format.pixel_mask, mask)
    assert ImageFormat.from_start(parse_start(SyntheticSeries(1).encode_start())) is None


@pytest.mark.parametrize(
    ("shape", "regions", "expected_origin"),
    [
        ((12, 4, 6), [{}] * 12, [11, 0, 0]),
        ((48, 6), [{"data_origin": (4 * index, 0), "data_size": (4, 6)} for index in range(12)], [44, 0]),
    ],
)
def test_nxmx_reader_finds_each_module_at_its_position(tmp_path, shape, regions, expected_origin):
    modules = [Module((0.01 * index, -0.02, 0.001), (0, 1, 0), (1, 0, 0), **regions[index]) for index in range(12)]
    image_format = ImageFormat(shape, "int32", geometry=create_geometry(modules=modules))
    write_image(tmp_path / "wedge.h5", image_format, np.zeros(shape, "int32"))
    with h5py.File(tmp_path / "wedge.h5") as file:
        stored_modules = nxmx.NXmx(file).entries[0].instruments[0].detectors[0].modules
        for index, module in zip(range(12), stored_modules, strict=True):
            chain = nxmx.get_dependency_chain(module.fast_pixel_direction.depends_on)
            assert nxmx.get_cumulative_transformation(chain)[0, :3, 3] == pytest.approx([10 * index, -20, 101])
            assert list(module.fast_pixel_direction.vector) == [0, 1, 0]
        assert list(stored_modules[11].data_origin) == expected_origin


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"shape": (4,)}, "shape is"),
        ({"shape": (4, 0)}, "shape is"),
        ({"shape": (4.0, 6)}, "shape is"),
        ({"shape": (20_000, 20_000)}, "size of an image"),
        ({"shape": (2000, 1, 1)}, "number of modules"),
        *[({"dtype": dtype}, "dtype is") for dtype in (">u2", "bool", "complex64", "O", "pixel", None)],
        ({"compression": "gzip"}, "compression is 'gzip'"),
        ({"pixel_mask": IMAGE.T}, r"pixel_mask has the shape \(6, 4\)"),
        ({"saturation_value": float("nan")}, "saturation_value is nan"),
        ({"geometry": "detector.geom"}, "geometry is invalid"),
        ({"geometry": create_geometry(wavelength=0, beam_center=(1, 1))}, "wavelength"),
        ({"geometry": create_geometry()}, "one of beam_center and modules"),
        ({"shape": (2, 4, 6), "geometry": create_geometry(beam_center=(1, 1))}, "no modules, expected 2"),
        ({"geometry": create_geometry(modules=[Module((0, 0, 0))] * 2)}, "2 entries, expected 1"),
        ({"geometry": create_geometry(modules=[Module((0, 0, 0), (0, 1, 0))])}, "orthogonal unit vectors"),
        ({"geometry": create_geometry(modules=[Module((0, 0, 0), data_origin=(1, 0))])}, "one rectangle inside"),
    ],
)
def test_invalid_format_is_refused(fields, message):
    with pytest.raises(InvalidRequestError, match=message):
        ImageFormat(**{"shape": (4, 6), "dtype": "uint16"} | fields)


def test_metadata_is_restored_and_its_order_does_not_change_the_message():
    metadata = {"pulse_id": np.uint64(2**63), "laser": {"on": np.True_, "delay": 0.1}, "xy": np.arange(2), "raw": b"\0"}
    payload = ENCODER.encode_image(0, IMAGE, metadata)
    expected = {"pulse_id": 2**63, "laser": {"on": True, "delay": 0.1}, "xy": [0, 1], "raw": b"\0"}
    assert Frame(0, payload).metadata == expected
    assert ENCODER.encode_image(0, IMAGE, dict(reversed(expected.items()))) == payload
    assert Frame(0, ENCODER.encode_image(0, IMAGE)).metadata == Frame(0, b"opaque").metadata == {}
    assert Frame(0, SyntheticSeries(1).encode_image(0, user_data="dark")).metadata == "dark"


@pytest.mark.parametrize(
    ("metadata", "message"),
    [
        ([1], "expected a mapping"),
        ({1: 2}, "not a string"),
        ({"id": 2**64}, r"metadata\['id'\] is"),
        ({"id": {3}}, r"metadata\['id'\] is set"),
        ({"id": "\ud800"}, "not valid Unicode"),
        ({"id": bytes(70_000)}, "size of metadata"),
    ],
)
def test_invalid_metadata_is_refused(metadata, message):
    with pytest.raises(InvalidRequestError, match=message):
        ENCODER.encode_header(0, metadata)
