"""`PYTHONPATH=OLD_SRC python tests/compatibility/legacy_files.py DIRECTORY` writes a fixture of `legacy_archives/`.

Each case is an input that later versions write differently. With the source of 0.1.0, it writes no master files.
"""

import json
import sys
from pathlib import Path
from types import SimpleNamespace

import cbor2
import numpy as np

from wedgeline.formats.nxmx import load_start_message
from wedgeline.formats.stream_v2 import START_ATTACHMENT
from wedgeline.formats.wedge_file import write_wedge_file
from wedgeline.synthetic.stream_v2 import SyntheticSeries

SERIES = SyntheticSeries(4, (32, 48))


def encode_image(number, array):
    tag = {"float32": 85, "uint16": 69}[array.dtype.name]
    item = cbor2.CBORTag(40, [array.shape, cbor2.CBORTag(tag, array.tobytes())])
    return SERIES.encode_image(number, data={"threshold_1": item})


def replace_chunk_bytes(payload, offset, data):
    offset += payload.index((32 * 48 * 2).to_bytes(8, "big"))
    return payload[:offset] + data + payload[offset + len(data) :]


def list_cases():
    """Return the start message and the frames of each case."""
    start, images = SERIES.encode_start(), [SERIES.encode_image(number) for number in range(4)]
    large, lz4 = SyntheticSeries(4, (130, 140)), SyntheticSeries(4, (32, 48), compression="lz4")
    floats = [encode_image(number, np.full((32, 48), number, "f4")) for number in range(4)]
    return {
        "json_text": (start, [SERIES.encode_image(n, user_data=json.dumps({"delay": n})) for n in range(4)]),
        "large_mask": (large.encode_start(), [large.encode_image(number) for number in range(4)]),
        "float_limits": (SERIES.encode_start(saturation_value=2**24 + 1, error_value=-1), floats),
        "integer_limits": (SERIES.encode_start(saturation_value=65535, underload_value=3), images),
        "zero_block_size": (start, [replace_chunk_bytes(image, 8, bytes(4)) for image in images]),
        "corrupt_block": (start, [images[0], replace_chunk_bytes(images[1], 16, b"\xff" * 40), *images[2:]]),
        "mixed_frames": (start, [lz4.encode_image(0), images[1], b"bytes", images[3]]),
        "odd_first_image": (start, [floats[0], *images[1:]]),
        "unusable_values": (SERIES.encode_start(count_time=0.0, arm_date=None, detector_translation=[1, 2, 3]), images),
        "no_images": (start, [b"bytes"] * 4),
    }


def write_master(directory, name, start):
    from wedgeline.export.master import MasterWriter

    from wedgeline.formats.export_layout import ExportLayout

    layout = ExportLayout(directory, name)
    layout = SimpleNamespace(
        master_path=layout.master_path, get_wedge_path=layout.get_wedge_path, list_wedge_indexes=lambda: [0]
    )
    status = SimpleNamespace(name=name, frame_count=4, expected_frame_count=4, wedge_size=4, creation_time=0)
    vars(status).update(gaps=[], lost_frames=[], excluded_frames=[], is_finished=True, finish_reason=None)
    MasterWriter(layout, start).write_master(status)


if __name__ == "__main__":
    directory = Path(sys.argv[1])
    for name, (payload, frames) in list_cases().items():
        start = load_start_message({START_ATTACHMENT: payload})
        (directory / f"{name}.cbor").write_bytes(payload)
        write_wedge_file(directory / f"{name}_data_000000.h5", name, range(4), enumerate(frames), start)
        if hasattr(start, "error_value"):
            write_master(directory, name, start)
