"""Decides which wedges a claim gets, and describes their grants.

Rules:
- Each unfinished run serves claims in proportion to its priority. All finished runs together compete as one.
- Of the runs with one priority, at most `MAX_COMPETING_RUN_COUNT` finished and as many unfinished ones compete for a
  claim. Further ones take turns with them, so the cost of a claim does not grow with the number of waiting runs.
- A claim gets several wedges only up to its worker's share of the run's backlog. A suspect worker gets one, and a wedge
  that has lost a lease comes alone, so that a wedge which kills its worker delays no other one again.
- A wedge is not granted while one of its frames is known to be unreachable.
- A worker that cannot read the archive files of a run gets none of its released wedges, and so delays none of them.
- A worker that has the archive passes over a wedge that an archiver is fetching, for a limited time.
"""

import itertools

import msgspec
from pyroaring import AbstractBitMap, BitMap

from wedgeline.errors import UnavailableError
from wedgeline.protocol import control, limits
from wedgeline.registry import bitmaps
from wedgeline.registry.model.packed_parts import PartMissError
from wedgeline.registry.model.run import Run
from wedgeline.registry.parking import PendingCall, Topic, TopicKind
from wedgeline.registry.run_index import RunQueue, get_run_class
from wedgeline.registry.runs.archived_records import (
    create_archive_offer,
    find_archived_wedges,
    find_released_attachments,
    find_unreachable_wedges,
    locate_archived_frames,
    locate_archived_objects,
)
from wedgeline.registry.runs.code_identity import describe_claim_mismatch
from wedgeline.registry.runs.scheduler import Lease, Scheduler, has_lost_lease
from wedgeline.registry.state import State

MAX_CLAIM_FRAME_COUNT = 1 << 14  # The wedges of a claim that gets several have at most this many frames.
MIN_SHARE_DIVISOR = 4  # A worker asks for 0.2 s of work, so the smallest share is 50 ms of work.
TABLE_WAIT_SECONDS = 5.0  # A claim waits this long past its deadline for the packed rows of a ready wedge.
GRANT_CREDIT = 1 << 40  # The credit that one grant is worth.
MAX_COMPETING_RUN_COUNT = 16
# A claim examines at most this many runs of one queue. If none has a wedge for it, its next attempt continues there.
MAX_EXAMINED_RUN_COUNT = 256
FINISHED_RUNS = 0  # The key under which the finished runs compete.


def select_weighted(weights: dict[int, int], credits: dict[int, int]) -> int:
    """Smooth weighted round robin: over time, each key is selected in proportion to its weight.

    Credits are fractions of a grant. A debt therefore lasts about one round, whichever weights it arose under.
    """
    unit = GRANT_CREDIT // (total_weight := sum(weights.values()))
    for key, weight in weights.items():
        credits[key] = credits.get(key, 0) + weight * unit
    selected_key = max(weights, key=credits.__getitem__)
    credits[selected_key] -= total_weight * unit
    return selected_key


def validate_claim(request: control.ClaimWedge) -> None:
    duration, digest_count = request.lease_duration, len(request.code_digests)
    limits.validate_range("lease_duration", duration, limits.MIN_LEASE_DURATION, limits.MAX_LEASE_DURATION)
    limits.validate_range("the number of code_digests", digest_count, 0, limits.MAX_CLAIM_DIGEST_COUNT)
    limits.validate_range("wedge_count", request.wedge_count, 1, limits.MAX_CLAIM_WEDGE_COUNT)


class ClaimHandler:
    def __init__(self, state: State, scheduler: Scheduler) -> None:
        self._state = state
        self._scheduler = scheduler
        self._credits: dict[str, dict[int, int]] = {}  # The credits are keyed by processor, and then by run id.
        self._is_table_awaited = False  # The present claim has passed over a wedge whose packed rows are being read.
        self.examined_run_count = 0  # All claims together have examined this many runs.

    def claim_wedge(self, call: PendingCall, request: control.ClaimWedge) -> control.Reply | Topic:
        validate_claim(request)
        scheduler = self._scheduler
        if leases := scheduler.repeat_claim(call.client_id, request.request_key):
            tables = {lease: lease.run.get_wedge_table(lease.wedge.wedge_index) for lease in leases}
            return self._describe_grants(request, leases[0].run, tables)
        self._is_table_awaited, is_suspect = False, scheduler.is_suspect(request.worker_id)
        is_yielding = scheduler.is_yielding(request.processor)
        selection = self._select_wedges(call, request, is_suspect, False) if is_yielding else None
        if selection := selection or self._select_wedges(call, request, is_suspect, allows_repeated_failure=True):
            run, tables_by_index = selection
            return self._describe_grants(
                request, run, scheduler.grant_wedges(call.client_id, request, run, tables_by_index)
            )
        if self._state.clock.monotonic >= call.deadline + TABLE_WAIT_SECONDS * self._is_table_awaited:
            return self.describe_no_work(request)
        digests = frozenset(request.code_digests.items())
        return Topic(
            TopicKind.CLAIM, request.processor, is_suspect, request.fingerprint, request.unreadable_run_ids, digests
        )

    def _select_wedges(
        self, call: PendingCall, request: control.ClaimWedge, is_suspect: bool, allows_repeated_failure: bool
    ) -> tuple[Run, dict[int, bytes]] | None:
        """Return a run, and the table of each of its wedges to grant, by wedge index."""
        candidates: dict[Run, tuple[int, AbstractBitMap]] = {}
        queues = self._state.run_index.get_queues(request.processor)
        for queue in queues.values():
            candidates |= self._find_candidates(queue, request, is_suspect, allows_repeated_failure)
        while candidates:
            run = self._select_run(request.processor, list(candidates))
            if (run_class := get_run_class(run)) and len(queues[run_class]) > MAX_COMPETING_RUN_COUNT:
                queues[run_class].move_to_end(run.run_id)
            wedge_index, omitted_wedges = candidates.pop(run)
            try:
                tables = {wedge_index: run.get_wedge_table(wedge_index)}
            except PartMissError:
                self._is_table_awaited = True
            except UnavailableError:
                continue  # Other runs may still be readable.
            else:
                if request.wedge_count > 1 and not is_suspect and not has_lost_lease(run.wedges.get(wedge_index)):
                    further_count = self._compute_share(call, request, run) - 1
                    tables |= self._select_further_wedges(run, wedge_index, further_count, omitted_wedges)
                return run, tables
        return None

    def _find_candidates(
        self, queue: RunQueue, request: control.ClaimWedge, is_suspect: bool, allows_repeated_failure: bool
    ) -> dict[Run, tuple[int, AbstractBitMap]]:
        """Return the next wedge and the omitted wedges of the first runs of `queue` that have a wedge for `request`."""
        now, candidates, skipped_runs = self._state.clock.service, {}, []
        for run in itertools.islice(queue.values(), MAX_EXAMINED_RUN_COUNT):
            self.examined_run_count += 1
            if not describe_claim_mismatch(run.record, request):
                omitted_wedges = self._find_omitted_wedges(request, run)
                if (index := run.find_next_wedge(now, is_suspect, allows_repeated_failure, omitted_wedges)) is not None:
                    candidates[run] = index, omitted_wedges
            if run not in candidates:
                skipped_runs.append(run)
            elif len(candidates) == MAX_COMPETING_RUN_COUNT:
                break
        for run in skipped_runs if len(queue) > MAX_EXAMINED_RUN_COUNT else ():
            queue.move_to_end(run.run_id)
        return candidates

    def _find_omitted_wedges(self, request: control.ClaimWedge, run: Run) -> AbstractBitMap:
        """Return the wedges that the worker of `request` must not get now, although they may be ready."""
        wedge_indexes = find_unreachable_wedges(self._state, run)
        if run.run_id in request.unreadable_run_ids:
            wedge_indexes = wedge_indexes | find_archived_wedges(self._state, run)
        if request.writes_drafts and run.archiving:
            now = self._state.clock.service
            wedge_indexes = wedge_indexes | BitMap(index for index, deadline in run.archiving.items() if deadline > now)
        return wedge_indexes

    def _select_run(self, processor: str, runs: list[Run]) -> Run:
        if len(runs) == 1:
            return runs[0]
        unfinished: dict[int, int] = {}
        finished: dict[int, int] = {}
        for run in sorted(runs, key=lambda run: run.run_id):
            (finished if run.frame_set.is_finished else unfinished)[run.run_id] = run.record.priority
        credits = self._credits.setdefault(processor, {})
        if len(credits) > 2 * len(runs) + 1000:
            credits.clear()
        run_id = select_weighted(unfinished | ({FINISHED_RUNS: max(finished.values())} if finished else {}), credits)
        return self._state.runs[select_weighted(finished, credits) if run_id == FINISHED_RUNS else run_id]

    def _compute_share(self, call: PendingCall, request: control.ClaimWedge, run: Run) -> int:
        """Return how many wedges of `run` the claim may get, so that each busy or waiting worker can have as many.

        The leases that the worker still holds do not count against it, because a slot claims only when it is free.
        With more workers than wedges an even share is 1, so each wedge would cost its own messages when the coordinator
        has the most clients. The share is therefore at least a part of `wedge_count`, which is small for slow wedges.
        """
        held_count = run.lease_counts.get(request.worker_id, 0)
        waiting_count = self._state.parked.count_claims(request.processor, call)
        worker_count = len(run.lease_counts) + (not held_count) + waiting_count
        share = -(-(len(run.ready) + len(run.leased) - held_count) // worker_count)
        share = max(share, request.wedge_count // MIN_SHARE_DIVISOR)
        return min(share, request.wedge_count, max(MAX_CLAIM_FRAME_COUNT // run.info.wedge_size, 1))

    def _select_further_wedges(
        self, run: Run, first_index: int, count: int, omitted_wedges: AbstractBitMap
    ) -> dict[int, bytes]:
        """Return the tables of up to `count` ready wedges after `first_index`, by wedge index."""
        tables = {}
        for index in itertools.islice(bitmaps.iter_from(run.ready, first_index + 1), count):
            if index in omitted_wedges or has_lost_lease(run.wedges.get(index)):
                break
            try:
                tables[index] = run.get_wedge_table(index)
            except (PartMissError, UnavailableError):
                break
        return tables

    def _describe_grants(self, request: control.ClaimWedge, run: Run, tables: dict[Lease, bytes]) -> control.Grant:
        state = self._state
        first, *further = [self._describe_grant(request, lease, table) for lease, table in tables.items()]
        attachments = find_released_attachments(state, run)
        if not (further or attachments or request.needs_run_info):
            return first
        return msgspec.structs.replace(
            first,
            run_info=run.info if request.needs_run_info else None,
            archived_attachments=locate_archived_objects(state, run, attachments) if attachments else None,
            further_grants=further,
        )

    def _describe_grant(self, request: control.ClaimWedge, lease: Lease, table: bytes) -> control.Grant:
        state, run, wedge = self._state, lease.run, lease.wedge
        archived = offer = None
        if state.copies.archives:
            archived = locate_archived_frames(state, run.frame_set, run.get_wedge_frames(wedge.wedge_index))
            if not wedge.failure_count:  # The archive may be why an earlier attempt failed.
                offer = create_archive_offer(state, run, wedge.wedge_index, table)
            if offer and not offer.has_wedge and request.writes_drafts:
                run.drafting.add(wedge.wedge_index)
        return control.Grant(
            wedge.run_id,
            wedge.wedge_index,
            lease.terms.token,
            wedge.failure_count,
            table,
            run.frame_set.record.stripe_size,
            run.encode_excluded_frames(wedge.wedge_index),
            archived,
            archive_offer=offer,
        )

    def describe_no_work(self, request: control.ClaimWedge) -> control.NoWork:
        wedge_count = open_run_count = 0
        reason = None
        for run in self._state.run_index.list_undrained_runs(request.processor):
            self.examined_run_count += 1
            mismatch = describe_claim_mismatch(run.record, request)
            if not mismatch and run.record.is_paused:
                open_run_count += 1
                if run.backlog_wedge_count:
                    reason = f"run {run.info.name} is paused; `wedgeline run resume {run.info.name}` resumes it"
            elif not mismatch:
                is_unreadable = run.run_id in request.unreadable_run_ids
                unreadable_count = len(find_archived_wedges(self._state, run)) if is_unreadable else 0
                wedge_count += run.backlog_wedge_count - unreadable_count
                if unreadable_count:
                    reason = f"run {run.info.name} has wedges that are only in the archive; mount it on this host"
                elif find_unreachable_wedges(self._state, run):
                    reason = (
                        f"run {run.info.name} has wedges with unreachable frames; `wedgeline status` has the remedy"
                    )
                open_run_count += not run.frame_set.is_closed or run.expects_parent_result
            elif run.backlog_wedge_count:
                reason = mismatch
        return control.NoWork(wedge_count, open_run_count, reason)
