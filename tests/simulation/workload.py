"""The user: creates runs, starts senders, finishes, fills gaps, reprocesses and deletes."""

from msgspec.structs import replace
from pyroaring import BitMap

from tests.simulation import records
from tests.simulation.finishing import FINISH_SEEDS
from tests.simulation.sender import Sender, create_row
from tests.simulation.worker import PROCESSOR, Reader
from wedgeline.errors import InvalidRequestError, PreconditionError, RunNotFoundError, UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import ObjectPointer, decode_bitmap, unpack_rows

POLL_INTERVAL = 0.3


class User(Reader):
    def __init__(self, world, name):
        super().__init__(world, name)
        self.is_done = False
        self._partition_count = 1
        self._gap_policy = self.random.choice(["wait", "wait", "exclude"])
        self._controlled_run_count = 0
        self._frame_count = self.random.randint(5, world.frame_count_limit)
        self.start_task(self._run_script())

    def _run_script(self):
        draw_chance = self.scheduler.draw_chance
        runs = yield from self._create_first_runs()
        run = runs[0]
        count, block_size = self.random.choice([1, 1, 2, 3]), self.random.choice([1, 4])
        self._partition_count = count
        for index in range(count):
            self._start_sender(run, Partition(index, count, block_size))
        if draw_chance(0.1):
            yield self.random.uniform(0, 1)
            runs.append((yield from self._create_run(run)))
        if draw_chance(0.08):
            yield self.random.uniform(0, 2)
            yield from self._delete_run(runs.pop(self.random.randrange(len(runs)) if run.stage_names else 0))
        if runs:
            yield from self._finish_run(runs[0])
            if run.stage_names:
                self.random.shuffle(runs)
            yield from self._revisit_runs(runs)
        while self._controlled_run_count:
            yield POLL_INTERVAL
        self.is_done = True

    def _choose_wedge_size(self):
        return self.random.randint(2, 5)

    def _choose_expected_count(self):
        return None

    def _create_first_runs(self):
        """Return a new run, and its stages."""
        runs = [run := (yield from self._create_run(None))]
        self.world.planned_frame_counts[run.frame_set_id] = self._frame_count
        for name in run.stage_names:
            stage = yield from self.registry.call_until_answered(control.GetRun(f"{run.name}.{name}"))
            self._record_creation(stage)
            runs.append(stage)
        return runs

    def _finish_run(self, run):
        if self.scheduler.draw_chance(0.7 if self.world.seed in FINISH_SEEDS else 0.35):
            yield self.random.uniform(0, 3)
            self.record_event("user: finish during ingest")
        else:
            while self._has_sender(run):
                yield POLL_INTERVAL
        frame_count = self.random.choice([None, self._frame_count])
        session_ids = self.history.frame_sets[run.frame_set_id].session_ids
        session_count = len(session_ids)
        yield from self.request_finish(run, frame_count)
        while not (status := (yield from self.read_status(run))).is_finished:
            # Without partitions, only a session that has withdrawn a provisional count can make the run open again.
            may_be_reopened = frame_count is None and len(session_ids) > session_count
            may_be_pending = self._partition_count > 1 or may_be_reopened
            assert status.is_finish_pending and may_be_pending, "promise 4: the run is open after FinishRun"
            self.record_event("user: finish pending")
            yield POLL_INTERVAL
            if not self._has_sender(run):  # One may have crashed.
                yield from self.request_finish(run, stopped_early=True)
        if self.scheduler.draw_chance(0.2):
            yield from self._exclude_frames(run, None)

    def _has_sender(self, run):
        return any(sender.is_alive and sender.run.frame_set_id == run.frame_set_id for sender in self.world.senders)

    def _exclude_frames(self, run, numbers):
        """`numbers` None excludes the gaps."""
        self.history.record_exclusion_request(run, numbers or range(self.world.number_limit))
        self.history.runs[run.run_id].named_frames.update(numbers or ())
        request = control.ExcludeFrames(run.run_id, numbers and BitMap(numbers).serialize(), self.random.choice("ab"))
        try:
            reply = yield from self.registry.call_until_answered(request)
        except InvalidRequestError as error:
            self.record_event("user: exclusion refused", error)
        else:
            self.record_event("user: frames excluded", list(decode_bitmap(reply.frames)))
            (self.history.record_exclusion if numbers else self.history.check_omission)(
                run, decode_bitmap(reply.frames)
            )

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

    def _store_attachment(self, name, has_stages=False):
        """Return the pointer, and the reserved id of the frame set."""
        reservation = yield from self.registry.call_until_answered(control.ReserveRun(name, 1, has_stages))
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
        return pointer, reservation.frame_set_id

    def _reserve_stages(self, parent_name):
        stages = []
        for name in ["index", "integrate"][: self.random.choice([1, 1, 2])]:
            pointer, _ = yield from self._store_attachment(f"{parent_name}.{name}")
            stages.append(control.NewStage(pointer.collection_id, name, PROCESSOR, b"{}", {"geometry": pointer}))
        return stages

    def _create_run(self, source):
        name, run = f"run-{next(self.scheduler.identifiers)}", None
        has_stages = self.world.has_stages and source is None
        expected_count = source.expected_frame_count if source else self._choose_expected_count()
        while run is None:
            pointer, frame_set_id = yield from self._store_attachment(name, has_stages)
            stages = (yield from self._reserve_stages(name)) if has_stages else []
            if self.scheduler.draw_fault(0.05):
                self.record_event("fault: reservation abandoned", pointer)
                continue
            fields = (
                PROCESSOR,
                self._choose_wedge_size(),
                b"{}",
                {"geometry": pointer},
                expected_count,
                source and source.run_id,
            )
            request = control.CreateRun(pointer.collection_id, name, *fields, on_gap=self._gap_policy)
            try:
                run = yield from self.registry.call_until_answered(
                    replace(request, stages=stages, reserved_frame_set_id=frame_set_id)
                )
            except RunNotFoundError:
                self.record_event("user: reservation expired", pointer)
        self._record_creation(run)
        return run

    def _record_creation(self, run):
        self.history.record_run(run)
        self.record_event("user: run created", run)
        if self.scheduler.draw_chance(0.25):
            self._controlled_run_count += 1
            self.start_task(self._control_run(run))

    def _delete_without_force(self, run):
        """Return whether the run is deleted. The registry's records name the files to read."""
        archive, call = self.world.archive, self.registry.call_until_answered
        archive.verified_deletion_ids |= (collection_ids := {run.run_id, run.frame_set_id})
        try:
            contents = yield from call(control.PlanDeletion(run.run_id))
            locations = (yield from call(control.GetExports(run.run_id))).frame_locations
            table = (yield from call(control.GetFrameTable(run.run_id, 0, self.world.frame_count_limit, False))).table
            results = (yield from call(control.ListResults(run.run_id, 0))).results
            objects = archive.files.collect_objects(run.run_id)
            frames = BitMap(
                row[0]
                for row in unpack_rows(table)
                for location in locations
                if (file := archive.files.find_file(location, row[0])) and row in file.rows
            )
            verified = control.RunContents(
                (frames & decode_bitmap(contents.frames)).serialize(),
                BitMap(result.wedge_index for result in results if result.pointer in objects).serialize(),
                [name for name in contents.attachments if run.attachments.get(name) in objects],
            )
            yield self.random.expovariate(10)
            yield from call(control.DeleteRun(run.run_id, False, verified))
        except PreconditionError as error:
            self.record_event("user: deletion refused", error)
            return False
        finally:
            archive.verified_deletion_ids -= collection_ids
        return True

    def _delete_run(self, run):
        for _ in range(self.random.choice([0, 2, 4]) if self.world.archive.is_used else 0):
            if (yield from self._delete_without_force(run)):
                return
            yield self.random.uniform(0, 1)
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
