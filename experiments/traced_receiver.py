"""`wedgeline receiver serve`, which logs the state of its scheduler four times a second.

See journal/decisions/scheduler.md.

Use it as the `--receiver-module` of `benchmarks.scale_model`.
"""

import sys
import threading
import time

from wedgeline.cli.main import main
from wedgeline.flow.scheduler import Resource
from wedgeline.receiver.scheduling import SchedulerDriver

run_polling = SchedulerDriver.run_polling


def log_states(core):
    ingest = core.ingest
    while True:
        time.sleep(0.25)
        served = {
            f"{key[0][0].name.lower()}{'@' * (len(key[0][1]) - 1)}{'<' * (Resource.INBOUND_LINK in key[0][1])}"
            f"{'*' * key[1]}": round(size / 2e6)
            for key, size in [*core._served_bytes.items()]
        }
        print(
            f"trace {time.time() % 1000:.2f} delay {ingest.standing_load.delay:.2f}",
            f"overflow {ingest.standing_load.time_to_overflow:.2f}",
            f"occupancy {ingest.standing_load.occupancy:.2f}",
            f"pressures {ingest.spare_pressure:.1f} {ingest.overflow_pressure:.1f}",
            f"baselines {ingest._spare_gate._baseline:.2f} {ingest._reservation_gate._baseline:.2f}",
            "windows",
            *(f"{window.used_bytes / 1e6:.1f}/{window.size / 1e6:.1f}" for window in core.windows),
            f"waiting {core.waiting_count} primary {core._ingest_bytes / 2e6:.0f}",
            *(f"{name} {rate}" for name, rate in served.items() if rate),
            file=sys.stderr,
        )


def run_polling_with_trace(self):
    threading.Thread(target=log_states, args=(self.core,), daemon=True).start()
    run_polling(self)


SchedulerDriver.run_polling = run_polling_with_trace
main()
