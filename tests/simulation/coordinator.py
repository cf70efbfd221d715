"""Drives the product's `CoordinatorCore`, as `registry.coordinator` does."""

from tests.simulation import records
from tests.simulation.scheduler import Process
from tests.simulation.store import STORE_NAME, STORE_TIMEOUT, Revisions
from tests.support.index_invariants import check_indexes
from tests.support.registry_invariants import check_state, describe_durable_state
from wedgeline.config import Role
from wedgeline.errors import WedgelineError
from wedgeline.protocol import control
from wedgeline.protocol.codec import PREFIX_SIZE
from wedgeline.registry.core import CloseConnection, CoordinatorCore, Phase, SendAnswer, StartRelay
from wedgeline.registry.model.packed_parts import ReadPart, WritePart
from wedgeline.registry.store import ReadPage, Transaction

TICK_INTERVAL = 0.2  # Longer than the product's, to save steps, but below `core.OVERDUE_SECONDS`.


def check_invariants(machine, seed):
    """The indexes double the time of a seed, so only one seed in 4 compares them after every event.

    The others do so in one batch of 16, which finds a missed change only if no later write has hidden it.
    """
    check_state(machine)
    if seed % 4 == 0 or machine.state.batches.position.batch % 16 == 0:
        check_indexes(machine)


class Coordinator(Process):
    def __init__(self, world, name):
        super().__init__(world, name)
        random_seed = f"seed-{next(self.scheduler.identifiers)}"
        self.core = CoordinatorCore(name, world.registry_settings, random_seed, world.operation_limit)
        self._clock_offset = self.random.uniform(0, 1000)
        self._connections, self._connection_ids = {}, {}
        self._relay_peers = {}  # The other endpoint of a relay, by endpoint.
        self._store_requests = []  # Those that are in flight.
        self.call_later(0, self._run_tick)

    def continue_process(self, earlier):
        """Take the core of `earlier`, a coordinator of a world that has ended. Its connections and requests fail."""
        self.core, self._clock_offset = earlier.core, earlier.core.clock.monotonic
        self.core._settings = self.world.registry_settings  # Each world draws other receivers.
        for connection_id in earlier._connections:
            self.core.close_connection(connection_id)
        for request in earlier._store_requests:
            if isinstance(request, ReadPage):
                self.core.abandon_load(request)
            else:
                self.core.finish_store_request(request, None)

    def _run_tick(self):
        self.core.busy_monitor.record_turn(self.get_time())
        self._deliver_event(None)
        self.call_later(TICK_INTERVAL, self._run_tick)

    def get_time(self):
        return self.scheduler.now + self._clock_offset

    def receive_message(self, endpoint, call):
        if peer := self._relay_peers.get(endpoint):
            if type(call) is control.Answer and call.registry_id:
                self.record_event("registry: answer relayed")
            peer.send_message(call)
            return
        if endpoint not in self._connection_ids:
            self._connection_ids[endpoint] = connection_id = next(self.scheduler.identifiers)
            self._connections[connection_id] = endpoint
        self.world.record_call(self, self._connection_ids[endpoint], call)
        if type(request := control.request_decoder.decode(call.request)) is control.SyncReceiver:
            self.history.finishing.record_inventory(request)
        self._deliver_event(self.core.receive_call, self._connection_ids[endpoint], Role.ADMIN, call)

    def close_connection(self, endpoint):
        if peer := self._relay_peers.get(endpoint):
            peer.close()
        elif endpoint in self._connection_ids:
            self._deliver_event(self.core.close_connection, self._connection_ids[endpoint])

    def _deliver_event(self, function, *arguments):
        core = self.core
        was_active = core.phase == Phase.ACTIVE
        now = self.get_time()
        core.advance_time(now, now)
        if function:
            function(*arguments)
        has_written = False
        for output in core.take_outputs():
            has_written |= type(output) is Transaction and bool(output.writes)
            if not self.world.is_output_dropped(self, output):
                self._execute_output(output)
        if core.phase != Phase.ACTIVE:
            if was_active:
                self.record_event("registry: coordinator deposed")
        elif has_written or not was_active or self.world.checks_every_step:
            check_invariants(core.machine, self.world.seed)

    def _execute_output(self, output):
        if isinstance(output, SendAnswer):
            answer = control.answer_decoder.decode(output.data[PREFIX_SIZE:])
            self._connections[output.connection_id].send_message(answer)
        elif isinstance(output, CloseConnection):
            self._connections[output.connection_id].close()
        elif isinstance(output, StartRelay):
            client = self._connections[output.connection_id]
            target = self.world.network.open_connection(
                self, output.node_name, self.receive_message, self.close_connection
            )
            self._relay_peers |= {client: target, target: client}
            target.send_message(output.first_call)
        elif isinstance(output, ReadPart | WritePart):
            self.start_task(self._transfer_part(output, self.core.machine.state))
        else:
            self.resume_task(self._call_store(output), None)

    def _call_store(self, request):
        self._store_requests.append(request)
        result = yield self.world.network.start_exchange(
            self, STORE_NAME, "receive_request", request, timeout=STORE_TIMEOUT
        )
        self._store_requests.remove(request)
        self._deliver_event(self.core.finish_store_request, request, result)

    def _transfer_part(self, request, state):
        pointer, arguments = request.pointer, (request.primaries, state.membership)
        try:
            if isinstance(request, ReadPart):
                self.record_event("registry: archive read", pointer)
                outcome = yield from records.read_object(self, pointer, *arguments)
            else:
                self.record_event("registry: archive write", pointer)
                outcome = request.payload
                yield from records.write_object(self, pointer, outcome, *arguments)
                if self.scheduler.draw_fault(0.2):
                    yield self.random.uniform(0.5, 2)  # A large part: one copy is synced long before the other.
        except WedgelineError as error:
            outcome = error
        self._deliver_event(self.core.finish_part_request, request, outcome)

    def check_reload(self):
        """Check that a successor would load this coordinator's state from the store. Return whether that was tested."""
        core, revisions = self.core, self.world.store.data.revisions
        if not core.is_active or not core.machine.state.batches.is_empty or core.revision != len(revisions) - 1:
            return False
        if core.machine.state.batches.position.batch != core.head.position.batch + 1:
            return False  # A transaction is in flight.
        successor, store = CoordinatorCore(self.name, self.world.registry_settings, "reload"), Revisions(revisions[-1:])
        while successor.phase != Phase.ACTIVE:
            for request in successor.take_outputs():
                successor.finish_store_request(request, store.execute_request(request))
        check_invariants(successor.machine, self.world.seed)
        loaded, expected = describe_durable_state(successor.machine), describe_durable_state(core.machine)
        for key in expected:
            assert loaded[key] == expected[key], f"a successor loads {key} {loaded[key]}, expected {expected[key]}"
        self.record_event("check: reload")
        return True
