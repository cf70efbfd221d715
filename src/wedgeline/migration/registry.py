"""Converts the stored values of registry formats 1 to 3, one value at a time and without I/O.

Format 5 only appends fields to format 4, whose values therefore need no conversion. It has a number of its own because
version 0.4.0 would ignore the appended payload of an inline result, and would report that result as lost.

Stored records are positional arrays. Formats 1 to 3 only ever appended fields, so one conversion serves all three, and
an array can end before any field that has a default. `schema.decode_stored` converts each old value that it decodes,
whether from etcd, from an etcd log or from a dump. The first takeover stores the converted records again.

To change a record other than by appending a field with a default, change its function in `CONVERSIONS`. If the kind has
none, add its fields of format 3 to `FORMAT_3_FIELDS` too. A conversion that needs other records belongs to
`migration.registry_state`. The wedge records in packed parts are immutable, and are not converted.
"""

import re
from collections.abc import Callable
from typing import Any

import msgspec
from pyroaring import BitMap

from wedgeline.protocol.records import ID_COUNTER_BITS

LAST_CONVERTED_VERSION = 3
DECLARED_BY_DEFAULT_VERSION = 6  # This format read a result without `is_inferred` as a declared one.
SESSION_ENDED = 3  # These are the stored values of `SessionState.ENDED` and `SenderState.CLOSED`.
SENDER_CLOSED = 3

Fields = dict[str, Any]  # This maps each field name of a record to its value, in stored order.

# This maps the `KIND` of a record, or the name of a nested struct, to the names and defaults of its fields in format 3.
FORMAT_3_FIELDS: dict[str, Fields] = {
    "head": dict.fromkeys(["registry_id", "position", "first_batch", "writer_id", "node_name"])
    | {"recovery_epoch": 0, "halt_reason": None, "digest": None},
    "membership": dict.fromkeys(["version", "receivers"])
    | {"identities": {}, "deleted_id_bound": 0, "abandoned_disk_ids": {}, "superseded_run_ids": []},
    "run": dict.fromkeys(["run_id", "info", "creation_time"])
    | {"priority": 1, "fingerprint": None, "is_paused": False, "run_files_digest": None, "source_run_id": None},
    "pending-finish": {
        "frame_count": None,
        "stopped_early": False,
        "client_ids": [],
        "recovery_epoch": 0,
        "may_lack_last_frames": False,
        "abandons_partitions": False,
    },
    "frame-set": {
        "frame_set_id": None,
        "primaries": None,
        "frame_count": None,
        "finish_reason": None,
        "pending_finish": None,
        "sender_extent": 0,
        "stripe_size": None,
        "expects_partitions": False,
        "is_frame_count_uncertain": False,
        "abandoned_epoch": 0,
        "lost_session_ids": [],
        "confirmed_epoch": 0,
        "expects_retries": False,
    },
    "session": dict.fromkeys(["frame_set_id", "session_id", "client_id", "request_key", "partition"])
    | {
        "state": 0,
        "disk_loss_domains": [],
        "has_final_report": False,
        "uncertain_extent": None,
        "has_unconfirmed_repeats": False,
        "frame_extent": 0,
        "sender_state": 0,
        "is_abandoned": False,
        "is_presumed_dead": False,
        "is_exclusion_pending": False,
        "may_end_when_idle": False,
        "may_have_successor": False,
        "is_failed_partition": False,
        "buffered_frame_count": None,
    },
    "exclusion": dict.fromkeys(["run_id", "index", "reason", "frames", "gaps", "overdue_frames"]),
    "destination": {
        "archive_id": None,
        "marker_id": "",
        "paths": [],
        "keeps_only_hits": False,
        "releases_frames": False,
        "is_present": False,
        "is_forgotten": False,
        "scanned_epoch": 0,
        "deleted_id_bound": 0,
        "mount_point": None,
        "unadopted_runs": [],
        "scrubbed_run_id": 0,
        "scrubbed_wedge": [0, 0],
        "marker_conflict": "",
        "position": None,
        "marker_inode": 0,
        "awaits_run_jobs": False,
    },
    "directory": dict.fromkeys(["frame_set_id", "directory_id", "run_id", "run_name", "data_name", "wedge_size"])
    | {
        "archive_id": None,
        "name": "",
        "export_path": None,
        "generation": 0,
        "version": None,
        "lacks_objects": False,
        "is_unreadable": False,
        "adopted_epoch": 0,
    },
}


def _name_fields(kind: str, values: list[Any]) -> Fields:
    return FORMAT_3_FIELDS[kind] | dict(zip(FORMAT_3_FIELDS[kind], values, strict=False))


def _omit_fields(fields: Fields, *names: str) -> list[Any]:
    return [value for name, value in fields.items() if name not in names]


def _convert_head(fields: Fields) -> list[Any]:
    return _omit_fields(fields | {"recovery_epoch": fields["recovery_epoch"] or 1})  # It is `first_intact_epoch` now.


def _convert_membership(fields: Fields) -> list[Any]:
    return _omit_fields(fields, "superseded_run_ids")


def _convert_run(fields: Fields) -> list[Any]:
    """One digest of all files cannot be split by name, so the run's next results pin its code again."""
    fingerprint = fields["fingerprint"] and re.sub(r" \(code [0-9a-f]{16}\)\Z", "", fields["fingerprint"])
    return _omit_fields(fields | {"fingerprint": fingerprint, "run_files_digest": {}})  # It is `code_digests` now.


def _convert_frame_set(fields: Fields) -> list[Any]:
    """A fixed count stays final, also an uncertain one, because the result of its last wedge ends there."""
    if fields["frame_count"] is not None:
        # The request is not stored. Without a given count, one that was taken from the expected count can be corrected.
        fields["pending_finish"] = [None, False, False, not (fields["expects_partitions"] or fields["expects_retries"])]
    elif fields["pending_finish"] is not None:
        finish = _name_fields("pending-finish", fields["pending_finish"])
        fields["pending_finish"] = _omit_fields(finish, "client_ids", "recovery_epoch")
    return _omit_fields(fields, "expects_partitions", "abandoned_epoch", "confirmed_epoch", "expects_retries")


def _convert_session(fields: Fields) -> list[Any]:
    """A final report used to imply a close, unless the session had been reopened after the finish."""
    has_final_report = fields["state"] == SESSION_ENDED or fields["has_final_report"]
    if has_final_report and not fields["may_end_when_idle"]:
        fields["sender_state"] = SENDER_CLOSED
    fields["may_have_successor"] = fields["may_have_successor"] or fields["is_failed_partition"]
    return _omit_fields(
        fields,
        "uncertain_extent",
        "is_presumed_dead",
        "is_exclusion_pending",
        "may_end_when_idle",
        "is_failed_partition",
        "buffered_frame_count",
    )


def _convert_exclusion(fields: Fields) -> list[Any]:
    """Both bitmaps hold frames that are late if they are saved."""
    if encoded_gaps := [data for data in (fields["gaps"], fields["overdue_frames"]) if data]:
        fields["gaps"] = BitMap.union(BitMap(), *map(BitMap.deserialize, encoded_gaps)).serialize()
    return _omit_fields(fields, "overdue_frames")


def _convert_archive(fields: Fields) -> list[Any]:
    return _omit_fields(fields, "scanned_epoch", "deleted_id_bound", "unadopted_runs", "position", "awaits_run_jobs")


def _convert_directory(fields: Fields) -> list[Any]:
    if fields["version"] is not None:
        fields["version"] = fields["version"][1:]  # Its first field was the recovery epoch.
    return _omit_fields(fields, "adopted_epoch")


# Each function takes the fields of format 3, and returns the array of format 4. Other kinds have not changed.
CONVERSIONS: dict[str, Callable[[Fields], list[Any]]] = {
    "head": _convert_head,
    "membership": _convert_membership,
    "run": _convert_run,
    "frame-set": _convert_frame_set,
    "session": _convert_session,
    "exclusion": _convert_exclusion,
    "destination": _convert_archive,
    "directory": _convert_directory,
}


def convert_value(body: memoryview, kind: str | None) -> memoryview:
    """Return `body`, the MessagePack of an earlier format, in format 4. A packed part has no `kind`."""
    if kind not in CONVERSIONS:
        return body
    try:
        values = CONVERSIONS[kind](_name_fields(kind, msgspec.msgpack.decode(body, type=list)))
    except (TypeError, KeyError, ValueError) as error:
        raise msgspec.DecodeError(f"the fields of the {kind} record have other types than expected") from error
    return memoryview(msgspec.msgpack.encode(values))


def may_have_false_declaration(part_payload: bytes, part_id: int, token: int) -> bool:
    """Return whether the result of `token` in a packed part can predate `is_inferred`, and yet have it as False.

    Only packing stores an accepted result again. An upgrade begins a new epoch, so a result whose token is of the same
    epoch as its part was accepted by the version that has packed it.
    """
    return part_payload[0] == DECLARED_BY_DEFAULT_VERSION and token >> ID_COUNTER_BITS != part_id >> ID_COUNTER_BITS
