"""Finds the run that another gateway has created for the same acquisition of a JUNGFRAU.

`gateway/overlap.py` prevents a second run only while both gateways reach the registry. This check needs neither,
because every run of a gateway is bound here.

Rules:
- Two runs are *duplicates* if two gateways have received them from their first frame on, and they have the same
  endpoints, first `frameNumber` and `rx_jsonpara` values, and times within `MAX_ARRIVAL_DIFFERENCE`.
- The index is only in memory, and covers the latest `MAX_ENTRY_COUNT` runs. A new coordinator loads it from their
  metadata, which names no gateway, so such a run counts as that of another one.
"""

import heapq
from collections import OrderedDict
from collections.abc import Hashable
from datetime import datetime
from typing import NamedTuple

import msgspec

from wedgeline.protocol.duplicates import MAX_ARRIVAL_DIFFERENCE
from wedgeline.registry.model.run import Run
from wedgeline.registry.state import State

MAX_ENTRY_COUNT = 10_000
MAX_DIFFERENCE_SECONDS = MAX_ARRIVAL_DIFFERENCE.total_seconds()


class _Metadata(msgspec.Struct, frozen=True):
    source: str
    endpoints: frozenset[str]
    series_id: int
    acquisition_time: datetime
    user_data: msgspec.Raw = msgspec.Raw()
    # A run with any of the next four has only a part of an acquisition, or is a copy.
    first_received_image_id: int | None = None
    unconverted_part_of: str | None = None
    refused_by: str | None = None
    is_imported: bool = False


class _Entry(NamedTuple):
    run_id: int
    client_id: str | None
    arrival_time: float


class RecentAcquisitions:
    def __init__(self, state: State) -> None:
        self._state = state
        # A key has the identity of an acquisition, and its time in units of `MAX_DIFFERENCE_SECONDS`.
        self._entries: OrderedDict[tuple[Hashable, int], _Entry] = OrderedDict()
        self._is_loaded = False

    def add_run(self, run: Run, client_id: str) -> Run | None:
        """Record that the gateway `client_id` has created `run`, and return the earlier run that it duplicates."""
        runs = self._state.runs
        if not self._is_loaded and run.acquisition_facts.source == "sls":
            self._is_loaded = True
            for run_id in sorted(heapq.nlargest(MAX_ENTRY_COUNT, runs.keys() - {run.run_id})):
                self._add_entry(runs[run_id], None)
        entries = self._add_entry(run, client_id)
        return next(
            (runs[each.run_id] for each in entries if each.client_id != client_id and each.run_id in runs), None
        )

    def _add_entry(self, run: Run, client_id: str | None) -> list[_Entry]:
        """Return the earlier entries with the identity and the time of `run`."""
        if (metadata := _decode_metadata(run)) is None:
            return []
        identity = metadata.endpoints, metadata.series_id, hash(bytes(metadata.user_data))
        arrival_time = metadata.acquisition_time.timestamp()
        index = int(arrival_time // MAX_DIFFERENCE_SECONDS)
        entries = [entry for offset in (-1, 0, 1) if (entry := self._entries.get((identity, index + offset)))]
        self._entries[identity, index] = _Entry(run.run_id, client_id, arrival_time)
        if len(self._entries) > MAX_ENTRY_COUNT:
            self._entries.popitem(last=False)
        return [entry for entry in entries if abs(entry.arrival_time - arrival_time) <= MAX_DIFFERENCE_SECONDS]


def _decode_metadata(run: Run) -> _Metadata | None:
    """Return None unless a gateway has created `run` for an acquisition of a JUNGFRAU, from its first frame on."""
    try:
        metadata = msgspec.json.decode(run.info.metadata_json, type=_Metadata)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None
    is_part = metadata.first_received_image_id is not None or metadata.unconverted_part_of or metadata.refused_by
    is_copy = metadata.is_imported or run.info.source_run_id or run.info.parent_run_id
    return (
        metadata if metadata.source == "sls" and metadata.acquisition_time.tzinfo and not (is_part or is_copy) else None
    )
