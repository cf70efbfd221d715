"""The CPU time of a small wedge with each saving of the worker turned off by itself.

python -m experiments.wedge_cost_ablations

With arguments, this is `wedgeline` without the saving that `$ABLATION` names. See
journal/decisions/wedge-cost-on-the-worker.md.
"""

import functools
import json
import os
import sys
import tempfile
import threading
from concurrent.futures import Future

from wedgeline.cli.main import main
from wedgeline.client import commits
from wedgeline.worker import shared_read, slot
from wedgeline.worker.attempt import LeaseKeeper

log_events = LeaseKeeper.log_events


def log_each_event(keeper, event, attempts, *arguments, **fields):
    for attempt in attempts:
        log_events(keeper, event, [attempt], *arguments, **fields)


def submit_to_new_thread(_executor, function, *arguments):
    future = Future()
    threading.Thread(target=lambda: future.set_result(function(*arguments)), daemon=True).start()
    return future


# Each value holds an object, the name of its attribute, and the replacement.
REPLACEMENTS = {
    "batches": (slot, "MAX_CLAIM_WEDGE_COUNT", 1),
    "inline-results": (commits, "MAX_INLINE_RESULT_SIZE", 0),
    "shared-reads": (shared_read, "MAX_SHARED_READ_BYTES", 0),
    "shared-log-records": (LeaseKeeper, "log_events", log_each_event),
    "reused-commit-threads": (
        slot,
        "DaemonExecutor",
        type("Executor", (slot.DaemonExecutor,), {"submit": submit_to_new_thread}),
    ),
}
ABLATIONS = ["", *REPLACEMENTS, "batches,inline-results", "batches,reused-commit-threads"]


def measure_ablations():
    from benchmarks import workers

    workers.Worker = functools.partial(workers.Worker, module="experiments.wedge_cost_ablations")
    with workers.start_cluster(tempfile.gettempdir(), receiver_settings={"buffer_pool": "256MiB"}) as (cluster, client):
        for os.environ["ABLATION"] in ABLATIONS * 3:
            print(
                json.dumps({"without": os.environ["ABLATION"], **workers.measure_wedge_cost(cluster, client)}),
                flush=True,
            )


if __name__ == "__main__":
    if len(sys.argv) == 1:
        measure_ablations()
    else:
        for name in filter(None, os.environ["ABLATION"].split(",")):
            setattr(*REPLACEMENTS[name])
        main()
