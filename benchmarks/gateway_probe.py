"""What plain Python moves along the gateway's path, without decisions, a registry or a disk: its roofline on one host.

A process for each endpoint reads ZMTP into pooled buffers. It computes a checksum, and a thread `sendfile`s each
image to one of six receiver processes, which verifies it and forwards it to another, which verifies it too.
"""

import contextlib
import multiprocessing
import os
import queue
import socket
import struct
import threading

import xxhash

from wedgeline.gateway import zmtp
from wedgeline.gateway.source import parse_endpoint
from wedgeline.sender.pool import FramePool
from wedgeline.transport.shared_memory import locate_payload

RECEIVER_COUNT = 6
CHUNK_SIZE = 512 << 10  # Each chunk is hashed while it is in the CPU's cache.
HEADER = struct.Struct("<QQH")  # Size, checksum, and the port to forward to or 0.
PROCESSES = multiprocessing.get_context("spawn")


def receive_bytes(connection, size):
    if len(data := connection.recv(size, socket.MSG_WAITALL)) < size:
        raise SystemExit  # It ends this thread quietly.
    return data


def receive_image(connection, pool, size):
    """Return the image and its checksum."""
    image, digest = pool.allocate_buffer(size), xxhash.xxh3_64()
    for offset in range(0, size, CHUNK_SIZE):
        chunk = image[offset : offset + CHUNK_SIZE]
        if connection.recv_into(chunk, 0, socket.MSG_WAITALL) < len(chunk):
            raise SystemExit
        digest.update(chunk)
    return image, digest.intdigest()


def connect_to_port(port):
    connection = socket.create_connection(("127.0.0.1", port))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


def write_image(connection, image, checksum, forward_port):
    """Return when every copy is verified, so that the buffer can be used again."""
    memory, offset = locate_payload(image)
    end = offset + len(image)
    connection.sendall(HEADER.pack(len(image), checksum, forward_port), socket.MSG_MORE)
    while offset < end:
        offset += os.sendfile(connection.fileno(), memory.descriptor, offset, end - offset)
    receive_bytes(connection, 1)


def serve_stream(connection, pool):
    forward_connection = None
    with contextlib.suppress(ConnectionError):
        while True:
            size, checksum, forward_port = HEADER.unpack(receive_bytes(connection, HEADER.size))
            image, actual_checksum = receive_image(connection, pool, size)
            assert actual_checksum == checksum
            if forward_port:
                forward_connection = forward_connection or connect_to_port(forward_port)
                write_image(forward_connection, image, checksum, 0)
            del image
            connection.sendall(b"\0")


def run_receiver(listener):
    pool = FramePool()
    while True:
        threading.Thread(target=serve_stream, args=(listener.accept()[0], pool), daemon=True).start()


def send_images(images, permits, port, forward_port, counts, count_index):
    connection = connect_to_port(port)
    with contextlib.suppress(ConnectionError):
        while True:
            write_image(connection, *images.get(), forward_port)
            permits.release()
            counts[count_index] += 1


def run_reader(endpoint, ports, counts, reader_index, window):
    pool, images, permits = FramePool(), queue.Queue(), threading.Semaphore(window)
    for index, port in enumerate(ports):
        arguments = images, permits, port, ports[index - 1], counts, reader_index * len(ports) + index
        threading.Thread(target=send_images, args=arguments, daemon=True).start()
    connection = socket.create_connection(parse_endpoint(endpoint))
    connection.sendall(zmtp.GREETING + zmtp.READY)
    receive_bytes(connection, len(zmtp.GREETING))
    while connection.recv(1, socket.MSG_PEEK):
        size = int.from_bytes(receive_bytes(connection, 8 if receive_bytes(connection, 1)[0] & zmtp.LONG_FLAG else 1))
        if size < CHUNK_SIZE:  # A command, or the start or the end.
            receive_bytes(connection, size)
        else:
            permits.acquire()
            images.put(receive_image(connection, pool, size))
    threading.Event().wait()


@contextlib.contextmanager
def start_probe(endpoints, window):
    """Yield a function that counts the images with two verified copies. Each reader holds up to `window` images."""
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(RECEIVER_COUNT)]
    ports = [listener.getsockname()[1] for listener in listeners]
    counts = PROCESSES.RawArray("q", len(endpoints) * RECEIVER_COUNT)
    processes = [
        *(PROCESSES.Process(target=run_reader, args=(e, ports, counts, i, window)) for i, e in enumerate(endpoints)),
        *(PROCESSES.Process(target=run_receiver, args=(listener,)) for listener in listeners),
    ]
    with contextlib.ExitStack() as stack:
        for process in processes:
            process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
        yield lambda: sum(counts)
