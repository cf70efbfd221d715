"""`python -m experiments.core_scaling` times the JUNGFRAU kernel on data in the cache, in 1 to 32 processes at once.

If a process slows down although it uses no memory bandwidth, the virtual CPUs share physical cores.
"""

import time
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from benchmarks.jungfrau.answers import create_calibration, create_model
from wedgeline.formats.compression import get_max_blocks_size
from wedgeline.jungfrau.conversion import Converter
from wedgeline.synthetic.jungfrau import PHOTON_ENERGY

ROW_COUNT = 32  # One block. Its pixels and G0 tables take 320 KiB.
SECONDS = 1.5

if __name__ == "__main__":
    model = create_model(1)
    converter = Converter(create_calibration(model).select_rows(range(ROW_COUNT)), PHOTON_ENERGY)
    raw = model.compute_raw_image(0, 1)[:ROW_COUNT].copy()
    output = np.empty(get_max_blocks_size(raw.nbytes), "u1").data

    def count_calls(start_time):
        time.sleep(max(start_time - time.time(), 0))
        call_count = 0
        while time.time() < start_time + SECONDS:
            converter.compress_blocks(raw, output)
            call_count += 1
        return call_count

    rates = {}
    for process_count in (1, 8, 16, 24, 32):
        with ProcessPoolExecutor(process_count) as executor:  # The children are forked, and inherit the converter.
            rates[process_count] = sum(executor.map(count_calls, [time.time() + 0.5] * process_count))
    print("throughput in units of one process:", {count: round(rate / rates[1], 1) for count, rate in rates.items()})
