"""What each client sent and got back.

Each process appends to its own file with one `write` per event, so SIGKILL loses nothing that was recorded. A write
operation is recorded before it is invoked and again when it completes; without the second event, or after a timeout,
its outcome is unknown. Times are Unix times on the recording host. Per-frame values are packed little-endian arrays.
"""

import enum
import functools
import gzip
import operator
import os
import secrets
import struct
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec
import xxhash

from wedgeline.errors import ConfigurationError

HISTORY_SUFFIX = ".history"
FRAME_DIGEST_MASK = 0xFFFFFFFF
_PREFIX = struct.Struct("<II")  # The size and the CRC-32 of the event that follows.

EXCLUSION_REASON = "excluded by the scenario"


class Outcome(enum.IntEnum):
    OK = 0
    UNKNOWN = 1  # A timeout, or another error after which the write may have taken effect.
    REFUSED = 2  # FrameRefusedError, StaleTokenError or PreconditionError.
    CONFLICT = 3


class Event(msgspec.Struct, array_like=True, tag=True, gc=False):
    pass


class ResultRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    wedge_index: int
    token: int
    cursor: int
    digest: int
    hit_frames: tuple[int, ...] | None = None
    excluded_frames: tuple[int, ...] = ()


class Opened(Event):
    """The first event of each file."""

    process: str


class Planned(Event):
    """What the scenario must exercise. Recorded by the driver."""

    origin_time: float
    run_count: int
    allow_gaps: bool
    behaviors: list[str]
    has_conflicts: bool
    required_counts: list[str] = []  # Fields of the report's counts that must not be 0.


class RunCreated(Event):
    run: str
    frame_count: int
    wedge_size: int
    run_id: int = 0
    frame_set_id: int = 0
    may_be_released: bool = False
    source_run: str | None = None  # The run that this one reprocesses.
    is_stage: bool = False  # The run is a stage of `source_run`.
    inherited_exclusions: tuple[int, ...] = ()  # `source_run` had rejected these frames before this run was created.


class RunDeleting(Event):
    run: str
    time: float


class RunDeleted(Event):
    """A deletion without `force` succeeded. The last three fields are what the archive's files then held."""

    run: str
    discarded_frames: bytes  # This field and the next two are arrays of uint32.
    numbers: bytes
    digests: bytes
    result_digests: dict[int, int]  # The digests are keyed by wedge index.


class RunMissing(Event):
    """A call raised `RunNotFoundError` for a run that had been seen."""

    run: str
    time: float


class FramesSent(Event):
    """The sends of a sender are numbered from 0, in the order of these events."""

    run: str
    sender_id: int
    time: float
    numbers: bytes  # uint32
    digests: bytes  # uint32
    byte_count: int


class SendsCompleted(Event):
    sender_id: int
    time: float  # This time is not before any of the completions.
    outcome: Outcome
    send_indexes: bytes  # uint32
    latencies: bytes  # float16, from the scheduled emission. NaN for a send that had no schedule.
    times: bytes = b""  # float64, of each completion.


class SenderClosed(Event):
    sender_id: int
    time: float
    is_flushed: bool
    unsaved_ranges: list[tuple[int, int]]  # (start, stop) from UnsavedFramesError.
    resent_bytes_by_cause: dict[str, int] = {}


class Granted(Event):
    run: str
    wedge_index: int
    token: int
    start_time: float  # This time is not after the invocation of the claim.
    end_time: float


class Computed(Event):
    """One attempt. Its result is random bytes, so `result_digest` identifies the attempt."""

    run: str
    wedge_index: int
    time: float
    frames_digest: int
    result_digest: int
    hit_frames: tuple[int, ...] | None = None
    excluded_frames: tuple[int, ...] = ()


class AttemptTimed(Event):
    """Where the time of a worker's attempt went. It slept from `read_end_time` to `end_time`."""

    run: str
    wedge_index: int
    start_time: float
    read_end_time: float
    end_time: float
    fetch_seconds: float  # The attempt waited this long for frames.
    pixels_digest: int | None  # `compute_pixels_digest` of the decoded images, or None if the frames are not images.


class CommitInvoked(Event):
    run: str
    wedge_index: int
    token: int
    result_digest: int


class CommitCompleted(Event):
    run: str
    wedge_index: int
    token: int
    time: float
    outcome: Outcome
    behavior: str = ""


class Revoked(Event):
    """The token is stale: a release completed, a renewal was refused, or the wedge's history shows a revocation."""

    run: str
    wedge_index: int
    token: int
    time: float
    reason: str


class StatusRead(Event):
    run: str
    start_time: float
    end_time: float
    watermark: int
    saved_frame_count: int
    completed_wedge_count: int
    backlog_wedge_count: int
    worker_count: int
    gaps: list[tuple[int, int]]  # Each gap is (start, stop). Only the first few are listed, except in an audit.
    final_gaps: list[tuple[int, int]] = []  # These are the `gaps` that are not pending.
    concealed_count: int = 0  # If the health is "ok": the lost frames, lost results and frames that block a wedge.


class ResultRead(Event):
    run: str
    start_time: float
    end_time: float
    wedge_index: int
    result: ResultRecord | None


class ResultsListed(Event):
    run: str
    start_time: float
    end_time: float
    after: int
    results: list[ResultRecord]


class FrameRead(Event):
    """A read of a frame of a wedge whose result this reader had seen."""

    run: str
    number: int
    digest: int | None


class FrameProbed(Event):
    """A read of a frame that may not be saved yet."""

    run: str
    start_time: float
    number: int
    digest: int | None


class ExclusionInvoked(Event):
    run: str
    frames: list[int]


class ExclusionCompleted(Event):
    run: str
    frames: list[int]
    time: float
    outcome: Outcome


class ReleaseObserved(Event):
    """A wedge was seen to be released. `numbers` and `digests` are what its archive file then held."""

    run: str
    wedge_index: int
    has_result: bool
    released_frames: bytes  # uint32, as are the others.
    discarded_frames: bytes
    numbers: bytes
    digests: bytes


class LossObserved(Event):
    """A read of a whole run after two disks were lost, before the lost frames were sent again."""

    run: str
    numbers: bytes  # uint32, as are the others.
    digests: bytes
    unreadable_frames: bytes  # These frames are saved and not discarded, but could not be read.
    copyless_frames: bytes  # `wedgeline verify` found them on no disk.
    listed_frames: bytes  # Status lists them as lost.


class Audited(Event):
    """The read-back of a whole run, after its senders have ended."""

    status: StatusRead
    is_drained: bool
    lost_frame_count: int
    numbers: bytes  # uint32
    digests: bytes  # uint32
    byte_count: int
    results: list[ResultRecord]
    revoked_tokens: list[int]  # The tokens come from the history of each wedge.
    errors: list[str]
    end_time: float
    sizes: bytes = b""  # This field and the next three are arrays of uint32.
    excluded_frames: bytes = b""
    released_frames: bytes = b""  # `released_frames` and `discarded_frames` are read after the frames.
    discarded_frames: bytes = b""
    unreadable_wedges: list[int] = []  # Their entries in `results` have the registry's checksum as their digest.
    lost_result_wedges: list[int] = []  # `lost_result_wedges` and `is_complete` come from status.
    is_complete: bool = False
    has_read_payloads: bool = True  # Otherwise `digests` and `sizes` are those of the registry.


class ReceiverStarted(Event):
    time: float


class CopiesWritten(Event):
    """A receiver is about to write one entry to a segment."""

    collection_id: int
    origin: int
    numbers: bytes  # uint32
    time: float
    write_id: int


class CopiesSynced(Event):
    """An `fdatasync` that began after these writes has returned."""

    write_ids: list[int]
    time: float


class CopiesDropped(Event):
    collection_id: int
    origin: int
    numbers: bytes  # uint32
    time: float


class ReleaseChanged(Event):
    """A coordinator released frames, or required released ones again because a repeat or an old disk has a copy.

    At a takeover, the coordinator records one event for each frame set, with all of its released frames.
    """

    frame_set_id: int
    epoch: int
    time: float
    run_ids: list[int]  # The runs over the frame set at `time`.
    released_frames: bytes = b""  # This field and the next two are arrays of uint32.
    discarded_frames: bytes = b""  # A subset of `released_frames`.
    cancelled_frames: bytes = b""


class DisksLost(Event):
    """The disks of these stopped receivers were emptied, or replaced by an earlier copy."""

    receivers: list[str]
    time: float
    is_rollback: bool = False


class SpaceChecked(Event):
    subject: str
    stored_bytes: int
    limit_bytes: int


class CopiesChecked(Event):
    """Whether status and `wedgeline verify` found two copies of everything after the last fault.

    After an earlier loss of data, only a problem is recorded.
    """

    problem: str | None


class FaultPlanned(Event):
    description: str


class FaultInjected(Event):
    description: str
    start_time: float
    end_time: float
    detail: str = ""


class Failed(Event):
    """An exception or a process exit that no promise allows."""

    time: float
    message: str


_DECODER: msgspec.msgpack.Decoder[Event] = msgspec.msgpack.Decoder(
    functools.reduce(operator.or_, Event.__subclasses__())
)


def pack_numbers(values: Iterable[float], code: str = "I") -> bytes:
    values = tuple(values)
    return struct.pack(f"<{len(values)}{code}", *values)


def compute_frame_digest(payload: bytes | memoryview) -> int:
    """Return the low bits of the checksum that the registry must have for this frame."""
    return xxhash.xxh3_64_intdigest(payload) & FRAME_DIGEST_MASK


def digest_frames(frames: Iterable[tuple[int, bytes]]) -> tuple[bytes, bytes]:
    """Return the packed numbers and the packed digests of (number, payload) pairs."""
    digests = [(number, compute_frame_digest(payload)) for number, payload in frames]
    return pack_numbers(number for number, _ in digests), pack_numbers(digest for _, digest in digests)


def compute_wedge_digest(numbers: bytes, digests: bytes) -> int:
    return xxhash.xxh3_64_intdigest(numbers + digests)


def compute_pixels_digest(image_digests: Iterable[int]) -> int:
    """Combine the `compute_frame_digest` of each array of a wedge, in the order of the frame numbers."""
    return xxhash.xxh3_64_intdigest(pack_numbers(image_digests))


def compute_result_digest(payload: bytes) -> int:
    """Return the value that a worker logs as `result_checksum`."""
    return xxhash.xxh3_64_intdigest(payload)


class Recorder:
    """Thread-safe. Several recorders may share a `process` name, as the slots of one worker do."""

    def __init__(self, directory: Path, process: str) -> None:
        self.path = directory / f"{process}.{secrets.token_hex(4)}{HISTORY_SUFFIX}"
        self._descriptor = os.open(self.path, os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND, 0o644)
        self.record(Opened(process))

    def record(self, event: Event) -> None:
        body = msgspec.msgpack.encode(event)
        data = _PREFIX.pack(len(body), zlib.crc32(body)) + body
        if os.write(self._descriptor, data) != len(data):
            raise ConfigurationError(f"cannot append to {self.path}: its file system is full")

    def close(self) -> None:
        os.close(self._descriptor)


def read_file(path: Path) -> bytes:
    """Return the content of `path`, decompressed if its name ends in `.gz`."""
    data = path.read_bytes()
    try:
        return gzip.decompress(data) if path.suffix == ".gz" else data
    except (OSError, EOFError, zlib.error) as error:
        raise ConfigurationError(f"cannot decompress {path} ({error}); copy it again from its host") from None


def iter_events(path: Path) -> Iterator[Event]:
    """Yield the events of one file. A torn last event is skipped; corruption before the end is an error."""
    data, offset = memoryview(read_file(path)), 0
    while offset + _PREFIX.size <= len(data):
        size, checksum = _PREFIX.unpack_from(data, offset)
        body = data[offset + _PREFIX.size : offset + _PREFIX.size + size]
        end = offset + _PREFIX.size + size
        if size == 0 or zlib.crc32(body) != checksum:
            if any(data[end:]):
                raise ConfigurationError(f"history file {path} is corrupt at byte {offset}; copy it again")
            return
        yield _DECODER.decode(body)
        offset = end
