"""Leases, from their grant to their commit, release or expiry. `claims` decides which wedges are granted.

Rules:
- A token is valid only while it is the open lease of its wedge. Checking it and accepting a result are one step.
- Grants, permits, revocations and commits are persisted. Renewals are not.
- The first lease of a claim is *started*, and any other becomes so by a renewal. The loss of a lease that is not
  started is no failure of its wedge. That wedge is then granted first, so one that kills its workers before they renew
  is still shown as failing.
- An inline result is stored in the record of its wedge, so it is durable exactly when its acceptance is.
- A lease stores the unsaved frames that its grant omits. The commit excludes them in the transaction of the result.
- The first accepted result pins the fingerprint of a run. The leases of other fingerprints are revoked before it.
- After a wedge has failed again, wedges that failed more than once yield to all others for as long as that attempt
  took. Wedges that hang therefore take at most half of a lone worker's time while other work waits.
- A worker is *suspect* while its last attempt is a failure. It waits out the full backoff of a failing wedge, and its
  failures do not lengthen the backoff for other workers.
"""

import itertools
import math
from dataclasses import dataclass

import msgspec
from pyroaring import BitMap

from wedgeline.backoff import compute_backoff
from wedgeline.errors import InvalidRequestError, StaleTokenError
from wedgeline.protocol import control, limits
from wedgeline.protocol.permits import compute_write_permit
from wedgeline.protocol.records import ObjectPointer, decode_bitmap
from wedgeline.registry import bitmaps
from wedgeline.registry.clock import MAX_RESTART_COUNT
from wedgeline.registry.model.run import COUNTER_LIMIT, Run
from wedgeline.registry.parking import PendingCall
from wedgeline.registry.runs.archived_records import find_archived_wedges
from wedgeline.registry.runs.code_identity import describe_claim_mismatch, find_code_mismatch, record_code_digests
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
    claim_size: int = 1  # The claim got this many leases. The size is not persisted.


def normalize_marked_frames(lease: Lease, kind: str, data: bytes | None) -> bytes | None:
    if data is None:
        return None
    frames, wedge_index = decode_bitmap(data), lease.wedge.wedge_index
    if other_frames := frames - lease.run.get_wedge_frames(wedge_index):
        raise InvalidRequestError(f"{kind} frame {other_frames.min()} is not a frame of wedge {wedge_index}")
    return bitmaps.serialize_bitmap(frames)


def has_lost_lease(wedge: WedgeRecord | None) -> bool:
    """Return whether a lease of the wedge has ended in another way than by a release without an error."""
    return wedge is not None and any(event[0] not in ("granted", "released") for event in wedge.events)


def validate_counters(run: Run, counters: dict[str, int]) -> None:
    limits.validate_range("counter count", len(counters), 0, limits.MAX_COUNTER_COUNT)
    for name, value in counters.items():
        if name not in run.counters:  # An earlier result has had each of those validated.
            limits.validate_name("counter name", name)
        limits.validate_range(f"counter {name}", value, -COUNTER_LIMIT, COUNTER_LIMIT)


def validate_inline_result(pointer: ObjectPointer, payload: bytes) -> None:
    if len(payload) > limits.MAX_INLINE_RESULT_SIZE:
        limit = limits.MAX_INLINE_RESULT_SIZE
        raise InvalidRequestError(f"the inline result has {len(payload)} bytes, expected at most {limit}")
    if not pointer.matches_payload(payload):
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
        self.claim_count = 0  # This many claims have an open lease.
        self._suspect_worker_ids: dict[str, None] = {}  # The oldest suspect is first.
        self._yield_deadlines: dict[str | None, float] = {}  # The deadlines are keyed by processor.

    def is_suspect(self, worker_id: str) -> bool:
        return worker_id in self._suspect_worker_ids

    def is_yielding(self, processor: str) -> bool:
        """Return whether the wedges of `processor` that have failed more than once yield to the others now."""
        return self._state.clock.service < self._yield_deadlines.get(processor, 0.0)

    def repeat_claim(self, client_id: str, request_key: str) -> list[Lease]:
        """Return the open leases that a claim with this key has got before. Their terms start again."""
        leases = self._list_claim_leases(client_id, request_key)
        for lease in leases:
            self._start_term(lease, self._state.clock.service)
        return leases

    def _list_claim_leases(self, client_id: str, request_key: str) -> list[Lease]:
        client_leases = self._leases_by_client.get(client_id)
        return list(client_leases[request_key]) if client_leases and request_key in client_leases else []

    def grant_wedges(
        self, client_id: str, request: control.ClaimWedge, run: Run, tables: dict[int, bytes]
    ) -> dict[Lease, bytes]:
        """Open a lease on each wedge of `tables`, which is keyed by wedge index. Return the tables by lease."""
        fingerprint = request.fingerprint if run.record.fingerprint is None else None
        tables_by_lease: dict[Lease, bytes] = {}
        for wedge_index, table in tables.items():
            wedge = run.wedges.setdefault(wedge_index, WedgeRecord(run.run_id, wedge_index))
            token = self._state.allocate_id()
            wedge.lease = StoredLease(
                token,
                client_id,
                request.request_key,
                request.worker_id,
                request.lease_duration,
                fingerprint,
                omitted_frames=run.encode_unsaved_frames(wedge_index),
                is_started=not tables_by_lease,
            )
            lease = self._open_lease(run, wedge, wedge.lease)
            lease.unreadable_run_ids, lease.claim_size = request.unreadable_run_ids, len(tables)
            self._save_event(lease, "granted")
            tables_by_lease[lease] = table
        return tables_by_lease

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
            self._state.batches.put_record(lease.wedge.compress_errors())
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
        run, wedge = lease.run, lease.wedge
        validate_counters(run, request.counters)
        hit_frames = normalize_marked_frames(lease, "hit", request.hit_frames)
        unclassified_frames = normalize_marked_frames(lease, "unclassified", request.unclassified_frames)
        groups = count_groups(run, request)
        if request.code_digests or request.observed_digests:
            if mismatch := find_code_mismatch(run.record, request.code_digests):
                return mismatch
            if record_code_digests(run.record, request):
                self._state.batches.put_record(run.record)
        if run.record.fingerprint is None:
            self._pin_fingerprint(run, lease.terms.fingerprint)
        if lease.terms.omitted_frames:
            self._exclude_omitted_frames(run, decode_bitmap(lease.terms.omitted_frames))
        self._close_lease(lease)
        self._suspect_worker_ids.pop(lease.terms.worker_id, None)
        self._state.record_unpacked_change(run.run_id)
        now = self._state.clock.service
        has_own_duration = lease.claim_size > 1 and request.attempt_seconds > 0  # The comparison is False for NaN.
        is_inferred = request.is_inferred and request.is_complete and hit_frames is not None
        # A processor that has declared the frames of other wedges has examined no frame of this one.
        lacks_declaration = is_inferred and run.declared_result_count > 0
        wedge.result = StoredResult(
            len(run.completed) + 1,
            lease.terms.worker_id,
            pointer,
            request.counters,
            hit_frames,
            request.is_complete and not lacks_declaration,
            groups,
            payload,
            min(request.attempt_seconds, now - lease.start_time) if has_own_duration else None,
            unclassified_frames,
            is_inferred and not lacks_declaration,
        )
        wedge.failure_reason = ""
        self._save_event(lease, "committed")
        run.add_result(wedge, wedge.result)
        if run.stages:
            pass_result_to_stages(self._state, run, wedge.wedge_index, wedge.result.decode_selected_frames())
        if payload is None:
            self._state.locations.require_object(pointer, self._state.batches.position)
        else:
            self._state.inline_bytes += len(payload)
        # Each lease of a claim lasts through the reads of all its wedges.
        run.activity.record_result(now - lease.start_time, request.read_seconds * lease.claim_size)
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
        claim_leases = self._leases_by_client.setdefault(terms.client_id, {}).setdefault(terms.request_key, [])
        self.claim_count += not claim_leases
        claim_leases.append(lease)
        if lease.deadline < self._earliest_deadline:
            self._earliest_deadline = lease.deadline
        run.mark_leased(wedge.wedge_index, terms.worker_id)
        return lease

    def _close_lease(self, lease: Lease) -> None:
        client_leases = self._leases_by_client[lease.terms.client_id]
        claim_leases = client_leases[lease.terms.request_key]
        del self.leases[lease.terms.token]
        claim_leases.remove(lease)
        if not claim_leases:
            del client_leases[lease.terms.request_key]
            self.claim_count -= 1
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
        self._state.batches.put_record(wedge.compress_errors())

    def restore_wedge(self, wedge: WedgeRecord) -> None:
        run = self._state.runs[wedge.run_id]
        run.wedges[wedge.wedge_index] = wedge
        run.granted.add(wedge.wedge_index)
        if wedge.result:
            run.add_result(wedge, wedge.result)  # `finish_restore` requires the objects.
            self._state.inline_bytes += len(wedge.result.payload or b"")
            self._state.record_unpacked_change(run.run_id)
        elif wedge.lease:
            self._open_lease(run, wedge, wedge.lease)
            if wedge.failure_count:
                run.failing.add(wedge.wedge_index)
        else:
            self._queue_wedge(run, wedge)

    def expire_leases(self) -> None:
        now = self._state.clock.worker_heard_time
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
        return self.claim_count / MIN_RECONNECTS_PER_SECOND

    def _start_term(self, lease: Lease, start_time: float, restart_count: int = 0) -> None:
        lease.restart_count = restart_count
        lease.deadline = start_time + lease.terms.duration
        self._earliest_deadline = min(self._earliest_deadline, lease.deadline)

    def revoke_client_leases(self, client_id: str) -> None:
        for lease in list(itertools.chain(*self._leases_by_client.get(client_id, {}).values())):
            self._end_lost_lease(lease, "disconnected", "the worker disconnected")

    def forget_run(self, run: Run) -> None:
        for lease in self.list_leases(run, run.leased):
            self._close_lease(lease)
