"""The hit rate of a run against the frame number.

Rules:
- The profile sums the counts that the registry has for each accepted result. It reads no payload and no frame.
- Each result is fetched once, by its cursor, so a live run costs only its new results.
- A *bin* is a range of whole wedges. Its size doubles whenever the run would need more than `MAX_BIN_COUNT` bins.
- A frame counts only if it was processed. A bin without such a frame has no rate.
- A result that states no hits has none if the run has the counter `hits`. Otherwise its bin has no rate.
- The rules of health/hit_rate.py apply: discarded non-hits count, and frames that were selected as hits have no rate.
"""

import threading
import time

import msgspec
from pyroaring import BitMap

from wedgeline.client.status_lists import fetch_excluded_frames
from wedgeline.protocol import control
from wedgeline.protocol.records import decode_bitmap, find_wedges
from wedgeline.protocol.status import DISCARDED_REASON, RunStatus
from wedgeline.rpc.registry_client import RegistryClient

MAX_BIN_COUNT = 512
UPDATE_SECONDS = 0.5  # An update starts no call after this time, so a long run is drawn while its results are fetched.


class HitProfileView(msgspec.Struct, frozen=True):
    bin_size: int  # Each bin has this many frame numbers.
    frame_extent: int  # The horizontal axis ends at this frame number.
    frame_counts: list[int]  # The list has the number of counted frames for each bin.
    hit_counts: list[int]
    is_loading: bool  # Further results exist that the counts do not include yet.
    has_selected_frames: bool = False  # The frames were selected as hits, so the lists are empty.


def _sum_pairs(counts: list[int]) -> list[int]:
    return [sum(counts[index : index + 2]) for index in range(0, len(counts), 2)]


def _count_hits(result: control.AcceptedResult) -> int | None:
    if "hits" in result.counters:
        return result.counters["hits"]
    return None if result.hit_frames is None else len(decode_bitmap(result.hit_frames))


class HitProfile:
    """Thread-safe."""

    def __init__(self, registry: RegistryClient, run_id: int, wedge_size: int, timeout: float) -> None:
        self._registry, self._run_id, self._wedge_size, self._timeout = registry, run_id, wedge_size, timeout
        self._lock = threading.Lock()  # The lock guards all the further fields.
        self._clear_bins()
        self._discarded_frames = BitMap()
        self._omitted_non_hit_count = 0  # The status had this count when `_discarded_frames` was fetched.

    def _clear_bins(self) -> None:
        self._cursor = 0
        self._bin_size = self._wedge_size
        self._frame_counts: list[int] = []
        self._hit_counts: list[int] = []
        self._counted_numbers = BitMap()  # These are the frame numbers of the wedges that have a result.
        self._unmarked_wedges = BitMap()  # The results of these wedges state no hits.

    def update_view(self, status: RunStatus) -> HitProfileView:
        """Add the results that `status` counts. It lacks the frame count that a later result of a short wedge needs."""
        deadline = time.monotonic() + UPDATE_SECONDS
        frame_extent = status.wedge_count * status.wedge_size if status.frame_count is None else status.frame_count
        if status.has_selected_frames:
            return HitProfileView(self._wedge_size, frame_extent, [], [], is_loading=False, has_selected_frames=True)
        with self._lock:
            if status.is_finished and len(self._frame_counts) > -(-frame_extent // self._bin_size):
                self._clear_bins()  # `finish --stopped-early` has lowered the count, so the bins can be smaller.
            self._extend_bins(frame_extent)
            while self._cursor < status.completed_wedge_count and time.monotonic() < deadline:
                request = control.ListResults(self._run_id, self._cursor)
                page = self._registry.call(request, control.ResultList, self._timeout)
                results = page.results[: status.completed_wedge_count - self._cursor]
                for result in results:
                    self._add_result(result, frame_extent)
                self._cursor += len(results) + page.lost_count
            is_loading, size = self._cursor < status.completed_wedge_count, self._bin_size
            non_hits = self._fetch_discarded_non_hits(status, is_loading)
            frame_counts = [
                count + non_hits.range_cardinality(index * size, (index + 1) * size)
                for index, count in enumerate(self._frame_counts)
            ]
            hit_counts = self._hit_counts.copy()
            if "hits" not in status.counters:
                for index in find_wedges(self._unmarked_wedges, size // self._wedge_size):
                    frame_counts[index] = hit_counts[index] = 0
            return HitProfileView(size, frame_extent, frame_counts, hit_counts, is_loading)

    def _fetch_discarded_non_hits(self, status: RunStatus, is_loading: bool) -> BitMap:
        """Return the discarded frames of the counted wedges, and of the skipped ones that the watermark has passed."""
        if status.omitted_non_hit_count != self._omitted_non_hit_count:
            self._discarded_frames = fetch_excluded_frames(
                self._registry, self._run_id, DISCARDED_REASON, self._timeout
            )
            self._omitted_non_hit_count = status.omitted_non_hit_count
        numbers = self._counted_numbers.copy()
        if not is_loading:
            numbers.add_range(0, status.watermark * self._wedge_size)
        return self._discarded_frames & numbers

    def _extend_bins(self, frame_extent: int) -> None:
        while frame_extent > MAX_BIN_COUNT * self._bin_size:
            self._bin_size *= 2
            self._frame_counts, self._hit_counts = _sum_pairs(self._frame_counts), _sum_pairs(self._hit_counts)
        for counts in (self._frame_counts, self._hit_counts):
            counts += [0] * (-(-frame_extent // self._bin_size) - len(counts))

    def _add_result(self, result: control.AcceptedResult, frame_extent: int) -> None:
        first_frame = result.wedge_index * self._wedge_size
        stop_frame = min(first_frame + self._wedge_size, frame_extent)
        if (hit_count := _count_hits(result)) is None:
            self._unmarked_wedges.add(result.wedge_index)
        self._counted_numbers.add_range(first_frame, stop_frame)
        frame_count = stop_frame - first_frame
        if result.excluded_frames is not None:
            frame_count -= decode_bitmap(result.excluded_frames).range_cardinality(first_frame, stop_frame)
        self._frame_counts[first_frame // self._bin_size] += frame_count
        self._hit_counts[first_frame // self._bin_size] += hit_count or 0
