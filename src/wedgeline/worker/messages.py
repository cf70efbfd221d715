"""Messages between the supervisor and a child, over a socket pair.

The supervisor sends `Setup`, and the child answers `Ready` or `Failed`. After that, the child answers each grant of a
`Job` in order: with `Completed`, followed by the bytes of the result, or with `Failed` or `Skipped`, which end the job.
"""

import math

import msgspec

from wedgeline.config import Credential
from wedgeline.protocol import control
from wedgeline.protocol.groups import FrameGroup
from wedgeline.protocol.placement import Membership


class FunctionProcessor(msgspec.Struct, frozen=True, tag=True):
    target: str  # package.module:function
    version: str | None = None  # Default: the module's `__version__`.
    fingerprint: str | None = None  # Default: `target` and the version.
    traces_signals: bool = True
    dependencies: tuple[str, ...] = ()  # Absolute paths, which may have the placeholder {run}.


class CommandProcessor(msgspec.Struct, frozen=True, tag=True):
    command: str
    output_format: str | None = None
    version: str | None = None
    transform: str | None = None  # package.module:function
    traces_signals: bool = True
    dependencies: tuple[str, ...] = ()  # Absolute paths, which may have the placeholder {run}.


ProcessorSettings = FunctionProcessor | CommandProcessor


class Setup(msgspec.Struct, frozen=True):
    processor: ProcessorSettings
    credential: Credential
    scratch_directory: bytes | None
    prefetch_bytes: int
    hashes_code: bool = False  # Needs `scratch_directory`.


class Job(msgspec.Struct, frozen=True):
    run: control.RunInfo
    grant: control.Grant
    membership: Membership
    registry_id: str = ""  # A draft needs the registry id.
    further_grants: tuple[control.Grant, ...] = ()  # These belong to the same run, and follow `grant`.
    # The child starts none of `further_grants` after this `time.monotonic`. It reads the clock only after it has sent
    # the previous reply, so a supervisor that lacks a reply at this time knows that no later wedge will start.
    start_deadline: float = 0.0
    down_names: frozenset[str] = frozenset()  # The registry has reported these receivers as down.


class Ready(msgspec.Struct, frozen=True, tag=True):
    fingerprint: str


class FileSet(msgspec.Struct, frozen=True, array_like=True):
    patterns: tuple[bytes, ...]  # The patterns have the syntax of `glob`.
    are_alternatives: bool = False  # Whether the patterns are one relative path in several directories.
    labels: tuple[bytes, ...] = ()  # If present, each is the path of a pattern before the expansion of variables.


class CodeDigest(msgspec.Struct, frozen=True, array_like=True):
    digest: bytes  # The digest is empty if the file is absent.
    files: FileSet | None = None  # The files are None for a module that stays in memory, or whose file was temporary.


class Completed(msgspec.Struct, frozen=True, tag=True):
    result_size: int
    counters: dict[str, int]
    is_interruptible: bool = False  # See interruption.py.
    hit_frames: bytes | None = None  # The hit frames are a roaring bitmap.
    is_complete: bool = False  # See completeness.py.
    read_seconds: float = 0.0
    draft_error: str | None = None
    groups: dict[str, FrameGroup] = {}
    is_declared: bool = False
    unclassified_frames: bytes | None = None  # The unclassified frames are a roaring bitmap.
    absorbed_signal_count: int = 0
    # The digests are keyed by name. See code_identity.py. On the socket, None stands for those of the previous result.
    code_digests: dict[str, CodeDigest] | None = None
    observed_digests: dict[str, bytes] = {}  # A difference in these digests only marks the run.
    start_time: float = 0.0  # The child started the attempt at this `time.monotonic`.
    end_time: float = math.inf  # The child had counted its signals by this `time.monotonic`.
    read_statistics: dict[str, float] = {}  # See rpc/read_statistics.py.
    # The result is empty on the socket, where its bytes follow the message. The supervisor fills it in.
    result: bytes = b""


class Failed(msgspec.Struct, frozen=True, tag=True):
    reason: str
    traceback: str = ""
    needs_restart: bool = False  # The child must get no further job.
    loss_reports: list[control.ReportFiles] = []  # The child has no connection to the registry.
    absorbed_signal_count: int = 0


class Skipped(msgspec.Struct, frozen=True, tag=True):
    """The child has not started this wedge, because of `Job.start_deadline` or a SIGTERM."""


Outcome = Completed | Failed | Skipped

setup_decoder = msgspec.msgpack.Decoder(Setup)
job_decoder = msgspec.msgpack.Decoder(Job)
reply_decoder: "msgspec.msgpack.Decoder[Ready | Outcome]" = msgspec.msgpack.Decoder(Ready | Outcome)
