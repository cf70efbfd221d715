"""Whether frames have a standing queue that other traffic should yield to."""

import math

from wedgeline.backoff import compute_backoff

# Each third of a trial has this many samples. The first third is the time in which closing takes effect.
TRIAL_SAMPLE_COUNT = 10
INITIAL_BASELINE_LIFETIME = 15.0
MAXIMUM_BASELINE_LIFETIME = 120.0
FULL_OCCUPANCY = 0.9
OVERLOAD_TRIAL_SECONDS = 3.0
RECOVERY_SECONDS = 2.0
OVERLOAD_RETRIAL_SECONDS = 60.0  # Each trial costs workers about 4 s of reads.


class DelayGate:
    """Closed while the delay of frames exceeds a baseline by more than an allowance.

    Each closure is a trial. If the delay does not fall, it is not caused by the traffic behind the gate: the disk
    syncs slowly, the sender saturates the cluster, or the load exceeds the roofline. That delay then becomes the
    baseline, and the gate opens. The baseline returns to 0 when the delay halves, or when it expires.
    """

    def __init__(self) -> None:
        self._baseline = 0.0
        self._expiry_time = math.inf
        self._failed_trial_count = 0
        self._trial_delays: list[float] = []

    @property
    def has_baseline(self) -> bool:
        """Whether a trial has shown that the present delay has another cause."""
        return self._baseline > 0

    def update_pressure(self, delay: float, allowance: float, now: float) -> float:
        """Return the used share of `allowance`. Above 1, the gate is closed."""
        if delay < self._baseline / 2:
            self._baseline = self._failed_trial_count = 0
        elif now > self._expiry_time:
            self._baseline = 0
        self._trial_delays.append(delay)
        if len(self._trial_delays) == 3 * TRIAL_SAMPLE_COUNT:
            del self._trial_delays[:TRIAL_SAMPLE_COUNT]
            later_delays = self._trial_delays[TRIAL_SAMPLE_COUNT:]
            if sum(later_delays) >= sum(self._trial_delays[:TRIAL_SAMPLE_COUNT]):
                self._baseline = max(later_delays)
                self._failed_trial_count += 1
                self._expiry_time = now + compute_backoff(
                    self._failed_trial_count, INITIAL_BASELINE_LIFETIME, MAXIMUM_BASELINE_LIFETIME
                )
        if (pressure := (delay - self._baseline) / allowance) <= 1:
            self._trial_delays.clear()
        return max(pressure, 0.0)


class OverloadDetector:
    """Whether a sender's buffer stays full although all other traffic yields, so that yielding saves no wedge.

    A sender sheds only as many frames as it must, so a buffer that drains at all shows that yielding helps. The traffic
    that resumes can itself keep the buffer full, so the trial is repeated. `DelayGate` cannot tell, because the delay
    of a sender that sheds frames falls with each wedge that it gives up.
    """

    def __init__(self) -> None:
        self._full_time = self._trial_start_time = -math.inf

    def update_state(self, occupancy: float, now: float) -> bool:
        """Only `occupancy` shows an overflow: one late batch has no time to overflow left in a half-empty buffer."""
        if occupancy > FULL_OCCUPANCY:
            if now > min(self._full_time + RECOVERY_SECONDS, self._trial_start_time + OVERLOAD_RETRIAL_SECONDS):
                self._trial_start_time = now
            self._full_time = now
        return self._full_time > max(self._trial_start_time + OVERLOAD_TRIAL_SECONDS, now - RECOVERY_SECONDS)
