"""Gives the settings of `PUT /next-run` to exactly one series. No I/O but the log: the caller supplies the time.

Rules:
- The gateway holds the settings of at most one run, and only in memory. A successor cannot know whether a series has
  taken them, so it has none. It learns only their name, and counts them as discarded.
- They belong to the first series whose first message arrives after the gateway has accepted them. An end message alone
  is no series. The unconverted part of an acquisition shares the settings of that acquisition.
- A JUNGFRAU's modules that count differently give one acquisition several series. They share its settings too. The
  later run gets a numbered name, which fails the scan's `wait`.
- If that series gets no new run with a start message, they are *discarded* with the cause. They never pass to a later
  series, because the scan has moved on by then.
- A detector drops what it has queued for a connection that ends, and a JUNGFRAU what it sends while no port is
  subscribed. The series of the settings may then be lost, so they are discarded, unless a series has arrived before.
- The series of discarded settings may still be armed. So the next series is *marked*, unless the scan has set other
  settings or has withdrawn these.
- That series may also be in transit. So until a *probe* has shown that the detector has nothing queued, every series is
  marked and gets no settings. Only a probe that follows the scan's next request covers a series that it armed late.
- Settings with another name are refused while the gateway holds any. So a gateway that lags behind the detector delays
  a scan, and does not give one series the settings of the next.
"""

import logging
import math
from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from wedgeline.errors import PreconditionError, RunExistsError
from wedgeline.gateway.series import FIRST_RECEIVED_ID_KEY, UNCONVERTED_PART_KEY, DetectorSeries
from wedgeline.gateway.settings import GatewaySettings
from wedgeline.protocol.next_run import NextRun, NextRunStatus, describe_held_settings, describe_name_collision

logger = logging.getLogger(__name__)

MAX_REMEMBERED_COUNT = 16_384  # A gateway has at most this many unsaved series.
DISCONNECTION_CAUSE = "no port of the detector was subscribed for a time, so their series may be lost"


@dataclass(eq=False, slots=True)
class StatusRecord:
    """It outlives the settings. Any thread may read `status`, which is replaced as a whole."""

    status: NextRunStatus

    @property
    def is_discarded(self) -> bool:
        return self.status.state == "discarded"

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

    def __init__(self, can_probe: bool = False) -> None:
        self._can_probe = can_probe
        # This record is discarded if it turns out that the gateway's predecessor has lost settings.
        self.earlier_settings = StatusRecord(NextRunStatus("", "created"))
        self._latest: StatusRecord | None = self.earlier_settings  # No series has followed that of these settings.
        self._in_transit = self.earlier_settings  # If these are discarded, their series may precede `_clear_time`.
        self._clear_time = math.inf if can_probe else -math.inf
        self._probe_number, self._clearing_probe_number, self.confirmed_probe_number = 0, 1, 0
        self._held: HandOver | None = None
        self._acceptance_time = -math.inf
        self._disconnection_time = math.inf  # This is the time of the first disconnection after the acceptance.
        self._disconnection_cause = DISCONNECTION_CAUSE
        self._records: dict[str, StatusRecord] = {}  # The keys are the requested names, and the latest is last.

    def get_status(self, name: str) -> NextRunStatus | None:
        return record.status if (record := self._records.get(name)) else None

    def get_latest_status(self) -> NextRunStatus | None:
        return next((record.status for record in reversed(self._records.values())), None)

    def get_held_name(self) -> str | None:
        return self._held.next_run.name if self._held else None

    def get_unclaimed_name(self) -> str | None:
        """Return the name of the settings whose series may be the next one. Any thread may call this."""
        status = latest.status if (latest := self._latest) else None
        return status.name if status and status.state in ("ready", "discarded") else None

    @property
    def awaits_probe(self) -> bool:
        """Whether the series of discarded settings may still be in transit."""
        return self._in_transit.is_discarded and self._clear_time == math.inf

    def request_probe(self) -> int:
        """Return the value that `confirmed_probe_number` reaches once all that the detector has sent has arrived."""
        self._probe_number = max(self._probe_number, self._clearing_probe_number) + 1
        return self._probe_number if self._can_probe else 0

    def get_pending_probe_number(self) -> int | None:
        number = max(self._probe_number, self._clearing_probe_number if self.awaits_probe else 0)
        return number if self._can_probe and number > self.confirmed_probe_number else None

    def confirm_probe(self, number: int, now: float) -> None:
        self.confirmed_probe_number = number
        if number >= self._clearing_probe_number:
            self._clear_time = min(self._clear_time, now)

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
        self._held, self._latest = hand_over, hand_over.record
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
        self._await_probe(held.record)
        return held.record.status

    def record_next_point(self) -> None:
        """Call when the scan has moved on. It may have armed the series of discarded settings until just now."""
        if self._latest and self._latest.is_discarded:
            self._await_probe(self._latest)

    def cancel_settings(self, name: str | None) -> NextRunStatus | None:
        """Like `withdraw_settings`, but the scan states that it will arm no series for them."""
        status = self.withdraw_settings(name, "they were withdrawn")
        if name in (None, self.get_unclaimed_name()):
            self.record_next_point()
            self._latest = None
        return status

    def record_disconnection(self, now: float, has_pending_series: bool, cause: str = DISCONNECTION_CAUSE) -> None:
        """Call when a whole series may be lost. A pending series has arrived, but has yet to reach `take_settings`."""
        self._disconnection_time, self._disconnection_cause = min(self._disconnection_time, now), cause
        if not has_pending_series:
            self.withdraw_settings(None, cause)

    def take_settings(
        self, series: DetectorSeries, list_open_series: Callable[[], list[DetectorSeries]]
    ) -> HandOver | None:
        """Return the settings of `series`, if it has any. Call once for each series, before its writer starts."""
        if series.start and (unique_id := series.start.metadata.get(UNCONVERTED_PART_KEY)):
            return next((each.hand_over for each in list_open_series() if each.key.series_unique_id == unique_id), None)
        if series.has_only_end:
            return None
        twin = _pair_acquisition(series, list_open_series()) if series.port_indexes else None
        if twin and not (self._held and self._is_candidate(series)):
            series.earlier_settings += twin.earlier_settings
            return twin.hand_over
        may_be_earlier = series.first_message_time < self._clear_time
        if may_be_earlier:
            series.earlier_settings.append(self._in_transit)
        if (held := self._held) is None:
            if self._latest and series.start and series.first_message_time > self._acceptance_time:
                series.earlier_settings.append(self._latest)
                self._latest = None
            return None
        if not self._is_candidate(series):
            return None
        earlier_series = (other for other in list_open_series() if other.number < series.number and not other.is_ready)
        if any(map(self._is_candidate, earlier_series)):  # That series still awaits its start message.
            return None
        if series.first_message_time > self._disconnection_time:
            cause = self._disconnection_cause
        elif series.start is None or FIRST_RECEIVED_ID_KEY in series.start.metadata:
            cause = f"series {series.key.series_id} arrived without its start, so it may have begun before the request"
        elif twin:
            cause = f"series {series.key.series_id} may be the part of the previous acquisition on the other ports"
        elif may_be_earlier and self._in_transit.is_discarded:
            cause = (
                f"series {series.key.series_id} may have been armed for run {self._in_transit.status.name}, "
                "whose settings were discarded while the detector's messages were delayed"
            )
        else:
            self._held, held.record.status = None, replace(held.record.status, state="started")
            return held
        self.withdraw_settings(None, cause)
        series.earlier_settings.append(held.record)
        return None

    def _await_probe(self, record: StatusRecord) -> None:
        if self._can_probe:
            self._in_transit, self._clear_time = record, math.inf
            self._clearing_probe_number = self.request_probe()

    def _is_candidate(self, series: DetectorSeries) -> bool:
        return series.first_message_time > self._acceptance_time and not series.has_only_end


def _pair_acquisition(series: DetectorSeries, open_series: list[DetectorSeries]) -> DetectorSeries | None:
    """Return the previous series if it has none of the ports of `series`. Both then count the ports of both."""
    candidates = [other for other in open_series if other.port_indexes and other.is_announced]
    twin = max(candidates, key=lambda other: other.first_message_time, default=None)
    series.is_announced = True
    if twin is None or not twin.port_indexes.isdisjoint(series.port_indexes):
        return None
    twin.port_indexes = series.port_indexes = twin.port_indexes | series.port_indexes
    return twin
