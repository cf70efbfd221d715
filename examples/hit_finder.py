"""A hit finder in NumPy. The result of a wedge is one JSON line for each frame.

As a Python processor, from the root of the repository:

    wedgeline worker --processor examples.hit_finder:find_hits

As an external program:

    wedgeline worker --processor hit-finder --command 'python examples/hit_finder.py {input_list} {output} {report}'

As a processor, it takes `signal_to_noise`, `min_counts` and `min_peaks` from the run's metadata.
"""

import json
import sys
from pathlib import Path

import numpy as np

__version__ = "3"  # Part of the fingerprint: change it when the results change.

DEFAULT_SETTINGS = {"signal_to_noise": 6.0, "min_counts": 10, "min_peaks": 15}
TILE_SIZE = 16  # The background is the mean of a square of this many pixels a side.


def estimate_background(counts, is_valid):
    """Return the mean of the valid pixels in each pixel's tile."""
    starts = [np.arange(0, size, TILE_SIZE) for size in counts.shape]
    sums, pixel_counts = (
        np.add.reduceat(np.add.reduceat(array, starts[1], axis=1, dtype=np.float32), starts[0], axis=0)
        for array in (counts, is_valid)
    )
    return sums / np.maximum(pixel_counts, 1)


def find_peaks(image, is_valid, signal_to_noise, min_counts):
    """Return the rows and columns of the local maxima that stand out from the Poisson noise of the background."""
    image, is_valid = (array.reshape(-1, image.shape[-1]) for array in (image, is_valid))  # Joins a stack of modules.
    counts = np.where(is_valid & (image > 0), image, 0)
    background = estimate_background(counts, is_valid)
    rows, columns = np.nonzero(counts >= min_counts)
    values, local_background = counts[rows, columns], background[rows // TILE_SIZE, columns // TILE_SIZE]
    is_peak = values > local_background + signal_to_noise * np.sqrt(local_background + 1)
    padded = np.pad(counts, 1)
    for row_step, column_step in ((0, 1), (1, -1), (1, 0), (1, 1)):  # Of two equal neighbors, only the first is a peak.
        is_peak &= values >= padded[rows + 1 + row_step, columns + 1 + column_step]
        is_peak &= values > padded[rows + 1 - row_step, columns + 1 - column_step]
    return rows[is_peak], columns[is_peak]


def describe_frame(frame_number, image, is_valid, settings):
    rows, _ = find_peaks(image, is_valid, settings["signal_to_noise"], settings["min_counts"])
    return {"frame": frame_number, "peak_count": len(rows), "is_hit": len(rows) >= settings["min_peaks"]}


def encode_lines(records):
    return "".join(json.dumps(record) + "\n" for record in records).encode()


def list_hit_frames(records):
    return [record["frame"] for record in records if record["is_hit"]]


def find_hits(wedge):
    settings = {**DEFAULT_SETTINGS, **wedge.metadata}
    records = []
    for frame in wedge.iter_frames():
        image = frame.to_array()
        records.append(describe_frame(frame.number, image, wedge.find_valid_pixels(image), settings))
    wedge.processed_frames.update(record["frame"] for record in records)
    wedge.hit_frames.update(list_hit_frames(records))
    wedge.counters["hits"] += len(wedge.hit_frames)
    return encode_lines(records)


def find_valid_pixels(image, detector):
    """Apply the rules of NXmx. `detector` is the NXdetector group."""
    is_valid = (detector["pixel_mask"][()] == 0) & np.isfinite(image)
    if "underload_value" in detector:
        is_valid &= image >= detector["underload_value"][()]
    if "saturation_value" in detector:
        is_valid &= image <= detector["saturation_value"][()]
    if image.dtype.kind == "u":
        is_valid &= image < np.iinfo(image.dtype).max - 1  # The two largest values mark bad pixels.
    return is_valid


def process_list_file(list_path, output_path, report_path=None):
    import h5py
    import hdf5plugin  # noqa: F401  Registers the compression filters.

    records = []
    for line in Path(list_path).read_text().splitlines():
        file_name, index = line.rsplit(" //", 1)
        with h5py.File(file_name) as file:
            frame_number = int(file["/entry/frames"].attrs["first_frame"]) + int(index)
            image = file["/entry/data/data"][int(index)]
            is_valid = find_valid_pixels(image, file["/entry/instrument/detector"])
        records.append(describe_frame(frame_number, image, is_valid, DEFAULT_SETTINGS))
    Path(output_path).write_bytes(encode_lines(records))
    if report_path:
        hit_frames, processed_frames = list_hit_frames(records), [record["frame"] for record in records]
        report = {"counters": {"hits": len(hit_frames)}, "hit_frames": hit_frames, "processed_frames": processed_frames}
        Path(report_path).write_text(json.dumps(report))


if __name__ == "__main__":
    process_list_file(*sys.argv[1:])
