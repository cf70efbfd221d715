"""An assembler process: it joins the pieces of its frames, and holds each image until the leader releases it.

Each reader's connection has a thread. One further thread builds the images, and offers them to the leader. While that
thread or the leader is behind, no piece is read, and no timeout runs.
"""

import contextlib
import itertools
import queue
import secrets
import socket
import threading
import time
from collections import defaultdict

from wedgeline.config import Credential
from wedgeline.errors import ProtocolError
from wedgeline.gateway import link
from wedgeline.gateway.child import STATUS_INTERVAL, follow_leader, run_child
from wedgeline.gateway.clock import RunningClock
from wedgeline.gateway.holder import ImageHolder
from wedgeline.gateway.processes import LeaderAddress, start_listener
from wedgeline.gateway.settings import DEFAULT_BUFFER_BYTES
from wedgeline.gateway.sls import messages
from wedgeline.gateway.sls.assembly import Frame, FrameCollector
from wedgeline.gateway.sls.encoding import (
    encode_frame,
    get_conversion_error,
    get_side_format,
    load_image_kernels,
    split_frames,
)
from wedgeline.protocol.records import Payload, compute_checksum
from wedgeline.sender.pool import FramePool
from wedgeline.transport.connection import CONNECTION_ERRORS, Connection

EXPIRY_INTERVAL = 0.05
WILDCARD_HOSTS = ("0.0.0.0", "::")


class Assembler:
    """It listens on `host`, or if that is empty on the address from which it reaches the leader."""

    def __init__(self, host: str, credential: Credential, link_socket: socket.socket) -> None:
        load_image_kernels()
        self._host, self._credential = host or link_socket.getsockname()[0], credential
        self._leader = link.Link(link_socket, messages.LINK_DECODER)
        self._holder = ImageHolder(credential, self._leader.send_message)
        self._pool = FramePool()
        self._lock = threading.Lock()  # The lock protects the collector and the time.
        self._has_stripe, self._has_space = threading.Condition(self._lock), threading.Condition(self._lock)
        self._collector = FrameCollector(0.0, 0)  # The leader's `Start` replaces it.
        self._clock, self._now = RunningClock(), 0.0
        self._piece_time = 0.0  # The latest piece arrived at this time.
        self._start = messages.Start(0.0, 0, 0)
        self._answers: queue.SimpleQueue[bool] = queue.SimpleQueue()
        self._answers.put(True)
        self._side_ids: queue.SimpleQueue[int | None] = queue.SimpleQueue()
        self._inlet_count = 0  # This many readers are connected.
        self._is_flush_requested = False
        self._is_started = threading.Event()
        self._is_building = self._is_stopping = self._is_leader_stopping = False

    def stop(self) -> None:
        self._is_stopping = True

    def serve(self) -> None:
        """Return after `stop`, when no piece has arrived for the timeout, and the leader has released every image.

        If the leader is stopping too, as under a service manager, the readers have no other assembler for the pieces
        that they still hold. The process then serves until the leader closes its link.
        """
        follow_leader(self._leader.iter_messages(), self._handle_message, self._is_finished)
        name = f"assembler-{secrets.token_hex(4)}"
        port = start_listener(LeaderAddress(self._host, 0, name), self._credential, self._accept_reader)
        address = messages.AssemblerAddress(name, "" if self._host in WILDCARD_HOSTS else self._host, port)
        self._leader.send_message(messages.JoinAsAssembler(address, socket.gethostname(), DEFAULT_BUFFER_BYTES))
        while not self._is_stopping:
            self._report_status()
        self._leader.send_message(messages.AssemblerLeaving())
        self._piece_time = self._now
        while self._is_leader_stopping or not self._is_finished() or self._now - self._piece_time < self._start.timeout:
            self._report_status()
        self._leader.send_message(link.ReaderStatus(is_drained=True))
        self._leader.close(STATUS_INTERVAL)

    def _is_finished(self) -> bool:
        with self._lock:
            has_frames = self._collector.has_frames or self._is_building or self._holder.image_count
            return (self._is_stopping or self._is_leader_stopping) and not has_frames

    def _report_status(self) -> None:
        self._leader.send_message(link.ReaderStatus(can_send=self._holder.can_send))
        with self._lock:
            if late_ports := self._collector.late_ports:
                self._leader.send_message(messages.PortsLate(sorted(late_ports)))
                late_ports.clear()
            # The connection of a reader whose host has failed stays open.
            are_readers_done = not self._inlet_count or self._now - self._piece_time >= self._start.timeout
            has_pieces = self._is_building or self._collector.emitted_frames or self._collector.side_pieces
            if self._is_flush_requested and are_readers_done and not has_pieces:
                self._is_flush_requested = False
                self._leader.send_message(messages.FlushPieces())
        time.sleep(STATUS_INTERVAL)

    def _handle_message(self, message: messages.LinkMessage) -> None:
        match message:
            case link.SendImages() | link.ReleaseImages() | link.SetMembership():
                self._holder.handle_message(message)
            case link.OfferAnswered():
                self._answers.put(True)
            case messages.SideIdsReserved():
                self._side_ids.put(message.first_id)
            case messages.FlushPieces():
                self._is_flush_requested, self._piece_time = True, self._now
            case messages.SetAcquisitions():
                with self._lock:
                    self._collector.set_acquisitions(message, self._now)
            case messages.Start():
                self._start = message
                self._collector = FrameCollector(message.timeout, message.transit_limit, message.clocks)
                threading.Thread(target=self._build_images, name="wedgeline-builder", daemon=True).start()
                self._is_started.set()
            case link.StopReading():
                self._is_leader_stopping = True

    def _accept_reader(self, reader_socket: socket.socket) -> None:
        with self._lock:
            self._inlet_count += 1
        threading.Thread(target=self._receive_pieces, args=[reader_socket], name="wedgeline-inlet", daemon=True).start()

    def _receive_pieces(self, reader_socket: socket.socket) -> None:
        """The reader connects again after an error. The frames whose pieces were under way then lack them."""
        self._is_started.wait()
        connection, collector = Connection(reader_socket), self._collector
        with reader_socket, contextlib.suppress(*CONNECTION_ERRORS):
            while True:
                batch = connection.receive_message(messages.BATCH_DECODER)
                pieces = list(zip(batch.pieces, self._receive_blocks(connection, batch.pieces), strict=True))
                with self._lock:
                    for watermark in batch.watermarks:
                        collector.add_watermark(watermark, self._now)
                    for piece, blocks in pieces:
                        collector.add_piece(piece, blocks, self._now)
                        self._piece_time = self._now
                    if collector.has_whole_stripe:
                        self._has_stripe.notify()
                    while collector.emitted_bytes > self._start.transit_limit:
                        self._has_space.wait()
        with self._lock:
            self._inlet_count -= 1

    def _receive_blocks(self, connection: Connection, pieces: list[messages.Piece]) -> list[Payload]:
        offsets = list(itertools.accumulate((piece.size for piece in pieces), initial=0))
        buffer = self._pool.allocate_buffer(offsets[-1]) if offsets[-1] else memoryview(b"")
        connection.fill_buffer(buffer)
        blocks: list[Payload] = [buffer[start:end] for start, end in itertools.pairwise(offsets)]
        if list(map(compute_checksum, blocks)) != [piece.checksum for piece in pieces]:
            raise ProtocolError("a piece does not match its checksum: it was corrupted in transit")
        return blocks

    def _build_images(self) -> None:
        """An offer has a whole stripe if that is complete within `EXPIRY_INTERVAL`, so that it is sent as one batch."""
        collector, expiry_time = self._collector, 0.0
        reported_floors: dict[int, int] = {}
        while True:
            with self._lock:
                self._is_building = False
                if not collector.emitted_frames:
                    self._has_stripe.wait(EXPIRY_INTERVAL)
                if collector.emitted_frames and not collector.has_whole_stripe:
                    self._has_stripe.wait(EXPIRY_INTERVAL)
                self._now, floors = self._clock.advance(), reported_floors
                if self._now >= expiry_time:
                    expiry_time, floors = self._now + EXPIRY_INTERVAL, collector.expire_frames(self._now)
                frames, side_pieces = collector.take_output()
                frames, clocks, self._is_building = split_frames(frames), collector.describe_clocks(frames), True
                self._has_space.notify_all()
            while frames or floors != reported_floors:
                stripe = [self._build_image(frames.popleft()) for _ in range(min(len(frames), messages.STRIPE_SIZE))]
                reported_floors = reported_floors if frames else floors  # The floors cover all of `frames`.
                self._answers.get()
                self._leader.send_message(messages.FramesAssembled(stripe, reported_floors, clocks))
            self._build_side_images(side_pieces)

    def _build_image(self, frame: Frame) -> messages.AssembledFrame:
        message, missing_row_count = encode_frame(frame, self._pool)
        facts = missing_row_count, get_conversion_error(frame), frame.report
        return messages.AssembledFrame(
            frame.acquisition.number, frame.image_id, self._holder.hold_image(message), *facts
        )

    def _build_side_images(self, side_pieces: list[tuple[messages.Piece, Payload]]) -> None:
        groups = defaultdict(list)
        for piece, blocks in side_pieces:
            groups[get_side_format(piece)].append((piece, blocks))
        for side_format, group in groups.items():
            first = group[0][0]
            first_number = first.acquisition.first_frame_number + first.image_id
            request = messages.ReserveSideIds(side_format, len(group), first_number, first.side_reason or "")
            self._leader.send_message(request)
            if (first_id := self._side_ids.get()) is not None:
                frames = (
                    Frame(piece.acquisition, image_id, {piece.port_index: (piece, blocks)})
                    for image_id, (piece, blocks) in enumerate(group, first_id)
                )
                images = [self._build_image(frame).image for frame in frames]
                self._leader.send_message(messages.SideImagesBuilt(side_format, images))


if __name__ == "__main__":
    run_child(Assembler)
