"""Injects faults at random times, and directly after the events around which races are likely.

Each seed enables a random subset of the fault kinds, so that some seeds repeat one kind many times.

The fault model: a copy may be destroyed unless it is the last one of a record that has lost a copy before. That allows
any one disk, and a further one as soon as repair has copied what both held. A drain must never cost a copy.
Some seeds also allow double losses, of saved frames and results, or of packed frame tables. An operator sends a frame
again only when no copy of it is left, so the product must find any copy that survives.
"""

import contextlib

from tests.simulation.coordinator import Coordinator
from tests.simulation.history import collect_numbers
from tests.simulation.receiver import Disk, Receiver, ReceiverHost
from tests.simulation.registry_client import RegistryClient
from tests.simulation.scheduler import Process
from tests.simulation.sender import Sender, create_row
from tests.simulation.store import STORE_NAME
from tests.simulation.worker import Worker
from tests.simulation.workload import User
from wedgeline.errors import InvalidRequestError, PreconditionError, RunNotFoundError
from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition, ReceiverInfo

DRAIN_TIMEOUT = 100.0
TRIGGER_PROBABILITIES = {
    "receiver: records synced": 0.04,
    "sender: frame acknowledged": 0.15,
    "worker: granted": 0.1,
    "worker: result stored": 0.1,
    "registry: lease committed": 0.1,
    "receiver: records repaired": 0.3,
    "receiver: verify accepted": 0.3,
    "receiver: drop accepted": 0.5,
    "registry: session sealing": 0.7,
    "registry: session sealed": 0.5,
    "registry: frames adopted": 0.5,
    "registry: takeover": 0.5,
    "registry: receiver draining": 0.5,
    "registry: receiver retired": 0.7,
    "registry: archive write": 0.4,
    "registry: packed": 0.4,
    "registry: collection deleted": 0.4,
    "user: attachment stored": 0.2,
}


class FaultInjector(Process):
    def __init__(self, world):
        super().__init__(world, "faults")
        self._registry = None
        self._active_fault_count = 0
        self._damaged_addresses, self._snapshots = set(), {}
        self._allows_double_loss = self.scheduler.draw_chance(0.6)
        self._remaining_count = self.random.choice([2, 4, 6, 9, 12])
        faults = [
            *[self._crash_sender, self._pause_sender, self._crash_coordinator, self._pause_coordinator] * 2,
            *[self._restart_receiver, self._pause_receiver, self._partition_network] * 2,
            *[self._hide_single_copies, self._fail_reads, self._fill_all_disks, self._cut_off_client],
            *[self._corrupt_all_copies, self._wipe_two_disks],
            *[self._crash_worker, self._pause_worker, self._pause_user, self._pause_store, self._isolate_coordinator],
            self._cut_clients_from_coordinator,
            *[self._reset_connections, self._cut_all_power, self._slow_disk, self._fill_disk, self._corrupt_record],
            *[self._wipe_disk, self._roll_back_disk, self._destroy_receiver, self._drain_receiver, self._add_receiver],
        ]
        self._faults = self.random.sample(faults, self.random.choice([3, 5, 8, len(faults)]))
        self._triggers = {event: p for event, p in TRIGGER_PROBABILITIES.items() if self.scheduler.draw_chance(0.4)}
        self.start_task(self._inject_faults())

    def _inject_faults(self):
        yield 0.2
        self.scheduler.on_event = self._trigger_fault
        end_time = self.random.uniform(2, 7)
        while self.scheduler.now < end_time:
            yield self.random.expovariate(1)
            self._start_fault()
            name = self.random.choice(list(self.world.hosts))
            self._snapshots[name] = self.world.hosts[name].disk.create_snapshot()
            for name in self.world.coordinator_names:
                if self.scheduler.draw_chance(0.1):
                    self.scheduler.processes[name].check_reload()
        self.scheduler.is_faulty = False
        while self._active_fault_count:
            yield 0.2
        self._remaining_count = 0
        self.history.healing_time = self.scheduler.now
        self.record_event("faults: healed")

    def _trigger_fault(self, _, event):
        if event in self._triggers and self.scheduler.draw_chance(self._triggers[event]):
            self.call_later(self.random.choice([0, 0, 0.003, 0.05]), self._start_fault)

    def _start_fault(self):
        if self._remaining_count:
            self._remaining_count -= 1
            self.resume_task(self._run_fault(self.random.choice(self._faults)), None)
            if self.scheduler.draw_chance(0.35):
                self.call_later(self.random.choice([0, 0.02, 0.3]), self._start_fault)

    def _run_fault(self, fault):
        self._active_fault_count += 1
        yield from fault()
        self._active_fault_count -= 1

    def _draw_duration(self):
        """Spans the product's timeouts: reconnect grace, lease, takeover, suspension and sender silence."""
        return self.random.choices([0.1, 0.7, 2.0, 4.0, 12.0], [4, 5, 6, 4, 1])[0] * self.random.uniform(0.7, 1.3)

    def _choose_process(self, process_type):
        processes = [process for process in self.scheduler.processes.values() if process.is_alive]
        candidates = [process for process in processes if isinstance(process, process_type)]
        if process_type is Coordinator and self.scheduler.draw_chance(0.85):
            candidates = [process for process in candidates if process.core.is_active]
        return self.random.choice(candidates) if candidates else None

    # Processes

    def _crash_process(self, process, event):
        is_power_loss = self.scheduler.draw_chance(0.4)
        self.record_event(event, f"{process.name}, {'power loss' if is_power_loss else 'kill'}")
        duration = self._draw_duration()
        process.crash(duration * self.random.uniform(0.5, 1.2) if is_power_loss else 0.0)
        return duration

    def _restart_process(self, process_type, event):
        if process := self._choose_process(process_type):
            yield self._crash_process(process, event)
            self._start_process(process)

    def _start_process(self, predecessor):
        if isinstance(predecessor, Receiver) and predecessor.host.is_removed:
            return
        self.record_event("faults: process restarted", predecessor.name)
        type(predecessor)(self.world, predecessor.name)

    def _pause_process(self, process, event):
        if process and not process.is_paused:
            self.record_event(event, process.name)
            process.is_paused = True
            yield self._draw_duration()
            self.record_event("faults: process resumed", process.name)
            process.resume()

    def _crash_coordinator(self):
        return self._restart_process(Coordinator, "fault: coordinator crashed")

    def _crash_worker(self):
        return self._restart_process(Worker, "fault: worker crashed")

    def _restart_receiver(self):
        return self._restart_process(Receiver, "fault: receiver crashed")

    def _pause_coordinator(self):
        return self._pause_process(self._choose_process(Coordinator), "fault: coordinator paused")

    def _pause_worker(self):
        return self._pause_process(self._choose_process(Worker), "fault: worker paused")

    def _pause_receiver(self):
        return self._pause_process(self._choose_process(Receiver), "fault: receiver paused")

    def _pause_user(self):
        return self._pause_process(self._choose_process(User), "fault: user paused")

    def _pause_store(self):
        return self._pause_process(self.world.store, "fault: store outage")

    def _pause_sender(self):
        if sender := self._choose_process(Sender):
            if self.scheduler.draw_chance(0.5):
                self.resume_task(self._run_fault(lambda: self._replace_sender(sender)), None)
            yield from self._pause_process(sender, "fault: sender paused")

    def _crash_sender(self):
        if sender := self._choose_process(Sender):
            self._crash_process(sender, "fault: sender crashed")
            if self.scheduler.draw_chance(0.7):
                yield from self._replace_sender(sender)

    def _replace_sender(self, sender):
        """The successor repeats some frames, possibly with other bytes and in a wider partition."""
        yield self._draw_duration()
        rows = sender.rows[max(sender.sent_count - self.random.randint(0, 5), 0) :]
        if self.scheduler.draw_chance(0.5):
            rows = [create_row(row[0], len(self.world.senders) + 1) for row in rows]
        Sender(self.world, sender.run, self.random.choice([sender.partition] * 3 + [Partition()]), rows)

    def _cut_all_power(self):
        self.record_event("fault: power loss everywhere")
        for process in list(self.scheduler.processes.values()):
            if process.is_alive and isinstance(process, Coordinator | Receiver | Worker | Sender):
                process.crash(1.0)
                self.resume_task(self._run_fault(lambda process=process: self._recover_process(process)), None)
        yield 0

    def _recover_process(self, process):
        if isinstance(process, Sender):
            yield from self._replace_sender(process)
        else:
            yield self.random.choice([0.5, 1.0, 1.0, 4.0])
            self._start_process(process)

    # The network

    def _block_links(self, first_names, second_names, event):
        links = [(first, second) for first in first_names for second in second_names]
        reverse_links = [link[::-1] for link in links]
        links = self.random.choice([links, reverse_links, links + reverse_links, links + reverse_links])
        self.record_event(event if len(links) > len(reverse_links) else f"{event}, one-way", links)
        self.world.network.block_links(links)
        yield self._draw_duration()
        self.record_event("faults: partition healed", links)
        self.world.network.unblock_links(links)

    def _partition_network(self):
        names = [name for name, process in self.scheduler.processes.items() if process.is_alive and process is not self]
        side = self.random.sample(names, self.random.choice([1, 1, 2, len(names) // 2]))
        others = [name for name in names if name not in side]
        if self.scheduler.draw_chance(0.4):  # The data plane works, but some of it gets no directive.
            side = [name for name in names if name.startswith(("receiver", "sender")) and self.random.random() < 0.4]
            others = self.world.coordinator_names
        if side:
            yield from self._block_links(side, others, "fault: partition")

    def _cut_off_client(self):
        """One client loses some of the servers, while every other node still reaches them."""
        client = self._choose_process(self.random.choice([Sender, Sender, Worker, User]))
        if client and (coordinator := self._choose_process(Coordinator)):
            names = [name for name in self.world.hosts if self.scheduler.draw_chance(0.3)]
            names = self.random.choice([[coordinator.name], [coordinator.name, *names], names])
            yield from self._block_links([client.name], names, "fault: one client cut off")

    def _cut_clients_from_coordinator(self):
        """Standbys and the store still reach the active coordinator, so it stays active."""
        processes = [process for process in self.scheduler.processes.values() if process.is_alive]
        active_names = [
            process.name for process in processes if type(process) is Coordinator and process.core.is_active
        ]
        names = [process.name for process in processes if process.name.startswith(("receiver", "sender", "worker"))]
        if active_names and (side := [name for name in names if self.scheduler.draw_chance(0.6)]):
            yield from self._block_links(side, active_names, "fault: clients cut from the active coordinator")

    def _isolate_coordinator(self):
        if coordinator := self._choose_process(Coordinator):
            yield from self._block_links([coordinator.name], [STORE_NAME], "fault: coordinator cut from the store")

    def _hide_single_copies(self):
        """A sender's last frames reach only one receiver, which the registry cannot reach until after the seal."""
        sender, receiver = self._choose_process(Sender), self._choose_process(Receiver)
        if sender and receiver:
            others = [name for name in self.world.hosts if name != receiver.name]
            links = [(receiver.name, name) for name in others + self.world.coordinator_names]
            links += [(sender.name, name) for name in others]
            self.record_event("fault: sender and one receiver cut off", links)
            self.world.network.block_links(links)
            yield 0.4
            sender.crash()
            yield self.random.uniform(2, 6)
            self.world.network.unblock_links(links)

    def _reset_connections(self):
        for process in self.scheduler.processes.values():
            for endpoint in process.endpoints:
                if self.scheduler.draw_chance(0.2):
                    self.record_event("fault: connection reset", process.name)
                    self.world.network.reset_connection(endpoint)
        yield 1.0

    # Disks

    def _update_host(self, event, attribute, value, normal_value):
        if receiver := self._choose_process(Receiver):
            self.record_event(event, receiver.name)
            setattr(receiver.host, attribute, value)
            receiver.call_later(0, receiver.update_credits)
            yield self._draw_duration()
            setattr(receiver.host, attribute, normal_value)

    def _slow_disk(self):
        return self._update_host("fault: slow disk", "sync_delay", self.random.choice([0.3, 1.5]), 0.0)

    def _fill_disk(self):
        return self._update_host("fault: full disk", "is_full", True, False)

    def _fill_all_disks(self):
        self.record_event("fault: all disks full")
        for is_full in (True, False):
            for host in self.world.hosts.values():
                host.is_full = is_full
            yield self._draw_duration() if is_full else 0

    def _destroy_copies(self, host, addresses):
        """Return whether the fault model allows this loss, and if so, remember it."""
        copies = self.history.copies
        others = [other for other in self.world.hosts.values() if other is not host and not other.is_leaving]
        double_losses = [
            copies.get_content(host, address)
            for address in addresses
            if copies.is_second_verified_loss(host, address)
            or (address in self._damaged_addresses and not any(other.disk.has_valid_copy(address) for other in others))
        ]
        if not all(map(self._may_lose_content, double_losses)):
            return False
        if double_losses:
            self.record_event("fault: double loss", double_losses)
            if not copies.double_losses:
                self.start_task(self._resend_lost_frames())
            copies.double_losses.update(dict.fromkeys(double_losses))
        self._damaged_addresses.update(addresses)
        copies.record_loss(host, addresses)
        return True

    def _may_lose_content(self, content):
        collection_id, origin, _ = content
        if origin is not None and any(run.frame_set_id == collection_id for run in self.history.list_live_runs()):
            # A packed frame table is rebuilt from the frames, so they must all be on the receivers.
            return not (self._allows_double_loss or self.world.archive.is_used)
        return self._allows_double_loss and self.history.is_registered(content)

    def _resend_lost_frames(self):
        """Send needed frames again, and those that status lists as lost: a lost repeat of a discarded frame counts."""
        registry = RegistryClient(self)
        while True:
            yield self.random.uniform(0.1, 2)
            for run in self.history.list_live_runs():
                contents = self.history.copies.list_lost_contents(run.frame_set_id)
                contents = [content for content in contents if content[1] is None]
                rows = [content[2] for content in filter(self.history.is_needed, contents)]
                if contents and not rows:
                    with contextlib.suppress(RunNotFoundError):
                        reply = yield from registry.call_until_answered(control.GetRunStatus(run.run_id, 100))
                        rows = [row for _, _, row in contents if row[0] in collect_numbers(reply.status.lost_frames)]
                senders = [sender for sender in self.world.senders if sender.run.frame_set_id == run.frame_set_id]
                if rows and not any(sender.is_alive for sender in senders):
                    self.record_event("user: lost frames sent again", rows)
                    Sender(self.world, run, Partition(), sorted(rows))

    def _choose_record(self):
        receiver = self._choose_process(Receiver)
        if receiver is None or not receiver.host.disk.records:
            return None, None
        return receiver.host, self.random.choice(list(receiver.host.disk.records)[self.random.choice([-5, -5, 0]) :])

    def _corrupt_copies(self, hosts, address):
        for host in hosts:
            if address in host.disk.records and self._destroy_copies(host, [address]):
                self.record_event("fault: record corrupted", (host.info.name, address))
                host.disk.corrupt_addresses.add(address)
        yield self._draw_duration()
        self.world.scrub_disks()

    def _corrupt_record(self):
        host, address = self._choose_record()
        return self._corrupt_copies([host] if host else [], address)

    def _corrupt_all_copies(self):
        return self._corrupt_copies(self.world.hosts.values(), self._choose_record()[1])

    def _fail_reads(self):
        """A read error destroys nothing, so it may hit the last copy."""
        host, address = self._choose_record()
        if host:
            yield from self._fail_reads_of(
                host, self.random.choice([[address], list(host.disk.records)]), self._draw_duration()
            )

    def _fail_reads_of(self, host, addresses, duration):
        disk = host.disk
        self.record_event("fault: read errors", (host.info.name, addresses))
        disk.unreadable_addresses.update(addresses)
        if self.scheduler.draw_chance(0.5):
            self.world.scrub_disks()
        yield duration
        disk.unreadable_addresses.difference_update(addresses)
        self.world.scrub_disks()

    def _replace_disk(self, receiver, disk, event):
        duration = self._crash_process(receiver, "fault: receiver crashed")
        lost_addresses = [address for address in receiver.host.disk.records if not disk.has_valid_copy(address)]
        if self._destroy_copies(receiver.host, lost_addresses):
            self.record_event(event, receiver.name)
            receiver.host.disk = disk
        yield duration
        self._start_process(receiver)

    def _wipe_disk(self):
        if receiver := self._choose_process(Receiver):
            disk = Disk(f"disk-{next(self.scheduler.identifiers)}")
            yield from self._replace_disk(receiver, disk, "fault: empty disk")
            self.start_task(self._accept_disk(receiver.host, disk))

    def _accept_disk(self, host, disk):
        """The operator follows the advice of status, if the registry has not accepted the disk by itself."""
        registry = RegistryClient(self)
        while host.disk is disk:
            yield 3.0
            if self.scheduler.processes[host.info.name].has_disk_refusal:
                with contextlib.suppress(PreconditionError, InvalidRequestError):
                    yield from registry.call_until_answered(control.AcceptDisks(host.info.name))
                    self.record_event("user: disk accepted", host.info.name)

    def _wipe_two_disks(self):
        self.resume_task(self._run_fault(self._wipe_disk), None)
        yield from self._wipe_disk()

    def _roll_back_disk(self):
        if receiver := self._choose_process(Receiver):
            disk = self._snapshots.pop(receiver.name, None) or Disk(receiver.host.disk.disk_id)
            yield from self._replace_disk(receiver, disk, "fault: old disk")
            self.start_task(self._accept_disk(receiver.host, disk))

    # Membership

    def _is_removable(self, host):
        others = [other for other in self.world.hosts.values() if other is not host and not other.is_leaving]
        has_two_domains = len({other.info.failure_domain for other in others}) >= 2
        return has_two_domains and not host.is_leaving and host.disk.registry_id is not None

    def _request_drain(self, name, is_dead):
        self._registry = self._registry or RegistryClient(self)
        while True:
            try:
                yield from self._registry.call_until_answered(control.DrainReceiver(name, is_dead))
                return
            except InvalidRequestError:  # An added receiver, which it relies on, has not registered, or disks are full.
                yield 0.5

    def _drain_receiver(self):
        if receiver := self._choose_process(Receiver):
            yield from self._drain_host(receiver.host)

    def _drain_host(self, host):
        if self._is_removable(host):
            self.record_event("fault: receiver drained", host.info.name)
            host.is_leaving = host.is_drain_requested = True
            yield from self._request_drain(host.info.name, is_dead=False)
            self.start_task(self._remove_retired_host(host))
            if self.scheduler.draw_chance(0.4):
                yield self.random.choice([0, 0.3, 1.0])
                with contextlib.suppress(PreconditionError):  # It is already retired.
                    yield from self._registry.call_until_answered(control.DrainReceiver(host.info.name, False, True))
                    self.record_event("user: drain cancelled", host.info.name)
                    host.is_drain_cancelled = True

    def _remove_retired_host(self, host):
        """The operator takes the host away as soon as the registry says that it holds no needed copy."""
        retired_names = self.world.store.retired_names
        deadline = self.scheduler.now + DRAIN_TIMEOUT
        while host.info.name not in retired_names:
            yield 0.1
            is_overdue = self.scheduler.now > deadline and not host.is_drain_cancelled
            if is_overdue and (yield from self._may_give_up_copies(host)):
                self.record_event("user: last unreadable copy given up", host.info.name)
                yield from self._request_drain(host.info.name, is_dead=True)
        for address, (row, _) in host.disk.records.items():
            self.history.copies.check_retirement(host, address[0], row, retired_names)
        self.record_event("faults: retired host removed", host.info.name)
        host.is_removed, host.disk = True, Disk("removed")
        self.scheduler.processes[host.info.name].crash()

    def _may_give_up_copies(self, host):
        """Return whether `host` has quarantined the last copy of a double loss, or of an unacknowledged frame.

        The registry cannot tell such a frame from an acknowledged one, so status must name it to the operator.
        """
        copies = self.history.copies
        contents = {address: copies.get_content(host, address) for address in host.disk.quarantined_addresses}
        if any(content in copies.double_losses for content in contents.values()):
            return True
        if all(host.disk.has_valid_copy(address) or self.history.is_needed(contents[address]) for address in contents):
            return False
        reply = yield from self._registry.call_until_answered(control.GetClusterStatus())
        return any(entry.name == host.info.name and entry.unreadable_frame_count for entry in reply.status.receivers)

    def _destroy_receiver(self):
        if (receiver := self._choose_process(Receiver)) and self._is_removable(receiver.host):
            duration = self._crash_process(receiver, "fault: receiver crashed")
            if not self._destroy_copies(receiver.host, list(receiver.host.disk.records)):
                yield duration
                self._start_process(receiver)
                return
            self.record_event("fault: receiver destroyed", receiver.name)
            receiver.host.is_leaving, receiver.host.disk = True, Disk("destroyed")
            yield duration
            yield from self._request_drain(receiver.name, is_dead=True)

    def _add_receiver(self):
        hosts = self.world.hosts
        if len(hosts) < 6:
            info = ReceiverInfo(f"receiver-{len(hosts)}", "host", 1 + len(hosts), self.random.choice("abz"))
            self.record_event("fault: receiver added", info)
            hosts[info.name] = ReceiverHost(info)
            Receiver(self.world, info.name)
        yield 0
