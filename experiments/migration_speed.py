"""Writes a run of version 0.3.3, for timing `wedgeline migrate` against `cp`. See journal/decisions/migration.md.

PYTHONPATH=SOURCE_OF_0_3_3 python experiments/migration_speed.py DIRECTORY images|bytes WEDGE_COUNT FRAME_SIZE
"""

import json
import math
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from wedgeline.archive.master import MasterWriter

from wedgeline.formats.export_layout import ExportLayout
from wedgeline.formats.stream_v2 import START_ATTACHMENT, parse_start
from wedgeline.formats.wedge_file import FileOrigin, write_wedge_file
from wedgeline.synthetic.stream_v2 import SyntheticSeries, encode_array

WEDGE_SIZE = 100
DISTINCT_IMAGE_COUNT = 4
ORIGIN = FileOrigin("registry", 1)
LAYOUT, KIND = ExportLayout(Path(sys.argv[1]), "run"), sys.argv[2]
WEDGE_COUNT, FRAME_SIZE = map(int, sys.argv[3:5])
SERIES = SyntheticSeries(WEDGE_COUNT * WEDGE_SIZE, (math.isqrt(FRAME_SIZE // 2),) * 2)
START = parse_start(SERIES.encode_start()) if KIND == "images" else None


def write_wedge(wedge_index):
    """An image has `FRAME_SIZE` bytes of photon counts before its compression."""
    generator = np.random.default_rng(wedge_index)
    numbers = range(wedge_index * WEDGE_SIZE, (wedge_index + 1) * WEDGE_SIZE)
    frames = ((number, generator.bytes(FRAME_SIZE)) for number in numbers)
    if KIND == "images":
        images = (generator.poisson(1, SERIES.shape).astype("uint16") for _ in range(DISTINCT_IMAGE_COUNT))
        items = [{"threshold_1": encode_array(image, "bslz4")} for image in images]
        frames = ((number, SERIES.encode_image(number, data=items[number % len(items)])) for number in numbers)
    write_wedge_file(LAYOUT.get_wedge_path(wedge_index), "run", numbers, frames, START, ORIGIN)


if __name__ == "__main__":
    LAYOUT.attachment_directory.mkdir(parents=True)
    if START:
        (LAYOUT.attachment_directory / START_ATTACHMENT).write_bytes(SERIES.encode_start())
    values = {"name": "run", "creation_time": 1.0, "wedge_size": WEDGE_SIZE}
    LAYOUT.description_path.write_text(json.dumps(values | {"run_id": 1, "processor": None, "metadata": {}}))
    with ProcessPoolExecutor(4) as executor:
        list(executor.map(write_wedge, range(WEDGE_COUNT)))
    status = SimpleNamespace(
        **values, frame_count=WEDGE_COUNT * WEDGE_SIZE, gaps=[], lost_frames=[], excluded_frames=[]
    )
    vars(status).update(expected_frame_count=None, is_finished=True, finish_reason=None, is_frame_count_uncertain=False)
    MasterWriter(LAYOUT, START, ORIGIN).write_master(status)
