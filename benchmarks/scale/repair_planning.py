"""How well the coordinator's plan uses the links after the loss of a sixth of the receivers, on a virtual clock."""

import time

import cyclopts
import numpy as np

from tests.unit.registry.harness import STEP
from tests.unit.registry.repair_model import RepairModel
from wedgeline.registry.replicas.copying import CopyPlanner


def measure_repair(
    receiver_count: int = 192,
    rate: float = 25e6,
    rate_spread: float = 2.0,
    frame_count: int = 336_000,
    frame_size: int = 1_600_000,
    run_count: int = 1,
    sender_count: int = 16,
    cpu_share: float = 0.3,
    seed: int = 0,
):
    """The defaults are the main job at full size.

    Parameters
    ----------
    rate
        The spare bytes per second of the slowest receiver, in each direction.
    rate_spread
        The fastest receiver has this many times `rate`.
    cpu_share
        Planning copies gets this share of the coordinator's core. Syncs wait while it is spent.
    """
    rates = rate * np.random.default_rng(seed).permutation(np.geomspace(1, rate_spread, receiver_count))
    model = RepairModel(rates.tolist(), frame_count, frame_size, run_count, sender_count)
    plan_copies, cpu_seconds, spent_seconds = CopyPlanner.plan_copies, 0.0, 0.0

    def plan_timed_copies(*arguments):
        nonlocal cpu_seconds, spent_seconds
        start_time = time.process_time()
        copies = plan_copies(*arguments)
        cpu_seconds += (seconds := time.process_time() - start_time)
        spent_seconds += seconds
        return copies

    def has_cpu_time():
        return spent_seconds < cpu_share * STEP

    CopyPlanner.plan_copies = plan_timed_copies
    limit_seconds, start_time = model.lose_domain(), model.harness.now
    while not model.is_repaired:
        spent_seconds = max(spent_seconds - cpu_share * STEP, 0)
        model.advance_time(has_cpu_time)
    receivers, seconds = model.harness.receivers, model.harness.now - start_time
    repaired_bytes = sum(receiver.repaired_bytes for receiver in receivers)
    assert repaired_bytes >= model.lost_frame_count * frame_size
    median, percentile_90, last = np.percentile(list(model.finish_times.values()), [50, 90, 100]) - start_time
    print(
        f"{model.lost_frame_count * frame_size / 1e9:.1f} GB in {seconds:.1f} s, limit {limit_seconds:.1f} s; targets "
        f"ended at {median:.1f} (median), {percentile_90:.1f} (90%) and {last:.1f} s; "
        f"{sum(receiver.task_count for receiver in receivers)} tasks, {cpu_seconds:.1f} CPU s of planning; "
        f"{repaired_bytes / frame_size / model.lost_frame_count - 1:.1%} were copied twice"
    )


if __name__ == "__main__":
    cyclopts.run(measure_repair)
