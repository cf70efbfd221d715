"""A cluster without random faults, in which a script forces one race. The oracles and the audit are the usual ones."""

from tests.simulation.archive import FULL_SHARE
from tests.simulation.archiver import Archiver
from tests.simulation.faults import FaultInjector
from tests.simulation.scheduler import Future
from tests.simulation.sender import Sender, create_row
from tests.simulation.worker import Worker
from tests.simulation.workload import User
from tests.simulation.world import World
from wedgeline.protocol.placement import Partition
from wedgeline.registry.batches import BATCH_OPERATION_LIMIT

STEP_TIMEOUT = 40.0  # Virtual seconds that one step of a script may take.


class ScriptedUser(User):
    """Acts only when the script calls it."""

    create_first_runs, create_run = User._create_first_runs, User._create_run
    exclude_frames, delete_without_force = User._exclude_frames, User._delete_without_force

    def _run_script(self):
        self._gap_policy = "wait"
        yield 0

    def _choose_wedge_size(self):
        return 3

    def _record_creation(self, run):
        self.history.record_run(run)


class Script(FaultInjector):
    """A subclass implements the task `run_race`, which asserts each step that the race needs."""

    DOMAINS = "abc"
    HAS_STAGES = HAS_ARCHIVE = KEEPS_ONLY_HITS = False
    MAY_RELEASE = True

    def __init__(self, world):
        self._awaited_events = []
        super().__init__(world)
        self._remaining_count, self._allows_double_loss = 0, False
        self.user = ScriptedUser(world, "user")

    def _inject_faults(self):
        yield 0.5
        yield from self.run_race()
        self.user.is_done, self.history.healing_time = True, self.scheduler.now
        self.record_event("script: race completed")

    def observe_event(self, _time, process_name, event, detail):
        for awaited_event, predicate, future in list(self._awaited_events):
            if event == awaited_event and not future.is_done and predicate(detail):
                future.resolve((self.scheduler.processes[process_name], detail))

    def expect_event(self, event, predicate=lambda _: True):
        """Return a future of the process and the detail of the next such `event`."""
        self._awaited_events.append((event, predicate, future := Future()))
        return future

    def wait_for_event(self, event, predicate=lambda _: True, timeout=STEP_TIMEOUT):
        """A task that resumes within the event, before the process that has caused it takes another step."""
        future = self.expect_event(event, predicate)
        self.call_later(timeout, future.resolve)
        outcome = yield future
        assert outcome, f"race: {event!r} did not occur within {timeout:g} s"
        return outcome

    def wait_until(self, condition, description):
        deadline = self.scheduler.now + STEP_TIMEOUT
        while not condition():
            assert self.scheduler.now < deadline, f"race: {description} did not hold within {STEP_TIMEOUT:g} s"
            yield 0.05

    def start_sender(self, run, numbers):
        return Sender(self.world, run, Partition(), [create_row(number, 0) for number in numbers])

    def send_frames(self, run, numbers):
        sender = self.start_sender(run, numbers)
        yield from self.wait_until(lambda: not sender.is_alive, "the close of the sender")
        assert len(sender.acknowledged_rows) == len(numbers), f"race: only {sender.acknowledged_rows} are acknowledged"

    def list_copies(self, run, number):
        """Return (host, address) for each copy of a frame that is not corrupt."""
        return self.history.copies.list_copies((run.frame_set_id, None, create_row(number, 0)))


class ScriptedWorld(World):
    """The seed varies latencies, intervals and the number of coordinators. The race must occur with each."""

    def __init__(self, seed, script_type):
        self._script_type = script_type
        super().__init__(seed)

    def _choose_domains(self):
        return self._script_type.DOMAINS

    def _choose_operation_limit(self):
        return BATCH_OPERATION_LIMIT

    def _start_clients(self):
        script_type, archive = self._script_type, self.archive
        self.scheduler.is_faulty, self.has_stages = False, script_type.HAS_STAGES
        self.has_archive = archive.is_used = script_type.HAS_ARCHIVE
        archive.keeps_only_hits, archive.may_release = script_type.KEEPS_ONLY_HITS, script_type.MAY_RELEASE
        archive.are_workers_absent, archive.used_share = False, FULL_SHARE * archive.is_used
        if archive.is_used:
            Archiver(self, "archiver-0")
        Worker(self, "worker-0")
        script = script_type(self)
        self.users, self.scheduler.write_trace = [script.user], script.observe_event
