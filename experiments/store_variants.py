"""Alternatives for the segment store's write path, each changed by itself. See journal/decisions/segment-store.md.

python -m experiments.store_variants DIRECTORY VARIANT... [--small-frames] [--processes 6]
"""

import os
from contextlib import ExitStack
from functools import partial
from mmap import MADV_NOHUGEPAGE
from pathlib import Path
from unittest.mock import patch

import cyclopts

from benchmarks.store import LARGE_FRAMES, SMALL_FRAMES, compare_rates, write_raw, write_store
from wedgeline.storage import files, segment, writer

VARIANTS = {
    "default": [],
    "one-lane": [(writer, "BULK_THREAD_COUNT", 1)],
    "four-lanes": [(writer, "BULK_THREAD_COUNT", 4)],
    "no-group-commit": [(writer, "MAX_GROUP_ENTRY_COUNT", 1)],
    "no-preallocation": [(segment, "MAX_PREALLOCATION", 0)],
    "64MiB-segments": [(segment, "SEGMENT_SIZE", 64 << 20)],
    "rwf-dsync": [
        (os, "pwritev", lambda *arguments, pwritev=os.pwritev: pwritev(*arguments, os.RWF_DSYNC)),
        (files, "sync_file", lambda descriptor: None),
    ],
}


def write_variant(name, workload, *arguments):
    with ExitStack() as patches:
        for replacement in VARIANTS[name]:
            patches.enter_context(patch.object(*replacement))
        return write_store(*arguments, workload, should_verify=False)


def compare_variants(
    directory: Path, *names: str, small_frames: bool = False, processes: int = 6, gigabytes: float = 3, repeats: int = 3
):
    """`names` are keys of VARIANTS, raw-overwrite (blocks written before) or small-pages (no huge pages)."""
    workload = SMALL_FRAMES if small_frames else LARGE_FRAMES
    writers = {name: partial(write_variant, name, workload) for name in VARIANTS}
    writers |= {"raw": write_raw, "raw-overwrite": partial(write_raw, is_overwrite=True)}
    writers["small-pages"] = partial(write_store, workload=workload, should_verify=False, page_advice=MADV_NOHUGEPAGE)
    compare_rates({name: writers[name] for name in ("raw", *names)}, directory, processes, gigabytes, repeats)


if __name__ == "__main__":
    cyclopts.run(compare_variants)
