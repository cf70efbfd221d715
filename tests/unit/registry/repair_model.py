"""The real coordinator repairs the loss of a failure domain on receivers whose links are a fluid model."""

import itertools
import random
from collections import Counter, defaultdict

import numpy as np
from msgspec.structs import replace
from pyroaring import BitMap

from tests.unit.registry.harness import STEP, Harness
from tests.unit.registry.large_states import BulkReceiver
from wedgeline.protocol import control, limits
from wedgeline.protocol.placement import Partition, Placement
from wedgeline.protocol.records import Series
from wedgeline.receiver.repair import THREAD_COUNT
from wedgeline.registry.model.frame_set import ROW_TYPE

DOMAINS = "abcdef"


class CopyingReceiver(BulkReceiver):
    """`rate` is the spare rate of its link in each direction, in bytes per second."""

    def __init__(self, harness, info, rate):
        super().__init__(harness, info)
        self.outbound_rate = self.inbound_rate = rate
        self.tasks, self.sync_time = {}, 0.0
        self.repaired_bytes = self.task_count = 0
        send = self.client.send
        self.client.send = lambda request: send(self._add_progress(request))

    def _add_progress(self, request):
        if isinstance(request, control.SyncReceiver):
            health = replace(request.health, repaired_bytes=self.repaired_bytes)
            return replace(request, running_task_ids=list(self.tasks), health=health)
        return request

    def _copy_rows(self, task, series, numbers):
        if series.holds_frames:
            self.task_count += 1
            self.tasks[task.task_id] = ModelTask(task.source, series, numbers)
        else:
            self.store_numbers(series, numbers)


class ModelTask:
    def __init__(self, source, series, numbers):
        self.source, self.series, self.numbers, self.partial_bytes = source, series, numbers, 0.0


def list_links(target, _task_id, task):
    return (target.info.name, "in"), (task.source, "out")


class RepairModel:
    def __init__(self, rates, frame_count, frame_size, run_count=1, sender_count=16):
        """Each of `rates` is that of one receiver. Each run has `frame_count` frames."""
        self.harness = harness = Harness(domains=itertools.islice(itertools.cycle(DOMAINS), len(rates)))
        self.frame_size, self.admin = frame_size, harness.create_client()
        for receiver in harness.receivers:
            receiver.stop()
        harness.receivers = [
            CopyingReceiver(harness, receiver.info, rate)
            for receiver, rate in zip(harness.receivers, rates, strict=True)
        ]
        self.receivers = {receiver.info.name: receiver for receiver in harness.receivers}
        harness.advance_time(0.4)
        for index in range(run_count):
            self._save_run(f"run-{index}", frame_count, sender_count)
        self.locations = harness.active_node.core.machine.state.locations
        self.finish_times = {}  # This maps the name of each target to the end time of its last task.
        self._random = random.Random(0)
        while self.locations.count_unassessed_records():
            self.advance_time()

    def _save_run(self, name, frame_count, sender_count):
        run, membership = self.admin.create_run(name, 100), self.admin.call(control.GetMembership()).membership
        placement = Placement(run.frame_set_id, run.primaries, membership)
        for index in range(sender_count):
            session_id = self.admin.open_session(run, Partition(index, sender_count))
            numbers, held = range(index, frame_count, sender_count), defaultdict(BitMap)
            for number in numbers:
                for info in placement.get_preference_list(number)[:2]:
                    held[info.name].add(number)
            for holder, held_numbers in held.items():
                self.receivers[holder].store_numbers(Series(run.frame_set_id, session_id), held_numbers)
            rows = np.zeros(len(numbers), ROW_TYPE)
            rows["number"], rows["size"] = numbers, self.frame_size
            for start in range(0, len(rows), limits.MAX_REPORT_ROW_COUNT):
                table = rows[start : start + limits.MAX_REPORT_ROW_COUNT].tobytes()
                self.admin.call(control.ReportFrames(session_id, table, receipt_position=self.admin.seen_position))
            self.admin.call(control.ReportFrames(session_id, b"", is_final=True))

    def lose_domain(self):
        """Return the limit, which is the seconds that the slowest source needs for its copies."""
        lost_records = defaultdict(BitMap)
        for receiver in self.harness.receivers[:: len(DOMAINS)]:
            receiver.stop()
            self.admin.call(control.DrainReceiver(receiver.info.name, is_dead=True))
            for series, numbers in receiver.rows.items():
                lost_records[series] |= numbers if series.holds_frames else BitMap()
        survivors = [receiver for receiver in self.harness.receivers if receiver.is_running]
        frame_counts = [
            sum(numbers.intersection_cardinality(lost_records[series]) for series, numbers in receiver.rows.items())
            for receiver in survivors
        ]
        self.lost_frame_count = sum(frame_counts)
        return self.frame_size * max(
            count / each.outbound_rate for count, each in zip(frame_counts, survivors, strict=True)
        )

    @property
    def is_repaired(self):
        return not (self.locations.under_replicated or self.locations.count_unassessed_records())

    def advance_time(self, may_sync=lambda: True):
        """Take one step. The receivers whose syncs are due wait for as long as `may_sync` returns False."""
        harness = self.harness
        harness.now += STEP
        harness.active_node.core.advance_time(harness.now, harness.now)
        harness.exchange_messages()
        self._move_bytes()
        for receiver in sorted(harness.receivers, key=lambda receiver: receiver.sync_time):
            if receiver.is_running and receiver.sync_time <= harness.now and may_sync():
                receiver.sync()
                receiver.sync_time = harness.now + receiver.directive.sync_interval * self._random.uniform(0.8, 1)

    def _move_bytes(self):
        """Share the links among the running tasks, in three rounds that each hand out what the last has left."""
        flows = [
            (target, task_id, task)
            for target in self.harness.receivers
            for task_id, task in itertools.islice(target.tasks.items(), THREAD_COUNT)
        ]
        budgets = {(name, "in"): receiver.inbound_rate * STEP for name, receiver in self.receivers.items()}
        budgets |= {(name, "out"): receiver.outbound_rate * STEP for name, receiver in self.receivers.items()}
        for _ in range(3):
            flows = [flow for flow in flows if flow[2].numbers and min(map(budgets.get, list_links(*flow))) > 1]
            links = [list_links(*flow) for flow in flows]
            shares = {link: budgets[link] / count for link, count in Counter(itertools.chain(*links)).items()}
            for flow, (inbound, outbound) in zip(flows, links, strict=True):
                byte_count = self._advance_task(*flow, min(shares[inbound], shares[outbound]))
                budgets[inbound] -= byte_count
                budgets[outbound] -= byte_count

    def _advance_task(self, target, task_id, task, byte_limit):
        """Return the bytes that the task has moved."""
        byte_count = min(byte_limit, len(task.numbers) * self.frame_size - task.partial_bytes)
        frame_count, task.partial_bytes = divmod(task.partial_bytes + byte_count + 1e-3, self.frame_size)
        if frame_count:
            target.store_numbers(task.series, copied := task.numbers[: int(frame_count)])
            target.repaired_bytes += len(copied) * self.frame_size
            task.numbers -= copied
        if not task.numbers:
            del target.tasks[task_id]
            target.sync_time = min(target.sync_time, self.harness.now)
            self.finish_times[target.info.name] = self.harness.now
        return byte_count
