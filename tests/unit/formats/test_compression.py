import itertools
import subprocess
import sys

import cbor2
import numpy as np
import pytest
import xxhash

from tests import codec_fuzz
from wedgeline.errors import InvalidRequestError, ProtocolError
from wedgeline.formats.compression import (
    BLOCK_SIZE,
    CHUNK_HEADER,
    bind_encoder,
    compress_array,
    compress_blocks,
    decompress_chunk,
    get_filter,
    validate_chunk,
)
from wedgeline.formats.fletcher32 import compute_fletcher32
from wedgeline.formats.hdf5 import h5py
from wedgeline.formats.image_format import ENCODER_FIELD, ImageEncoder, ImageFormat
from wedgeline.formats.kernels import compiler
from wedgeline.formats.pixels import TYPE_TAGS, PixelData
from wedgeline.formats.run_image_format import find_image_format
from wedgeline.formats.stream_v2 import parse_image

SHAPE = (331, 509)


def create_image(dtype):
    """Return sparse counts with masked columns, from a hash, so that no version of NumPy changes them."""
    noise = np.arange(np.prod(SHAPE), dtype="u8") ** 3 * np.uint64(0x9E3779B97F4A7C15) >> np.uint64(52)
    image = np.where(noise < 100, noise % 7, 0).astype("i8").reshape(SHAPE)
    image[:, 200:212] = -1
    return image.astype(dtype)


def get_chunk(message):
    return bytes(parse_image(message).channels["default"].chunk)


def load_stored_format(version):
    fields = cbor2.loads(ImageFormat(SHAPE, "u2").encode_start())
    del fields[ENCODER_FIELD]
    return find_image_format({"start.cbor": cbor2.dumps(fields | ({ENCODER_FIELD: version} if version else {}))}, None)


@pytest.mark.parametrize("element_size", [1, 2, 4, 8])
def test_kernels_agree_with_the_library_on_random_and_damaged_chunks(element_size):
    outcomes = codec_fuzz.run_cases(element_size, 60, [element_size])
    assert min(outcomes["both accept"], outcomes["both refuse"]) > 100


@pytest.mark.parametrize("dtype", TYPE_TAGS, ids=str)
def test_hdf5_filter_reads_the_chunk(tmp_path, dtype):
    image = create_image(dtype)
    with h5py.File(tmp_path / "image.h5", "w") as file:
        dataset = file.create_dataset("image", SHAPE, dtype, chunks=SHAPE, **get_filter("bslz4"))
        dataset.id.write_direct_chunk((0, 0), compress_array(image))
    with h5py.File(tmp_path / "image.h5") as file:
        np.testing.assert_array_equal(file["image"], image)


def test_bytes_of_the_encoder_never_change():
    """A sender that restarts with a later version must repeat them. Other bytes need a new `EncoderVersion`."""
    digests = [xxhash.xxh3_64_hexdigest(compress_array(create_image(dtype))) for dtype in ("u1", "u2", "u4", "u8")]
    assert digests == ["3688ad324409abf3", "6659df97c3069ac9", "86ab88c12b4bb7c6", "5f9462867e5f70ac"]


def test_masked_pixels_cost_little_in_the_high_planes():
    image = create_image("u4")
    assert len(compress_array(image)) < 1.5 * len(codec_fuzz.compress_with_library(image.ravel(), BLOCK_SIZE))


@pytest.mark.parametrize("version", [None, 2])
@pytest.mark.parametrize("bounds", [(0, 1, 2, 3, 4, 5, 6), (0, 5, 6), (0, 0, 2, 6, 6)])
def test_message_does_not_depend_on_the_ranges_of_blocks(version, bounds):
    encoder, image = ImageEncoder(load_stored_format(version)), create_image("u2")
    assert encoder.block_count == 6
    pieces = b""
    for blocks in itertools.starmap(range, itertools.pairwise(bounds)):
        output = memoryview(bytearray(encoder.get_max_piece_size(blocks)))
        pieces += output[: encoder.write_piece(image, blocks, output)]
    assert encoder.create_prefix(encoder.encode_header(7, None), len(pieces)) + pieces == encoder.encode_image(7, image)


def test_run_without_an_encoder_version_keeps_the_bytes_of_the_library():
    image, old_format = create_image("u2"), load_stored_format(None)
    expected_chunk = codec_fuzz.compress_with_library(image.ravel(), BLOCK_SIZE)
    assert get_chunk(ImageEncoder(old_format).encode_image(0, image)) == expected_chunk != compress_array(image)
    assert old_format == ImageFormat(SHAPE, "u2")
    new_format = find_image_format({"start.cbor": old_format.encode_start()}, None)
    assert get_chunk(ImageEncoder(new_format).encode_image(0, image)) == compress_array(image)


def test_unknown_encoder_version_refuses_only_sending():
    image_format = load_stored_format(3)
    assert image_format.shape == SHAPE
    with pytest.raises(InvalidRequestError, match="image_encoder_version 3, expected 1 to 2"):
        ImageEncoder(image_format)


@pytest.mark.parametrize(
    ("array", "output", "message"),
    [
        (np.zeros(64, "u2")[::2], bytearray(1000), "C-contiguous"),
        (np.zeros(64, "c16"), bytearray(2000), "elements of 16 bytes"),
        (np.zeros(64, "u2"), bytearray(200), "output has 200 bytes"),
        (np.zeros(64, "u2"), bytes(1000), "not writable"),
    ],
    ids=["strided", "wide", "short", "read-only"],
)
def test_unsafe_buffers_are_refused(array, output, message):
    with pytest.raises((ValueError, TypeError), match=message):
        compress_blocks(array, memoryview(output))


@pytest.mark.parametrize("compression", ["bslz4", "lz4"])
@pytest.mark.parametrize(
    ("block", "is_valid"),
    [
        (b"\x1fa\x01\x00\x07\x50bcdef", True),
        (b"\x1fa\x00\x00\x07\x50bcdef", False),  # Distance 0.
        (b"\x1fa\x02\x00\x07\x50bcdef", False),  # The match starts before the output.
        (b"\x1fa\x01\x00\x08\x40cdef", False),  # Four last literals.
        (b"\x1fa\x01\x00\x06\x50bcdef", False),  # One byte too few.
        (b"\x1fa\x01\x00\x07\x50bcdefg", False),  # One byte after the last literals.
        (b"\xf0\x05" + bytes(20) + b"\x01\x00\x80" + bytes(8), True),  # The match starts 12 bytes before the end.
        (b"\xf0\x06" + bytes(21) + b"\x01\x00\x70" + bytes(7), False),
        (b"\xf0" + b"\xff" * 20, False),
    ],
)
def test_rules_of_the_block_format(compression, block, is_valid):
    chunk = memoryview(CHUNK_HEADER.pack(32, 32) + len(block).to_bytes(4) + block)
    pixels = PixelData((32,), np.dtype("u1"), compression, chunk)
    for check_chunk in (pixels.validate_chunk, pixels.to_array):
        if is_valid:
            check_chunk()
        else:
            with pytest.raises(ProtocolError, match="corrupt"):
                check_chunk()


def test_incompressible_block_is_raw_only_in_the_lz4_filter():
    chunk, dtype = memoryview(CHUNK_HEADER.pack(32, 32) + (32).to_bytes(4) + bytes(range(32))), np.dtype("u1")
    assert decompress_chunk(chunk, "lz4", (32,), dtype).tolist() == list(range(32))
    with pytest.raises(ProtocolError, match="corrupt"):
        validate_chunk(chunk, "bslz4", dtype)


@pytest.mark.parametrize("target", codec_fuzz.list_targets(), ids=lambda target: f"{target.vector_size}")
def test_fletcher32_equals_that_of_hdf5_on_every_target(tmp_path, monkeypatch, target):
    monkeypatch.setattr(compiler, "target", target)
    generator = np.random.default_rng(0)
    with h5py.File(tmp_path / "data.h5", "w") as file:
        for size in (1, 15, 64, 131, 16384, 16451, 1_000_003):
            for content in (generator.bytes(size), b"\xff" * size, bytes(size)):
                data = codec_fuzz.allocate_guarded(generator, size, "u1")
                data.data[:] = content
                dataset = file.create_dataset(None, data=data, chunks=(size,), fletcher32=True)
                assert dataset.id.read_direct_chunk((0,))[1] == content + compute_fletcher32(data.data)


def test_process_that_only_parses_images_does_not_load_llvm():
    program = "import sys, wedgeline.worker.transform, wedgeline.formats.wedge_file; print('llvmlite' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", program]) == b"False\n"


def test_fork_during_a_compilation_and_exit_during_a_call():
    program = """
import os, signal, threading, time
import numpy as np
from wedgeline.formats.compression import compress_array
from wedgeline.formats.kernels import compiler

def compress_forever():
    while True:
        compress_array(np.zeros(1 << 20, "u2"))

threading.Thread(target=compress_forever, daemon=True).start()
while repr(compiler.FORK_LOCK).startswith("<unlocked") and not compiler._kernels:
    time.sleep(0.001)
if os.fork() == 0:
    signal.alarm(15)
    compress_array(np.zeros(100, "u1"))
    os._exit(0)
print(os.wait()[1])
"""
    assert subprocess.check_output([sys.executable, "-W", "ignore", "-c", program]) == b"0\n"


def test_thread_with_a_small_stack_encodes():
    program = """
import threading
import numpy as np
from wedgeline.formats.compression import compress_array

array = np.arange(100_000, dtype="u2")
expected_chunk = compress_array(array)
threading.stack_size(64 << 10)
threading.Thread(target=lambda: print(compress_array(array) == expected_chunk)).start()
"""
    assert subprocess.check_output([sys.executable, "-c", program]) == b"True\n"


def test_bound_encoder_raises_if_it_cannot_allocate_memory(monkeypatch):
    monkeypatch.setattr("wedgeline.formats.compression.load_encoder", lambda *_: lambda *_: -1)
    with pytest.raises(MemoryError, match="error code -1"):
        bind_encoder(np.zeros(8, "u2"), memoryview(bytearray(1 << 20)))()
