"""A compare-and-swap store with revisions. A head read may be stale, and a transaction applied after its timeout."""

from tests.simulation.scheduler import Process
from wedgeline.protocol.placement import ReceiverState
from wedgeline.protocol.records import decode_bitmap
from wedgeline.registry import schema
from wedgeline.registry.exports.copies import RELEASED_BITMAP_ID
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
            return Page([values[key] for key in keys[: request.limit]], next_key)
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

    def _execute_request(self, send_reply, request):
        revision_count = len(self.data.revisions)
        send_reply(self.data.execute_request(request))
        if len(self.data.revisions) > revision_count:
            for key, value in request.writes.items():
                if value is not None:
                    self._observe_record(schema.decode_stored(value, RECORD_TYPES[key.split(b"/")[1]]))

    def _observe_record(self, record):
        """Derive the coverage of the registry's transitions from what it persists."""
        match record:
            case schema.EpochRecord():
                self.record_event("registry: takeover", record)
            case schema.SessionRecord():
                if self._session_states.get(record.session_id) != record.state:
                    self._session_states[record.session_id] = record.state
                    self.record_event(f"registry: session {record.state.name.lower()}", record)
                elif record.disk_loss_domains:
                    self.record_event("registry: disk loss during a session", record)
            case schema.FrameLogRecord():
                states = {self._session_states.get(session_id) for session_id in record.tables}
                if schema.SessionState.SEALED in states:
                    self.record_event("registry: frames adopted after the seal", record)
                elif schema.SessionState.SEALING in states:
                    self.record_event("registry: frames adopted", record)
            case schema.WedgeRecord():
                self.record_event(f"registry: lease {record.events[-1][0]}", record.events[-1])
            case schema.RunSummaryRecord() | schema.FrameSummaryRecord():
                event = "registry: packed again" if record.key in self._packed_ids else "registry: packed"
                self._packed_ids.add(record.key)
                self.record_event(event, record.key)
            case schema.BitmapBlockRecord() if record.bitmap_id == RELEASED_BITMAP_ID:
                self.world.archive.check_release(record.frame_set_id, decode_bitmap(record.numbers))
            case schema.TombstoneRecord():
                self.record_event("registry: collection deleted", record)
            case schema.MembershipRecord():
                for info, _ in record.receivers:
                    if self._receiver_states.get(info.name, ReceiverState.ACTIVE) != info.state:
                        self._receiver_states[info.name] = info.state
                        self.record_event(f"registry: receiver {info.state}", info.name)
                    if info.state == ReceiverState.RETIRED:
                        self.retired_names.add(info.name)
