"""What the reports of senders say about the new frames on one receiver.

A *pressure* is the standing delay of frames as a share of an allowance. The standing delay is the lowest report of an
interval, which a burst does not raise (RFC 8289). Traffic that yields to a pressure waits while it is above 1.

The whole delay counts against the sender's buffer, which overflows whatever the cause is. The fixed limits on latency
apply only to the part that other traffic may have caused. See `QueueDelayEstimator`.
"""

import math

from wedgeline.flow.gate import (
    FULL_OCCUPANCY,
    OVERLOAD_RETRIAL_SECONDS,
    OVERLOAD_TRIAL_SECONDS,
    DelayGate,
    OverloadDetector,
)
from wedgeline.flow.queue_delay import QueueDelayEstimator
from wedgeline.protocol.data import SenderLoad

INTERVAL = 0.1
SENDER_TIMEOUT = 1.0
MAXIMUM_SPARE_ALLOWANCE = 0.18
MAXIMUM_REPAIR_ALLOWANCE = 0.4
MINIMUM_ALLOWANCE = 0.025
# Allowances as shares of a sender's time to overflow: the delay is then a fifth and two fifths of its buffer.
SPARE_ALLOWANCE_SHARE = 1 / 4
RESERVATION_ALLOWANCE_SHARE = 2 / 3
OVERFLOW_DELAY_RATIO = 4.0  # The delay is four fifths of the buffer.
HIGH_OCCUPANCY = 0.75
SPARE_PRESSURE_MARGIN = 1.3
MAXIMUM_BUFFER_SECONDS = 1.0  # A larger buffer must not become latency.


class IngestMonitor:
    def __init__(self) -> None:
        self.spare_pressure = 0.0  # This pressure applies to operations beyond the reservations.
        # This pressure applies to all operations. Only a sender that refuses frames raises it.
        self.overflow_pressure = 0.0
        # The next two replace those pressures for repair. Once a trial has shown that yielding does not help, a second
        # copy comes first.
        self.repair_pressure = self.repair_overflow_pressure = 0.0
        self.queue_share = 0.0  # This share of a sender's buffer, or of `MAXIMUM_BUFFER_SECONDS`, is in use.
        self.loads: list[SenderLoad] = []  # Senders have reported these loads in the current interval.
        self.standing_load = SenderLoad()
        self._spare_gate, self._reservation_gate, self._overload = DelayGate(), DelayGate(), OverloadDetector()
        self._overflow_gate, self._repair_gate = DelayGate(), DelayGate()
        self._queue_delay = QueueDelayEstimator()
        self._steady_time = -math.inf  # From then on, the buffer is nearly full, and neither drains nor overflows.
        self._frame_time = self._refusing_sender_time = self._load_expiry_time = -math.inf

    def is_active(self, now: float) -> bool:
        return now < self._frame_time + SENDER_TIMEOUT

    def has_refusing_sender(self, now: float) -> bool:
        return now < self._refusing_sender_time + SENDER_TIMEOUT

    def record_load(self, load: SenderLoad, has_frames: bool, now: float) -> None:
        if has_frames:
            self._frame_time = now
        elif not load.delay:
            return  # An idle sender says nothing about the queue of another.
        self.loads.append(load)
        self._load_expiry_time = max(self._load_expiry_time, now + INTERVAL + min(load.delay, SENDER_TIMEOUT))
        if load.time_to_overflow < math.inf:
            self._refusing_sender_time = now

    def end_interval(self, now: float, is_unloaded: bool = False) -> None:
        """`is_unloaded` says that no backlog of reads waits, and that no repair has run recently."""
        is_unloaded &= bool(self.loads)
        if loads := self.loads:
            self.standing_load = SenderLoad(
                min(load.delay for load in loads),
                min(load.time_to_overflow for load in loads),
                max(load.occupancy for load in loads),
            )
            loads.clear()
        if now > self._load_expiry_time:
            self.spare_pressure = self.overflow_pressure = self.queue_share = 0.0
            self.repair_pressure = self.repair_overflow_pressure = 0.0
            return
        delay, time_to_overflow = self.standing_load.delay, self.standing_load.time_to_overflow
        # The unloaded delay is excused only as far as the buffer has room for it, beyond the spare allowance.
        spare_delay = max(
            self._queue_delay.update_estimate(delay, is_unloaded, now),
            delay - max(SPARE_ALLOWANCE_SHARE * time_to_overflow - MAXIMUM_SPARE_ALLOWANCE, 0.0),
        )
        self.queue_share = max(spare_delay / MAXIMUM_BUFFER_SECONDS, self.standing_load.occupancy)
        allowance = max(RESERVATION_ALLOWANCE_SHARE * time_to_overflow, MINIMUM_ALLOWANCE)
        occupancy = self.standing_load.occupancy
        self.overflow_pressure = trial_pressure = self._reservation_gate.update_pressure(delay, allowance, now)
        if occupancy > FULL_OCCUPANCY:  # If the buffer drains from here, yielding has helped.
            self._steady_time = now + OVERLOAD_RETRIAL_SECONDS
        elif occupancy < HIGH_OCCUPANCY:
            self._steady_time = now + OVERLOAD_TRIAL_SECONDS
        if delay > max(OVERFLOW_DELAY_RATIO * time_to_overflow, MINIMUM_ALLOWANCE):
            trial_pressure = self._overflow_gate.update_pressure(delay, allowance, now)
            self.overflow_pressure = trial_pressure if now > self._steady_time else delay / allowance
        else:  # No earlier baseline may hide an overflow, so each approach gets a trial of its own.
            self._overflow_gate = DelayGate()
        if self._overload.update_state(occupancy, now):
            self.overflow_pressure = 0.0
        self.repair_overflow_pressure = min(self.overflow_pressure, trial_pressure)
        allowance = max(min(SPARE_ALLOWANCE_SHARE * time_to_overflow, MAXIMUM_SPARE_ALLOWANCE), MINIMUM_ALLOWANCE)
        # Reserved traffic can cause the baseline of the spare gate, which must still close before the other gate.
        spare_pressure = self._spare_gate.update_pressure(spare_delay, allowance, now)
        self.spare_pressure = max(spare_pressure, SPARE_PRESSURE_MARGIN * self.overflow_pressure)
        self.repair_pressure = self.spare_pressure
        # Repair's own reservation can fail the trial of the spare gate. It is at its minimum in a trial of this gate.
        latency_pressure = self._repair_gate.update_pressure(spare_delay, MAXIMUM_REPAIR_ALLOWANCE, now)
        if self._spare_gate.has_baseline:
            self.repair_pressure = max(
                SPARE_PRESSURE_MARGIN * self.repair_overflow_pressure,
                0.0 if self._repair_gate.has_baseline else latency_pressure,
            )
