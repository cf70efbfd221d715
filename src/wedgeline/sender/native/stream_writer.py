"""Checksums and sends the messages of one connection, on a thread that stays in native code while it is connected.

The messages form a linked list, and a semaphore (an `eventfd`) counts those that the thread has not taken.

Rules:
- Python keeps a message, its frames and its predecessor alive until the thread has counted it as sent, or has returned.
- Large payloads outside the pool are spliced, so the socket refers to their pages until the receiver has read them.
  Python keeps those alive until the receiver has answered, because freed memory may soon hold anything.
- The thread returns when a send fails, when the connection is shut down, or after `close`. The stream then reconnects,
  and reports that no earlier batch will be answered.
- A message gets its sender's load when it is sent, since it can have waited for long.
"""

import fcntl
import os
import select
import signal
import socket
import struct
import weakref
from array import array
from collections import deque
from enum import IntEnum

from wedgeline.formats.kernels.builder import I32, FunctionBuilder, Value, Variable
from wedgeline.formats.kernels.compiler import Kernel, load_kernel
from wedgeline.protocol import data
from wedgeline.protocol.codec import PREFIX_SIZE, encode_message, encode_value
from wedgeline.sender.native.frame_list import ENTRY_SIZE, XXH3, FrameList, Frames, compute_checksums
from wedgeline.sender.native.primitives import (
    WORD_SIZE,
    allocate_words,
    call_function,
    is_success,
    libc,
    load_field,
    store_field,
    update_field,
)
from wedgeline.transport.connection import Connection, libc_with_gil
from wedgeline.transport.shared_memory import get_address

# A header is encoded with these, and the thread overwrites them. No other field has 16 of these bytes in a row.
LOAD_PLACEHOLDER = data.SenderLoad(0.0, 0.0, 0.0)
TABLE_PLACEHOLDER_BYTE = b"\xff"

_ENCODED_LOAD_PLACEHOLDER = encode_value(LOAD_PLACEHOLDER)
_LOAD_FIELD_COUNT = len(data.SenderLoad.__struct_fields__)
_ENCODED_FLOAT_SIZE = 9  # MessagePack has a type byte, and then the big-endian value.
_IOV_MAX = 1024
_MSGHDR_WORD_COUNT, _MSGHDR_VECTORS, _MSGHDR_VECTOR_COUNT = 7, 2, 3
_SEND_FAILED = -1
MIN_SPLICE_SIZE = 2 << 20  # A smaller payload is still in the CPU's cache after its checksum, so its copy is cheap.
_PIPE_SIZE = 1 << 20  # This is the default limit for a process without privileges.
_ABORT_ON_CLOSE = struct.pack("ii", 1, 0)  # With this `SO_LINGER`, a socket discards its unsent bytes.


class _Message(IntEnum):
    NEXT = 0
    HEADER = 1
    HEADER_SIZE = 2
    LOAD = 3  # The address of the words of a `SharedLoad`.
    FRAMES = 4  # The address of a `FrameList`, or 0.
    TABLE = 5  # The address of the table in the header.
    IS_SPLICED = 6


class SharedLoad:
    """The latest load of one sender at one receiver. Each field changes atomically."""

    def __init__(self) -> None:
        self._words = array("q", bytes(_LOAD_FIELD_COUNT * WORD_SIZE))
        self.address = self._words.buffer_info()[0]

    def set_load(self, load: data.SenderLoad) -> None:
        encoded = struct.pack(">3d", load.delay, load.time_to_overflow, load.occupancy)
        self._words[0], self._words[1], self._words[2] = struct.unpack("3q", encoded)


def _send_bytes(code: FunctionBuilder, descriptor: Value, address: Value, size: Value, flags: Value | int) -> None:
    position, end = code.create_variable(address), address + size
    with code.loop_while(lambda: position < end):
        sent_size = call_function(code, libc.send, descriptor, position, end - position, flags)
        code.return_if(sent_size <= 0, _SEND_FAILED)
        position.increment(sent_size)


def _send_vectors(code: FunctionBuilder, descriptor: Value, vectors: Value, size: Value) -> None:
    """Send the payloads of `size` bytes of `vectors`, which other threads may be reading too."""
    vector, end, msghdr = code.create_variable(vectors), vectors + size, allocate_words(code, _MSGHDR_WORD_COUNT)
    with code.loop_while(lambda: vector < end):
        for field in range(_MSGHDR_WORD_COUNT):
            store_field(msghdr, field, 0)
        store_field(msghdr, _MSGHDR_VECTORS, vector)
        store_field(msghdr, _MSGHDR_VECTOR_COUNT, code.select_minimum((end - vector) // ENTRY_SIZE, _IOV_MAX))
        sent_size = code.create_variable(call_function(code, libc.sendmsg, descriptor, msghdr, 0))
        code.return_if(sent_size <= 0, _SEND_FAILED)
        with code.loop_while(lambda: sent_size > 0):  # This also completes a payload that was sent in part.
            address, payload_size = load_field(vector, 0), load_field(vector, 1)
            _send_bytes(code, descriptor, address + sent_size, payload_size - sent_size, 0)
            sent_size.assign(sent_size - payload_size)
            vector.increment(ENTRY_SIZE)


def _splice_bytes(code: FunctionBuilder, descriptor: Value, position: Variable, end: Value) -> None:
    """Advance `position` while pages pass through a pipe to the socket.

    It stops early at a limit on pipes, under a filter of system calls, or at memory that cannot be spliced.
    """
    pipe, vector, pending_size = allocate_words(code, 1), allocate_words(code, 2), code.create_variable(0)
    with code.branch_if(is_success(call_function(code, libc.pipe2, pipe, os.O_CLOEXEC))):
        read_end, write_end = (code.load(pipe + offset, I32).extend() for offset in (0, 4))
        pipe_size = call_function(code, libc.fcntl, write_end, fcntl.F_SETPIPE_SZ, _PIPE_SIZE).truncate(I32)
        with code.loop_forever() as break_if:
            break_if((pipe_size < 0) | (position == end))
            with code.branch_if(pending_size == 0):
                store_field(vector, 0, position)
                store_field(vector, 1, end - position)
                piped_size = call_function(code, libc.vmsplice, write_end, vector, 1, 0)
                pending_size.assign(code.select_maximum(piped_size, 0))
            break_if(pending_size == 0)
            sent_size = call_function(code, libc.splice, read_end, 0, descriptor, 0, pending_size, 0)
            break_if(sent_size <= 0)
            position.increment(sent_size)
            pending_size.assign(pending_size - sent_size)
        for pipe_end in (read_end, write_end):
            call_function(code, libc.close, pipe_end)


def _splice_vectors(code: FunctionBuilder, descriptor: Value, vectors: Value, size: Value) -> None:
    """Whatever ends a splice, `send` continues from there, and fails if the socket has."""
    with code.loop_range(vectors, vectors + size, ENTRY_SIZE) as vector:
        position = code.create_variable(load_field(vector, 0))
        _splice_bytes(code, descriptor, position, end := position + load_field(vector, 1))
        _send_bytes(code, descriptor, position, end - position, 0)


def _send_files(code: FunctionBuilder, descriptor: Value, vectors: Value, locations: Value, size: Value) -> None:
    file_offset = allocate_words(code, 1)  # `sendfile` advances it.
    with code.loop_range(0, size, ENTRY_SIZE) as offset:
        store_field(file_offset, 0, start := load_field(locations + offset, 1))
        source, end = load_field(locations + offset, 0), start + load_field(vectors + offset, 1)
        with code.loop_while(lambda: load_field(file_offset, 0) < end):
            remaining_size = end - load_field(file_offset, 0)
            sent_size = call_function(code, libc.sendfile, descriptor, source, file_offset, remaining_size)
            code.return_if(sent_size <= 0, _SEND_FAILED)


def _send_message(code: FunctionBuilder, descriptor: Value, message: Value) -> None:
    header, header_size = load_field(message, _Message.HEADER), load_field(message, _Message.HEADER_SIZE)
    frames, load = load_field(message, _Message.FRAMES), load_field(message, _Message.LOAD)
    with code.branch_if(frames != 0):
        compute_checksums(code, frames)
        table, table_size = load_field(frames, Frames.TABLE), load_field(frames, Frames.SIZE)
        code.copy_memory(load_field(message, _Message.TABLE), table, table_size)
    for index in range(_LOAD_FIELD_COUNT):
        distance_from_end = (_LOAD_FIELD_COUNT - index) * _ENCODED_FLOAT_SIZE - 1
        code.store(header + header_size - distance_from_end, load_field(load, index))
    checksum = call_function(code, XXH3, header + PREFIX_SIZE, header_size - PREFIX_SIZE)
    code.store(header + (PREFIX_SIZE - WORD_SIZE), checksum)
    _send_bytes(code, descriptor, header, header_size, code.select(frames != 0, int(socket.MSG_MORE), 0))
    with code.branch_if(frames != 0):
        vectors, locations, size = (load_field(frames, f) for f in (Frames.VECTORS, Frames.LOCATIONS, Frames.SIZE))
        is_spliced = load_field(message, _Message.IS_SPLICED) != 0
        with code.branch_if_else(locations != 0) as (if_located, otherwise):
            with if_located:
                _send_files(code, descriptor, vectors, locations, size)
            with (
                otherwise,
                code.branch_if_else(is_spliced) as (if_spliced, if_copied),
            ):
                with if_spliced:
                    _splice_vectors(code, descriptor, vectors, size)
                with if_copied:
                    _send_vectors(code, descriptor, vectors, size)


def _send_messages(code: FunctionBuilder, descriptor: Value, semaphore: Value, head: Value, sent_count: Value) -> Value:
    """Send each successor of the message `head`, and count it in the word `sent_count`."""
    message, token, poll_entries = code.create_variable(head), allocate_words(code, 1), allocate_words(code, 2)
    with code.loop_forever():
        # A `struct pollfd` is the descriptor, then 16 bits of requested events, then 16 bits of returned ones.
        store_field(poll_entries, 0, semaphore | select.POLLIN << 32)
        store_field(poll_entries, 1, descriptor)  # An error and a shutdown are returned without a request.
        call_function(code, libc.poll, poll_entries, 2, -1)
        code.return_if(load_field(poll_entries, 1) >> 48 != 0, _SEND_FAILED)
        with code.branch_if(call_function(code, libc.read, semaphore, token, WORD_SIZE) > 0):
            message.assign(load_field(message, _Message.NEXT))
            code.return_if(message == 0, 0)
            _send_message(code, descriptor, message)
            update_field("add", sent_count, 0, 1)
    return code.create_constant(0)


def load_writer_kernel() -> Kernel:
    return load_kernel(_send_messages)


class StreamWriter:
    """An `OutgoingBatch` that occupies the thread of its stream for good. One other thread calls the other methods."""

    def __init__(self) -> None:
        self._semaphore = os.eventfd(0, os.EFD_CLOEXEC | os.EFD_NONBLOCK | os.EFD_SEMAPHORE)
        weakref.finalize(self, os.close, self._semaphore).atexit = False
        self._head = self._tail = array("q", [0])
        self._sent_count = array("q", [0])
        self._released_count = 0
        self._retained_objects: deque[tuple[object, ...]] = deque()  # There is one entry for each unreleased message.
        # The batch id of each spliced message without an answer, and the number of messages before it.
        self._unanswered_messages: deque[tuple[int, int]] = deque()

    def add_message(self, message: data.WriteBatch | data.Heartbeat, load: SharedLoad, frames: FrameList | None) -> int:
        """Return the encoded size of `message`, which holds placeholders for the load and the table of `frames`."""
        header = bytearray(encode_message(message))
        assert header.endswith(_ENCODED_LOAD_PLACEHOLDER)
        address, frames_address, table_offset = get_address(header), 0, 0
        if frames:
            frames_address, table_offset = (
                frames.address,
                header.index(TABLE_PLACEHOLDER_BYTE * ENTRY_SIZE, PREFIX_SIZE),
            )
        is_spliced = frames is not None and frames.min_unpooled_size >= MIN_SPLICE_SIZE
        if is_spliced and isinstance(message, data.WriteBatch):
            self._unanswered_messages.append((message.batch_id, self._released_count + len(self._retained_objects)))
        node = array("q", [0, address, len(header), load.address, frames_address, address + table_offset, is_spliced])
        self._retained_objects.append((self._tail, node, header, load, frames))
        self._tail[_Message.NEXT], self._tail = node.buffer_info()[0], node
        libc_with_gil.eventfd_write(self._semaphore, 1)
        return len(header)

    def record_answer(self, batch_id: int) -> None:
        """The receiver has read that batch, and so every earlier message."""
        for count, (unanswered_id, _) in enumerate(self._unanswered_messages, 1):
            if unanswered_id == batch_id:
                for _ in range(count):
                    self._unanswered_messages.popleft()
                return

    def release_sent_messages(self) -> None:
        releasable_count = self._sent_count[0]
        if self._unanswered_messages:
            releasable_count = min(releasable_count, self._unanswered_messages[0][1])
        for _ in range(releasable_count - self._released_count):
            self._retained_objects.popleft()
            self._released_count += 1

    def close(self) -> None:
        """Make the thread return after the messages that it has. No message may follow."""
        libc_with_gil.eventfd_write(self._semaphore, 1)

    def send_on(self, connection: Connection) -> None:
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())  # So no system call fails with `EINTR`.
        addresses = self._head.buffer_info()[0], self._sent_count.buffer_info()[0]
        result = load_writer_kernel()(connection.socket.fileno(), self._semaphore, *addresses)
        if self._unanswered_messages:  # Their payloads are about to be freed.
            connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _ABORT_ON_CLOSE)
        if result == _SEND_FAILED:
            raise ConnectionAbortedError("the connection has ended")

    def on_dequeued(self, is_sent: bool) -> None:
        pass
