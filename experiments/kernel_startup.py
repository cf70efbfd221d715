"""Times what a new process pays before its first image. See journal/decisions/image-kernels.md.

Usage: python -m experiments.kernel_startup. Each figure is the median of five processes that have imported NumPy.
"""

import statistics
import subprocess
import sys

PROGRAM = """
import time
from pathlib import Path
from wedgeline.formats import compression
def get_memory():
    fields = dict(line.split(":") for line in Path("/proc/self/status").read_text().splitlines())
    return [int(fields[name].split()[0]) / 1e3 for name in ("RssAnon", "RssFile")]
{setup}
start_time, start_memory = time.process_time(), get_memory()
{statement}
print(1e3 * (time.process_time() - start_time), *(end - start for start, end in zip(start_memory, get_memory())))
"""
IMPORT = "from wedgeline.formats.kernels import chunks, compiler, fletcher32"
CASES = {
    "hdf5plugin": ("", "compression.load_codec()"),
    "llvmlite": ("", IMPORT),
    **{
        f"encoder {size}": (IMPORT, f"compiler.load_kernel(chunks.encode_blocks, {size}, compression.BLOCK_SIZE)")
        for size in (1, 2, 4, 8)
    },
    **{f"decoder {size}": (IMPORT, f"compiler.load_kernel(chunks.decode_blocks, {size})") for size in (1, 2, 4, 8)},
    "validator": (IMPORT, "compiler.load_kernel(chunks.validate_blocks)"),
    "fletcher32": (IMPORT, "compiler.load_kernel(fletcher32.sum_words, True)"),
}

if __name__ == "__main__":
    for name, (setup, statement) in CASES.items():
        command = [sys.executable, "-c", PROGRAM.format(setup=setup, statement=statement)]
        rows = [list(map(float, subprocess.check_output(command).split())) for _ in range(5)]
        medians = map(statistics.median, zip(*rows, strict=True))
        print("{}: {:.0f} ms, {:.0f} MB private, {:.0f} MB shared".format(name, *medians))
