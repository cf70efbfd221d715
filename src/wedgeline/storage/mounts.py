"""Which file system has a path, and whether this host is configured to mount another one there."""

import os
import re
from collections.abc import Iterator
from pathlib import Path

MOUNTS_PATH = Path("/proc/self/mounts")
CONFIGURATION_DIRECTORY = Path("/etc")
RUNTIME_DIRECTORY = Path("/run")
SHARED_FILE_SYSTEM_TYPES = (b"beegfs", b"ceph", b"cifs", b"fuse", b"gpfs", b"lustre", b"nfs", b"panfs", b"smb", b"weka")


def find_mount_point(path: Path) -> Path:
    real_path, mounted = Path(os.path.realpath(path)), _read_mount_table(MOUNTS_PATH)
    return next((ancestor for ancestor in (real_path, *real_path.parents) if ancestor in mounted), Path("/"))


def describe_missing_mount(path: Path) -> str | None:
    """Access a file in `path` first, because that triggers an automount."""
    real_path, mount_point = Path(os.path.realpath(path)), find_mount_point(path)
    if _read_mount_table(MOUNTS_PATH).get(mount_point) == b"autofs":
        return f"{path} is on the automount {mount_point}, which is not mounted: mount it"
    for configured_path, source in _iter_configured_mounts():
        if real_path.is_relative_to(configured_path) and mount_point in configured_path.parents:
            return f"{path} is on {configured_path}, which is in {source} but is not mounted: mount it"
    return None


def find_local_parent_mount(path: Path) -> Path | None:
    """Return the mount point of the local file system that has `path` as a plain directory, or would get it as one.

    Nothing tells whether `path` or one of its ancestors there is a mount point that no configuration names, and that is
    not mounted yet. Return None if `path` is itself a mount point, or is on a shared file system.
    """
    mount_point = find_mount_point(path)
    is_shared = _read_mount_table(MOUNTS_PATH).get(mount_point, b"").startswith(SHARED_FILE_SYSTEM_TYPES)
    return None if is_shared or mount_point == Path(os.path.realpath(path)) else mount_point


def _iter_configured_mounts() -> Iterator[tuple[Path, Path]]:
    """Yield each mount point of fstab, systemd and autofs, with the file that names it."""
    fstab_path = CONFIGURATION_DIRECTORY / "fstab"
    yield from ((mount_point, fstab_path) for mount_point in sorted(_read_mount_table(fstab_path)))
    # A distribution's unit, such as tmp.mount, counts only if it is enabled, which links it into these directories.
    for directory in (CONFIGURATION_DIRECTORY, RUNTIME_DIRECTORY):
        for unit_path in sorted(directory.glob("systemd/system/**/*.*mount")):
            if not (directory / "systemd/system" / unit_path.name).is_char_device():  # A masked unit is /dev/null.
                yield from _find_paths(rb"^[ \t]*Where[ \t]*=[ \t]*(/.*?)[ \t]*$", unit_path)
    master_paths = [CONFIGURATION_DIRECTORY / "auto.master", *CONFIGURATION_DIRECTORY.glob("auto.master.d/*.autofs")]
    for master_path in master_paths:
        direct_maps = _find_paths(rb"^[ \t]*/-[ \t]+(?:file:)?(\S+)", master_path)
        for map_path in (master_path, *(CONFIGURATION_DIRECTORY / name for name, _ in direct_maps)):
            yield from _find_paths(rb"^[ \t]*(/\S+)", map_path)


def _find_paths(pattern: bytes, source: Path) -> list[tuple[Path, Path]]:
    return [(Path(os.fsdecode(match)), source) for match in _find_matches(pattern, source)]


def _read_mount_table(table_path: Path) -> dict[Path, bytes]:
    """Return the type of the last file system at each mount point of a file in the format of fstab(5)."""
    types = {}
    for fields in _find_matches(rb"^[ \t]*[^#\s]\S*[ \t]+(/\S*[ \t]+\S+)", table_path):
        escaped_path, file_system_type = fields.split()
        path = re.sub(rb"\\([0-3][0-7]{2})", lambda match: bytes([int(match[1], 8)]), escaped_path)
        types[Path(os.fsdecode(path))] = file_system_type
    return types


def _find_matches(pattern: bytes, path: Path) -> list[bytes]:
    """`pattern` has one group, and `path` need not exist."""
    try:
        return re.findall(pattern, path.read_bytes(), re.MULTILINE)
    except OSError:
        return []
