"""Starts the helper process when a client sends fast enough to need one, and gives it batches.

Rules:
- The helper gets only frames that nobody can change, and a batch keeps its buffers until the helper has answered or
  has been killed. It could otherwise checksum the bytes of a later frame under the number of an earlier one.
- A helper that dies or stops answering costs the connections that it had. Their batches fail over as
  usual, and the client's own threads send until the next helper is ready.
"""

import contextlib
import itertools
import logging
import math
import os
import socket
import subprocess
import sys
import threading
from collections.abc import Callable
from pathlib import Path

import msgspec

from wedgeline.config import IS_FREE_THREADED
from wedgeline.protocol import data
from wedgeline.protocol.codec import MessageParser, encode_message
from wedgeline.sender import helper
from wedgeline.sender.batch import FrameBatch
from wedgeline.transport.connection import CONNECTION_ERRORS, Connection, describe_error
from wedgeline.transport.poller import Poller
from wedgeline.transport.shared_memory import SharedMemory, locate_payload

logger = logging.getLogger(__name__)

START_BYTES_PER_SECOND = 512 << 20  # Within one second. Threads carry ten times that, so there is time to start.
START_TIMEOUT = 20.0
SILENCE_TIMEOUT = 1.0
PING_INTERVAL = 0.1
RESTART_DELAY = 5.0

_done_decoder = msgspec.msgpack.Decoder(helper.Done)


class HelperProcess:
    """The thread of `poller` calls every method, and runs every callback."""

    def __init__(self, poller: Poller, now: float) -> None:
        self.is_ready = self.is_stopped = False
        self._poller = poller
        self._now = self._ping_time = now
        self._deadline = now + START_TIMEOUT
        self._parser = MessageParser(_done_decoder)
        self._ids = itertools.count()
        self._memory_ids: dict[SharedMemory, int] = {}
        self._connection_ids: dict[Connection, int] = {}
        self._batches: dict[int, FrameBatch] = {}  # These batches have no checksum yet. They are keyed by job id.
        self._removals: dict[int, tuple[Connection, Callable[[], None]]] = {}  # The removals are keyed by job id.
        own_socket, helper_socket = socket.socketpair()
        own_socket.setblocking(True)  # Whatever default timeout the program has set.
        helper_socket.setblocking(True)
        with helper_socket:
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", helper.__name__, str(helper_socket.fileno())],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                pass_fds=[helper_socket.fileno()],
                env=os.environ | {"PYTHONPATH": os.pathsep.join(path for path in sys.path if isinstance(path, str))},
                start_new_session=True,  # After Ctrl-C, the client still saves its buffer.
            )
        self._channel = Connection(own_socket)
        self._channel.set_timeouts(0, SILENCE_TIMEOUT)
        poller.add_reader(own_socket, self._handle_read)
        self._send_command(helper.Ping())

    def transmit(
        self, connection: Connection, message: data.WriteBatch | data.Heartbeat, batch: FrameBatch | None
    ) -> None:
        """Nothing else may write to `connection` until `remove_connection` has completed."""
        job_id, frames = next(self._ids), []
        if batch:
            self._batches[job_id] = batch
        if connection not in self._connection_ids:
            self._connection_ids[connection] = connection_id = next(self._ids)
            self._send_command(helper.AddConnection(connection_id), connection.socket.fileno())
        for number, payload in zip(batch.numbers, batch.payloads, strict=True) if batch else ():
            location = locate_payload(payload)
            assert location is not None
            memory, offset = location
            if memory not in self._memory_ids:
                self._memory_ids[memory] = memory_id = next(self._ids)
                self._send_command(helper.AddMemory(memory_id, memory.capacity), memory.descriptor)
            frames.append((number, self._memory_ids[memory], offset, len(payload)))
        self._send_command(helper.Transmit(job_id, self._connection_ids[connection], message, frames))

    def remove_connection(self, connection: Connection, on_removed: Callable[[], None]) -> None:
        """Does nothing if the removal has begun. If the helper fails first, the connection is shut down instead."""
        if connection in self._connection_ids:
            self._removals[job_id := next(self._ids)] = connection, on_removed
            self._send_command(helper.RemoveConnection(job_id, self._connection_ids.pop(connection)))

    def handle_tick(self, now: float) -> None:
        self._now = now
        if now > self._deadline:
            self.stop("it does not answer")
        elif now > self._ping_time + PING_INTERVAL and self.is_ready:
            self._ping_time = now
            self._send_command(helper.Ping())

    def stop(self, reason: str | None = None) -> None:
        if self.is_stopped:
            return
        if reason:
            logger.warning("the helper process of the sender failed, so threads send instead: %s", reason)
        self.is_ready, self.is_stopped = False, True
        self._process.kill()
        with contextlib.suppress(RuntimeError):  # At a limit on threads, the finalizer of `Popen` reaps it instead.
            threading.Thread(target=self._process.wait, name="wedgeline-reaper", daemon=True).start()
        self._poller.remove_reader(self._channel.socket)
        self._channel.close()
        for connection in [*self._connection_ids, *(removal[0] for removal in self._removals.values())]:
            connection.shutdown()  # It may end in part of a message.
        self._batches.clear()

    def _send_command(self, command: object, descriptor: int | None = None) -> None:
        encoded = encode_message(command)
        try:
            if descriptor is not None:  # `socket.send_fds` ignores its flags, so it could raise SIGPIPE.
                rights = (socket.SOL_SOCKET, socket.SCM_RIGHTS, descriptor.to_bytes(4, sys.byteorder))
                encoded = encoded[self._channel.socket.sendmsg([encoded], [rights], socket.MSG_NOSIGNAL) :]
            self._channel.send_header(encoded)
        except OSError as error:
            self.stop(describe_error(error))

    def _handle_read(self, chunk: bytes | OSError) -> None:
        try:
            if isinstance(chunk, OSError):
                raise chunk
            self._parser.feed_bytes(chunk)
        except CONNECTION_ERRORS:
            self.stop("it has exited")
            return
        self.is_ready, self._deadline = True, self._now + SILENCE_TIMEOUT
        for reply in self._parser:
            if reply.job_id in self._batches:
                self._batches.pop(reply.job_id).set_table(reply.table)
            elif reply.job_id in self._removals:
                self._removals.pop(reply.job_id)[1]()


class HelperLauncher:
    """The thread of `poller` calls every method."""

    def __init__(self, poller: Poller) -> None:
        self.process: HelperProcess | None = None
        self.byte_count = 0  # That a helper could have sent in the current second.
        self._poller = poller
        self._second_start_time = 0.0
        # The executable of a frozen or an embedding program would start that program again.
        is_interpreter = Path(sys.executable).name.startswith("python") and not hasattr(sys, "frozen")
        self._earliest_start_time = 0 if is_interpreter and not IS_FREE_THREADED else math.inf

    def handle_tick(self, now: float) -> None:
        if self.process and not self.process.is_stopped:
            self.process.handle_tick(now)
            self._earliest_start_time = now + RESTART_DELAY
        elif self.byte_count >= START_BYTES_PER_SECOND and now >= self._earliest_start_time:
            self._earliest_start_time = now + RESTART_DELAY
            with contextlib.suppress(OSError):  # At a limit on processes or descriptors, threads go on sending.
                self.process = HelperProcess(self._poller, now)
        if now > self._second_start_time + 1:
            self._second_start_time, self.byte_count = now, 0
