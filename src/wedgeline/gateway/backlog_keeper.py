"""Records the gateway's backlog in the registry, and adopts those of its predecessors. ledger.py has the rules."""

import logging
import threading
from collections.abc import Callable
from contextlib import AbstractContextManager

from wedgeline.client.client import Client
from wedgeline.client.run import Run
from wedgeline.errors import RegistryResetError, WedgelineError
from wedgeline.gateway.earlier_runs import RunIndex, get_original_run_id
from wedgeline.gateway.hand_over import StatusRecord
from wedgeline.gateway.ledger import merge_ranges, select_series_ids
from wedgeline.gateway.runs import is_declared
from wedgeline.gateway.series import UNCONVERTED_PART_KEY, DetectorSeries
from wedgeline.gateway.settings import NO_TIMEOUT, GatewaySettings
from wedgeline.protocol import control
from wedgeline.protocol.next_run import REQUESTED_NAME_KEY, NextRunStatus

logger = logging.getLogger(__name__)

POLL_INTERVAL = 0.1
RETRY_DELAY = 1.0


class BacklogKeeper(threading.Thread):
    """The thread ends after `index.close`. It sets `index.is_backlog_loaded` once it knows the predecessors.

    If one of them has held settings that have no run, `earlier_settings` is discarded with their name.
    """

    def __init__(
        self,
        index: RunIndex,
        settings: GatewaySettings,
        earlier_settings: StatusRecord,
        get_next_run_name: Callable[[], str | None],
        list_unsaved_series: Callable[[], list[DetectorSeries]],
        gateway_lock: AbstractContextManager[object],
    ) -> None:
        super().__init__(name="wedgeline-backlog", daemon=True)
        self._index, self._ledger, self._settings = index, index.ledger, settings
        self._earlier_settings, self._gateway_lock = earlier_settings, gateway_lock
        self._get_next_run_name, self._list_unsaved_series = get_next_run_name, list_unsaved_series
        self._changed = threading.Condition()
        self._recorded: tuple[Client, control.GatewayBacklog] | None = None
        self._earlier_run_id = 0
        self._adopted_ids: list[int] = []
        self._awaits_predecessor = False  # An earlier gateway is still connected.
        self._is_refresh_requested = False

    def wait_for_predecessors(self, timeout: float) -> None:
        self._index.is_backlog_loaded.wait(timeout)

    def wait_for_record(self, timeout: float, is_final: bool = False) -> bool:
        """Return whether the registry has recorded the present name of the next run and lost ids within `timeout`.

        With `is_final`, it must also have recorded where the latest series has ended.
        """

        def is_recorded() -> bool:
            if self._recorded is None or not self._index.is_backlog_loaded.is_set():
                return False
            backlog = self._recorded[1]
            has_lost_ids = not self._ledger.lost_ids or bool(backlog.lost_series_ids)
            has_number = not is_final or backlog.next_number == self._ledger.get_next_number()
            return backlog.next_run_name == self._get_next_run_name() and has_lost_ids and has_number

        with self._changed:
            self._changed.notify_all()
            return self._changed.wait_for(is_recorded, timeout)

    def has_connected_peer(self, timeout: float) -> bool:
        """Return whether the registry confirms within `timeout` that another gateway of these endpoints is connected.

        An earlier answer does not count, because that gateway may have ended since.
        """
        with self._changed:
            self._is_refresh_requested = True
            self._changed.notify_all()
            return self._changed.wait_for(lambda: not self._is_refresh_requested, timeout) and self._awaits_predecessor

    def start(self) -> None:
        self._index.is_backlog_loaded.clear()
        super().start()

    def run(self) -> None:
        while not self._index.grants.is_closed:
            delay = POLL_INTERVAL
            try:
                self._update_record(self._index.client)
            except Exception as error:
                delay = RETRY_DELAY
                if not self._index.grants.is_closed and not isinstance(error, RegistryResetError):
                    self._index.is_backlog_loaded.set()  # The series that wait for this must be saved nevertheless.
                    fields = {"event": "retry", "error": str(error)}
                    has_traceback = not isinstance(error, WedgelineError)
                    logger.warning("recording the backlog failed and is retried", extra=fields, exc_info=has_traceback)
            with self._changed:
                self._changed.notify_all()
                self._changed.wait(delay)

    def _describe_backlog(self) -> control.GatewayBacklog:
        highest_run_id = self._ledger.highest_run_id  # It is read first, so the runs of later series exceed it.
        with self._gateway_lock:
            unsaved_series, holes = self._list_unsaved_series(), self._ledger.missing_series.list_holes()
            next_number = self._ledger.get_next_number()
        if not unsaved_series:
            self._earlier_run_id = max(self._earlier_run_id, highest_run_id)
        unsaved_ids = select_series_ids(series.key.series_id for series in unsaved_series)
        return control.GatewayBacklog(
            self._get_next_run_name(),
            merge_ranges([*holes, *((series_id, series_id) for series_id in unsaved_ids)]),
            self._earlier_run_id,
            merge_ranges([*self._ledger.lost_ids, *(ids for each in unsaved_series for ids in each.lost_series_ids)]),
            next_number,
        )

    def _update_record(self, client: Client) -> None:
        backlog, is_loaded = self._describe_backlog(), self._index.is_backlog_loaded.is_set()
        is_refresh = self._is_refresh_requested
        is_polling = is_refresh or self._awaits_predecessor or self._index.predecessor_runs.needs_updates
        if is_loaded and self._recorded == (client, backlog) and not self._adopted_ids and not is_polling:
            return
        if self._recorded and self._recorded[0] is not client:  # The run ids of another registry mean nothing here.
            self._earlier_run_id = self._ledger.highest_run_id = 0
        request = control.RecordGatewayBacklog(self._settings.gateway_key, backlog, self._adopted_ids)
        entries = client.registry.call(request, control.EarlierBacklogs, NO_TIMEOUT).backlogs
        self._recorded, self._adopted_ids = (client, backlog), []
        self._awaits_predecessor = any(entry.is_connected for entry in entries)
        if is_refresh:
            self._is_refresh_requested = False
        self._index.predecessor_runs.update_runs(client, entries)
        if not is_loaded or not all(entry.is_connected for entry in entries):
            runs = self._index.load_runs(client)
            if not is_loaded:
                self._load_predecessor([entry.backlog for entry in entries], runs)
            numbers = [self._adopt_backlog(entry, runs) for entry in entries if not entry.is_connected]
            if next_numbers := select_series_ids(numbers):
                with self._gateway_lock:
                    self._ledger.record_predecessor(next_numbers[-1])
            self._index.is_backlog_loaded.set()

    def _load_predecessor(self, backlogs: list[control.GatewayBacklog], runs: list[Run]) -> None:
        self._earlier_run_id = max(map(get_original_run_id, runs), default=0)
        name = next((backlog.next_run_name for backlog in reversed(backlogs) if backlog.next_run_name), None)
        if name and all(run.metadata.get(REQUESTED_NAME_KEY) != name for run in runs):
            self._earlier_settings.status = NextRunStatus(name)
            self._earlier_settings.discard_settings("the gateway that held them has ended")

    def _adopt_backlog(self, entry: control.EarlierBacklog, runs: list[Run]) -> int | None:
        """Return the number that follows the latest series of that predecessor."""
        later_runs = [run for run in runs if get_original_run_id(run) > entry.backlog.earlier_run_id]
        saved_ids = _list_series_ids(later_runs)
        # The record can be late. This gateway's own runs are no evidence of where its predecessor has ended.
        later_runs = [run for run in later_runs if get_original_run_id(run) < self._ledger.lowest_run_id]
        if self._settings.protocol == "sls":
            sls_runs = [run for run in later_runs if run.metadata["source"] == "sls"][-2:]
            numbers = [_find_next_frame_number(run) for run in sls_runs if UNCONVERTED_PART_KEY not in run.metadata]
            own_ids = []
        else:
            own_ids = _list_series_ids(later_runs)
            numbers = [series_id + 1 for series_id in own_ids]
        self._ledger.adopt_backlog(entry.backlog, saved_ids, own_ids)
        self._adopted_ids.append(entry.record_id)
        return max(select_series_ids([entry.backlog.next_number, *numbers]), default=None)


def _find_next_frame_number(run: Run) -> int | None:
    """The rest of the armed count of an undeclared run becomes its own gap."""
    status, first_numbers = run.get_status(0, NO_TIMEOUT), _list_series_ids([run])
    frame_count = status.saved_frame_count + status.missing_frame_count
    if not is_declared(status):
        frame_count = max(frame_count, status.expected_frame_count or 0)
    return first_numbers[0] + frame_count if first_numbers else None


def _list_series_ids(runs: list[Run]) -> list[int]:
    return select_series_ids(run.metadata.get("series_id") for run in runs)
