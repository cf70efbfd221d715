"""Refuses a dump that would delete frames which were sent after another restore.

The restore of an older dump undoes a deletion, and the run then takes frames again. The tombstone in a newer dump
predates those frames, but would apply to them.
"""

import contextlib
from collections.abc import Iterable
from typing import TypeVar

import msgspec
from pyroaring import BitMap

from wedgeline.errors import PreconditionError, RegistryMismatchError
from wedgeline.protocol.records import ID_COUNTER_BITS, decode_bitmap
from wedgeline.registry import bitmaps, schema
from wedgeline.registry.etcd import EtcdStore
from wedgeline.registry.model.copies import RELEASED_BITMAP_ID
from wedgeline.registry.model.frame_set import parse_rows
from wedgeline.registry.recovery import retry_until_available

_Record = TypeVar("_Record", bound=schema.Record)


async def validate_later_frames(store: EtcdStore, dump: dict[bytes, bytes], dump_epoch: int) -> None:
    """Raise `PreconditionError` if `store` has frames from after `dump_epoch` of a run that `dump` has as deleted."""
    first_id = (dump_epoch + 1) << ID_COUNTER_BITS
    for record in await _read_records(store, schema.FrameSetRecord):
        is_deleted = schema.TombstoneRecord.format_key(record.frame_set_id) in dump
        if is_deleted and await _has_later_frames(store, record.frame_set_id, first_id):
            runs = await _read_records(store, schema.RunRecord)
            names = ", ".join(run.info.name for run in runs if run.info.frame_set_id == record.frame_set_id)
            raise PreconditionError(
                f"the dump has run {names} as deleted, but an earlier restore has undone that, and the run has taken "
                "frames or has a sender since; this restore would erase those frames, and nothing was changed. "
                "Restore a later dump, or export and delete the run (and any `recovered-*` run that the deletion "
                "names), then repeat this restore. If no coordinator runs, first restore the older dump again"
            )


async def _has_later_frames(store: EtcdStore, frame_set_id: int, first_id: int) -> bool:
    """Whether a session from `first_id` on may have saved a frame that is not released."""
    for session in await _read_records(store, schema.SessionRecord, frame_set_id):
        if session.session_id >= first_id and session.state in (schema.SessionState.OPEN, schema.SessionState.SEALING):
            return True  # It can have acknowledged frames that it has not reported.
    frames = BitMap()
    for log in await _read_records(store, schema.FrameLogRecord, frame_set_id):
        for session_id, table in log.tables.items():
            if session_id >= first_id:
                frames |= bitmaps.convert_to_bitmap(parse_rows(table)["number"])
    for summary in await _read_records(store, schema.FrameSummaryRecord, frame_set_id):
        for records, _ in summary.required:
            if records.series.origin >= first_id:
                frames |= records.decode_numbers()
    blocks = await _read_records(store, schema.BitmapBlockRecord, frame_set_id, RELEASED_BITMAP_ID)
    released_frames = bitmaps.compute_union(decode_bitmap(block.numbers) for block in blocks)
    # A tombstone removes no archive file, and adoption gives archived frames a new session id.
    return bool(frames - released_frames)


async def _read_records(store: EtcdStore, record_type: type[_Record], *identifiers: int) -> list[_Record]:
    values = await retry_until_available(store.read_prefix, record_type.format_key(*identifiers))
    return _decode_records(values.values(), record_type)


def _decode_records(values: Iterable[bytes], record_type: type[_Record]) -> list[_Record]:
    """Omit damaged records, because a restore must be able to replace them."""
    records = []
    for value in values:
        with contextlib.suppress(msgspec.DecodeError, RegistryMismatchError, IndexError):
            records.append(schema.decode_stored(value, record_type))
    return records
