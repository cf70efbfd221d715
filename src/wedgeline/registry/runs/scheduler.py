"""Claims, leases and commits.

Rules:
- A token is valid only while it is the open lease of its wedge. Checking it and accepting a result are one step.
- Grants, permits, revocations and commits are persisted. Renewals are not.
- A claim gets several wedges only up to its share of the ready ones. The end of a lease that its worker has not started
  is no failure. The next grant of that wedge comes alone and counts as started, so a wedge that kills workers before
  their first renewal is still shown as failing, and delays no other.
- An inline result is stored in the record of its wedge, so it is durable exactly when its acceptance is.
- A lease stores the unsaved frames that its grant omits. The commit excludes them in the transaction of the result.
- The first accepted result pins the fingerprint of a run. The leases of other fingerprints are revoked before it.
- Each unfinished run gets grants in proportion to its priority. All finished runs together compete as one.
- After a wedge has failed again, wedges that failed more than once yield to all others for as long as that attempt
  took. Wedges that hang therefore take at most half of a lone worker's time while other work waits.
- A worker is *suspect* while its last attempt is a failure. It waits out the full backoff of a failing wedge, and its
  failures do not lengthen the backoff for other workers.
- A wedge is not granted while one of its frames is known to be unreachable.
- A worker that cannot read the archive files of a run gets none of its released wedges, and so delays none of them.
- A worker that has the archive passes over a wedge that an archiver is fetching, for a limited time.
"""

import contextlib
import itertools
import math
from dataclasses import dataclass

import msgspec
from pyroaring import BitMap

from wedgeline.backoff import compute_backoff
from wedgeline.errors import InvalidRequestError, StaleTokenError, UnavailableError
from wedgeline.protocol import control, limits
from wedgeline.protocol.permits import compute_write_permit
from wedgeline.protocol.records import ObjectPointer, decode_bitmap
from wedgeline.registry import bitmaps
from wedgeline.registry.clock import MAX_RESTART_COUNT
from wedgeline.registry.model.packed_parts import PartMissError
from wedgeline.registry.model.run import COUNTER_LIMIT, Run
from wedgeline.registry.parking import PendingCall, Topic, TopicKind
from wedgeline.registry.runs.archived_records import (
    create_archive_offer,
    find_archived_wedges,
    find_released_attachments,
    find_unreachable_wedges,
    locate_archived_frames,
    locate_archived_objects,
)
from wedgeline.registry.runs.code_identity import describe_claim_mismatch, find_code_mismatch, pin_code_digests
from wedgeline.registry.runs.groups import count_groups
from wedgeline.registry.runs.stages import pass_result_to_stages
from wedgeline.registry.schema import StoredLease, StoredResult, WedgeRecord
from wedgeline.registry.state import State

INITIAL_BACKOFF = 0.5
MAX_BACKOFF = 30.0
# A coordinator on a busy host accepts this many reconnects, besides the calls of the clients that are back.
MIN_RECONNECTS_PER_SECOND = 400
MAX_SUSPECT_COUNT = 20_000
FIRST_EVENT_COUNT = 4
MAX_EVENT_COUNT = 24
MAX_EVENT_DETAIL_LENGTH = 1000
MAX_CLAIM_FRAME_COUNT = 1 << 14  # The wedges of a claim that gets several have at most this many frames.
TABLE_WAIT_SECONDS = 5.0  # A claim waits this long past its deadline for the packed rows of a ready wedge.
GRANT_CREDIT = 1 << 40  # The credit that one grant is worth.
FINISHED_RUNS = 0  # The key under which the finished runs compete.


@dataclass(eq=False, slots=True)
class Lease:
    run: Run
    wedge: WedgeRecord
    terms: StoredLease
    start_time: float
    deadline: float
    is_started: bool
    restart_count: int = 0  # Outages have started this many terms since the holder's last request.
    unreadable_run_ids: tuple[int, ...] = ()  # The ids come from the claim, and are not persisted.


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


def normalize_hit_frames(lease: Lease, data: bytes) -> bytes:
    hit_frames = decode_bitmap(data)
    if other_frames := hit_frames - lease.run.get_wedge_frames(lease.wedge.wedge_index):
        raise InvalidRequestError(f"hit frame {other_frames.min()} is not a frame of wedge {lease.wedge.wedge_index}")
    return bitmaps.serialize_bitmap(hit_frames)


def has_lost_lease(wedge: WedgeRecord | None) -> bool:
    """Return whether a lease of the wedge has ended in another way than by a release without an error."""
    return wedge is not None and any(event[0] not in ("granted", "released") for event in wedge.events)


def validate_inline_result(pointer: ObjectPointer, payload: bytes) -> None:
    if len(payload) > limits.MAX_INLINE_RESULT_SIZE:
        limit = limits.MAX_INLINE_RESULT_SIZE
        raise InvalidRequestError(f"the inline result has {len(payload)} bytes, expected at most {limit}")
    if pointer != ObjectPointer.create(pointer.collection_id, pointer.object_id, payload):
        raise InvalidRequestError(f"the inline result of token {pointer.object_id} does not match its pointer")


def validate_holder(lease: Lease, client_id: str) -> None:
    if lease.terms.client_id != client_id:
        raise StaleTokenError(f"token {lease.terms.token} belongs to the lease of another client")


class Scheduler:
    def __init__(self, state: State) -> None:
        self._state = state
        self.leases: dict[int, Lease] = {}  # The leases are keyed by token.
        self._earliest_deadline = math.inf  # No lease expires before it.
        # The leases are keyed by client id, and then by the request key of their claim.
        self._leases_by_client: dict[str, dict[str, list[Lease]]] = {}
        self._suspect_worker_ids: dict[str, None] = {}  # The oldest suspect is first.
        self._credits: dict[str, dict[int, int]] = {}  # The credits are keyed by processor, and then by run id.
        self._yield_deadlines: dict[str | None, float] = {}  # The deadlines are keyed by processor.
        self._is_table_awaited = False  # The present claim has passed over a wedge whose packed rows are being read.

    def claim_wedge(self, call: PendingCall, request: control.ClaimWedge) -> control.Reply | Topic:
        if grant := self.grant_wedges(call, request):
            return grant
        deadline = call.deadline + TABLE_WAIT_SECONDS * self._is_table_awaited
        if request.is_prefetch or self._state.clock.monotonic >= deadline:
            return self.describe_no_work(request)
        is_suspect, digests = request.worker_id in self._suspect_worker_ids, frozenset(request.code_digests.items())
        return Topic(
            TopicKind.CLAIM, request.processor, is_suspect, request.fingerprint, request.unreadable_run_ids, digests
        )

    def grant_wedges(
        self, call: PendingCall, request: control.ClaimWedge, may_grant: bool = True
    ) -> control.Grant | None:
        """Return the open grants of a repeated claim, or else new ones. Return None if no wedge can be granted now."""
        limits.validate_range(
            "lease_duration", request.lease_duration, limits.MIN_LEASE_DURATION, limits.MAX_LEASE_DURATION
        )
        limits.validate_range("the number of code_digests", len(request.code_digests), 0, limits.MAX_CLAIM_DIGEST_COUNT)
        limits.validate_range("wedge_count", request.wedge_count, 1, limits.MAX_CLAIM_WEDGE_COUNT)
        if leases := self._list_claim_leases(call.client_id, request.request_key):
            for lease in leases:
                self._start_term(lease, self._state.clock.service)
            tables = [lease.run.get_wedge_table(lease.wedge.wedge_index) for lease in leases]
            return self._describe_grants(request, leases, tables)
        self._is_table_awaited = False
        if not may_grant:
            return None
        is_yielding = self._state.clock.service < self._yield_deadlines.get(request.processor, 0.0)
        selection = self._select_wedges(call, request, allows_repeated_failure=False) if is_yielding else None
        if not (selection := selection or self._select_wedges(call, request, allows_repeated_failure=True)):
            return None
        run, tables_by_index = selection
        leases = [
            self._grant_wedge(call.client_id, request, run, index, is_first=position == 0)
            for position, index in enumerate(tables_by_index)
        ]
        return self._describe_grants(request, leases, list(tables_by_index.values()))

    def _list_claim_leases(self, client_id: str, request_key: str) -> list[Lease]:
        return list(self._leases_by_client.get(client_id, {}).get(request_key, ()))

    def _select_wedges(
        self, call: PendingCall, request: control.ClaimWedge, allows_repeated_failure: bool
    ) -> tuple[Run, dict[int, bytes]] | None:
        """Return a run, and the table of each of its wedges to grant, by wedge index."""
        runs, now = self._state.runs, self._state.clock.service
        is_suspect = request.worker_id in self._suspect_worker_ids
        candidates = {}
        for run in self._state.list_undrained_runs(request.processor):
            has_work = (run.ready or run.waiting) and not run.record.is_paused
            if has_work and not describe_claim_mismatch(run.record, request):
                omitted_wedges = find_unreachable_wedges(self._state, run) | self._find_unreadable_wedges(request, run)
                if request.writes_drafts and run.archiving:
                    omitted_wedges |= BitMap(index for index, deadline in run.archiving.items() if deadline > now)
                index = run.find_next_wedge(now, is_suspect, allows_repeated_failure, omitted_wedges)
                if index is not None and (not request.is_prefetch or self._compute_share(call, request, run)):
                    candidates[run.run_id] = index, omitted_wedges
        while candidates:
            run = self._select_run(request.processor, [runs[run_id] for run_id in candidates])
            wedge_index, omitted_wedges = candidates.pop(run.run_id)
            try:
                tables = {wedge_index: run.get_wedge_table(wedge_index)}
            except PartMissError:
                self._is_table_awaited = True
            except UnavailableError:
                continue  # Other runs may still be readable.
            else:
                if request.wedge_count > 1 and not is_suspect and not has_lost_lease(run.wedges.get(wedge_index)):
                    count = self._compute_share(call, request, run) - 1
                    tables |= self._select_further_wedges(run, wedge_index, count, omitted_wedges)
                return run, tables
        return None

    def _compute_share(self, call: PendingCall, request: control.ClaimWedge, run: Run) -> int:
        """Return how many of the ready wedges of `run` the claim may get, so that each worker can hold as many.

        The share of a prefetch is rounded down, and may be zero, so that the last wedges go to idle workers.
        """
        waiting_count = self._state.parked.count_claims(request.processor) - (call.topic is not None)
        worker_count = len(run.lease_counts) + (request.worker_id not in run.lease_counts) + max(waiting_count, 0)
        wedge_count, held_count = len(run.ready) + len(run.leased), run.lease_counts.get(request.worker_id, 0)
        share = (wedge_count // worker_count if request.is_prefetch else -(-wedge_count // worker_count)) - held_count
        return min(max(share, 0), request.wedge_count, max(MAX_CLAIM_FRAME_COUNT // run.info.wedge_size, 1))

    def _select_further_wedges(
        self, run: Run, first_index: int, count: int, omitted_wedges: BitMap
    ) -> dict[int, bytes]:
        """Return the tables of up to `count` ready wedges after `first_index`, by wedge index."""
        tables = {}
        with contextlib.suppress(PartMissError, UnavailableError):
            for index in itertools.islice(run.ready.iter_equal_or_larger(first_index + 1), max(count, 0)):
                if index in omitted_wedges or has_lost_lease(run.wedges.get(index)):
                    break
                tables[index] = run.get_wedge_table(index)
        return tables

    def _find_unreadable_wedges(self, request: control.ClaimWedge, run: Run) -> BitMap:
        return find_archived_wedges(self._state, run) if run.run_id in request.unreadable_run_ids else BitMap()

    def _select_run(self, processor: str, runs: list[Run]) -> Run:
        if len(runs) == 1:
            return runs[0]
        unfinished: dict[int, int] = {}
        finished: dict[int, int] = {}
        for run in runs:
            (finished if run.frame_set.is_finished else unfinished)[run.run_id] = run.record.priority
        credits = self._credits.setdefault(processor, {})
        if len(credits) > 2 * len(runs) + 1000:
            credits.clear()
        run_id = select_weighted(unfinished | ({FINISHED_RUNS: max(finished.values())} if finished else {}), credits)
        return self._state.runs[select_weighted(finished, credits) if run_id == FINISHED_RUNS else run_id]

    def _grant_wedge(
        self, client_id: str, request: control.ClaimWedge, run: Run, wedge_index: int, is_first: bool
    ) -> Lease:
        fingerprint = request.fingerprint if run.record.fingerprint is None else None
        wedge = run.wedges.setdefault(wedge_index, WedgeRecord(run.run_id, wedge_index))
        token = self._state.allocate_id()
        omitted_frames = run.get_wedge_range(wedge_index) - run.frame_set.saved - run.excluded
        wedge.lease = StoredLease(
            token,
            client_id,
            request.request_key,
            request.worker_id,
            request.lease_duration,
            fingerprint,
            omitted_frames=bitmaps.serialize_bitmap(omitted_frames) if omitted_frames else None,
            is_started=(is_first and not request.is_prefetch) or has_lost_lease(wedge),
        )
        lease = self._open_lease(run, wedge, wedge.lease)
        lease.unreadable_run_ids = request.unreadable_run_ids
        self._save_event(lease, "granted")
        return lease

    def _describe_grants(self, request: control.ClaimWedge, leases: list[Lease], tables: list[bytes]) -> control.Grant:
        run = leases[0].run
        attachments = find_released_attachments(self._state, run)
        first, *further = (self._describe_grant(request, *pair) for pair in zip(leases, tables, strict=True))
        return msgspec.structs.replace(
            first,
            run_info=run.info if request.needs_run_info else None,
            archived_attachments=locate_archived_objects(self._state, run, attachments) if attachments else None,
            further_grants=further,
        )

    def _describe_grant(self, request: control.ClaimWedge, lease: Lease, table: bytes) -> control.Grant:
        wedge = lease.wedge
        # The archive may be why an earlier attempt failed.
        offer = None if wedge.failure_count else create_archive_offer(self._state, lease.run, wedge.wedge_index, table)
        if offer and not offer.has_wedge and request.writes_drafts:
            lease.run.drafting.add(wedge.wedge_index)
        return control.Grant(
            wedge.run_id,
            wedge.wedge_index,
            lease.terms.token,
            wedge.failure_count,
            table,
            lease.run.frame_set.record.stripe_size,
            lease.run.encode_excluded_frames(wedge.wedge_index),
            locate_archived_frames(self._state, lease.run.frame_set, lease.run.get_wedge_frames(wedge.wedge_index)),
            archive_offer=offer,
        )

    def describe_no_work(self, request: control.ClaimWedge) -> control.NoWork:
        wedge_count = open_run_count = 0
        reason = None
        for run in self._state.list_undrained_runs(request.processor):
            mismatch = describe_claim_mismatch(run.record, request)
            if not mismatch and run.record.is_paused:
                open_run_count += 1
                if run.backlog_wedge_count:
                    reason = f"run {run.info.name} is paused; `wedgeline run resume {run.info.name}` resumes it"
            elif not mismatch:
                unreadable_count = len(self._find_unreadable_wedges(request, run))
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

    def count_unreadable_wedges(self, run: Run) -> int:
        """Count the released wedges that wait, if `run` has workers and each has said that it cannot read them."""
        if not run.backlog_wedge_count:
            return 0
        processor = run.info.processor
        parked_claims = self._state.parked.list_claims(processor)
        claims = (claim for claim in parked_claims if not describe_claim_mismatch(run.record, claim))
        leases = (lease for lease in self.leases.values() if lease.run.info.processor == processor)
        worker_count = 0
        for worker in itertools.chain[control.ClaimWedge | Lease](leases, claims):
            if run.run_id not in worker.unreadable_run_ids:
                return 0
            worker_count += 1
        return len(find_archived_wedges(self._state, run)) if worker_count else 0

    def cancel_claim(self, call: PendingCall, request: control.CancelClaim) -> control.Reply:
        for lease in self._list_claim_leases(call.client_id, request.request_key):
            self._end_attempt(lease, "released", None)
        return control.Done()

    def renew_lease(self, _: PendingCall, request: control.RenewLease) -> control.Reply:
        if lease := self._find_lease(request.run_id, request.wedge_index, request.token):
            self._renew_term(lease)
        else:
            self._get_winning_result(request.run_id, request.wedge_index, request.token)
        return control.Done()

    def renew_leases(self, client_id: str, tokens: list[int]) -> list[int]:
        """Return the `tokens` that are no open leases of the client, and renew the others."""
        closed_tokens = []
        for token in tokens:
            if (lease := self.leases.get(token)) and lease.terms.client_id == client_id:
                self._renew_term(lease)
            else:
                closed_tokens.append(token)
        return closed_tokens

    def _renew_term(self, lease: Lease) -> None:
        lease.is_started = True
        self._start_term(lease, self._state.clock.service)

    def release_lease(self, _: PendingCall, request: control.ReleaseLease) -> control.Reply:
        if lease := self._find_lease(request.run_id, request.wedge_index, request.token):
            self._end_attempt(lease, "released" if request.error is None else "failed", request.error)
        return control.Done()

    def permit_result(self, call: PendingCall, request: control.PermitResult) -> control.Reply:
        pointer = request.result
        if lease := self._find_lease_for_result(request.wedge_index, pointer):
            validate_holder(lease, call.client_id)
            lease.terms = lease.wedge.lease = msgspec.structs.replace(lease.terms, result=pointer)
            self._state.batches.put_record(lease.wedge)
        admin_key, registry_id = self._state.settings.admin_key, self._state.head.registry_id
        return control.WritePermit(compute_write_permit(admin_key, registry_id, pointer))

    def _find_lease_for_result(self, wedge_index: int, pointer: ObjectPointer) -> Lease | None:
        """Return None if `pointer` is the accepted result. Raise unless that or an open lease allows it."""
        lease = self._find_lease(pointer.collection_id, wedge_index, pointer.object_id)
        if lease:
            expected = lease.terms.result or pointer
        else:
            expected = self._get_winning_result(pointer.collection_id, wedge_index, pointer.object_id).pointer
        if pointer != expected:
            raise InvalidRequestError(f"token {pointer.object_id} has already committed a different result")
        limits.validate_range("result size", pointer.size, 0, limits.MAX_OBJECT_SIZE)
        return lease

    def commit_result(self, call: PendingCall, request: control.CommitResult) -> control.Reply:
        pointer, payload = request.result, request.payload
        if (lease := self._find_lease_for_result(request.wedge_index, pointer)) is None:
            return control.Done()
        if payload is not None:
            validate_holder(lease, call.client_id)
            validate_inline_result(pointer, payload)
            if self._state.inline_bytes + len(payload) > self._state.settings.max_inline_bytes:
                return self.permit_result(call, control.PermitResult(request.wedge_index, pointer))
        limits.validate_range("counter count", len(request.counters), 0, limits.MAX_COUNTER_COUNT)
        for name, value in request.counters.items():
            limits.validate_name("counter name", name)
            limits.validate_range(f"counter {name}", value, -COUNTER_LIMIT, COUNTER_LIMIT)
        run, wedge = lease.run, lease.wedge
        hit_frames = None if request.hit_frames is None else normalize_hit_frames(lease, request.hit_frames)
        groups = count_groups(run, request)
        if mismatch := find_code_mismatch(run.record, request.code_digests):
            return mismatch
        if pin_code_digests(run.record, request.code_digests):
            self._state.batches.put_record(run.record)
        if run.record.fingerprint is None:
            self._pin_fingerprint(run, lease.terms.fingerprint)
        if lease.terms.omitted_frames:
            self._exclude_omitted_frames(run, decode_bitmap(lease.terms.omitted_frames))
        self._close_lease(lease)
        self._suspect_worker_ids.pop(lease.terms.worker_id, None)
        wedge.result = StoredResult(
            len(run.completed) + 1,
            lease.terms.worker_id,
            pointer,
            request.counters,
            hit_frames,
            request.is_complete,
            groups,
            payload,
        )
        wedge.failure_reason = ""
        self._save_event(lease, "committed")
        run.add_result(wedge, wedge.result)
        if run.stages:
            pass_result_to_stages(self._state, run, wedge.wedge_index, wedge.result.decode_hit_frames())
        if payload is None:
            self._state.locations.require_object(pointer, self._state.batches.position)
        else:
            self._state.inline_bytes += len(payload)
        self._state.change_times[run.run_id] = self._state.clock.service
        run.activity.record_result(self._state.clock.service - lease.start_time, request.read_seconds)
        run.completion_rate.add_amount(self._state.clock.monotonic, 1)
        self._state.notify_run_waiters(run)
        return control.Done()

    def _exclude_omitted_frames(self, run: Run, frames: BitMap) -> None:
        """Call in the group of writes that stores the result which lacks `frames`."""
        run.exclude_omitted_frames(self._state.batches, frames)
        for other in self._state.list_runs(run.frame_set):  # They may look up the exclusions of `run`.
            self._state.update_wedges(other, frames.min(), frames.max())

    def _pin_fingerprint(self, run: Run, fingerprint: str | None) -> None:
        for lease in self.list_leases(run, run.leased):
            if lease.terms.fingerprint != fingerprint:
                self.revoke_lease(lease, "a worker with another fingerprint committed the first result of the run")
        run.record.fingerprint = fingerprint
        self._state.batches.put_record(run.record)

    def list_leases(self, run: Run, wedge_indexes: BitMap) -> list[Lease]:
        return [self.leases[terms.token] for index in wedge_indexes & run.leased if (terms := run.wedges[index].lease)]

    def revoke_lease(self, lease: Lease, reason: str) -> None:
        """End `lease` without counting a failure."""
        self._close_lease(lease)
        self._requeue_wedge(lease, "revoked", reason)

    def reset_wedges(self, run: Run, wedge_indexes: BitMap, reason: str) -> None:
        """Revoke the leases and forget the failures of wedges whose frames are about to change."""
        for lease in self.list_leases(run, wedge_indexes):
            self.revoke_lease(lease, reason)
        for index in wedge_indexes & BitMap(run.wedges):
            wedge = run.wedges[index]
            run.waiting.pop(index, None)
            run.failing.discard(index)
            run.ready.add(index)
            wedge.failure_count = wedge.healthy_failure_count = 0
            wedge.failure_reason = ""
            self._state.batches.put_record(wedge)
            self._state.batches.end_group()

    def _find_lease(self, run_id: int, wedge_index: int, token: int) -> Lease | None:
        lease = self.leases.get(token)
        return lease if lease and (lease.run.run_id, lease.wedge.wedge_index) == (run_id, wedge_index) else None

    def _get_winning_result(self, run_id: int, wedge_index: int, token: int) -> StoredResult:
        """Return the result that `token` committed, or raise `StaleTokenError`."""
        run = self._state.runs.get(run_id)
        if run is None:
            raise StaleTokenError(f"token {token} of wedge {wedge_index} is stale: the run was deleted")
        wedge = run.get_wedge(wedge_index)
        if wedge and wedge.result and wedge.result.pointer.object_id == token:
            return wedge.result
        cause = "it has no open lease"
        for kind, _, event_token, _, detail in wedge.events if wedge else ():
            if event_token == token and kind != "granted":
                cause = f"its lease ended ({kind}: {detail})" if kind == "revoked" else f"its lease ended ({kind})"
        raise StaleTokenError(f"token {token} of wedge {wedge_index} in run {run.info.name} is stale: {cause}")

    def _open_lease(self, run: Run, wedge: WedgeRecord, terms: StoredLease) -> Lease:
        now = self._state.clock.service
        lease = self.leases[terms.token] = Lease(run, wedge, terms, now, now + terms.duration, terms.is_started)
        self._leases_by_client.setdefault(terms.client_id, {}).setdefault(terms.request_key, []).append(lease)
        self._earliest_deadline = min(self._earliest_deadline, lease.deadline)
        run.mark_leased(wedge.wedge_index, terms.worker_id)
        return lease

    def _close_lease(self, lease: Lease) -> None:
        client_leases = self._leases_by_client[lease.terms.client_id]
        claim_leases = client_leases[lease.terms.request_key]
        del self.leases[lease.terms.token]
        claim_leases.remove(lease)
        if not claim_leases:
            del client_leases[lease.terms.request_key]
        if not client_leases:
            del self._leases_by_client[lease.terms.client_id]
        lease.run.mark_unleased(lease.wedge.wedge_index, lease.terms.worker_id)
        lease.run.idle_start_time = self._state.clock.service
        lease.wedge.lease = None

    def _end_attempt(self, lease: Lease, kind: str, failure_reason: str | None) -> None:
        wedge, worker_id = lease.wedge, lease.terms.worker_id
        self._close_lease(lease)
        if kind == "failed":
            lease.run.activity.record_failure(worker_id, lease.terms.client_id, self._state.clock.service)
        if failure_reason is not None:
            wedge.failure_count += 1
            wedge.healthy_failure_count += worker_id not in self._suspect_worker_ids
            wedge.failure_reason = failure_reason
            if wedge.failure_count > 1:
                now, processor = self._state.clock.service, lease.run.info.processor
                self._yield_deadlines[processor] = max(
                    self._yield_deadlines.get(processor, 0.0), 2 * now - lease.start_time
                )
            self._suspect_worker_ids[worker_id] = None
            if len(self._suspect_worker_ids) > MAX_SUSPECT_COUNT:
                del self._suspect_worker_ids[next(iter(self._suspect_worker_ids))]
        self._requeue_wedge(lease, kind, failure_reason or "")

    def _end_lost_lease(self, lease: Lease, kind: str, reason: str) -> None:
        if lease.is_started:
            self._end_attempt(lease, kind, reason)
        else:
            self.revoke_lease(lease, f"{reason}, and the worker had not reported a start")

    def _requeue_wedge(self, lease: Lease, kind: str, detail: str) -> None:
        self._save_event(lease, kind, detail)
        self._state.batches.end_group()
        self._queue_wedge(lease.run, lease.wedge)
        self._state.notify_run_waiters(lease.run)

    def _queue_wedge(self, run: Run, wedge: WedgeRecord) -> None:
        last_kind = wedge.events[-1][0]
        now = self._state.clock.service
        if not wedge.failure_count:
            run.ready.add(wedge.wedge_index)
        elif last_kind in ("released", "revoked") or (wedge.failure_count == 1 and last_kind != "failed"):
            run.schedule_retry(wedge, 0.0, 0.0)  # One lost worker says nothing about the wedge.
        else:
            healthy_time = now + compute_backoff(max(wedge.healthy_failure_count, 1), INITIAL_BACKOFF, MAX_BACKOFF)
            suspect_time = now + compute_backoff(wedge.failure_count, INITIAL_BACKOFF, MAX_BACKOFF)
            run.schedule_retry(wedge, healthy_time, suspect_time)

    def _save_event(self, lease: Lease, kind: str, detail: str = "") -> None:
        wedge, terms = lease.wedge, lease.terms
        event = (kind, self._state.clock.wall, terms.token, terms.worker_id, detail[:MAX_EVENT_DETAIL_LENGTH])
        wedge.events = (*wedge.events, event)
        if len(wedge.events) > MAX_EVENT_COUNT:
            wedge.events = wedge.events[:FIRST_EVENT_COUNT] + wedge.events[FIRST_EVENT_COUNT + 1 :]
            wedge.omitted_event_count += 1
        self._state.batches.put_record(wedge)

    def restore_wedge(self, wedge: WedgeRecord) -> None:
        run = self._state.runs[wedge.run_id]
        run.wedges[wedge.wedge_index] = wedge
        run.granted.add(wedge.wedge_index)
        if wedge.result:
            run.add_result(wedge, wedge.result)  # `finish_restore` requires the objects.
            self._state.inline_bytes += len(wedge.result.payload or b"")
            self._state.change_times[run.run_id] = self._state.clock.service
        elif wedge.lease:
            self._open_lease(run, wedge, wedge.lease)
            if wedge.failure_count:
                run.failing.add(wedge.wedge_index)
        else:
            self._queue_wedge(run, wedge)

    def expire_leases(self) -> None:
        now = self._state.clock.service
        if now < self._earliest_deadline:
            return
        for lease in [lease for lease in self.leases.values() if lease.deadline <= now]:
            self._end_lost_lease(lease, "expired", f"the lease was not renewed for {lease.terms.duration:g} s")
        self._earliest_deadline = min((lease.deadline for lease in self.leases.values()), default=math.inf)

    def restart_timers(self) -> None:
        start_time = self._state.clock.service + self.reconnect_seconds
        for lease in self.leases.values():
            if lease.restart_count < MAX_RESTART_COUNT:
                self._start_term(lease, start_time, lease.restart_count + 1)

    @property
    def reconnect_seconds(self) -> float:
        """How long it may take for the holders of all leases to connect again. A claim counts once."""
        return sum(map(len, self._leases_by_client.values())) / MIN_RECONNECTS_PER_SECOND

    def _start_term(self, lease: Lease, start_time: float, restart_count: int = 0) -> None:
        lease.restart_count = restart_count
        lease.deadline = start_time + lease.terms.duration
        self._earliest_deadline = min(self._earliest_deadline, lease.deadline)

    def revoke_client_leases(self, client_id: str) -> None:
        for lease in list(itertools.chain(*self._leases_by_client.get(client_id, {}).values())):
            self._end_lost_lease(lease, "disconnected", "the worker disconnected")

    def forget_run(self, run: Run) -> None:
        for lease in [lease for lease in self.leases.values() if lease.run is run]:
            self._close_lease(lease)
