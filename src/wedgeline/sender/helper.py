"""The helper process, which checksums and sends a client's large frames under a GIL of its own.

It gets the descriptors of the client's shared memory and connections, and then only offsets. It decides nothing, and
reads no reply. It exits when its socket to the client closes. See journal/decisions/past-the-gil.md.
"""

import contextlib
import os
import queue
import socket
import sys
import threading
import traceback
from collections import deque

import msgspec

from wedgeline.protocol import data
from wedgeline.protocol.codec import MessageParser, encode_message
from wedgeline.protocol.records import compute_checksum, pack_rows
from wedgeline.transport.connection import Connection
from wedgeline.transport.shared_memory import SharedMemory, send_without_copy

PARENT_POLL_INTERVAL = 1.0  # A fork of the client can hold the socket open after the client has died.


class _Command(msgspec.Struct, array_like=True, tag=True):
    pass


class AddMemory(_Command):
    """Comes with a descriptor."""

    memory_id: int
    capacity: int


class AddConnection(_Command):
    """Comes with a descriptor."""

    connection_id: int


class RemoveConnection(_Command):
    """Reply: `Done`, once every earlier message on the connection is sent or has failed."""

    job_id: int
    connection_id: int


class Transmit(_Command):
    """Reply: `Done` with the table that the helper puts in a batch. It precedes the send, and so every outcome."""

    job_id: int
    connection_id: int
    message: data.WriteBatch | data.Heartbeat
    frames: list[tuple[int, int, int, int]]  # Frame number, memory id, offset and size.


class Ping(_Command):
    """Reply: `Done` without a job."""


class Done(msgspec.Struct, array_like=True):
    job_id: int | None = None
    table: bytes = b""


class _Helper:
    def __init__(self, client_socket: socket.socket) -> None:
        self._channel = Connection(client_socket)
        self._reply_lock = threading.Lock()
        self._memories: dict[int, SharedMemory] = {}
        self._queues: dict[int, queue.SimpleQueue[Transmit | RemoveConnection]] = {}
        # The loads are keyed by connection id. They replace the load in a batch, which can have waited for long.
        self._latest_loads: dict[int, data.SenderLoad | None] = {}

    def serve_commands(self) -> None:
        decoder = msgspec.msgpack.Decoder(AddMemory | AddConnection | RemoveConnection | Transmit | Ping)
        parser, descriptors, parent_id = MessageParser(decoder), deque[int](), os.getppid()
        self._channel.set_timeouts(PARENT_POLL_INTERVAL, 0)
        while os.getppid() == parent_id:
            try:
                chunk, received_descriptors, *_ = socket.recv_fds(self._channel.socket, 1 << 16, 1)
            except BlockingIOError:
                continue
            descriptors += received_descriptors
            parser.feed_bytes(chunk)
            for command in parser:
                self._run_command(command, descriptors)

    def _run_command(self, command: _Command, descriptors: deque[int]) -> None:
        match command:
            case Transmit():
                self._latest_loads[command.connection_id] = command.message.load
                self._queues[command.connection_id].put(command)
            case Ping():
                self._send_reply(Done())
            case AddMemory():
                self._memories[command.memory_id] = SharedMemory(command.capacity, descriptors.popleft())
            case AddConnection():
                jobs = self._queues[command.connection_id] = queue.SimpleQueue[Transmit | RemoveConnection]()
                connection = Connection(socket.socket(fileno=descriptors.popleft()))
                threading.Thread(target=self._serve_connection, args=(connection, jobs), daemon=True).start()
            case RemoveConnection():
                self._queues.pop(command.connection_id).put(command)
                self._latest_loads.pop(command.connection_id, None)

    def _serve_connection(self, connection: Connection, jobs: queue.SimpleQueue[Transmit | RemoveConnection]) -> None:
        try:
            while isinstance(job := jobs.get(), Transmit):
                self._transmit(connection, job)
            connection.close()
            self._send_reply(Done(job.job_id))
        except BaseException as error:
            if not isinstance(error, ConnectionError):
                traceback.print_exc()
            os._exit(1)  # The client then sends the frames itself.

    def _transmit(self, connection: Connection, job: Transmit) -> None:
        message, payloads, rows = job.message, [], []
        for number, memory_id, offset, size in job.frames:
            payloads.append(self._memories[memory_id].create_view(offset, size))
            rows.append((number, size, compute_checksum(payloads[-1])))
        table = pack_rows(rows)
        self._send_reply(Done(job.job_id, table))
        if isinstance(message, data.WriteBatch):
            load = self._latest_loads.get(job.connection_id, message.load)
            message = msgspec.structs.replace(message, table=table, load=load)
        try:
            send_without_copy(connection, message, payloads)
        except OSError:
            connection.shutdown()

    def _send_reply(self, reply: Done) -> None:
        with self._reply_lock:
            self._channel.send_header(encode_message(reply))


if __name__ == "__main__":
    with contextlib.suppress(ConnectionError):
        _Helper(socket.socket(fileno=int(sys.argv[1]))).serve_commands()
    os._exit(0)
