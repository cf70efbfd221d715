"""The options of a worker, and the timeouts that follow from them."""

import os
from dataclasses import dataclass
from pathlib import Path

from wedgeline.client.client import DEFAULT_LEASE_DURATION
from wedgeline.errors import InvalidRequestError
from wedgeline.protocol.limits import MAX_LEASE_DURATION, MIN_LEASE_DURATION, validate_range
from wedgeline.rpc.record_client import PREFETCH_BYTES
from wedgeline.transport.memory import get_physical_memory, read_memory_limit
from wedgeline.worker.messages import CommandProcessor, ProcessorSettings

DEFAULT_ATTEMPT_TIMEOUT = 300.0
DEFAULT_SHUTDOWN_TIMEOUT = 20.0  # Slurm's default interval between SIGTERM and SIGKILL is 30 s.
DEFAULT_IDLE_TIMEOUT = 15.0  # Longer than a lease, so that the wedge of a paused worker is not left behind.
# Seconds from an interruptible result to its commit, in which a signal to the whole job must reach the supervisor.
COMMIT_DELAY = 5.0
RENEWALS_PER_LEASE_DURATION = 4
MAX_DEFAULT_PREFETCH_BYTES = 1 << 30
MAX_SLOT_COUNT = 1024
MAX_PROCESSOR_NAME_LENGTH = 256
MAX_WORKER_NAME_LENGTH = 200
INITIAL_BACKOFF = 0.25
MAX_BACKOFF = 5.0


@dataclass(frozen=True, kw_only=True)
class WorkerSettings:
    name: str
    processor_name: str  # The worker serves the runs that name this processor.
    processor: ProcessorSettings
    scratch_directory: Path
    slot_count: int = 1
    lease_duration: float = DEFAULT_LEASE_DURATION
    attempt_timeout: float = DEFAULT_ATTEMPT_TIMEOUT
    shutdown_timeout: float = DEFAULT_SHUTDOWN_TIMEOUT
    idle_timeout: float | None = None  # With None, the worker never exits for lack of work.
    prefetch_bytes: int | None = None  # The limit applies to each slot. For None, see `compute_prefetch_bytes`.
    archive_directory: Path | None = None  # With None, the worker uses the paths that archivers use.
    prefers_archive: bool = True  # See archive_mount.py.
    hashes_code: bool = True  # See code_identity.py.

    def __post_init__(self) -> None:
        for option, text in (("--name", self.name), ("--processor", self.processor_name)):
            try:
                text.encode()
            except UnicodeEncodeError:
                raise InvalidRequestError(f"{option} is {text!r:.200}, expected UTF-8 text") from None
        validate_range("the length of --name", len(self.name), 1, MAX_WORKER_NAME_LENGTH)
        validate_range("the length of --processor", len(self.processor_name), 1, MAX_PROCESSOR_NAME_LENGTH)
        validate_range("--slots", self.slot_count, 1, MAX_SLOT_COUNT)
        validate_range("--lease-duration", self.lease_duration, MIN_LEASE_DURATION, MAX_LEASE_DURATION)
        validate_range("--attempt-timeout", self.attempt_timeout, 0.01, 10**9)

    @property
    def renewal_interval(self) -> float:
        return self.lease_duration / RENEWALS_PER_LEASE_DURATION

    def compute_prefetch_bytes(self) -> int:
        """Return how much of its wedge a slot fetches at once, while the receivers still have it in memory.

        The slots take at most a quarter of the memory limit. Other workers may share the host, so each slot also takes
        at most half of the memory for one core. An external program's wedge is written to a file at once anyway.
        """
        if self.prefetch_bytes is not None:
            return self.prefetch_bytes
        if isinstance(self.processor, CommandProcessor):
            return PREFETCH_BYTES
        shares = read_memory_limit() // 4 // self.slot_count, get_physical_memory() // 2 // (os.cpu_count() or 1)
        return min(*shares, MAX_DEFAULT_PREFETCH_BYTES)

    def compute_attempt_timeout(self, failure_count: int) -> float:
        """Return 1, 2, 4, 7, 11, ... times `attempt_timeout`.

        It grows without limit, so that any slow wedge finishes. Doubling would leave a wedge that has crashed twenty
        times with no effective timeout.
        """
        return self.attempt_timeout * (1 + failure_count * (failure_count + 1) // 2)
