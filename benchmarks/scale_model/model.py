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
FAULTY_DOMAIN_INDEX = 2


@dataclass(frozen=True, kw_only=True)
class Model:
    sender_count: int = 1
    """They take turns frame by frame. Latencies, resent bytes and the gaps by second are those of the first."""
    receiver_count: int = 6
    domain_count: int | None = None
    """A fault hits every receiver of one failure domain. Default: each receiver is a domain."""
    paused_share: float = 0.0
    """Each receiver is stopped for this share of the time, in bursts of random length, as by a hypervisor."""
    worker_host_count: int = 4
    receiver_rate: float = 80e6
    """The cap on each receiver's link (each way) or disk, in bytes per second."""
    first_receiver_rate: float | None = None
    """If set, this cap replaces `receiver_rate` on the link of receiver-0 in network namespaces. It is no fault, and
    the roofline ignores it."""
    sender_rate: float | None = None
    """If set, this caps the link of each sender in network namespaces. The roofline ignores it."""
    frame_size: int = 1_100_000
    max_frame_size: int | None = None
    """If set, the sizes of frames are log-uniform from `frame_size` to this."""
    burst_size: int = 1
    """Each sender emits this many frames at once."""
    stripe_size: int | None = None
    """Default: that of frames of this size. Compressed images have 10."""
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
        faulty_count = sum(map(self.is_faulty, range(self.receiver_count)))
        return (self.receiver_count - faulty_count * lost_shares.get(self.fault, 1)) * self.receiver_rate / 2

    @property
    def mean_frame_size(self):
        if self.max_frame_size is None:
            return self.frame_size
        return (self.max_frame_size - self.frame_size) / math.log(self.max_frame_size / self.frame_size)

    @property
    def frame_rate(self):
        return self.load * self.roofline / self.mean_frame_size

    @property
    def frame_count(self):
        return round(self.frame_rate * self.seconds / WEDGE_SIZE) * WEDGE_SIZE

    @property
    def slots_per_host(self):
        wedge_rate = self.frame_rate / max(self.load, 1) / WEDGE_SIZE
        worker_count = self.worker_count or WORKER_MARGIN * (wedge_rate * self.wedge_seconds + 1)
        return math.ceil(worker_count / self.worker_host_count)

    def get_domain_index(self, receiver_index):
        return receiver_index % (self.domain_count or self.receiver_count)

    def is_faulty(self, receiver_index):
        return self.get_domain_index(receiver_index) == FAULTY_DOMAIN_INDEX

    def select_hosts(self, hosts, role):
        return [host for host, host_role in zip(hosts, self.roles, strict=True) if host_role == role]
