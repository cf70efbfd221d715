"""A compare-and-swap store with revisions. A head read may be stale, and a transaction applied after its timeout."""

from tests.simulation.scheduler import Process
from wedgeline.protocol.control import NON_HIT_REASON
from wedgeline.protocol.placement import ReceiverState
from wedgeline.protocol.records import Series, decode_bitmap
from wedgeline.registry import schema
from wedgeline.registry.model.copies import DISCARDED_BITMAP_ID, RELEASED_BITMAP_ID
from wedgeline.registry.store import HeadValue, Page, ReadHead, ReadPage

STORE_NAME = "store"
STORE_TIMEOUT = 0.5
RECORD_TYPES = {record_type.KIND.encode(): record_type for record_type in schema.LOAD_ORDER}


class Revisions:
    def __init__(self, revisions=((None, {}),)):
        self.revisions = list(revisions)  # (head, other values). Revisions share a dictionary until it changes.

    def execute_request(self, request):
        if isinstance(request, ReadPage):
            values = self.revisions[request.revision][1]
            keys = sorted(key for key in values if key.startswith(request.prefix) and key >= request.start_key)
            next_key = keys[request.limit] if len(keys) > request.limit else None
            return Page({key: values[key] for key in keys[: request.limit]}, next_key)
        head, values = self.revisions[-1]
        if not isinstance(request, ReadHead) and head == request.expected_head:
            if request.writes or request.deleted_prefixes:
                prefixes = tuple(request.deleted_prefixes)
                assert not any(key.startswith(prefixes) for key in request.writes), "a put overlaps a deletion"
                kept = {key: value for key, value in values.items() if not key.startswith(prefixes)}
                values = {key: value for key, value in (kept | request.writes).items() if value is not None}
            self.revisions.append((request.new_head, values))
        return HeadValue(self.revisions[-1][0], len(self.revisions) - 1)


class Store(Process):
    def __init__(self, world):
        super().__init__(world, STORE_NAME)
        self.data = Revisions()
        self.retired_names = set()
        self._fault_probability = self.random.choice([0, 0.005, 0.03])
        self._session_states, self._receiver_states, self._packed_ids = {}, {}, set()
        self._lease_tokens = {}  # Of the latest stored lease, by run id and wedge index.

    def list_records(self, record_type, revision=None):
        values = (revision or self.data.revisions[-1])[1]
        prefix = record_type.format_key()
        return [schema.decode_stored(value, record_type) for key, value in values.items() if key.startswith(prefix)]

    @property
    def has_archive_record(self):
        return bool(self.list_records(schema.ArchiveRecord))

    def has_resolved_repeats(self, session_id):
        """Whether the session has a final report, and the inventories confirmed or ruled out each reported repeat."""
        return any(
            record.session_id == session_id
            and (record.state == schema.SessionState.ENDED or record.has_final_report)
            and not record.has_unconfirmed_repeats
            for record in self.list_records(schema.SessionRecord)
        )

    def receive_request(self, send_reply, request):
        if not self.scheduler.draw_fault(self._fault_probability) or isinstance(request, ReadPage):
            self._execute_request(send_reply, request)
        elif isinstance(request, ReadHead):
            self.record_event("fault: stale head read")
            revision = max(len(self.data.revisions) - self.random.randint(1, 20), 0)
            send_reply(HeadValue(self.data.revisions[revision][0], revision))
        elif self.scheduler.draw_chance(0.5):
            self.record_event("fault: transaction applied, reply lost")
            self._execute_request(lambda _: None, request)
        else:
            self.record_event("fault: transaction delayed past its timeout")
            self.call_later(STORE_TIMEOUT + self.random.expovariate(3), self._execute_request, send_reply, request)

    def touch_head(self, heads):
        if self.data.revisions[-1][0] in heads:
            self.record_event("registry: head touched")
            self.data.revisions.append(self.data.revisions[-1])

    def _execute_request(self, send_reply, request):
        revision_count = len(self.data.revisions)
        send_reply(self.data.execute_request(request))
        if len(self.data.revisions) > revision_count:
            halt_reason = schema.decode_stored(request.new_head, schema.Head).halt_reason
            assert not halt_reason, f"the registry has halted, although the store lost nothing: {halt_reason}"
            for key, value in request.writes.items():
                if value is not None:
                    record = schema.decode_stored(value, RECORD_TYPES[key.split(b"/")[1]])
                    self._observe_record(record)
                    if isinstance(record, schema.ExclusionRecord) and record.reason == NON_HIT_REASON:
                        self._observe_deleted_results(record, request.deleted_prefixes)

    def _observe_deleted_results(self, exclusion, deleted_prefixes):
        """A parent's result that is deleted in the transaction of its commit leaves only its stages' `exclusion`.

        The result must be the submission of the stored lease, so the worker still determines the expected frames.
        """
        stage = self.history.runs.get(exclusion.run_id)
        parent_id = stage and stage.info.parent_run_id
        if not parent_id or schema.WedgeRecord.format_key(parent_id) not in deleted_prefixes:
            return
        for (run_id, wedge_index), token in self._lease_tokens.items():
            if run_id == parent_id and self.history.stages.has_non_hit(token, decode_bitmap(exclusion.frames)):
                if wedge_index not in self.history.runs[run_id].selected_frames:
                    self.record_event("check: result deleted in the transaction of its commit")
                self._observe_results(run_id, [wedge_index])

    def has_parent(self, stage):
        runs = [record.info for record in self.list_records(schema.RunRecord)]
        return any(run.run_id == stage.parent_run_id and run.processor for run in runs)

    def _observe_results(self, run_id, wedge_indexes):
        for wedge_index in wedge_indexes if self.world.has_stages else ():
            if wedge_index not in self.history.runs[run_id].selected_frames:
                token = self._lease_tokens[run_id, wedge_index]
                self.history.stages.observe_result(run_id, wedge_index, token)
                self.world.archive.observe_result(token)

    def _observe_record(self, record):
        """Derive the coverage of the registry's transitions from what it persists."""
        match record:
            case schema.EpochRecord():
                self.record_event("registry: takeover", record)
            case schema.FrameSetRecord():
                counts = {record.frame_count, record.provisional_frame_count} - {None}
                self.history.frame_sets[record.frame_set_id].stored_counts |= counts
            case schema.SessionRecord():
                self.history.frame_sets[record.frame_set_id].session_ids.add(record.session_id)
                has_new_state = self._session_states.get(record.session_id) != record.state
                is_sealed = record.state == schema.SessionState.SEALED
                self.history.finishing.record_session(record, has_new_state and is_sealed)
                if has_new_state:
                    self._session_states[record.session_id] = record.state
                    self.record_event(f"registry: session {record.state.name.lower()}", record)
                elif record.has_unconfirmed_repeats:
                    self.record_event("registry: repeats unconfirmed", record)
                elif record.disk_loss_domains:
                    self.record_event("registry: disk loss during a session", record)
            case schema.FrameLogRecord():
                self.history.finishing.record_frame_log(record)
                states = {self._session_states.get(session_id) for session_id in record.tables}
                if schema.SessionState.SEALED in states:
                    self.record_event("registry: frames adopted after the seal", record)
                elif schema.SessionState.SEALING in states:
                    self.record_event("registry: frames adopted", record)
            case schema.WedgeRecord():
                self.record_event(f"registry: lease {record.events[-1][0]}", record.events[-1])
                if record.lease:
                    self._lease_tokens[record.run_id, record.wedge_index] = record.lease.token
                if record.result:
                    self._observe_results(record.run_id, [record.wedge_index])
            case schema.RunRecord() if record.info.parent_run_id:
                if not self.has_parent(record.info):
                    self.history.stages.orphan_ids.add(record.run_id)
            case schema.RunSummaryRecord() | schema.FrameSummaryRecord():
                event = "registry: packed again" if record.key in self._packed_ids else "registry: packed"
                self._packed_ids.add(record.key)
                self.record_event(event, record.key)
                if isinstance(record, schema.RunSummaryRecord):  # It can replace a result that was never written.
                    self._observe_results(record.run_id, decode_bitmap(record.completed_wedges))
            case schema.BitmapBlockRecord() if record.bitmap_id == RELEASED_BITMAP_ID:
                self.world.archive.observe_releases(record.frame_set_id, decode_bitmap(record.numbers))
            case schema.BitmapBlockRecord() if record.bitmap_id == DISCARDED_BITMAP_ID:
                self.world.archive.observe_discards(record.frame_set_id, decode_bitmap(record.numbers))
            case schema.ReleasedObjectsRecord():
                series = Series(record.run_id, record.origin)
                self.world.archive.observe_object_releases(series, decode_bitmap(record.numbers))
            case schema.TombstoneRecord():
                self.world.archive.observe_deletion(record.collection_id)
                self.record_event("registry: collection deleted", record)
            case schema.MembershipRecord():
                for info, _ in record.receivers:
                    if self._receiver_states.get(info.name, ReceiverState.ACTIVE) != info.state:
                        self._receiver_states[info.name] = info.state
                        self.record_event(f"registry: receiver {info.state}", info.name)
                    if info.state == ReceiverState.RETIRED:
                        self.retired_names.add(info.name)
