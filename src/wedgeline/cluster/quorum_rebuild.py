"""Turns one member's log into a registry whose only voter is that member.

The work is done on a copy and on private ports. No coordinator can reach the new quorum before its epoch is raised,
and an interruption leaves the original log as it was.
"""

import shutil
import time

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
from wedgeline.config import ClusterConfig, RegistryNodeConfig
from wedgeline.errors import UnavailableError
from wedgeline.registry.recovery import EPOCH_MARGIN, raise_epoch
from wedgeline.storage.files import sync_directory

# Far more etcd elections than can have happened without any surviving node seeing them.
TERM_MARGIN = 1_000_000  # Makes the rebuilt log the most advanced, should a lost member return.


async def raise_epoch_past(config: ClusterConfig, seen_epoch: int) -> int:
    """Start an epoch that is `EPOCH_MARGIN` past both `seen_epoch` and the registry's own, and return it."""
    epoch = await raise_epoch(config, seen_epoch + EPOCH_MARGIN)
    return epoch if epoch == seen_epoch + EPOCH_MARGIN else await raise_epoch(config, epoch + EPOCH_MARGIN)


async def rebuild_quorum(binary: EtcdBinary, config: ClusterConfig, node: RegistryNodeConfig, seen_epoch: int) -> int:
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
    with start_etcd([*command, "--force-new-cluster"]):
        epoch = await raise_epoch_past(msgspec.structs.replace(config, registry_nodes=[copy]), seen_epoch)
    sync_tree(copy.data_directory)
    directory.rename(directory.with_name(f"etcd-before-recovery-{time.time_ns()}"))
    get_etcd_directory(copy).rename(directory)
    copy.data_directory.rmdir()
    sync_directory(node.data_directory)
    return epoch
