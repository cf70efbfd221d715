"""SeaweedFS as a store of two synced copies: one master and six volume servers from the `weed` on PATH.

It gets its best case. One object holds a whole batch of frames, the client chooses the file ids without asking the
master, and it writes both copies itself, concurrently and each with `fsync=true`.
"""

import contextlib
import http.client
import json
import socket
import subprocess
import tempfile
import time
from pathlib import Path

HOST = "127.0.0.1"
SERVER_COUNT = 6
VOLUME_COUNT = 2  # Each server has this many volumes, and so overlaps this many syncs.
START_TIMEOUT = 60


def read_response(connection):
    response = connection.getresponse()
    body = response.read()
    if response.status >= 300:
        raise OSError(f"port {connection.port} answered with HTTP status {response.status}: {body[:300]!r}")
    return body


def query_server(port, path):
    with contextlib.closing(http.client.HTTPConnection(HOST, port, START_TIMEOUT)) as connection:
        connection.request("GET", path)
        return json.loads(read_response(connection))


def wait_until(predicate, description):
    deadline = time.monotonic() + START_TIMEOUT
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if predicate():
                return
        time.sleep(0.1)
    raise TimeoutError(f"SeaweedFS did not have {description} within {START_TIMEOUT} s")


def find_free_ports(port_count):
    with contextlib.ExitStack() as stack:
        return [stack.enter_context(socket.create_server((HOST, 0))).getsockname()[1] for _ in range(port_count)]


@contextlib.contextmanager
def start_servers(directory):
    """Yield the process ids, and the volume ids by port. Delete the data afterwards."""
    with (
        tempfile.TemporaryDirectory(dir=directory, prefix="seaweedfs-benchmark-") as path,
        contextlib.ExitStack() as stack,
    ):
        free_ports, pids = find_free_ports(2 * (SERVER_COUNT + 1)), []

        def start_server(role, *options):
            port, grpc_port = free_ports.pop(), free_ports.pop()
            (data_directory := Path(path, str(port))).mkdir()
            addresses = [f"-ip={HOST}", f"-ip.bind={HOST}", f"-port={port}", f"-port.grpc={grpc_port}"]
            command = ["weed", role, *addresses, *options]
            process = stack.enter_context(subprocess.Popen(command, cwd=data_directory, stderr=subprocess.DEVNULL))
            stack.callback(process.kill)
            pids.append(process.pid)
            return port, grpc_port

        master_port, grpc_port = start_server("master", "-mdir=.", "-peers=none", "-telemetry=false")
        wait_until(lambda: query_server(master_port, "/cluster/status").get("IsLeader"), "a leader")
        options = "-dir=.", f"-max={VOLUME_COUNT}", f"-master={HOST}:{master_port}.{grpc_port}"
        ports = [start_server("volume", *options)[0] for _ in range(SERVER_COUNT)]
        volume_count = SERVER_COUNT * VOLUME_COUNT
        wait_until(lambda: query_server(master_port, "/dir/status")["Topology"]["Max"] == volume_count, "its servers")
        for port in ports:
            location = f"dataCenter=DefaultDataCenter&rack=DefaultRack&dataNode={HOST}:{port}"
            query_server(master_port, f"/vol/grow?replication=000&count={VOLUME_COUNT}&{location}")
        yield pids, {port: [volume["Id"] for volume in query_server(port, "/status")["Volumes"]] for port in ports}


class ObjectClient:
    """One thread's connections. The index of the writer selects the two servers and the volumes of an object."""

    def __init__(self, volume_ids):
        self._servers = [(http.client.HTTPConnection(HOST, port, 60), ids) for port, ids in volume_ids.items()]
        for connection, _ in self._servers:
            connection.connect()

    def _locate_copy(self, writer_index, object_index, copy_index):
        connection, volume_ids = self._servers[(writer_index + copy_index) % SERVER_COUNT]
        return connection, f"/{volume_ids[writer_index // SERVER_COUNT % VOLUME_COUNT]},{object_index + 1:x}00000001"

    def write_object(self, writer_index, object_index, body):
        copies = [self._locate_copy(writer_index, object_index, copy_index) for copy_index in range(2)]
        for connection, path in copies:
            connection.request("PUT", f"{path}?fsync=true", body, {"Content-Type": "application/octet-stream"})
        for connection, _ in copies:
            read_response(connection)

    def read_object(self, writer_index, object_index):
        connection, path = self._locate_copy(writer_index, object_index, 0)
        connection.request("GET", path)
        return read_response(connection)
