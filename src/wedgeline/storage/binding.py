"""Which registry the data directories of a receiver belong to, and what they remember of it.

Rules:
- The directories take writes only if their metadata has the id of this cluster, which is a digest of its secret. Any
  others may be another cluster's, so no byte of them changes until the registry has confirmed them.
- They follow a registry with another id only if it is of the same cluster and has a higher generation. Only
  `registry reset` raises the generation, so they never return to an earlier registry, whichever resets they missed.
- A change of the registry id first stores the new id, together with the old one as the owner of the segments at the top
  level. The next start moves those segments to their subdirectory, and only then clears that owner. So after a crash at
  any point, each segment has exactly one registry id.
- A directory that was absent during a reset follows the others at the start.

The receiver restarts after each change of its binding. No connection, cache, pending write or task of the earlier
registry then exists under the new id.
"""

import hmac
import itertools
import os
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial

from msgspec.structs import replace

from wedgeline.config import Credential
from wedgeline.errors import ConfigurationError, RegistryMismatchError, StorageError
from wedgeline.protocol.control import KnownDisks, KnownReceivers, RegistryIdentity
from wedgeline.protocol.known_disks import UNKNOWN_DISK_ID, select_needed_disks
from wedgeline.protocol.messages import Position
from wedgeline.storage import files
from wedgeline.storage.catalog import Catalog
from wedgeline.storage.directory import DataDirectory, Metadata, describe_problems
from wedgeline.storage.segment import DROPPED_SUFFIX, QUARANTINED_SUFFIX, SEGMENT_SUFFIX, parse_segment_name
from wedgeline.storage.writer import handle_write_error

SUBDIRECTORY_PREFIX = "registry-"  # The id of an earlier registry follows this prefix.


def compute_cluster_id(admin_credential: Credential) -> str:
    return hmac.digest(admin_credential.key, b"cluster id", "sha256")[:16].hex()


class RegistryBinding:
    """Thread-safe. The constructor loads the metadata of `directories`, and completes an interrupted change."""

    def __init__(self, directories: Sequence[DataDirectory], catalog: Catalog, cluster_id: str | None) -> None:
        self._catalog = catalog
        self._cluster_id = cluster_id
        self._directories = directories
        for directory in self._list_healthy_directories():
            with _handle_startup_errors(directory):
                directory.load_metadata(any(map(parse_segment_name, os.listdir(directory.path))))
        bound_metadata = [directory.metadata for directory in directories if directory.metadata.registry_id]
        bound_metadata.sort(key=lambda metadata: (metadata.generation, metadata.seen_position), reverse=True)
        newest = bound_metadata[0] if bound_metadata else Metadata("", cluster_id=cluster_id)
        _validate_directories(directories, newest)
        self.registry_id = newest.registry_id
        self.generation = newest.generation
        self.earlier_registry_ids = newest.earlier_registry_ids
        self.seen_position = newest.seen_position
        self.known_disks = _select_known_disks(bound_metadata)
        stored_lists = (metadata.known_receivers for metadata in bound_metadata)
        self.known_receivers = max(stored_lists, key=lambda each: each.sort_key, default=KnownReceivers())
        self.retired_names = sorted({name for metadata in bound_metadata for name in metadata.retired_names})
        self._stored_cluster_ids = {metadata.cluster_id for metadata in bound_metadata or [newest]}
        self._unconfirmed_directories = [] if self.is_confirmed else self._list_healthy_directories()
        for directory in self._unconfirmed_directories:
            directory.problem = (
                f"data directory {directory.path} takes no writes until the registry has confirmed that it belongs to "
                "this cluster"
            )
        for directory in self._list_healthy_directories():
            with _handle_startup_errors(directory):
                self._update_directory(directory)

    @property
    def is_confirmed(self) -> bool:
        """Whether the directories are known to be of this cluster, or have never belonged to any."""
        return self._cluster_id in self._stored_cluster_ids

    @property
    def is_of_other_cluster(self) -> bool:
        """Whether the directories have the id of a cluster with another secret, as opposed to none."""
        return not self.is_confirmed and self._stored_cluster_ids != {None}

    def get_owner(self, directory: DataDirectory) -> str | None:
        """Return the id of the registry that owns the segments at the top level of `directory`, if that is known.

        Without readable metadata it is known only if the cluster has had a single registry.
        """
        metadata = directory.metadata
        return metadata.unmoved_registry_id or metadata.registry_id or (None if self.generation else self.registry_id)

    def find_absent_disks(self) -> dict[str, str]:
        """Return the mount points, by disk id, of the known disks that are absent and may hold a needed record."""
        present_ids = {directory.metadata.disk_id for directory in self._directories}
        return {key: path for key, path in select_needed_disks(self.known_disks).items() if key not in present_ids}

    def describe_known_receivers(self) -> KnownReceivers:
        """Return the value of `SyncReceiver.known_receivers`."""
        known = self.known_receivers
        return replace(known, receivers=[]) if known.registry_id == self.registry_id else known

    def validate_registry(self, identity: RegistryIdentity) -> None:
        """Raise `RegistryMismatchError` unless the directories belong to `identity`, or may follow it."""
        if self.registry_id in (None, identity.registry_id):
            return
        prefix = (
            f"the data directories belong to registry {self.registry_id}, but the cluster file leads to registry "
            f"{identity.registry_id}"
        )
        if not self.is_confirmed and self.registry_id not in identity.earlier_registry_ids:
            remedy = "mount this receiver's own disks, and check the cluster file"
            if self.is_of_other_cluster:
                remedy += ", or, if the secret has changed since the receiver last served, use the earlier one"
            elif identity.generation:
                remedy += ", or, if they are its own, run `wedgeline registry reset` while it is running"
            raise RegistryMismatchError(f"{prefix}, which is of another cluster; {remedy}")
        if identity.generation <= self.generation:
            raise RegistryMismatchError(
                f"{prefix}, which no later `wedgeline registry reset` has started; put back the newest data "
                "directories of the registry, or run `wedgeline registry reset`"
            )

    def bind_registry(self, identity: RegistryIdentity) -> None:
        """Give the directories their first registry id. Raises StorageError unless each healthy one has stored it."""
        assert self.registry_id is None
        update = partial(self._bind_metadata, identity=identity)
        errors = self._save_in_directories(self._list_responsive_directories(), update)
        if any(directory.metadata.registry_id is None for directory in self._list_healthy_directories()):
            raise errors[0] if errors else StorageError(describe_problems(self._directories))
        if identity.generation:  # Each record is in a directory without metadata, and may be of an earlier registry.
            for collection_id in self._catalog.get_collection_ids():
                self._catalog.remove_collection(collection_id)
        self.generation, self.earlier_registry_ids = identity.generation, identity.earlier_registry_ids
        self.registry_id = identity.registry_id

    def follow_registry(self, identity: RegistryIdentity) -> bool:
        """Store that the directories belong to `identity` from the next start on, after `validate_registry`.

        One directory is enough, because the others follow it at the start. Returns whether a restart is due. If no
        directory has stored it, this raises StorageError, unless all have failed and the id stays the same.
        """
        while self._unconfirmed_directories:
            self._unconfirmed_directories.pop().problem = None
        directories = self._list_responsive_directories()
        errors = self._save_in_directories(directories, partial(self._bind_metadata, identity=identity))
        if len(errors) < len(directories):
            return True
        if identity.registry_id != self.registry_id or self._list_healthy_directories():
            problem = errors[0] if errors else describe_problems(self._directories)
            raise StorageError(f"no data directory can store the id of registry {identity.registry_id}: {problem}")
        self._stored_cluster_ids.add(self._cluster_id)
        return False

    def save_position(self, position: Position) -> None:
        """Store `position`, `known_disks`, `known_receivers` and `retired_names` in each responsive directory.

        Raises StorageError if none has them, because the caller must then execute no deletion of that position. A
        failed directory needs none of them, because its files do not change.
        """
        directories = self._list_responsive_directories()
        errors = self._save_in_directories(directories, partial(self._advance_metadata, position=position))
        if len(errors) == len(directories) and self._list_healthy_directories():
            raise errors[0] if errors else StorageError("no data directory responds")
        self.seen_position = max(self.seen_position, position)

    def sync_position(self, position: Position) -> None:
        """Like `save_position`, but without a write if `position` or a later one is durable already."""
        if position > self.seen_position:
            self.save_position(position)

    def _list_healthy_directories(self) -> list[DataDirectory]:
        return [directory for directory in self._directories if directory.problem is None]

    def _list_responsive_directories(self) -> list[DataDirectory]:
        return [directory for directory in self._directories if directory.accepts_writes]

    def _update_directory(self, directory: DataDirectory) -> None:
        """Bring one directory to the registry of the others, and move the segments of its earlier one."""
        metadata = directory.metadata
        if self.registry_id and (metadata.registry_id, metadata.cluster_id) != (self.registry_id, self._cluster_id):
            identity = RegistryIdentity(self.registry_id, self.generation, self.earlier_registry_ids)
            metadata = replace(self._bind_metadata(metadata, identity), seen_position=self.seen_position)
        if metadata != directory.metadata or not directory.has_intact_metadata:
            directory.save_metadata(metadata)
        directory.check_direct_io()
        if metadata.unmoved_registry_id:
            _move_segments(directory, metadata.unmoved_registry_id)
            directory.save_metadata(replace(metadata, unmoved_registry_id=None))

    def _bind_metadata(self, metadata: Metadata, identity: RegistryIdentity) -> Metadata:
        if metadata.registry_id == identity.registry_id:
            return replace(metadata, cluster_id=self._cluster_id)
        earlier_ids = [*self.earlier_registry_ids, *identity.earlier_registry_ids, self.registry_id]
        return Metadata(
            metadata.disk_id,
            identity.registry_id,
            Position(),
            self.known_disks,
            self._cluster_id,
            identity.generation,
            [key for key in dict.fromkeys(earlier_ids) if key and key != identity.registry_id],
            metadata.unmoved_registry_id or metadata.registry_id,
            self.retired_names,
            self.known_receivers,
        )

    def _advance_metadata(self, metadata: Metadata, position: Position) -> Metadata:
        if metadata.registry_id != self.registry_id:  # The position would halt the new registry.
            raise StorageError(f"registry {self.registry_id} has been replaced by a reset")
        return replace(
            metadata,
            seen_position=max(metadata.seen_position, position),
            known_disks=self.known_disks,
            retired_names=self.retired_names,
            known_receivers=self.known_receivers,
        )

    def _save_in_directories(
        self, directories: list[DataDirectory], update: Callable[[Metadata], Metadata]
    ) -> list[StorageError]:
        """Return one error for each of `directories` that has not stored its updated metadata."""
        errors = []
        for directory in directories:
            outcome = directory.metadata_executor.run_task(partial(self._save_metadata, directory, update))
            if not isinstance(outcome, Metadata):
                errors.append(outcome or StorageError(directory.describe_problem()))
        return errors

    def _save_metadata(
        self, directory: DataDirectory, update: Callable[[Metadata], Metadata]
    ) -> Metadata | StorageError:
        """Runs on the directory's metadata thread, so no other change comes between the read and the write."""
        try:
            directory.save_metadata(update(directory.metadata))
        except StorageError as error:
            return error
        except OSError as error:
            return handle_write_error(self._catalog, directory, error)
        return directory.metadata


def _move_segments(directory: DataDirectory, registry_id: str) -> None:
    """Durably move the segments at the top level, with their lists, to the subdirectory of `registry_id`.

    A repeat completes an interrupted move.
    """
    suffixes = (SEGMENT_SUFFIX, DROPPED_SUFFIX, QUARANTINED_SUFFIX)
    subdirectory = directory.path / (SUBDIRECTORY_PREFIX + registry_id)
    if names := [name for name in os.listdir(directory.path) if name.endswith(suffixes)]:
        directory.truncate_filler_file()  # On a full disk, its blocks hold the new subdirectory.
        subdirectory.mkdir(exist_ok=True)
        files.sync_directory(directory.path)
        for name in names:
            (directory.path / name).rename(subdirectory / name)
    if subdirectory.exists():
        files.sync_directory(subdirectory)
        files.sync_directory(directory.path)


@contextmanager
def _handle_startup_errors(directory: DataDirectory) -> Iterator[None]:
    try:
        yield
    except (ConfigurationError, PermissionError) as error:
        raise ConfigurationError(f"data directory {directory.path}: {error}") from None
    except OSError as error:
        directory.stop_writes(error)


def _validate_directories(directories: Sequence[DataDirectory], newest: Metadata) -> None:
    """Require each directory to belong to the registry of `newest`, or to an earlier one of the same cluster."""
    for first, second in itertools.combinations(directories, 2):
        if first.metadata.disk_id == second.metadata.disk_id:
            raise ConfigurationError(
                f"data directories {first.path} and {second.path} have the same disk id: one is a copy, so list only "
                "one of them"
            )
    for directory in directories:
        metadata = directory.metadata
        is_same_cluster = metadata.cluster_id is not None and metadata.cluster_id == newest.cluster_id
        is_earlier = metadata.generation < newest.generation and (
            is_same_cluster or metadata.registry_id in newest.earlier_registry_ids
        )
        if metadata.registry_id not in (None, newest.registry_id) and not is_earlier:
            newest_path = next(other.path for other in directories if other.metadata is newest)
            raise ConfigurationError(
                f"data directories {newest_path} and {directory.path} belong to different registries: list those of "
                "one cluster only"
            )


def _select_known_disks(newest_first: list[Metadata]) -> KnownDisks:
    """Return the newest list that names a disk. A directory that was empty at a reset has received none."""
    lists = (metadata.known_disks for metadata in newest_first)
    return next((disks for disks in lists if disks.mount_points.keys() - {UNKNOWN_DISK_ID}), KnownDisks())
