"""The ZeroMQ streams of slsReceiver 10.0.1 for a modelled JUNGFRAU.

Each UDP port of the detector has its own socket. An image is a JSON header and the raw pixels, and an acquisition ends
with a header alone. The headers have the real program's fields, order and spacing.

The sockets are XPUB instead of PUB, so that the publisher can wait for its subscribers and count what it drops.
"""

import contextlib
import time
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from wedgeline.errors import ConfigurationError, InvalidRequestError, UnavailableError
from wedgeline.jungfrau.detector import MODULE_SHAPE, PADDING_VALUE
from wedgeline.protocol.limits import MAX_FRAME_COUNT, validate_range
from wedgeline.synthetic.crystals import is_laser_on
from wedgeline.synthetic.images import FIRST_PULSE_ID
from wedgeline.synthetic.jungfrau import BLANK_COUNT, GainStage, JungfrauModel
from wedgeline.synthetic.settings import AcquisitionKind
from wedgeline.synthetic.sockets import bind_socket, zmq

ROWS_PER_PACKET = 4
HIGH_WATER_MARK = 1000  # Messages for each subscriber. This is slsReceiver's default.
BLOCKING_HIGH_WATER_MARK = 16  # It applies without a rate, and bounds the memory of the queued images.
TICKS_PER_SECOND = 10_000_000  # This is the unit of `timestamp` and `expLength`.
EXPOSURE_LENGTH = 100
NOMINAL_RATE = 1000.0  # The timestamps of an acquisition without a rate have this many frames per second.
LASER_EVENT_CODE = 1  # A frame has this event code if the laser is on, and 0 otherwise.
_DARK_STAGES: dict[AcquisitionKind, GainStage] = {"dark-g0": 0, "dark-g1": 1, "dark-g2": 2}
_FORCED_GAIN_FLAGS = {None: 0, 0: 0, 1: 1 << 12, 2: 1 << 13}  # These are bits of `detSpec3`.
_EVENT_CODE_SHIFT = 16
_IMAGE_HEADER = (
    '{"jsonversion":5, "bitmode":16, "fileIndex":0, "detshape":[%d, %d], "shape":[1024, %d], "size":%d, '
    '"acqIndex":%d, "frameIndex":%d, "progress":%g, "fname":"/run", "data":1, "completeImage":%d, "frameNumber":%d, '
    '"expLength":%d, "packetNumber":%d, "detSpec1":%d, "timestamp":%d, "modId":%d, "row":%d, "column":%d, '
    '"detSpec2":0, "detSpec3":%d, "detSpec4":0, "detType":3, "version":2, "flipRows":0, "quad":0, '
    '%s"rx_roi":[0, 1023, 0, %d]}\n'
)
END_HEADER = (
    b'{"jsonversion":5, "bitmode":0, "fileIndex":0, "detshape":[0, 0], "shape":[0, 0], "size":0, "acqIndex":0, '
    b'"frameIndex":0, "progress":0, "fname":"", "data":0, "completeImage":0, "frameNumber":0, "expLength":0, '
    b'"packetNumber":0, "detSpec1":0, "timestamp":0, "modId":0, "row":0, "column":0, "detSpec2":0, "detSpec3":0, '
    b'"detSpec4":0, "detType":0, "version":0, "flipRows":0, "quad":0, "rx_roi":[0, 0, 0, 0]}\n'
)


@dataclass(frozen=True)
class Acquisition:
    """What the detector measures and loses. A port's index is that of its endpoint."""

    frame_count: int
    kind: AcquisitionKind = "beam"
    first_frame_number: int = 1  # A real detector continues to count where its last acquisition ended.
    rate: float | None = None  # Frames per second. With None, the slowest subscriber sets the rate.
    pedestal_period: int = 2  # This is F of `pedestalmode F L`, which takes 2 * F * L frames.
    json_parameters: Mapping[str, str] = field(default_factory=dict)  # These are the values of `rx_jsonpara`.
    # For a port's index and a frame number, the indexes of the packets that are lost.
    lost_packets: Mapping[tuple[int, int], Collection[int]] = field(default_factory=dict)
    packet_loss_rate: float = 0.0  # This fraction of each port's other images loses some consecutive packets.
    omission_rate: float = 0.0  # This fraction of each port's other images loses every packet.

    def __post_init__(self) -> None:
        validate_range("frame_count", self.frame_count, 0, MAX_FRAME_COUNT)
        validate_range("first_frame_number", self.first_frame_number, 1, 2**48)
        validate_range("pedestal_period", self.pedestal_period, 1, 255)
        validate_range("packet_loss_rate", self.packet_loss_rate, 0, 1)
        validate_range("omission_rate", self.omission_rate, 0, 1)
        if self.rate is not None and not self.rate >= 1e-6:
            raise InvalidRequestError(f"rate is {self.rate}, expected a positive number of frames per second")
        if self.kind == "pedestal" and self.frame_count % (2 * self.pedestal_period):
            raise InvalidRequestError(
                f"frame_count is {self.frame_count}, expected a multiple of {2 * self.pedestal_period} in pedestal mode"
            )

    @property
    def frame_numbers(self) -> range:
        return range(self.first_frame_number, self.first_frame_number + self.frame_count)

    def get_dark_stage(self, frame_number: int) -> GainStage | None:
        """Return the gain stage of a dark frame, or None with beam.

        Pedestal mode forces the last frame of each period into G1 in the first half, and into G2 in the second.
        """
        if self.kind != "pedestal":
            return _DARK_STAGES.get(self.kind)
        index = frame_number - self.first_frame_number
        if (index + 1) % self.pedestal_period:
            return 0
        return 1 if 2 * index < self.frame_count else 2

    def get_lost_packets(self, port_index: int, frame_number: int, packet_count: int) -> Collection[int]:
        """Return the indexes of the lost packets, among the `packet_count` of one image of the port."""
        if (packets := self.lost_packets.get((port_index, frame_number))) is not None:
            return packets
        random_bits, fraction_bits = divmod(xxh3_64_intdigest(frame_number.to_bytes(8), ~port_index % 2**64), 2**32)
        if fraction_bits < self.omission_rate * 2**32:
            return range(packet_count)
        if fraction_bits < (self.omission_rate + self.packet_loss_rate) * 2**32:
            extra_count, first_packet = divmod(random_bits, packet_count)
            return range(first_packet, min(first_packet + 1 + extra_count % 8, packet_count))
        return ()


@dataclass
class PublicationReport:
    """An image is what one port sends for one frame."""

    frame_count: int = 0
    hit_count: int = 0
    sent_image_count: int = 0
    incomplete_image_count: int = 0  # This counts the sent images with lost packets.
    omitted_image_count: int = 0
    dropped_image_count: int = 0  # A subscriber was too slow, and a detector cannot wait.
    sent_bytes: int = 0
    elapsed_seconds: float = 0.0
    max_emission_delay_seconds: float = 0.0  # The publisher fell behind its schedule by at most this long.


class SlsPort:
    """Creates the messages of one UDP port. No I/O."""

    def __init__(self, model: JungfrauModel, index: int, interface_count: int = 1) -> None:
        self.index = index
        self._model = model
        self.module_index, interface_index = divmod(index, interface_count)
        self.row_count = MODULE_SHAPE[0] // interface_count
        self.packet_count = self.row_count // ROWS_PER_PACKET
        self.image_size = 2 * self.row_count * MODULE_SHAPE[1]
        self.rows = slice(interface_index * self.row_count, (interface_index + 1) * self.row_count)
        module_row, self._column = model.settings.get_grid_position(self.module_index)
        self._row = module_row * interface_count + interface_index
        self._detector_shape = model.settings.grid_shape[1], model.settings.grid_shape[0] * interface_count
        self._cached_pixels: dict[tuple[int, bool], NDArray[np.uint16]] = {}

    def iter_images(self, acquisition: Acquisition) -> Iterator[tuple[bytes, NDArray[np.uint16], bool] | None]:
        """For each frame, yield the header, the pixels and whether they are complete, or None if it is omitted.

        With its default `rx_discardpolicy`, slsReceiver pads an image that has lost every packet, and sends it with
        zeros for the detector's fields. It omits such images only before its first packet and after its last one.
        """
        parameters = ", ".join(f'"{key}":"{value}"' for key, value in sorted(acquisition.json_parameters.items()))
        parameters = f'"addJsonHeader": {{{parameters} }} , ' if parameters else ""
        first_sent_number, last_sent_number = None, self._find_last_sent_number(acquisition)
        for index, number in enumerate(acquisition.frame_numbers):
            lost_packets = acquisition.get_lost_packets(self.index, number, self.packet_count)
            has_packets = len(lost_packets) < self.packet_count
            if not has_packets and (first_sent_number is None or number > last_sent_number):
                yield None
                continue
            first_sent_number = first_sent_number or number
            stage = acquisition.get_dark_stage(number)
            pixels = self.get_pixels(number, stage)
            if lost_packets:
                pixels = pixels.copy()
                pixels.reshape(self.packet_count, -1)[list(lost_packets)] = PADDING_VALUE
            event_code = LASER_EVENT_CODE if stage is None and is_laser_on(number) else 0
            header = _IMAGE_HEADER % (
                *self._detector_shape,
                self.row_count,
                self.image_size,
                number,
                number - first_sent_number,
                100 * (number - first_sent_number + 1) / acquisition.frame_count,
                not lost_packets,
                number,
                EXPOSURE_LENGTH * has_packets,
                self.packet_count - len(lost_packets),
                (FIRST_PULSE_ID + number) * has_packets,
                round(index * TICKS_PER_SECOND / (acquisition.rate or NOMINAL_RATE)) * has_packets,
                self.module_index * has_packets,
                self._row,
                self._column,
                (_FORCED_GAIN_FLAGS[stage] | event_code << _EVENT_CODE_SHIFT) * has_packets,
                parameters,
                self.row_count - 1,
            )
            yield header.encode(), pixels, not lost_packets

    def _find_last_sent_number(self, acquisition: Acquisition) -> int:
        """Return the number of the last frame of which the port receives a packet, or 0 if there is none."""
        for number in reversed(acquisition.frame_numbers):
            if len(acquisition.get_lost_packets(self.index, number, self.packet_count)) < self.packet_count:
                return number
        return 0

    def get_pixels(self, frame_number: int, dark_stage: GainStage | None = None) -> NDArray[np.uint16]:
        if dark_stage is not None:
            return self._model.compute_dark_image(self.module_index, frame_number, dark_stage)[self.rows]
        variant = frame_number % BLANK_COUNT, self._model.settings.is_hit(frame_number)
        if (pixels := self._cached_pixels.get(variant)) is None:
            pixels = self._model.compute_raw_image(self.module_index, frame_number)[self.rows]
            if self._model.settings.repeats_crystals or not variant[1]:
                self._cached_pixels[variant] = pixels
        return pixels


class SlsPublisher:
    """Binds a socket for each port in `port_indexes` (by default all). Other processes can publish the other ports.

    `endpoints` lists every port of the detector: one for each module, or two. A port number of `*` selects a free one.
    """

    def __init__(
        self,
        model: JungfrauModel,
        endpoints: Sequence[str],
        port_indexes: Sequence[int] | None = None,
        timeout: float = 60.0,
        high_water_mark: int = HIGH_WATER_MARK,
    ) -> None:
        module_count = model.settings.module_count
        if len(endpoints) not in (module_count, 2 * module_count):
            raise ConfigurationError(f"there are {len(endpoints)} endpoints, expected one or two for each module")
        self._model = model
        self._timeout = timeout
        port_indexes = range(len(endpoints)) if port_indexes is None else port_indexes
        self.ports = [SlsPort(model, index, len(endpoints) // module_count) for index in port_indexes]
        self._sockets: list[zmq.Socket[bytes]] = []
        with contextlib.ExitStack() as stack:
            for port in self.ports:
                # Each socket has its own context, as in slsReceiver, and so its own I/O thread.
                socket = stack.enter_context(stack.enter_context(zmq.Context()).socket(zmq.XPUB))
                socket.sndhwm, socket.sndtimeo, socket.linger = high_water_mark, round(timeout * 1000), 0
                socket.xpub_nodrop = socket.xpub_verboser = 1
                bind_socket(socket, endpoints[port.index])
                self._sockets.append(socket)
            self._resources = stack.pop_all()
        self._subscription_counts = [0] * len(self.ports)
        self.endpoints = [socket.getsockopt_string(zmq.LAST_ENDPOINT) for socket in self._sockets]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        """Without an error, wait up to `timeout` for the subscribers to read the queued messages."""
        if error_type is None:
            for socket in self._sockets:
                socket.linger = socket.sndtimeo
        self._resources.close()

    def wait_for_subscribers(self) -> None:
        """Return when every socket has a subscriber. A message that is published without one is lost."""
        deadline = time.monotonic() + self._timeout
        for index, socket in enumerate(self._sockets):
            while socket.poll(0) or not self._subscription_counts[index]:
                if not socket.poll(max(round((deadline - time.monotonic()) * 1000), 0)):
                    raise UnavailableError(
                        f"nothing subscribed to {self.endpoints[index]} for {self._timeout:g} s: start a gateway"
                    )
                self._subscription_counts[index] += 1 if socket.recv()[0] else -1

    def cache_images(self, acquisition: Acquisition) -> None:
        """Compute the repeated images among the first 1,000, so that they do not delay `publish`."""
        if acquisition.kind == "beam":
            is_hit = self._model.settings.is_hit
            for number in {(n % BLANK_COUNT, is_hit(n)): n for n in acquisition.frame_numbers[:1000]}.values():
                for port in self.ports:
                    port.get_pixels(number)

    def publish(
        self,
        acquisition: Acquisition,
        start_time: float | None = None,
        on_progress: Callable[[PublicationReport], None] = lambda report: None,
    ) -> PublicationReport:
        """Wait for the subscribers, then send the acquisition and its end messages.

        With a rate, the first frame is due at `start_time` (on the clock of `time.time`; by default, at once), and a
        message is dropped if its queue is full.
        """
        self.cache_images(acquisition)
        self.wait_for_subscribers()
        report, rate = PublicationReport(), acquisition.rate
        start = time.monotonic() + (0 if start_time is None else start_time - time.time())
        port_images = [port.iter_images(acquisition) for port in self.ports]
        for index, (number, *images) in enumerate(zip(acquisition.frame_numbers, *port_images, strict=True)):
            delay = time.monotonic() - start - (index / rate if rate else 0)
            if delay < 0:
                time.sleep(-delay)
            elif rate:
                report.max_emission_delay_seconds = max(report.max_emission_delay_seconds, delay)
            for socket, image in zip(self._sockets, images, strict=True):
                if image is None:
                    report.omitted_image_count += 1
                elif self._send_message(socket, image[:2], is_blocking=not rate):
                    report.sent_image_count += 1
                    report.incomplete_image_count += not image[2]
                    report.sent_bytes += image[1].nbytes
                else:
                    report.dropped_image_count += 1
            report.frame_count += 1
            report.hit_count += acquisition.kind == "beam" and self._model.settings.is_hit(number)
            report.elapsed_seconds = time.monotonic() - start
            on_progress(report)
        for socket in self._sockets:
            self._send_message(socket, [END_HEADER], is_blocking=not rate)
        return report

    def _send_message(self, socket: "zmq.Socket[bytes]", parts: Sequence[Any], is_blocking: bool) -> bool:
        """Return whether the message was queued."""
        try:
            socket.send_multipart(parts, 0 if is_blocking else zmq.DONTWAIT, copy=False)
        except zmq.Again:
            if is_blocking:
                endpoint = socket.getsockopt_string(zmq.LAST_ENDPOINT)
                raise UnavailableError(f"the subscriber of {endpoint} read nothing for {self._timeout:g} s") from None
            return False
        return True
