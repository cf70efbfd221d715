"""Compares the mount points of a receiver's disks with those at which the registry knows them."""

from pathlib import PurePath


def is_below(mount_point: str, ancestor: str) -> bool:
    return bool(ancestor) and PurePath(ancestor) in PurePath(mount_point).parents


def find_copied_disk_ids(known_disks: dict[str, str], disks: dict[str, str]) -> set[str]:
    """Return the ids in `disks` on a file system above their known mount point. Both map disk ids to mount points."""
    return {disk_id for disk_id, path in disks.items() if is_below(known_disks.get(disk_id, ""), path)}
