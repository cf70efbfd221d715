import os
import random
from pathlib import Path

import h5py
import numpy as np
import pytest

from wedgeline.errors import StorageError
from wedgeline.formats.frame_layout import APPEND_SIZE
from wedgeline.formats.pixels import create_array_item
from wedgeline.formats.stream_v2 import decode_image, parse_image, parse_start
from wedgeline.formats.wedge_file import (
    iter_intact_frames,
    iter_intact_payloads,
    read_contents,
    write_wedge_file,
)
from wedgeline.storage.disk_reader import DiskReader
from wedgeline.synthetic.stream_v2 import SyntheticSeries, encode_array

SHAPE = (32, 48)
CHUNK_HEADER = (32 * 48 * 2).to_bytes(8) + (8192).to_bytes(4)


def restore_frames(path):
    return dict(iter_intact_frames(path))


@pytest.mark.parametrize("compression", ["bslz4", "bszstd", "lz4", None])
@pytest.mark.parametrize("dtype", ["uint8", "uint16", "uint32"])
def test_images_are_readable_and_restorable(tmp_path, dtype, compression):
    series = SyntheticSeries(15, SHAPE, 0.5, dtype=dtype, compression=compression, channels=("low", "a/b\0"))
    frames = {number: series.encode_image(number, user_data={"laser": number}) for number in (11, 12, 14)}
    path = tmp_path / "wedge.h5"
    write_wedge_file(path, "run", range(10, 15), frames.items(), parse_start(series.encode_start()))
    assert restore_frames(path) == frames
    with h5py.File(path) as file:
        for channel_index, dataset in enumerate([file["/entry/data/data"], file["/entry/channels/channel_1"]]):
            for number in range(10, 15):
                expected = series.compute_image(number, channel_index) if number in frames else np.iinfo(dtype).max
                assert (dataset[number - 10] == expected).all()
        assert (
            file["/entry/data/data"].id.read_direct_chunk((1, 0, 0))[1][:-4]
            == parse_image(frames[11]).get_channel().chunk
        )
        assert file["/entry/frames/start_time"][()] == pytest.approx([0.011, 0.012, 0.014])


def test_opaque_frames_of_any_size_are_restorable(tmp_path):
    generator = random.Random(0)
    sizes = [1, 5, APPEND_SIZE - 1, 2, APPEND_SIZE, 3 * APPEND_SIZE + 1, 1, 300_000, 900_000, 7]
    frames = {number: generator.randbytes(size) for number, size in enumerate(sizes)}
    contents = write_wedge_file(tmp_path / "wedge.h5", "run", range(len(sizes)), frames.items(), None)
    assert contents.channels == []
    assert restore_frames(tmp_path / "wedge.h5") == frames


def test_frames_that_differ_from_the_first_image_are_masked_and_restorable(tmp_path):
    series = SyntheticSeries(5, SHAPE)
    payloads = [
        b"opaque",
        series.encode_image(1),
        SyntheticSeries(5, (16, 16)).encode_image(2),
        series.encode_image(3)[:-1],
        series.encode_image(4),
    ]
    path = tmp_path / "wedge.h5"
    assert write_wedge_file(path, "run", range(5), enumerate(payloads), None).image_frame_numbers == [1, 4]
    assert restore_frames(path) == dict(enumerate(payloads))
    with h5py.File(path) as file:
        assert [(image == 65535).all() for image in file["/entry/data/data"]] == [True, False, True, True, False]


@pytest.mark.parametrize("odd_number", [0, 2])
@pytest.mark.parametrize(
    "item",
    [
        None,
        encode_array(np.zeros((16, 16), "uint16"), "bslz4"),
        create_array_item(SHAPE, np.dtype("uint16"), "unknown", bytes(100)),
        create_array_item(SHAPE, np.dtype("uint16"), "bslz4", CHUNK_HEADER + b"\xff" * 100),
        create_array_item(SHAPE, np.dtype("uint16"), "bszstd", CHUNK_HEADER + (4).to_bytes(4) + b"junk"),
    ],
)
def test_undecodable_image_masks_no_other(tmp_path, item, odd_number):
    series, path = SyntheticSeries(4, SHAPE), tmp_path / "wedge.h5"
    frames = {number: series.encode_image(number) for number in range(4)}
    frames[odd_number] = series.encode_image(odd_number, data={"threshold_1": item})
    contents = write_wedge_file(path, "run", range(4), frames.items(), None)
    assert contents.image_frame_numbers == [number for number in range(4) if number != odd_number]
    assert restore_frames(path) == frames
    with h5py.File(path) as file:
        for number, image in enumerate(file["/entry/data/data"]):
            assert (image == (65535 if number == odd_number else series.compute_image(number))).all()


def test_images_with_different_compression_are_all_readable(tmp_path):
    compressions, path = ["bszstd", "bslz4", None, "bslz4", "lz4"], tmp_path / "wedge.h5"
    frames = {
        number: SyntheticSeries(5, SHAPE, compression=compression).encode_image(number)
        for number, compression in enumerate(compressions)
    }
    assert write_wedge_file(path, "run", range(5), frames.items(), None).image_frame_numbers == list(frames)
    assert restore_frames(path) == frames
    with h5py.File(path) as file:
        np.testing.assert_array_equal(file["/entry/data/data"], list(map(decode_image, frames.values())))


def test_write_error_names_the_path(tmp_path):
    with pytest.raises(StorageError, match=f"could not write {tmp_path}/absent/wedge.h5: "):
        write_wedge_file(tmp_path / "absent/wedge.h5", "run", range(1), [(0, b"frame")], None)


def test_corrupt_frame_is_omitted_and_the_others_are_restored(tmp_path):
    series, path = SyntheticSeries(3, SHAPE), tmp_path / "wedge.h5"
    write_wedge_file(path, "run", range(3), [(number, series.encode_image(number)) for number in range(3)], None)
    data = bytearray(path.read_bytes())
    data[data.index(parse_image(series.encode_image(1)).get_channel().chunk) + 30] ^= 1
    path.write_bytes(data)
    assert restore_frames(path) == {0: series.encode_image(0), 2: series.encode_image(2)}


def test_large_images_are_restored_through_the_disk_reader(tmp_path):
    pixels = np.random.default_rng(0).integers(0, 2**32, (2100, 2100), np.uint32)  # Larger than one direct read.
    payload = SyntheticSeries(1).encode_image(0, data={"threshold_1": encode_array(pixels, None)})
    write_wedge_file(tmp_path / "wedge.h5", "run", range(2), [(0, payload), (1, payload)], None)
    with DiskReader(tmp_path / "wedge.h5") as reader:
        views = iter_intact_payloads(tmp_path / "wedge.h5", read_ranges=reader.read_ranges)
        assert [view == payload for _, view in views] == [True, True]


@pytest.mark.parametrize("size", [0, 100, 5000])
def test_truncated_file_has_no_frames(tmp_path, size):
    path = tmp_path / "wedge.h5"
    write_wedge_file(path, "run", range(1), [(0, b"frame")], None)
    os.truncate(path, size)
    assert (read_contents(path), restore_frames(path)) == (None, {})


@pytest.mark.skipif("WEDGELINE_SAMPLES" not in os.environ, reason="WEDGELINE_SAMPLES is not set")
def test_real_image_is_readable_and_restorable(tmp_path):
    samples, path = Path(os.environ["WEDGELINE_SAMPLES"], "stream_v2"), tmp_path / "wedge.h5"
    payload = (samples / "image.cbor").read_bytes()
    write_wedge_file(path, "run", range(1), [(0, payload)], parse_start((samples / "start.cbor").read_bytes()))
    assert restore_frames(path) == {0: payload}
    with h5py.File(path) as file:
        assert np.array_equal(file["/entry/data/data"][0], decode_image(payload))
        assert file["/entry/instrument/detector/distance"][()] == pytest.approx(0.237159)
