"""Checks the five promises on the history of one run. Each method yields one line per violation.

The audit's read-back defines the saved frames and the accepted results. Everything that a client was told earlier
must agree with it. An operation with an unknown outcome may or may not have taken effect.
"""

import collections
import itertools
import math
from collections.abc import Iterator

import numpy as np
from pyroaring import BitMap

from wedgeline.qualification import history
from wedgeline.qualification.archive_checker import check_archive
from wedgeline.qualification.copy_checker import CopyLedger
from wedgeline.qualification.evidence import NO_OUTCOME, RunEvidence, Sends, report_numbers, unite_ranges, unpack_bitmap
from wedgeline.qualification.final_state import FinalState
from wedgeline.qualification.history import Outcome
from wedgeline.qualification.observation_checker import ObservationChecker
from wedgeline.qualification.ordering import Observation, iter_regressions
from wedgeline.qualification.stage_checker import check_stage


def _get_numbers(sends: Sends) -> BitMap:
    return BitMap(sends["number"].tolist())


def _find_requested_exclusions(run: RunEvidence) -> BitMap:
    """Return the frames of the requests to exclude that were not refused."""
    counts = collections.Counter(
        number for request in run.list_events(history.ExclusionInvoked) for number in request.frames
    )
    for exclusion in run.list_events(history.ExclusionCompleted):
        if exclusion.outcome != Outcome.OK:
            counts.subtract(exclusion.frames)
    return BitMap(+counts)


class RunChecker(ObservationChecker):
    def __init__(
        self, run: RunEvidence, audit: history.Audited, ledger: CopyLedger, clock_uncertainty: float, allows_gaps: bool
    ) -> None:
        super().__init__(run, ledger, clock_uncertainty)
        self._audit, self._allows_gaps = audit, allows_gaps
        self._state = state = FinalState(self._created, audit, self._sends)
        self._saved_frames = state.saved_frames
        self._saved_wedges = state.saved_wedges
        self._digests = state.digests
        self._results = state.results
        self._attempts = {entry[1].result_digest: entry for entry in run.list_entries(history.Computed)}

    def check_durability(self) -> Iterator[str]:
        yield from self._audit.errors
        acknowledged = self._acknowledged
        yield from report_numbers(
            "acknowledged frames {} are lost",
            _get_numbers(acknowledged) - self._saved_frames - self._doubly_lost_frames,
        )
        yield from report_numbers("acknowledged frames {} are lost, and were sent again", self._find_refilled_frames())
        is_different = self._digests[acknowledged["number"]] != acknowledged["digest"]
        yield from report_numbers(
            "frames {} were acknowledged with other bytes than were read back",
            _get_numbers(acknowledged[is_different]) & self._saved_frames,
        )
        is_source = self._digests[self._sends["number"]] == self._sends["digest"]
        is_source &= ~np.isin(self._sends["outcome"], [Outcome.REFUSED, Outcome.CONFLICT])
        yield from report_numbers(
            "frames {} hold bytes that were refused or never sent",
            self._saved_frames - _get_numbers(self._sends[is_source]),
        )
        if self._audit.lost_frame_count:
            yield f"status reports {self._audit.lost_frame_count} frames without a copy"
        for process, probe in self._run.list_entries(history.FrameProbed):
            if probe.digest not in (None, self._digests[probe.number]):
                yield f"{process} read other bytes of frame {probe.number} than were read back"
        yield from super().check_durability()
        yield from self._check_losses()
        yield from check_archive(self._run, self._state)
        if self._ledger.is_recorded and not self._run.source:
            frame_set_id, may_be_released = self._created.frame_set_id, self._created.may_be_released
            yield from self._ledger.check_drops(frame_set_id, acknowledged, self._deletion_time, may_be_released)

    def _check_losses(self) -> Iterator[str]:
        """A double loss may cost only the records that were on both disks, and each of those must be listed."""
        for loss in self._run.list_events(history.LossObserved):
            unreadable_frames = unpack_bitmap(loss.unreadable_frames)
            for template, frames in (
                ("frames {} have a surviving copy, but cannot be read", unpack_bitmap(loss.copyless_frames)),
                ("frames {} cannot be read, but are not listed as lost", unpack_bitmap(loss.listed_frames)),
                ("frames {} cannot be read, but were not on both lost disks", self._doubly_lost_frames),
            ):
                yield from report_numbers(template, unreadable_frames - frames)
            yield from report_numbers(
                "frames {} had other bytes after the loss of two disks",
                unpack_bitmap(loss.numbers) - self._state.find_matching_frames(loss.numbers, loss.digests),
            )
        for index in self._audit.unreadable_wedges:
            if not self._ledger.is_result_doubly_lost(self._created.run_id, self._results[index].token):
                yield f"the result of wedge {index} cannot be read, but was not on both lost disks"
            if index not in self._audit.lost_result_wedges or self._audit.is_complete:
                yield f"the result of wedge {index} cannot be read, but status omits it or calls the run complete"

    def _find_refilled_frames(self) -> BitMap:
        """Return the acknowledged frames that a later sender filled in as gaps. The read-back cannot show their loss.

        A sender repeats only frames of its own, and otherwise sends another's number only with other bytes.
        """
        refilled_frames, acknowledged_frames = BitMap(), BitMap()
        senders = [sender.sends for sender in self._run.senders if len(sender.sends)]
        for sends in sorted(senders, key=lambda sends: sends["send_time"][0]):
            is_source = self._digests[sends["number"]] == sends["digest"]
            refilled_frames |= _get_numbers(sends[is_source]) & acknowledged_frames
            acknowledged_frames |= _get_numbers(sends[sends["outcome"] == Outcome.OK])
        return refilled_frames - self._doubly_lost_frames

    def check_fencing(self) -> Iterator[str]:
        counts = collections.Counter(result.wedge_index for result in self._audit.results)
        yield from report_numbers("wedges {} have several results", BitMap(i for i, n in counts.items() if n > 1))
        for process, result, _ in self._iter_seen_results():
            if result != (final := self._results.get(result.wedge_index)):
                yield f"{process} read {result}, but the final result is {final}"
        stale_tokens = dict.fromkeys(self._audit.revoked_tokens, "the wedge's history shows its revocation")
        stale_tokens |= self._find_stale_tokens()
        for commit in self._list_live_events(history.CommitCompleted):
            final = self._results.get(commit.wedge_index)
            if commit.outcome == Outcome.OK and (final is None or final.token != commit.token):
                yield f"wedge {commit.wedge_index}: token {commit.token} was accepted, but the final result is {final}"
        grants = {grant.token: (process, grant) for process, grant in self._run.list_entries(history.Granted)}
        for _, grant in grants.values():
            if (final := self._results.get(grant.wedge_index)) and grant.token > final.token:
                yield f"wedge {grant.wedge_index}: token {final.token} was accepted, but {grant.token} supersedes it"
        invocations = {
            (event.wedge_index, event.token, event.result_digest)
            for event in self._run.list_events(history.CommitInvoked)
        }
        for index, result in self._results.items():
            if result.token in stale_tokens:
                yield f"wedge {index}: token {result.token} was accepted, but is stale ({stale_tokens[result.token]})"
            if result.token not in grants or (index, result.token, result.digest) not in invocations:
                yield f"wedge {index}: no recorded client committed the accepted bytes with token {result.token}"
            elif not self._is_attempt_of_grant(result.digest, *grants[result.token]):
                yield f"wedge {index}: the accepted bytes were not computed under the grant of token {result.token}"
        yield from self._check_listings()
        yield from self._check_exclusions()

    def _is_attempt_of_grant(self, result_digest: int, process: str, grant: history.Granted) -> bool:
        attempt_process, attempt = self._attempts.get(result_digest, ("", None))
        return (
            attempt is not None
            and (attempt_process, attempt.wedge_index) == (process, grant.wedge_index)
            and attempt.time >= grant.end_time - self._clock_uncertainty
        )

    def _check_listings(self) -> Iterator[str]:
        cursors = [result.cursor for result in self._audit.results]
        if any(first >= second for first, second in itertools.pairwise(cursors)):
            yield "the cursors of the results do not rise"
        positions = {cursor: index + 1 for index, cursor in enumerate(cursors)}
        for process, listing in self._run.list_entries(history.ResultsListed):
            start = positions.get(listing.after, 0)
            if [result.cursor for result in listing.results] != cursors[start : start + len(listing.results)]:
                yield f"{process} resumed after cursor {listing.after}, and a result was skipped or repeated"

    def check_completion(self) -> Iterator[str]:
        if not self._audit.is_drained:
            yield f"the run did not drain before the timeout; its backlog is {self._audit.status.backlog_wedge_count}"
        yield from report_numbers(
            "wedges {} have all their frames and no result", self._saved_wedges - BitMap(self._results)
        )
        for process, attempt in self._run.list_entries(history.Computed):
            frames = self._state.get_wedge_frames(attempt.wedge_index)
            frames -= BitMap(attempt.excluded_frames) & self._state.excluded_frames
            if attempt.frames_digest != self._state.compute_digest(frames):
                yield f"wedge {attempt.wedge_index}: {process} was given other frames than were read back"
        if self._run.parent:
            yield from check_stage(self._run, self._state, self._run.parent, self._clock_uncertainty)

    def _check_exclusions(self) -> Iterator[str]:
        """Each result covers exactly the frames of its own wedge that are not excluded, so no frame is in two."""
        state = self._state
        for index, result in self._results.items():
            if result.excluded_frames != tuple(state.get_wedge_frames(index) & state.excluded_frames):
                yield f"wedge {index}: the result and status list different excluded frames"
            _, attempt = self._attempts.get(result.digest, ("", None))
            if attempt and attempt.frames_digest != state.compute_digest(state.get_included_frames(index)):
                yield f"wedge {index}: the accepted result does not cover exactly the frames that are not excluded"
            if attempt and attempt.hit_frames != result.hit_frames:
                yield f"wedge {index}: the result has other hit frames than its attempt marked"
        for exclusion in self._run.list_events(history.ExclusionCompleted):
            if exclusion.outcome == Outcome.OK:
                frames = BitMap(exclusion.frames) - state.excluded_frames
                yield from report_numbers("frames {} were excluded, but are not listed", frames)
        if self._run.parent:  # `check_stage` compares these exclusions with the parent's results.
            return
        requested_frames = _find_requested_exclusions(self._run)
        if self._run.source:  # A new run inherits exclusions, and excludes the frames that no longer exist.
            requested_frames |= _find_requested_exclusions(self._run.source) | self._find_initial_discards()
            frames = BitMap(self._created.inherited_exclusions) - state.excluded_frames
            yield from report_numbers("frames {} were excluded from the source run, but not from this one", frames)
        yield from report_numbers(
            "saved frames {} are excluded without an accepted request",
            (state.excluded_frames & self._saved_frames) - requested_frames,
        )

    def _find_initial_discards(self) -> BitMap:
        """Return the frames that no longer existed when the run was created."""
        if not self._ledger.is_recorded:  # An existing cluster records no release times.
            return self._state.released_frames & self._state.discarded_frames
        frame_set_id, run_id = self._created.frame_set_id, self._created.run_id
        return self._ledger.releases.find_initial_discards(frame_set_id, run_id, self._audit.end_time)

    def check_watermark(self) -> Iterator[str]:
        yield from super().check_watermark()
        passed_wedges = BitMap(self._results) | self._state.skipped_wedges
        watermark = next(index for index in itertools.count() if index not in passed_wedges)
        if self._audit.status.watermark != watermark:
            yield f"the final watermark is {self._audit.status.watermark}, expected {watermark}"
        if self._audit.status.completed_wedge_count != len(self._results):
            yield f"status counts {self._audit.status.completed_wedge_count} results, expected {len(self._results)}"
        yield from report_numbers(
            "wedges {} have a result, but not all their frames are saved", BitMap(self._results) - self._saved_wedges
        )
        for process, frame in self._run.list_entries(history.FrameRead):
            if frame.digest != self._digests[frame.number]:
                yield f"{process} saw a result, then found its frame {frame.number} unsaved or different"
        yield from self._check_visibility(watermark)

    def _check_visibility(self, final_watermark: int) -> Iterator[str]:
        """Check each watermark and each missing result against the times at which results existed."""
        # This maps a wedge index to the time at which a client first knew that the wedge had a result.
        known_times = dict.fromkeys(self._results, math.inf)
        sightings = [(result.wedge_index, end_time) for _, result, end_time in self._iter_seen_results()]
        commits = self._run.list_events(history.CommitCompleted)
        for index, end_time in sightings + [(c.wedge_index, c.time) for c in commits if c.outcome == Outcome.OK]:
            known_times[index] = min(known_times.get(index, math.inf), end_time)
        watermarks = self._list_observations("watermark")
        passed_times = dict(known_times)
        for exclusion in self._run.list_events(history.ExclusionCompleted):
            if exclusion.outcome == Outcome.OK and len(exclusion.frames) == self._created.wedge_size:
                passed_times.setdefault(exclusion.frames[0] // self._created.wedge_size, exclusion.time)
        prefix_times = itertools.accumulate(
            (passed_times.get(index, math.inf) for index in range(final_watermark)), max
        )
        bounds = [Observation("", end_time, end_time, index + 1) for index, end_time in enumerate(prefix_times)]
        bounds = [bound for bound in bounds if bound.value - 1 in self._results]  # A skipped wedge may not exist yet.
        for bound, read in iter_regressions(bounds, watermarks, self._clock_uncertainty):
            yield f"{read.process} read watermark {read.value} after wedges 0-{bound.value - 1} had results"
        misses = [
            Observation(process, read.start_time, read.end_time, read.wedge_index)
            for process, read in self._run.list_entries(history.ResultRead)
            if read.result is None and read.wedge_index not in self._state.skipped_wedges
        ]
        for status, miss in iter_regressions(watermarks, misses, self._clock_uncertainty):
            yield f"{miss.process} found no result for wedge {miss.value} after the watermark was {status.value}"
        for miss in misses:
            if known_times.get(miss.value, math.inf) + self._clock_uncertainty < miss.start_time:
                yield f"{miss.process} found no result for wedge {miss.value} after it was accepted"
        attempts = [
            Observation("", entry[1].time, entry[1].time, index)
            for index, result in self._results.items()
            if (entry := self._attempts.get(result.digest))
        ]
        for status, attempt in iter_regressions(watermarks, attempts, self._clock_uncertainty):
            yield f"{status.process} read watermark {status.value} before wedge {attempt.value} was computed"

    def check_gaps(self) -> Iterator[str]:
        missing_frames = BitMap(range(self._frame_count)) - self._saved_frames
        gaps = unite_ranges(self._audit.status.gaps)
        yield from report_numbers("frames {} are neither saved nor reported as gaps", missing_frames - gaps)
        yield from report_numbers("frames {} are reported as gaps, but are not missing", gaps - missing_frames)
        if not self._allows_gaps:
            yield from report_numbers("frames {} are gaps, and the scenario allows none", gaps)
        if self._audit.status.saved_frame_count != len(self._saved_frames):
            yield f"status counts {self._audit.status.saved_frame_count} frames, expected {len(self._saved_frames)}"
        conflicts = self._sends[self._sends["outcome"] == Outcome.CONFLICT]
        yield from report_numbers(
            "frames {} got a conflict for the very bytes that are saved",
            _get_numbers(conflicts[self._digests[conflicts["number"]] == conflicts["digest"]]),
        )
        yield from super().check_gaps()
        statuses = self._run.list_events(history.StatusRead)
        for sender in self._run.senders:
            if sender.closed:
                yield from self._check_closed_sender(sender.sends, sender.closed, statuses)

    def _check_closed_sender(
        self, sends: Sends, closed: history.SenderClosed, statuses: list[history.StatusRead]
    ) -> Iterator[str]:
        yield from report_numbers(
            "the sends of frames {} ended in neither an acknowledgment nor an error",
            _get_numbers(sends[sends["outcome"] == NO_OUTCOME]),
        )
        if closed.is_flushed:
            yield from report_numbers(
                "frames {} failed, and closing the sender did not say so",
                _get_numbers(sends) - self._saved_frames - unite_ranges(closed.unsaved_ranges),
            )
        if closed.is_flushed and not closed.unsaved_ranges:
            later_gaps = {
                gap
                for status in statuses
                if status.start_time > closed.time + self._clock_uncertainty
                for gap in status.gaps
            }
            yield from report_numbers(
                "frames {} were reported as gaps after their sender had flushed them",
                _get_numbers(sends) & unite_ranges(later_gaps),
            )
