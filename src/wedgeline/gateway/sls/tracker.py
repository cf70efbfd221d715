"""Makes a series of each acquisition, routes its frames to assemblers, and decides when it is finished. No I/O.

Rules:
- All pieces of a frame must meet, but readers learn of a new route at different frames. So when an assembler joins,
  is leaving or is silent, the route changes only `ROUTE_LEAD` frames after the highest one that a reader has reported.
- The stripes of an assembler that has ended move at once. A frame that was under way can then be assembled twice, in
  parts. The first part is stored, with the rest masked.
- A silent assembler whose link has not ended may be paused, with some pieces of its frames. So it keeps its earlier
  stripes, and no acquisition is finished while it has frames to assemble.
- An absent frame is a gap once it is below the floor of every assembler that has had a stripe of its acquisition.
- A port is *past* an acquisition when it has delivered an end message or a later acquisition. The frame count is
  declared when every port that has delivered a piece is past it. If only some are, it is declared after `timeout` of
  silence, provided that the others are disconnected or the armed number of frames has arrived. Otherwise that silence
  gives an undeclared finish, and so does `silence_timeout` if no port is past it. The armed number
  alone ends nothing, because a detector can be started several times within one acquisition of its receivers.
- The highest frame is the last one only if an end message has directly followed a port's images, the armed number has
  arrived, or the next acquisition starts with the next number. Otherwise the rest of the armed number is a gap.
- The pieces that the calibration of a converted acquisition does not fit go to a second, *unconverted* series. It opens
  with the first of them, has the same image ids, ends at its own highest one, and is finished with the first series.
- The matcher can open acquisitions out of order. A series is *announced* to its writer, which creates its run, after
  every earlier acquisition of its ports. Its images wait in the buffer for at most `MAX_ORDER_WAIT_FACTOR` timeouts,
  and until that is half full.
- A stop cuts each port at another frame. If a successor is connected, it gets the frames past the lowest cut whole, so
  they await their ports until the acquisition is closed, and their pieces go to a side run.
- A frame that no port has delivered is *lost* if a later one has arrived, because a detector skips no `frameNumber`.
"""

import itertools
import math
from collections.abc import Callable
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

from msgspec.structs import replace
from pyroaring import BitMap

from wedgeline.formats.stream_v2 import SeriesKey
from wedgeline.gateway.buffer import ImageBatch, ImageBuffer, ImagePayload, create_image_queue
from wedgeline.gateway.creation_order import CreationTurn
from wedgeline.gateway.run_creation import FALLBACK_OCCUPANCY
from wedgeline.gateway.series import SILENCE_REASON_PREFIX, DetectorSeries, Finish, FrameCount, SeriesStart
from wedgeline.gateway.settings import GatewaySettings
from wedgeline.gateway.sls import messages
from wedgeline.gateway.sls.counters import compare_last_frames
from wedgeline.gateway.sls.detector_files import LoadedCalibration
from wedgeline.gateway.sls.matching import SequenceMatcher
from wedgeline.gateway.sls.outliers import OutlierFilter
from wedgeline.gateway.sls.sequences import Acquisition, Port, Sequence
from wedgeline.gateway.sls.side_runs import SideRuns
from wedgeline.gateway.tracker import (
    END_REASON,
    MAX_UNDECLARED_SERIES_COUNT,
    MAX_UNSAVED_SERIES_COUNT,
    NEW_START_REASON,
    TRUNCATION_REASON,
)
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.records import format_numbers
from wedgeline.protocol.status import CONVERTED_GAP_REASON, UNCONVERTED_GAP_REASON, UNVERIFIED_EXPOSURE_REASON
from wedgeline.units import format_duration

STRIPES_PER_ASSEMBLER = 8  # A route names each assembler this often, so that several others can share its stripes.
ROUTE_LEAD = 1000  # This is 0.45 s at 2,200 frames/s. Readers report every 0.05 s.
NO_ASSEMBLER = ""
MAX_ORDER_WAIT_FACTOR = 3  # A sequence that is held, and then pending, is decided within this many `reorder_timeout`.
KEPT_CALIBRATION_COUNT = 2  # A late piece that was converted with an older calibration is discarded.
LOSS_REASON = (
    "no port delivered the frame to this run: slsReceiver dropped it while the gateway was slow, paused or not "
    "connected, or did not receive it; a later header with a wrong frameNumber looks the same, and so do the later "
    "frames of another acquisition with the same frame numbers and rx_jsonpara values"
)


class Description(NamedTuple):
    info: messages.AcquisitionInfo
    key: SeriesKey
    start: SeriesStart | None
    armed_count: int | None
    calibration: LoadedCalibration | None = None
    # This returns the start of the unconverted series, given the first `conversion_error`.
    describe_unconverted_part: Callable[[str], SeriesStart] | None = None
    is_resumed: bool = False  # The series continues the run with `key`.


@dataclass(slots=True, eq=False)
class TrackedAcquisition:
    acquisition: Acquisition
    info: messages.AcquisitionInfo
    calibration: LoadedCalibration | None
    series: DetectorSeries
    route: messages.Route
    floors: dict[str, int]  # The keys are the live assemblers that have had a stripe.
    describe_unconverted_part: Callable[[str], SeriesStart] | None
    first_awaited_id: int  # An absent frame with a lower id may be in another run.
    unconverted_series: DetectorSeries | None = None
    order_metadata: dict[str, object] | None = None  # It is None until the series is announced.
    skip_limit: int = 0
    unconverted_skip_limit: int = 0
    missing_row_count: int = 0
    clocks: messages.CheckedClocks = field(default_factory=messages.CheckedClocks)
    checking_assemblers: set[str] = field(default_factory=set)  # These have reported clocks.

    @property
    def extent(self) -> int:
        """A reader that is killed may have sent pieces that it has not reported."""
        reported_extent = self.acquisition.last_frame_number + 1 - self.info.first_frame_number
        return max(min(reported_extent, MAX_FRAME_COUNT), *(series.extent for series in self.list_series()))

    def list_series(self) -> list[DetectorSeries]:
        return [self.series, self.unconverted_series] if self.unconverted_series else [self.series]

    def set_finish(self, finish: Finish | None) -> None:
        for series in self.list_series():
            series.finish = finish

    @property
    def kept_incomplete_ids(self) -> BitMap:
        """A full buffer can drop a frame after it has taken it."""
        return self.series.incomplete_ids - self.series.queue.missing_frames

    def update_behind_ports(self) -> None:
        self.acquisition.doubts.record_behind_ports(compare_last_frames(self.acquisition, self.clocks)[0])

    def find_port_cuts(self) -> dict[int, int]:
        """Return the next image id of each port that is not past the acquisition, and that no frame has given up."""
        next_ids = dict.fromkeys(range(self.info.layout.port_count), 0)
        for member in self.acquisition.members.values():
            next_id = member.last_frame_number + 1 - self.info.first_frame_number
            next_ids[member.start.port_index] = -1 if member.is_over else next_id
        assembled_extent = max(series.extent for series in self.list_series())
        return {index: next_id for index, next_id in next_ids.items() if next_id >= assembled_extent}

    @property
    def is_assembled(self) -> bool:
        return min(self.floors.values(), default=0) >= self.extent


class AcquisitionTracker:
    """Calls `describe` and `on_ready` once for each acquisition. `send_routes` precedes `assign_segment`."""

    def __init__(
        self,
        settings: GatewaySettings,
        buffer: ImageBuffer,
        describe: Callable[[Acquisition], Description],
        describe_side_run: Callable[[messages.ReserveSideIds, LoadedCalibration | None], SeriesStart],
        on_ready: Callable[[DetectorSeries], None],
        send_routes: Callable[[], None],
        assign_segment: Callable[[str, int, messages.AssignSegment], None],
        reject_segment: Callable[[str, messages.RejectSegment], None],
        reject_header: Callable[[str, messages.RejectSegment], None],
    ) -> None:
        self._settings, self._buffer, self._describe, self._on_ready = settings, buffer, describe, on_ready
        self._send_routes, self._assign_segment, self._reject_segment = send_routes, assign_segment, reject_segment
        self._describe_side_run = describe_side_run
        self.endpoints = list(settings.endpoints)
        self.matcher = SequenceMatcher(
            settings.reorder_timeout, settings.silence_timeout, self._open_series, self._send_assignment
        )
        self.side_runs = SideRuns(settings, buffer, self._open_side_series)
        self._calibrations: dict[int | None, LoadedCalibration] = {}  # The latest ones, by their checksum.
        self.outlier_filter = OutlierFilter(
            settings.reorder_timeout, settings.silence_timeout, self.matcher.add_event, reject_header
        )
        self.open_acquisitions: dict[int, TrackedAcquisition] = {}  # The keys are acquisition numbers.
        self._stop_number, self._series_numbers = 0, itertools.count()
        self._assemblers: dict[str, bool] = {}  # This maps each live assembler to whether it can take new frames.
        self._has_new_series = False
        self.has_successor = False  # A stop sets this before the readers end.
        self._hand_over_deadline = math.inf
        self._now = 0.0  # This is the time of the latest call of `expire_timers`.
        # These incomplete frames have not been logged yet. The caller clears the map.
        self.unreported_ids: dict[TrackedAcquisition, BitMap] = {}
        # These lost frames have not been logged yet. The caller clears the map.
        self.unreported_lost_ids: dict[TrackedAcquisition, BitMap] = {}
        self.lost_frame_count = 0
        self._acquisition_indexes = itertools.count()
        self._latest_turn: CreationTurn | None = None
        self.series_count = self.received_frame_count = self.received_bytes = 0
        self.orphan_frame_count = self.refused_frame_count = 0
        self.incomplete_frame_count = self.missing_row_count = self.discarded_piece_count = 0

    def list_open_series(self) -> list[DetectorSeries]:
        return [series for tracked in self.open_acquisitions.values() for series in tracked.list_series()]

    def has_passed_earlier_series(self) -> bool:
        return self._has_new_series

    def list_routes(self) -> dict[int, messages.Route]:
        routes = {number: tracked.route for number, tracked in self.open_acquisitions.items()}
        return routes | {messages.SIDE_NUMBER: [(0, self._list_assemblers(0) or [NO_ASSEMBLER])]}

    def describe_acquisitions(self, now: float) -> messages.SetAcquisitions:
        acquisitions = [
            (tracked.info, tracked.extent, self._list_awaited_ports(tracked, now))
            for tracked in self.open_acquisitions.values()
        ]
        return messages.SetAcquisitions(acquisitions, self._stop_number)

    def has_unassembled_frames(self) -> bool:
        return bool(self.matcher.pending) or not all(each.is_assembled for each in self.open_acquisitions.values())

    def remove_reader(self, endpoint: str, now: float) -> None:
        self.outlier_filter.remove_reader(endpoint, now)
        self.matcher.remove_reader(endpoint)

    def set_assemblers(self, assemblers: dict[str, bool]) -> None:
        """`assemblers` maps the name of each live assembler to whether it can take new frames."""
        if assemblers == self._assemblers:
            return
        for name in self._assemblers.keys() - assemblers.keys():
            self.side_runs.remove_assembler(name)
        self._assemblers = assemblers
        for tracked in self.open_acquisitions.values():
            self._update_route(tracked)
        self._send_routes()

    def record_report(self, number: int, report: messages.ExposureReport) -> None:
        """Call before the frame of `report` is added."""
        if tracked := self.open_acquisitions.get(number):
            tracked.acquisition.doubts.record_report(report)

    def record_clocks(self, assembler: str, clocks: dict[int, messages.CheckedClocks]) -> None:
        for number, reported in clocks.items():
            if tracked := self.open_acquisitions.get(number):
                latest = max(reported, tracked.clocks, key=lambda each: each.image_id)
                tracked.clocks = replace(latest, shift_ids=reported.shift_ids | tracked.clocks.shift_ids)
                tracked.checking_assemblers.add(assembler)

    def describe_clocks(self) -> dict[int, messages.CheckedClocks]:
        """Return by acquisition number the clocks with which a new assembler begins."""
        return {
            number: replace(each.clocks, is_interrupted=not any(map(self._assemblers.get, each.checking_assemblers)))
            for number, each in self.open_acquisitions.items()
            if each.checking_assemblers
        }

    def add_frames(self, number: int, frames: list[tuple[int, ImagePayload, int]]) -> None:
        """Each frame has its image id, its image, and the number of its missing rows."""
        tracked, batch = self.open_acquisitions.get(number), ImageBatch([], [])
        for image_id, image, missing_row_count in sorted(frames, key=lambda frame: frame[0]):
            if tracked is None or image_id in tracked.series.received_ids:
                self.discarded_piece_count += 1  # The frame has at least one piece.
                continue
            tracked.series.received_ids.add(image_id)
            if missing_row_count:
                tracked.series.incomplete_ids.add(image_id)
            batch.numbers.append(image_id)
            batch.payloads.append(image)
        if tracked and batch.numbers:
            tracked.set_finish(None)
            self.received_frame_count += len(batch.numbers)
            self.received_bytes += batch.size
            self._buffer.add_images(tracked.series.queue, batch)
            kept_ids = batch.number_set - tracked.series.queue.missing_frames
            for image_id, row_count in {image_id: count for image_id, _, count in frames if count}.items():
                if image_id in kept_ids:
                    self.unreported_ids.setdefault(tracked, BitMap()).add(image_id)
                    tracked.missing_row_count += row_count
                    self.incomplete_frame_count += 1
                    self.missing_row_count += row_count

    def add_unconverted_frame(
        self, number: int, image_id: int, image: ImagePayload, missing_row_count: int, conversion_error: str
    ) -> None:
        """Add the raw pieces of a frame of a converted acquisition."""
        if tracked := self.open_acquisitions.get(number):
            series = tracked.unconverted_series or self._open_unconverted_series(tracked, conversion_error)
        if tracked is None or image_id in series.received_ids:
            self.discarded_piece_count += 1
            return
        tracked.set_finish(None)
        series.received_ids.add(image_id)
        if missing_row_count:
            series.incomplete_ids.add(image_id)
        batch = ImageBatch([image_id], [image])
        self.received_frame_count += 1
        self.received_bytes += batch.size
        self._buffer.add_images(series.queue, batch)

    def set_floors(self, assembler: str, floors: dict[int, int]) -> None:
        for number, floor in floors.items():
            if (tracked := self.open_acquisitions.get(number)) and assembler in tracked.floors:
                tracked.floors[assembler] = floor

    def expire_timers(self, now: float) -> None:
        self.outlier_filter.expire_timers(now)
        if self.series_count < MAX_UNSAVED_SERIES_COUNT:
            self.matcher.match_sequences(now)
        is_buffer_full = self._buffer.get_occupancy() > FALLBACK_OCCUPANCY
        self._now = now
        self._announce_acquisitions(0 if is_buffer_full else MAX_ORDER_WAIT_FACTOR * self._settings.reorder_timeout)
        for tracked in list(self.open_acquisitions.values()):
            self._record_gaps(tracked, min(min(tracked.floors.values(), default=0), tracked.extent))
            is_silent = now - tracked.acquisition.activity_time >= self._settings.reorder_timeout
            if is_silent and tracked.is_assembled and tracked.extent == tracked.series.armed_count:
                tracked.update_behind_ports()  # A module that is behind awaits further triggers, so no end may follow.
            if tracked.order_metadata is None or (finish := self._find_finish(tracked, now)) is None:
                continue
            if finish.frame_count is not FrameCount.UNDECLARED:
                self._close_series(tracked, finish)
            elif tracked.series.finish is None:
                tracked.set_finish(finish)
        undeclared = [tracked for tracked in self.open_acquisitions.values() if tracked.series.finish]
        for tracked in undeclared[:-MAX_UNDECLARED_SERIES_COUNT]:
            self._close_series(tracked, tracked.series.finish)
        self.side_runs.expire_timers(now, is_idle=len(undeclared) >= len(self.open_acquisitions))

    def hand_over_acquisitions(self) -> None:
        """Close each acquisition that is assembled up to its lowest cut. Call repeatedly once every reader has ended.

        The pieces of a reader that has failed never arrive. So after a timeout, the frames no longer await any port.
        """
        self._hand_over_deadline = min(self._hand_over_deadline, self._now + 2 * self._settings.reorder_timeout)
        self.has_successor &= self._now < self._hand_over_deadline
        for tracked in list(self.open_acquisitions.values()) if self.has_successor else ():
            stop_id = min(tracked.find_port_cuts().values(), default=tracked.extent)
            is_ready = tracked.order_metadata is not None and min(tracked.floors.values(), default=0) >= stop_id
            if is_ready and stop_id < tracked.extent:
                self._record_gaps(tracked, stop_id)
                self._close_series(tracked, tracked.series.finish)

    def close_all(self) -> None:
        """Call when every reader has ended. An acquisition that no port is past is left to the next gateway."""
        self.matcher.flush_sequences(self._now)
        self._announce_acquisitions(timeout=-math.inf)
        for tracked in list(self.open_acquisitions.values()):
            self._record_gaps(tracked, tracked.extent)
            members, finish = tracked.acquisition.members.values(), tracked.series.finish
            if any(member.is_over for member in members) and tracked.extent == tracked.series.armed_count:
                finish = self._create_declaration(tracked)
            elif any(member.is_over for member in members):
                finish = finish or _create_finish(tracked, FrameCount.UNDECLARED, f"{END_REASON} on only some ports")
            self._close_series(tracked, finish)
        self.side_runs.close_all()

    def _list_awaited_ports(self, tracked: TrackedAcquisition, now: float) -> list[int]:
        """A port that delivers to its reader is not silent, even if the connection to one assembler has stalled."""
        acquisition, deadline = tracked.acquisition, now - self._settings.reorder_timeout / 4
        indexes = [each.start.port_index for each in acquisition.members.values() if each.activity_time > deadline]
        indexes += [index for index in self.outlier_filter.list_held_ports() if index < acquisition.layout.port_count]
        indexes += tracked.find_port_cuts() if self.has_successor else ()
        return indexes + self.matcher.list_awaited_ports(acquisition)

    def _create_series(self, key: SeriesKey, start: SeriesStart | None, armed_count: int | None) -> DetectorSeries:
        series = DetectorSeries(
            next(self._series_numbers),
            key,
            create_image_queue(self._settings.wedge_size),
            first_message_time=0.0,
            last_message_time=0.0,
            follows_open_series=False,
            is_ordered=True,
            are_ids_repeated=False,
            armed_count=armed_count,
            holder_stripe_size=messages.STRIPE_SIZE,
            skip_reason=LOSS_REASON,
            is_ready=True,
        )
        if start:
            self._buffer.reserve_start(start.payload, is_required=True)
            series.start, series.own_start, series.start_fingerprint = start, start, start.fingerprint
        self.series_count += 1
        return series

    def _open_unconverted_series(self, tracked: TrackedAcquisition, conversion_error: str) -> DetectorSeries:
        assert tracked.describe_unconverted_part is not None
        start = tracked.describe_unconverted_part(conversion_error)
        tracked.unconverted_series = series = self._create_series(start.message.series, start, None)
        series.pause, series.attachment_reads = tracked.series.pause, tracked.series.attachment_reads
        tracked.series.redirection_reason, series.redirection_reason = UNCONVERTED_GAP_REASON, CONVERTED_GAP_REASON
        if tracked.order_metadata is not None:
            self._announce_series(tracked, series)
        return series

    def _open_side_series(self, request: messages.ReserveSideIds) -> DetectorSeries | None:
        calibrations = {each.info.calibration_id: each.calibration for each in self.open_acquisitions.values()}
        calibration = (calibrations | self._calibrations).get(request.format.calibration_id)
        if calibration is None and request.format.calibration_id is not None:
            return None
        start = self._describe_side_run(request, calibration)
        series = self._create_series(start.message.series, start, None)
        series.is_side = True
        self._on_ready(series)
        return series

    def _announce_acquisitions(self, timeout: float) -> None:
        """Announce the acquisitions that await no earlier one, or have been open for `timeout` seconds."""
        waiting = [tracked for tracked in self.open_acquisitions.values() if tracked.order_metadata is None]
        waiting.sort(key=lambda tracked: tracked.series.first_message_time)
        while waiting:
            is_overdue = any(self._now - tracked.acquisition.open_time >= timeout for tracked in waiting)
            acquisitions = [tracked.acquisition for tracked in waiting]
            index = _find_earliest_index(acquisitions, [] if is_overdue else self.matcher.pending)
            if index is None and not is_overdue:
                return
            tracked = waiting.pop(index or 0)
            age = timedelta(seconds=self._now - tracked.series.first_message_time)
            tracked.series.arrival_time = arrival_time = datetime.now() - age
            tracked.order_metadata = {
                "acquisition_index": next(self._acquisition_indexes),
                "acquisition_time": arrival_time.astimezone(UTC).isoformat(timespec="milliseconds"),
            }
            for series in tracked.list_series():
                self._announce_series(tracked, series)

    def _announce_series(self, tracked: TrackedAcquisition, series: DetectorSeries) -> None:
        series.arrival_time = tracked.series.arrival_time  # The names of the two runs then differ only in the suffix.
        if start := series.start:
            series.start = series.own_start = start._replace(
                metadata={**start.metadata, **(tracked.order_metadata or {})}
            )
            self._latest_turn = series.creation_turn = CreationTurn(self._latest_turn)
        self._on_ready(series)

    def _open_series(self, acquisition: Acquisition) -> None:
        info, key, start, armed_count, calibration, describe_unconverted_part, is_resumed = self._describe(acquisition)
        series = self._create_series(key, None if is_resumed else start, armed_count)
        series.own_start = start
        first_member = min(acquisition.members.values(), key=lambda member: member.arrival_time)
        series.first_message_time, series.attachment_reads = first_member.arrival_time, first_member.attachment_reads
        series.port_indexes = frozenset(member.start.port_index for member in acquisition.members.values())
        series.pause, series.is_fragment = acquisition.doubts.pause, acquisition.is_fragment
        if calibration:
            earlier_entries = [entry for entry in self._calibrations.items() if entry[0] != calibration.checksum]
            self._calibrations = dict([*earlier_entries, (calibration.checksum, calibration)][-KEPT_CALIBRATION_COUNT:])
        self._has_new_series |= series.start is not None
        names = self._list_assemblers(acquisition.number) or [NO_ASSEMBLER]
        floors = {name: 0 for name in names if name != NO_ASSEMBLER}
        first_number = min(member.first_awaited_number for member in acquisition.members.values())
        first_awaited_id = max(first_number - info.first_frame_number, 0)
        tracked = TrackedAcquisition(
            acquisition, info, calibration, series, [(0, names)], floors, describe_unconverted_part, first_awaited_id
        )
        self.open_acquisitions[acquisition.number], self._stop_number = tracked, acquisition.number + 1
        self._send_routes()

    def _send_assignment(self, sequence: Sequence, index: int) -> None:
        if sequence.acquisition and (tracked := self.open_acquisitions.get(sequence.acquisition.number)):
            assignment = messages.AssignSegment(index, tracked.info)
            self._assign_segment(sequence.port.endpoint, sequence.start.port_index, assignment)
        else:
            rejection = messages.RejectSegment(index, sequence.side_reason or messages.LATE_REASON)
            self._reject_segment(sequence.port.endpoint, rejection)

    def _list_assemblers(self, number: int) -> list[str]:
        """Return the turns for new frames. Each acquisition starts at another assembler, so that short ones use all."""
        names = [name for name, is_available in self._assemblers.items() if is_available] or [*self._assemblers]
        first_index = number % max(len(names), 1)
        return (names[first_index:] + names[:first_index]) * STRIPES_PER_ASSEMBLER

    def _update_route(self, tracked: TrackedAcquisition) -> None:
        tracked.floors = {name: floor for name, floor in tracked.floors.items() if name in self._assemblers}
        if not (names := self._list_assemblers(tracked.info.number)):
            return
        tracked.floors = dict.fromkeys(names, 0) | tracked.floors
        successors, first_id = itertools.cycle(names), tracked.extent + ROUTE_LEAD
        first_id -= first_id % messages.STRIPE_SIZE
        route = [
            (earlier_id, [name if name in self._assemblers else next(successors) for name in earlier_names])
            for earlier_id, earlier_names in tracked.route
            if earlier_id < first_id
        ]
        tracked.route = route if route[-1][1] == names else [*route, (first_id, names)]

    def _find_finish(self, tracked: TrackedAcquisition, now: float) -> Finish | None:
        members = tracked.acquisition.members.values()
        silent_seconds = now - max(member.activity_time for member in members)
        carriers = [member for member in members if not member.is_over]
        if not tracked.is_assembled or any(map(self._has_undecided_image, carriers)):
            return None
        if any(member.unassigned_segments for member in members):
            return None
        if not carriers:
            return self._create_declaration(tracked)
        timeout = self._settings.silence_timeout
        if len(carriers) < len(members):
            timeout = self._settings.reorder_timeout
            is_exhausted = tracked.extent == tracked.series.armed_count or all(each.is_interrupted for each in carriers)
            if is_exhausted and silent_seconds >= timeout:
                return self._create_declaration(tracked)
        if min(silent_seconds, now - tracked.acquisition.open_time) < timeout:
            return None
        reason = f"{SILENCE_REASON_PREFIX} arrived for {format_duration(timeout)}"
        if len(carriers) < len(members):
            endpoints = ", ".join(member.port.endpoint for member in carriers[:4])
            reason = f"{END_REASON}, but {reason} from {endpoints or 'an assembler'}"
        return _create_finish(tracked, FrameCount.UNDECLARED, reason)

    def _has_undecided_image(self, member: Sequence) -> bool:
        return bool(member.port.pending) or self.outlier_filter.is_holding(member.port.endpoint)

    def _create_declaration(self, tracked: TrackedAcquisition) -> Finish:
        members, next_number = tracked.acquisition.members.values(), tracked.acquisition.last_frame_number + 1
        reason = END_REASON if any(member.has_ended for member in members) else NEW_START_REASON
        if (
            any(member.is_tail_known for member in members)
            or tracked.extent == tracked.series.armed_count
            or any(member.next_origin == next_number for member in members)
        ):
            return _create_finish(tracked, FrameCount.RECEIVED, reason)
        suffix = f"; {TRUNCATION_REASON}" if reason == END_REASON else ""
        return _create_finish(tracked, FrameCount.ARMED, reason + suffix)

    def _record_gaps(self, tracked: TrackedAcquisition, stop_id: int) -> None:
        """An absent frame below `stop_id` is redirected if the other series has it, dropped if a reader had a piece of
        it, and skipped otherwise."""
        first_id, tracked.skip_limit = tracked.skip_limit, max(tracked.skip_limit, stop_id)
        absent_ids = BitMap(range(first_id, stop_id)) - tracked.series.received_ids
        if raw_series := tracked.unconverted_series:
            _record_redirections(tracked.series, absent_ids & raw_series.received_ids)
            absent_ids -= raw_series.received_ids
            raw_ids = range(tracked.unconverted_skip_limit, min(stop_id, raw_series.extent))
            tracked.unconverted_skip_limit += len(raw_ids)
            _record_redirections(raw_series, BitMap(raw_ids) - raw_series.received_ids)
        if absent_ids:
            lost_ids = BitMap()
            for member in tracked.acquisition.members.values():
                lost_ids |= absent_ids & member.frame_indexes.shift(
                    member.start.origin - tracked.info.first_frame_number
                )
            self._buffer.record_lost_images(tracked.series.queue, lost_ids)
            tracked.series.skipped_ids |= (skipped_ids := absent_ids - lost_ids)
            # The rest of the armed count may never have been taken.
            skipped_ids &= BitMap(range(max(first_id, tracked.first_awaited_id), min(stop_id, tracked.extent)))
            if skipped_ids:
                self.lost_frame_count += len(skipped_ids)
                self.unreported_lost_ids.setdefault(tracked, BitMap()).update(skipped_ids)

    def _close_series(self, tracked: TrackedAcquisition, finish: Finish | None) -> None:
        if finish and finish.frame_count is FrameCount.ARMED:
            self._record_gaps(tracked, tracked.series.armed_count or 0)
        if finish and finish.frame_count is not FrameCount.UNDECLARED:
            tracked.acquisition.doubts.record_end(*tracked.acquisition.compare_counters())
            tracked.update_behind_ports()
        del self.open_acquisitions[tracked.info.number]
        self.matcher.close_acquisition(tracked.acquisition)
        tracked.set_finish(finish)
        for series in tracked.list_series():
            series.is_closed = True
        self._send_routes()


def _find_earliest_index(acquisitions: list[Acquisition], pending: list[Sequence]) -> int | None:
    """Return the index of the first acquisition before which no port has delivered another, or one of `pending`."""
    lowest_ordinals: dict[Port, float] = {}
    for sequence in itertools.chain(pending, *(acquisition.members.values() for acquisition in acquisitions)):
        lowest_ordinals[sequence.port] = min(sequence.ordinal, lowest_ordinals.get(sequence.port, math.inf))
    for index, acquisition in enumerate(acquisitions):
        if all(member.ordinal == lowest_ordinals[port] for port, member in acquisition.members.items()):
            return index
    return None


def _record_redirections(series: DetectorSeries, image_ids: BitMap) -> None:
    series.redirected_ids |= image_ids  # This comes first, because the writer reports each skipped id only once.
    series.skipped_ids |= image_ids


def _create_finish(tracked: TrackedAcquisition, frame_count: FrameCount, reason: str) -> Finish:
    if image_ids := tracked.kept_incomplete_ids:
        reason += (
            f"; {len(image_ids)} frames lack {tracked.missing_row_count} rows, which are masked: "
            f"{format_numbers(image_ids)}"
        )
    if unverified_ports := compare_last_frames(tracked.acquisition, tracked.clocks)[1]:
        reason += f"; {UNVERIFIED_EXPOSURE_REASON} {format_numbers(sorted(unverified_ports))}"
    return Finish(frame_count, reason)
