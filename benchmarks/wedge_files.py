"""What it costs to give images to a program: `python -m benchmarks.wedge_files files|programs`.

`files` compares the CPU time of a wedge file, which scratch files, drafts, archives and exports share, with a plain
`write` of the same frames. `programs` runs a wedge through CrystFEL and DIALS, which must be on PATH, and prints
wedgeline's share of the CPU time. Neither needs a cluster, so the fetch of the frames is not included.
"""

import os
import resource
import statistics
import tempfile
import time
from functools import partial
from pathlib import Path

import cyclopts
import hdf5plugin
import msgspec
import numpy as np

from benchmarks.archiver import create_jungfrau_format
from wedgeline import Frame, ImageFormat, Module
from wedgeline.formats.compression import get_filter
from wedgeline.formats.hdf5 import h5py
from wedgeline.formats.image_format import ImageEncoder
from wedgeline.formats.nxmx import load_start_message
from wedgeline.formats.wedge_file import write_wedge_file
from wedgeline.synthetic.diffraction import PIXEL_SIZE, DiffractionModel
from wedgeline.worker.command import create_command_processor
from wedgeline.worker.program_input import list_panels, rewrite_images
from wedgeline.worker.wedge import Wedge

SHAPE = (2164, 2068)
DISTINCT_IMAGE_COUNT = 4
EXAMPLES = Path(__file__).parents[1] / "examples"
INDEXAMAJIG = (
    "indexamajig -i {input_list} -o {output} -g {geometry} -p {attachment:sample.cell} -j 1 --temp-dir={scratch} "
    "--peaks=peakfinder8 --threshold=15 --min-pix-count=1 --min-peaks=15 --indexing="
)
STILLS_PROCESS = (
    "env -C {scratch} dials.stills_process {input_file} {attachment:stills.phil} output.output_dir={output}"
)
app = cyclopts.App(help=__doc__)


def encode_like_detector(encoder, number, image):
    """Return a message whose chunk has the bitshuffle library's blocks of 8 KiB."""
    with h5py.File("chunk", "w", driver="core", backing_store=False) as file:
        dataset = file.create_dataset("image", data=image, chunks=image.shape, **get_filter("bslz4"))
        chunk = dataset.id.read_direct_chunk((0, 0))[1]
    return encoder.encode_header(number, None) + len(chunk).to_bytes(4) + chunk


def write_plain_file(path, frames):
    with path.open("wb", 0) as file:
        for _, payload in frames:
            file.write(payload)


def write_scratch_file(path, frames, start):
    contents = write_wedge_file(path, "run", range(len(frames)), frames, start)
    rewrite_images(path, contents.channels, start, list_panels(start, []))


def compare_files(label, path, frames, start, images, repeats):
    """The first round warms the caches of a process, and is not counted."""
    durations = {write_plain_file: [], partial(write_scratch_file, start=start): []}
    for _ in range(1 + repeats):
        for write_file, seconds in durations.items():
            path.unlink(missing_ok=True)
            start_time = time.process_time()
            write_file(path, frames)
            seconds.append(time.process_time() - start_time)
    with h5py.File(path) as file:
        for number, _ in frames:
            assert np.array_equal(file["/entry/data/data"][number], images[number % len(images)])
    plain_ms, file_ms = (1e3 * np.array(seconds[1:]) / len(frames) for seconds in durations.values())
    ratios = file_ms / plain_ms
    print(
        f"{label:24} {len(frames[0][1]) / 1e6:4.1f} MB: write {np.median(plain_ms):5.2f} ms, "
        f"file {np.median(file_ms):5.2f} ms, ratio {np.median(ratios):5.2f} ({min(ratios):.2f} to {max(ratios):.2f})"
    )


@app.command
def files(directory: Path = Path("/var/tmp"), frame_count: int = 100, repeats: int = 5):
    """Print the CPU time for one image. Every image is read back with HDF5's own filters and compared."""
    model = DiffractionModel(SHAPE)
    photons = [model.add_crystal(model.compute_blank(index), index) for index in range(DISTINCT_IMAGE_COUNT)]
    raw_values = [model.convert_to_adc(image, index) for index, image in enumerate(photons)]
    stacks = [image[:2048, :2048].reshape(8, 512, 1024).astype("i2") for image in photons]
    with tempfile.TemporaryDirectory(dir=directory) as name:
        for label, images, image_format, is_from_detector in (
            ("photon counts", photons, model.image_format, False),
            ("the same from a detector", photons, model.image_format, True),
            ("raw values", raw_values, model.image_format, False),
            ("uncompressed", photons, ImageFormat(SHAPE, "u2", None), False),
            ("4 panels", photons, split_into_modules(model.image_format, 4), False),
            ("JUNGFRAU 4M, 64 panels", stacks, create_jungfrau_format(), False),
        ):
            encoder, start = ImageEncoder(image_format), load_start_message({"start.cbor": image_format.encode_start()})
            encode_image = partial(encode_like_detector, encoder) if is_from_detector else encoder.encode_image
            frames = [(number, encode_image(number, images[number % len(images)])) for number in range(frame_count)]
            compare_files(label, Path(name, "wedge.h5"), frames, start, images, repeats)


def split_into_modules(image_format, module_count):
    geometry, row_count = image_format.geometry, SHAPE[0] // module_count
    column, row = geometry.beam_center
    modules = tuple(
        Module(
            corner=(column * PIXEL_SIZE, (row - index * row_count) * PIXEL_SIZE, 0.0),
            data_origin=(index * row_count, 0),
            data_size=(row_count, SHAPE[1]),
        )
        for index in range(module_count)
    )
    geometry = msgspec.structs.replace(geometry, beam_center=None, modules=modules)
    return ImageFormat(SHAPE, "u2", pixel_mask=image_format.pixel_mask, geometry=geometry)


def get_cpu_seconds():
    """Return the CPU time of this process, and that of its finished descendants."""
    usages = resource.getrusage(resource.RUSAGE_SELF), resource.getrusage(resource.RUSAGE_CHILDREN)
    return np.array([usage.ru_utime + usage.ru_stime for usage in usages])


@app.command
def programs(directory: Path = Path("/var/tmp"), frame_count: int = 100, hit_interval: int = 10, repeats: int = 1):
    """Print the CPU time for one wedge. The program must find exactly the images that have a crystal."""
    os.environ.setdefault("HDF5_PLUGIN_PATH", hdf5plugin.PLUGIN_PATH)
    model, numbers = DiffractionModel(SHAPE), list(range(frame_count))
    encoder, blanks = ImageEncoder(model.image_format), list(map(model.compute_blank, range(DISTINCT_IMAGE_COUNT)))
    frames = []
    for number in numbers:
        blank = blanks[number % len(blanks)]
        image = blank if number % hit_interval else model.add_crystal(blank, number)
        frames.append(Frame(number, encoder.encode_image(number, image)))
    examples = {path.name: path.read_bytes() for path in EXAMPLES.glob("*/*") if path.suffix in (".cell", ".phil")}
    for label, command, output_format, image_format in (
        ("CrystFEL, peaks only", INDEXAMAJIG + "none", "crystfel", model.image_format),
        ("the same with 4 panels", INDEXAMAJIG + "none", "crystfel", split_into_modules(model.image_format, 4)),
        ("CrystFEL, asdf", INDEXAMAJIG + "asdf", "crystfel", model.image_format),
        ("DIALS", STILLS_PROCESS, "dials", model.image_format),
    ):
        attachments = examples | {"start.cbor": image_format.encode_start()}
        process_wedge = create_command_processor(command, output_format, directory)
        durations = []
        # The first wedge has one image. It warms the caches of this process, and is not counted.
        for wedge_frames in [frames[:1]] + [frames] * repeats:
            wedge_numbers = numbers[: len(wedge_frames)]
            wedge = Wedge(
                run_name="run",
                wedge_index=0,
                frame_numbers=wedge_numbers,
                iter_frames=wedge_frames.__iter__,
                attachments=attachments,
            )
            start_seconds = get_cpu_seconds()
            process_wedge(wedge)
            durations.append(get_cpu_seconds() - start_seconds)
            assert sorted(wedge.hit_frames) == wedge_numbers[::hit_interval], wedge.hit_frames
        own_seconds, program_seconds = map(statistics.median, zip(*durations[1:], strict=True))
        print(
            f"{label:24} wedgeline {own_seconds:5.2f} core-s, program {program_seconds:6.2f} core-s, "
            f"share {own_seconds / (own_seconds + program_seconds):.2%}",
            flush=True,
        )


if __name__ == "__main__":
    app()
