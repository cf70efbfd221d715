"""Runs the real state machines of the readers, the assemblers and the leader on a schedule, with no thread or clock.

Each piece carries its true acquisition and frame number, so that a test can check what was joined. Every link keeps its
order, and delays each message by a random time.
"""

import heapq
import itertools
import math
import random
from collections import defaultdict
from dataclasses import dataclass, field
from types import SimpleNamespace
from typing import NamedTuple

from msgspec.structs import replace
from pyroaring import BitMap

from wedgeline.formats.stream_v2 import SeriesKey
from wedgeline.gateway.buffer import ImageBuffer
from wedgeline.gateway.series import FrameCount, SeriesStart
from wedgeline.gateway.settings import GatewaySettings
from wedgeline.gateway.sls import messages
from wedgeline.gateway.sls.assembly import FrameCollector
from wedgeline.gateway.sls.continuation import EarlierAcquisition, continue_acquisition, read_clocks
from wedgeline.gateway.sls.header import Header, ImageReceived
from wedgeline.gateway.sls.port import PortState
from wedgeline.gateway.sls.tracker import AcquisitionTracker, Description

TIMEOUT = 1.0
SILENCE_TIMEOUT = 8.0
TICK_INTERVAL = 0.05
RESTART_DELAY = 0.7


@dataclass
class TrueAcquisition:
    first_frame_number: int
    frame_count: int
    pause: float = 0.1  # This many seconds precede the acquisition.
    period: float = 0.002
    armed_count: int | None = None
    sample: str = ""
    first_bunch_id: int = 0  # Every bunch id is 0 if this one is.
    # These are pairs of a port and a frame index. slsReceiver never had the first, and has dropped the second.
    omitted: set = field(default_factory=set)
    dropped: set = field(default_factory=set)
    padded: set = field(default_factory=set)  # slsReceiver has had no packet of these, and sends padding.
    missed_triggers: dict = field(default_factory=dict)  # By port: the index of the exposure that it does not take.
    number_offsets: dict = field(default_factory=dict)  # By port: how much higher its counter is.
    start_frame_count: int | None = None  # The detector is started again after this many frames.
    start_offsets: dict = field(default_factory=dict)  # By port and index of the start: the ticks that its clock leads.
    has_timestamps: bool = True
    header_changes: dict = field(default_factory=dict)  # By port and frame index: the fields that are wrong.
    end_counts: dict = field(default_factory=dict)  # By port. The default is 1.
    delays: dict = field(default_factory=dict)  # These ports deliver the acquisition this many seconds late.


class Pixels(NamedTuple):
    port: int
    truth: tuple  # This is the true acquisition index, and the number that the exposure has on a healthy port.


@dataclass
class StoredRun:
    series: object
    first_frame_number: int
    frames: dict = field(default_factory=dict)  # By image id and port: the true acquisition index and frame number.
    unpaused_ids: set = field(default_factory=set)  # These frames reached the writer while the run was not paused.
    shifted_ids: set = field(default_factory=set)  # These frames name a port in `other_exposure_ports`.
    metadata: dict = field(default_factory=dict)  # By image id: the entries that concern the ports and their clocks.

    @property
    def is_paused(self):
        return self.series.pause.get_full_reason() is not None

    @property
    def mixed_ids(self):
        return {image_id for image_id, pieces in self.frames.items() if len(set(pieces.values())) > 1}

    @property
    def acquisition_indexes(self):
        return {index for pieces in self.frames.values() for index, _ in pieces.values()}

    def describe_for_successor(self):
        """Return what the lookup of the next gateway finds, or None if the frame count is declared."""
        if self.series.finish and self.series.finish.frame_count is not FrameCount.UNDECLARED:
            return None
        clocks = read_clocks(BitMap(self.frames), self.series.armed_count, self.metadata.get)
        reason = self.series.pause.get_full_reason()
        return EarlierAcquisition(self.first_frame_number, self.series.extent, reason, clocks)


class Simulation:
    def __init__(self, port_count, assembler_count=2, seed=0, max_lag=0.0, assembler_piece_limit=1 << 30):
        self._assembler_piece_limit = assembler_piece_limit
        self._random, self._max_lag, self._port_count = random.Random(seed), max_lag, port_count
        self.now, self._queue, self._order = 0.0, [], itertools.count()
        self._link_times = defaultdict(float)
        self.lags = [self._random.uniform(0, max_lag) for _ in range(port_count)]
        settings = GatewaySettings(endpoints=["tcp://a:1"], processor="p", silence_timeout=SILENCE_TIMEOUT)
        self._buffer = ImageBuffer(1 << 40, lambda _: False)
        self.tracker = AcquisitionTracker(
            settings,
            self._buffer,
            self._describe,
            self._describe_side_run,
            self._announce_run,
            self._send_routes,
            self._assign_segment,
            self._reject_segment,
            self._reject_header,
        )
        self.side_pieces = []  # Each is a delivery that a side run has.
        self.runs, self.delivered = [], set()  # Each delivery is a port, an acquisition index and a frame number.
        self.announced_runs = []  # `runs` has the order in which the matcher has opened them.
        self.clocks = [(0, 1.0)] * port_count  # Each port's timestamps have this offset, and this factor.
        self.pause = 0.0, 0.0  # The last port delivers nothing between these times, and then its backlog.
        self.stall = 0.0, 0.0  # The link from the first reader to the first assembler stalls between these times.
        self.subscription = 0.0, math.inf  # The readers get the messages that would reach them between these times.
        self.earlier_acquisition, self.is_lookup_complete = None, True
        self.skipped_numbers = {}  # By the first frame number of each acquisition.
        self.rejections = []  # Each is a port and the error.
        self.assembler_names = {}  # By image id.
        self._readers, self._routes, self._collectors, self._latest_headers = {}, {}, {}, {}
        for port in range(port_count):
            self._start_reader(port)
        for _ in range(assembler_count):
            self._start_assembler()
        self.end_time = 0.0

    def schedule(self, time, function, *arguments):
        heapq.heappush(self._queue, (time, next(self._order), function, arguments))

    def add_acquisitions(self, acquisitions):
        for index, acquisition in enumerate(acquisitions):
            self.end_time += acquisition.pause
            for port in range(self._port_count):
                self._publish(port, index, acquisition)
            self.end_time += acquisition.frame_count * acquisition.period

    def run(self, duration=SILENCE_TIMEOUT + 4 * TIMEOUT):
        """Run until `duration` after the last message, or until everything is closed."""
        while self.now < self.end_time + duration:
            self._advance_time()
            is_idle = not (self.tracker.open_acquisitions or self.tracker.matcher.pending or self._queue)
            is_idle = is_idle and not self.tracker.side_runs.list_series()
            is_idle = is_idle and not self.tracker.outlier_filter.list_held_ports()
            if is_idle and self.now > self.end_time:
                break
        return self.runs

    def stop_gateway(self, has_successor):
        """Run until the end of `subscription`, and stop as after SIGTERM."""
        self._run_while(lambda: self.now < self.subscription[1])
        self.tracker.has_successor = has_successor
        self.tracker.outlier_filter.stop_holding()
        self._run_while(lambda: self._queue or any(reader.has_images for reader in self._readers.values()))
        self._tick()
        self._run_while(lambda: self._queue)
        for port in range(self._port_count):
            del self._readers[port]
            self.tracker.remove_reader(str(port), self.now)
        self._run_while(self.tracker.has_unassembled_frames)
        self.tracker.close_all()

    def kill_reader(self, port):
        if self._readers.pop(port, None):
            self._send(("reader", port), self.tracker.remove_reader, str(port), has_time=True)
            self.schedule(self.now + RESTART_DELAY, self._start_reader, port)

    def kill_assembler(self, index=None):
        if self._collectors:
            names = list(self._collectors)
            del self._collectors[self._random.choice(names) if index is None else names[index]]
            self._update_assemblers()
            self.schedule(self.now + RESTART_DELAY, self._start_assembler)

    def lose_assembler_host(self, link_timeout):
        """The first assembler becomes silent. The leader's link to it ends after `link_timeout` seconds."""
        del self._collectors[name := next(iter(self._collectors))]
        availabilities = {name: False} | dict.fromkeys(self._collectors, True)
        self.schedule(self.now + TIMEOUT, self.tracker.set_assemblers, availabilities)
        self.schedule(self.now + link_timeout, self._update_assemblers)

    def pause_assembler(self, duration):
        """The first assembler is silent for `duration` seconds, and then continues with the pieces that it holds."""
        name, collector = next(iter(self._collectors.items()))
        self.schedule(self.now + duration, self._collectors.__setitem__, name, collector)
        self.lose_assembler_host(link_timeout=duration)

    def set_availability(self, index, is_available):
        """Report an assembler to the leader as silent, or as available again. It keeps working."""
        availabilities = dict.fromkeys(self._collectors, True)
        self.tracker.set_assemblers(availabilities | {list(availabilities)[index]: is_available})

    def insert_end(self, port):
        self._receive_message(port, None, None)

    def insert_image(self, port, changes):
        """Deliver the latest image of `port` again, with `changes` to its header."""
        header = replace(self._latest_headers[port], **changes)
        self._receive_message(port, ("inserted", header.frame_number), header)

    def _advance_time(self):
        tick_time = self.now + TICK_INTERVAL
        while self._queue and self._queue[0][0] <= tick_time:
            self.now, _, function, arguments = heapq.heappop(self._queue)
            function(*arguments)
        self.now = tick_time
        self._tick()

    def _run_while(self, condition):
        deadline = max(self.now, self.end_time) + 2 * SILENCE_TIMEOUT
        while condition():
            assert self.now < deadline
            self._advance_time()

    def _send(self, link, function, *arguments, has_time=False):
        self._link_times[link] = time = max(self._link_times[link], self.now + self._random.uniform(0, 0.004))
        if link == (0, next(iter(self._collectors), None)) and self.stall[0] <= time < self.stall[1]:
            self._link_times[link] = time = self.stall[1]
        self.schedule(time, function, *arguments, *([time] if has_time else []))

    def _publish(self, port, index, acquisition):
        origin, link = None, ("port", port)

        def schedule_message(frame_index, header, index=index):
            time = self.end_time + frame_index * acquisition.period + self.lags[port] + acquisition.delays.get(port, 0)
            self._link_times[link] = time = max(
                self._link_times[link], time + self._random.uniform(0, self._max_lag) / 4
            )
            if port == self._port_count - 1 and self.pause[0] <= time < self.pause[1]:
                time = self.pause[1]
            if self.subscription[0] <= time < self.subscription[1]:
                truth = index, acquisition.first_frame_number + frame_index
                self.schedule(time, self._receive_message, port, truth, header)

        missed_index = acquisition.missed_triggers.get(port, acquisition.frame_count)
        for frame_index in range(acquisition.frame_count):
            is_padding = (port, frame_index) in acquisition.padded
            if (port, frame_index) in acquisition.omitted or frame_index == missed_index or (is_padding and not origin):
                continue
            number = acquisition.first_frame_number + frame_index + acquisition.number_offsets.get(port, 0)
            number -= frame_index > missed_index
            start_index, period_count = divmod(frame_index, acquisition.start_frame_count or acquisition.frame_count)
            offset, factor = self.clocks[port]
            offset += acquisition.start_offsets.get((port, start_index), 0)
            origin = number if origin is None else origin
            armed_count = acquisition.armed_count
            header = Header(
                data=1,
                det_type=3,
                bitmode=16,
                detshape=(1, self._port_count),
                shape=(1024, 512),
                size=1,
                row=port,
                column=0,
                frame_number=number,
                frame_index=number - origin,
                packet_number=128,
                timestamp=(round(period_count * acquisition.period * 1e7 * factor) + offset)
                * acquisition.has_timestamps,
                bunch_id=acquisition.first_bunch_id and acquisition.first_bunch_id + frame_index,
                add_json_header={"sample": acquisition.sample},
                progress=100 * (number - origin + 1) / armed_count if armed_count else 0,
            )
            if is_padding:
                header = replace(header, packet_number=0, timestamp=0, bunch_id=0)
            if (port, frame_index) not in acquisition.dropped:
                changes = acquisition.header_changes.get((port, frame_index), {})
                schedule_message(frame_index, replace(header, **changes), "changed" if changes else index)
        for _ in range(acquisition.end_counts.get(port, 1)):
            schedule_message(acquisition.frame_count, None)

    def _start_reader(self, port):
        def handle_event(event, now):
            self.tracker.outlier_filter.add_event(str(port), event, now)

        self._readers[port] = PortState(lambda event: self._send(("reader", port), handle_event, event, has_time=True))
        self._routes[port] = self.tracker.list_routes()

    def _start_assembler(self):
        collector = FrameCollector(TIMEOUT, self._assembler_piece_limit, self.tracker.describe_clocks())
        self._collectors[f"assembler-{next(self._order)}"] = collector
        self._update_assemblers()

    def _update_assemblers(self):
        self.tracker.set_assemblers(dict.fromkeys(self._collectors, True))

    def _receive_message(self, port, truth, header):
        if (reader := self._readers.get(port)) and header:
            self._latest_headers[port] = header
            if not header.is_padding:
                self.delivered.add((port, *truth))
            reader.add_image(ImageReceived(header, Pixels(port, truth)))
            self._send_pieces(port, reader)
        elif reader:
            reader.add_end()

    def _send_pieces(self, port, reader):
        while image := reader.take_image():
            self.schedule(self.now + self._random.uniform(0, 0.01), self._route_piece, port, reader, image)

    def _route_piece(self, port, reader, image):
        if self._readers.get(port) is not reader:
            return
        header, position = image.header, (image.acquisition, image.header.port_index, image.image_id)
        piece = image.complete_piece(messages.Piece(*position, 1, 0, 0, header.bunch_id, header.timestamp, 0))
        piece, route = messages.select_route(self._routes[port], piece)
        if (name := messages.select_assembler(route, image.image_id)) not in self._collectors:
            self.schedule(self.now + TICK_INTERVAL, self._route_piece, port, reader, image)
            return
        self._send((port, name), self._collectors[name].add_piece, piece, image.pixels, has_time=True)
        reader.release_image(image.segment, image.image_id)

    def _describe(self, acquisition):
        armed_count = next(filter(None, (each.start.armed_count for each in acquisition.members.values())), None)
        position = acquisition.number, acquisition.first_frame_number, acquisition.layout
        self.skipped_numbers[acquisition.first_frame_number] = acquisition.skipped_numbers
        clocks, starts = None, [member.start for member in acquisition.members.values()]
        if not acquisition.number and all(each.first_frame_number > acquisition.first_frame_number for each in starts):
            earlier = self.earlier_acquisition
            earlier = earlier if earlier and earlier.is_continued_by(acquisition) else None
            clocks = continue_acquisition(acquisition, {}, earlier, self.is_lookup_complete)
        info = messages.AcquisitionInfo(*position, armed_count=armed_count, earlier_clocks=clocks)
        return Description(info, SeriesKey(None, acquisition.first_frame_number), None, armed_count)

    def _describe_side_run(self, request, _):
        return SeriesStart(SimpleNamespace(series=SeriesKey("side", request.first_frame_number)), b"", "side")

    def _announce_run(self, series):
        self.announced_runs += [run for run in self.runs if run.series is series]

    def _send_routes(self):
        for tracked in list(self.tracker.open_acquisitions.values()):
            if tracked.info.number == len(self.runs):
                self.runs.append(StoredRun(tracked.series, tracked.info.first_frame_number))
        for port in self._readers:
            self._send(("leader", port), self._routes.__setitem__, port, self.tracker.list_routes())

    def _assign_segment(self, endpoint, _, assignment):
        self._send_decision(int(endpoint), PortState.assign_segment, assignment)

    def _reject_segment(self, endpoint, rejection):
        self._send_decision(int(endpoint), PortState.reject_segment, rejection)

    def _reject_header(self, endpoint, rejection):
        self.rejections.append((int(endpoint), rejection.reason))
        self._reject_segment(endpoint, rejection)

    def _send_decision(self, port, handle_message, message):
        def apply_decision(reader):
            handle_message(reader, message)
            self._send_pieces(port, reader)

        if port in self._readers:
            self._send(("leader", port), apply_decision, self._readers[port])

    def _store_side_pieces(self, name, side_pieces):
        for piece, pixels in side_pieces:
            request = messages.ReserveSideIds(messages.SideFormat(piece.acquisition.layout), 1, 0, piece.side_reason)
            assert self.tracker.side_runs.reserve_ids(name, request, self.now) is not None
            self.tracker.side_runs.add_images(name, request.format, [b"image"])
            self.side_pieces.append((pixels.port, *pixels.truth))

    def _tick(self):
        for port, reader in self._readers.items():
            reader.report_progress()
            for watermark, name in itertools.product(reader.collect_watermarks(), self._collectors):
                self._send((port, name), self._collectors[name].add_watermark, watermark, has_time=True)
        self.tracker.expire_timers(self.now)
        if self.tracker.has_successor and not self._readers:
            self.tracker.hand_over_acquisitions()
        for name, collector in self._collectors.items():
            collector.set_acquisitions(self.tracker.describe_acquisitions(self.now), self.now)
            floors = collector.expire_frames(self.now)
            frames, side_pieces = collector.take_output()
            self.tracker.record_clocks(name, collector.describe_clocks(frames))
            for frame in frames:
                self.assembler_names[frame.image_id] = name
                run = self.runs[frame.acquisition.number]
                is_new = frame.image_id not in run.series.received_ids
                if frame.report:
                    self.tracker.record_report(frame.acquisition.number, frame.report)
                self.tracker.add_frames(frame.acquisition.number, [(frame.image_id, b"image", 0)])
                if is_new and frame.image_id in run.series.received_ids:
                    assert all(index == pixels.port for index, (_, pixels) in frame.pieces.items())
                    run.frames[frame.image_id] = {port: pixels.truth for port, (_, pixels) in frame.pieces.items()}
                    metadata = {"timestamp": frame.pieces[min(frame.pieces)][0].timestamp, **frame.exposure_metadata}
                    if absent_ports := sorted(set(range(self._port_count)) - frame.pieces.keys()):
                        metadata["incomplete_ports"] = absent_ports
                    run.metadata[frame.image_id] = metadata
                    if "other_exposure_ports" in metadata:
                        run.shifted_ids.add(frame.image_id)
                    if not run.is_paused:
                        run.unpaused_ids.add(frame.image_id)
            self.tracker.set_floors(name, floors)
            self._store_side_pieces(name, side_pieces)
