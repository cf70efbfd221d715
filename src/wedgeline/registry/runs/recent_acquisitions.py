"""Pauses one of two runs in which two gateways store the same frames of a JUNGFRAU.

`gateway/overlap.py` prevents a second run only while both gateways reach the registry. This check needs neither,
because every run of a gateway is bound here. It compares no clocks.

Rules:
- A new run is of the same acquisition as an earlier one of another gateway if they have the same endpoints, first
  `frameNumber` and `rx_jsonpara` values, unless their first pieces differ, or its gateway has found that run to be over
  before it subscribed. Of several such runs, the latest counts.
- If the two begin at the same frame, or the one that begins earlier has reached the other's first frame, the new run is
  created paused. Otherwise the one that begins earlier records that frame, and `pauses.py` pauses it before it gets
  there. So a restart, after which the two have no frame in common, pauses neither.
- A run that lacks its first frames is the rest of only one run that has them.
- The index is only in memory, and covers the latest `MAX_ENTRY_COUNT` runs, of which at most `MAX_REPEAT_COUNT` have
  equal headers. A new coordinator loads it from their metadata.
"""

import heapq
import itertools
from collections import deque
from collections.abc import Hashable
from dataclasses import dataclass

import msgspec

from wedgeline.protocol.duplicates import DUPLICATE_REASON, compare_first_pieces
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.registry.model.run import Run
from wedgeline.registry.state import State

MAX_ENTRY_COUNT = 10_000
MAX_REPEAT_COUNT = 256


class _Metadata(msgspec.Struct, frozen=True):
    source: str
    endpoints: frozenset[str]
    series_id: int
    user_data: msgspec.Raw = msgspec.Raw()
    first_received_image_id: int = 0
    # Version 0.4.3 or earlier has stored none of the next three.
    gateway_id: str | None = None
    earlier_run_id: int = 0  # No run of these endpoints up to this id has a frame of this one.
    first_piece_checksums: tuple[str | None, ...] = ()
    # A run with any of the next three has only some pieces of an acquisition, or is a copy.
    unconverted_part_of: str | None = None
    refused_by: str | None = None
    is_imported: bool = False


@dataclass(slots=True)
class _Entry:
    run_id: int
    gateway_id: str | None
    first_frame: int
    first_checksums: tuple[str | None, ...]
    has_first_part: bool = False  # Another run has been found to have the frames before `first_frame`.

    def may_share_acquisition(self, new: "_Entry") -> bool:
        return (
            self.gateway_id != new.gateway_id
            and compare_first_pieces(self.first_checksums, new.first_checksums) is not False
            and not (self.has_first_part and not new.first_frame)
        )


class RecentAcquisitions:
    def __init__(self, state: State) -> None:
        self._state = state
        self._entries: dict[Hashable, deque[_Entry]] = {}  # The keys are what the headers say about an acquisition.
        self._keys: deque[Hashable] = deque()  # This has the key of each entry. The oldest is first.
        self._is_loaded = False

    def add_run(self, run: Run) -> str | None:
        """Record that a gateway has created `run`. Return the reason for its pause if it is a duplicate."""
        runs = self._state.runs
        if (metadata := _decode_metadata(run)) is None:
            return None
        if not self._is_loaded:
            self._is_loaded = True
            for run_id in sorted(heapq.nlargest(MAX_ENTRY_COUNT, runs.keys() - {run.run_id})):
                if other_metadata := _decode_metadata(runs[run_id]):
                    self._add_entry(run_id, other_metadata)
        new = next(entries := reversed(self._add_entry(run.run_id, metadata)))
        # A higher id than the run's own can be from before a reset of the registry.
        earlier_run_id = metadata.earlier_run_id if metadata.earlier_run_id < run.run_id else 0
        for entry in itertools.islice(entries, MAX_REPEAT_COUNT):
            if entry.run_id > earlier_run_id and entry.run_id in runs and entry.may_share_acquisition(new):
                return DUPLICATE_REASON.format(runs[entry.run_id].info.name) if self._link_runs(entry, new) else None
        return None

    def _link_runs(self, *entries: _Entry) -> bool:
        """Return whether the two runs of one acquisition overlap. Otherwise record the frame at which they would."""
        first, second = sorted(entries, key=lambda entry: entry.first_frame)
        second.has_first_part, frame_set = bool(second.first_frame), self._state.runs[first.run_id].frame_set
        if second.first_frame <= (frame_set.saved.max() if frame_set.saved else first.first_frame):
            return True
        frame_set.record.continuation = second.run_id, second.first_frame
        self._state.batches.put_record(frame_set.record)
        return False

    def _add_entry(self, run_id: int, metadata: _Metadata) -> deque[_Entry]:
        """Return the entries with the headers of `metadata`. The new one is last."""
        key = metadata.endpoints, metadata.series_id, hash(bytes(metadata.user_data))
        entry = _Entry(run_id, metadata.gateway_id, metadata.first_received_image_id, metadata.first_piece_checksums)
        (entries := self._entries.setdefault(key, deque())).append(entry)
        self._keys.append(key)
        if len(self._keys) > MAX_ENTRY_COUNT:
            self._entries[oldest_key := self._keys.popleft()].popleft()
            if not self._entries[oldest_key]:
                del self._entries[oldest_key]
        return entries


def _decode_metadata(run: Run) -> _Metadata | None:
    """Return None unless a gateway has created `run` for an acquisition of a JUNGFRAU."""
    if run.acquisition_facts.source != "sls" or run.info.source_run_id or run.info.parent_run_id:
        return None
    try:
        metadata = msgspec.json.decode(run.info.metadata_json, type=_Metadata)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None
    is_valid = 0 <= metadata.first_received_image_id < MAX_FRAME_COUNT
    return (
        metadata
        if is_valid and not (metadata.unconverted_part_of or metadata.refused_by or metadata.is_imported)
        else None
    )
