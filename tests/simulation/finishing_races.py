"""Further races for the seeds that examine the end of a run. Random faults rarely hit these moments."""

from functools import partial

from tests.simulation.races import RaceInjector
from tests.simulation.worker import Reader

POLL_INTERVAL = 0.1


class FinishRaceInjector(RaceInjector):
    def __init__(self, world):
        super().__init__(world)
        scenario = self.random.choice(["slow sender", "read errors", "loss"])
        if scenario == "slow sender":
            self.start_task(self._run_fault(self._refuse_all_writes))
            self._races = [("registry: session sealing", 1.0, self._pause_senders)]
            if self.scheduler.draw_chance(0.7):  # After a connection fault, a sender may be taken for dead.
                self._remaining_count, self.scheduler.is_faulty = 0, False
        elif scenario == "read errors":
            self._races = [("sender: frame acknowledged", 0.5, self._quarantine_unreported_frame)]
        else:
            self._allows_double_loss = True
            self.start_task(self._run_fault(self._lose_record_of_complete_run))

    def _refuse_all_writes(self):
        """Senders then have buffered frames when the user finishes."""
        while not self.world.senders and self.scheduler.now < 3:
            yield POLL_INTERVAL
        for is_full, duration in ((True, 4.0), (False, 0.0)):
            for host in self.world.hosts.values():
                host.is_full = is_full
            yield duration

    def _pause_senders(self, _):
        senders = (sender for sender in self.world.senders if sender.is_alive)
        return [partial(self._pause_process, sender, "fault: sender paused") for sender in senders]

    def _lose_record_of_complete_run(self):
        """Every copy of a frame or a result is lost. Once status has had time to show that, a takeover follows."""
        reader, complete_runs = Reader(self.world, "completion reader"), []
        reader.start_task(self._poll_status(reader, complete_runs))
        deadline = self.scheduler.now + 10
        while not complete_runs and self.scheduler.now < deadline:
            yield POLL_INTERVAL
        hosts = list(self.world.hosts.values())
        addresses = [
            address
            for run in complete_runs[:1]
            for collection_id in [self.random.choice([run.run_id, run.frame_set_id])]
            for host in hosts
            for address in host.disk.records
            if address[0].collection_id == collection_id
        ]
        if addresses:
            self.record_event("fault: race, lose record of complete run")
            corruption = partial(self._corrupt_copies, hosts, self.random.choice(addresses))
            self.resume_task(self._run_fault(corruption), None)
            yield from self._scrub_disks()
            yield 2.5
            yield from self._crash_coordinator()
            yield 3.0
        reader.crash()

    def _poll_status(self, reader, complete_runs):
        while True:
            yield POLL_INTERVAL
            for run in self.history.list_live_runs():
                with reader.tolerate_deletion(run):
                    if (yield from reader.read_status(run)).is_complete and run not in complete_runs:
                        complete_runs.append(run)
