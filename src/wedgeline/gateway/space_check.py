"""Warns once if the armed images of a series will not fit on the receivers. No image waits for the check."""

import logging
import threading
from collections.abc import Callable
from concurrent.futures import Future

from wedgeline.gateway.series import DetectorSeries
from wedgeline.health.indicators import has_unconfirmed_receiver
from wedgeline.protocol import control
from wedgeline.protocol.limits import MAX_FRAME_SIZE
from wedgeline.rpc.registry_client import RegistryClient
from wedgeline.units import format_size

logger = logging.getLogger(__name__)

ASSUMED_BYTES_PER_PIXEL = 0.25  # This estimate of the compressed size is used until the first image arrives.


class SpaceCheck:
    """Thread-safe. `count_saved_images` and `get_log_fields` must not block."""

    def __init__(
        self,
        series: DetectorSeries,
        count_saved_images: Callable[[], int],
        get_log_fields: Callable[[], dict[str, object]],
    ) -> None:
        self._series, self._count_saved_images, self._get_log_fields = series, count_saved_images, get_log_fields
        self._lock = threading.Lock()
        self.is_too_large = False
        self._estimated_size = 0.0
        self._first_size: int | None = None
        # The receivers had `_free_bytes` when `_unsaved_count` of the armed images were not saved yet.
        self._free_bytes = self._unsaved_count = 0

    def request_free_space(self, registry: RegistryClient) -> None:
        start = self._series.start and self._series.start.message
        if start and start.number_of_images and not self.is_too_large:
            pixel_count = (start.image_size_x or 0) * (start.image_size_y or 0) * max(len(start.channels), 1)
            self._estimated_size = min(pixel_count * ASSUMED_BYTES_PER_PIXEL, MAX_FRAME_SIZE)
            registry.start_call(control.GetClusterStatus()).add_done_callback(self._apply_status)

    def record_image_size(self, size: int) -> None:
        if self._first_size is None:
            with self._lock:
                self._first_size = size
                self._compare_sizes()

    def _apply_status(self, call: "Future[control.Reply]") -> None:
        reply = call.result()
        # The free space omits each receiver that has not reported since the coordinator started.
        if isinstance(reply, control.ClusterStatusReply) and not has_unconfirmed_receiver(reply.status):
            with self._lock:
                self._free_bytes = reply.status.free_frame_bytes
                self._unsaved_count = (self._series.armed_count or 0) - self._count_saved_images()
                self._compare_sizes()

    def _compare_sizes(self) -> None:
        basis = "an estimate from the pixel count" if self._first_size is None else "the size of the first image"
        free_bytes, needed_bytes = (
            self._free_bytes,
            round((self._first_size or self._estimated_size) * self._unsaved_count),
        )
        if needed_bytes > free_bytes and not self.is_too_large:
            self.is_too_large = True
            logger.warning(
                f"the run will not fit: it needs {format_size(needed_bytes)} by {basis}, and "
                f"{format_size(free_bytes)} is free; delete exported runs or add a receiver",
                extra={"event": "run_too_large", "needed_bytes": needed_bytes, "free_bytes": free_bytes}
                | self._get_log_fields(),
            )
