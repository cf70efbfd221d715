"""Names the resource that made a trial fail, from samples of every node. No I/O.

A resource is saturated when work waits for it in nearly every sample. The order of the checks matters: a process
without a CPU also leaves data queued and writes pending, and slow reads also delay the archivers.

While wedges queue, no slot is idle. Its time then has three parts: computing, waiting for frames, and the time between
two wedges, in which it waits for its supervisor and the registry. The largest part shows where the limit is.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from statistics import mean

from wedgeline.protocol.data import ResourceUsage
from wedgeline.qualification.capacity.verdict import Limit, Resource, Stage
from wedgeline.units import format_duration

SENDER = "the sender"  # No receiver has a space in its name.
SATURATED_SHARE = 0.75
BUSY_CORE_COUNT = 0.8  # A GIL limits a process from about here.
FREE_THREADED_WAIT_RATIO = 0.25  # Without a GIL, only a shortage of cores limits it, which shows as waiting.
STARVED_WAIT_RATIO = 3.0  # Seconds without a CPU for each second with one.
WORKER_BUSY_SHARE = 0.5

Samples = Mapping[str, Sequence[ResourceUsage]]  # The samples are keyed by node name. Each node has at least two.


@dataclass(frozen=True)
class Consumers:
    worker_slot_count: int
    # The slots spent this share of their time on wedges, without the time in which they waited for frames.
    worker_busy_share: float
    archive_slot_count: int
    archive_error: str | None
    worker_read_share: float = 0.0  # The slots waited for frames during this share of their time.
    has_wedge_queue: bool = False  # At the end of the stream, the registry had ready wedges that no slot had claimed.
    supervisor_core_counts: Mapping[str, float] = field(default_factory=dict)  # The counts are keyed by worker name.
    registry_reply_seconds: float = 0.0  # This is the median duration of the trial's status requests.

    @property
    def between_wedges_share(self) -> float:
        return max(1 - self.worker_busy_share - self.worker_read_share, 0)

    def describe_slots(self) -> str:
        return (
            f"{self.worker_slot_count} slots computed for {self.worker_busy_share:.0%} of the trial, waited for frames "
            f"for {self.worker_read_share:.0%}, and were between wedges for {self.between_wedges_share:.0%}"
        )


def find_limit(stage: Stage, samples: Samples, consumers: Consumers) -> Limit:
    """`stage` is the first one that fell behind."""
    if stage == Stage.WORKERS and consumers.worker_busy_share >= WORKER_BUSY_SHARE:
        return Limit(Resource.WORKERS, f"{consumers.describe_slots()}; add slots")
    if stage == Stage.ARCHIVE and (consumers.archive_error or not consumers.archive_slot_count):
        return Limit(Resource.ARCHIVE, consumers.archive_error or "no archiver is running")
    receivers = {name: usages for name, usages in samples.items() if name != SENDER}
    processes = samples if stage == Stage.INGEST else receivers
    if limit := _find_cpu_limit(processes, is_starved=True) or _find_link_limit(samples):
        return limit
    if stage == Stage.ARCHIVE:
        evidence = f"{consumers.archive_slot_count} slots fell behind, while the workers kept up"
        return Limit(Resource.ARCHIVE, evidence)
    if stage == Stage.WORKERS and consumers.has_wedge_queue:
        return _find_slot_limit(receivers, consumers)
    return (
        _find_disk_limit(receivers)
        or _find_cpu_limit(samples, is_starved=False)
        or Limit(Resource.UNKNOWN, f"{stage} fell behind, but no link, disk or process was saturated")
    )


def _find_slot_limit(receivers: Samples, consumers: Consumers) -> Limit:
    slots = consumers.describe_slots()
    largest_share = max(consumers.worker_busy_share, consumers.worker_read_share, consumers.between_wedges_share)
    if consumers.worker_busy_share == largest_share:
        return Limit(Resource.WORKERS, f"{slots}; add slots")
    if consumers.worker_read_share == largest_share:
        return (
            _find_disk_limit(receivers)
            or _find_cpu_limit(receivers, is_starved=False)
            or Limit(Resource.WORKER_READS, f"{slots}, although no link or receiver was saturated; add slots")
        )
    core_count, name = max(((count, name) for name, count in consumers.supervisor_core_counts.items()), default=(0, ""))
    if core_count >= BUSY_CORE_COUNT:
        evidence = f"the supervisor of {name} used {core_count:.1f} cores; divide its slots among several workers"
        return Limit(Resource.SUPERVISOR_CPU, f"{slots}; {evidence}")
    reply_time = format_duration(consumers.registry_reply_seconds)
    return Limit(Resource.REGISTRY, f"{slots}, waiting for claims and commits; a status request took {reply_time}")


def _find_link_limit(samples: Samples) -> Limit | None:
    """A queued connection has two ends. The slow link is that of the host with the most queued connections.

    One connection alone may have a slow reader. If the copies between receivers are queued too, the link is a
    receiver's, although the sender has more connections.
    """
    names = sorted(samples, key=lambda name: name != SENDER)  # A host that is both counts as a receiver.
    hosts = {address: name for name in names for usage in samples[name] for address in usage.addresses}
    queued_shares: Counter[str] = Counter()
    copy_shares: Counter[str] = Counter()
    connection_counts: Counter[str] = Counter()
    sample_count = max(map(len, samples.values()), default=0)
    for index in range(sample_count):
        usages = {name: usages[index % len(usages)] for name, usages in samples.items()}  # A node may have missed some.
        pairs = [(name, hosts.get(peer, peer)) for name, usage in usages.items() for peer in usage.queued_peers]
        counts = Counter(host for pair in pairs for host in pair)
        connection_counts += counts
        queued_shares.update({host: 1 / sample_count for host, count in counts.items() if count > 1})
        copy_pairs = [pair for pair in pairs if SENDER not in pair and pair[1] in samples]
        copy_shares.update({host: 1 / sample_count for pair in copy_pairs for host in pair})
    saturated_hosts = [host for host, share in queued_shares.items() if share >= SATURATED_SHARE]
    slow_receivers = [host for host in saturated_hosts if copy_shares[host] >= SATURATED_SHARE]
    host = max(slow_receivers or saturated_hosts, key=connection_counts.__getitem__, default=None)
    if host is None:
        return None
    resource = (
        Resource.SENDER_LINK if host == SENDER else Resource.RECEIVER_LINK if host in samples else Resource.WORKER_LINK
    )
    return Limit(resource, f"data to or from {host} waited for the network in {queued_shares[host]:.0%} of the samples")


def _find_disk_limit(samples: Samples) -> Limit | None:
    shares = {name: mean(usage.pending_write_bytes > 0 for usage in usages) for name, usages in samples.items()}
    name = max(shares, key=shares.__getitem__, default=None)
    if name is None or shares[name] < SATURATED_SHARE:
        return None
    return Limit(Resource.RECEIVER_DISK, f"writes waited for the disk of {name} in {shares[name]:.0%} of the samples")


def _find_cpu_limit(samples: Samples, is_starved: bool) -> Limit | None:
    """Return the busiest process, or with `is_starved` the busiest of those that mostly wait for a CPU."""
    loads = []
    for name, usages in samples.items():
        first, last = usages[0], usages[-1]
        seconds = last.monotonic_time - first.monotonic_time
        used_cores = (last.cpu_seconds - first.cpu_seconds) / seconds
        awaited_cores = max(last.cpu_wait_seconds - first.cpu_wait_seconds, 0) / seconds
        min_awaited_cores = STARVED_WAIT_RATIO * max(used_cores, BUSY_CORE_COUNT) if is_starved else 0
        if not last.has_gil:
            min_awaited_cores = max(min_awaited_cores, FREE_THREADED_WAIT_RATIO * used_cores)
        if used_cores + awaited_cores >= BUSY_CORE_COUNT and awaited_cores >= min_awaited_cores:
            loads.append((used_cores + awaited_cores, used_cores, awaited_cores, name))
    if not loads:
        return None
    _, used_cores, awaited_cores, name = max(loads)
    return Limit(
        Resource.SENDER_CPU if name == SENDER else Resource.RECEIVER_CPU,
        f"{name} was the busiest process: it used {used_cores:.1f} cores, and waited for {awaited_cores:.1f} more",
    )
