"""Pauses one of two runs in which two gateways store the same frames of a JUNGFRAU.

`gateway/overlap.py` prevents a second run only while both gateways reach the registry. This check needs neither,
because every run of a gateway is bound here. It compares no clocks.

Rules:
- A new run may be of the same acquisition as each earlier one of another gateway with the same endpoints and first
  `frameNumber`, unless its gateway has found that run to be over before it subscribed. If both have their first frames,
  other first pieces or `rx_jsonpara` values tell them apart. Those values can change within an acquisition.
- If two such runs begin at the same frame, or the one that begins earlier has reached the other's first frame, the new
  run is created paused. Otherwise the one that begins earlier records that frame, and `pauses.py` pauses it before it
  gets there. So a restart, after which the two have no frame in common, pauses neither.
- Once a run that lacks its first frames has been compared with one that has them, it is the rest of no later run.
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
MAX_CONTINUED_RUN_COUNT = 8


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
    parameters_hash: int
    first_checksums: tuple[str | None, ...]
    earlier_run_id: int
    has_first_part: bool = False  # Another run has been found to have the frames before `first_frame`.

    def may_share_acquisition(self, new: "_Entry") -> bool:
        if self.gateway_id == new.gateway_id or self.run_id <= new.earlier_run_id:
            return False
        if self.first_frame or new.first_frame:
            return bool(new.first_frame) or not self.has_first_part
        has_other_piece = compare_first_pieces(self.first_checksums, new.first_checksums) is False
        return self.parameters_hash == new.parameters_hash and not has_other_piece


class RecentAcquisitions:
    def __init__(self, state: State) -> None:
        self._state = state
        # Each entry has two keys: its endpoints and first `frameNumber`, without and with its `parameters_hash`.
        self._entries: dict[Hashable, deque[_Entry]] = {}
        self._keys: deque[Hashable] = deque()  # The keys of the oldest entry are first.
        self._is_loaded = False

    def add_run(self, run: Run) -> str | None:
        """Record that a gateway has created `run`. Return the reason for its pause if it is a duplicate."""
        runs = self._state.runs
        if (metadata := _decode_metadata(run)) is None:
            return None
        if not self._is_loaded:
            self._load_entries(runs.keys() - {run.run_id})
        new, keys = self._add_entry(run.run_id, metadata)
        entries = {
            entry.run_id: entry
            for key in keys
            for entry in itertools.islice(reversed(self._entries[key]), 1, MAX_REPEAT_COUNT + 1)
            if entry.run_id in runs and entry.may_share_acquisition(new)
        }
        pairs = {run_id: sorted((each, new), key=lambda entry: entry.first_frame) for run_id, each in entries.items()}
        for first, second in pairs.values():
            second.has_first_part |= not first.first_frame
        if overlapping_ids := [run_id for run_id, pair in pairs.items() if self._have_common_frame(*pair)]:
            return DUPLICATE_REASON.format(runs[min(overlapping_ids)].info.name)
        # The limit keeps the writes within the transaction that binds the run.
        for run_id in heapq.nlargest(MAX_CONTINUED_RUN_COUNT, pairs):
            self._record_continuation(*pairs[run_id])
        return None

    def _load_entries(self, run_ids: set[int]) -> None:
        """Repeat only the comparisons that set `has_first_part`, because the pauses and continuations are stored."""
        self._is_loaded = True
        for run_id in sorted(heapq.nlargest(MAX_ENTRY_COUNT, run_ids)):
            if metadata := _decode_metadata(self._state.runs[run_id]):
                self._add_entry(run_id, metadata)
        for entries in map(list, self._entries.values()):
            for index, rest in enumerate(entries):
                if rest.first_frame and not rest.has_first_part:
                    earlier = entries[max(index - MAX_REPEAT_COUNT, 0) : index]
                    later = entries[index + 1 : index + 1 + MAX_REPEAT_COUNT]
                    rest.has_first_part = any(
                        not other.first_frame and other.may_share_acquisition(rest) for other in earlier
                    ) or any(not other.first_frame and rest.may_share_acquisition(other) for other in later)

    def _have_common_frame(self, first: _Entry, second: _Entry) -> bool:
        saved = self._state.runs[first.run_id].frame_set.saved
        return second.first_frame <= (saved.max() if saved else first.first_frame)

    def _record_continuation(self, first: _Entry, second: _Entry) -> None:
        """A run keeps the continuation that it would reach first."""
        record = self._state.runs[first.run_id].frame_set.record
        run_id, first_frame = record.continuation or (0, 0)
        is_reachable = record.frame_count is None or second.first_frame < record.frame_count
        if is_reachable and (run_id not in self._state.runs or second.first_frame < first_frame):
            record.continuation = second.run_id, second.first_frame
            self._state.batches.put_record(record)

    def _add_entry(self, run_id: int, metadata: _Metadata) -> tuple[_Entry, list[Hashable]]:
        """Return the new entry and its keys."""
        parameters_hash, checksums = hash(bytes(metadata.user_data)), metadata.first_piece_checksums
        # A higher id than the run's own can be from before a reset of the registry.
        earlier_run_id = metadata.earlier_run_id if metadata.earlier_run_id < run_id else 0
        first_frame = metadata.first_received_image_id
        entry = _Entry(run_id, metadata.gateway_id, first_frame, parameters_hash, checksums, earlier_run_id)
        keys: list[Hashable] = [(metadata.endpoints, metadata.series_id, each) for each in (None, parameters_hash)]
        for key in keys:
            self._entries.setdefault(key, deque()).append(entry)
            self._keys.append(key)
            if len(self._keys) > len(keys) * MAX_ENTRY_COUNT:
                self._entries[oldest_key := self._keys.popleft()].popleft()
                if not self._entries[oldest_key]:
                    del self._entries[oldest_key]
        return entry, keys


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
