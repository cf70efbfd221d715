"""`send_image` with the caller's copy spread over four native threads. It lost; see journal/decisions/images.md.

python -m experiments.parallel_image_copy

At compression level 0, the thread pool of the Blosc library in hdf5plugin's wheels writes a header, and then the
unchanged bytes. Its threads never take the GIL.
"""

import ctypes
from unittest import mock

import numpy as np

from benchmarks.suite import run_suite
from wedgeline.formats.hdf5 import hdf5plugin
from wedgeline.sender.images import ImagePipeline

HEADER_SIZE = 16
THREAD_COUNT = 4

blosc = ctypes.CDLL(hdf5plugin.get_config().registered_filters["blosc"])
blosc.blosc_compress.argtypes = [*[ctypes.c_int] * 2, *[ctypes.c_size_t] * 2, *[ctypes.c_void_p] * 2, ctypes.c_size_t]


def copy_array(pipeline, array):
    try:
        copy = pipeline._idle_arrays.pop()
    except IndexError:
        copy = np.ndarray(array.shape, array.dtype, np.empty(HEADER_SIZE + array.nbytes, np.uint8), HEADER_SIZE)
    target = copy.base
    size = blosc.blosc_compress(0, 0, 1, array.nbytes, array.ctypes.data, target.ctypes.data, len(target))
    assert size == len(target)
    return copy


if __name__ == "__main__":
    blosc.blosc_set_nthreads(THREAD_COUNT)
    with mock.patch.object(ImagePipeline, "_copy_array", copy_array):
        run_suite("copied-images")
