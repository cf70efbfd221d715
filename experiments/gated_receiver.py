"""`wedgeline receiver serve` with an on-off congestion controller. See journal/congestion-control.md.

python -m benchmarks.scale_model --fault cut-receiver --receiver-module experiments.gated_receiver
"""

from wedgeline.__main__ import main
from wedgeline.receiver.congestion import RateLimit

UNLIMITED_RATE = 1e12


def update_rate(self, pressure, ingest_rate, is_limiting, elapsed):
    self.rate = UNLIMITED_RATE if pressure < self.target_pressure else self.minimum_share * ingest_rate


if __name__ == "__main__":
    RateLimit.update_rate = update_rate
    main()
