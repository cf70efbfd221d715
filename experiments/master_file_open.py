"""Times writing a master file of 13,200 wedges, and reading images through it with the dataset reopened for each.

    python -m experiments.master_file_open write DIRECTORY STEP    # Every STEPth wedge has a file.
    python experiments/master_file_open.py read DIRECTORY STEP     # Needs only h5py.

journal/decisions/master-file-guards.md has the results.
"""

import dataclasses
import os
import sys
import time
from pathlib import Path

import h5py

WEDGE_COUNT = 13_200
WEDGE_SIZE = 2


def write_master(directory, step):
    import msgspec
    from pyroaring import BitMap

    from tests.support.run_directories import create_descriptor
    from wedgeline.archive.master_writer import MasterWriter
    from wedgeline.archive.wedge_union import WedgeSummary
    from wedgeline.formats.export_layout import ExportLayout
    from wedgeline.formats.manifest import Manifest
    from wedgeline.formats.wedge_file import write_wedge_file
    from wedgeline.synthetic.stream_v2 import SyntheticSeries

    layout, series, summaries = ExportLayout(directory, "run"), SyntheticSeries(2, (16, 16), compression=None), {}
    frames = [(number, series.encode_image(number)) for number in range(WEDGE_SIZE)]
    contents = write_wedge_file(path := layout.get_wedge_path(0), "run", range(WEDGE_SIZE), frames, None)
    summary = WedgeSummary.create(path, (0, 0, 0), contents)
    for index in range(0, WEDGE_COUNT, step):
        if index:
            os.link(path, layout.get_wedge_path(index))
        numbers = range(index * WEDGE_SIZE, (index + 1) * WEDGE_SIZE)
        summaries[index] = dataclasses.replace(
            summary, frame_numbers=numbers, frames=BitMap(numbers), image_frames=BitMap(numbers)
        )
    descriptor = msgspec.structs.replace(create_descriptor(), wedge_size=WEDGE_SIZE)
    manifest = Manifest(descriptor=descriptor, data_name="run", frame_count=WEDGE_COUNT * WEDGE_SIZE)
    start_time = time.process_time()
    MasterWriter(layout, None, manifest, summaries, BitMap()).write_master()
    print(f"write {time.process_time() - start_time:.2f} core-s, {layout.master_path.stat().st_size / 1e6:.1f} MB")


def read_images(directory, step):
    numbers = range(0, WEDGE_COUNT * WEDGE_SIZE, 50 * step * WEDGE_SIZE)
    with h5py.File(directory / "run_master.h5") as file:
        start_time = time.process_time()
        for number in numbers:
            file["/entry/data/data"][number]
        duration = (time.process_time() - start_time) / len(numbers)
    print(f"HDF5 {h5py.version.hdf5_version}: {duration * 1000:.1f} ms for each image")


if __name__ == "__main__":
    {"write": write_master, "read": read_images}[sys.argv[1]](Path(sys.argv[2]), int(sys.argv[3]))
