"""`wedgeline registry dump` and `wedgeline registry restore`."""

import asyncio
import functools
import time
from pathlib import Path

from wedgeline.cluster import probes
from wedgeline.cluster.files import write_file
from wedgeline.cluster.recovery import collect_conclusive_evidence
from wedgeline.config import ClusterConfig
from wedgeline.errors import PreconditionError, StorageError
from wedgeline.registry.dump import (
    count_runs,
    create_empty_dump,
    decode_dump,
    describe_corruption,
    encode_dump,
    encode_marked_head,
    list_draining_receivers,
    omit_damaged_records,
    read_dump,
    restore_dump,
    validate_dump,
)
from wedgeline.units import format_size

ADOPTION_TIMEOUT = 30.0
POLL_INTERVAL = 0.2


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


def restore_registry(config: ClusterConfig, path: Path | None, force: bool, omit_damaged: bool = False) -> str:
    """Return a sentence that says what was done. Without `path`, only the id of the registry is restored."""
    dump = decode_dump(path.read_bytes(), str(path)) if path else None
    if dump and omit_damaged:
        dump = omit_damaged_records(dump)
    seen_epoch, _, registry_ids = collect_conclusive_evidence(config)
    if dump is None:
        if len(distinct_ids := set(registry_ids.values())) != 1:
            raise PreconditionError(
                f"the receivers that answer belong to {len(distinct_ids)} registries, expected 1; check their disks"
            )
        dump = create_empty_dump(*distinct_ids)
    validate_dump(dump, str(path), registry_ids)
    credential, nodes = config.load_credential(), config.registry_nodes
    get_report = functools.partial(probes.get_guard_report, include_log=True, timeout=probes.COMMAND_TIMEOUT)
    reports = probes.probe_nodes(get_report, nodes, credential)
    if len(reports) == len(nodes) and not any(report.state.log or report.is_rebuilding for report in reports.values()):
        probes.permit_bootstrap(nodes[0], credential, encode_marked_head(dump))
    epoch = asyncio.run(restore_dump(config, dump, seen_epoch, force))
    summary = f"Restored {path or 'an empty registry'} and raised the epoch to {epoch}. Runs: {count_runs(dump)}."
    for name in list_draining_receivers(dump):
        summary += f" The dump's drain of {name} is not resumed; run `wedgeline drain {name}` if it is still needed."
    if stale_names := _wait_for_receiver_epochs(config, epoch):
        return f"{summary} {', '.join(stale_names)} have not seen that epoch yet; check that the coordinators run."
    return summary


def _wait_for_receiver_epochs(config: ClusterConfig, epoch: int) -> list[str]:
    """Return the running receivers that are still below `epoch`.

    If the registry's disks are lost again, only the receivers keep the next restore from reusing `epoch`.
    """
    credential, deadline = config.load_credential(), time.monotonic() + ADOPTION_TIMEOUT
    while True:
        get_receiver_report = functools.partial(probes.get_receiver_report, timeout=probes.COMMAND_TIMEOUT)
        reports = probes.probe_nodes(get_receiver_report, config.receivers, credential)
        stale_names = [name for name, report in reports.items() if report.seen_position.epoch < epoch]
        if not stale_names or time.monotonic() > deadline:
            return stale_names
        time.sleep(POLL_INTERVAL)
