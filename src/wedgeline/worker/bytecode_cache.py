"""Keeps Python from executing the cached bytecode of an earlier content of a source file.

Python compares only the size and the whole seconds of the modification time. An edit may keep both: a second one within
that second, or a copy that preserves times. Every edit sets the source's `st_ctime`, though.
"""

import contextlib
import glob
import importlib.util
import marshal
import struct
from pathlib import Path

from wedgeline.errors import ConfigurationError

MAX_COMPILE_SECONDS = 2.0  # From the read of a source file to the write of its cache file.


def remove_stale_bytecode(source_path: Path, source: bytes) -> None:
    """Remove the cache files, of any interpreter, that may predate `source`, which is the content of `source_path`."""
    own_cache_path = Path(importlib.util.cache_from_source(str(source_path)))
    min_write_time = source_path.stat().st_ctime + MAX_COMPILE_SECONDS
    for cache_path in own_cache_path.parent.glob(f"{glob.escape(source_path.stem)}.*.pyc"):
        try:
            if cache_path.stat().st_mtime <= min_write_time:
                cache_path.unlink()
        except OSError as error:  # In a read-only copy of a directory, such as an image, every cache file is that old.
            if cache_path == own_cache_path and _is_accepted_with_other_code(cache_path, source_path, source):
                raise ConfigurationError(
                    f"{cache_path} has the code of an earlier version of {source_path}, and cannot be removed: "
                    f"{error.strerror}; remove it, or update the modification time of {source_path.name}"
                ) from None


def _is_accepted_with_other_code(cache_path: Path, source_path: Path, source: bytes) -> bool:
    """Whether `cache_path` has the header (PEP 552) that this interpreter expects, but not the code of `source`."""
    with contextlib.suppress(OSError, EOFError, ValueError, SyntaxError):
        fields = struct.pack("<III", 0, int(source_path.stat().st_mtime) & 0xFFFFFFFF, len(source))
        header, content = importlib.util.MAGIC_NUMBER + fields, cache_path.read_bytes()
        return content.startswith(header) and bool(
            marshal.loads(content[len(header) :]) != compile(source, source_path, "exec", dont_inherit=True)
        )
    return False
