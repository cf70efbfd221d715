"""Grants frame sets to gateways in advance, so that a series can start while the registry is down.

    GRANTED ──BindGrant, or grant_recovery.py finds its descriptor──▶ a run with an open session
       ├──returned unused──▶ deleted
       └──revoked──▶ REVOKED ──BindGrant, or grant_recovery.py finds a record──▶ a run with a sealing session
                        └──grant_recovery.py proves that nothing was acknowledged──▶ deleted

Rules:
- A grant holds the ids of one run, its frame set, its first session, its stages and its objects. Receivers accept the
  frames of that session until the grant is revoked. Nothing in its collections is an orphan while the grant exists.
- A grant is no run and no session, so status does not show it, and no finish or deletion waits for it.
- *Binding* replaces the grant with the run, its stages and its session, in one transaction. It never fails for a
  taken name, and a repeat returns the same run.
- A grant is revoked when its holder no longer lists it, when a successor of its disconnected holder makes a request,
  or after `HOLDER_TIMEOUT`. A wrong verdict costs only time, because the holder gets other grants and sessions.
- A spare grant is *obsolete* once a later run exists, because runs are listed in the order of their ids. It is also
  obsolete after a disk loss, which its session would inherit. The holder exchanges it, and may use it until then.
"""

import bisect
import itertools

from msgspec.structs import replace

from wedgeline.errors import InvalidRequestError, RunNotFoundError
from wedgeline.formats.series_finish import SeriesFinish
from wedgeline.protocol import control
from wedgeline.protocol.limits import MAX_ATTACHMENT_COUNT
from wedgeline.protocol.pause_reasons import join_reasons
from wedgeline.protocol.placement import Partition
from wedgeline.registry.frame_sets.pauses import store_pause
from wedgeline.registry.frame_sets.sessions import Sessions
from wedgeline.registry.parking import PendingCall
from wedgeline.registry.runs.recent_acquisitions import RecentAcquisitions
from wedgeline.registry.runs.requests import RunRequests
from wedgeline.registry.schema import Finish, FrameSetRecord, GatewayRecord, GrantRecord, SessionRecord
from wedgeline.registry.state import State

HOLDER_TIMEOUT = 600.0  # A gateway that reaches the receivers, but not the registry, keeps its grants for this long.


def _record_order(record: FrameSetRecord, has_unordered_frames: bool) -> None:
    """Apply what the gateway that started the run states. Any later fact comes as `RecordSeriesFacts`."""
    record.has_unordered_frames |= has_unordered_frames
    record.is_order_unknown = False


def apply_stored_finish(record: FrameSetRecord, finish: SeriesFinish) -> None:
    """Make `finish` take effect when no session is open, as the gateway's `FinishRun` would. The caller saves."""
    record.finish_id, record.finish_reason = None, finish.reason
    _record_order(record, finish.has_unordered_frames)
    record.incomplete_frame_count = max(record.incomplete_frame_count, finish.incomplete_frame_count)
    record.finish = Finish(
        finish.frame_count,
        stopped_early=True,
        may_lack_last_frames=finish.frame_count is None,
        abandons_partitions=True,
        until_next_sender=True,
    )


class GrantIssuer:
    def __init__(self, state: State, sessions: Sessions, run_requests: RunRequests) -> None:
        self._state = state
        self._grants = state.grants
        self._sessions = sessions
        self._run_requests = run_requests
        self._acquisitions = RecentAcquisitions(state)
        self._renewal_times: dict[str, float] = {}  # This maps the client id of each holder to a service time.

    def renew_grants(self, call: PendingCall, request: control.RenewGrants) -> control.Reply:
        state, grants = self._state, self._grants
        self._renewal_times[call.client_id] = state.clock.service
        listed_ids, returned_ids = {*request.spare_ids, *request.taken_ids}, set(request.returned_ids)
        has_predecessor = False
        for record in list(grants.records.values()):
            if record.client_id != call.client_id:
                if record.gateway_key == request.gateway_key:
                    has_predecessor = True
                    if not state.connection_counts[record.client_id]:
                        grants.revoke_grant(record)
            elif record.frame_set_id in returned_ids:
                grants.delete_record(record)
            elif record.frame_set_id not in listed_ids:
                grants.revoke_grant(record)
        obsolete_ids = [frame_set_id for frame_set_id in request.spare_ids if self._is_obsolete(frame_set_id)]
        new_grants = self._issue_grants(call, request, request.spare_count - len(request.spare_ids) + len(obsolete_ids))
        return control.GrantList(new_grants, obsolete_ids, has_predecessor)

    def reserve_finish(self, _: PendingCall, request: control.ReserveFinish) -> control.Reply:
        record = self._state.get_run(request.run_id).frame_set.record
        record.finish_id = self._state.allocate_id()
        self._state.batches.put_record(record)
        return control.FinishReservation(record.finish_id)

    def record_backlog(self, call: PendingCall, request: control.RecordGatewayBacklog) -> control.Reply:
        state, gateways = self._state, self._state.gateways
        record = next((each for each in gateways.records.values() if each.client_id == call.client_id), None)
        if request.backlog != (record.backlog if record else None):
            record_id = record.record_id if record else state.allocate_id()
            gateways.put_record(GatewayRecord(record_id, call.client_id, request.gateway_key, request.backlog))
        for record_id in request.adopted_ids:
            gateways.delete_record(record_id)
        backlogs = [
            control.EarlierBacklog(
                each.record_id, each.backlog, bool(state.connection_counts[each.client_id]), each.client_id
            )
            for each in gateways.records.values()
            if each.gateway_key == request.gateway_key and each.client_id != call.client_id
        ]
        return control.EarlierBacklogs(backlogs)

    def _is_obsolete(self, frame_set_id: int) -> bool:
        record = self._grants.records.get(frame_set_id)
        if record is None or record.is_revoked or record.disk_loss_domains:
            return True
        return record.grant.run_id < self._grants.newest_run_id

    def _issue_grants(self, call: PendingCall, request: control.RenewGrants, count: int) -> list[control.FrameSetGrant]:
        """The grants share their object ids, because the address of an object also has the id of its run."""
        if count <= 0:
            return []
        allocate_id, grants = self._state.allocate_id, []
        finish_id, *_attachment_ids = (allocate_id() for _ in range(1 + MAX_ATTACHMENT_COUNT))
        for _ in range(count):
            run_id, frame_set_id, session_id, *stage_ids = (allocate_id() for _ in range(3 + request.stage_count))
            grants.append(control.FrameSetGrant(run_id, frame_set_id, session_id, stage_ids, finish_id))
            self._grants.add_record(GrantRecord(frame_set_id, grants[-1], call.client_id, request.gateway_key))
        return grants

    def revoke_expired_grants(self) -> None:
        now, previous_times, self._renewal_times = self._state.clock.service, self._renewal_times, {}
        for record in self._grants.records.values():
            renewal_time = self._renewal_times[record.client_id] = previous_times.get(record.client_id, now)
            if now - renewal_time >= HOLDER_TIMEOUT:
                self._grants.revoke_grant(record)

    def bind_grant(self, _: PendingCall, request: control.BindGrant) -> control.Reply:
        creation = request.creation
        if run := self._state.runs.get(creation.run_id):
            _record_order(run.frame_set.record, request.has_unordered_frames)
            self._state.batches.put_record(run.frame_set.record)
            return run.info
        if (record := self._grants.records.get(creation.reserved_frame_set_id or 0)) is None:
            raise RunNotFoundError(f"run {creation.name!r:.200} was deleted, or its grant ended before any frame")
        run_ids = [creation.run_id, *(stage.run_id for stage in creation.stages)]
        if run_ids != record.grant.run_ids[: len(run_ids)] or creation.source_run_id is not None:
            raise InvalidRequestError(f"the ids {run_ids} were not granted with frame set {record.frame_set_id}")
        return self.create_granted_run(record, creation, request.primaries, request.has_unordered_frames)

    def create_granted_run(
        self,
        record: GrantRecord,
        creation: control.CreateRun,
        primaries: list[str],
        has_unordered_frames: bool | None = None,
        finish: SeriesFinish | None = None,
    ) -> control.RunInfo:
        """Bind the grant of `record`. `has_unordered_frames` is None unless the gateway has stated it."""
        state, name = self._state, self._find_unused_name(creation)
        info = self._run_requests.add_runs(replace(creation, name=name), primaries)
        frame_set = state.frame_sets[record.frame_set_id]
        initial_reason = state.runs[info.run_id].acquisition_facts.initial_pause_reason
        pause_reason = join_reasons(filter(None, [self._acquisitions.add_run(state.runs[info.run_id]), initial_reason]))
        for run in state.list_runs(frame_set):
            if pause_reason:
                store_pause(state, run, True, pause_reason)
            if name != creation.name or run.record.descriptor is None:
                run.record.needs_descriptor = True
                state.undescribed_run_ids.add(run.run_id)
                state.batches.put_record(run.record)
        frame_set.record.has_unordered_frames = bool(has_unordered_frames)
        frame_set.record.is_order_unknown = has_unordered_frames is None
        frame_set.record.finish_id = record.grant.finish_id
        if finish:
            apply_stored_finish(frame_set.record, finish)
        state.batches.put_record(frame_set.record)
        session = SessionRecord(
            record.frame_set_id,
            record.grant.session_id,
            record.client_id,
            f"grant-{record.frame_set_id}",
            Partition(),
            disk_loss_domains=record.disk_loss_domains,
        )
        self._sessions.add_granted_session(session, record.is_revoked)
        self._grants.delete_record(record)
        return info

    def _find_unused_name(self, creation: control.CreateRun) -> str:
        """Return the name of `creation`, with `.2`, `.3` and so on if a run has that name or the name of a stage.

        A gateway can ask for one name for every series, so the search takes a logarithmic number of steps.
        """

        def is_unused(number: int) -> bool:
            name = control.format_numbered_name(creation.name, number)
            names = [name, *(control.format_stage_run_name(name, stage.name) for stage in creation.stages)]
            return not any(map(self._run_requests.is_name_used, names))

        unused_number = next(filter(is_unused, (1 << exponent for exponent in itertools.count())))
        numbers = range(unused_number // 2 + 1, unused_number + 1)
        return control.format_numbered_name(creation.name, numbers[bisect.bisect_left(numbers, True, key=is_unused)])
