"""Keeps a JUNGFRAU's acquisition from being processed twice while a gateway and its predecessor both run.

Every subscriber gets every image, and no header names an acquisition. So the two gateways would each create a run.

Rules:
- A gateway's *predecessors* are those with the same endpoints that were connected to the registry when it started. They
  create their runs as if they were alone.
- While one of them is connected, a new acquisition waits in the buffer for their run with its first `frameNumber`, its
  `rx_jsonpara` values and no other first piece. It waits for at most `PREDECESSOR_TIMEOUT`, and until the buffer is
  half full.
- It resumes that run if their descriptions are equal, the numbers do not repeat, and both have the same first piece
  or this gateway has started during the acquisition. Only the frames that the run lacks are then saved.
- Otherwise nothing proves that the run has the frames, or it has another format or other settings. The acquisition then
  gets its own run, as it does if a predecessor is too slow or has no connection to the registry.
  `registry/runs/recent_acquisitions.py` pauses one of the two runs if they get the same frames.
"""

import json
import threading
from collections.abc import Callable, Mapping
from datetime import datetime, timedelta
from typing import Any

from wedgeline.client.client import Client
from wedgeline.client.run import Run
from wedgeline.formats.continuation import IMPORTED_KEY
from wedgeline.gateway.series import FIRST_RECEIVED_ID_KEY, UNCONVERTED_PART_KEY, SeriesStart
from wedgeline.gateway.settings import NO_TIMEOUT, GatewaySettings
from wedgeline.gateway.user_data import describe_user_data
from wedgeline.protocol import control
from wedgeline.protocol.duplicates import FIRST_CHECKSUMS_KEY, compare_first_pieces
from wedgeline.rpc.registry_waits import record_registry_wait

PREDECESSOR_TIMEOUT = timedelta(seconds=10)  # It counts from the first image of the acquisition.
POLL_INTERVAL = 0.1


def is_same_acquisition(run: Run, start: SeriesStart) -> bool:
    """Return whether `start` may resume `run`, which `PredecessorRuns.wait_for_run` has returned for it."""
    entries = run.metadata, start.metadata
    return (
        run.metadata.get("start_fingerprint") == start.fingerprint
        and not any(each.get("may_repeat_frame_numbers", True) for each in entries)
        and (FIRST_RECEIVED_ID_KEY in start.metadata or bool(_compare_first_pieces(run, start)))
    )


class PredecessorRuns:
    """One thread calls `update_runs`. `wait_for_run` is thread-safe."""

    def __init__(self, settings: GatewaySettings) -> None:
        self._settings = settings
        self._changed = threading.Condition()
        self._client_ids: set[str] | None = None  # These are of the predecessors.
        # The connected ones had these backlogs before the latest listing. A backlog changes after each new run.
        self._backlogs: list[control.GatewayBacklog] = []
        self._after_run_id = 0  # Each run of a predecessor that has not been listed yet has a higher id.
        # These runs are no candidates: they existed when this gateway started, or are its own.
        self._ignored_unique_ids: set[str] = set()
        self._runs: dict[str, dict[int, Run]] = {}  # These runs of predecessors are by `_format_key`, and then by id.
        self._first_runs: dict[str, Run] = {}  # This has the latest run for each key when this gateway started.
        self._end_time = datetime.min  # The last predecessor had ended by this time.

    @property
    def needs_updates(self) -> bool:
        """A predecessor that has lost its connection may only be following a change of the coordinator."""
        return datetime.now() - PREDECESSOR_TIMEOUT < self._end_time

    def update_runs(self, client: Client, entries: list[control.EarlierBacklog]) -> None:
        """`entries` are the backlogs of the other gateways, as the registry has just returned them."""
        entries = [entry for entry in entries if entry.is_connected and self._settings.protocol == "sls"]
        if self._client_ids is None:
            if entries:
                self._after_run_id = max(min(entry.backlog.earlier_run_id for entry in entries) - 1, 0)
                runs = self._list_runs(client)
                self._ignored_unique_ids = {str(run.metadata["series_unique_id"]) for run in runs}
                self._first_runs = {_format_key(run.metadata.get("series_id"), run.metadata): run for run in runs}
            self._client_ids = {entry.client_id for entry in entries}
        backlogs = [entry.backlog for entry in entries if entry.client_id in self._client_ids]
        if backlogs == self._backlogs:
            return
        end_time = datetime.max if backlogs else datetime.now()
        if not backlogs:  # A predecessor may have ended before the registry had bound its last run.
            client.registry.call(control.AwaitEarlierRuns(), control.Done, NO_TIMEOUT)
        runs = self._list_runs(client)
        with self._changed:
            for run in runs:
                if str(run.metadata["series_unique_id"]) not in self._ignored_unique_ids:
                    key = _format_key(run.metadata.get("series_id"), run.metadata)
                    self._runs.setdefault(key, {})[run.info.run_id] = run
            self._after_run_id = min((each.earlier_run_id for each in backlogs), default=self._after_run_id)
            self._backlogs, self._end_time = backlogs, end_time
            self._changed.notify_all()

    def wait_for_run(self, start: SeriesStart, arrival_time: datetime, may_wait: Callable[[], bool]) -> Run | None:
        """Return the run of a predecessor that may have the acquisition of `start`, or None if it has created none."""
        if self.needs_updates:
            self._ignored_unique_ids.add(str(start.message.series.series_unique_id))
        if arrival_time - PREDECESSOR_TIMEOUT > self._end_time:
            return None
        key = _format_key(start.message.series.series_id, describe_user_data(start.message.fields.get("user_data")))
        if FIRST_RECEIVED_ID_KEY in start.metadata and key in self._first_runs:
            return self._first_runs[key]
        with self._changed, record_registry_wait():
            while (run := self._find_run(key, start)) is None and self._backlogs and may_wait():
                if datetime.now() - arrival_time >= PREDECESSOR_TIMEOUT:
                    break
                self._changed.wait(POLL_INTERVAL)
            return run

    def _find_run(self, key: str, start: SeriesStart) -> Run | None:
        runs = reversed(self._runs.get(key, {}).values())
        return next((run for run in runs if _compare_first_pieces(run, start) is not False), None)

    def _list_runs(self, client: Client) -> list[Run]:
        """Return the runs of whole acquisitions that gateways of these endpoints have created after `_after_run_id`."""
        infos: list[control.RunInfo] = []
        while page := client.registry.call(
            control.ListRuns(infos[-1].run_id if infos else self._after_run_id), control.RunList, NO_TIMEOUT
        ).runs:
            infos += page
        originals = (info for info in infos if info.source_run_id is None and info.parent_run_id is None)
        return [
            run
            for run in (Run(client.registry, client.records, info) for info in originals)
            if run.metadata.get("source") == "sls"
            and {"acquisition_time", "series_unique_id"} <= run.metadata.keys()
            and not {UNCONVERTED_PART_KEY, IMPORTED_KEY, "refused_by"} & run.metadata.keys()
            and sorted(run.metadata.get("endpoints", ())) == sorted(self._settings.endpoints)
        ]


def _compare_first_pieces(run: Run, start: SeriesStart) -> bool | None:
    return compare_first_pieces(*(each.get(FIRST_CHECKSUMS_KEY, ()) for each in (run.metadata, start.metadata)))


def _format_key(first_frame_number: object, metadata: Mapping[str, Any]) -> str:
    return json.dumps([first_frame_number, metadata.get("user_data")], sort_keys=True)
