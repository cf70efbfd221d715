"""`wedgeline registry dump`."""

import asyncio
from pathlib import Path

from wedgeline.cluster.files import write_file
from wedgeline.config import ClusterConfig
from wedgeline.errors import PreconditionError, StorageError
from wedgeline.registry.dump import (
    count_runs,
    describe_corruption,
    encode_dump,
    read_dump,
)
from wedgeline.units import format_size


def dump_registry(config: ClusterConfig, path: Path, force: bool) -> str:
    """Return a sentence that says what was done. A corrupt dump raises `StorageError` after it is written."""
    if path.exists() and not (force and path.is_file()):
        raise PreconditionError(f"{path} exists; choose another name, or pass --force to replace a regular file")
    dump = asyncio.run(read_dump(config))
    problem = describe_corruption(dump)
    if problem and path.exists():
        raise PreconditionError(
            f"{path} is not replaced, because every etcd member that answers is corrupt: {problem}; "
            "keep that file, and choose another name to dump the corrupt records"
        )
    write_file(path, encode_dump(dump), 0o600)
    summary = f"Wrote {path} ({format_size(path.stat().st_size)}). Runs: {count_runs(dump)}."
    if problem:
        raise StorageError(
            f"{summary} It is corrupt, as every etcd member that answers is: {problem}. Keep the earlier dumps."
        )
    return summary
