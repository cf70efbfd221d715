"""The user: creates runs, starts senders, finishes, fills gaps, reprocesses and deletes."""

from pyroaring import BitMap

from tests.simulation import records
from tests.simulation.sender import Sender, create_row
from tests.simulation.worker import PROCESSOR, Reader
from wedgeline.errors import InvalidRequestError, RunNotFoundError, UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import ObjectPointer, decode_bitmap

POLL_INTERVAL = 0.3


class User(Reader):
    def __init__(self, world, name):
        super().__init__(world, name)
        self.is_done = False
        self._partition_count = 1
        self._controlled_run_count = 0
        self._frame_count = self.random.randint(5, 18)
        self.start_task(self._run_script())

    def _run_script(self):
        draw_chance = self.scheduler.draw_chance
        runs = [run := (yield from self._create_run(None))]
        count, block_size = self.random.choice([1, 1, 2, 3]), self.random.choice([1, 4])
        self._partition_count = count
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
        while self._controlled_run_count:
            yield POLL_INTERVAL
        self.is_done = True

    def _finish_run(self, run):
        if self.scheduler.draw_chance(0.35):
            yield self.random.uniform(0, 3)
            self.record_event("user: finish during ingest")
        else:
            while self._has_sender(run):
                yield POLL_INTERVAL
        frame_count = self.random.choice([None, self._frame_count])
        yield from self.registry.call_until_answered(control.FinishRun(run.run_id, frame_count))
        while not (status := (yield from self.read_status(run))).is_finished:
            assert status.is_finish_pending and self._partition_count > 1, "promise 4: the run is open after FinishRun"
            self.record_event("user: finish pending")
            yield POLL_INTERVAL
            if not self._has_sender(run):  # One may have crashed.
                request = control.FinishRun(run.run_id, None, stopped_early=True)
                yield from self.registry.call_until_answered(request)
        if self.scheduler.draw_chance(0.2):
            yield from self._exclude_frames(run, None)

    def _has_sender(self, run):
        return any(sender.is_alive and sender.run.frame_set_id == run.frame_set_id for sender in self.world.senders)

    def _exclude_frames(self, run, numbers):
        """`numbers` None excludes the gaps."""
        self.history.record_exclusion_request(run, numbers or range(self._frame_count))
        request = control.ExcludeFrames(run.run_id, numbers and BitMap(numbers).serialize(), self.random.choice("ab"))
        try:
            reply = yield from self.registry.call_until_answered(request)
        except InvalidRequestError as error:
            self.record_event("user: exclusion refused", error)
        else:
            self.record_event("user: frames excluded", list(decode_bitmap(reply.frames)))
            self.history.record_exclusion(run, decode_bitmap(reply.frames))

    def _control_run(self, run):
        for _ in range(self.random.randint(1, 3)):
            yield self.random.uniform(0, 1.5)
            first_frame = self.random.randrange(self._frame_count)
            numbers = range(first_frame, first_frame + self.random.choice([1, 1, 6]))
            with self.tolerate_deletion(run):
                if self.scheduler.draw_chance(0.2):
                    yield from self.registry.call_until_answered(control.SetPaused(run.run_id, True))
                yield from self._exclude_frames(run, self.random.choice([numbers, numbers, None]))
        with self.tolerate_deletion(run):
            yield from self.registry.call_until_answered(control.SetPaused(run.run_id, False))
        self._controlled_run_count -= 1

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

    def _store_attachment(self, name):
        reservation = yield from self.registry.call_until_answered(control.ReserveRun(name, 1))
        self.history.reserved_ids.add(reservation.run_id)
        pointer = ObjectPointer.create(reservation.run_id, reservation.object_ids[0], b"geometry")
        while True:
            try:
                membership = yield from self.registry.get_membership()
                if {receiver.name for receiver in membership.receivers} >= set(reservation.primaries):
                    yield from records.write_object(self, pointer, b"geometry", reservation.primaries, membership)
                    break
            except RunNotFoundError:
                break  # `CreateRun` is refused too.
            except UnavailableError:
                pass
            yield from self.registry.call_until_answered(control.GetMembership())
        self.record_event("user: attachment stored", pointer)
        if self.scheduler.draw_fault(0.1):
            yield self.random.uniform(0.5, 4)  # Further attachments are being stored.
        return pointer

    def _create_run(self, source):
        name, run = f"run-{next(self.scheduler.identifiers)}", None
        while run is None:
            pointer = yield from self._store_attachment(name)
            if self.scheduler.draw_fault(0.05):
                self.record_event("fault: reservation abandoned", pointer)
                continue
            fields = PROCESSOR, self.random.randint(2, 5), b"{}", {"geometry": pointer}, None, source and source.run_id
            try:
                run = yield from self.registry.call_until_answered(
                    control.CreateRun(pointer.collection_id, name, *fields)
                )
            except RunNotFoundError:
                self.record_event("user: reservation expired", pointer)
        self.history.record_run(run)
        self.record_event("user: run created", run)
        if self.scheduler.draw_chance(0.25):
            self._controlled_run_count += 1
            self.start_task(self._control_run(run))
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
