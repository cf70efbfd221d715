"""Combines lists of a receiver's known disks, of which one may lack what a recovery has forgotten."""

from pathlib import PurePath

from wedgeline.protocol.control import KnownDisks

UNKNOWN_DISK_ID = "unknown"  # Stands for the disks of a receiver of which a restore has found no record.


def is_below(mount_point: str, ancestor: str) -> bool:
    return bool(ancestor) and PurePath(ancestor) in PurePath(mount_point).parents


def find_copied_disk_ids(known_disks: dict[str, str], disks: dict[str, str]) -> set[str]:
    """Return the ids in `disks` on a file system above their known mount point. Both map disk ids to mount points."""
    return {disk_id for disk_id, path in disks.items() if is_below(known_disks.get(disk_id, ""), path)}


def merge_known_disks(newer: KnownDisks, older: KnownDisks) -> KnownDisks:
    """A disk counts as abandoned only if neither list has it in use, and keeps the deeper of nested mount points."""
    mount_points = older.mount_points | newer.mount_points
    for disk_id in find_copied_disk_ids(older.mount_points, newer.mount_points):
        mount_points[disk_id] = older.mount_points[disk_id]
    used_ids = {key for disks in (newer, older) for key in disks.mount_points if key not in disks.abandoned_disk_ids}
    return KnownDisks(older.recovery_epoch, mount_points, sorted(mount_points.keys() - used_ids))
