"""The checks that compare clients' observations with each other, and need no read-back."""

import collections
import math
from collections.abc import Iterator
from typing import TypeVar

import numpy as np
from pyroaring import BitMap

from wedgeline.qualification import history
from wedgeline.qualification.copy_checker import CopyLedger
from wedgeline.qualification.evidence import RunEvidence, report_numbers
from wedgeline.qualification.history import Outcome
from wedgeline.qualification.ordering import Observation, iter_regressions

_Answer = TypeVar("_Answer", history.Revoked, history.CommitCompleted)


class ObservationChecker:
    """By itself, it checks a run that was not read back. Each method yields one line per violation."""

    def __init__(self, run: RunEvidence, ledger: CopyLedger, clock_uncertainty: float) -> None:
        self._run, self._ledger, self._clock_uncertainty = run, ledger, clock_uncertainty
        self._created = created = run.list_events(history.RunCreated)[0]
        self._frame_count = created.frame_count
        self._sends = (run.source or run).get_sends()
        self._acknowledged = self._sends[self._sends["outcome"] == Outcome.OK]
        self._doubly_lost_frames = ledger.find_doubly_lost_frames(created.frame_set_id)
        deletion_times = [event.time for event in run.list_events(history.RunDeleting)]
        self._deletion_time = min(deletion_times, default=math.inf) - clock_uncertainty

    def check_durability(self) -> Iterator[str]:
        numbers = np.unique(self._acknowledged[["number", "digest"]])["number"]
        yield from report_numbers(
            "frames {} were acknowledged with two contents", BitMap(numbers[1:][numbers[1:] == numbers[:-1]].tolist())
        )
        for process, event in self._run.list_entries(history.RunMissing):
            if event.time < self._deletion_time:
                yield f"{process} was told that the run does not exist, before it was deleted"
        yield from self._check_status_field("saved_frame_count")
        yield from self._check_denials()
        if self._ledger.is_recorded and not self._run.source:
            yield from self._ledger.check_acknowledgments(self._created.frame_set_id, self._acknowledged)

    def _check_denials(self) -> Iterator[str]:
        """A read may wait or fail, but must not say that a frame is missing once it is acknowledged."""
        saved_times = np.full(self._frame_count, np.inf)
        completion_times = self._acknowledged["completion_time"] + self._clock_uncertainty
        np.minimum.at(saved_times, self._acknowledged["number"], completion_times)
        if any(sender.closed is None for sender in self._run.senders):  # A killed sender may not have reported them.
            saved_times[list(self._doubly_lost_frames)] = np.inf
        for process, probe in self._run.list_entries(history.FrameProbed):
            if probe.digest is None and saved_times[probe.number] < probe.start_time:
                yield f"{process} was told at {probe.start_time:.3f} that acknowledged frame {probe.number} is unsaved"
        for process, status in self._run.list_entries(history.StatusRead):
            for start, stop in status.final_gaps:
                yield from report_numbers(
                    f"{process} was told at {status.start_time:.3f} that the acknowledged frames {{}} are final gaps",
                    BitMap((start + np.flatnonzero(saved_times[start:stop] < status.start_time)).tolist()),
                )

    def check_fencing(self) -> Iterator[str]:
        commits = self._list_live_events(history.CommitCompleted)
        accepted = [(commit.wedge_index, commit.token) for commit in commits if commit.outcome == Outcome.OK]
        accepted += [(result.wedge_index, result.token) for _, result, _ in self._iter_seen_results()]
        counts = collections.Counter(wedge_index for wedge_index, _ in set(accepted))
        yield from report_numbers("wedges {} had two accepted tokens", BitMap(i for i, n in counts.items() if n > 1))
        for token in sorted(self._find_stale_tokens().keys() & {token for _, token in accepted}):
            yield f"token {token} was both accepted and refused"

    def _find_stale_tokens(self) -> dict[int, str]:
        """Return the reason for each token that a client was told is stale."""
        commits = self._list_live_events(history.CommitCompleted)
        stale_tokens = {event.token: event.reason for event in self._list_live_events(history.Revoked)}
        return stale_tokens | {
            commit.token: "commit refused" for commit in commits if commit.outcome == Outcome.REFUSED
        }

    def _list_live_events(self, event_type: type[_Answer]) -> list[_Answer]:
        """Every token becomes stale when its run is deleted, so later answers say nothing."""
        return [event for event in self._run.list_events(event_type) if event.time < self._deletion_time]

    def _iter_seen_results(self) -> Iterator[tuple[str, history.ResultRecord, float]]:
        for process, read in self._run.list_entries(history.ResultRead):
            if read.result:
                yield process, read.result, read.end_time
        for process, listing in self._run.list_entries(history.ResultsListed):
            for result in listing.results:
                yield process, result, listing.end_time

    def check_completion(self) -> Iterator[str]:
        return iter(())

    def check_watermark(self) -> Iterator[str]:
        yield from self._check_status_field("watermark")
        yield from self._check_status_field("completed_wedge_count")

    def _list_observations(self, field_name: str) -> list[Observation]:
        return [
            Observation(process, status.start_time, status.end_time, getattr(status, field_name))
            for process, status in self._run.list_entries(history.StatusRead)
        ]

    def _check_status_field(self, field_name: str) -> Iterator[str]:
        observations = self._list_observations(field_name)
        for first, second in iter_regressions(observations, observations, self._clock_uncertainty):
            yield (
                f"{field_name} fell from {first.value} ({first.process}, {first.end_time:.3f}) "
                f"to {second.value} ({second.process}, {second.start_time:.3f})"
            )

    def check_gaps(self) -> Iterator[str]:
        send_times = np.full(self._frame_count, np.inf)
        np.minimum.at(send_times, self._sends["number"], self._sends["send_time"])
        send_times.sort()
        for status in self._run.list_events(history.StatusRead):
            if status.concealed_count:
                yield f"status was ok at {status.end_time:.3f}, with {status.concealed_count} records lost or missing"
            if status.saved_frame_count > np.searchsorted(
                send_times, status.end_time + self._clock_uncertainty, "right"
            ):
                yield f"status counted {status.saved_frame_count} saved frames before that many were sent"
