"""Turns one member's log, or a head alone, into a registry whose only voter is that member.

The work is done on a copy and on private ports. No coordinator can reach the new quorum before its epoch is raised,
and an interruption leaves the original log as it was.
"""

import secrets
import shutil

import msgspec

from wedgeline.cluster.etcd_binary import EtcdBinary
from wedgeline.cluster.etcd_log import commit_whole_log, read_log_summary
from wedgeline.cluster.etcd_member import (
    build_etcd_command,
    create_private_node,
    get_etcd_directory,
    get_peer_url,
    start_etcd,
)
from wedgeline.cluster.files import sync_tree
from wedgeline.cluster.guard_messages import RebuildQuorum
from wedgeline.cluster.rejoin import set_log_aside
from wedgeline.config import ClusterConfig, RegistryNodeConfig
from wedgeline.errors import PreconditionError, UnavailableError
from wedgeline.protocol.records import EPOCH_MARGIN
from wedgeline.registry.etcd import EtcdStore
from wedgeline.registry.recovery import raise_epoch, retry_until_available
from wedgeline.registry.store import Transaction
from wedgeline.registry.verification import find_corruption
from wedgeline.storage.files import sync_directory

# Far more etcd elections than can have happened without any surviving node seeing them.
TERM_MARGIN = 1_000_000  # Makes the rebuilt log the most advanced, should a lost member return.


async def raise_epoch_past(config: ClusterConfig, seen_epoch: int) -> int:
    """Start an epoch that is `EPOCH_MARGIN` past both `seen_epoch` and the registry's own, and return it."""
    epoch = await raise_epoch(config, seen_epoch + EPOCH_MARGIN)
    return epoch if epoch == seen_epoch + EPOCH_MARGIN else await raise_epoch(config, epoch + EPOCH_MARGIN)


async def rebuild_quorum(
    binary: EtcdBinary, config: ClusterConfig, node: RegistryNodeConfig, request: RebuildQuorum
) -> int:
    """Return the new epoch. The node's etcd must not be running. Its old directory is kept beside the new one."""
    directory = get_etcd_directory(node)
    summary = read_log_summary(directory)
    if summary is None:
        raise UnavailableError(f"{directory} holds no readable log; recover from another registry node")
    if summary.cluster_version:
        binary.check_compatible(summary.cluster_version, f"the log of {node.name}")
    copy = create_private_node(node, "recovery")
    shutil.copytree(directory, get_etcd_directory(copy))
    commit_whole_log(get_etcd_directory(copy), summary, TERM_MARGIN)
    command = build_etcd_command(binary, config, copy, {get_peer_url(copy): node.name})
    private_config = msgspec.structs.replace(config, registry_nodes=[copy])
    with start_etcd([*command, "--force-new-cluster"]) as process:
        try:
            epoch = await raise_epoch_past(private_config, request.seen_epoch)
        except UnavailableError:
            if process.poll() is None:
                raise
            raise UnavailableError(
                f"etcd exits on the data of {node.name}, whose database may be corrupt; pass --name with another node"
            ) from None
        async with EtcdStore(private_config) as store:
            problem = None if request.accepts_corruption else await find_corruption(store, 0)
    if problem:
        raise PreconditionError(
            f"the database of {node.name} is corrupt: {problem}; pass --name with another node, or with this one to "
            "use it anyway"
        )
    _install_log(copy, node)
    return epoch


async def create_quorum(binary: EtcdBinary, config: ClusterConfig, node: RegistryNodeConfig, head: bytes) -> None:
    """Give the node a log that holds only `head`, so that no coordinator ever sees an empty registry."""
    new_node = msgspec.structs.replace(create_private_node(node, "recovery"), etcd_peer_port=node.etcd_peer_port)
    command = build_etcd_command(binary, config, new_node, {get_peer_url(node): node.name}, is_new=True)
    # With the default token, the member would get the id of the first member that this address ever had.
    with start_etcd([*command, f"--initial-cluster-token={secrets.token_hex(16)}"]):
        async with EtcdStore(msgspec.structs.replace(config, registry_nodes=[new_node])) as store:
            await retry_until_available(store.commit_transaction, Transaction(None, head))
    summary = read_log_summary(get_etcd_directory(new_node))
    if summary is None:
        raise UnavailableError(f"{binary} wrote a log in an unknown format")
    commit_whole_log(get_etcd_directory(new_node), summary, TERM_MARGIN)
    _install_log(new_node, node)


def _install_log(private_node: RegistryNodeConfig, node: RegistryNodeConfig) -> None:
    sync_tree(private_node.data_directory)
    set_log_aside(get_etcd_directory(node), is_permanent=True)
    get_etcd_directory(private_node).rename(get_etcd_directory(node))
    private_node.data_directory.rmdir()
    sync_directory(node.data_directory)
