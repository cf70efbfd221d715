"""The command line of an etcd member, and the calls that manage membership."""

import asyncio
import contextlib
import http.client
import json
import logging
import os
import shutil
import socket
import subprocess
import threading
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import IO, Any

import grpc
import msgspec
from aetcd.rpc import rpc_pb2, rpc_pb2_grpc

from wedgeline.cluster.etcd_binary import EtcdBinary
from wedgeline.cluster.hosts import listen_on
from wedgeline.cluster.parent_death import add_parent_death_signal
from wedgeline.config import ClusterConfig, RegistryNodeConfig, format_address
from wedgeline.errors import RegistryMismatchError, UnavailableError
from wedgeline.observability import forward_output
from wedgeline.registry.etcd import load_tls_credentials
from wedgeline.registry.etcd_space import read_http_resource
from wedgeline.registry.schema import HEAD_KEY, Head, decode_stored

logger = logging.getLogger(__name__)

READ_TIMEOUT = 1.0
CHANGE_TIMEOUT = 3.0

# Each flag exists in etcd 3.4 to 3.7.
_FIXED_FLAGS = {
    "heartbeat-interval": 50,
    "election-timeout": 500,
    "pre-vote": "true",
    "max-txn-ops": 4096,
    "max-request-bytes": 8 << 20,
    "snapshot-count": 5000,  # This count bounds the entries that etcd keeps in memory.
    "max-snapshots": 2,
    "max-wals": 2,
    # The strict check refuses changes until all members have been connected for 5 s. The guard removes only a member
    # that is down and adds only learners, and neither can cost the quorum.
    "strict-reconfig-check": "false",
    "client-cert-auth": "true",
    "peer-client-cert-auth": "true",
    "enable-grpc-gateway": "false",
    "logger": "zap",
    "log-outputs": "stdout",  # etcd writes JSON records there. gRPC and the Go runtime write plain text to stderr.
    "log-level": "warn",
}


def get_peer_url(node: RegistryNodeConfig) -> str:
    return f"https://{format_address(node.host, node.etcd_peer_port)}"


def get_etcd_directory(node: RegistryNodeConfig) -> Path:
    return node.data_directory / "etcd"


def _reserve_port(host: str) -> int:
    """Return a port in TIME_WAIT, which the kernel assigns to no other socket. etcd binds it with SO_REUSEADDR."""
    with listen_on(host, 0) as listener, socket.socket(listener.family) as connection:
        connection.settimeout(1.0)
        if connection.connect_ex(listener.getsockname()) == 0:  # If a firewall prevents this, the port is still free.
            listener.accept()[0].close()
        return int(listener.getsockname()[1])


def create_private_node(node: RegistryNodeConfig, directory_name: str) -> RegistryNodeConfig:
    """Return `node` with ports that no other node knows, and with an empty subdirectory as its data directory."""
    private_node = msgspec.structs.replace(
        node,
        data_directory=node.data_directory / directory_name,
        etcd_client_port=_reserve_port(node.bind_host),
        etcd_peer_port=_reserve_port(node.bind_host),
    )
    shutil.rmtree(private_node.data_directory, ignore_errors=True)
    return private_node


@contextlib.contextmanager
def start_etcd(command: list[str], output_file: IO[bytes] | None = None) -> Iterator["subprocess.Popen[bytes]"]:
    """Run etcd until the block or this process ends. It is killed, which is as safe as stopping it, and faster."""
    # etcd reads flags from ETCD_* variables, and would send peer traffic through HTTPS_PROXY.
    environment = {name: value for name, value in os.environ.items() if not name.startswith("ETCD_")}
    # The subprocess support of uvloop would run the fork handlers of gRPC; `Popen` uses vfork, which does not.
    with (
        contextlib.ExitStack() as stack,
        subprocess.Popen(
            add_parent_death_signal(command),
            env=environment | {"NO_PROXY": "*"},
            stdout=output_file or _open_record_pipe(stack),
            stderr=output_file or _open_log_pipe(stack),
            process_group=0,
        ) as process,
    ):
        try:
            yield process
        finally:
            process.kill()


def _open_record_pipe(stack: contextlib.ExitStack) -> int:
    """Return a descriptor, closed by `stack`, for etcd's own records. etcd would die of SIGPIPE on a closed log."""
    read_descriptor, write_descriptor = os.pipe()
    stack.enter_context(forward_output(read_descriptor))
    stack.callback(os.close, write_descriptor)
    return write_descriptor


def _open_log_pipe(stack: contextlib.ExitStack) -> int:
    """Return a descriptor, closed by `stack`, whose lines become log records."""
    read_descriptor, write_descriptor = os.pipe()
    stack.callback(os.close, write_descriptor)

    def log_lines() -> None:
        with open(read_descriptor, errors="replace") as pipe:
            for line in pipe:
                logger.warning("output of etcd", extra={"line": line.rstrip()})

    threading.Thread(target=log_lines, name="etcd output", daemon=True).start()
    return write_descriptor


def build_etcd_command(
    binary: EtcdBinary, config: ClusterConfig, node: RegistryNodeConfig, names: Mapping[str, str], is_new: bool = False
) -> list[str]:
    """`names` gives the name of each member by peer URL. etcd ignores it, and `is_new`, if its directory has a log."""
    tls_directory = config.etcd.tls_directory
    assert tls_directory is not None  # `load_tls_credentials` has checked that it is set.
    bind_address = str(socket.getaddrinfo(node.bind_host, None)[0][4][0])  # etcd binds to addresses only.
    flags = _FIXED_FLAGS | {
        # A host with several interfaces connects from an address that the certificate does not name.
        f"{'experimental-' if binary.version < (3, 6) else ''}peer-skip-client-san-verification": "true",
        "quota-backend-bytes": config.etcd.quota,
        "name": node.name,
        "data-dir": get_etcd_directory(node),
        "listen-client-urls": f"https://{format_address(bind_address, node.etcd_client_port)}",
        "listen-peer-urls": f"https://{format_address(bind_address, node.etcd_peer_port)}",
        "advertise-client-urls": f"https://{format_address(node.host, node.etcd_client_port)}",
        "initial-advertise-peer-urls": get_peer_url(node),
        "initial-cluster": ",".join(f"{name}={url}" for url, name in names.items()),
        "initial-cluster-state": "new" if is_new else "existing",
    }
    for prefix in ("", "peer-"):
        flags[f"{prefix}trusted-ca-file"] = tls_directory / "ca.pem"
        flags[f"{prefix}cert-file"] = tls_directory / "member.pem"
        flags[f"{prefix}key-file"] = tls_directory / "member.key"
    return [str(binary.path), *(f"--{name}={value}" for name, value in flags.items())]


class EtcdMember:
    """A client of one member. Every failure is an `UnavailableError`."""

    def __init__(self, config: ClusterConfig, node: RegistryNodeConfig) -> None:
        self.node = node
        self._credentials = load_tls_credentials(config)

    async def call(
        self, service: type, method: str, request: object, timeout: float = CHANGE_TIMEOUT, needs_leader: bool = True
    ) -> Any:
        # Each call opens its own channel, because a channel that has failed delays its next connection.
        options = [("grpc.use_local_subchannel_pool", 1), ("grpc.enable_http_proxy", 0)]
        address = format_address(self.node.host, self.node.etcd_client_port)
        async with grpc.aio.secure_channel(address, self._credentials, options) as channel:
            try:
                stub_method = getattr(service(channel), method)
                return await stub_method(
                    request, timeout=timeout, metadata=[("hasleader", "true")] if needs_leader else []
                )
            except grpc.aio.AioRpcError as error:
                raise UnavailableError(f"{method} failed on the etcd of {self.node.name}: {error.details()}") from None

    async def get_status(self, timeout: float = READ_TIMEOUT) -> Any:
        """Fails unless the member knows a leader."""
        return await self.call(rpc_pb2_grpc.MaintenanceStub, "Status", rpc_pb2.StatusRequest(), timeout)

    async def read_head(self) -> Head | None:
        """Return the head in this member's database, which may lag. It needs no quorum."""
        request = rpc_pb2.RangeRequest(key=HEAD_KEY, serializable=True)
        entries = (await self.call(rpc_pb2_grpc.KVStub, "Range", request, READ_TIMEOUT, needs_leader=False)).kvs
        try:
            return decode_stored(entries[0].value, Head) if entries else None
        except (msgspec.DecodeError, IndexError, RegistryMismatchError) as error:
            raise UnavailableError(f"cannot decode the head on {self.node.name}: {error}") from None

    async def list_members(self) -> list[Any]:
        """Fails unless a quorum runs. The read also makes the member apply every committed membership change."""
        await self.call(rpc_pb2_grpc.KVStub, "Range", rpc_pb2.RangeRequest(key=b"\0"), READ_TIMEOUT)
        reply = await self.call(rpc_pb2_grpc.ClusterStub, "MemberList", rpc_pb2.MemberListRequest(), READ_TIMEOUT)
        return list(reply.members)

    async def remove_member(self, member_id: int) -> None:
        await self.call(rpc_pb2_grpc.ClusterStub, "MemberRemove", rpc_pb2.MemberRemoveRequest(ID=member_id))

    async def add_learner(self, peer_url: str) -> list[Any]:
        """Return all members."""
        request = rpc_pb2.MemberAddRequest(peerURLs=[peer_url], isLearner=True)
        return list((await self.call(rpc_pb2_grpc.ClusterStub, "MemberAdd", request)).members)

    async def promote_learner(self, member_id: int) -> None:
        await self.call(rpc_pb2_grpc.ClusterStub, "MemberPromote", rpc_pb2.MemberPromoteRequest(ID=member_id))


def read_peer_urls(config: ClusterConfig, nodes: Iterable[RegistryNodeConfig]) -> list[str]:
    """Return the peer URLs of all members, learners included, according to the first of `nodes` that answers.

    An empty member starts only with exactly this list. The peer port serves it without a quorum.
    """
    assert config.etcd.tls_directory is not None
    for node in nodes:
        with contextlib.suppress(OSError, http.client.HTTPException, ValueError):
            body = read_http_resource(config.etcd.tls_directory, node.host, node.etcd_peer_port, "/members")
            if members := json.loads(body):  # It is null until etcd has replayed its first log entries.
                return [member["peerURLs"][0] for member in members]
    raise UnavailableError("no running etcd member has listed the members yet")


async def find_quorum(candidates: Iterable[EtcdMember]) -> tuple[EtcdMember, list[Any]] | None:
    """Return the first of `candidates` that proves to belong to a running quorum, and the members of that quorum."""
    tasks = {asyncio.create_task(candidate.list_members()): candidate for candidate in candidates}
    try:
        while tasks:
            done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            finished = {task: tasks.pop(task) for task in done}
            for task in [task for task in done if task.exception() is None]:
                return finished[task], task.result()
        return None
    finally:
        for task in tasks:
            task.cancel()
