"""Runs a range of seeds in parallel, or replays one seed with its trace."""

import argparse
import gc
import os
import re
import signal
import sys
import time
from collections import Counter
from functools import partial
from multiprocessing import Pool

from tests.simulation.stages import FIRST_STAGE_SEED
from tests.simulation.world import SimulationError, World
from wedgeline.registry import machine

CHUNK_SIZE = 20
MAX_SEED_CPU_SECONDS = 60
IDENTIFIER = re.compile(r"\b\d{10,12}\b")


def format_identifier(match):
    epoch, counter = divmod(int(match[0]), 1 << 32)
    return f"{epoch}:{counter}" if epoch > 0 and counter < 100_000 else match[0]


def print_trace(time, name, event, detail):
    """Registry ids are printed as epoch:counter. Indented lines are messages."""
    print(f"{time:8.3f} {name:14} {event} {IDENTIFIER.sub(format_identifier, str(detail))}".rstrip())


def raise_timeout(*_):
    raise TimeoutError(f"the seed has not ended within {MAX_SEED_CPU_SECONDS} CPU seconds")


def run_seeds(checks_every_step, seeds):
    coverage, failures, start_time = Counter(), [], time.process_time()
    gc.disable()  # One collection for each seed is several times cheaper than the automatic ones.
    signal.signal(signal.SIGPROF, raise_timeout)
    for seed in seeds:
        signal.setitimer(signal.ITIMER_PROF, MAX_SEED_CPU_SECONDS)
        try:
            coverage.update(World(seed, checks_every_step).run())
        except SimulationError as error:
            failures.append(str(error))
        signal.setitimer(signal.ITIMER_PROF, 0)
        gc.collect()
    coverage["total: seeds"] = len(seeds)
    coverage["total: CPU milliseconds"] = round(1000 * (time.process_time() - start_time))
    return coverage, failures


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.simulation", description=__doc__)
    parser.add_argument(
        "--first", type=int, default=0, help=f"the first seed; from {FIRST_STAGE_SEED}, runs have stages"
    )
    parser.add_argument("--count", type=int, default=1000, help="the number of seeds")
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    parser.add_argument("--trace", type=int, metavar="SEED", help="replay this seed, and print every event")
    parser.add_argument(
        "--fast", action="store_true", help="check the registry's invariants with each write, not after each step"
    )
    options = parser.parse_args()
    machine.MAX_NOTIFICATION_ROUND_COUNT = sys.maxsize  # The limit would hide a cycle of notifications.
    if options.trace is not None:
        World(options.trace, write_trace=print_trace).run()
        return 0
    seeds = range(options.first, options.first + options.count)
    chunks = [seeds[start : start + CHUNK_SIZE] for start in range(0, len(seeds), CHUNK_SIZE)]
    coverage, failure_count = Counter(), 0
    gc.freeze()
    with Pool(options.processes) as pool:
        for chunk_coverage, failures in pool.imap(partial(run_seeds, not options.fast), chunks):
            coverage.update(chunk_coverage)
            failure_count += len(failures)
            for failure in failures:
                print(failure, flush=True)
            if coverage["total: seeds"] % 1000 == 0:
                print(f"{coverage['total: seeds']} seeds, {failure_count} failed", file=sys.stderr)
    for event, count in sorted(coverage.items()):
        print(f"{count:12,} {event}")
    print(f"{failure_count} of {len(seeds)} seeds failed")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
