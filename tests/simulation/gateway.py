"""A gateway that starts one series from a granted frame set, and the script that kills it at a chosen step.

The product supplies the stock of grants, the stored objects and their order, the sender, and the whole registry.
"""

from types import SimpleNamespace
from typing import NamedTuple

from tests.simulation import records
from tests.simulation.coordinator import Coordinator
from tests.simulation.network import CLOSE
from tests.simulation.receiver import Disk, Receiver
from tests.simulation.registry_client import RegistryClient
from tests.simulation.scheduler import Future, Process
from tests.simulation.scripted_world import Script, ScriptedWorld
from tests.simulation.sender import Sender, create_row
from tests.simulation.worker import PROCESSOR
from wedgeline.client.creation import build_run_request, build_stage_requests, store_granted_objects
from wedgeline.client.stage import Stage
from wedgeline.errors import RunNotFoundError, UnavailableError
from wedgeline.formats.series_finish import SeriesFinish, encode_finish
from wedgeline.gateway.grant_stock import GrantStock
from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import ObjectPointer
from wedgeline.registry import schema

FRAME_COUNT = 4
SPARE_COUNT = 3
RUN_NAME = "series"
FINISH_REASON = "the detector sent the end message"
OBJECT_COUNT = 5  # The run and its stage each have an attachment and a descriptor, and the last object is the finish.
STEP_COUNTS = {
    "gateway: grant taken": 1,
    "receiver: records synced": 2 * (OBJECT_COUNT + FRAME_COUNT),
    "gateway: object stored": OBJECT_COUNT,
    "gateway: binding requested": 1,
    "sender: frame acknowledged": FRAME_COUNT,
    "gateway: run bound": 1,
    "never": 1,
}
STEPS = [(event, index) for event, count in STEP_COUNTS.items() for index in range(count)]
FAULTS = (
    "none",
    "slow gateway",
    "cut off",
    "outage",
    "outage, receiver down",
    "outage, disk lost",
    "outage, late inventories",
)


class Plan(NamedTuple):
    fault: str
    death_step: tuple[str, int]  # The gateway dies after the occurrence of this event with this index.
    is_pause: bool = False  # The gateway only seems dead. It resumes after a successor has had its grants revoked.


def create_stock():
    stock = GrantStock("endpoints", stage_count=1)
    stock.target_count = SPARE_COUNT
    return stock


def renew_grants(registry, stock):
    request = stock.create_request()
    reply = yield from registry.call_until_answered(request)
    stock.apply_reply(request, reply)
    return reply


class Gateway(Sender):
    def __init__(self, world, is_slow):
        self._stock, self._is_slow = create_stock(), is_slow
        self.series_start, self._binding = Future(), Future()
        self.grant, self.runs, self.has_stored_finish = None, [], False
        rows = [create_row(number, 0) for number in range(FRAME_COUNT)]
        super().__init__(world, SimpleNamespace(wedge_size=3, frame_set_id=0), Partition(), rows)
        self.stays_open = True

    def _keep_grants(self):
        while True:
            yield from renew_grants(self._registry, self._stock)
            self.record_event("keeper: grants renewed")
            yield 1.0

    def _open_session(self, _):
        self.start_task(self._keep_grants())
        yield self.series_start
        self.grant = grant = self._stock.take_grant()
        self.history.reserved_ids.update(grant.run_ids)
        self.record_event("gateway: grant taken", grant)
        membership, objects = self._registry.membership, []
        primaries = [receiver.name for receiver in membership.receivers]

        def collect_object(collection_id, object_id, payload, *_):
            objects.append((ObjectPointer.create(collection_id, object_id, payload), bytes(payload)))
            return objects[-1][0]

        ids = control.RunReservation(
            grant.run_id, grant.attachment_ids, primaries, grant.frame_set_id, membership.registry_id, 1.0
        )
        request, attachments = build_run_request(RUN_NAME, PROCESSOR, 3, {}, FRAME_COUNT + 1), {"start": b"start"}
        stages = build_stage_requests(request, attachments, [Stage("index", PROCESSOR)])
        writer = SimpleNamespace(write_object=collect_object)
        creation = store_granted_objects(writer, ids, grant.stage_run_ids, request, attachments, stages, 1.0)
        self.runs = creation.describe_runs(grant.frame_set_id, primaries, None)
        self.run = self.runs[0]
        for pointer, payload in objects:
            yield from self._store_object(pointer, payload)
            yield 1.5 * self._is_slow  # That is longer in all than a reservation lasts.
        self._registry.start_call(control.BindGrant(creation, primaries), self._apply_binding)
        self.record_event("gateway: binding requested")
        self.start_task(self._finish_series())
        return control.SessionOpened(grant.session_id, None, control.EMPTY_BITMAP)

    def _store_object(self, pointer, payload):
        while True:
            try:
                yield from records.write_object(self, pointer, payload, self.run.primaries, self._registry.membership)
            except UnavailableError:
                continue
            except RunNotFoundError:
                self.history.check_deletion(pointer.collection_id)
                assert self.world.has_revoked_grants, "grant: an object of a valid grant is deleted"
                self.crash()
                yield Future()
            self.has_stored_finish = pointer.object_id == self.grant.finish_id
            self.record_event("gateway: object stored", pointer)
            return

    def _apply_binding(self, reply):
        self._binding.resolve(reply)
        self._stock.release_grant(self.grant)
        if isinstance(reply, control.RunInfo):
            self._record_runs()
            self.record_event("gateway: run bound", reply)
        else:
            assert isinstance(reply.to_error(), RunNotFoundError), f"grant: the binding failed with {reply}"
            assert not self.acknowledged_rows, "promise 1: the grant of an acknowledged frame has ended"

    def _record_runs(self):
        for run in self.runs:
            self.history.record_run(run)

    def _record_outcome(self, row, error):
        if error is None:
            self._record_runs()
        super()._record_outcome(row, error)

    def _finish_series(self):
        while self.sent_count < FRAME_COUNT or self.list_buffered_frames():
            yield 0.05
        if not self._binding.is_done:
            payload = encode_finish(SeriesFinish(frame_count=FRAME_COUNT, reason=FINISH_REASON))
            self.history.finishing.record_request(self.run, control.FinishRun(self.run.run_id, FRAME_COUNT), [])
            yield from self._store_object(ObjectPointer.create(self.run.run_id, self.grant.finish_id, payload), payload)
        self.stays_open = False


class GatewayDeath(Script):
    HAS_STAGES = True

    def __init__(self, world):
        self._gateway, self._has_resumed = None, False
        self._death_event, self._remaining_step_count = world.plan.death_step
        super().__init__(world)

    def observe_event(self, time, process_name, event, detail):
        super().observe_event(time, process_name, event, detail)
        if event == self._death_event and self._gateway and self._gateway.series_start.is_done:
            self._remaining_step_count -= 1
            if self._remaining_step_count == -1:
                self.call_later(0, self._stop_gateway, event)

    def _stop_gateway(self, event):
        self.record_event(f"script: death after {event}")
        if self.world.plan.is_pause:
            self._gateway.is_paused = True
            if self._has_resumed:
                self.call_later(5, self._gateway.resume)
            for endpoint in list(self._gateway.endpoints):  # The coordinator sees a disconnect, as after a cut.
                endpoint.send_message(CLOSE)
                self._gateway.call_later(0, endpoint.receive_message, CLOSE)
        else:
            self._gateway.crash()

    def run_race(self):
        world, fault = self.world, self.world.plan.fault
        if has_namesake := self.scheduler.draw_chance(0.5):
            yield from self._create_namesake()
        self._gateway = gateway = Gateway(world, is_slow=fault in ("slow gateway", "cut off"))
        yield from self.wait_for_event("keeper: grants renewed")
        yield from self.wait_until(self._are_receivers_serving, "the start of the receivers")
        for name in world.coordinator_names if fault.startswith("outage") else ():
            self.scheduler.processes[name].crash()
        cut_links = [(gateway.name, name) for name in world.coordinator_names if fault == "cut off"]
        world.network.block_links(cut_links)
        gateway.series_start.resolve()
        yield from self.wait_until(
            lambda: not gateway.is_alive or gateway.is_paused or gateway.is_closing, "the end of the series"
        )
        yield 0.3
        restore_receivers = self._end_outage(fault) if fault.startswith("outage") else None
        yield self.random.choice([0, 0, 4])
        successor = Process(world, "successor")
        registry, stock = RegistryClient(successor), create_stock()
        world.has_revoked_grants = True
        yield from renew_grants(registry, stock)
        yield self.random.choice([0.3, 5])
        world.network.unblock_links(cut_links)
        gateway.resume()
        self._has_resumed = True
        if restore_receivers:
            restore_receivers()
        yield from self.wait_until(lambda: not gateway.is_alive, "the exit of the gateway")
        yield from self._wait_for_no_grants(registry, stock)
        yield from self._check_runs(has_namesake)

    def _are_receivers_serving(self):
        return all(self.scheduler.processes[name]._admission.is_serving for name in self.world.hosts)

    def _create_namesake(self):
        call = self.user.registry.call_until_answered
        reservation = yield from call(control.ReserveRun(RUN_NAME, 0))
        yield from call(control.CreateRun(reservation.run_id, RUN_NAME, None, 3, b"{}", {}))

    def _end_outage(self, fault):
        """Apply `fault`, and restart the coordinators. Return the function that ends the fault, or None."""
        world, name = self.world, self.random.choice(list(self.world.hosts))
        for coordinator_name in world.coordinator_names:
            Coordinator(world, coordinator_name)
        if fault == "outage, late inventories":
            late_names = self.random.sample(list(world.hosts), self.random.choice([2, 3]))
            links = [(each, other) for each in late_names for other in world.coordinator_names]
            world.network.block_links(links)
            return lambda: world.network.unblock_links(links)
        if fault == "outage":
            return None
        self.scheduler.processes[name].crash()
        if fault == "outage, disk lost":
            host = world.hosts[name]
            self.history.copies.record_loss(host, list(host.disk.records))
            host.disk = Disk(host.disk.disk_id)
            Receiver(world, name)
            return None
        return lambda: Receiver(world, name)

    def _wait_for_no_grants(self, registry, stock):
        deadline = self.scheduler.now + 40
        while (yield from renew_grants(registry, stock)).has_predecessor:
            assert self.scheduler.now < deadline, "grant: the grants of the dead gateway remain"
            yield 0.5
        stock.close()
        yield from renew_grants(registry, stock)
        # The grants of a reply that a change of route has lost are only revoked so far.
        yield from self.wait_until(lambda: not self.world.store.list_records(schema.GrantRecord), "no grant remains")

    def _check_runs(self, has_namesake):
        gateway, call = self._gateway, self.user.registry.call_until_answered
        runs = [run for run in (yield from call(control.ListRuns())).runs if run.has_granted_ids]
        assert runs or gateway.run.run_id not in self.history.runs, "promise 1: an acknowledged series has no run"
        if not runs:
            self.record_event("script: no run")
            return
        name = f"{RUN_NAME}.2" if has_namesake else RUN_NAME
        assert [run.name for run in runs] == [name, f"{name}.index"], f"grant: the runs are {runs}"
        assert [run.attachments for run in runs] == [run.attachments for run in gateway.runs], "grant: attachments"
        for run in runs:
            self.history.record_run(run)
        deadline = self.scheduler.now + 20
        while gateway.has_stored_finish and (yield from self.user.read_status(runs[0])).finish_reason != FINISH_REASON:
            assert self.scheduler.now < deadline, "grant: the stored finish is not applied"
            yield 0.5
        if gateway.has_stored_finish:
            self.record_event("script: stored finish applied")
        else:
            yield from self.user.request_finish(runs[0], FRAME_COUNT)


class GatewayWorld(ScriptedWorld):
    def __init__(self, seed, plan):
        self.plan, self.has_revoked_grants = plan, False
        super().__init__(seed, GatewayDeath)
