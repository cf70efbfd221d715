"""Reads the records that can be read, and skips those that are lost, without waiting for each to time out."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import TypeVar

from wedgeline.client.archive_reader import ArchiveReadError
from wedgeline.client.client import Client
from wedgeline.client.sources import RunSource
from wedgeline.errors import UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.records import ObjectPointer, decode_bitmap
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT

# A read that finds the last copy corrupt is what tells the registry of the loss, so the first attempts are short.
READ_TIMEOUTS = (2.0, 4.0, DEFAULT_TIMEOUT - 6.0)
OUTAGE_MESSAGE = (
    "some records are only on receivers that are down or lack a disk; see `wedgeline status`, "
    "or export without --follow"
)

_Key = TypeVar("_Key")
_Value = TypeVar("_Value")


class LostRecords:
    """The frames and objects of a run that no read can return. In an opened archive, only a read finds them."""

    def __init__(self, client: RunSource, run_id: int) -> None:
        reply = control.LostRecordList(control.EMPTY_BITMAP, [], is_final=True)
        if isinstance(client, Client):
            reply = client.registry.call(control.GetLostRecords(run_id), control.LostRecordList, DEFAULT_TIMEOUT)
        self._numbers = {records.series: records.decode_numbers() for records in reply.objects}
        self.frames = decode_bitmap(reply.frames)
        self.is_final = reply.is_final

    def has_object(self, pointer: ObjectPointer) -> bool:
        return bool(self._numbers) and pointer.row[0] in self._numbers.get(pointer.series, ())


def iter_readable(
    client: RunSource,
    run_id: int,
    keys: Sequence[_Key],
    read_values: Callable[[list[_Key], float], Iterable[_Value]],
    is_lost: Callable[[LostRecords, _Key], bool],
    awaits_receivers: bool = False,
    is_none_lost: bool = False,
) -> Iterator[tuple[_Key, _Value]]:
    """Yield each of `keys` that is not lost, in order, with its value from `read_values(keys, timeout)`.

    With `awaits_receivers`, a key is skipped only if no receiver can return with it. Otherwise the caller must retry.
    `is_none_lost` says that the registry has just found none of `keys` lost, so it is asked only after a failure.
    """
    failure_count = 0
    while keys:
        if not is_none_lost:
            lost_records = LostRecords(client, run_id)
            readable_keys = [key for key in keys if not is_lost(lost_records, key)]
            if awaits_receivers and len(readable_keys) < len(keys) and not lost_records.is_final:
                raise UnavailableError(OUTAGE_MESSAGE)
            if not (keys := readable_keys):
                return
        is_none_lost = False
        read_count = 0
        try:
            for pair in zip(keys, read_values(list(keys), READ_TIMEOUTS[failure_count]), strict=True):
                read_count += 1
                failure_count = 0
                yield pair
        except ArchiveReadError:
            read_count += 1  # No file has the next value, so a retry is of no use.
        except UnavailableError:
            failure_count += 1
            if failure_count == len(READ_TIMEOUTS):
                raise
        keys = keys[read_count:]
