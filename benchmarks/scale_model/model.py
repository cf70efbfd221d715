"""The parameters of a scale model. Every host derives its role and its schedule from the same values."""

import math
from dataclasses import dataclass
from typing import Literal

Fault = Literal[
    "none", "kill", "hang", "cut-receiver", "cut-coordinator", "slow-link", "half-cpu", "external", "external-slowdown"
]

WEDGE_SIZE = 100
REGISTRY_NODE_COUNT = 3
WORKER_MARGIN = 1.25


@dataclass(frozen=True, kw_only=True)
class Model:
    sender_count: int = 1
    """They take turns frame by frame. Latencies, resent bytes and the gaps by second are those of the first."""
    receiver_count: int = 6
    worker_host_count: int = 4
    receiver_rate: float = 80e6
    """The cap on each receiver's link (each way) or disk, in bytes per second."""
    frame_size: int = 1_100_000
    load: float = 0.9
    """The offered share of the roofline that remains during the fault."""
    buffer_seconds: float = 1.0
    seconds: float = 60.0
    """The length of the stream in one trial."""
    trial_count: int = 1
    fault: Fault = "none"
    """With `external`, the operator removes receiver-2, as by a power cut, and with `external-slowdown` makes its link
    or disk five times slower. Cuts and `slow-link` need root."""
    fault_seconds: float = 10.0
    """When the fault starts. It lasts until the end of the stream."""
    wedge_seconds: float = 18.0
    """How long a worker takes for a wedge."""
    join_seconds: float | None = None
    """If set, only the first `early_host_count` worker hosts have workers before this time."""
    early_host_count: int = 0
    pause_seconds: float = 0.0
    """One more worker is paused for this long, from the time of the fault."""
    worker_count: int | None = None
    """Default: a quarter more than the stream needs."""
    buffer_pool: str | None = None
    """The receivers' setting of that name."""
    prefetch: str | None = None
    """The workers' option of that name."""
    receiver_module: str = "wedgeline"
    """The module that runs `receiver serve`. Those in `experiments` run other designs."""

    @property
    def roles(self):
        return [
            *["sender"] * self.sender_count,
            *["registry"] * REGISTRY_NODE_COUNT,
            *["receiver"] * self.receiver_count,
            *["workers"] * self.worker_host_count,
        ]

    @property
    def roofline(self):
        lost_shares = {"none": 0, "cut-coordinator": 0, "slow-link": 0.8, "external-slowdown": 0.8, "half-cpu": 0.5}
        return (self.receiver_count - lost_shares.get(self.fault, 1)) * self.receiver_rate / 2

    @property
    def frame_rate(self):
        return self.load * self.roofline / self.frame_size

    @property
    def frame_count(self):
        return round(self.frame_rate * self.seconds / WEDGE_SIZE) * WEDGE_SIZE

    @property
    def slots_per_host(self):
        wedge_rate = self.frame_rate / max(self.load, 1) / WEDGE_SIZE
        worker_count = self.worker_count or WORKER_MARGIN * (wedge_rate * self.wedge_seconds + 1)
        return math.ceil(worker_count / self.worker_host_count)

    def select_hosts(self, hosts, role):
        return [host for host, host_role in zip(hosts, self.roles, strict=True) if host_role == role]
