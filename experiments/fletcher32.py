"""Times the ways to compute HDF5's Fletcher-32 of one chunk. See journal/decisions/pixel-checksums.md."""

import io
import time

import numpy as np
import xxhash

from wedgeline.formats.fletcher32 import compute_fletcher32
from wedgeline.formats.hdf5 import h5py


def run_hdf5_filter(data):
    with h5py.File(io.BytesIO(), "w") as file:
        file.create_dataset("data", data=data, chunks=data.shape, fletcher32=True)


def sum_cumulatively(data):
    return np.cumsum(data.view(">u2"), dtype="u8").sum()


def sum_rows_and_columns(data):
    words = data.view("<u2")[: len(data) // 2 // 2048 * 2048].reshape(-1, 2048)
    return words.sum(0, "u4"), words.sum(1, "u4")


def sum_columns(data):
    return data.view("<u2")[: len(data) // 2 // 65535 * 65535].reshape(-1, 65535).sum(0, "u4")


def multiply_matrices(data):
    words = data.view("<u2")[: len(data) // 2 // 2048 * 2048].reshape(-1, 2048)
    return words @ np.ones((2048, 2))


def main():
    for size in (5_000, 100_000, 1_000_000, 9_000_000):
        chunks = [np.random.default_rng(seed).integers(0, 256, size, "u1") for seed in range(20)]
        output = np.empty(size, "u1")
        for name, function in {
            "copy": lambda data, output=output: np.copyto(output, data),
            "xxh3": xxhash.xxh3_64_intdigest,
            "HDF5's filter": run_hdf5_filter,
            "cumulative sum": sum_cumulatively,
            "rows and columns": sum_rows_and_columns,
            "columns only": sum_columns,
            "matrix product": multiply_matrices,
            "compute_fletcher32": lambda data: compute_fletcher32(data.data),
        }.items():
            durations = []
            for chunk in chunks * 3:
                start_time = time.perf_counter()
                function(chunk)
                durations.append(time.perf_counter() - start_time)
            print(f"{size:9} bytes, {name:20} {np.median(durations) * 1e6:8.0f} us")


if __name__ == "__main__":
    main()
