"""The space of one etcd member: how much it uses, its quota, and getting free pages back."""

import asyncio
import contextlib
import http.client
import re
import ssl
from pathlib import Path
from typing import Any, NamedTuple

import grpc
from aetcd.rpc import rpc_pb2, rpc_pb2_grpc

from wedgeline.config import RegistryNodeConfig

STATUS_TIMEOUT = 2.0
DEFRAGMENTATION_TIMEOUT = 600.0
MIN_FREE_FRACTION = 0.05  # A defragmentation blocks the member, so it must free at least this much of the file.


class SpaceReport(NamedTuple):
    file_bytes: int  # etcd compares this size with the quota. Only a defragmentation lowers it.
    used_bytes: int
    quota_bytes: int | None


def read_http_resource(tls_directory: Path, host: str, port: int, path: str) -> bytes:
    """Return the body of a GET request to an etcd member. Raise `OSError` or `HTTPException`."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(tls_directory / "ca.pem")
    context.load_cert_chain(tls_directory / "member.pem", tls_directory / "member.key")
    connection = http.client.HTTPSConnection(host, port, timeout=STATUS_TIMEOUT, context=context)
    with contextlib.closing(connection):
        connection.request("GET", path)
        return connection.getresponse().read()


class MemberSpace:
    def __init__(self, node: RegistryNodeConfig, channel: Any, tls_directory: Path) -> None:
        self._node = node
        self._tls_directory = tls_directory
        self._maintenance = rpc_pb2_grpc.MaintenanceStub(channel)
        self._quota_bytes: int | None = None
        self._launch_key: tuple[int, int] | None = None  # The member id or the term changes with each launch.

    async def measure_space(self) -> SpaceReport | None:
        """Return None if the member does not answer."""
        try:
            status = await self._maintenance.Status(rpc_pb2.StatusRequest(), timeout=STATUS_TIMEOUT)
        except grpc.RpcError:
            return None
        if (launch_key := (status.header.member_id, status.raftTerm)) != self._launch_key:
            with contextlib.suppress(OSError, http.client.HTTPException):
                self._quota_bytes = await asyncio.to_thread(self._read_quota)
                self._launch_key = launch_key
        return SpaceReport(status.dbSize, status.dbSizeInUse, self._quota_bytes)

    def _read_quota(self) -> int | None:
        """Each host has its own cluster file, and before etcd 3.6 only the metrics show the quota in force."""
        metrics = read_http_resource(self._tls_directory, self._node.host, self._node.etcd_client_port, "/metrics")
        match = re.search(rb"\netcd_server_quota_backend_bytes ([1-9]\S*)", metrics)
        return int(float(match[1])) if match else None

    async def defragment_database(self) -> None:
        report = await self.measure_space()
        if report and report.used_bytes < report.file_bytes * (1 - MIN_FREE_FRACTION):
            with contextlib.suppress(grpc.RpcError):
                await self._maintenance.Defragment(rpc_pb2.DefragmentRequest(), timeout=DEFRAGMENTATION_TIMEOUT)

    async def clear_space_alarms(self) -> None:
        """Clear those of all members, removed ones included. A member that is still full raises its alarm again."""
        with contextlib.suppress(grpc.RpcError):
            reply = await self._maintenance.Alarm(rpc_pb2.AlarmRequest(action="GET"), timeout=STATUS_TIMEOUT)
            for alarm in reply.alarms:
                request = rpc_pb2.AlarmRequest(action="DEACTIVATE", memberID=alarm.memberID, alarm="NOSPACE")
                await self._maintenance.Alarm(request, timeout=STATUS_TIMEOUT)
