"""A reader process: it reads one port, compresses its pieces, and sends each to the assembler of its frame.

One thread receives, `ENCODER_THREAD_COUNT` threads compress, and each assembler has a thread that sends to it. Each
queue between them is bounded, and a full one stops the stage before it. slsReceiver then queues images up to its
high-water mark, and drops further ones. If that persists, the reader sheds pieces by the rules of `shedding.py`.
"""

import logging
import socket
import threading
import time
from collections import deque
from typing import NamedTuple

from wedgeline.config import Credential
from wedgeline.gateway import link, zmtp
from wedgeline.gateway.child import STATUS_INTERVAL, follow_leader, run_child
from wedgeline.gateway.messages import MessageRejected
from wedgeline.gateway.probe_reporter import ProbeReporter
from wedgeline.gateway.processes import RESTART_DELAY, LeaderAddress, connect_to_leader
from wedgeline.gateway.sls import messages
from wedgeline.gateway.sls.encoding import MAX_BLOCKS_SIZE, PieceEncoder
from wedgeline.gateway.sls.header import EndReceived, ImageReceived, PortParser
from wedgeline.gateway.sls.port import AssignedImage, PortState, Segment
from wedgeline.gateway.source import Source, drain_sources
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.records import Payload
from wedgeline.sender.pool import FramePool
from wedgeline.transport.connection import CONNECTION_ERRORS, Connection, describe_error

logger = logging.getLogger("wedgeline.gateway.sls.reader")

ENCODER_THREAD_COUNT = 2
REPORT_INTERVAL = 0.05
WARNING_INTERVAL = 5.0
# A watermark travels with pieces if it can. Alone, it would cost each pair of a reader and an assembler two wake-ups.
MAX_WATERMARK_DELAY = 0.25
QUEUE_SHARE = 1 / 4  # The queue of one assembler holds at most this share of the transit limit.
OVERLOAD_MESSAGE = "the reader is behind the detector: it sheds images, or slsReceiver queues and then drops them"


class _OutgoingPiece(NamedTuple):
    segment: Segment
    piece: messages.Piece
    blocks: bytes


class _Outlet:
    """The pieces and the watermarks that wait for one assembler."""

    def __init__(self, address: LeaderAddress, lock: threading.Lock) -> None:
        self.address = address
        self.pieces: deque[_OutgoingPiece] = deque()
        self.size = 0
        self.batch: list[_OutgoingPiece] = []  # These pieces are being sent, and no other outlet has taken them.
        self.watermarks: dict[int, messages.Watermark] = {}
        self.has_work = threading.Condition(lock)
        self.connection: Connection | None = None
        self.send_time = 0.0
        self.is_due = self.is_closed = False

    def request_send(self) -> None:
        self.is_due = True
        self.has_work.notify()


class Reader:
    def __init__(self, endpoint: str, credential: Credential, link_socket: socket.socket) -> None:
        self._credential = credential
        self._leader_host = "" if link_socket.family == socket.AF_UNIX else link_socket.getpeername()[0]
        self._leader = link.Link(link_socket, messages.LINK_DECODER)
        self._source = Source(
            endpoint, FramePool(), self._handle_parts, self._handle_loss, self._handle_disconnection, zmtp.SUBSCRIBE
        )
        self._probe = ProbeReporter(self._source, self._leader.send_message)
        self._parser, self._encoder = PortParser(), PieceEncoder()
        self._lock = threading.Lock()  # The lock protects the port, the outlets and the routes.
        self._has_image = threading.Condition(self._lock)
        self._has_image_space = threading.Condition(self._lock)
        self._has_piece_space = threading.Condition(self._lock)
        self._port = PortState(self._leader.send_message)
        self._outlets: dict[str, _Outlet] = {}
        self._routes: dict[int, messages.Route] = {}
        # An assembler that joins later needs these latest watermarks of the open acquisitions, to raise its floors.
        self._watermarks: dict[int, messages.Watermark] = {}
        self._watermark_delay = self._status_time = self._next_warning_time = 0.0
        self._is_stopping = False
        self._subscribed_prefixes: tuple[bytes, ...] = zmtp.ALL_PREFIXES

    def stop(self) -> None:
        self._is_stopping = True

    def serve(self) -> None:
        """Return after `stop`, when every piece has been sent."""
        follow_leader(self._leader.iter_messages(), self._handle_message, lambda: self._is_stopping)
        self._leader.send_message(messages.JoinAsReader(self._source.endpoint))
        for _ in range(ENCODER_THREAD_COUNT):
            threading.Thread(target=self._encode_images, name="wedgeline-encoder", daemon=True).start()
        while not self._is_stopping:
            self._report_status()
            if self._source.ident is None and self._port.size_limit:  # The leader has started this reader.
                self._source.start()
        (drain_thread := threading.Thread(target=drain_sources, args=([self._source],), daemon=True)).start()
        while drain_thread.is_alive() or self._port.has_images:
            self._report_status()
        self._report_status()
        self._leader.send_message(link.ReaderStatus(is_drained=True))
        self._leader.close(RESTART_DELAY)

    def _report_status(self) -> None:
        if (now := time.monotonic()) >= self._status_time + STATUS_INTERVAL:
            self._status_time = now
            self._source.check_link()
            self._leader.send_message(link.ReaderStatus(self._source.is_reachable))
        self._probe.report_status()
        with self._lock:
            self._port.report_progress()
            self._update_subscription(time.monotonic())
            for message in self._port.shedder.collect_messages(self._port.occupancy, now):
                self._leader.send_message(message)
                if now >= self._next_warning_time:
                    self._next_warning_time = now + WARNING_INTERVAL
                    logger.warning(OVERLOAD_MESSAGE, extra={"event": "reader_full", "endpoint": self._source.endpoint})
            watermarks = {each.acquisition.number: each for each in self._port.collect_watermarks()}
            self._watermarks |= watermarks
            is_urgent = self._is_stopping or any(each.next_image_id == MAX_FRAME_COUNT for each in watermarks.values())
            for outlet in self._outlets.values():
                outlet.watermarks |= watermarks
                is_overdue = now >= outlet.send_time + self._watermark_delay
                if outlet.pieces or (outlet.watermarks and (is_urgent or is_overdue)):
                    outlet.request_send()
        time.sleep(REPORT_INTERVAL)

    def _handle_message(self, message: messages.LinkMessage) -> None:
        with self._lock:
            match message:
                case messages.Start():
                    self._port.size_limit = message.transit_limit
                    self._port.shedder.period_size = message.shedding_period_size
                    self._watermark_delay = min(message.timeout / 4, MAX_WATERMARK_DELAY)
                case messages.SetCalibration():
                    self._encoder.add_calibration(message, self._port.list_calibration_ids())
                case messages.SetRoutes():
                    self._apply_routes(message)
                case messages.AssignSegment():
                    self._port.assign_segment(message)
                    self._has_image.notify_all()
                    self._has_image_space.notify()
                case messages.RejectSegment():
                    self._port.reject_segment(message)
                    self._has_image.notify_all()
                    self._has_image_space.notify()
                case messages.PortsLate():
                    self._port.shedder.record_late_pieces()
                case messages.StartShedding():
                    self._port.shedder.start_shedding(time.monotonic(), message.queue_capacity)
                    fields = {"event": "shedding_started", "endpoint": self._source.endpoint}
                    logger.warning("a port loses images: this reader sheds pieces while it is behind", extra=fields)
                case link.ProbeQueue(number):
                    self._probe.number = number
                case link.StopReading():
                    self.stop()

    def _handle_parts(self, parts: list[Payload]) -> None:
        for part in parts:
            for event in self._parser.parse_part(part):
                with self._lock:
                    if isinstance(event, ImageReceived):
                        self._port.shedder.lag_meter.record_arrival(event.header, now := time.monotonic())
                        self._port.add_image(event)
                        self._update_subscription(now)
                        self._has_image.notify()
                        while self._port.waiting_bytes > self._port.size_limit:
                            self._has_image_space.wait()
                    elif isinstance(event, EndReceived):
                        self._port.add_end()
                    else:
                        self._port.interrupt_segment()
                        self._leader.send_message(event)

    def _update_subscription(self, now: float) -> None:
        """The caller holds the lock. A suspended reader still gets the end messages."""
        shedder, subscribed = self._port.shedder, self._subscribed_prefixes
        header = shedder.lag_meter.latest_header
        prefixes = header.list_end_prefixes() if header and shedder.is_suspended(now) else zmtp.ALL_PREFIXES
        if prefixes != subscribed:
            self._subscribed_prefixes = prefixes
            self._source.send_bytes(zmtp.encode_subscription_change(subscribed, prefixes))

    def _handle_loss(self, size: int, error: str) -> None:
        self._parser.reset()
        with self._lock:
            self._port.interrupt_segment()
        self._leader.send_message(MessageRejected(size, error))

    def _handle_disconnection(self) -> None:
        self._parser.reset()
        with self._lock:
            self._port.add_disconnection()

    def _encode_images(self) -> None:
        scratch = memoryview(bytearray(MAX_BLOCKS_SIZE))
        while True:
            with self._lock:
                while (image := self._port.take_image()) is None:
                    self._has_image.wait()
                self._has_image_space.notify()
            outgoing = self._encode_image(image, scratch)
            del image  # The next image then gets this buffer, which is in the cache.
            with self._lock:
                while not self._queue_piece(outgoing, may_exceed_limit=False):
                    self._has_piece_space.wait()

    def _encode_image(self, image: AssignedImage, scratch: memoryview) -> _OutgoingPiece:
        piece, blocks = self._encoder.encode_piece(
            image.acquisition, image.image_id, image.header, image.pixels, scratch
        )
        return _OutgoingPiece(image.segment, image.complete_piece(piece), blocks)

    def _select_assembler(self, piece: messages.Piece) -> str | None:
        """Return the name of the assembler that gets `piece`, or None if any will do, as for a side run."""
        route = None if piece.side_reason else self._routes.get(piece.acquisition.number)
        return None if route is None else messages.select_assembler(route, piece.image_id)

    def _queue_piece(self, outgoing: _OutgoingPiece, may_exceed_limit: bool) -> bool:
        """Return False if the piece must wait for space, or for an assembler."""
        piece, route = messages.select_route(self._routes, outgoing.piece)
        outlet = self._outlets[name := messages.select_assembler(route, piece.image_id)]
        # An assembler that the route is leaving gets a bounded number of further pieces, and must stop no others.
        is_full = outlet.size > self._port.size_limit * QUEUE_SHARE and name in route[-1][1]
        if is_full and not may_exceed_limit:
            return False
        outlet.pieces.append(outgoing._replace(piece=piece))
        outlet.size += piece.size
        if (piece.image_id + 1) % messages.STRIPE_SIZE == 0 or len(outlet.pieces) >= messages.STRIPE_SIZE:
            outlet.request_send()  # Other pieces wait for the rest of their stripe, or for `REPORT_INTERVAL`.
        return True

    def _apply_routes(self, message: messages.SetRoutes) -> None:
        """A route can name an assembler that has ended. Its outlet has no thread, and holds pieces for a successor."""
        self._routes = message.routes
        self._watermarks = {number: each for number, each in self._watermarks.items() if number in self._routes}
        addresses = {
            address.name: LeaderAddress(address.host or self._leader_host, address.port, address.name)
            for address in message.assemblers
        }
        names = set(addresses).union(*(names for route in self._routes.values() for _, names in route))
        queued_pieces = [outgoing for outlet in self._outlets.values() for outgoing in outlet.pieces]
        for name, outlet in list(self._outlets.items()):
            # A send to a lost host can block for minutes, and its pieces would hold back the watermark.
            queued_pieces += [each for each in outlet.batch if self._select_assembler(each.piece) not in (name, None)]
            outlet.batch = [each for each in outlet.batch if self._select_assembler(each.piece) in (name, None)]
            outlet.pieces.clear()
            outlet.size = 0
            if name not in addresses:
                outlet.is_closed = True
                outlet.has_work.notify()
                if outlet.connection:
                    outlet.connection.shutdown()
                del self._outlets[name]
        for name in names.difference(self._outlets):
            outlet = self._outlets[name] = _Outlet(addresses.get(name) or LeaderAddress("", 0), self._lock)
            outlet.watermarks, outlet.is_due = dict(self._watermarks), bool(self._watermarks)
            if name in addresses:
                threading.Thread(target=self._serve_outlet, args=[outlet], name="wedgeline-outlet", daemon=True).start()
        for outgoing in sorted(queued_pieces, key=lambda each: (each.piece.acquisition.number, each.piece.image_id)):
            self._queue_piece(outgoing, may_exceed_limit=True)
        self._has_piece_space.notify_all()

    def _serve_outlet(self, outlet: _Outlet) -> None:
        logged_cause = None
        while not outlet.is_closed:
            try:
                with connect_to_leader(outlet.address, self._credential) as outlet_socket:
                    self._send_pieces(outlet, Connection(outlet_socket))
            except CONNECTION_ERRORS as error:
                time.sleep(RESTART_DELAY)  # The leader reports an assembler that has ended meanwhile.
                if not outlet.is_closed and logged_cause != (logged_cause := describe_error(error)):
                    fields = {
                        "event": "assembler_unreachable",
                        "endpoint": self._source.endpoint,
                        "error": logged_cause,
                    }
                    message = f"cannot reach the assembler at {outlet.address.host}:{outlet.address.port}"
                    logger.warning(message, extra=fields)

    def _send_pieces(self, outlet: _Outlet, connection: Connection) -> None:
        """A watermark is computed after the pieces below it have been sent, so it never overtakes them."""
        outlet.connection = connection
        while True:
            with self._lock:
                while not (outlet.is_due or outlet.is_closed):
                    outlet.has_work.wait()
                if outlet.is_closed:
                    return
                batch = [outlet.pieces.popleft() for _ in range(min(len(outlet.pieces), messages.STRIPE_SIZE))]
                message = messages.PieceBatch([each.piece for each in batch], list(outlet.watermarks.values()))
                outlet.batch = batch
                outlet.watermarks.clear()
                outlet.send_time, outlet.is_due = time.monotonic(), len(outlet.pieces) >= messages.STRIPE_SIZE
                outlet.size -= sum(piece.size for piece in message.pieces)
                self._has_piece_space.notify_all()
            try:
                connection.send_message(message, [outgoing.blocks for outgoing in batch])
            finally:
                with self._lock:
                    for outgoing in outlet.batch:
                        self._port.release_image(outgoing.segment, outgoing.piece.image_id)
                    outlet.batch = []


if __name__ == "__main__":
    run_child(Reader)
