"""The user: creates runs, starts senders, finishes, fills gaps, reprocesses and deletes."""

from tests.simulation import records
from tests.simulation.sender import Sender, create_row
from tests.simulation.worker import PROCESSOR, Reader
from wedgeline.errors import UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import ObjectPointer

POLL_INTERVAL = 0.3


class User(Reader):
    def __init__(self, world, name):
        super().__init__(world, name)
        self.is_done = False
        self._frame_count = self.random.randint(5, 18)
        self.start_task(self._run_script())

    def _run_script(self):
        draw_chance = self.scheduler.draw_chance
        runs = [run := (yield from self._create_run(None))]
        count, block_size = self.random.choice([1, 1, 2, 3]), self.random.choice([1, 4])
        for index in range(count):
            self._start_sender(run, Partition(index, count, block_size))
        if draw_chance(0.1):
            yield self.random.uniform(0, 1)
            runs.append((yield from self._create_run(run)))
        if draw_chance(0.08):
            yield self.random.uniform(0, 2)
            yield from self._delete_run(runs.pop(0))
        if runs:
            yield from self._finish_run(runs[0])
            yield from self._revisit_runs(runs)
        self.is_done = True

    def _finish_run(self, run):
        if self.scheduler.draw_chance(0.35):
            yield self.random.uniform(0, 3)
            self.record_event("user: finish during ingest")
        else:
            while any(sender.is_alive and sender.run.frame_set_id == run.frame_set_id for sender in self.world.senders):
                yield POLL_INTERVAL
        frame_count = self.random.choice([None, self._frame_count])
        yield from self.registry.call_until_answered(control.FinishRun(run.run_id, frame_count))
        status = yield from self.read_status(run)
        assert status.is_finished, "promise 4: the run is open after FinishRun"

    def _revisit_runs(self, runs):
        for _ in range(self.random.choice([0, 0, 1, 2])):
            while not (yield from self.read_status(runs[0], wait_seconds=2)).is_drained:
                pass
            yield self.random.uniform(0, 2)  # Around the shorter values of `pack_delay`.
            action = self.random.choice(["fill gaps", "reprocess", "reprocess", "delete"])
            self.record_event(f"user: {action}")
            if action == "fill gaps":
                self._start_sender(runs[0], Partition())
            elif action == "reprocess":
                runs.append((yield from self._create_run(runs[0])))
            else:
                yield from self._delete_run(runs.pop(0))
                if not runs:
                    return

    def _create_run(self, source):
        name = f"run-{next(self.scheduler.identifiers)}"
        reservation = yield from self.registry.call_until_answered(control.ReserveRun(name, 1))
        pointer = ObjectPointer.create(reservation.run_id, reservation.object_ids[0], b"geometry")
        while True:
            try:
                membership = yield from self.registry.get_membership()
                if {receiver.name for receiver in membership.receivers} >= set(reservation.primaries):
                    yield from records.write_object(self, pointer, b"geometry", reservation.primaries, membership)
                    break
            except UnavailableError:
                pass
            yield from self.registry.call_until_answered(control.GetMembership())
        self.record_event("user: attachment stored", pointer)
        if self.scheduler.draw_fault(0.1):
            yield self.random.uniform(0.5, 2)  # Further attachments are being stored.
        fields = PROCESSOR, self.random.randint(2, 5), b"{}", {"geometry": pointer}, None, source and source.run_id
        run = yield from self.registry.call_until_answered(control.CreateRun(reservation.run_id, name, *fields))
        self.history.record_run(run)
        self.record_event("user: run created", run)
        return run

    def _delete_run(self, run):
        self.history.record_deletion_request(run)
        yield from self.registry.call_until_answered(control.DeleteRun(run.run_id, force=True))

    def _start_sender(self, run, partition):
        numbers = [number for number in range(self._frame_count) if number in partition]
        rows = []
        for number in numbers:
            if not self.scheduler.draw_chance(0.03):
                rows.append(create_row(number, 0))
            if self.scheduler.draw_chance(0.1):
                rows.append(create_row(self.random.choice(numbers), self.random.randint(0, 1)))
        Sender(self.world, run, partition, rows)
