"""Flips one bit at a time in a master file, and prints how often a reader got each outcome, as JSON.

    python tests/support/flip_master_bits.py MASTER_FILE FIRST_BIT BIT_STRIDE

It needs only h5py, so any build of HDF5 can run it. The wedge files must be uncompressed. Each read runs in a child
process, because HDF5 can crash or hang on a corrupt global heap.
"""

import json
import os
import signal
import sys
from collections import Counter

import h5py

DATASET_PATHS = ("/entry/data/data", "/entry/channels/channel_1")
PADDING_SIZE = 64  # A byte with this many zeros on both sides is unused, and is skipped.
READ_TIMEOUT = 2
OUTCOMES = {0: "right", 1: "error", 2: "wrong", -signal.SIGALRM: "hang"}


def read_selections(path):
    """Return the pixels of each image, of all images, and of one pixel of all images. A failed read gives None."""
    results = []
    with h5py.File(path, "r", locking=False) as file:
        for dataset in map(file.__getitem__, DATASET_PATHS):
            for selection in (*range(len(dataset)), slice(None), (slice(None), 3, 4)):
                try:
                    results.append(dataset[selection].tobytes())
                except OSError:
                    results.append(None)
    return results


def run_reader(path, expected):
    if process_id := os.fork():
        return OUTCOMES.get(os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]), "crash")
    signal.alarm(READ_TIMEOUT)
    os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stderr.fileno())
    try:
        results = read_selections(path)
    except Exception:
        os._exit(1)
    is_wrong = len(results) != len(expected) or any(
        result not in (None, expected_result) for result, expected_result in zip(results, expected, strict=False)
    )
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
