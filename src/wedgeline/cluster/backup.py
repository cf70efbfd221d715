"""`wedgeline registry dump`."""

import asyncio
from pathlib import Path

from wedgeline.cluster.etcd_installation import ensure_etcd_binary
from wedgeline.cluster.files import find_existing_ancestor, write_file
from wedgeline.cluster.node_files import KEPT_LOG_PREFIX
from wedgeline.cluster.private_etcd import read_log_dump_elsewhere
from wedgeline.config import ClusterConfig
from wedgeline.errors import InvalidRequestError, PreconditionError, StorageError
from wedgeline.registry.dump import (
    Dump,
    count_runs,
    decode_dump,
    describe_corruption,
    encode_dump,
    read_dump,
    read_history,
)
from wedgeline.storage.fenced_file import name_path_in_errors
from wedgeline.transport.connection import is_local_host
from wedgeline.units import format_size


def dump_registry(config: ClusterConfig, path: Path, force: bool, log_directory: Path | None = None) -> str:
    """Dump the running registry, or the kept log in `log_directory`. Return a sentence that says what was done.

    A corrupt dump raises `StorageError` after it is written.
    """
    if path.exists() and not (force and path.is_file()):
        raise PreconditionError(f"{path} exists; choose another name, or pass --force to replace a regular file")
    dump = _read_kept_log(config, log_directory, path) if log_directory else asyncio.run(read_dump(config))
    problem = describe_corruption(dump)
    if problem and path.exists():
        raise PreconditionError(
            f"{path} is not replaced, because every etcd member that answers is corrupt: {problem}; "
            "keep that file, and choose another name to dump the corrupt records"
        )
    if path.exists():
        _validate_replacement(path, dump)
    write_file(path, encode_dump(dump), 0o600)
    summary = f"Wrote {path} ({format_size(path.stat().st_size)}). Runs: {count_runs(dump)}."
    if problem:
        raise StorageError(
            f"{summary} It is corrupt, as every etcd member that answers is: {problem}. Keep the earlier dumps."
        )
    return summary


def _read_kept_log(config: ClusterConfig, log_directory: Path, dump_path: Path) -> Dump:
    """etcd runs on a copy of the log beside `dump_path`, because the disk of the node may be full."""
    if not log_directory.resolve().name.startswith(KEPT_LOG_PREFIX):  # Its etcd would contact peers as a live member.
        raise InvalidRequestError(f"{log_directory} is not a log that was set aside; name a directory etcd-kept-TIME")
    if not (nodes := [node for node in config.registry_nodes if is_local_host(node.host)]):
        raise PreconditionError("this is no registry host; copy the log to one, and run the command there")
    binary, scratch_directory = ensure_etcd_binary(config), find_existing_ancestor(dump_path.absolute().parent)
    with name_path_in_errors("dump", log_directory):
        return asyncio.run(read_log_dump_elsewhere(binary, config, nodes[0], log_directory, scratch_directory))


def _validate_replacement(path: Path, dump: Dump) -> None:
    """Raise `PreconditionError` if `path` is a usable dump with writes that `dump` lacks."""
    try:
        with name_path_in_errors("read", path):
            old_history = read_history(decode_dump(path.read_bytes(), str(path)))
    except InvalidRequestError:
        return
    history = read_history(dump)
    if old_history and not (history and history.includes_dump(old_history)):
        old_id = old_history.head.registry_id
        is_same_registry = history is not None and history.head.registry_id == old_id
        contents = (
            "writes that this dump lacks, as after a rollback" if is_same_registry else f"another registry, {old_id}"
        )
        raise PreconditionError(
            f"{path} is not replaced, because it is a dump of {contents}; move it away and keep it for "
            "`wedgeline export cluster --dump`, or choose another name"
        )
