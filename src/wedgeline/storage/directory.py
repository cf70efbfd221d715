"""One data directory: its lock, identity and space accounting."""

import errno
import fcntl
import logging
import os
import secrets
import shutil
import threading
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec

from wedgeline.errors import ConfigurationError
from wedgeline.protocol.control import KnownDisks, KnownReceivers
from wedgeline.protocol.messages import Position
from wedgeline.storage import files, layout
from wedgeline.storage.mounts import describe_missing_mount, find_mount_point
from wedgeline.storage.watchdog import DISK_TIMEOUT, DiskExecutor, Watchdog
from wedgeline.units import format_size

logger = logging.getLogger(__name__)

METADATA_NAME = "metadata"
FILLER_FILE_NAME = "ballast"  # This name is part of the disk format.
FILLER_FILE_SIZE = 4 << 20  # This size holds the list of dropped records of any one segment, twice over.
_STATVFS_CACHE_SECONDS = 0.1
_PREALLOCATION_HEADROOM = 8  # Preallocate at most this fraction (1/n) of the free space.


class HiddenDirectoryError(OSError):
    """A file system was mounted over an open data directory."""


class Metadata(msgspec.Struct, frozen=True):
    """The content of the file `METADATA_NAME`. binding.py has the rules by which it changes."""

    disk_id: str
    registry_id: str | None = None
    seen_position: Position = Position()  # This is the position of the latest directive that was stored.
    known_disks: KnownDisks = KnownDisks()  # The known disks come from a `ReceiverDirective`.
    cluster_id: str | None = None  # A digest of the cluster's secret. Versions before 0.4.0 stored none.
    generation: int = 0  # This is the generation of the directory's registry, as `RegistryIdentity` states it.
    earlier_registry_ids: list[str] = []  # These are all earlier registries of the cluster that the receiver knows of.
    # The earlier registry that owns the segments at the top level, until they have been moved to its subdirectory.
    unmoved_registry_id: str | None = None
    retired_names: list[str] = []  # The names under which its receiver was retired, which stay retired after a reset.
    # The list comes from a `ReceiverDirective`. After a reset, it is the earlier registry's until the first directive.
    known_receivers: KnownReceivers = KnownReceivers()


class DataDirectory:
    """The constructor takes the lock, and never creates the directory.

    `problem` says why the directory takes no writes. A failure sets it for good. Reads go on.
    A directory that `is_hung` gets no further writes either, but only until its disk responds.
    """

    def __init__(self, path: Path, result_reserve: int, capacity: int | None) -> None:
        self.path = path
        self.metadata = Metadata(secrets.token_hex(8))
        self.has_intact_metadata = False  # Whether both copies in the file hold `metadata`.
        self.used_bytes = 0
        self.pending_bytes = 0  # This counts the bytes of appends that were admitted and have not completed.
        self.read_watchdog = Watchdog()
        self.write_watchdog = Watchdog()
        self.metadata_executor = DiskExecutor(self.write_watchdog)
        # This executor recovers and deletes segments, and writes lists.
        self.segment_executor = DiskExecutor(self.write_watchdog)
        self._result_reserve = result_reserve
        self._capacity = capacity
        self._space_lock = threading.Lock()
        self._file_system_free_bytes = 0
        self._statvfs_expiry = 0.0
        self._filler_lock = threading.Lock()
        self._has_filler_file = False
        self._descriptor = -1
        self.problem = describe_missing_disk(path)
        self.is_missing = self.problem is not None
        if self.is_missing:
            return
        try:
            self._descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
        except OSError as error:
            raise ConfigurationError(f"cannot open data directory {path}: {error.strerror}") from None
        try:
            fcntl.flock(self._descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError as error:
            self.close()
            raise ConfigurationError(
                f"cannot lock data directory {path} ({error.strerror}): stop the receiver that is using it, "
                "and list each directory once"
            ) from None
        self._opened_mount_point = find_mount_point(path)
        self.mount_point = os.fsencode(self._opened_mount_point).decode(errors="replace")
        self.device = os.fstat(self._descriptor).st_dev
        self.total_bytes = capacity or shutil.disk_usage(path).total

    @property
    def is_hung(self) -> bool:
        return self.write_watchdog.is_expired or self.read_watchdog.is_expired

    @property
    def accepts_writes(self) -> bool:
        return self.problem is None and not self.is_hung

    def describe_problem(self) -> str | None:
        if not self.is_hung:
            return self.problem
        return (
            f"the disk of data directory {self.path} has not responded for over {DISK_TIMEOUT:g} s: "
            "check the disk, and whether its file system is frozen"
        )

    def close(self) -> None:
        if not self.is_missing:
            os.close(self._descriptor)

    def stop_writes(self, error: OSError) -> None:
        if self.problem is None:
            remedy = "repair or replace the disk, then restart the receiver"
            if isinstance(error, HiddenDirectoryError):
                remedy = "a restart would lose access to them, so unmount it, stop the receiver, and move them there"
            self.problem = f"data directory {self.path} serves reads but takes no writes ({error}): {remedy}"
            logger.error("data directory failed", extra={"problem": self.problem})

    def check_attached(self) -> None:
        """Call before creating a file. After a mount or a lazy unmount, `path` may be a directory on another disk."""
        with suppress(FileNotFoundError):
            if os.path.samestat(os.stat(self.path), os.fstat(self._descriptor)):
                return
        if self._opened_mount_point in (mount_point := find_mount_point(self.path)).parents:
            raise HiddenDirectoryError(f"the mount {mount_point} hides its files on {self.mount_point}")
        raise OSError(errno.ESTALE, "the directory was unmounted or replaced")

    def get_read_path(self, name: str) -> str:
        """Return a path to the file `name` of the opened directory, which stays valid if a mount hides `path`."""
        return f"/proc/self/fd/{self._descriptor}/{name}"

    def allocate_filler_file(self) -> None:
        """The filler file reserves blocks, so that a full disk can still record a drop that frees more."""
        with self._filler_lock:
            if not self._has_filler_file:
                with files.open_descriptor(self.path / FILLER_FILE_NAME, os.O_WRONLY | os.O_CREAT) as descriptor:
                    self._has_filler_file = files.preallocate(descriptor, 0, FILLER_FILE_SIZE)

    def truncate_filler_file(self) -> None:
        flags = os.O_WRONLY | os.O_CREAT | os.O_TRUNC
        with self._filler_lock, files.open_descriptor(self.path / FILLER_FILE_NAME, flags) as descriptor:
            self._has_filler_file = False
            files.sync_file(descriptor)  # Freed blocks become available when the journal commits.

    def check_direct_io(self) -> None:
        """Raise ConfigurationError if the file system refuses O_DIRECT. The metadata file must exist."""
        try:
            os.close(os.open(self.path / METADATA_NAME, os.O_RDONLY | os.O_DIRECT))
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
            raise ConfigurationError("the file system does not support O_DIRECT: use ext4 or XFS") from None

    def load_metadata(self, has_segments: bool) -> None:
        """Read `metadata`, and change no file. An empty directory keeps its new disk id."""
        path = self.path / METADATA_NAME
        if not has_segments and not path.exists():
            return
        data = files.read_file(path)
        size = layout.align_up(len(data) // 2)
        bodies = [layout.decode_block(layout.METADATA_MAGIC, data[at : at + size], 0, at) for at in (0, size)]
        body = next(filter(None, bodies), None)
        if body is None:
            raise OSError(errno.EIO, f"both copies in the file {METADATA_NAME!r} are corrupt")
        self.metadata = msgspec.json.decode(body, type=Metadata)
        self.has_intact_metadata = None not in bodies

    def save_metadata(self, metadata: Metadata) -> None:
        """Durably replace `metadata`. On a full disk, the filler file gives its space."""
        self.check_attached()
        try:
            self._write_metadata(metadata)
        except OSError as error:
            if error.errno not in files.NO_SPACE_ERRNOS or isinstance(error, files.SyncError):
                raise
            self.truncate_filler_file()
            self._write_metadata(metadata)
            self.allocate_filler_file()

    def _write_metadata(self, metadata: Metadata) -> None:
        text = msgspec.json.encode(metadata)
        size = layout.align_up(layout.BLOCK_PREFIX_SIZE + len(text))
        body = text.ljust(size - layout.BLOCK_PREFIX_SIZE)
        # Two copies, so that one bad block does not cost the directory.
        blocks = [memoryview(layout.encode_block(layout.METADATA_MAGIC, body, 0, at)) for at in (0, size)]
        temporary_path = self.path / f"{METADATA_NAME}.new"
        with files.open_descriptor(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC) as descriptor:
            files.write_all(descriptor, blocks, 0)
            files.sync_file(descriptor)
        temporary_path.replace(self.path / METADATA_NAME)
        files.sync_directory(self.path)
        self.metadata, self.has_intact_metadata = metadata, True

    def get_file_system_free_bytes(self, may_use_reserve: bool = False) -> int:
        now = time.monotonic()
        if now >= self._statvfs_expiry:
            with suppress(OSError):  # The estimate stands, and the next write reports the failure.
                status = os.fstatvfs(self._descriptor)
                self._file_system_free_bytes = status.f_bavail * status.f_frsize
            self._statvfs_expiry = now + _STATVFS_CACHE_SECONDS
        return self._subtract_commitments(self._file_system_free_bytes, may_use_reserve)

    def get_free_bytes(self, may_use_reserve: bool = False) -> int:
        free_bytes = self.get_file_system_free_bytes(may_use_reserve)
        if self._capacity is None:
            return free_bytes
        return min(free_bytes, self._subtract_commitments(self._capacity - self.used_bytes, may_use_reserve))

    def _subtract_commitments(self, byte_count: int, may_use_reserve: bool) -> int:
        return max(0, byte_count - self.pending_bytes - (0 if may_use_reserve else self._result_reserve))

    def can_preallocate(self, size: int) -> bool:
        """`capacity` counts only what is written, so the preallocation of open segments could exceed it."""
        return self._capacity is None and size * _PREALLOCATION_HEADROOM <= self.get_file_system_free_bytes()

    def reserve_space(self, size: int, may_use_reserve: bool) -> bool:
        with self._space_lock:
            if size > self.get_free_bytes(may_use_reserve):
                return False
            self.pending_bytes += size
            return True

    def release_space(self, size: int) -> None:
        with self._space_lock:
            self.pending_bytes -= size

    def add_used_bytes(self, byte_count: int) -> None:
        with self._space_lock:
            self.used_bytes += byte_count
            self._file_system_free_bytes -= byte_count


def describe_problems(directories: Iterable[DataDirectory]) -> str | None:
    return "; ".join(filter(None, map(DataDirectory.describe_problem, directories))) or None


def describe_full_disk(size: int, may_use_reserve: bool) -> str:
    return (
        f"the disk is full: no data directory has {format_size(size)} free"
        f"{'' if may_use_reserve else ' outside result_reserve'}; delete a run or add space"
    )


def describe_missing_disk(path: Path) -> str | None:
    """Return why the disk of the data directory `path` seems to be absent. Writing would then fill another disk."""
    if not os.path.exists(path / METADATA_NAME) and (problem := describe_missing_mount(path)):
        return f"data directory {problem}"
    try:
        os.stat(path)
    except FileNotFoundError:
        return f"data directory {path} does not exist: mount its disk, or create the directory if the disk is new"
    except OSError as error:
        return f"cannot open data directory {path}: {error.strerror}"
    return None
