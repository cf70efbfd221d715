"""Runs etcd as a registry of one member that no coordinator can reach: to dump a log, or to start a new registry.

The work is done in a directory of its own, so an interruption leaves the log of the node as it was.
"""

import asyncio
import contextlib
import secrets
import shutil
import tempfile
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec

from wedgeline.cluster.etcd_binary import EtcdBinary
from wedgeline.cluster.etcd_log import commit_whole_log, read_log_summary
from wedgeline.cluster.etcd_member import (
    EtcdMember,
    build_etcd_command,
    create_private_node,
    get_etcd_directory,
    get_peer_url,
    start_etcd,
)
from wedgeline.cluster.etcd_trial import FAST_ELECTION_FLAGS, wait_until_serving
from wedgeline.cluster.files import sync_tree
from wedgeline.config import ClusterConfig, RegistryNodeConfig
from wedgeline.errors import UnavailableError
from wedgeline.registry.dump import Dump, read_dump
from wedgeline.registry.etcd import EtcdStore, retry_until_available
from wedgeline.registry.store import Transaction
from wedgeline.storage.files import sync_directory

PRIVATE_DIRECTORY_NAME = "private"


@contextlib.asynccontextmanager
async def _run_private_etcd(
    binary: EtcdBinary, config: ClusterConfig, node: RegistryNodeConfig, flag: str
) -> AsyncIterator[ClusterConfig]:
    """Run etcd with the further `flag`, and yield a configuration whose only registry node is `node`."""
    command = build_etcd_command(binary, config, node, {get_peer_url(node): node.name}, is_new=True)
    with start_etcd([*command, *FAST_ELECTION_FLAGS, flag]) as process:
        if failure := await wait_until_serving(EtcdMember(config, node), process):
            raise UnavailableError(f"etcd {failure}")
        yield msgspec.structs.replace(config, registry_nodes=[node])


async def read_log_dump(binary: EtcdBinary, config: ClusterConfig, node: RegistryNodeConfig, directory: Path) -> Dump:
    """Return the records after the last entry of the log in `directory`, on which no etcd may be running.

    etcd runs on a copy in the data directory of `node`, or in the temporary directory if that fails, as on a full disk.
    """
    try:
        return await _read_log_copy(binary, config, node, directory)
    except (OSError, UnavailableError):
        return await read_log_dump_elsewhere(binary, config, node, directory, None)


async def read_log_dump_elsewhere(
    binary: EtcdBinary, config: ClusterConfig, node: RegistryNodeConfig, directory: Path, scratch_directory: Path | None
) -> Dump:
    """Like `read_log_dump`, with the copy below `scratch_directory`. None means the temporary directory."""
    with tempfile.TemporaryDirectory(prefix="wedgeline-etcd-", dir=scratch_directory) as name:
        return await _read_log_copy(binary, config, msgspec.structs.replace(node, data_directory=Path(name)), directory)


async def _read_log_copy(binary: EtcdBinary, config: ClusterConfig, node: RegistryNodeConfig, directory: Path) -> Dump:
    summary = await asyncio.to_thread(read_log_summary, directory)
    if summary is None:
        raise UnavailableError(f"{directory} holds no readable log")
    copy = create_private_node(node, PRIVATE_DIRECTORY_NAME)
    try:
        # This does not run in a thread, which would keep writing to the directory after a cancellation.
        shutil.copytree(directory, get_etcd_directory(copy))
        commit_whole_log(get_etcd_directory(copy), summary)
        async with _run_private_etcd(binary, config, copy, "--force-new-cluster") as private_config:
            return await read_dump(private_config)
    finally:
        shutil.rmtree(copy.data_directory, ignore_errors=True)


async def create_log(
    binary: EtcdBinary, config: ClusterConfig, node: RegistryNodeConfig, transaction: Transaction
) -> None:
    """Give `node`, which has no log, one that holds only `transaction`, and in which it is the only voter."""
    new_node = create_private_node(node, PRIVATE_DIRECTORY_NAME)
    new_node = msgspec.structs.replace(new_node, etcd_peer_port=node.etcd_peer_port)  # The log records that address.
    # etcd derives its cluster id from the token, and refuses the Raft messages of any member with another.
    async with (
        _run_private_etcd(binary, config, new_node, f"--initial-cluster-token={secrets.token_hex(16)}") as new_config,
        EtcdStore(new_config) as store,
    ):
        await retry_until_available(store.commit_transaction, transaction)
    summary = read_log_summary(get_etcd_directory(new_node))
    if summary is None:
        raise UnavailableError(f"{binary} wrote a log in an unknown format")
    commit_whole_log(get_etcd_directory(new_node), summary)
    sync_tree(new_node.data_directory)
    get_etcd_directory(new_node).rename(get_etcd_directory(node))
    new_node.data_directory.rmdir()
    sync_directory(node.data_directory)
