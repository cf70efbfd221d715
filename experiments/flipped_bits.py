"""Flips one bit at a time in a wedge file, and counts what each real reader gets.

    python experiments/flipped_bits.py write DIRECTORY
    python experiments/flipped_bits.py h5py DIRECTORY STRIDE
    libtbx.python experiments/flipped_bits.py dxtbx DIRECTORY STRIDE
    python3 experiments/flipped_bits.py crystfel DIRECTORY STRIDE    # Needs libcrystfel.so and HDF5_PLUGIN_PATH.

One random bit of every STRIDEth byte of each `DIRECTORY/*.h5` is flipped, which can also be master and link files.
Each read runs in a child process, because HDF5 can hang or crash on a corrupt global heap.
journal/decisions/pixel-checksums.md has the results.
"""

import ctypes
import os
import random
import shutil
import signal
import sys
from collections import Counter
from pathlib import Path

SHAPE = (32, 48)
IMAGE_COUNT = 3
MASK_VALUE = 65535
READ_TIMEOUT = 4
PADDING_SIZE = 256  # A byte with this many zeros on both sides is unused, and is skipped.
OUTCOMES = {0: "right", 1: "error", 2: "WRONG PIXELS", 3: "WRONG MASK", 4: "masked image", -signal.SIGALRM: "hang"}


def write_files(directory):
    from wedgeline.formats.crystfel_geometry import format_geometry
    from wedgeline.formats.stream_v2 import parse_start
    from wedgeline.formats.wedge_file import FileOrigin, write_wedge_file
    from wedgeline.synthetic.stream_v2 import SyntheticSeries

    for compression in ("bslz4", None):
        series = SyntheticSeries(IMAGE_COUNT, SHAPE, compression=compression)
        frames = [(number, series.encode_image(number)) for number in range(IMAGE_COUNT)]
        start, path = parse_start(series.encode_start()), directory / f"{compression}.h5"
        contents = write_wedge_file(path, "run", range(IMAGE_COUNT), frames, start, FileOrigin("registry", 1))
        (directory / "detector.geom").write_text(format_geometry(contents.channels[0], start))


def create_h5py_reader(directory):
    import h5py
    import hdf5plugin  # noqa: F401

    def read_images(path):
        with h5py.File(path) as file:
            pixels = [image.ravel().tolist() for image in file["/entry/data/data"][()]]
            return pixels, file["/entry/instrument/detector/pixel_mask"][()].tolist()

    return read_images


def create_dxtbx_reader(directory):
    from dxtbx.format.FormatNXmx import FormatNXmx

    def read_images(path):
        images = FormatNXmx(str(path))
        pixels = [list(images.get_raw_data(index)[0]) for index in range(IMAGE_COUNT)]
        return pixels, (list(images.get_static_mask()[0]), images.get_detector()[0].get_trusted_range())

    return read_images


def create_crystfel_reader(directory):
    library = ctypes.CDLL("libcrystfel.so")
    library.data_template_new_from_file.restype = ctypes.c_void_p
    library.image_read.restype = ctypes.POINTER(ctypes.POINTER(ctypes.c_void_p))  # It starts with `dp` and `bad`.
    template = ctypes.c_void_p(library.data_template_new_from_file(bytes(directory / "detector.geom")))

    def read_images(path):
        images = [library.image_read(template, bytes(path), b"//%d" % i, 0, 0, None) for i in range(IMAGE_COUNT)]
        fields = [[ctypes.string_at(image[field][0], 4 * SHAPE[0] * SHAPE[1]) for image in images] for field in (0, 1)]
        return [memoryview(data).cast("f").tolist() for data in fields[0]], fields[1]

    return read_images


def run_reader(read_images, path, expected):
    if process_id := os.fork():
        return OUTCOMES.get(os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]), "crash")
    signal.alarm(READ_TIMEOUT)
    os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stderr.fileno())
    try:
        pixels, mask = read_images(path)
    except Exception:
        os._exit(1)
    if wrong_images := [image for image, right in zip(pixels, expected[0], strict=False) if image != right]:
        os._exit(4 if all(image == [MASK_VALUE] * len(image) for image in wrong_images) else 2)
    os._exit(2 if len(pixels) != len(expected[0]) else 3 if mask != expected[1] else 0)


def flip_bits(reader_name, directory, stride):
    read_images = globals()[f"create_{reader_name}_reader"](directory)
    for source in sorted(directory.glob("*.h5")):
        data, expected, generator = source.read_bytes(), read_images(source), random.Random(0)
        path, counts, wrong_offsets = directory / reader_name / source.name, Counter(), []
        ignore_copies = shutil.ignore_patterns("h5py", "dxtbx", "crystfel")
        shutil.copytree(directory, path.parent, ignore=ignore_copies, dirs_exist_ok=True)
        for offset in range(0, len(data), stride):
            if not any(data[max(0, offset - PADDING_SIZE) : offset + PADDING_SIZE]):
                continue
            path.write_bytes(data[:offset] + bytes([data[offset] ^ 1 << generator.randrange(8)]) + data[offset + 1 :])
            counts[outcome := run_reader(read_images, path, expected)] += 1
            if outcome.isupper():
                wrong_offsets.append(offset)
        print(reader_name, source.name, len(data), dict(counts), wrong_offsets[:: 1 + len(wrong_offsets) // 20])


if __name__ == "__main__":
    if sys.argv[1] == "write":
        write_files(Path(sys.argv[2]))
    else:
        flip_bits(sys.argv[1], Path(sys.argv[2]), int(sys.argv[3]))
