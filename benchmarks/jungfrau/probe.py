"""What plain Python moves along the same path, with the product's kernels: its roofline on one host.

It has no registry, no disk, no timeouts and no wedges, and the detector waits for it. A reader process for each module
converts and compresses the module's images. Frame `n` then takes lane `n % lane_count`: an assembler thread joins and
checksums the pieces, two receivers verify the frame, and a worker process verifies, decodes and searches it.
"""

import contextlib
import itertools
import socket
import threading
import time

import numpy as np
import xxhash

from benchmarks.gateway_probe import HEADER, RECEIVER_COUNT, connect_to_port, receive_bytes, receive_image, write_image
from benchmarks.jungfrau.answers import PROCESSES, create_calibration, create_model
from benchmarks.jungfrau.hosts import DetectorProcess, sum_cpu_seconds
from wedgeline.formats.compression import (
    BLOCK_SIZE,
    CHUNK_HEADER,
    decompress_chunk,
    encode_chunk_header,
    get_max_blocks_size,
)
from wedgeline.formats.peakfinder_parameters import PeakfinderParameters
from wedgeline.gateway import zmtp
from wedgeline.gateway.source import parse_endpoint
from wedgeline.jungfrau.conversion import COUNT_DTYPE, INVALID_COUNT, SATURATED_COUNT, Converter
from wedgeline.jungfrau.detector import MODULE_SHAPE
from wedgeline.peakfinder.search import PeakSearch
from wedgeline.sender.pool import FramePool
from wedgeline.synthetic.jungfrau import PHOTON_ENERGY
from wedgeline.synthetic.sls_stream import Acquisition

READER_THREAD_COUNT = 2  # One thread receives an image while the other converts one.
BAND_HEIGHT = 64  # A batch is converted in bands of this many rows, whose tables stay in the cache.
LANES_PER_ASSEMBLER = 4
WARM_UP_SHARE = 0.2
SIZE_BYTES = 4  # Each piece follows its size.
SUBSCRIBER_HANDSHAKE = zmtp.GREETING + b"\x04\x19\x05READY\x0bSocket-Type\0\0\0\x03SUB"
SUBSCRIBE_COMMAND = b"\x04\x0a\x09SUBSCRIBE"
SOCKET_BUFFER_SIZE = 4 << 20


def start_threads(target, argument_lists):
    for arguments in argument_lists:
        threading.Thread(target=target, args=arguments).start()


def run_reader(endpoint, module_index, calibration, lane_ports, batch_size):
    band_height = BAND_HEIGHT if batch_size > 1 else MODULE_SHAPE[0]
    converters = [
        (
            slice(row, row + band_height),
            Converter(calibration.select_rows(range(row, row + band_height)), PHOTON_ENERGY),
        )
        for row in range(0, MODULE_SHAPE[0], band_height)
    ]
    lanes = [connect_to_port(port) for port in lane_ports]
    for lane in lanes:
        lane.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SOCKET_BUFFER_SIZE)
        lane.sendall(bytes([module_index]))
    source = socket.create_connection(parse_endpoint(endpoint))
    source.sendall(SUBSCRIBER_HANDSHAKE)
    receive_bytes(source, len(zmtp.GREETING))
    receive_bytes(source, receive_bytes(source, 2)[1])  # The READY command.
    source.sendall(SUBSCRIBE_COMMAND)
    turns = [threading.Semaphore(index == 0) for index in range(READER_THREAD_COUNT)]

    def receive_pixels(raw):
        while True:
            size = int.from_bytes(receive_bytes(source, 8 if receive_bytes(source, 1)[0] & zmtp.LONG_FLAG else 1))
            if size == raw.nbytes:
                return source.recv_into(raw, 0, socket.MSG_WAITALL)
            receive_bytes(source, size)  # A header.

    def convert_images(thread_index):
        images = np.empty((batch_size, *MODULE_SHAPE), "<u2")
        outputs = [np.empty(SIZE_BYTES + get_max_blocks_size(images[0].nbytes), "u1").data for _ in images]
        for first_index in itertools.count(thread_index * batch_size, READER_THREAD_COUNT * batch_size):
            turns[thread_index].acquire()
            for raw in images:
                receive_pixels(raw)
            turns[(thread_index + 1) % READER_THREAD_COUNT].release()
            ends = [SIZE_BYTES] * batch_size
            for rows, converter in converters:
                for index, output in enumerate(outputs):
                    ends[index] += converter.compress_blocks(images[index, rows], output[ends[index] :])
            for frame_index, (output, end) in enumerate(zip(outputs, ends, strict=True), first_index):
                output[:SIZE_BYTES] = (end - SIZE_BYTES).to_bytes(SIZE_BYTES)
                lanes[frame_index % len(lanes)].sendall(output[:end])

    start_threads(convert_images, zip(range(READER_THREAD_COUNT)))


def run_assembler(lanes, module_count):
    image_size = module_count * 2 * MODULE_SHAPE[0] * MODULE_SHAPE[1]
    pool, chunk_header = FramePool(), encode_chunk_header(image_size)

    def assemble_frames(listener, receiver_port):
        connections = [listener.accept()[0] for _ in range(module_count)]
        connections.sort(key=lambda connection: receive_bytes(connection, 1))
        receiver, chunk = connect_to_port(receiver_port), pool.allocate_buffer(get_max_blocks_size(image_size))
        chunk[: len(chunk_header)] = chunk_header
        while True:
            end, digest = len(chunk_header), xxhash.xxh3_64(chunk_header)
            for connection in connections:
                piece = chunk[end : (end := end + int.from_bytes(receive_bytes(connection, SIZE_BYTES)))]
                connection.recv_into(piece, 0, socket.MSG_WAITALL)
                digest.update(piece)
            write_image(receiver, chunk[:end], digest.intdigest(), 0)

    start_threads(assemble_frames, lanes)


def iter_verified_frames(listener, pool):
    """Acknowledge each frame before it is yielded."""
    connection = listener.accept()[0]
    while True:
        size, checksum, _ = HEADER.unpack(receive_bytes(connection, HEADER.size))
        chunk, actual_checksum = receive_image(connection, pool, size)
        assert actual_checksum == checksum
        connection.sendall(b"\0")
        yield chunk, checksum


def run_receiver(streams):
    pool = FramePool()

    def forward_frames(listener, ports):
        connections = [connect_to_port(port) for port in ports]
        for chunk, checksum in iter_verified_frames(listener, pool):
            for connection in connections:
                write_image(connection, chunk, checksum, 0)

    start_threads(forward_frames, streams)


def iter_module_chunks(chunk):
    """Yield a chunk for each module of the frame."""
    module_size, start = 2 * MODULE_SHAPE[0] * MODULE_SHAPE[1], CHUNK_HEADER.size
    while (end := start) < len(chunk):
        for _ in range(module_size // BLOCK_SIZE):
            end += SIZE_BYTES + int.from_bytes(chunk[end : end + SIZE_BYTES])
        yield memoryview(encode_chunk_header(module_size) + chunk[start:end])
        start = end


def run_worker(listener, pixel_mask, frame_indexes, verdicts, splits_frames):
    """`verdicts` gets 1 for a blank, and 2 for a hit."""
    parameters, valid_range = PeakfinderParameters(), (INVALID_COUNT + 1, SATURATED_COUNT - 1)
    masks = pixel_mask if splits_frames else [pixel_mask]
    searches = [PeakSearch(mask.shape, COUNT_DTYPE, parameters, valid_range, mask) for mask in masks]
    for index, (chunk, _) in zip(frame_indexes, iter_verified_frames(listener, FramePool()), strict=False):
        peak_count = sum(
            len(search.search_image(decompress_chunk(part, "bslz4", masks[0].shape, COUNT_DTYPE)).peaks)
            for search, part in zip(searches, iter_module_chunks(chunk) if splits_frames else [chunk], strict=True)
        )
        verdicts[index] = 1 + (peak_count >= parameters.min_peak_count)
    threading.Event().wait()  # Its CPU time is still to be read.


def measure_probe(module_count, frame_count, lane_count, batch_size=1, splits_frames=False):
    """Return the frames per second after the warm-up, and each role's CPU seconds for one frame.

    The last two parameters leave the product's path, to save memory traffic: a reader converts `batch_size` images
    together, and with `splits_frames` a worker decodes and searches one module at a time.
    journal/measurements/jungfrau-rate.md has their gains.
    """
    assert lane_count % (READER_THREAD_COUNT * batch_size) == 0, "each lane must be served by one thread of a reader"
    assert frame_count % batch_size == 0, "the last batch must be full"
    model, verdicts = create_model(module_count), PROCESSES.RawArray("b", frame_count)
    calibration, acquisition = create_calibration(model), Acquisition(frame_count)
    with contextlib.ExitStack() as stack:
        endpoints = ["tcp://127.0.0.1:*"] * module_count
        detector = stack.enter_context(DetectorProcess(module_count, endpoints, range(module_count), False))
        processes, pids = [], {"detector": [detector.pid]}

        def start_process(role, target, *arguments):
            process = PROCESSES.Process(target=target, args=arguments)
            process.start()
            processes.append(process)
            stack.callback(process.join)
            stack.callback(process.kill)
            pids.setdefault(role, []).append(process.pid)

        def create_listeners():
            listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(lane_count)]
            return listeners, [listener.getsockname()[1] for listener in listeners]

        (assemblers, assembler_ports), (primaries, primary_ports) = create_listeners(), create_listeners()
        (replicas, replica_ports), (workers, worker_ports) = create_listeners(), create_listeners()
        for lane, listener in enumerate(workers):
            frame_indexes = range(lane, frame_count, lane_count)
            start_process(
                "workers", run_worker, listener, calibration.pixel_mask, frame_indexes, verdicts, splits_frames
            )
        primary_streams = list(zip(primaries, zip(replica_ports, worker_ports, strict=True), strict=True))
        replica_streams = [(listener, ()) for listener in replicas]
        for index in range(RECEIVER_COUNT):
            streams = (
                primary_streams[index::RECEIVER_COUNT] + replica_streams[(index + 1) % RECEIVER_COUNT :: RECEIVER_COUNT]
            )
            start_process("receivers", run_receiver, streams)
        lanes = list(zip(assemblers, primary_ports, strict=True))
        for first_lane in range(0, lane_count, LANES_PER_ASSEMBLER):
            start_process("assemblers", run_assembler, lanes[first_lane:][:LANES_PER_ASSEMBLER], module_count)
        for index, endpoint in enumerate(detector.endpoints):
            rows = range(index * MODULE_SHAPE[0], (index + 1) * MODULE_SHAPE[0])
            start_process(
                "readers", run_reader, endpoint, index, calibration.select_rows(rows), assembler_ports, batch_size
            )

        detector.start_acquisition(acquisition)
        samples = []
        for share in (WARM_UP_SHARE, 1):
            while (done_count := np.count_nonzero(verdicts)) < share * frame_count:
                assert all(process.is_alive() for process in processes), "a process of the probe has ended"
                time.sleep(0.01)
            samples.append((done_count, time.monotonic(), sum_cpu_seconds(pids)))
    assert list(verdicts) == [1 + model.settings.is_hit(number) for number in acquisition.frame_numbers]
    done_count, seconds, cpu_seconds = (last - first for first, last in zip(*samples, strict=True))
    return done_count / seconds, {role: role_seconds / done_count for role, role_seconds in cpu_seconds.items()}
