"""Which machine a receiver runs on, and whether its disks are the ones that the registry knows.

Rules:
- Receivers under one kernel share a failure domain, whatever their addresses, unless each names its own.
- A new disk in place of a known one may be an empty mount point, and the later mount would hide what was written to
  it. The receiver takes no writes until there is a positive sign of a replacement: the operator's word, or both that
  the new disk is mounted where the old one was, and that every other failure domain is up on its known disks.
- The second condition covers mounts that the receiver cannot see, such as a container's volume. A failure of the
  mounts of several hosts then never passes for several replacements.
- A known disk id on a file system above its known mount point counts as a new disk: the files may have been copied to
  a drive that is not mounted yet. Once that copy is accepted, the id counts as a new disk at the old mount point.
- A registry that a reset has started inherits the known disks from the list that each receiver has stored. Unless the
  present disks are exactly those, only the operator's word admits a new one: it may be the empty mount point of a disk
  with records of the earlier registry.
"""

import itertools
from collections.abc import Collection

from wedgeline.protocol import control
from wedgeline.protocol.known_disks import UNKNOWN_DISK_ID, find_copied_disk_ids, is_below, select_needed_disks
from wedgeline.protocol.placement import ReceiverState
from wedgeline.registry.model.inventory import Receiver

PLACEHOLDER_ID_PREFIX = "replaced:"


def choose_failure_domain(request: control.SyncReceiver, receivers: Collection[Receiver]) -> str:
    """A receiver joins the domain of those that are registered already, so that theirs does not change."""
    if request.boot_id and not request.has_configured_domain:
        for other in receivers:
            if other.boot_id == request.boot_id and other.info.name != request.receiver.name and not other.is_retired:
                return other.info.failure_domain
    return request.receiver.failure_domain


def needs_disk_review(receiver: Receiver, disks: dict[str, str]) -> bool:
    """A disk that is mounted over its copy changes no disk id, but ends a refusal and its own abandonment."""
    is_known = disks.items() <= receiver.known_disks.items()
    return not is_known or receiver.disk_refusal is not None or not receiver.abandoned_disk_ids.isdisjoint(disks)


def inherit_disks(receiver: Receiver, stored: control.KnownDisks, disks: dict[str, str]) -> None:
    """After a reset, take the known disks from the receiver's `stored` list, until its present `disks` match them.

    Call this at the receiver's first message, and while it `has_unexamined_disk`.
    An inherited disk holds no record of this registry, so it is abandoned for as long as it is absent.
    """
    needed_ids = select_needed_disks(stored).keys() | receiver.known_disks.keys() - {UNKNOWN_DISK_ID}
    known_disks = stored.mount_points | receiver.known_disks | {UNKNOWN_DISK_ID: ""}
    present_ids = disks.keys() - find_copied_disk_ids(known_disks, disks)
    if needed_ids and needed_ids <= present_ids and disks.keys() <= known_disks.keys():
        del known_disks[UNKNOWN_DISK_ID]
    receiver.abandoned_disk_ids |= known_disks.keys() - receiver.known_disks.keys()
    receiver.known_disks = known_disks


def review_disks(receiver: Receiver, disks: dict[str, str], receivers: Collection[Receiver]) -> None:
    """Add `disks`, the mount points by disk id, to the known disks of `receiver`, or set its `disk_refusal`."""
    receiver.copied_disk_ids = find_copied_disk_ids(receiver.known_disks, disks) | {
        disk_id
        for disk_id, path in disks.items()
        if PLACEHOLDER_ID_PREFIX + path in receiver.known_disks
        and is_below(path, receiver.known_disks.get(disk_id, ""))
    }
    unchanged_ids = receiver.known_disks.keys() & receiver.present_disk_ids
    new_disks = {disk_id: path for disk_id, path in disks.items() if disk_id not in unchanged_ids}
    new_mount_points = set(new_disks.values())
    absent_mount_points = {path for disk_id, path in receiver.known_disks.items() if disk_id not in unchanged_ids}
    receiver.disk_refusal = None
    if not new_mount_points or not absent_mount_points:
        receiver.known_disks = receiver.known_disks | disks
    elif receiver.has_unexamined_disk:
        name, receiver.refused_disks = receiver.info.name, new_disks
        receiver.disk_refusal = (
            f"{name} has a new data directory after a reset of the registry, which may be the empty mount point of a "
            f"disk with earlier records: mount that disk and restart {name}, or, if the disk is new, run "
            f"`wedgeline receiver accept-disks {name}`"
        )
    elif reason := _describe_doubt(receiver, new_mount_points, absent_mount_points, receivers):
        name, receiver.refused_disks = receiver.info.name, new_disks
        receiver.disk_refusal = (
            f"{name} has a new disk in place of a known one, {reason}: make the old files visible again and "
            f"restart {name}, or, if the disk was replaced, run `wedgeline receiver accept-disks {name}`"
        )
    else:
        unreplaced_disks = {key: path for key, path in receiver.known_disks.items() if path not in new_mount_points}
        receiver.known_disks = unreplaced_disks | disks
    receiver.abandoned_disk_ids &= receiver.known_disks.keys() - receiver.present_disk_ids


def accept_refused_disks(receiver: Receiver) -> None:
    """Add `refused_disks` to the known disks. An absent disk stays known, so that its empty mount point is refused.

    Of two disks on nested mount points, one may hide the other, so the id of the absent one must not stay known.
    If that is the deeper one, its mount point stays under a placeholder id.
    """
    known_disks, new_paths = {}, receiver.refused_disks.values()
    for disk_id, path in receiver.known_disks.items():
        if disk_id in receiver.present_disk_ids:
            known_disks[disk_id] = path
        elif path and not any(new_path == path or is_below(new_path, path) for new_path in new_paths):
            may_hide_new_disk = any(is_below(path, new_path) for new_path in new_paths)
            known_disks[PLACEHOLDER_ID_PREFIX + path if may_hide_new_disk else disk_id] = path
    receiver.known_disks, receiver.copied_disk_ids = known_disks | receiver.refused_disks, set()


def _describe_doubt(
    receiver: Receiver, new_mount_points: set[str], absent_mount_points: set[str], receivers: Collection[Receiver]
) -> str | None:
    for new_path, old_path in sorted(itertools.product(new_mount_points, absent_mount_points - new_mount_points)):
        if is_below(new_path, old_path):
            return f"on the mount {new_path:.200}, which may hide the old files on {old_path:.200}"
        if is_below(old_path, new_path):
            return f"on the file system {new_path:.200}"
    if unexpected_mount_points := new_mount_points - absent_mount_points:
        return f"on the file system {min(unexpected_mount_points):.200}"
    for other in receivers:
        is_in_service = other.info.state == ReceiverState.ACTIVE and other.disk_ids is not None
        is_in_other_domain = other.info.failure_domain != receiver.info.failure_domain
        if is_in_service and is_in_other_domain and (other.disk_refusal or not other.is_up):
            return f"while {other.info.name} {'has one too' if other.disk_refusal else 'is down'}"
    return None
