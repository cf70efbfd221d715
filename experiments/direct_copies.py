"""`benchmarks.shift` with a sender that sends the second copy of a share of its batches itself.

python -m experiments.direct_copies SHARE [OPTIONS OF benchmarks.shift]

A fixed share is the best that a sender could do by watching its own link: the caller knows the room that it has.
See journal/decisions/transfers.md.
"""

import dataclasses
import itertools
import sys

import cyclopts

from benchmarks.shift import run_benchmark
from wedgeline.sender.failover import FailoverPolicy


def send_copies_directly(share):
    start_attempts, batch_indexes = FailoverPolicy._start_attempts, itertools.count()

    def start_mixed_attempts(policy, *arguments):
        is_forwarding = next(batch_indexes) * share % 1 >= share
        policy._settings = dataclasses.replace(policy._settings, is_forwarding=is_forwarding)
        start_attempts(policy, *arguments)

    FailoverPolicy._start_attempts = start_mixed_attempts


if __name__ == "__main__":
    send_copies_directly(float(sys.argv.pop(1)))
    cyclopts.run(run_benchmark)
