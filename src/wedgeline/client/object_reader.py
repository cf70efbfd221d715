"""Reads the results and attachments of a run: from the receivers, or from the archive once they are released."""

import contextlib
import functools
import itertools
import os
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Protocol

from pyroaring import BitMap

from wedgeline.client.archive_reader import ArchiveReadError, can_confirm_loss, describe_unusable_file, get_layout
from wedgeline.errors import UnavailableError
from wedgeline.formats.export_layout import list_batch_paths
from wedgeline.formats.result_batch import ResultBatches
from wedgeline.formats.result_file import ResultFile
from wedgeline.protocol import control
from wedgeline.protocol.placement import OBJECT_STRIPE_SIZE
from wedgeline.protocol.records import ObjectPointer, Row, Series, pack_rows
from wedgeline.rpc.record_client import RecordClient
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT

REPROCESS_REMEDY = "if it is lost, `wedgeline run reprocess --attach {name}=FILE` replaces it"

_ResultReader = Callable[[control.AcceptedResult], bytes | None]


class _ReleasedError(Exception):
    """An object that the receivers lack has turned out to be released."""


class ObjectReader:
    def __init__(
        self,
        records: RecordClient,
        info: control.RunInfo,
        locate_objects: Callable[[float], control.ArchivedObjects],
        report_losses: Callable[[], contextlib.AbstractContextManager[None]] = contextlib.nullcontext,
    ) -> None:
        """`locate_objects` takes a timeout, and is called only when the receivers do not supply an object."""
        self.info = info
        self._records = records
        self._locate_objects = locate_objects
        self._report_losses = report_losses
        self._released: dict[Series, BitMap] = {}

    def read_attachment(self, name: str, timeout: float = DEFAULT_TIMEOUT) -> bytes:
        def iter_archived(archived: control.ArchivedObjects, _: list[int]) -> Iterator[bytes]:
            yield read_archived_attachment(archived.locations, name, self.info.attachments[name])

        (payload,) = self._iter_objects([self.info.attachments[name]], iter_archived, timeout)
        return payload

    def iter_results(self, entries: Sequence[control.AcceptedResult], timeout: float) -> Iterator[bytes]:
        stored_entries = [entry for entry in entries if entry.payload is None]

        def iter_archived(archived: control.ArchivedObjects, indexes: list[int]) -> Iterator[bytes]:
            return _iter_archived_results(archived, [stored_entries[index] for index in indexes])

        payloads = self._iter_objects([entry.pointer for entry in stored_entries], iter_archived, timeout)
        return (next(payloads) if entry.payload is None else entry.payload for entry in entries)

    def _iter_objects(
        self,
        pointers: list[ObjectPointer],
        iter_archived: Callable[[control.ArchivedObjects, list[int]], Iterator[bytes]],
        timeout: float,
    ) -> Iterator[bytes]:
        """`iter_archived` yields the released objects at the given indexes of `pointers`."""

        def get_source(index: int) -> Series | None:
            pointer = pointers[index]
            return None if pointer.row[0] in self._released.get(pointer.series, ()) else pointer.series

        read_count = 0
        while read_count < len(pointers):
            series, group = next(itertools.groupby(range(read_count, len(pointers)), get_source))
            indexes = list(group)
            if series is None:
                payloads = iter_archived(self._locate_objects(timeout), indexes)
            else:
                payloads = self._iter_stored(series, [pointers[index].row for index in indexes], timeout)
            with contextlib.suppress(_ReleasedError), self._report_losses():
                for payload in payloads:
                    read_count += 1
                    yield payload

    def _iter_stored(self, series: Series, rows: list[Row], timeout: float) -> Iterator[bytes]:
        def check_missing(missing_rows: list[Row]) -> None:
            released = {records.series: records.decode_numbers() for records in self._locate_objects(timeout).objects}
            if any(row[0] in released.get(series, ()) for row in missing_rows):
                self._released = released
                raise _ReleasedError

        options = OBJECT_STRIPE_SIZE, self.info.primaries, 0, timeout, check_missing
        records = self._records.iter_records(series.collection_id, series.origin, pack_rows(rows), *options)
        return (payload for _, payload in records)


class AttachmentReader(Protocol):
    info: control.RunInfo

    def read_attachment(self, name: str) -> bytes: ...


class Attachments(Mapping[str, bytes]):
    """The attachments of a run. Each is fetched on first use."""

    def __init__(self, reader: AttachmentReader, remedy: str = REPROCESS_REMEDY) -> None:
        """`remedy` is the advice for an attachment that cannot be read. It may have the field `{name}`."""
        self._names = reader.info.attachments.keys()
        self._read = functools.cache(reader.read_attachment)
        self._remedy = remedy

    def __getitem__(self, name: str) -> bytes:
        try:
            return self._read(name)
        except UnavailableError as error:
            remedy = self._remedy.format(name=name)
            raise UnavailableError(f"cannot read attachment {name}: {error}; {remedy}") from None

    def __contains__(self, name: object) -> bool:
        return name in self._names

    def __iter__(self) -> Iterator[str]:
        return iter(self._names)

    def __len__(self) -> int:
        return len(self._names)


def read_archived_attachment(locations: list[control.FrameLocation], name: str, pointer: ObjectPointer) -> bytes:
    problems, directory_ids = [], []
    for location in locations:
        path = get_layout(location).attachment_directory / name
        with contextlib.suppress(OSError):
            payload = path.read_bytes() if path.stat().st_size == pointer.size else b""
            if ObjectPointer.create(pointer.collection_id, pointer.object_id, payload) == pointer:
                return payload
        problems.append(describe_unusable_file(path, location.directory.host))
        directory_ids += [location.directory_id] if can_confirm_loss(location, path) else []
    raise ArchiveReadError(f"it is only in the archive, but {'; '.join(problems)}", (), directory_ids)


def _iter_archived_results(archived: control.ArchivedObjects, entries: list[control.AcceptedResult]) -> Iterator[bytes]:
    """The files are opened again when they lack a result, because an archiver may have added a batch since."""
    paths = {Path(os.fsdecode(file.path)): file.host for file in archived.result_files}
    current_readers: list[_ResultReader] = []
    for entry in entries:
        for read_result in itertools.chain(current_readers, _iter_result_readers(paths, archived.creation_time)):
            if (payload := _read_result(read_result, entry)) is not None:
                current_readers = [read_result]
                yield payload
                break
        else:
            problems = "; ".join(itertools.starmap(describe_unusable_file, paths.items()))
            directory_ids = [
                location.directory_id
                for location in archived.locations
                if can_confirm_loss(location, get_layout(location).results_path, get_layout(location).batch_directory)
            ]
            message = f"the result of wedge {entry.wedge_index} is only in the archive, but {problems}"
            raise ArchiveReadError(message, (), directory_ids)


def _iter_result_readers(paths: Iterable[Path], creation_time: float) -> Iterator[_ResultReader]:
    """A joined file serves too, because each result is compared with the registry's checksum."""
    for path in paths:
        with contextlib.suppress(OSError):
            yield ResultBatches(list_batch_paths(path), creation_time).read_result
        with contextlib.suppress(OSError):
            if (file := ResultFile(path, creation_time)).index and file.index.format == "raw":
                yield file.read_part


def _read_result(read_result: _ResultReader, entry: control.AcceptedResult) -> bytes | None:
    with contextlib.suppress(OSError):
        return read_result(entry)
    return None
