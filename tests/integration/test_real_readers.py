"""DIALS and CrystFEL read every kind of wedge through the names that results have, and through the master file.

Wedge 0 is whole, wedge 1 had a gap that was filled later, and wedge 2 has only its hit. Each test is skipped unless its
program is on PATH.
"""

import json
import os
import re
import shutil
import subprocess

import hdf5plugin
import msgspec
import numpy as np
import pytest

from tests.support.run_directories import WEDGE_SIZE, create_directory
from wedgeline import ImageFormat
from wedgeline.formats.crystfel import parse_stream
from wedgeline.formats.crystfel_geometry import format_geometry
from wedgeline.formats.image_format import ImageEncoder
from wedgeline.formats.manifest import Manifest
from wedgeline.formats.stream_v2 import parse_start
from wedgeline.formats.wedge_file import FrameStub, write_wedge_file
from wedgeline.synthetic.diffraction import DiffractionModel

MODEL = DiffractionModel((512, 512))
FRAME_COUNT = 3 * WEDGE_SIZE
STORED_FRAMES = [0, 1, 2, 3, 4, 5, 7]
CORRECTED_DISTANCE = 0.25
# Prints the detector distance in mm and the sum of the pixels, for each pair of a path and an image index.
DIALS_READER = """
import json, sys
from dxtbx.model.experiment_list import ExperimentListFactory
def describe_image(path, index):
    experiments = ExperimentListFactory.from_filenames([path])
    images = experiments[0].imageset
    images, index = (images, index) if len(images) > 1 else (experiments[index].imageset, 0)
    return experiments[0].detector[0].get_distance(), int(images.get_raw_data(index)[0].as_numpy_array().sum())
print(json.dumps([describe_image(*pair) for pair in json.loads(sys.argv[1])]))
"""
DIALS_PIXEL_READER = """
import json, sys
from dxtbx.model.experiment_list import ExperimentListFactory
images = [ExperimentListFactory.from_filenames([path])[0].imageset.get_raw_data(0)[0] for path in sys.argv[1:]]
print(json.dumps([image.as_numpy_array().tolist() for image in images]))
"""
DETECTOR_DTYPES = ["u1", "i1", "u2", "i2", "u4", "i4", "u8", "i8", "f4", "f8"]


def create_image(number):
    return MODEL.add_crystal(MODEL.compute_blank(number), number).clip(0, 1000)


@pytest.fixture(scope="module")
def archive(tmp_path_factory):
    """The directory of the original run is removed, so the reprocessed run's must be whole by itself."""
    path, encoder, image_format = (
        tmp_path_factory.mktemp("archive"),
        ImageEncoder(MODEL.image_format),
        MODEL.image_format,
    )
    frames = [(number, encoder.encode_image(number, create_image(number))) for number in range(FRAME_COUNT)]
    original = create_directory(path / "run", image_format.encode_start())
    for index, numbers in ((0, [0, 1, 2]), (1, [3, 5]), (1, [4]), (2, [7])):
        stubs = [FrameStub.create(*frames[number]) for number in (6, 8) if index == 2]
        original.add_frames(index, [frames[number] for number in numbers].copy, stubs)
    geometry = msgspec.structs.replace(image_format.geometry, distance=CORRECTED_DISTANCE)
    corrected_format = ImageFormat((512, 512), image_format.dtype, "bslz4", image_format.pixel_mask, geometry)
    again = create_directory(
        path / "again", corrected_format.encode_start(), name="again", run_id=2, original_name="run"
    )
    again.link_wedge_files(original.layout)
    for directory in (original, again):
        discarded_frames = [(6, 6), (8, 8)]
        manifest = Manifest(descriptor=directory.descriptor, frame_count=FRAME_COUNT, discarded_frames=discarded_frames)
        directory.write_manifest(manifest)
        directory.regenerate_derived_files()
    write_wedge_file(path / "reference.h5", "run", range(FRAME_COUNT), frames, original.wedges.start)
    (path / "run.geom").write_text(
        format_geometry(original.read_wedge(0).files[0].contents.channels[0], original.wedges.start)
    )
    original.path.rename(path / "moved")
    return path


def list_images(prefix):
    """Return the path and the image index of each stored frame."""
    if prefix.endswith(".h5"):
        return [(prefix, number) for number in STORED_FRAMES]
    return [(f"{prefix}_data_{number // WEDGE_SIZE:06d}.h5", number % WEDGE_SIZE) for number in STORED_FRAMES]


PREFIXES = ["moved/run", "moved/run_master.h5", "again/run", "again/again", "again/again_master.h5"]


@pytest.mark.skipif(shutil.which("libtbx.python") is None, reason="DIALS is not on PATH")
@pytest.mark.parametrize("prefix", PREFIXES)
def test_dials_reads_the_pixels_and_the_geometry(archive, prefix):
    command = ["libtbx.python", "-c", DIALS_READER, json.dumps(list_images(prefix))]
    distances, sums = zip(*json.loads(subprocess.check_output(command, cwd=archive)), strict=True)
    assert list(sums) == [create_image(number).sum() for number in STORED_FRAMES]
    distance = CORRECTED_DISTANCE if "again/again" in prefix else MODEL.image_format.geometry.distance
    assert distances == pytest.approx([1000 * distance] * len(STORED_FRAMES))


@pytest.mark.skipif(shutil.which("indexamajig") is None, reason="indexamajig is not on PATH")
@pytest.mark.parametrize("prefix", PREFIXES)
def test_crystfel_finds_the_same_peaks(archive, tmp_path, prefix):
    def find_peaks(lines):
        (tmp_path / "list").write_text("".join(lines))
        command = ["indexamajig", "-i", tmp_path / "list", "-o", tmp_path / "stream", "-g", "run.geom", "-j", "1"]
        command += ["--peaks=peakfinder8", "--threshold=15", "--min-pix-count=1", "--indexing=none"]
        environment = os.environ | {"HDF5_PLUGIN_PATH": hdf5plugin.PLUGIN_PATH}
        subprocess.run([*command, f"--temp-dir={tmp_path}"], cwd=archive, env=environment, check=True)
        chunks = parse_stream((tmp_path / "stream").read_bytes()).chunks
        return [re.search(rb"Peaks from peak search.*End of peak list", chunk.text, re.S)[0] for chunk in chunks]

    expected_peaks = find_peaks(f"{path} //{index}\n" for path, index in list_images("reference.h5"))
    assert len(set(expected_peaks)) == len(STORED_FRAMES)
    assert find_peaks(f"{path} //{index}\n" for path, index in list_images(prefix)) == expected_peaks
    path = list_images(prefix)[3][0]  # Without an event, CrystFEL lists the images of the file itself.
    assert set(expected_peaks[3:6]) <= set(find_peaks([f"{path}\n"]))


def write_typed_wedge(directory, dtype):
    """Write one image with a spot of 4 pixels. Its last block is short, and its last 3 pixels follow the blocks."""
    image = np.random.default_rng(0).poisson(0.2, (331, 281)).astype(dtype)
    image[50:52, 70:72] = 100
    image_format = ImageFormat(image.shape, dtype, geometry=MODEL.image_format.geometry)
    start, path = parse_start(image_format.encode_start()), directory / f"{dtype}.h5"
    contents = write_wedge_file(path, "run", range(1), [(0, ImageEncoder(image_format).encode_image(0, image))], start)
    path.with_suffix(".geom").write_text(format_geometry(contents.channels[0], start))
    return path, image


@pytest.mark.skipif(shutil.which("libtbx.python") is None, reason="DIALS is not on PATH")
def test_dials_reads_the_chunks_of_every_width(tmp_path):
    dtypes = [dtype for dtype in DETECTOR_DTYPES if dtype not in ("u8", "i8")]  # DIALS refuses these types.
    paths, images = zip(*(write_typed_wedge(tmp_path, dtype) for dtype in dtypes), strict=True)
    output = subprocess.check_output(["libtbx.python", "-c", DIALS_PIXEL_READER, *paths])
    np.testing.assert_array_equal(json.loads(output), images)


@pytest.mark.skipif(shutil.which("indexamajig") is None, reason="indexamajig is not on PATH")
@pytest.mark.parametrize("dtype", DETECTOR_DTYPES)
def test_crystfel_reads_the_chunks_of_every_width(tmp_path, monkeypatch, dtype):
    monkeypatch.setenv("HDF5_PLUGIN_PATH", hdf5plugin.PLUGIN_PATH)
    path, _ = write_typed_wedge(tmp_path, dtype)
    (tmp_path / "input.lst").write_text(f"{path} //0\n")
    options = "--indexing=none", "--peaks=peakfinder8", "--threshold=50", "-g", path.with_suffix(".geom")
    subprocess.run(["indexamajig", "-i", "input.lst", "-o", "output", *options], cwd=tmp_path, check=True)
    assert re.search(r"\nnum_peaks = 1\n(?s:.*)\n +71\.00 +51\.00 ", (tmp_path / "output").read_text())
