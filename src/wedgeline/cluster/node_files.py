"""The files that a launch guard keeps in the data directory of its registry node, beside the log in `etcd`.

| Name                          | Content                                                                     |
|-------------------------------|-----------------------------------------------------------------------------|
| `generation-TAG`              | The generation of the latest reset that this node knows of                  |
| `etcd-version`                | The version of the etcd that last served on this node                       |
| `etcd-replaced`               | The previous log, until the member has verified the records of the next one |
| `etcd-kept-TIME`              | A log that may hold writes which the registry lacks. Nothing deletes it     |
| `registry-ID-EPOCH-BATCH.dump`| The records of a log that a reset has ended. Nothing deletes it             |
"""

import contextlib
import shutil
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from wedgeline.cluster.bootstrap import compute_cluster_tag
from wedgeline.cluster.etcd_binary import Version, format_version, parse_version
from wedgeline.cluster.etcd_log import read_log_summary
from wedgeline.cluster.etcd_member import get_etcd_directory
from wedgeline.cluster.files import write_file
from wedgeline.cluster.guard_messages import LogEnded, SavedDump
from wedgeline.config import ClusterConfig, RegistryNodeConfig
from wedgeline.errors import InvalidRequestError
from wedgeline.registry.dump import Dump, decode_dump, describe_corruption, encode_dump, read_history
from wedgeline.registry.schema import HEAD_KEY, Head, decode_stored
from wedgeline.storage.files import sync_directory

KEPT_LOG_PREFIX = "etcd-kept-"


def _get_log_position(directory: Path) -> tuple[int, int]:
    with contextlib.suppress(OSError):
        if log := read_log_summary(directory):
            return log.position
    return 0, 0


class NodeFiles:
    def __init__(self, config: ClusterConfig, node: RegistryNodeConfig) -> None:
        self._directory = node.data_directory
        self._node_name = node.name
        self.log_directory = get_etcd_directory(node)
        self.replaced_directory = self._directory / "etcd-replaced"
        # A generation ends the logs of every other node, so one on the disk of another cluster must not count.
        self._generation_path = self._directory / f"generation-{compute_cluster_tag(config)}"
        self._version_path = self._directory / "etcd-version"

    def read_generation(self) -> int:
        try:
            return int(self._generation_path.read_text())
        except (FileNotFoundError, ValueError):
            return 0

    def write_generation(self, generation: int) -> None:
        """Call only after every log of a lower generation has been set aside."""
        write_file(self._generation_path, f"{generation}\n")

    def read_etcd_version(self) -> Version:
        try:
            return parse_version(self._version_path.read_text(errors="replace"))
        except FileNotFoundError:
            return ()

    def write_etcd_version(self, version: Version) -> None:
        if version != self.read_etcd_version():
            write_file(self._version_path, f"{format_version(version)}\n")

    def list_log_directories(self) -> list[Path]:
        """Return those that exist, the more advanced log first. An interrupted rejoin leaves two."""
        directories = filter(Path.exists, (self.log_directory, self.replaced_directory))
        return sorted(directories, key=_get_log_position, reverse=True)

    def keep_log(self, directory: Path) -> None:
        """Give `directory` a name under which it is never used or deleted."""
        directory.rename(self._directory / f"{KEPT_LOG_PREFIX}{time.time_ns()}")
        sync_directory(self._directory)

    def set_log_aside(self, is_kept: bool) -> None:
        """Rename the log, so that a crash leaves all of it or none. Unless `is_kept`, it is deleted after a rejoin."""
        if not self.log_directory.exists():
            return
        if is_kept:
            self.keep_log(self.log_directory)
            return
        target, deleted_directory = self.replaced_directory, self.log_directory.with_suffix(".deleted")
        if _get_log_position(target) > _get_log_position(self.log_directory):
            target = deleted_directory  # The last attempt to replace the log did not get far.
        shutil.rmtree(target, ignore_errors=True)
        self.log_directory.rename(target)
        sync_directory(self._directory)
        shutil.rmtree(deleted_directory, ignore_errors=True)

    def _get_dump_path(self, head: Head) -> Path:
        return self._directory / f"registry-{head.registry_id}-{head.position.epoch}-{head.position.batch}.dump"

    def iter_undumped_logs(self) -> Iterator[Path]:
        """Yield each kept log, oldest first, unless a dump of its last head exists by then."""
        for directory in sorted(self._directory.glob(f"{KEPT_LOG_PREFIX}*")):
            head = None
            with contextlib.suppress(OSError):
                head = log.newest_head if (log := read_log_summary(directory)) else None
            if head is None or not self._get_dump_path(head).is_file():
                yield directory

    def write_dump(self, dump: Dump) -> None:
        """A corrupt dump replaces no other of the same position."""
        path = self._get_dump_path(decode_stored(dump[HEAD_KEY], Head))
        if not (path.exists() and describe_corruption(dump)):
            write_file(path, encode_dump(dump), 0o600)

    def describe_dumps(self, problems: list[str]) -> LogEnded:
        """Read every dump. Each one that is unusable or corrupt adds a sentence after `problems`."""
        reply = LogEnded([], problems.copy())
        for path in sorted(self._directory.glob("registry-*.dump")):
            try:
                dump = decode_dump(path.read_bytes(), "the file")
                corruption = describe_corruption(dump)
            except (OSError, InvalidRequestError, msgspec.DecodeError) as error:
                dump, corruption = {}, str(error)
            if history := read_history(dump):
                reply.dumps.append(SavedDump(str(path), history, corruption is None))
            if corruption:
                reply.problems.append(f"The dump {path} on {self._node_name} is corrupt: {corruption}.")
        return reply
