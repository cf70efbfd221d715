"""Keeps headers with a wrong number or position away from the matcher. No I/O: the caller supplies the time.

One header cannot show whether it is wrong or follows a loss, but the next message of its port can. See
journal/bugs/gateway/outlying-frame-number.md.

Rules:
- An image that is not the successor of its port's previous image is *held*: the matcher does not learn of it yet.
- It is rejected if the port's next image continues the stream as if the held one were absent, or had the expected
  header.
- Unless the next image continues it, it is also rejected if the previous image contradicts it, and no other port has
  reached its number. `find_contradiction` lists the evidence. Such an image is held until its port's next message.
- Any other message of the port releases it.
- The other ports' frames await a port that holds an image, so holding loses nothing. The image is released once another
  port has, for `timeout`, had the same number, been past the image that could contradict it, or ended. Without that it
  is released after `silence_timeout`.
- The first image of an acquisition may have any number, and its run should not wait for the second trigger. So it is
  held for at most `FIRST_IMAGE_TIMEOUT`. If the second image contradicts it, the third decides which is wrong.
"""

from collections.abc import Callable
from dataclasses import dataclass

from wedgeline.gateway.messages import ConnectionEnded
from wedgeline.gateway.sls.messages import PortEnded, PortEvent, RejectSegment, SegmentAdvanced, SegmentStarted

FIRST_IMAGE_TIMEOUT = 0.1


def have_same_source(first: SegmentStarted, second: SegmentStarted) -> bool:
    """Return whether two segments agree in the header fields that are constant on one port within one acquisition."""
    first_fields, second_fields = (
        (each.origin, each.layout, each.port_index, each.file_index) for each in (first, second)
    )
    return first_fields == second_fields


@dataclass(slots=True)
class _Port:
    previous: SegmentStarted | None = None  # This is the latest segment that was released.
    last_frame_number: int = 0  # The segment `previous` has reached this number.
    last_timestamp: int = 0
    is_running: bool = False  # Neither an end message nor a disconnection has followed `previous`.
    held: SegmentStarted | None = None
    second: SegmentStarted | None = None  # This image contradicts `held`, which is the first of its acquisition.
    arrival_time: float = 0.0  # The segment `held` arrived at this time.
    witness_time: float | None = None  # Since this time, another port has been a reason to release `held`.

    @property
    def latest_frame_number(self) -> int:
        return self.held.first_frame_number if self.held else self.last_frame_number

    @property
    def holds_first_image(self) -> bool:
        return not self.is_running and self.held is not None and self.held.first_frame_number == self.held.origin

    def is_successor(self, start: SegmentStarted) -> bool:
        return (
            start.follows(self.last_frame_number)
            and self.previous is not None
            and have_same_source(self.previous, start)
        )

    def contradicts_held(self, held: SegmentStarted, start: SegmentStarted) -> bool:
        """Return whether `start` leaves no position for `held` but that of the image which was expected instead."""
        if not (self.is_running and self.previous):
            is_first_image = have_same_source(held, start) and held.first_frame_number == held.origin
            return start.first_frame_number == start.origin + 1 and not is_first_image
        distance = start.first_frame_number - start.padded_count - self.last_frame_number
        return have_same_source(self.previous, start) and 1 <= distance <= 2

    def find_contradiction(self, held: SegmentStarted) -> str | None:
        """Return how the previous image contradicts `held`, if no end message or disconnection lies between them."""
        if not (self.is_running and (previous := self.previous)) or held.first_frame_number == held.origin:
            return None
        index, previous_index = held.first_frame_number - held.origin, self.last_frame_number - previous.origin
        distance = held.first_frame_number - self.last_frame_number
        if not have_same_source(previous, held):
            is_next = distance == 1 or index == previous_index + 1
            return "it continues the previous one in only some of these fields" if is_next else None
        if distance < 2:
            return None
        if previous_index + 1 < (previous.armed_count or 0) <= index:
            return f"it skips past the armed count of {previous.armed_count}"
        if period_count := self.last_frame_number - previous.first_frame_number:
            period = (self.last_timestamp - previous.timestamp) / period_count
            if abs(held.timestamp - self.last_timestamp - period) < period / 2:
                return f"its timestamp is one frame period after that of frameNumber {self.last_frame_number}"
        return None


class OutlierFilter:
    """Calls `on_event` with each event and its arrival time, or `on_reject` in place of a `SegmentStarted`."""

    def __init__(
        self,
        timeout: float,
        silence_timeout: float,
        on_event: Callable[[str, PortEvent, float], None],
        on_reject: Callable[[str, RejectSegment], None],
    ) -> None:
        self._timeout, self._silence_timeout = timeout, silence_timeout
        self._on_event, self._on_reject = on_event, on_reject
        self._ports: dict[str, _Port] = {}  # The keys are endpoints.

    def list_held_ports(self) -> list[int]:
        """Return the index of each port that holds an image, according to that header and to the previous one."""
        ports = [port for port in self._ports.values() if port.held]
        return [start.port_index for port in ports for start in (port.held, port.previous) if start]

    def is_holding(self, endpoint: str) -> bool:
        return self._ports[endpoint].held is not None

    def add_event(self, endpoint: str, event: PortEvent, now: float) -> None:
        port = self._ports.setdefault(endpoint, _Port())
        if port.second:
            if isinstance(event, SegmentAdvanced):
                self._reject_segment(endpoint, port, _describe_successor(port.second))
            self._release_segment(endpoint, port)
        if port.held and isinstance(event, SegmentStarted) and port.contradicts_held(port.held, event):
            if port.holds_first_image:
                port.second = event
                return
            self._reject_segment(endpoint, port, _describe_successor(event))
        if not isinstance(event, SegmentAdvanced) and (cause := self._find_contradiction(port)):
            self._reject_segment(endpoint, port, cause)
            event = PortEnded(follows_image=False) if isinstance(event, PortEnded) else event
        self._release_segment(endpoint, port)
        if isinstance(event, SegmentStarted):
            port.held, port.arrival_time, port.witness_time = event, now, None
            if port.is_successor(event):
                self._release_segment(endpoint, port)
            return
        if isinstance(event, SegmentAdvanced):
            port.last_frame_number, port.last_timestamp = event.last_frame_number, event.last_timestamp
        else:
            port.is_running = False
        self._on_event(endpoint, event, now)

    def remove_reader(self, endpoint: str, now: float) -> None:
        """The image that the reader held is lost with it."""
        if port := self._ports.get(endpoint):
            port.held = port.second = None
        self.add_event(endpoint, ConnectionEnded(), now)

    def stop_holding(self) -> None:
        """Call when the readers stop, because no further message will decide about their last images."""
        self._silence_timeout = 0.0

    def expire_timers(self, now: float) -> None:
        holding_ports = [(endpoint, port, port.held) for endpoint, port in self._ports.items() if port.held]
        due_endpoints = {endpoint for endpoint, port, held in holding_ports if self._is_due(port, held, now)}
        for endpoint, port, _ in holding_ports:
            if endpoint in due_endpoints or now - port.arrival_time >= self._silence_timeout:
                self._release_segment(endpoint, port)

    def _find_contradiction(self, port: _Port) -> str | None:
        """Return why the header that `port` holds is wrong, if that is known without the port's next image."""
        if (held := port.held) is None or port.previous is None:
            return None
        others = {endpoint: other for endpoint, other in self._ports.items() if other is not port}
        for endpoint, other in others.items() if held.port_index != port.previous.port_index else ():
            start = other.held or other.previous
            if start and (start.origin, start.layout, start.port_index) == (held.origin, held.layout, held.port_index):
                return f"{endpoint} has that position in the same acquisition"
        has_skipped = held.first_frame_number > port.last_frame_number + 1
        if has_skipped and any(other.latest_frame_number >= held.first_frame_number for other in others.values()):
            return None
        return port.find_contradiction(held)

    def _is_due(self, port: _Port, held: SegmentStarted, now: float) -> bool:
        if self._find_contradiction(port):
            return False
        if port.holds_first_image:
            return now - port.arrival_time >= FIRST_IMAGE_TIMEOUT
        deciding_number = port.last_frame_number + 2 if port.is_running else held.origin + 1
        has_witness = any(
            other.latest_frame_number == held.first_frame_number
            or (other.last_frame_number > deciding_number if other.is_running else not other.held)
            for other in self._ports.values()
            if other is not port
        )
        if not has_witness or port.witness_time is None:
            port.witness_time = now if has_witness else None
        return port.witness_time is not None and now - port.witness_time >= self._timeout

    def _reject_segment(self, endpoint: str, port: _Port, cause: str) -> None:
        if held := port.held:
            port.held = None
            error = f"the header with {_describe_fields(held)} does not fit between its neighbors; {cause}"
            self._on_reject(endpoint, RejectSegment(held.index, error))

    def _release_segment(self, endpoint: str, port: _Port) -> None:
        """Release the held segment, if there is one, and hold `second` in its place."""
        if start := port.held:
            port.previous, port.last_frame_number = start, start.first_frame_number
            port.held, port.is_running, port.last_timestamp = None, True, start.timestamp
            self._on_event(endpoint, start, port.arrival_time)
        port.held, port.second, port.witness_time = port.second, None, None


def _describe_fields(start: SegmentStarted) -> str:
    return (
        f"frameNumber {start.first_frame_number}, frameIndex {start.first_frame_number - start.origin}, "
        f"fileIndex {start.file_index} and port {start.port_index} of {start.layout.port_count}"
    )


def _describe_successor(successor: SegmentStarted) -> str:
    return f"the next one has {_describe_fields(successor)}"
