"""No flipped bit of a wedge file reaches an HDF5 reader as a wrong pixel."""

import io
import random
import shutil
import subprocess

import h5py
import numpy as np
import pytest

from wedgeline.formats.fletcher32 import MODULUS, compute_fletcher32
from wedgeline.formats.pixels import create_array_item
from wedgeline.formats.stream_v2 import parse_image, parse_start
from wedgeline.formats.wedge_file import FileOrigin, iter_intact_frames, iter_intact_payloads, write_wedge_file
from wedgeline.synthetic.stream_v2 import SyntheticSeries
from wedgeline.worker.program_input import rewrite_images

COMPRESSIONS = ["bslz4", "bszstd", "lz4", None]
DETECTOR_NAMES = ("pixel_mask", "saturation_value", "underload_value", "module/data_origin", "module/data_size")
PIXEL_PATHS = ["/entry/data/data", *(f"/entry/instrument/detector/{name}" for name in DETECTOR_NAMES)]


def write_images(path, compression):
    series = SyntheticSeries(3, (16, 16), compression=compression)
    frames, start = [(number, series.encode_image(number)) for number in (0, 2)], parse_start(series.encode_start())
    return write_wedge_file(path, "run", range(3), frames, start, FileOrigin("registry", 1)), start


def read_pixels(data):
    with h5py.File(io.BytesIO(data)) as file:
        return [file[path][()].tolist() for path in PIXEL_PATHS]


def flip_bit(data, offset, bit):
    return data[:offset] + bytes([data[offset] ^ 1 << bit]) + data[offset + 1 :]


@pytest.mark.parametrize("size", [1, 2, 3, 719, 720, 721, *range(2 * MODULUS - 1, 2 * MODULUS + 3), 1_000_001])
def test_checksum_equals_that_of_the_hdf5_filter(size):
    for data in (random.Random(size).randbytes(size), bytes(size), b"\xff" * size, bytes(size - 1) + b"\1"):
        with h5py.File(io.BytesIO(), "w") as file:
            dataset = file.create_dataset("data", data=np.frombuffer(data, "u1"), chunks=(size,), fletcher32=True)
            assert dataset.id.read_direct_chunk((0,))[1] == data + compute_fletcher32(data)


@pytest.mark.parametrize(
    ("compression", "needs_tiles"), [*((compression, False) for compression in COMPRESSIONS), ("bslz4", True)]
)
def test_flipped_bit_gives_the_right_pixels_or_an_error(tmp_path, compression, needs_tiles):
    """The offsets are the first bytes of the datasets' headers, of the chunk indexes and of a chunk, and a sample."""
    contents, start = write_images(path := tmp_path / "wedge.h5", compression)
    rewrite_images(path, contents.channels, start, [(range(1), range(1))] * 2 if needs_tiles else [])
    data, generator = path.read_bytes(), random.Random(0)
    expected = read_pixels(data)
    with h5py.File(path) as file:
        images = file[PIXEL_PATHS[0]].id
        chunk = images.get_chunk_info(0)
        offsets = [chunk.byte_offset + offset for offset in (*range(20), *range(chunk.size - 8, chunk.size))]
        offsets += range(h5py.h5o.get_info(images).addr, h5py.h5o.get_info(images).addr + 120)
    entry_offset = data.index(chunk.byte_offset.to_bytes(8, "little"))
    offsets += [*range(entry_offset - 40, entry_offset + 40), *generator.sample(range(len(data)), 150)]
    error_count = 0
    for offset in offsets:
        try:
            assert read_pixels(flip_bit(data, offset, generator.randrange(8))) == expected, offset
        except (OSError, KeyError, RuntimeError, TypeError):
            error_count += 1
    assert error_count > 150


def test_verification_checks_the_fletcher32(tmp_path):
    write_images(path := tmp_path / "wedge.h5", "bslz4")
    with h5py.File(path) as file:
        chunk = file[PIXEL_PATHS[0]].id.get_chunk_info(0)
    path.write_bytes(flip_bit(path.read_bytes(), chunk.byte_offset + chunk.size - 1, 0))
    assert [number for number, _ in iter_intact_frames(path)] == [2]
    assert [row[0] for row, _ in iter_intact_payloads(path, verifies_chunks=False)] == [0, 2]


def test_chunk_that_is_too_large_for_the_chunk_index_is_compressed_again(tmp_path):
    series = SyntheticSeries(1, (16, 16))
    chunk = bytes(parse_image(series.encode_image(0)).get_channel().chunk) + bytes(1 << 24)
    item = create_array_item(series.shape, np.dtype("uint16"), "bslz4", chunk)
    frames = [(0, series.encode_image(0, data={"threshold_1": item}))]
    write_wedge_file(tmp_path / "wedge.h5", "run", range(1), frames, None)
    assert list(iter_intact_frames(tmp_path / "wedge.h5")) == frames
    with h5py.File(tmp_path / "wedge.h5") as file:
        assert np.array_equal(file[PIXEL_PATHS[0]][0], series.compute_image(0))


@pytest.mark.skipif(shutil.which("h5dump") is None, reason="h5dump is not on PATH")
def test_hdf5_of_the_system_verifies_the_checksum(tmp_path):
    write_images(path := tmp_path / "wedge.h5", None)
    command = ["h5dump", "-d", PIXEL_PATHS[0], "-b", "LE", "-o", tmp_path / "pixels", path]
    subprocess.run(command, check=True, capture_output=True)
    assert np.fromfile(tmp_path / "pixels", "uint16").tolist() == np.ravel(read_pixels(path.read_bytes())[0]).tolist()
    with h5py.File(path) as file:
        chunk = file[PIXEL_PATHS[0]].id.get_chunk_info(0)
    path.write_bytes(flip_bit(path.read_bytes(), chunk.byte_offset, 0))
    assert subprocess.run(command, capture_output=True).returncode != 0
