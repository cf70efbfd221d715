"""Stores the pieces that have joined no frame, in runs that nothing processes. No I/O: the caller supplies the time.

Rules:
- Each piece is one image of a *side run*, in which the other ports are masked. Its metadata has its header's values and
  the reason. The images are numbered in the order in which the assemblers reserve their ids.
- The pieces of one format share a side run, across acquisitions. It is finished when none has arrived for
  `silence_timeout` or, while no acquisition is open, for `IDLE_TIMEOUT_FACTOR` times `reorder_timeout`.
- A side run yields to the acquisitions: while the buffer is over half full, its pieces are discarded and counted.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field

from pyroaring import BitMap

from wedgeline.gateway.buffer import ImageBatch, ImageBuffer, ImagePayload
from wedgeline.gateway.run_creation import FALLBACK_OCCUPANCY
from wedgeline.gateway.series import DetectorSeries, Finish, FrameCount
from wedgeline.gateway.settings import GatewaySettings
from wedgeline.gateway.sls.messages import ReserveSideIds, SideFormat

IDLE_TIMEOUT_FACTOR = 2
FINISH = Finish(FrameCount.RECEIVED, "it holds the pieces that have joined no frame of their acquisition")


@dataclass(slots=True)
class _SideRun:
    series: DetectorSeries
    stop_id: int = 0  # The lower ids are reserved.
    activity_time: float = 0.0
    reservations: dict[str, range] = field(default_factory=dict)  # Each assembler has yet to build these images.


class SideRuns:
    """`open_series` starts the series for a first request, or returns None if its calibration is no longer known."""

    def __init__(
        self,
        settings: GatewaySettings,
        buffer: ImageBuffer,
        open_series: Callable[[ReserveSideIds], DetectorSeries | None],
    ) -> None:
        self._settings, self._buffer, self._open_series = settings, buffer, open_series
        self._runs: dict[SideFormat, _SideRun] = {}
        self.piece_count = self.discarded_count = 0  # The first count includes the second.

    def list_series(self) -> list[DetectorSeries]:
        return [run.series for run in self._runs.values()]

    def reserve_ids(self, assembler: str, request: ReserveSideIds, now: float) -> int | None:
        """Return the first of the image ids, or None if the assembler must discard the pieces."""
        self.piece_count += request.count
        has_space = self._buffer.get_occupancy() <= FALLBACK_OCCUPANCY
        if has_space and request.format not in self._runs and (series := self._open_series(request)):
            self._runs[request.format] = _SideRun(series)
        if not has_space or (run := self._runs.get(request.format)) is None:
            self.discarded_count += request.count
            return None
        run.reservations[assembler] = image_ids = range(run.stop_id, run.stop_id + request.count)
        run.stop_id, run.activity_time = image_ids.stop, now
        return image_ids.start

    def add_images(self, assembler: str, side_format: SideFormat, images: list[ImagePayload]) -> None:
        """Add the images of the assembler's reservation, unless a stop has closed their run."""
        if (run := self._runs.get(side_format)) and (image_ids := run.reservations.pop(assembler, None)):
            run.series.received_ids.update(image_ids)
            self._buffer.add_images(run.series.queue, ImageBatch(list(image_ids), images))

    def remove_assembler(self, assembler: str) -> None:
        for run in self._runs.values():
            self._buffer.record_lost_images(run.series.queue, BitMap(run.reservations.pop(assembler, ())))

    def expire_timers(self, now: float, is_idle: bool) -> None:
        timeout = self._settings.silence_timeout
        if is_idle:
            timeout = min(timeout, IDLE_TIMEOUT_FACTOR * self._settings.reorder_timeout)
        for side_format, run in list(self._runs.items()):
            if not run.reservations and now - run.activity_time >= timeout:
                run.series.finish, run.series.is_closed = FINISH, True
                del self._runs[side_format]

    def close_all(self) -> None:
        for assembler in {name for run in self._runs.values() for name in run.reservations}:
            self.remove_assembler(assembler)
        self.expire_timers(math.inf, is_idle=True)
