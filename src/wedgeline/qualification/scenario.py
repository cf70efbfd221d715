"""The scenario file: the load, the clients and the faults of one qualification.

Times (`at`, `start`, `stop`) count from the first frame of the first run.
"""

import enum
from pathlib import Path
from typing import Annotated, Literal

import msgspec
import tomli_w
from msgspec import Meta

from wedgeline.config import ByteCount, Seconds, load_toml
from wedgeline.errors import ConfigurationError
from wedgeline.protocol import limits
from wedgeline.synthetic.detector import Schedule
from wedgeline.synthetic.frames import FrameSettings, ImageKind

SCENARIO_DIRECTORY = Path(__file__).with_name("scenarios")
MAX_SEED = 2**40
MAX_COUNT = 100_000

Count = Annotated[int, Meta(ge=0, le=MAX_COUNT)]
PositiveCount = Annotated[int, Meta(ge=1, le=MAX_COUNT)]
Fraction = Annotated[float, Meta(ge=0, le=1)]


class Action(enum.StrEnum):
    KILL = "kill"  # SIGKILL, then a restart on the same disk.
    TERMINATE = "terminate"  # SIGTERM, then a restart.
    PAUSE = "pause"  # SIGSTOP, then SIGCONT.
    EMPTY_DISK = "empty-disk"  # SIGKILL, then a restart on an empty directory.
    OLD_DISK = "old-disk"  # SIGKILL, then a restart on an earlier copy of the directory.
    FLIP_BITS = "flip-bits"  # Corrupts stored bytes under the running process.
    PARTITION = "partition"  # The node's connections to `peers` carry nothing.
    READ_ERRORS = "read-errors"  # Some or all reads from the disk fail with EIO.
    FULL_DISK = "full-disk"  # Writes fail with ENOSPC or EDQUOT.
    DRAIN = "drain"  # A drain that is cancelled, unless it has completed by then.
    RETIRE = "retire"  # A drain that completes. The disk is then deleted, and a new receiver joins.
    DOUBLE_LOSS = "double-loss"  # Two receivers lose their disks at once. The lost frames are then sent again.


class Target(enum.StrEnum):
    RECEIVER = "receiver"
    COORDINATOR = "coordinator"
    ETCD = "etcd"
    WORKER = "worker"
    SENDER = "sender"
    READER = "reader"
    ARCHIVER = "archiver"


class Peers(enum.StrEnum):
    """What a partition cuts a node off from."""

    LEADER = "leader"  # The active coordinator.
    REGISTRY = "registry"
    ONE_RECEIVER = "one-receiver"
    RECEIVERS = "receivers"
    ALL = "all"


class Behavior(enum.StrEnum):
    """What a lease client does with a lease after it has computed the result."""

    EXPIRE = "expire"  # Pauses past the lease, then commits.
    RELEASE = "release"  # Releases, then commits.
    REPEAT = "repeat"  # Commits, then repeats the commit.
    RACE = "race"  # Commits at about the time of expiry.
    FAIL = "fail"  # Releases with an error, then commits.
    DISCONNECT = "disconnect"  # Closes its connection.


PROCESS_ACTIONS = [Action.KILL, Action.TERMINATE, Action.PAUSE]
TRANSIENT_ACTIONS = [*PROCESS_ACTIONS, Action.PARTITION, Action.READ_ERRORS, Action.FULL_DISK]  # They destroy no copy.
VALID_ACTIONS = {
    Target.RECEIVER: list(Action),
    Target.COORDINATOR: PROCESS_ACTIONS,
    Target.ETCD: [*PROCESS_ACTIONS, Action.EMPTY_DISK, Action.OLD_DISK],
    Target.WORKER: [*PROCESS_ACTIONS, Action.PARTITION],
    Target.SENDER: [Action.KILL, Action.PAUSE, Action.PARTITION],
    Target.READER: [Action.PAUSE, Action.PARTITION],
    Target.ARCHIVER: [*PROCESS_ACTIONS, Action.PARTITION],
}
CLIENT_TARGETS = (Target.WORKER, Target.SENDER, Target.READER, Target.ARCHIVER)


class _Section(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    pass


class ClusterSettings(_Section, frozen=True, kw_only=True):
    """The temporary local cluster. Not used with an existing cluster."""

    receiver_count: Annotated[int, Meta(ge=2, le=64)] = 6
    buffer_pool: ByteCount = ByteCount(128 << 20)
    capacity: ByteCount | None = None  # The capacity applies to each receiver. The default is that of the file system.
    repair_delay: Seconds = Seconds(2)
    pack_delay: Seconds = Seconds(5)


class Load(_Section, frozen=True, kw_only=True):
    frame_count: Annotated[int, Meta(ge=1, le=limits.MAX_FRAME_COUNT)]  # Each run has this many frames.
    frame_rate: Annotated[float, Meta(gt=0)]  # Mean frames per second, all senders together.
    frame_size: ByteCount
    max_frame_size: ByteCount | None = None  # If set, sizes are log-uniform from `frame_size` to this.
    images: ImageKind | None = None  # If set, modelled images of `frame_size` bytes go through `send_image`.
    burst_size: PositiveCount = 1  # Frames that are emitted at the same instant.
    wedge_size: Annotated[int, Meta(ge=1, le=limits.MAX_WEDGE_SIZE)] = 100
    run_count: PositiveCount = 1
    run_pause: Seconds = Seconds(1)
    stored_run_count: Annotated[int, Meta(ge=2)] = 3  # Older runs are read back, then deleted.
    reprocess: bool = False  # Each run is processed again when it is finished, with another wedge size.
    stage: bool = False  # Each run has a stage, which processes its hits.

    def __post_init__(self) -> None:
        self.create_frame_settings(0, 0)
        Schedule(self.frame_rate, self.burst_size)

    def create_frame_settings(self, scenario_seed: int, run_index: int) -> FrameSettings:
        return FrameSettings(
            frame_size=int(self.frame_size),
            max_frame_size=self.max_frame_size and int(self.max_frame_size),
            seed=scenario_seed << 20 | run_index,
            images=self.images,
        )

    @property
    def run_seconds(self) -> float:
        return self.frame_count / self.frame_rate


class Senders(_Section, frozen=True, kw_only=True):
    count: Annotated[int, Meta(ge=1, le=limits.MAX_PARTITION_COUNT)] = 1  # Each has one partition of every run.
    block_size: PositiveCount = 1
    buffer_size: ByteCount = ByteCount(512 << 20)
    on_overflow: Literal["block", "refuse"] = "block"
    mix_buffers: bool = False  # Also send lists, mutable buffers and those of `allocate_frame`, at the cost of a copy.
    skip_fraction: Fraction = 0.0  # This fraction of the frames is left out at first, which makes gaps.
    duplicate_fraction: Fraction = 0.0  # Acknowledged frames that are sent again with the same bytes.
    conflict_fraction: Fraction = 0.0  # Acknowledged frames that are sent again with other bytes.
    fill_gaps: Literal["always", "alternate", "never"] = "always"  # Whether gaps are sent at the end of a run.


class WorkerGroup(_Section, frozen=True, kw_only=True):
    count: PositiveCount  # Processes.
    slots: PositiveCount = 1
    start: Seconds | None = None  # Default: before the first frame.
    stop: Seconds | None = None  # SIGTERM. Default: after the last check.

    def __post_init__(self) -> None:
        if self.stop is not None and self.stop <= (self.start or 0):
            raise ValueError(f"stop is {self.stop:g} s, expected after start")


class Processing(_Section, frozen=True, kw_only=True):
    lease_duration: Seconds = Seconds(10)
    wedge_time: Seconds = Seconds(0)  # The median time that an attempt sleeps after it has read every frame.
    skew: Annotated[float, Meta(ge=0, le=3)] = 0.0  # Sigma of the log-normal distribution of that time.
    failure_fraction: Annotated[float, Meta(ge=0, lt=1)] = 0.0  # This fraction of the attempts raises an exception.
    # A worker marks this fraction of the frames as hits. With 0, no frame is marked either way.
    hit_fraction: Fraction = 0.0
    result_size: ByteCount = ByteCount(4096)

    def __post_init__(self) -> None:
        limits.validate_range("result_size", self.result_size, 16, limits.MAX_OBJECT_SIZE)


class LeaseClients(_Section, frozen=True, kw_only=True):
    """Processes that use `Lease` directly, and take each of `behaviors` in turn."""

    count: Count = 1
    behaviors: Annotated[list[Behavior], Meta(min_length=1)] = msgspec.field(default_factory=lambda: list(Behavior))
    lease_duration: Seconds = Seconds(1)
    pause: Seconds = Seconds(2)
    interval: Seconds = Seconds(1)  # A client waits this long between one lease and the next claim.


class Readers(_Section, frozen=True, kw_only=True):
    count: PositiveCount = 2
    interval: Seconds = Seconds(0.25)
    # This fraction of the polls of an open run excludes frames. If it is set, gaps are excluded too.
    exclusion_fraction: Fraction = 0.0


class Archivers(_Section, frozen=True, kw_only=True):
    """`wedgeline archive` processes. Only for the temporary cluster."""

    count: Count = 0
    slots: PositiveCount = 2
    release: bool = False
    keep: Literal["all", "hits"] = "all"


class Fault(_Section, frozen=True, kw_only=True):
    at: Seconds
    action: Action
    target: Target
    node: Count | Literal["any", "leader", "all"] = "any"
    duration: Seconds = Seconds(3)
    peers: Peers | None = None  # The peers apply only to a partition. By default they are drawn from the seed.

    def __post_init__(self) -> None:
        _validate_action(self.action, self.target)
        if self.node == "leader" and self.target not in (Target.COORDINATOR, Target.ETCD):
            raise ValueError(f"target {self.target} has no leader")
        if self.node == "all" and self.action not in TRANSIENT_ACTIONS:
            raise ValueError(f"{self.action} on all nodes is outside the fault model, which loses one disk at a time")
        if self.peers and self.action != Action.PARTITION:
            raise ValueError(f"peers applies only to {Action.PARTITION}, not to {self.action}")


class RandomFaults(_Section, frozen=True, kw_only=True):
    """A sequence of faults on one target, drawn from the seed. Several sequences overlap."""

    target: Target
    actions: list[Action] = []  # Default: every valid one but double-loss.
    mean_interval: Seconds = Seconds(10)  # The interval lasts from the end of one fault to the start of the next.
    max_duration: Seconds = Seconds(5)

    def __post_init__(self) -> None:
        limits.validate_range("mean_interval", self.mean_interval, 0.1, 86_400)
        for action in self.actions:
            _validate_action(action, self.target)

    def list_actions(self) -> list[Action]:
        return self.actions or [action for action in VALID_ACTIONS[self.target] if action != Action.DOUBLE_LOSS]


class Checks(_Section, frozen=True, kw_only=True):
    allow_gaps: bool = False
    read_back: Literal["payloads", "checksums"] = "payloads"  # "checksums" is for runs that are too large for one host.
    awaits_reports: bool = True  # Whether a data loss also waits until the registry knows each acknowledged frame.
    timeout: Seconds = Seconds(300)  # A run has this long to drain, and repair has this long to restore two copies.


class Scenario(_Section, frozen=True, kw_only=True):
    seed: Annotated[int, Meta(ge=0, le=MAX_SEED)] = 0
    cluster: ClusterSettings = ClusterSettings()
    load: Load
    senders: Senders = Senders()
    workers: Annotated[list[WorkerGroup], Meta(min_length=1)]
    processing: Processing = Processing()
    lease_clients: LeaseClients = LeaseClients()
    readers: Readers = Readers()
    archivers: Archivers = Archivers()
    faults: list[Fault] = []
    random_faults: list[RandomFaults] = []
    checks: Checks = Checks()

    def __post_init__(self) -> None:
        for fault in self.faults:
            if isinstance(fault.node, int):
                limits.validate_range(f"the {fault.target} node", fault.node, 0, self.get_node_count(fault.target) - 1)
        if self.has_double_losses and self.cluster.receiver_count < 3:
            raise ValueError(f"{Action.DOUBLE_LOSS} needs a receiver_count of 3 or more")
        if self.archivers.release and self.cluster.capacity is None:
            raise ValueError("release needs cluster.capacity, because only receivers that are half full release frames")
        if self.archivers.keep == "hits" and not self.processing.hit_fraction:
            raise ValueError('keep = "hits" needs processing.hit_fraction')

    def has_action(self, action: Action, target: str) -> bool:
        actions = [fault.action for fault in self.faults if fault.target == target]
        sequences = [sequence for sequence in self.random_faults if sequence.target == target]
        return action in actions or any(action in sequence.list_actions() for sequence in sequences)

    @property
    def has_double_losses(self) -> bool:
        return self.has_action(Action.DOUBLE_LOSS, Target.RECEIVER)

    @property
    def load_seconds(self) -> float:
        return self.load.run_count * (self.load.run_seconds + self.load.run_pause)

    def list_workers(self) -> list[WorkerGroup]:
        """Return the group of each worker process, by worker index."""
        return [group for group in self.workers for _ in range(group.count)]

    def get_node_count(self, target: Target) -> int:
        return {
            Target.RECEIVER: self.cluster.receiver_count,
            Target.WORKER: len(self.list_workers()),
            Target.SENDER: self.senders.count,
            Target.READER: self.readers.count,
            Target.ARCHIVER: self.archivers.count,
        }.get(target, 3)

    def format_toml(self) -> str:
        def convert_quantity(value: ByteCount | Seconds) -> int | str:
            return int(value) if isinstance(value, int) else f"{value:f}s"

        return tomli_w.dumps(msgspec.to_builtins(self, enc_hook=convert_quantity))


def _validate_action(action: Action, target: Target) -> None:
    if action not in VALID_ACTIONS[target]:
        raise ValueError(f"action {action} does not apply to {target}; use one of {', '.join(VALID_ACTIONS[target])}")


def list_scenarios() -> dict[str, Path]:
    return {path.stem: path for path in sorted(SCENARIO_DIRECTORY.glob("*.toml"))}


def load_scenario(source: str | Path) -> Scenario:
    """Read the scenario that ships under the name `source`, or else the file at `source`."""
    shipped = list_scenarios()
    path = shipped.get(str(source), Path(source))
    if not path.exists():
        raise ConfigurationError(f"scenario {str(source)!r} is neither a file nor one of {', '.join(shipped)}")
    return load_toml(path, Scenario, "scenario")
