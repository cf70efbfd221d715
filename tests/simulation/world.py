"""Builds the cluster of one seed, runs it through its faults, and audits it after healing."""

from tests.simulation.archive import Archive
from tests.simulation.audit import Auditor
from tests.simulation.batching_worker import BatchingWorker, has_batches
from tests.simulation.coordinator import Coordinator
from tests.simulation.disorderly_operator import Operator, has_operator
from tests.simulation.finishing import FINISH_SEEDS
from tests.simulation.finishing_races import FinishRaceInjector
from tests.simulation.history import History
from tests.simulation.network import Network
from tests.simulation.races import RaceInjector
from tests.simulation.receiver import Receiver, ReceiverHost
from tests.simulation.scheduler import Scheduler
from tests.simulation.sealing_races import SEALING_SEEDS, SealingRaceInjector
from tests.simulation.stages import FIRST_STAGE_SEED
from tests.simulation.store import Store
from tests.simulation.worker import Reader, Worker
from tests.simulation.workload import User
from wedgeline.protocol.placement import ReceiverInfo
from wedgeline.registry.state import Settings


class SimulationError(AssertionError):
    def __init__(self, seed, time, cause):
        super().__init__(
            f"seed {seed} failed at {time:.3f} s with {type(cause).__name__}: {cause}\n"
            f"replay it with `python -m tests.simulation --trace {seed}`"
        )


class World:
    def __init__(self, seed, checks_every_step=True, write_trace=None):
        """Without `checks_every_step`, the product's invariants are checked only after loading and with each write."""
        self.seed, self.checks_every_step = seed, checks_every_step
        self.scheduler = Scheduler(seed, write_trace)
        self.history, self.network = History(self.scheduler), Network(self.scheduler)
        choose = self.scheduler.random.choice
        domains = self._choose_domains()
        infos = [ReceiverInfo(f"receiver-{index}", "host", 1 + index, domain) for index, domain in enumerate(domains)]
        self.registry_settings = Settings(
            infos,
            repair_delay=choose([0.3, 2.0]),
            pack_delay=choose([0.3, 1.0, 60.0]),
            admin_key=b"key",
            part_frame_count=choose([2, 6, 1000]),
            part_wedge_count=choose([1, 2, 1000]),
            reservation_timeout=2.0,
            object_threshold=choose([0, 0, 0.05]),
            scrub_interval=choose([0.5, 2.0]),
            max_inline_bytes=choose([150, 1 << 20]) if has_batches(seed) else 0,
            max_inline_part_size=200 if has_batches(seed) and seed % 1000 >= 500 else 0,
        )
        self.operation_limit = self._choose_operation_limit()
        self.sync_interval, self.sync_latency = choose([0.2, 0.5, 0.8, 0.8]), choose([0.002, 0.02, 0.08])
        self.coordinator_names = [f"coordinator-{index}" for index in range(choose([1, 2, 2, 2, 3]))]
        self.hosts = {info.name: ReceiverHost(info) for info in infos}
        self.history.copies.hosts = self.hosts
        self.senders = []
        self.planned_frame_counts = {}  # By frame set id.
        self.has_archive = self.scheduler.draw_chance(0.5)
        self.has_rollback = self.scheduler.draw_chance(0.35 if self.has_archive else 0.1)
        self.has_stages = seed >= FIRST_STAGE_SEED
        self.frame_count_limit = 18
        self.number_limit = 40  # No wedge of any run, however many frames it expects, reaches this frame number.
        self.store = Store(self)
        self.archive = Archive(self)
        for name in self.coordinator_names:
            Coordinator(self, name)
        for name in self.hosts:
            Receiver(self, name)
        self._start_clients()
        Auditor(self, "auditor")

    def _choose_domains(self):
        return self.scheduler.random.choice(["ab", "abc", "abc", "abc", "aab", "aabc", "abcd"])

    def _choose_operation_limit(self):
        return self.scheduler.random.choice([1, 3, 2000])

    def _start_clients(self):
        choose, seed = self.scheduler.random.choice, self.seed
        for index in range(choose([1, 2, 3])):
            (BatchingWorker if has_batches(seed) else Worker)(self, f"worker-{index}")
        reader = Reader(self, "reader")
        reader.start_task(reader.poll_runs())
        user_type = Operator if has_operator(seed) else User
        self.users = [user_type(self, f"user-{index}") for index in range(choose([1, 1, 1, 2]))]
        self.archive.start_archivers()
        if seed in SEALING_SEEDS:
            SealingRaceInjector(self)
        else:
            (FinishRaceInjector if seed in FINISH_SEEDS else RaceInjector)(self)

    def run(self):
        """Return the coverage counts, or raise `SimulationError`."""
        try:
            self.scheduler.run_steps()
        except Exception as error:
            raise SimulationError(self.seed, self.scheduler.now, error) from error
        return self.scheduler.coverage

    def record_call(self, coordinator, connection_id, call):
        """Called for each call that a coordinator receives."""

    def is_output_dropped(self, coordinator, output):
        return False

    def scrub_disks(self):
        for name in self.hosts:
            if receiver := self.network.find_process(name):
                receiver.call_later(0, receiver.scrub_records)
