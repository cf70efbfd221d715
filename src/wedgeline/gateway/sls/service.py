"""The leading gateway of a JUNGFRAU. It touches no pixel: every port has a reader process, also on this host."""

import contextlib
import logging
import math
import socket
import threading
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from wedgeline.client.client import Client
from wedgeline.config import Credential
from wedgeline.errors import InvalidRequestError, ProtocolError, UnavailableError
from wedgeline.gateway import link
from wedgeline.gateway.buffer import ImagePayload
from wedgeline.gateway.messages import MessageRejected
from wedgeline.gateway.processes import ProcessSupervisor, ReaderSupervisor
from wedgeline.gateway.remote_process import RemoteProcess
from wedgeline.gateway.service import REPORT_INTERVAL, GatewayService
from wedgeline.gateway.settings import DEFAULT_BUFFER_BYTES, MAX_ENDPOINT_COUNT, GatewaySettings
from wedgeline.gateway.sls import messages
from wedgeline.gateway.sls.calibration_store import CalibrationStore
from wedgeline.gateway.sls.continuation import EarlierRunLookup
from wedgeline.gateway.sls.description import AcquisitionDescriber, describe_side_run
from wedgeline.gateway.sls.detector_files import LoadedCalibration, WatchedFile, load_calibration, load_geometry
from wedgeline.gateway.sls.shedding import compute_period_size
from wedgeline.gateway.sls.tracker import AcquisitionTracker
from wedgeline.gateway.source import parse_endpoint
from wedgeline.protocol.limits import validate_range
from wedgeline.protocol.records import format_ranges, iter_ranges

logger = logging.getLogger(__name__)

LOOKUP_TIMEOUT = 2.0  # The readers wait this long for the lookup of the earlier gateway's run.
TRANSIT_SHARE = 1 / 8  # The limit of a queue of pieces is this share of the buffer, within `TRANSIT_RANGE`.
TRANSIT_RANGE = (128 << 20, 1 << 30)
SUCCESSOR_TIMEOUT = 1.0  # A stop waits this long to learn whether a successor is connected.
ANNOUNCEMENT_INTERVAL = 0.1  # The assemblers need the extents only for their timeouts.
MAX_LOGGED_RANGE_COUNT = 1000
OVERLOAD_SECONDS = 2 * REPORT_INTERVAL  # A reader counts as overloaded for this long after it has said so.


def _resolve_endpoint(endpoint: str) -> tuple[str, int] | str:
    """Return the address of `endpoint`, with the name of its host if that cannot be resolved now."""
    if isinstance(address := parse_endpoint(endpoint), tuple):
        with contextlib.suppress(OSError):
            return socket.gethostbyname(address[0]), address[1]
    return address


@dataclass(frozen=True)
class SlsSettings:
    endpoints: Sequence[str]
    assembler_count: int | None = None  # The default is one for two endpoints.
    calibration_path: Path | None = None
    geometry_path: Path | None = None
    listen_host: str | None = None

    def __post_init__(self) -> None:
        addresses = list(map(_resolve_endpoint, self.endpoints))
        for index, endpoint in enumerate(self.endpoints):
            if addresses[index] in addresses[:index]:
                raise InvalidRequestError(
                    f"the port of {endpoint} is listed twice; with --protocol sls, list each once"
                )
        if self.assembler_count is not None:
            validate_range("--assemblers", self.assembler_count, 1, MAX_ENDPOINT_COUNT)


def create_supervisors(
    settings: SlsSettings, host: str, credential: Credential, open_link: Callable[[], socket.socket]
) -> tuple[list[ProcessSupervisor], list[ProcessSupervisor]]:
    """Return the supervisors of the readers and of the assemblers of one host. The assemblers listen on `host`."""
    assembler_count = settings.assembler_count or (len(settings.endpoints) + 1) // 2
    return (
        [ReaderSupervisor(each, credential, open_link, f"{__package__}.reader") for each in settings.endpoints],
        [ProcessSupervisor(f"{__package__}.assembler", host, credential, open_link) for _ in range(assembler_count)],
    )


class LinkedProcess(RemoteProcess[messages.LinkMessage]):
    """Its first message makes it a reader, which has an `endpoint`, or an assembler, which has an `address`."""

    def __init__(self, link_socket: socket.socket, gateway: "SlsGateway") -> None:
        super().__init__(link_socket, messages.LINK_DECODER)
        self._gateway = gateway
        self.endpoint = ""
        self.address: messages.AssemblerAddress | None = None
        self.host = "", 0  # These are the name and the default buffer size of an assembler's host.
        self.is_started = self.is_leaving = False
        self.is_flushed: bool | None = None  # It is False between `FlushPieces` and its answer.
        self.port_index: int | None = None  # The latest segment of the reader has this port index.
        self.response_time = 0.0  # The process was last heard from at this time.
        self.overload_time = -math.inf  # The reader last sent `ReaderOverloaded` at this time.
        self.available_time = 0.0  # The process was last heard from, and could send, at this time.
        self.calibration_key: tuple[int, int] | None = None  # The reader has this calibration id and module index.
        self.acquisitions: messages.SetAcquisitions | None = None  # The assembler has this message.

    def _describe_process(self) -> str:
        return "assembler" if self.address else f"reader of {self.endpoint}"

    def _handle_message(self, message: messages.LinkMessage) -> None:
        self._release_images()
        self._gateway.handle_message(self, message)

    def _handle_end(self, cause: str) -> None:
        self._gateway.remove_process(self)
        if self.address and not self.is_drained:
            logger.error("an assembler ended: its frames are gaps", extra={"event": "assembler_lost", "error": cause})
        elif self.endpoint and not self.is_drained:
            fields = {"event": "reader_lost", "endpoint": self.endpoint, "error": cause}
            logger.error("a reader ended: its rows are masked until another one has started", extra=fields)


class SlsGateway(GatewayService[AcquisitionTracker]):
    def __init__(self, client: Client, settings: GatewaySettings, sls_settings: SlsSettings) -> None:
        calibration_path, geometry_path = sls_settings.calibration_path, sls_settings.geometry_path
        self._calibration_store = CalibrationStore(lambda: self._index.client)
        calibration_file = WatchedFile(calibration_path, self._load_calibration) if calibration_path else None
        geometry_file = WatchedFile(geometry_path, load_geometry) if geometry_path else None
        self._files = [file for file in (calibration_file, geometry_file) if file]
        self._lookup = EarlierRunLookup(self.get_client, settings)
        self._describer = AcquisitionDescriber(
            settings, self._lookup, self._calibration_store, calibration_file, geometry_file
        )
        super().__init__(client, settings)
        self._tracker = AcquisitionTracker(
            settings,
            self._buffer,
            self._describer.describe_acquisition,
            describe_side_run,
            self._start_writer,
            self._send_routes,
            self._assign_segment,
            lambda endpoint, rejection: self._readers[endpoint].send_message(rejection),
            self._reject_header,
        )
        self._tracker.matcher.read_attachments = self._attachment_reader.start_read
        self._tracker.matcher.get_files = self._describer.get_files
        self._readers: dict[str, LinkedProcess] = {}  # The keys are endpoints.
        self._assemblers: dict[str, LinkedProcess] = {}  # The keys are names.
        self._reader_supervisors, self._assembler_supervisors = create_supervisors(
            sls_settings, sls_settings.listen_host or "127.0.0.1", client.registry.credential, self._open_link
        )
        self._may_start_readers = False
        self._shed_piece_count = self._overloaded_reader_count = 0
        self._reported_side_count, self._side_reason = 0, ""
        self._reported_discard_count, self._next_loss_report_time, self._next_announcement_time = 0, 0.0, 0.0

    def accept_link(self, link_socket: socket.socket) -> None:
        LinkedProcess(link_socket, self).start()

    def list_unsubscribed_endpoints(self) -> list[str]:
        with self._lock:
            subscribed_endpoints = {endpoint for endpoint, reader in self._readers.items() if reader.is_reachable}
            return sorted({*self._settings.endpoints, *self._readers} - subscribed_endpoints)

    def get_metrics(self) -> dict[str, float]:
        metrics = super().get_metrics()
        metrics["gateway_dropped_frames_total"] += self._tracker.lost_frame_count
        return metrics | {
            "gateway_incomplete_frames_total": self._tracker.incomplete_frame_count,
            "gateway_missing_rows_total": self._tracker.missing_row_count,
            "gateway_late_pieces_total": self._tracker.side_runs.piece_count,
            "gateway_discarded_pieces_total": self._count_discarded_pieces(),
            "gateway_overloaded_readers": self._overloaded_reader_count,
            "gateway_shed_pieces_total": self._shed_piece_count,
            "gateway_skipped_frame_numbers_total": self._describer.skipped_number_count,
            "gateway_assemblers": len(self._assemblers),
        }

    def handle_message(self, process: LinkedProcess, message: messages.LinkMessage) -> None:
        with self._lock:
            now, is_new = self._advance_clock(), not (process.endpoint or process.address)
            match message:
                case messages.FramesAssembled() if process.address:
                    self._tracker.record_clocks(process.address.name, message.clocks)
                    self._add_frames(process, message)
                    self._tracker.set_floors(process.address.name, message.floors)
                    process.send_message(link.OfferAnswered(True))
                case messages.ReserveSideIds() if process.address:
                    self._side_reason = message.first_reason
                    first_id = self._tracker.side_runs.reserve_ids(process.address.name, message, now)
                    process.send_message(messages.SideIdsReserved(first_id))
                case messages.SideImagesBuilt() if process.address:
                    images: list[ImagePayload] = list(map(process.create_held_image, message.images))
                    self._tracker.side_runs.add_images(process.address.name, message.format, images)
                case messages.FlushPieces():
                    process.is_flushed = True
                case MessageRejected():
                    self._record_rejection(process.endpoint, message)
                case messages.ReaderOverloaded():
                    process.overload_time = now
                    self._shed_piece_count += message.shed_count
                case messages.PortsLate():
                    for reader in self._readers.values():
                        if reader.port_index in message.port_indexes:
                            reader.send_message(message)
                case messages.StartShedding():
                    for reader in self._readers.values():
                        reader.send_message(message)
                case messages.AssemblerLeaving():
                    process.is_leaving = True
                case messages.JoinAsReader() | messages.JoinAsAssembler() if is_new:
                    self._add_process(process, message, now)
                case link.Join():
                    raise ProtocolError("the leading gateway has --protocol sls, so a joined one needs it too")
                case _ if process.endpoint and isinstance(message, messages.PortEvent):
                    self._tracker.outlier_filter.add_event(process.endpoint, message, now)
                case _:
                    raise ProtocolError(f"a process sent {type(message).__name__} out of order")

    def remove_process(self, process: LinkedProcess) -> None:
        with self._lock:
            if process.address:
                del self._assemblers[process.address.name]
                self._resize_buffer()
                self._update_assemblers(self._advance_clock())
            elif self._readers.get(process.endpoint) is process:
                del self._readers[process.endpoint]
                self._tracker.remove_reader(process.endpoint, self._advance_clock())

    def _load_calibration(self, payload: bytes, path: Path) -> LoadedCalibration:
        return self._calibration_store.record_load(load_calibration(payload, path))

    def _open_link(self) -> socket.socket:
        leader_socket, process_socket = socket.socketpair()
        self.accept_link(leader_socket)
        return process_socket

    def _start_sources(self) -> None:
        self._calibration_store.start()
        for thread in (self._lookup, *self._files, *self._assembler_supervisors, *self._reader_supervisors):
            thread.start()

    def _check_sources(self) -> None:
        if not all(each.is_alive() for each in (*self._reader_supervisors, *self._assembler_supervisors)):
            raise RuntimeError("a thread that starts processes failed; its traceback is above")

    def _count_connected_endpoints(self) -> int:
        return sum(reader.is_reachable for reader in list(self._readers.values()))

    def _add_process(
        self, process: LinkedProcess, message: messages.JoinAsReader | messages.JoinAsAssembler, now: float
    ) -> None:
        if self._is_stopping and isinstance(message, messages.JoinAsReader):
            raise UnavailableError("the leading gateway is stopping")
        if isinstance(message, messages.JoinAsAssembler):
            process.address, process.available_time, process.response_time = message.address, now, now
            self._assemblers[message.address.name] = process
            process.host = message.host_name, message.host_buffer_size
            self._resize_buffer()
            self._start_process(process)
            self._update_assemblers(now)
            if self._is_stopping:
                process.request_drain()
        elif (other := self._readers.get(message.endpoint)) and other.is_available:
            raise InvalidRequestError(f"{message.endpoint} already has a reader; list each port on one gateway only")
        else:
            if other:  # Its host may have failed without closing the link.
                self.remove_process(other)
                threading.Thread(target=other.close, daemon=True).start()
            process.endpoint, self._readers[message.endpoint] = message.endpoint, process
            process.response_time = now
            self._send_routes()

    def _resize_buffer(self) -> None:
        """The default buffer grows with the hosts. Each assembler gets an equal share, which must fit in its host."""
        assembler_counts = Counter(assembler.host for assembler in self._assemblers.values())
        if assembler_counts and self._settings.buffer_bytes == DEFAULT_BUFFER_BYTES:
            share = min(buffer_size / count for (_, buffer_size), count in assembler_counts.items())
            self._buffer.set_capacity(round(share * assembler_counts.total()))

    def _start_process(self, process: LinkedProcess) -> None:
        lowest, highest = TRANSIT_RANGE
        transit_limit = min(max(int(self._settings.buffer_bytes * TRANSIT_SHARE), lowest), highest)
        process.is_started = True
        period_size = compute_period_size(self._settings.wedge_size)
        clocks = self._tracker.describe_clocks() if process.address else {}
        process.send_message(messages.Start(self._settings.reorder_timeout, transit_limit, period_size, clocks))

    def _add_frames(self, process: LinkedProcess, message: messages.FramesAssembled) -> None:
        frames: dict[int, list[tuple[int, ImagePayload, int]]] = defaultdict(list)
        for each in message.frames:
            if each.report:
                self._tracker.record_report(each.acquisition_number, each.report)
            frame = each.image_id, process.create_held_image(each.image), each.missing_row_count
            if each.conversion_error is None:
                frames[each.acquisition_number].append(frame)
            else:
                self._tracker.add_unconverted_frame(each.acquisition_number, *frame, each.conversion_error)
        for number, acquisition_frames in frames.items():
            self._tracker.add_frames(number, acquisition_frames)
        self._wake_writers()

    def _update_assemblers(self, now: float) -> None:
        availabilities = {}
        for name, assembler in self._assemblers.items():
            if assembler.is_available:
                assembler.available_time = now
            has_timed_out = now - assembler.available_time >= self._settings.reorder_timeout
            availabilities[name] = not (assembler.is_leaving or has_timed_out)
        self._tracker.set_assemblers(availabilities)

    def _send_routes(self) -> None:
        addresses = [assembler.address for assembler in self._assemblers.values() if assembler.address]
        message = messages.SetRoutes(addresses, self._tracker.list_routes())
        for reader in self._readers.values():
            reader.send_message(message)

    def _assign_segment(self, endpoint: str, port_index: int, assignment: messages.AssignSegment) -> None:
        reader, info = self._readers[endpoint], assignment.acquisition
        reader.port_index = port_index
        if (tracked := self._tracker.open_acquisitions.get(info.number)) and (calibration := tracked.calibration):
            key = calibration.checksum, port_index // info.layout.ports_per_module
            if reader.calibration_key != key:
                reader.calibration_key = key
                reader.send_message(messages.SetCalibration(*key, calibration.module_payloads[key[1]]))
        reader.send_message(assignment)

    def _reject_header(self, endpoint: str, rejection: messages.RejectSegment) -> None:
        self._readers[endpoint].send_message(rejection)
        self._record_rejection(endpoint, MessageRejected(None, rejection.reason))

    def _count_discarded_pieces(self) -> int:
        return self._tracker.discarded_piece_count + self._tracker.side_runs.discarded_count

    def _expire_timers(self, now: float) -> None:
        # The route of the first acquisition should have every assembler.
        has_assemblers = len(self._assemblers) >= len(self._assembler_supervisors)
        self._may_start_readers |= has_assemblers and (now >= LOOKUP_TIMEOUT or not self._lookup.is_alive())
        self._lookup.is_late = self._may_start_readers
        for reader in self._readers.values():
            if self._may_start_readers and not reader.is_started:
                self._start_process(reader)
        for process in self._list_processes():
            if process.is_responsive:
                process.response_time = now
        self._update_assemblers(now)
        self._tracker.expire_timers(now)
        if self._tracker.has_successor and not self._readers:
            self._tracker.hand_over_acquisitions()
            self._next_announcement_time = now  # The assemblers must learn of a close before they are flushed.
        if not self._count_connected_endpoints() and not self._is_stopping:
            has_pending_series = bool(self._tracker.matcher.pending or self._tracker.outlier_filter.list_held_ports())
            self._next_run_slot.record_disconnection(now, has_pending_series)
        if now >= self._next_announcement_time:
            self._next_announcement_time = now + min(ANNOUNCEMENT_INTERVAL, self._settings.reorder_timeout / 4)
            acquisitions = self._tracker.describe_acquisitions(now)
            for assembler in self._assemblers.values():
                if assembler.acquisitions != acquisitions:
                    assembler.acquisitions = acquisitions
                    assembler.send_message(acquisitions)
        if now >= self._next_loss_report_time:
            self._next_loss_report_time = now + REPORT_INTERVAL
            self._report_losses()
            self._report_overload(now)

    def _probe_queues(self, number: int) -> bool:
        """An acquisition arrives on every port, so one port's answer suffices, and a hung port delays no scan."""
        for reader in self._readers.values():
            reader.probe_queue(number)
        return any(each.is_connected and each.confirmed_probe_number >= number for each in self._readers.values())

    def _report_overload(self, now: float) -> None:
        """A reader that does not answer reads nothing either, and cannot say so."""
        self._overloaded_reader_count = sum(
            now - reader.overload_time <= OVERLOAD_SECONDS or now - reader.response_time > OVERLOAD_SECONDS
            for reader in self._readers.values()
        )
        for writer in self._pool.running if self._overloaded_reader_count else ():
            writer.report_overload(self._overloaded_reader_count)

    def _report_losses(self) -> None:
        for tracked, image_ids in self._tracker.unreported_ids.items():
            frames = format_ranges(iter_ranges(image_ids), MAX_LOGGED_RANGE_COUNT)
            fields = {"event": "incomplete_frames", "frame_count": len(image_ids), "frames": frames}
            logger.warning("frames lack rows, which are masked", extra=fields | tracked.series.key._asdict())
        self._tracker.unreported_ids.clear()
        for tracked, image_ids in self._tracker.unreported_lost_ids.items():
            frames = format_ranges(iter_ranges(image_ids), MAX_LOGGED_RANGE_COUNT)
            fields = {"event": "lost_frames", "frame_count": len(image_ids), "frames": frames}
            logger.error("no port has delivered these frames", extra=fields | tracked.series.key._asdict())
        self._tracker.unreported_lost_ids.clear()
        if count := self._tracker.side_runs.piece_count - self._reported_side_count:
            self._reported_side_count += count
            fields = {"event": "late_pieces", "piece_count": count, "reason": self._side_reason}
            logger.error("pieces have joined no frame, and go to a side run", extra=fields)
        if count := self._count_discarded_pieces() - self._reported_discard_count:
            self._reported_discard_count += count
            message = "pieces that have joined no frame were not stored; the buffer may be over half full"
            logger.error(message, extra={"event": "discarded_pieces", "piece_count": count})

    def _list_processes(self) -> list[LinkedProcess]:
        with self._lock:
            return [*self._readers.values(), *self._assemblers.values()]

    def _has_unassembled_frames(self) -> bool:
        with self._lock:
            return bool(self._readers or self._tracker.has_unassembled_frames())

    def _flush_assemblers(self) -> bool:
        """Return whether an assembler that answers may still have pieces for a side run."""
        with self._lock:
            for assembler in self._assemblers.values():
                if assembler.is_flushed is None:
                    assembler.is_flushed = False
                    assembler.send_message(messages.FlushPieces())
            deadline = self._advance_clock() - max(self._settings.reorder_timeout, OVERLOAD_SECONDS)
            return any(each.response_time > deadline and not each.is_flushed for each in self._assemblers.values())

    def _drain_sources(self, deadline: float) -> None:
        """An assembler that has had its own SIGTERM first is restarted, because the readers may still hold pieces."""
        for supervisor in self._reader_supervisors:
            supervisor.prevent_restart()
        self._tracker.has_successor = self.backlog_keeper.has_connected_peer(SUCCESSOR_TIMEOUT)
        self._tracker.outlier_filter.stop_holding()
        for process in self._list_processes():
            process.send_message(link.StopReading())
        self._tick_while(self._has_unassembled_frames, deadline)
        self._tick_while(self._flush_assemblers, deadline)
        self._handle_tick()

    def _wait_for_writers(self, deadline: float) -> None:
        super()._wait_for_writers(deadline)
        self._tick_while(self._calibration_store.has_unchecked_runs, deadline)
        if self._calibration_store.has_unchecked_runs():
            raise UnavailableError(
                "the calibration of the latest runs could not be confirmed within the shutdown timeout; "
                "keep its file, in case the run that they name as calibration_run does not exist"
            )

    def _close_links(self) -> None:
        for supervisor in self._assembler_supervisors:
            supervisor.prevent_restart()
        with self._lock:
            self._report_losses()
        for process in self._list_processes():
            process.is_drained = True
            process.close()
