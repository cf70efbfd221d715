"""Worlds whose registry is rolled back until the newest disks return, or that follow a reset of an earlier world."""

import contextlib

from tests.simulation.coordinator import Coordinator
from tests.simulation.registry_client import RegistryClient
from tests.simulation.scheduler import Process
from tests.simulation.store import Revisions
from tests.simulation.world import World
from wedgeline.errors import InvalidRequestError, PreconditionError, RegistryResetError, UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.codec import PREFIX_SIZE
from wedgeline.registry.core import Phase, SendAnswer
from wedgeline.registry.election import create_reset_head, decode_head
from wedgeline.registry.model.packed_parts import ReadPart, WritePart
from wedgeline.registry.schema import encode_stored
from wedgeline.registry.store import ReadPage

POLL_INTERVAL = 0.1
HALT_TIMEOUT = 60.0  # The other faults end within about 40 s.
REPEATED_REQUEST_COUNT = 40


def list_coordinators(world):
    processes = (world.scheduler.processes[name] for name in world.coordinator_names)
    return [process for process in processes if process.is_alive]


class RollbackWorld(World):
    """The store returns to an earlier revision at a random moment. Once the registry has halted, the newest returns.

    The rolled-back registry must answer no client that has seen a lost position. It cannot tell the other clients from
    new ones, so its answers to them are dropped here, and the audit then requires every promise of the true history.
    """

    def __init__(self, seed, **options):
        super().__init__(seed, **options)
        self._rolled_back_data = None
        self._lost_positions = set()
        self._seen_positions = {}  # Of the latest call, by coordinator, connection id and call id.
        self._receive_store_request, self.store.receive_request = self.store.receive_request, self._route_request
        operator = Process(self, "registry operator")
        operator.start_task(self._roll_back_registry(operator))

    def _route_request(self, send_reply, request):
        data = self._rolled_back_data or self.store.data
        if isinstance(request, ReadPage) and request.revision >= len(data.revisions):
            return  # It is from a coordinator that was restarted with the disks.
        if self._rolled_back_data:
            send_reply(data.execute_request(request))
        else:
            self._receive_store_request(send_reply, request)

    def _restart_coordinators(self, kept_phases):
        for coordinator in list_coordinators(self):
            if coordinator.is_paused or coordinator.core.phase not in kept_phases:
                coordinator.crash()
                Coordinator(self, coordinator.name)

    def _roll_back_registry(self, operator):
        yield operator.random.uniform(0.5, 6)
        while len(self.store.data.revisions) < 10 or not self._list_receiver_positions():
            yield POLL_INTERVAL
        heads = [decode_head(head) for head, _ in self.store.data.revisions[1:]]
        witnessed_position = max(self._list_receiver_positions())
        kept_count = operator.random.randint(1, sum(head.position < witnessed_position for head in heads))
        self._lost_positions = {head.position for head in heads[kept_count:]}
        self._rolled_back_data = Revisions(self.store.data.revisions[: kept_count + 1])
        operator.record_event("fault: registry rolled back", heads[kept_count - 1].position)
        self._restart_coordinators(operator.random.choice([[], [Phase.STANDBY]]))
        yield from self._wait_for_halt(operator)
        self._restart_coordinators([Phase.HALTED])
        self._rolled_back_data = None
        operator.record_event("user: newest registry disks returned")

    def _wait_for_halt(self, operator):
        """Return early if other faults have erased every receiver's disk that proves the rollback."""
        deadline = self.scheduler.now + HALT_TIMEOUT
        while not (halt_reason := decode_head(self._rolled_back_data.revisions[-1][0]).halt_reason):
            if self._lost_positions.isdisjoint(self._list_receiver_positions()):
                operator.record_event("fault: every witness of the rollback lost")
                return
            assert self.scheduler.now < deadline, "rollback: the registry has not halted"
            yield POLL_INTERVAL
        operator.record_event("registry: halted", halt_reason)
        yield operator.random.uniform(0, 1)
        assert decode_head(self._rolled_back_data.revisions[-1][0]).halt_reason, "rollback: the halt was cleared"

    def _list_receiver_positions(self):
        return [host.disk.seen_position for host in self.hosts.values() if host.disk.registry_id]

    def record_call(self, coordinator, connection_id, call):
        self._seen_positions[coordinator, connection_id, call.call_id] = call.seen_position

    def is_output_dropped(self, coordinator, output):
        if self._rolled_back_data is None or not isinstance(output, SendAnswer | ReadPart | WritePart):
            return False
        if not isinstance(output, SendAnswer):
            return True
        answer = control.answer_decoder.decode(output.data[PREFIX_SIZE:])
        if answer.registry_id is None:
            return False
        position = self._seen_positions[coordinator, output.connection_id, answer.call_id]
        assert position not in self._lost_positions, f"rollback: a client that has seen {position} got {answer}"
        coordinator.record_event("registry: answer of a rolled-back registry dropped")
        return True


class RecordingWorld(World):
    """Issues the same ids as a `ResetWorld`, runs until a random moment, and keeps the calls of its clients."""

    def __init__(self, seed):
        super().__init__(seed)
        self.store.data = Revisions([(encode_stored(create_reset_head("first reset", generation=1)), {})])
        self.calls = []
        Process(self, "registry operator").call_later(self.scheduler.random.uniform(1, 8), self._stop)

    def _stop(self):
        self.scheduler.is_stopped = True

    def record_call(self, _coordinator, _connection_id, call):
        if call.registry_id:
            self.calls.append(call)


class ResetWorld(World):
    """Starts from the head of a reset, which has ended an earlier world at a random moment.

    The coordinators of that world keep running. So does a client that repeats the requests of that world, whose ids
    and positions now belong to other runs, sessions and leases. The audit requires that none has any effect.
    """

    def __init__(self, seed, **options):
        earlier_world = RecordingWorld(seed + 1)
        earlier_world.run()
        super().__init__(seed, **options)
        self._reset_head = create_reset_head("second reset", generation=2)
        self.store.data = Revisions([(encode_stored(self._reset_head), {})])
        for coordinator, earlier in zip(list_coordinators(self), list_coordinators(earlier_world), strict=False):
            if coordinator.name == earlier.name:
                coordinator.continue_process(earlier)
        for host in self.hosts.values():
            host.disk.known_disks = control.KnownDisks({host.disk.disk_id: ""})
        operator = Process(self, "registry operator")
        operator.start_task(self._accept_new_disks(operator))
        if earlier_world.calls:
            client = Process(self, "client of the earlier registry")
            client.start_task(self._repeat_calls(client, earlier_world.calls))

    def is_output_dropped(self, coordinator, output):
        """A real receiver refuses the connection of another registry. A simulated one does not get the registry id."""
        is_part_request = isinstance(output, ReadPart | WritePart)
        return is_part_request and coordinator.core.machine.state.head.registry_id != self._reset_head.registry_id

    def _accept_new_disks(self, operator):
        """After a reset, the empty disk of an added receiver is refused too."""
        registry = RegistryClient(operator)
        while True:
            yield 3.0
            for name in [name for name in self.hosts if self.scheduler.processes[name].has_disk_refusal]:
                with contextlib.suppress(PreconditionError, InvalidRequestError):
                    yield from registry.call_until_answered(control.AcceptDisks(name))

    @staticmethod
    def _repeat_calls(client, calls):
        registry = RegistryClient(client, calls[-1].registry_id, calls[-1].seen_position)
        requests = [control.request_decoder.decode(call.request) for call in calls]
        requests = [each for each in requests if not isinstance(each, control.Hello | control.Ping | control.OpenRelay)]
        for request in client.random.sample(requests, min(len(requests), REPEATED_REQUEST_COUNT)):
            yield client.random.expovariate(10)
            try:
                with contextlib.suppress(UnavailableError):
                    reply = yield from registry.call(request)
                    raise AssertionError(f"reset: {request} of the earlier registry got {reply}")
            except RegistryResetError:
                client.record_event("registry: call of the earlier registry refused")
