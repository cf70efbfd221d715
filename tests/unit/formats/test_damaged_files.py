"""No damage to a wedge file passes its verification, or makes it hang."""

import random
import shutil
import struct

import h5py
import numpy as np
import pytest

from tests.compatibility.exported_data import ARCHIVE_DIRECTORY
from wedgeline.formats.file_checksum import FOOTER
from wedgeline.formats.legacy_files import is_complete_file
from wedgeline.formats.nxmx import load_start_message
from wedgeline.formats.pixels import create_array_item
from wedgeline.formats.stream_v2 import START_ATTACHMENT, parse_image
from wedgeline.formats.wedge_file import (
    FileOrigin,
    FrameStub,
    iter_intact_frames,
    read_contents,
    read_stubs,
    write_wedge_file,
)
from wedgeline.synthetic.stream_v2 import SyntheticSeries

SERIES = SyntheticSeries(4, (32, 48))
START = load_start_message({START_ATTACHMENT: SERIES.encode_start()})
FRAMES = [(number, SERIES.encode_image(number, user_data={"delay": 1.25 + number})) for number in range(2)]
FRAMES.append((2, SyntheticSeries(4, (32, 48), compression="lz4").encode_image(2)))  # It is compressed again.
STUB = FrameStub.create(3, SERIES.encode_image(3))
UINT16_TYPE = bytes.fromhex("10000000 02000000 0000 1000")


@pytest.fixture
def path(tmp_path):
    write_wedge_file(tmp_path / "wedge.h5", "run", range(4), FRAMES, START, FileOrigin("registry", 1), [STUB])
    return tmp_path / "wedge.h5"


@pytest.fixture
def old_file(tmp_path):
    """A wedge file of version 0.2.0, and its start message."""
    shutil.unpack_archive(ARCHIVE_DIRECTORY / "0.2.0.tar.xz", tmp_path)
    start = (tmp_path / "released_attachments" / START_ATTACHMENT).read_bytes()
    return tmp_path / "released_data_000000.h5", load_start_message({START_ATTACHMENT: start})


def is_verified(path, start):
    contents = read_contents(path)
    has_frames = contents is not None and len(list(iter_intact_frames(path))) == len(contents.rows)
    return has_frames and is_complete_file(path, contents, start)


def flip_bit(path, offset, mask=1):
    data = bytearray(path.read_bytes())
    data[offset] ^= mask
    path.write_bytes(data)


def zero_global_heap(path):
    """HDF5 loops for ever on a heap object of size 0."""
    data = bytearray(path.read_bytes())
    offset = data.index(b"GCOL") + 16
    data[offset : offset + 512] = bytes(512)
    path.write_bytes(data)


def test_any_flipped_bit_fails_the_verification(path):
    data = path.read_bytes()
    assert is_verified(path, START)
    offsets = random.Random(0).sample([offset for offset, value in enumerate(data) if value], 200)
    with h5py.File(path) as file:
        offsets.append(file["/entry/data/data"].id.get_chunk_info(2).byte_offset + 30)
    for offset in [*offsets, *range(len(data) - FOOTER.size - 16, len(data))]:
        path.write_bytes(data)
        flip_bit(path, offset)
        assert not is_verified(path, START), offset


def test_frames_and_stubs_survive_a_corrupt_global_heap(path):
    zero_global_heap(path)
    assert (read_contents(path), list(iter_intact_frames(path)), read_stubs(path)) == (None, FRAMES, [STUB])


def test_corrupt_global_heap_of_an_old_file_ends_the_read(old_file):
    path, start = old_file
    frames = list(iter_intact_frames(path))
    zero_global_heap(path)
    assert (read_contents(path), list(iter_intact_frames(path))) == (None, frames)
    assert is_verified(path.with_name("released_data_000001.h5"), start)


@pytest.mark.parametrize("target", ["byte order", "symbol table", "metadata", "geometry", "filter mask"])
def test_old_file_is_compared_with_its_frames_and_start_message(old_file, target):
    path, start = old_file
    assert is_verified(path, start)
    data = path.read_bytes()
    with h5py.File(path) as file:
        images = file["/entry/data/data"].id
        chunk = images.get_chunk_info(0)
        offset = {
            "byte order": data.index(UINT16_TYPE, h5py.h5o.get_info(images).addr) + 1,
            "symbol table": data.rindex(b"SNOD"),
            "metadata": file["/entry/metadata/pulse_id"].id.get_chunk_info(0).byte_offset,
            "geometry": file["/entry/instrument/beam/incident_wavelength"].id.get_offset(),
            "filter mask": data.index(struct.pack("<II4QQ", chunk.size, 0, 0, 0, 0, 0, chunk.byte_offset)) + 4,
        }[target]
    flip_bit(path, offset)
    assert not is_verified(path, start)


def test_old_file_with_a_name_that_is_not_text_is_damaged(old_file):
    path, start = old_file
    flip_bit(path, path.read_bytes().index(b"incident_wavelength") + 18, 0x80)
    assert not is_verified(path, start)


@pytest.mark.parametrize("origin", [None, FileOrigin("registry", 1)])
def test_file_without_the_start_message_is_incomplete(path, origin):
    write_wedge_file(path, "run", range(2), FRAMES[:2], None, origin)
    assert (is_verified(path, None), is_verified(path, START)) == (True, False)


def test_image_with_a_corrupt_block_is_masked(path):
    chunk = bytes(parse_image(FRAMES[1][1]).get_channel().chunk)
    item = create_array_item(SERIES.shape, np.dtype("uint16"), "bslz4", chunk[:16] + b"\xff" * 40 + chunk[56:])
    frames = [FRAMES[0], (1, SERIES.encode_image(1, data={"threshold_1": item}))]
    assert write_wedge_file(path, "run", range(2), frames, START).image_frame_numbers == [0]
    assert list(iter_intact_frames(path)) == frames
    with h5py.File(path) as file:
        assert (file["/entry/data/data"][()][1] == 65535).all()
