"""`python -m benchmarks.failover_model SHAPE`: the senders' real failover policies among modelled hosts.

The clock is virtual, so a result depends only on the seed. A host's link is shared equally by its connections, and each
connection is a queue. A paused host transfers nothing, and its replies wait. A primary forwards a batch once it has all
of it. The model has no readers, no repair and no shedding by wedge: a frame that does not fit in the buffer is a gap.
"""

import dataclasses
import json
import math
import random
from collections import Counter, deque
from dataclasses import dataclass
from typing import Literal

import cyclopts
import numpy as np

from wedgeline.protocol.placement import Membership, Placement, ReceiverInfo
from wedgeline.sender.failover import FailoverPolicy, FailoverSettings
from wedgeline.transport.connection import DEAD_LINK_TIMEOUT

STEP_SECONDS = 0.002
STEPS_PER_TICK = 5
DOMAIN_COUNT = 6


@dataclass(frozen=True, kw_only=True)
class Shape:
    sender_count: int = 1
    receiver_count: int = 6
    frame_rate: float = 1100.0
    frame_size: int = 1_600_000
    size_sigma: float = 0.0  # The sizes of frames are log-normal, with this deviation and the mean `frame_size`.
    burst_size: int = 1  # This many frames are emitted at once.
    stripe_size: int = 10
    buffer_seconds: float = 1.0
    credit_bytes: int = 128 << 20
    link_rates: tuple[float, float] = (782e6, 782e6)  # Each receiver's rate is log-uniform in this range.
    sender_link_rate: float = 12e9
    paused_share: float = 0.0  # A typical host is paused for this share of the time, and every tenth for four times it.
    median_pause_seconds: float = 0.015
    fault: Literal["none", "kill", "hang", "cut", "slow"] = "none"  # It hits the first failure domain.
    fault_seconds: float = 20.0
    seconds: float = 40.0
    seed: int = 0


SHAPES = {
    "six": Shape(),  # The load is 90% of what five of the receivers can take.
    "six-busy": Shape(link_rates=(920e6, 920e6), paused_share=0.1),
    "many-busy": Shape(
        sender_count=16,
        receiver_count=192,
        buffer_seconds=9.0,
        credit_bytes=20 << 20,
        link_rates=(0.1e9, 0.5e9),
        sender_link_rate=0.7e9,
        paused_share=0.12,
    ),
}


def draw_pause(generator, paused_share, median_seconds):
    """Return the seconds until a pause, and its length, which is log-normal with a mean of twice the median."""
    running_seconds = generator.expovariate(1 / (2 * median_seconds * (1 / paused_share - 1)))
    return running_seconds, median_seconds * generator.lognormvariate(0, math.sqrt(2 * math.log(2)))


class _Host:
    def __init__(self, link_rate, paused_share, median_pause_seconds, generator):
        self.link_rate, self.is_lost = link_rate, False
        self._paused_share, self._median_pause_seconds, self._generator = paused_share, median_pause_seconds, generator
        self._pause_start_time = self._pause_end_time = 0.0 if paused_share else math.inf

    def is_running(self, now):
        while now >= self._pause_end_time:
            running_seconds, pause_seconds = draw_pause(self._generator, self._paused_share, self._median_pause_seconds)
            self._pause_start_time = self._pause_end_time + running_seconds
            self._pause_end_time = self._pause_start_time + pause_seconds
        return now < self._pause_start_time and not self.is_lost


class _Sender:
    def __init__(self, shape, receivers, policy):
        self.policy, self.unsent, self.frames = policy, deque(), {}
        self.buffered_bytes = 0
        self.buffer_bytes = shape.buffer_seconds * shape.frame_rate * shape.frame_size / shape.sender_count
        policy.set_receivers(receivers)
        for receiver in receivers:
            policy.on_credit(receiver.name, shape.credit_bytes, None)


class Model:
    def __init__(self, shape, create_policy=lambda: FailoverPolicy(FailoverSettings())):
        self._shape, self._generator, self._now = shape, random.Random(shape.seed), 0.0
        names = [f"receiver-{index}" for index in range(shape.receiver_count)]
        receivers = [ReceiverInfo(name, "", 0, str(index % DOMAIN_COUNT)) for index, name in enumerate(names)]
        self._faulty_names = names[::DOMAIN_COUNT]
        self._placement = Placement(0, names, Membership(1, receivers))
        self._senders = [_Sender(shape, receivers, create_policy()) for _ in range(shape.sender_count)]
        self._hosts = {sender: self._create_host(shape.sender_link_rate, 1) for sender in self._senders}
        for index, name in enumerate(names):
            link_rate = math.exp(self._generator.uniform(*map(math.log, shape.link_rates)))
            self._hosts[name] = self._create_host(link_rate, 4 if index % 10 == 9 else 1)
        self._connections = {}  # This maps a source and a destination to the queue of their transfers.
        self._replies = []  # Each entry holds the hosts that the reply has yet to leave, and its contents.
        self._frame_count, self._latencies, self._totals, self._peak_occupancy = 0, [], Counter(), 0.0

    def measure_figures(self):
        shape = self._shape
        fault_step = round(shape.fault_seconds / STEP_SECONDS)
        disconnect_delay = {"kill": 0, "cut": DEAD_LINK_TIMEOUT}.get(shape.fault, math.inf)
        step = 0
        while self._now < shape.seconds or any(sender.frames for sender in self._senders):
            assert self._now < shape.seconds + 60, "some frames were never acknowledged"
            step += 1
            self._now = step * STEP_SECONDS
            if step == fault_step and shape.fault != "none":
                self._start_fault()
            if step == fault_step + disconnect_delay / STEP_SECONDS:
                self._disconnect_faulty_receivers()
            self._emit_frames()
            self._advance_transfers()
            self._deliver_replies()
            for sender in self._senders:
                self._peak_occupancy = max(self._peak_occupancy, sender.buffered_bytes / sender.buffer_bytes)
                if step % STEPS_PER_TICK == 0:
                    sender.policy.on_transfers(self._list_transferring_receivers(sender), self._now)
                    sender.policy.on_tick(self._now, sender.buffer_bytes - sender.buffered_bytes)
                self._dispatch_batches(sender)
        totals, causes = self._totals, sum((each.policy.resent_bytes_by_cause for each in self._senders), Counter())
        return {
            "gaps": totals["gaps"],
            "extra_sent_share": totals["sent"] / totals["acknowledged"] - 1,
            "extra_written_share": totals["written"] / totals["acknowledged"] / 2 - 1,
            **{f"{cause}_share": size / totals["acknowledged"] for cause, size in causes.items()},
            "displaced_share": totals["displaced"] / len(self._latencies),
            **{f"latency_p{rank}_s": np.percentile(self._latencies, rank) for rank in (50, 99, 100)},
            "peak_occupancy": self._peak_occupancy,
        }

    def _create_host(self, link_rate, pause_factor):
        shape, generator = self._shape, random.Random(self._generator.random())
        return _Host(link_rate, pause_factor * shape.paused_share, shape.median_pause_seconds, generator)

    def _start_fault(self):
        for name in self._faulty_names:
            self._hosts[name].link_rate /= 5
            self._hosts[name].is_lost = self._shape.fault != "slow"

    def _disconnect_faulty_receivers(self):
        for sender in self._senders:
            for name in self._faulty_names:
                sender.policy.on_disconnect(name, "connection lost")

    def _emit_frames(self):
        shape = self._shape
        due_count = int(min(self._now, shape.seconds) * shape.frame_rate) // shape.burst_size * shape.burst_size
        for number in range(self._frame_count, due_count):
            sender = self._senders[number % shape.sender_count]
            size = round(
                shape.frame_size * self._generator.lognormvariate(-(shape.size_sigma**2) / 2, shape.size_sigma)
            )
            if sender.buffered_bytes + size > sender.buffer_bytes:
                self._totals["gaps"] += 1
                continue
            receivers = self._placement.get_preference_list(number // shape.stripe_size)
            sender.buffered_bytes += size
            sender.frames[number] = size, self._now, {receiver.name for receiver in receivers[:2]}
            sender.unsent.append((number, size, receivers))
        self._frame_count = due_count

    def _list_transferring_receivers(self, sender):
        """A batch is in transit unless its receiver is paused. A pause of the sender is no fault of the receiver."""
        return [
            name for source, name in self._connections if source is sender and self._hosts[name].is_running(self._now)
        ]

    def _dispatch_batches(self, sender):
        sender.policy.retry_batches(self._now)
        while sender.unsent and sender.policy.start_batch(*sender.unsent[0], self._now):
            sender.unsent.popleft()
        for number, name, forward_to in sender.policy.take_sends():
            size = sender.frames[number][0]
            self._totals["sent"] += size
            self._connections.setdefault((sender, name), deque()).append([size, size, sender, number, forward_to])

    def _advance_transfers(self):
        hosts, now = self._hosts, self._now
        keys = [key for key in self._connections if hosts[key[0]].is_running(now) and hosts[key[1]].is_running(now)]
        source_counts, destination_counts = Counter(key[0] for key in keys), Counter(key[1] for key in keys)
        for source, name in keys:
            rate = min(
                hosts[source].link_rate / source_counts[source], hosts[name].link_rate / destination_counts[name]
            )
            transfers = self._connections[source, name]
            transfers[0][0] -= rate * STEP_SECONDS
            while transfers and transfers[0][0] <= 0:
                remaining_size, size, sender, number, forward_to = transfers.popleft()
                if transfers:
                    transfers[0][0] += remaining_size
                self._totals["written"] += size
                via = name if source is sender else source
                self._replies.append((deque([via, sender]), sender, via, name, number))
                if forward_to:
                    self._connections.setdefault((name, forward_to), deque()).append([size, size, sender, number, None])
            if not transfers:
                del self._connections[source, name]

    def _deliver_replies(self):
        replies, self._replies = self._replies, []
        for reply in replies:
            path, sender, via, name, number = reply
            while path and self._hosts[path[0]].is_running(self._now):
                path.popleft()
            if path:
                self._replies.append(reply)
            elif sender.policy.on_outcome(via, name, number, None, self._now):
                size, emission_time, preferred_names = sender.frames.pop(number)
                sender.buffered_bytes -= size
                self._totals["acknowledged"] += size
                self._totals["displaced"] += not {via, name} & preferred_names
                self._latencies.append(self._now - emission_time)


def print_figures(shape_name: Literal["six", "six-busy", "many-busy"], changes: str = "{}"):
    """Print one line of figures. `changes` is a JSON object with fields of `Shape`, such as {"fault": "cut"}."""
    figures = Model(dataclasses.replace(SHAPES[shape_name], **json.loads(changes))).measure_figures()
    print(json.dumps({name: round(float(value), 4) for name, value in figures.items()}))


if __name__ == "__main__":
    cyclopts.run(print_figures)
