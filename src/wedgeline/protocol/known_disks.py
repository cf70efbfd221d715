"""Compares the mount points of a receiver's disks with those at which the registry knows them."""

from pathlib import PurePath

from wedgeline.protocol.control import KnownDisks

# This id is among the known disks from a reset until the receiver has shown every disk that it had before, or the
# operator has accepted its present ones. Until then, an absent disk may hold records of the earlier registry.
UNKNOWN_DISK_ID = "unknown"


def is_below(mount_point: str, ancestor: str) -> bool:
    return bool(ancestor) and PurePath(ancestor) in PurePath(mount_point).parents


def find_copied_disk_ids(known_disks: dict[str, str], disks: dict[str, str]) -> set[str]:
    """Return the ids in `disks` on a file system above their known mount point. Both map disk ids to mount points."""
    return {disk_id for disk_id, path in disks.items() if is_below(known_disks.get(disk_id, ""), path)}


def select_needed_disks(disks: KnownDisks) -> dict[str, str]:
    """Return the mount points, by disk id, of those of `disks` that may hold the last copy of a record.

    An abandoned disk holds none, except after a reset, when the registry has not yet seen what it holds.
    """
    unneeded_ids = [UNKNOWN_DISK_ID] if UNKNOWN_DISK_ID in disks.mount_points else disks.abandoned_disk_ids
    return {disk_id: path for disk_id, path in disks.mount_points.items() if disk_id not in unneeded_ids}


def find_absent_disks(known: KnownDisks, disks: dict[str, str]) -> dict[str, str]:
    """Return the needed disks of `known` that the present `disks` lack, or have only as a possible copy."""
    present_ids = disks.keys() - find_copied_disk_ids(known.mount_points, disks)
    return {disk_id: path for disk_id, path in select_needed_disks(known).items() if disk_id not in present_ids}
