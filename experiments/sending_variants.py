"""Trials of `benchmarks.sending` on one discarding cluster, one line each.

Usage: python -m experiments.sending_variants VARIANT...
A VARIANT is `probe`, `probe-no-workers` or INTERFACE,SECONDS,RATE[,NAME=VALUE...], such as `bytes,5,1100`. The rate
`inf` measures the peak. Each NAME=VALUE is an environment variable of the sending process, and `SIZE` sets the bytes of
a frame. The cluster has workers unless the first argument is `--no-workers`.
`LOOP_PAUSE=0.004` makes the sender's loop pause for that many seconds before each pass, so that a pass handles more.
"""

import os
import sys
import time
from unittest import mock

from benchmarks import discarding_receiver, sending
from benchmarks.copy_path import FRAME_SIZE, measure_copy_path
from benchmarks.suite import Settings
from wedgeline.sender.driver import SenderLoop


def run_calls_after_pause(loop, timeout, run_queued_calls=SenderLoop._run_queued_calls):
    time.sleep(max(loop._monotonic_time + float(os.environ["LOOP_PAUSE"]) - time.monotonic(), 0))
    run_queued_calls(loop, timeout)


if "LOOP_PAUSE" in os.environ:  # The sending process imports this module too.
    SenderLoop._run_queued_calls = run_calls_after_pause

if __name__ == "__main__":
    has_workers, settings = sys.argv[1] != "--no-workers", Settings()
    options = {"receiver_command": discarding_receiver.COMMAND}
    if has_workers:
        options |= {
            "worker_count": sending.WORKER_COUNT,
            "receiver_settings": {"buffer_pool": os.environ.get("POOL", "4GiB")},
        }
    with settings.start_cluster(**options) as (cluster, _):
        for variant in sys.argv[2 - has_workers :]:
            if variant.startswith("probe"):
                print(f"{variant} {measure_copy_path(3, variant == 'probe') / FRAME_SIZE:.0f}/s", flush=True)
                continue
            interface, seconds, rate, *assignments = variant.split(",")
            with mock.patch.dict(os.environ, [assignment.split("=") for assignment in assignments]):
                size = int(os.environ.get("SIZE", FRAME_SIZE))
                trial = sending.Trial(interface, float(seconds), float(rate), has_workers, size)
                figures = sending.run_trial(cluster, trial)
            print(
                variant, *(f"{value:.0f}" if value > 20 else f"{value:.2g}" for value in figures.values()), flush=True
            )
