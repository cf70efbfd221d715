"""Aims faults at the very record that has just been acknowledged, or is about to be verified or dropped.

A fault on a random node rarely hits that record within the window in which it matters.
"""

from functools import partial

from tests.simulation.faults import FaultInjector
from tests.simulation.sender import Sender

MAX_RACE_COUNT = 3


class RaceInjector(FaultInjector):
    def __init__(self, world):
        super().__init__(world)
        races = [  # The share of the seeds that have the race, its event, and its probability at each such event.
            (0.7, "receiver: drop accepted", 1.0, self._stall_drop),
            (0.2, "receiver: verify accepted", 0.3, self._corrupt_before_verification),
            (0.2, "sender: frame acknowledged", 0.1, self._quarantine_unreported_frame),
            (0.15, "sender: frame acknowledged", 0.2, self._drain_unreported_frame),
            (0.7, "sender: frame acknowledged", 1.0, self._lose_one_address),
            (0.15, "sender: closed", 0.7, self._repeat_frames),
            (0.1, "registry: packed", 0.5, self._lose_frame_table),
        ]
        self._races = [race for share, *race in races if self.scheduler.draw_chance(share)]
        self._race_count = 0

    def _trigger_fault(self, process, event):
        super()._trigger_fault(process, event)
        for race_event, probability, race in self._races:
            is_allowed = event == race_event and self._race_count < MAX_RACE_COUNT and self.history.healing_time is None
            if is_allowed and self.scheduler.draw_chance(probability) and (faults := race(process)):
                self._race_count += 1
                self.record_event(f"fault: race, {race.__name__[1:].replace('_', ' ')}")
                for fault in faults:
                    self.start_task(self._run_fault(fault))

    def _stall_drop(self, receiver):
        """The drop stalls, while a takeover, a drain or a second trim changes which copies are needed."""
        address = self._choose_task_address(receiver)
        others = [host for host in self.world.hosts.values() if host is not receiver.host]
        holders = [host for host in others if address in host.disk.records]
        if len(holders) < 2:
            return []
        holder = self.random.choice(holders)
        faults = [
            self._crash_coordinator,
            partial(self._drain_host, holder),
            partial(self._set_host_attribute, holder, "problem", "another directory has failed", 8.0),
            partial(self._corrupt_copies, [holder], address),
        ]
        stall = partial(self._set_host_attribute, receiver.host, "task_delay", self.random.uniform(4, 10), 0.01)
        return [stall, *self.random.sample(faults, self.random.randint(1, 2))]

    def _corrupt_before_verification(self, receiver):
        return [partial(self._corrupt_copies, [receiver.host], self._choose_task_address(receiver))]

    def _quarantine_unreported_frame(self, sender):
        duration = self.random.uniform(1, 16)  # Beyond the product's `QUARANTINE_TIMEOUT`.
        read_errors = [
            partial(self._fail_reads_of, host, [address], duration)
            for host, address in self._list_acknowledged_copies()
        ]
        return [partial(self._kill_process, sender), *read_errors, self._scrub_disks]

    def _drain_unreported_frame(self, sender):
        copies = self._list_acknowledged_copies()
        pause = partial(self._pause_process, sender, "fault: sender paused")
        return copies and [pause, partial(self._drain_host, self.random.choice(copies)[0])]

    def _repeat_frames(self, sender):
        def start_sender():
            Sender(self.world, sender.run, sender.partition, sender.rows[:2])
            yield 1.0

        return [start_sender]

    def _lose_one_address(self, sender):
        """A frame has been repeated. All its old copies are lost, or all its new ones."""
        copies = self._list_acknowledged_copies()
        addresses = sorted({address for _, address in copies})
        if len(addresses) < 2:
            return []
        corruption = partial(self._corrupt_copies, list(self.world.hosts.values()), self.random.choice(addresses))
        return [corruption, partial(self._kill_process, sender)][: self.random.randint(1, 2)]

    def _lose_frame_table(self, _):
        hosts = list(self.world.hosts.values())
        addresses = [
            address
            for address in self.random.choice(hosts).disk.records
            if not address[0].holds_frames and address[0].collection_id in self.history.frame_sets
        ]
        return addresses and [partial(self._corrupt_copies, hosts, self.random.choice(addresses))]

    def _list_acknowledged_copies(self):
        content = self.history.copies.last_acknowledged
        return self.history.copies.list_copies(content) if content else []

    def _scrub_disks(self):
        self.world.scrub_disks()
        yield 0

    def _choose_task_address(self, receiver):
        records = receiver.latest_task.records
        return records.series, self.random.choice(list(records.decode_numbers()))

    @staticmethod
    def _set_host_attribute(host, attribute, value, duration):
        setattr(host, attribute, value)
        yield duration
        setattr(host, attribute, None)

    @staticmethod
    def _kill_process(process):
        process.crash()
        yield 0
