"""No damage to a wedge file passes its verification, or makes it hang."""

import random
import shutil

import h5py
import numpy as np
import pytest

from tests.compatibility.exported_data import ARCHIVE_DIRECTORY
from wedgeline.errors import PreconditionError
from wedgeline.formats.file_checksum import FOOTER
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


@pytest.fixture
def path(tmp_path):
    write_wedge_file(tmp_path / "wedge.h5", "run", range(4), FRAMES, START, FileOrigin("registry", 1), [STUB])
    return tmp_path / "wedge.h5"


def is_verified(path, start):
    contents = read_contents(path)
    has_frames = contents is not None and len(list(iter_intact_frames(path))) == len(contents.rows)
    return has_frames and not contents.lacks_start_message(start)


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


def test_flipped_bit_outside_a_frame_costs_no_record(path):
    """HDF5 refuses a whole index or object header for one bit, so this needs the file's second index."""
    data = path.read_bytes()
    with h5py.File(path) as file:
        chunks = []
        for name in ("/entry/data/data", "/entry/frames/bytes"):
            file[name].id.chunk_iter(chunks.append)
    chunk_ranges = [range(chunk.byte_offset, chunk.byte_offset + chunk.size) for chunk in chunks]
    offsets = [
        offset for offset, value in enumerate(data) if value and not any(offset in each for each in chunk_ranges)
    ]
    for offset in [*range(12), *random.Random(0).sample(offsets, 400), *range(len(data) - FOOTER.size, len(data))]:
        path.write_bytes(data)
        flip_bit(path, offset)
        assert (list(iter_intact_frames(path)), read_stubs(path)) == (FRAMES, [STUB]), offset


def test_large_frames_survive_a_lost_superblock(path):
    frames = [(number, random.Random(number).randbytes(size)) for number, size in enumerate([300_000, 5, 1_500_000])]
    write_wedge_file(path, "run", range(3), frames, None)
    path.write_bytes(bytes(48) + path.read_bytes()[48:])
    assert (read_contents(path), list(iter_intact_frames(path))) == (None, frames)


@pytest.mark.parametrize("read_file", [read_contents, read_stubs, lambda path: list(iter_intact_frames(path))])
def test_file_of_an_earlier_version_is_refused_and_not_taken_for_damaged(tmp_path, read_file):
    shutil.unpack_archive(ARCHIVE_DIRECTORY / "0.3.3.tar.xz", tmp_path)
    with pytest.raises(PreconditionError, match=f"run `wedgeline migrate {tmp_path}`"):
        read_file(tmp_path / "released_data_000000.h5")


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
