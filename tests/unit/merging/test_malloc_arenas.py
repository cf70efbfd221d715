import platform
import subprocess
import sys

import pytest

# The invalid space group ends `merge_runs` before it connects. `malloc_stats` prints each arena to stderr.
SCRIPT = """
import contextlib, ctypes, sys, threading
from wedgeline.cli.merge import merge_runs
from wedgeline.errors import InvalidRequestError

if sys.argv[1] == "True":
    with contextlib.suppress(InvalidRequestError):
        merge_runs("run", space_group="invalid")
thread = threading.Thread(target=bytearray, args=(1 << 16,))
thread.start()
thread.join()
ctypes.CDLL(None).malloc_stats()
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="malloc arenas are specific to glibc")
@pytest.mark.parametrize(("calls_merge", "expected_arena_count"), [(True, 1), (False, 2)])
def test_merge_command_uses_one_malloc_arena(monkeypatch, calls_merge, expected_arena_count):
    monkeypatch.delenv("MALLOC_ARENA_MAX", raising=False)
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")
    process = subprocess.run([sys.executable, "-c", SCRIPT, str(calls_merge)], capture_output=True, text=True)
    assert process.returncode == 0, process.stderr
    assert process.stderr.count("Arena ") == expected_arena_count
