"""What clients were told and what disks really synced, checked against the five promises as it happens.

1. An acknowledged frame was synced in two failure domains, and is never lost or replaced.
2. A wedge has one accepted result. A stale token is refused, and tokens rise.
3. After the faults end, every wedge whose frames are all saved completes.
4. The watermark never falls, in real time across readers. A result has all its frames.
5. Every frame that is not saved is reported as a gap. An acknowledged frame is never denied, or listed as a final gap.

Frames that a user excludes leave their wedge: each frame is in one accepted result, or is listed.

Nothing here reads the state of a coordinator. A read is compared with what was known before it was sent.
"""

from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

from tests.simulation.copies import CopyLedger
from tests.simulation.finishing import FinishLedger
from tests.simulation.stages import StageLedger
from wedgeline.health.findings import DEFECT_TITLE
from wedgeline.protocol.records import Series, decode_bitmap, unpack_rows

RECOVERY_SECONDS = 15.0  # After the last fault, a frame that has waited this long must have been acknowledged.


@dataclass
class FrameSetHistory:
    rows: dict = field(default_factory=dict)  # The one content that a client has seen for each frame number.
    acknowledged: set = field(default_factory=set)
    saved: set = field(default_factory=set)  # The registry has said so.
    failed: set = field(default_factory=set)  # The registry has confirmed a report of failure.
    excludable_gaps: set = field(default_factory=set)  # Every run over the frames may exclude them.
    released: dict = field(default_factory=dict)  # The time of each release that `Archive` has checked.
    discarded: set = field(default_factory=set)  # At any time. Later runs may exclude them.
    stubs: set = field(default_factory=set)  # Discarded now, so a file needs only their metadata.
    repeat_session_ids: dict = field(default_factory=dict)  # By number: the session that stored it after a release.
    has_archive_loss: bool = False
    excludes_gaps: bool = False  # Its runs have on_gap="exclude", which a placeholder for them does not show.
    frame_count: int | None = None  # The declared count.
    expected_count: int | None = None
    session_ids: set = field(default_factory=set)  # Of the sessions that are durable.
    stored_counts: set = field(default_factory=set)  # Each count that was ever in effect, declared or provisional.


@dataclass
class RunHistory:
    info: object
    watermark: int = 0
    results: dict = field(default_factory=dict)  # Pointers, by wedge index.
    commit_order: list = field(default_factory=list)
    latest_tokens: dict = field(default_factory=dict)  # By wedge index.
    excludable: set = field(default_factory=set)  # Frames whose exclusion may have been requested.
    named_frames: set = field(default_factory=set)  # Those of `excludable` that a request has named by number.
    excluded: set = field(default_factory=set)  # For good, as the registry has said. An optional frame is not.
    skipped: set = field(default_factory=set)  # Wedges that the watermark has passed without any frame.
    selected_frames: dict = field(default_factory=dict)  # By wedge index: what its durable result passes to a stage.
    non_hits: set = field(default_factory=set)  # The other frames of those results.

    @property
    def attachments(self):
        return self.info.attachments.values() if self.info.processor else ()

    def get_wedge_numbers(self, wedge_index, frame_count):
        numbers = range(wedge_index * self.info.wedge_size, (wedge_index + 1) * self.info.wedge_size)
        return {number for number in numbers if frame_count is None or number < frame_count}


class KnownState(NamedTuple):
    watermark: int
    completed_wedges: frozenset
    acknowledged: frozenset
    saved: frozenset
    failed: frozenset
    excluded: frozenset
    frame_count: int | None
    buffered: dict  # The frames that senders have announced and still hold, by sender.
    lost_results: dict
    accepted_extent: int
    send_time: float


def collect_numbers(gaps):
    return {number for gap in gaps for number in range(gap.first_frame, gap.last_frame + 1)}


class History:
    def __init__(self, scheduler):
        self._scheduler = scheduler
        self.runs, self.frame_sets = {}, defaultdict(FrameSetHistory)
        self.deleted_ids = set()  # Collections whose deletion has been requested.
        self.copies = CopyLedger(scheduler, self)
        self.stages = StageLedger(scheduler, self)
        self.finishing = FinishLedger(scheduler, self)
        self.reserved_ids = set()  # Of runs that are reserved, and not known to be created.
        self.released_objects = set()  # (series, number)
        self.highest_token = 0
        self.healing_time = None
        self._synced = {}  # (row, failure domains), by address.
        self._replicated_rows = set()  # (collection id, row), once one address of it was synced in two domains.
        self._grants, self._submissions, self._stale_tokens = {}, {}, set()
        self._uploaded_tokens = set()  # Their results were committed as objects on the receivers.
        # By token: the results that were committed inline, unless a reader has since got them as objects.
        self.inline_payloads = {}
        self._granted_frames = {}  # By token.

    # Runs

    def record_run(self, run):
        if run.on_gap == "exclude":
            self.frame_sets[run.frame_set_id].excludes_gaps = True
        if run.run_id not in self.runs:
            assert run.run_id not in self.deleted_ids, f"promise 1: {run.name} is created after its reservation expired"
            self.runs[run.run_id] = RunHistory(run)
            self.frame_sets[run.frame_set_id].expected_count = run.expected_frame_count
            self.reserved_ids.discard(run.run_id)
            for pointer in run.attachments.values():
                self.copies.check_acknowledgment(pointer.series, pointer.row)

    def list_live_runs(self):
        return [run.info for run_id, run in self.runs.items() if run_id not in self.deleted_ids]

    def has_live_run(self, run):
        return run.frame_set_id not in self.deleted_ids

    def record_deletion_request(self, run):
        self.deleted_ids.add(run.run_id)
        self.stages.force_deleted_ids.add(run.run_id)
        if all(other.frame_set_id != run.frame_set_id for other in self.list_live_runs()):
            self.deleted_ids.add(run.frame_set_id)

    def check_deletion(self, collection_id):
        if collection_id in self.reserved_ids:
            self.deleted_ids.add(collection_id)
        assert collection_id in self.deleted_ids, f"promise 1: collection {collection_id} is deleted without a request"

    # Frames

    def record_sync(self, failure_domain, series, row):
        synced_row, domains = self._synced.setdefault((series, row[0]), (row, set()))
        assert synced_row == row, f"promise 1: one address of {series} has two contents, {synced_row} and {row}"
        domains.add(failure_domain)
        if len(domains) > 1:
            self._replicated_rows.add((series.collection_id, row))

    def _pin_row(self, run, row):
        assert (run.frame_set_id, row) in self._replicated_rows, f"promise 1: {row} was not synced in two domains"
        frame_set = self.frame_sets[run.frame_set_id]
        pinned_row = frame_set.rows.setdefault(row[0], row)
        assert pinned_row == row, f"promise 1: frame {pinned_row} was replaced by {row}"
        frame_count = self._get_final_count(run)
        is_counted = frame_count is None or row[0] < frame_count
        assert is_counted, f"promise 1: frame {row[0]} is past the frame count {frame_set.frame_count}"

    def record_acknowledgment(self, run, row, session_id=None):
        """`session_id` is None for a frame that the sender did not send, because it was already saved."""
        if run.frame_set_id not in self.deleted_ids:
            self._pin_row(run, row)
            self.frame_sets[run.frame_set_id].acknowledged.add(row[0])
            if session_id is not None:
                self.copies.check_acknowledgment(Series(run.frame_set_id, session_id), row)

    def record_saved_rows(self, run, rows):
        for row in rows:
            if row[1]:  # Size 0 says that neither the frame nor its packed row can be read. The audit reads both.
                self._pin_row(run, row)
            self.frame_sets[run.frame_set_id].saved.add(row[0])

    def record_report(self, run, rows, failed_frames):
        self.record_saved_rows(run, rows)
        self.frame_sets[run.frame_set_id].failed.update(failed_frames)

    def is_needed(self, content):
        """Whether a client was told that this content is stored, at whichever address."""
        collection_id, origin, row = content
        if collection_id in self.deleted_ids:
            return False
        if origin is None:
            frame_set = self.frame_sets[collection_id]
            return frame_set.rows.get(row[0]) == row and row[0] not in frame_set.released
        run = self.runs.get(collection_id)
        if run is None or (Series(collection_id, origin), row[0]) in self.released_objects:
            return False
        pointers = [
            each for each in (*run.results.values(), *run.attachments) if each.object_id not in self.inline_payloads
        ]
        return any((pointer.series.origin, pointer.row) == (origin, row) for pointer in pointers)

    def predates_repeat(self, series, number):
        """Whether the release of this copy still stands, although a later session has stored the frame again."""
        return series.holds_frames and series.origin < self.frame_sets[series.collection_id].repeat_session_ids.get(
            number, 0
        )

    def is_registered(self, content):
        """Whether the registry is known to refer to this content, so that it can list its loss."""
        collection_id, origin, row = content
        return self.is_needed(content) and (origin is not None or row[0] in self.frame_sets[collection_id].saved)

    def get_acknowledged_frames(self, run, partition):
        return {number for number in self.frame_sets[run.frame_set_id].acknowledged if number in partition}

    @staticmethod
    def check_opened_session(expected_frames, saved_frames):
        missing = sorted(expected_frames - set(saved_frames))
        assert not missing, f"promise 1: a new session is told that the acknowledged frames {missing} are not saved"

    def check_frame_timeout(self, name, row, submit_time, timeout):
        if self.healing_time is not None:
            waited_seconds = submit_time + timeout - max(submit_time, self.healing_time)
            assert waited_seconds < RECOVERY_SECONDS, f"liveness: {name} got no acknowledgment for {row} after healing"

    def check_frame_table(self, run, known, numbers, rows):
        self.record_saved_rows(run, rows)
        denied = sorted((known.acknowledged | known.saved).intersection(numbers) - {row[0] for row in rows})
        assert not denied, f"promise 1: a read says that the acknowledged frames {denied} are not saved"

    # Exclusions

    def record_exclusion_request(self, run, numbers):
        self.runs[run.run_id].excludable.update(numbers)
        self.record_excludable_gaps(run, numbers)

    def record_excludable_gaps(self, run, numbers):
        frame_set = self.frame_sets[run.frame_set_id]
        frame_set.excludable_gaps.update(set(numbers) - frame_set.saved)

    def get_excludable_frames(self, run_id):
        history = self.runs[run_id]
        if self.stages.get_parent(history.info):
            return self.stages.get_excludable_frames(history)
        return history.excludable | self.frame_sets[history.info.frame_set_id].excludable_gaps

    def _find_last_wedge_frames(self, run):
        """Return the frames after each count that was in effect, up to the end of the wedge of any run."""
        sizes = {other.info.wedge_size for other in self.runs.values() if other.info.frame_set_id == run.frame_set_id}
        counts = self.frame_sets[run.frame_set_id].stored_counts
        return {number for count in counts for size in sizes for number in range(count, -(-count // size) * size)}

    def check_omission(self, run, numbers):
        allowed = self.get_excludable_frames(run.run_id) | self.frame_sets[run.frame_set_id].discarded
        unrequested = sorted(set(numbers) - allowed - self._find_last_wedge_frames(run))
        assert not unrequested, f"promise 4: the frames {unrequested} are excluded without a request"

    def record_exclusion(self, run, numbers):
        history = self.runs[run.run_id]
        history.excluded.update(numbers)
        self.check_omission(run, history.excluded)
        for wedge_index in history.results:
            self._check_winner(run.run_id, wedge_index)

    # Leases

    def copy_saved_frames(self):
        return {frame_set_id: set(frame_set.saved) for frame_set_id, frame_set in self.frame_sets.items()}

    def record_grant(self, run, grant, token_floor, saved_frames):
        """`token_floor` is the highest token that any worker had when the claim was sent.

        `saved_frames` is the result of `copy_saved_frames` at that time.
        """
        self.record_run(run)
        token, wedge = grant.token, (run.run_id, grant.wedge_index)
        assert token > token_floor, f"promise 2: token {token} is granted after token {token_floor}"
        assert token not in self._grants, f"promise 2: token {token} is granted twice"
        self._grants[token], self.highest_token = wedge, max(self.highest_token, token)
        rows = unpack_rows(grant.table)
        self.record_saved_rows(run, rows)
        first_frame = grant.wedge_index * run.wedge_size
        excluded = list(decode_bitmap(grant.excluded_frames)) if grant.excluded_frames else []
        self.check_omission(run, excluded)
        self._granted_frames[token] = {row[0] for row in rows}
        self.stages.check_grant(run, grant.wedge_index, self._granted_frames[token])
        numbers = sorted([row[0] for row in rows] + excluded)
        is_consecutive = numbers == list(range(first_frame, first_frame + len(numbers)))
        assert rows and is_consecutive, f"promise 4: wedge {grant.wedge_index} is granted with the frames {rows}"
        is_whole = len(numbers) == run.wedge_size
        assert is_whole or self.finishing.is_requested(run), f"promise 4: wedge {grant.wedge_index} is short"
        omitted_frames = set(range(first_frame, first_frame + run.wedge_size)) - self._granted_frames[token]
        self.finishing.check_grant(run, omitted_frames, saved_frames.get(run.frame_set_id, set()))
        latest_tokens = self.runs[run.run_id].latest_tokens
        latest_tokens[grant.wedge_index] = max(latest_tokens.get(grant.wedge_index, 0), token)
        self._check_winner(*wedge)

    def record_stale_token(self, grant):
        if grant.run_id not in self.deleted_ids:
            self._stale_tokens.add(grant.token)
            self._check_winner(grant.run_id, grant.wedge_index)

    def is_token(self, object_id):
        return object_id in self._grants

    def is_stale(self, grant):
        latest_token = self.runs[grant.run_id].latest_tokens[grant.wedge_index]
        return grant.token in self._stale_tokens or grant.token < latest_token

    @staticmethod
    def check_renewal(grant, was_stale):
        assert not was_stale, f"promise 2: token {grant.token} was renewed after it became stale"

    def record_submission(self, pointer, payload=None):
        self._submissions[pointer.object_id] = pointer
        if payload is None:
            self._uploaded_tokens.add(pointer.object_id)
        else:
            self.inline_payloads[pointer.object_id] = payload

    def _check_payload(self, result):
        token = result.pointer.object_id
        if result.payload is None:
            assert token in self._uploaded_tokens, f"promise 2: the inline result of token {token} has no payload"
            self.inline_payloads.pop(token, None)
        else:
            assert result.payload == self.inline_payloads.get(token), f"promise 2: token {token} has another payload"

    def record_result(self, wedge_index, pointer):
        run_id, token = pointer.collection_id, pointer.object_id
        is_submitted = self._submissions.get(token) == pointer and self._grants[token] == (run_id, wedge_index)
        assert is_submitted, f"promise 2: no worker committed {pointer} for wedge {wedge_index}"
        is_new = wedge_index not in self.runs[run_id].results
        accepted = self.runs[run_id].results.setdefault(wedge_index, pointer)
        if is_new and token not in self.inline_payloads:
            self.copies.check_acknowledgment(pointer.series, pointer.row)
        assert accepted == pointer, f"promise 2: wedge {wedge_index} has two results, {accepted} and {pointer}"
        self._check_winner(run_id, wedge_index)

    def _check_winner(self, run_id, wedge_index):
        run = self.runs[run_id]
        if pointer := run.results.get(wedge_index):
            token, latest_token = pointer.object_id, run.latest_tokens[wedge_index]
            assert token not in self._stale_tokens, f"promise 2: token {token} is both stale and accepted"
            assert token == latest_token, f"promise 2: token {token} is accepted, and token {latest_token} is granted"
            excluded = sorted(self._granted_frames[token] & run.excluded)
            assert not excluded, f"promise 2: the excluded frames {excluded} are in the result of token {token}"

    # Reads

    def get_known_state(self, run):
        history, frame_set = self.runs[run.run_id], self.frame_sets[run.frame_set_id]
        sets = map(
            frozenset, (history.results, frame_set.acknowledged, frame_set.saved, frame_set.failed, history.excluded)
        )
        return KnownState(history.watermark, *sets, frame_set.frame_count, *self.finishing.get_known_state(run))

    def _get_final_count(self, run):
        frame_count = self.frame_sets[run.frame_set_id].frame_count
        return None if frame_count is None or self.finishing.may_be_withdrawn(run, frame_count) else frame_count

    def record_declared_count(self, run, frame_count):
        frame_set = self.frame_sets[run.frame_set_id]
        self.finishing.check_declared_count(run, frame_count)
        if self.finishing.may_be_withdrawn(run, frame_count):
            return
        assert self._get_final_count(run) in (None, frame_count), f"promise 4: the frame count changed to {frame_count}"
        frame_set.frame_count = frame_count
        excluded = sorted(number for number in frame_set.rows if number >= frame_count)
        assert not excluded, f"promise 1: the frame count {frame_count} excludes the saved frames {excluded}"

    def check_status(self, run, known, status):
        history, frame_set = self.runs[run.run_id], self.frame_sets[run.frame_set_id]
        defects = [finding.detail for finding in status.findings if finding.title == DEFECT_TITLE]
        assert not defects, f"status: {defects}"
        watermark = status.watermark
        assert watermark >= known.watermark, f"promise 4: the watermark fell from {known.watermark} to {watermark}"
        assert watermark not in known.completed_wedges, f"promise 4: the watermark stops at the result {watermark}"
        history.watermark = max(history.watermark, watermark)
        submitted = {self._grants[token] for token in self._submissions}
        excluded = collect_numbers(status.excluded_frames)
        self.check_omission(run, excluded)
        self.record_exclusion(run, {number for number in excluded if number < watermark * run.wedge_size})
        unlisted = [
            number for number in known.excluded - excluded if not status.is_finished or number < status.frame_count
        ]
        assert not unlisted, f"promise 5: the excluded frames {unlisted} are not listed"
        if run.on_gap == "exclude":
            blocking = sorted(known.failed & collect_numbers(status.gaps) - excluded)
            assert not blocking, f"promise 3: the reported gaps {blocking} are not excluded, although on_gap says so"
        history.skipped |= {
            index for index in range(watermark) if history.get_wedge_numbers(index, status.frame_count) <= excluded
        }
        is_covered = all((run.run_id, index) in submitted or index in history.skipped for index in range(watermark))
        wedge_count = max([status.wedge_count, *(-(-count // run.wedge_size) for count in frame_set.stored_counts)])
        assert watermark <= wedge_count, f"promise 4: the watermark {watermark} is past the last wedge"
        assert is_covered, f"promise 4: the watermark {watermark} is past a wedge without a commit"
        assert status.completed_wedge_count >= len(known.completed_wedges), "promise 2: status omits a result"
        if status.is_finished and not status.is_frame_count_provisional:
            self.record_declared_count(run, status.frame_count)
        elif known.frame_count is not None:
            assert self.finishing.may_be_withdrawn(run, known.frame_count), "promise 4: a declared count is withdrawn"
        gaps = collect_numbers(status.gaps)
        denied = sorted(known.acknowledged & collect_numbers(gap for gap in status.gaps if not gap.is_pending))
        assert not denied, f"promise 1: the acknowledged frames {denied} are listed as final gaps"
        extent = status.saved_frame_count + len(gaps)
        saved = set(range(extent)) - gaps
        assert len(saved) == status.saved_frame_count, f"promise 5: the gaps {gaps} are not the unsaved frames"
        assert status.frame_count in (None, extent), f"promise 5: saved frames and gaps add up to {extent}"
        replicated = {row[0] for collection_id, row in self._replicated_rows if collection_id == run.frame_set_id}
        assert saved <= replicated, f"promise 5: the frames {saved - replicated} are neither stored nor gaps"
        unlisted = sorted(number for number in known.failed if number >= extent)
        assert status.is_finished or not unlisted, f"promise 5: the failed frames {unlisted} are not gaps"
        missing = (known.saved | known.acknowledged if status.is_drained else known.saved) - saved
        assert not missing, f"promise 1: status says that the frames {sorted(missing)} are not saved"
        below_watermark = set(range(min(watermark * run.wedge_size, extent)))
        assert below_watermark <= saved | excluded, f"promise 4: the watermark {watermark} is past a gap"
        self.finishing.check_status(run, known, status)
        frame_set.saved |= saved

    def check_results(self, run, known, results):
        history = self.runs[run.run_id]
        frame_count = known.frame_count if known.frame_count == self._get_final_count(run) else None
        for result in results:
            self._check_payload(result)
            self.record_result(result.wedge_index, result.pointer)
            excluded = set(decode_bitmap(result.excluded_frames)) if result.excluded_frames else set()
            self.record_exclusion(run, excluded)
            unlisted = (
                history.get_wedge_numbers(result.wedge_index, frame_count)
                - excluded
                - self._granted_frames[result.pointer.object_id]
            )
            if frame_count is None:  # The result then ends at a count that nobody may have been told.
                highest_number = max(excluded | self._granted_frames[result.pointer.object_id])
                unlisted -= {number for number in unlisted - known.saved if number > highest_number}
            assert not unlisted, f"promise 5: the frames {sorted(unlisted)} are neither in their result nor listed"
        indexes, commit_order = [result.wedge_index for result in results], self.runs[run.run_id].commit_order
        assert len(set(indexes)) == len(indexes), f"promise 2: a wedge is listed twice in {indexes}"
        assert [result.cursor for result in results] == list(range(1, len(results) + 1)), "promise 2: a cursor skips"
        passed = set(range(known.watermark)) - history.skipped
        missing = (known.completed_wedges | passed) - set(indexes)
        assert not missing, f"promise 2: the accepted results of the wedges {sorted(missing)} are not listed"
        commit_order += indexes[len(commit_order) :]
        assert commit_order[: len(indexes)] == indexes, f"promise 2: the commit order changed to {indexes}"
