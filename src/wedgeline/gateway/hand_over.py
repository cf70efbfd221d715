"""Gives the settings of `PUT /next-run` to exactly one series. No I/O but the log: the caller supplies the time.

Rules:
- The gateway holds the settings of at most one run, and only in memory. A successor cannot know whether a series has
  taken them, so it has none, and reports their name as unknown.
- They belong to the first series whose first message arrives after the gateway has accepted them. An end message alone
  is no series. The unconverted part of an acquisition shares the settings of that acquisition.
- If that series gets no new run with a start message, they are *discarded* with the cause. They never pass to a later
  series, because the scan has moved on by then.
- A JUNGFRAU drops what it sends while no port is subscribed. The series of the settings may then be lost, so they are
  discarded, unless a series has arrived before that disconnection.
- Settings with another name are refused while the gateway holds any. So a gateway that lags behind the detector delays
  a scan, and does not give one series the settings of the next.
"""

import logging
import math
from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from wedgeline.errors import PreconditionError, RunExistsError
from wedgeline.gateway.earlier_runs import FIRST_RECEIVED_ID_KEY
from wedgeline.gateway.series import UNCONVERTED_PART_KEY, DetectorSeries
from wedgeline.gateway.settings import GatewaySettings
from wedgeline.protocol.next_run import NextRun, NextRunStatus, describe_held_settings, describe_name_collision

logger = logging.getLogger(__name__)

MAX_REMEMBERED_COUNT = 16_384  # A gateway has at most this many unsaved series.
DISCONNECTION_CAUSE = "no port of the detector was subscribed for a time, so their series may be lost"


@dataclass(eq=False, slots=True)
class StatusRecord:
    """It outlives the settings. Any thread may read `status`, which is replaced as a whole."""

    status: NextRunStatus

    def discard_settings(self, cause: str) -> None:
        problem = f"the settings of run {self.status.name} were discarded: {cause}"
        self.status = replace(self.status, state="discarded", problem=problem)
        logger.warning(problem, extra={"event": "next_run_discarded", "run": self.status.name})

    def record_run(self, run_name: str, problem: str | None) -> None:
        """Call when the registry has created the run. `problem` says which of the settings the run lacks."""
        if run_name != (name := self.status.name):
            problem = "; ".join(filter(None, [describe_name_collision(name, run_name), problem]))
        self.status = replace(self.status, state="created", run_name=run_name, problem=problem)
        if problem:
            logger.error(problem, extra={"event": "next_run_differs", "run": run_name})


@dataclass(frozen=True, slots=True)
class HandOver:
    next_run: NextRun
    settings: GatewaySettings  # These are the gateway's options, with the changes of `next_run`.
    record: StatusRecord


class NextRunSlot:
    """The caller holds the gateway's lock, under which every message gets its time."""

    def __init__(self) -> None:
        self._held: HandOver | None = None
        self._acceptance_time = 0.0
        self._disconnection_time = math.inf  # This is the first time after the acceptance with no subscribed port.
        self._records: dict[str, StatusRecord] = {}  # The keys are the requested names, and the latest is last.

    def get_status(self, name: str) -> NextRunStatus | None:
        return record.status if (record := self._records.get(name)) else None

    def get_latest_status(self) -> NextRunStatus | None:
        return next((record.status for record in reversed(self._records.values())), None)

    def validate_name(self, name: str) -> None:
        """Raise an error unless the slot can hold settings with `name`. It knows no run that the registry has."""
        if self._held and (held_name := self._held.next_run.name) != name:
            raise PreconditionError(
                f"{describe_held_settings(held_name)}; "
                "repeat the request after that series has started, or withdraw them with DELETE /next-run"
            )
        if (status := self.get_status(name)) and status.state == "started":
            raise RunExistsError(f"a series has already taken the name {name}; choose another name")

    def hold_settings(self, hand_over: HandOver, now: float) -> None:
        """Settings with the same name are replaced. They keep their time, so a repeated request changes nothing."""
        self.validate_name(name := hand_over.next_run.name)
        if self._held is None:
            self._acceptance_time, self._disconnection_time = now, math.inf
        self._held = hand_over
        self._records.pop(name, None)
        self._records[name] = hand_over.record
        if len(self._records) > MAX_REMEMBERED_COUNT:
            del self._records[next(iter(self._records))]

    def withdraw_settings(self, name: str | None, cause: str) -> NextRunStatus | None:
        """Discard the held settings, unless they have another name than `name`, and return their status."""
        if (held := self._held) is None or name not in (None, held.next_run.name):
            return None
        self._held = None
        held.record.discard_settings(cause)
        return held.record.status

    def record_disconnection(self, now: float, has_pending_series: bool) -> None:
        """Call while no port is subscribed. A pending series has arrived, but has yet to reach `take_settings`."""
        self._disconnection_time = min(self._disconnection_time, now)
        if not has_pending_series:
            self.withdraw_settings(None, DISCONNECTION_CAUSE)

    def take_settings(
        self, series: DetectorSeries, list_open_series: Callable[[], list[DetectorSeries]]
    ) -> HandOver | None:
        """Return the settings of `series`, if it has any. Call once for each series, before its writer starts."""
        if series.start and (unique_id := series.start.metadata.get(UNCONVERTED_PART_KEY)):
            return next((each.hand_over for each in list_open_series() if each.key.series_unique_id == unique_id), None)
        if (held := self._held) is None or not self._is_candidate(series):
            return None
        earlier_series = (other for other in list_open_series() if other.number < series.number and not other.is_ready)
        if any(map(self._is_candidate, earlier_series)):  # That series still awaits its start message.
            return None
        if series.first_message_time > self._disconnection_time:
            self.withdraw_settings(None, DISCONNECTION_CAUSE)
            return None
        if series.start is None or FIRST_RECEIVED_ID_KEY in series.start.metadata:
            cause = f"series {series.key.series_id} arrived without its start, so it may have begun before the request"
            self.withdraw_settings(None, cause)
            return None
        self._held, held.record.status = None, replace(held.record.status, state="started")
        return held

    def _is_candidate(self, series: DetectorSeries) -> bool:
        is_only_end = series.ended_connections and not series.received_ids and series.start_fingerprint is None
        return series.first_message_time > self._acceptance_time and not is_only_end
