"""`registry restore` to an earlier dump, and the operator who brings every run to its end afterwards.

Receivers, coordinators and archivers live through it. Other clients restart, so no reply from before it is checked
against the history from after it. Results and finishes since the dump are forgotten, and no frame may be.
"""

from tests.simulation.archive import FULL_SHARE
from tests.simulation.archiver import Archiver
from tests.simulation.sender import Sender
from tests.simulation.worker import Reader, Worker
from tests.simulation.workload import POLL_INTERVAL, User
from wedgeline.errors import InvalidRequestError
from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition
from wedgeline.registry.frame_sets.forgotten import has_guessed_id


def restore_registry(injector):
    """A fault. It takes a dump, waits, and restores it."""
    world, history = injector.world, injector.history
    yield injector.random.uniform(0, 2.5)
    while world.store.data.revisions[-1][0] is None:
        yield POLL_INTERVAL
    dump, knowledge, decisions = (
        world.store.data.revisions[-1],
        history.copy_knowledge(),
        world.archive.copy_decisions(),
    )
    injector.record_event("user: registry dumped")
    yield injector.random.uniform(0.5, 4)
    if world.has_archive and injector.scheduler.draw_chance(0.5):  # The dump then lacks many releases.
        world.archive.used_shares, deadline = [FULL_SHARE], injector.scheduler.now + 5
        while injector.scheduler.now < deadline and world.archive.has_stored_frames(world.senders):
            yield POLL_INTERVAL
    if world.store.has_partly_deleted_frame_set(dump):
        return  # A run would return whose results the receivers have deleted.
    injector.record_event("fault: registry restored")
    world.store.restore_dump(dump)
    history.restore_knowledge(knowledge)
    world.archive.forget_decisions(decisions)
    are_archivers_late = injector.scheduler.draw_chance(0.5)
    for process in list(world.scheduler.processes.values()):
        is_opening = isinstance(process, Archiver) and process.settings is None
        if process.is_alive and (
            is_opening or (isinstance(process, Reader | Worker | Sender) and process.name != "auditor")
        ):
            process.crash()
            if isinstance(process, Archiver | Worker):
                type(process)(world, process.name)
        elif process.is_alive and isinstance(process, Archiver) and are_archivers_late:
            process.is_paused = True
            injector.call_later(injector.random.uniform(1, 4), process.resume)
    reader = Reader(world, "reader")
    reader.start_task(reader.poll_runs())
    world.users = [Operator(world, "operator")]


class Operator(User):
    def _run_script(self):
        handled_names = set()
        while True:
            is_scanned = self.world.store.is_archive_scanned
            is_last_pass = self.history.healing_time is not None and is_scanned
            runs = (yield from self.registry.call_until_answered(control.ListRuns())).runs
            for run in runs:
                if (run.run_id, run.name) not in handled_names:
                    handled_names.add((run.run_id, run.name))
                    with self.tolerate_replacement(run):
                        yield from self._resume_run(run)
            listed_ids = {run.frame_set_id for run in runs} | self.history.deleted_ids
            self.absent_frame_set_ids = [
                key for key, each in self.history.frame_sets.items() if each.rows and key not in listed_ids
            ]
            if is_last_pass and not self.absent_frame_set_ids and not self._unfinished_runs:
                break
            for run in list(self._unfinished_runs.values()):
                yield from self._try_finish(run)
            yield POLL_INTERVAL
        self.is_done = True

    def __init__(self, world, name):
        super().__init__(world, name)
        self._unfinished_runs = {}

    def _resume_run(self, run):
        if (known := self.history.runs.get(run.run_id)) and known.info.frame_set_id != run.frame_set_id:
            self.record_event("user: run id names other frames", run)
        deleted_ids = self.history.deleted_ids
        if run.frame_set_id in deleted_ids or (run.run_id in deleted_ids and run.processor):
            if not has_guessed_id(run):  # A guessed id may be that of another run, whose deletion nobody requested.
                deleted_ids.add(run.run_id)
            request = control.DeleteRun(run.run_id, force=True, frame_set_id=run.frame_set_id)
            yield from self.registry.call_until_answered(request)
            return
        if run.run_id in deleted_ids:
            return  # Its guessed id is that of a deleted run, which the history cannot tell apart from it.
        self.history.record_run(run)
        self.record_event("user: run recovered" if run.processor is None else "user: run resumed", run)
        yield from self.registry.call_until_answered(
            control.SetPaused(run.run_id, False, frame_set_id=run.frame_set_id)
        )
        if self.scheduler.draw_chance(0.3) and (yield from self._delete_without_force(run)):
            return
        frame_set = self.history.frame_sets[run.frame_set_id]
        if frame_set.rows and self.scheduler.draw_chance(0.3):
            rows = self.random.sample(sorted(frame_set.rows.values()), min(len(frame_set.rows), 3))
            Sender(self.world, run, Partition(), sorted(rows))
        self._unfinished_runs[run.run_id] = run

    def _try_finish(self, run):
        """A derived frame count is right only if every receiver can answer."""
        frame_set = self.history.frame_sets[run.frame_set_id]
        frame_count = None if self.history.healing_time is not None else self.world.frame_count_limit
        if self._has_sender(run) or (frame_count and (frame_set.frame_count or self.scheduler.draw_chance(0.7))):
            return
        with self.tolerate_replacement(run):
            if not (yield from self.read_status(run)).is_finished:
                self.history.record_excludable_gaps(run, range(self.world.frame_count_limit))
                if not (yield from self._request_finish(run, frame_count)):
                    return
            if self.scheduler.draw_chance(0.3):
                yield from self._exclude_frames(run, None)
        del self._unfinished_runs[run.run_id]

    def _request_finish(self, run, frame_count):
        try:
            request = control.FinishRun(run.run_id, frame_count, stopped_early=True, frame_set_id=run.frame_set_id)
            yield from self.registry.call_until_answered(request)
        except InvalidRequestError:  # Another run owns the frames, or a forgotten request has another count.
            return False
        return True
