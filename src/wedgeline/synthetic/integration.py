"""The fake integration behind `--processor synthetic`. It accepts any frames.

Whether a frame is a hit, and what it costs, follow from its checksum; for a synthetic image, which is also decoded,
from its number. The result is therefore a pure function of the frames and the run's metadata; see `compute_result`.
"""

import os
import time
from collections.abc import Iterable, Mapping
from typing import Any

import msgspec
import xxhash

from wedgeline.protocol.limits import validate_range
from wedgeline.protocol.records import Payload, Row, compute_checksum, pack_rows
from wedgeline.synthetic.frames import FrameSettings
from wedgeline.synthetic.settings import RunSettings
from wedgeline.transport.usage import read_cpu_wait_seconds
from wedgeline.worker.wedge import Wedge

SYNTHETIC_PROCESSOR = "synthetic"  # Both the name and the fingerprint.
PARETO_SHAPE = 1.5
MAX_HIT_COST_FACTOR = 100
MAX_FRAME_SECONDS = 3600
BUSY_TIME_COUNTER = "busy_microseconds"  # Computing, waiting for a CPU, or in `sleep_seconds`: not waiting for frames.
READ_TIME_COUNTER = "read_microseconds"  # This is the rest of the processor's time.
SUPERVISOR_TIME_COUNTER = "supervisor_microseconds"  # The parent process has used this CPU time since its start.


class IntegrationSettings(RunSettings, frozen=True, kw_only=True, forbid_unknown_fields=True):
    METADATA_KEY = "synthetic_integration"

    hit_rate: float = 0.1
    frame_seconds: float = 0.0001  # CPU time for each frame.
    hit_seconds: float = 0.0005  # The minimum extra CPU time for a hit. It is Pareto-distributed.
    sleep_seconds: float = 0.0  # Idle time for each frame, so that one host can model more workers than it has cores.
    counts_time: bool = False  # This flag adds the three counters of time.

    def __post_init__(self) -> None:
        validate_range("hit_rate", self.hit_rate, 0, 1)
        for name in ("frame_seconds", "hit_seconds", "sleep_seconds"):
            validate_range(name, getattr(self, name), 0, MAX_FRAME_SECONDS)

    def is_hit(self, checksum: int) -> bool:
        return checksum >> 32 < self.hit_rate * 2**32

    def compute_cpu_seconds(self, checksum: int) -> float:
        if not self.is_hit(checksum):
            return self.frame_seconds
        survival_probability = (checksum % 2**32 + 1) / 2**32
        factor: float = min(survival_probability ** (-1 / PARETO_SHAPE), MAX_HIT_COST_FACTOR)
        return self.frame_seconds + self.hit_seconds * factor


def integrate_wedge(wedge: Wedge) -> bytes:
    settings = IntegrationSettings.from_metadata(wedge.metadata)
    image_settings = _get_image_settings(wedge.metadata)
    rows, hit_frames = [], []
    start_time, start_busy_seconds = time.monotonic(), _get_busy_seconds() if settings.counts_time else 0.0
    has_cost = settings.frame_seconds or settings.hit_seconds
    for frame in wedge.iter_frames():
        rows.append(row := (frame.number, len(frame.payload), compute_checksum(frame.payload)))
        if image_settings:
            frame.to_array()
        if settings.is_hit(digest := _get_digest(row, image_settings)):
            hit_frames.append(frame.number)
        if has_cost:
            _consume_cpu_time(settings.compute_cpu_seconds(digest))
        if settings.sleep_seconds:
            time.sleep(settings.sleep_seconds)
    if settings.counts_time:
        busy_seconds = _get_busy_seconds() - start_busy_seconds + settings.sleep_seconds * len(rows)
        total_seconds = time.monotonic() - start_time
        busy_seconds = min(max(busy_seconds, 0), total_seconds)
        wedge.counters[BUSY_TIME_COUNTER] = round(busy_seconds * 1e6)
        wedge.counters[READ_TIME_COUNTER] = round((total_seconds - busy_seconds) * 1e6)
        wedge.counters[SUPERVISOR_TIME_COUNTER] = round(_read_parent_cpu_seconds() * 1e6)
    wedge.counters["hits"] += len(hit_frames)
    wedge.processed_frames.update(number for number, _, _ in rows)
    wedge.hit_frames.update(hit_frames)
    return encode_result(rows, settings, image_settings)


def compute_result(frames: Iterable[tuple[int, Payload]], metadata: Mapping[str, Any]) -> bytes:
    """Return what `integrate_wedge` returns for these (number, payload) pairs in a run with `metadata`."""
    rows = [(number, len(payload), compute_checksum(payload)) for number, payload in frames]
    return encode_result(rows, IntegrationSettings.from_metadata(metadata), _get_image_settings(metadata))


def encode_result(rows: list[Row], settings: IntegrationSettings, image_settings: FrameSettings | None = None) -> bytes:
    """Return one line of JSON for the (number, size, checksum) rows of a wedge."""
    summary = {
        "first_frame": rows[0][0],
        "frame_count": len(rows),
        "byte_count": sum(size for _, size, _ in rows),
        "hit_count": sum(settings.is_hit(_get_digest(row, image_settings)) for row in rows),
        "digest": xxhash.xxh3_128_hexdigest(pack_rows(rows)),
    }
    return msgspec.json.encode(summary) + b"\n"


def _get_image_settings(metadata: Mapping[str, Any]) -> FrameSettings | None:
    has_images = metadata.get(FrameSettings.METADATA_KEY, {}).get("images")
    return FrameSettings.from_metadata(metadata) if has_images else None


def _get_digest(row: Row, image_settings: FrameSettings | None) -> int:
    return image_settings.hash_frame_number(row[0]) if image_settings else row[2]


def _get_busy_seconds() -> float:
    return time.process_time() + read_cpu_wait_seconds()


def _read_parent_cpu_seconds() -> float:
    with open(f"/proc/{os.getppid()}/stat", "rb", buffering=0) as file:
        user_ticks, system_ticks = file.read(4096).rpartition(b")")[2].split()[11:13]
    return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")


def _consume_cpu_time(seconds: float) -> None:
    if seconds:
        end_time = time.thread_time() + seconds
        while time.thread_time() < end_time:
            sum(range(200))
