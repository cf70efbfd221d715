"""Flips one bit at a time in a master file, and prints how often a reader got each outcome, as JSON.

    python tests/support/flip_master_bits.py MASTER_FILE FIRST_BIT BIT_STRIDE

It needs only h5py, so any build of HDF5 can run it. The run must have two channels of six uncompressed images.
Each read runs in a child process, because HDF5 can crash or hang on a corrupt global heap.
"""

import json
import os
import signal
import sys
from collections import Counter

import h5py
import numpy as np

DATASET_PATHS = ("/entry/data/data", "/entry/channels/channel_1")
SELECTIONS = (np.s_[1], np.s_[2], np.s_[5], np.s_[:], np.s_[:, 3, 4])
UNWRITTEN_VALUE = 171  # No image has this value, so it shows a read that leaves the buffer unchanged.
PADDING_SIZE = 64  # A byte with this many zeros on both sides is unused, and is skipped.
READ_TIMEOUT = 2
OUTCOMES = {0: "right", 1: "error", 2: "wrong", -signal.SIGALRM: "hang"}


def read_selection(path, dataset_path, selection):
    """Return the pixels, or None if the read fails. The file is reopened, because HDF5 can fail only a first read."""
    with h5py.File(path, "r", locking=False) as file:
        dataset = file[dataset_path]
        pixels = np.full_like(np.empty(dataset.shape, dataset.dtype)[selection], UNWRITTEN_VALUE, order="C")
        try:
            dataset.read_direct(pixels, selection)
        except OSError:
            return None
        return pixels.tobytes()


def read_selections(path):
    return [read_selection(path, dataset_path, selection) for dataset_path in DATASET_PATHS for selection in SELECTIONS]


def run_reader(path, expected):
    if process_id := os.fork():
        return OUTCOMES.get(os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]), "crash")
    signal.alarm(READ_TIMEOUT)
    os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stderr.fileno())
    try:
        results = read_selections(path)
    except Exception:
        os._exit(1)
    is_wrong = any(result not in (None, pixels) for result, pixels in zip(results, expected, strict=True))
    os._exit(2 if is_wrong else int(None in results))


def flip_bits(master_path, first_bit, bit_stride):
    with open(master_path, "rb") as file:
        data = file.read()
    expected, counts, path = read_selections(master_path), Counter(), f"{master_path}.{first_bit}"
    assert None not in expected
    for position in range(first_bit, 8 * len(data), bit_stride):
        offset, bit = divmod(position, 8)
        if any(data[max(0, offset - PADDING_SIZE) : offset + PADDING_SIZE]):
            with open(path, "wb") as file:
                file.write(data[:offset] + bytes([data[offset] ^ 1 << bit]) + data[offset + 1 :])
            counts[run_reader(path, expected)] += 1
    return counts


if __name__ == "__main__":
    print(json.dumps(flip_bits(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]))))
