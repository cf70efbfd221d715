"""Lists and reads the copies that the receivers store under one registry id.

A *copy* is one record on one receiver, as a row of `COPY_DTYPE`. A *version* is a record number with one content, as a
`Row`. A receiver that fails is not asked again, and is named in `problems`, because it may hold further records.
"""

import contextlib
import tempfile
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Self, TypeVar

import numpy as np
from pyroaring import BitMap

from wedgeline.cluster_export.survey import Survey
from wedgeline.config import ClusterConfig
from wedgeline.protocol import data
from wedgeline.protocol.records import ID_COUNTER_BITS, Row
from wedgeline.protocol.tables import STORED_RECORD_DTYPE, RecordArray
from wedgeline.rpc.stored_records import StoredRecordClient
from wedgeline.transport.connection import CONNECTION_ERRORS, Endpoint, describe_error

COPY_DTYPE = np.dtype([*STORED_RECORD_DTYPE.descr, ("receiver_index", "<u2")])
NO_COPIES: RecordArray = np.empty(0, COPY_DTYPE)
BLOCK_FRAME_COUNT = 1 << 16  # The listing of about this many frame numbers is in memory at once.
MAX_SPOOL_SIZE = 32 << 20  # A larger listing of one frame set moves to a temporary file.

Versions = dict[Row, list[int]]  # The indexes of each version's copies in an array, in the order of preference.
_Reply = TypeVar("_Reply")


def select_frame_copies(copies: RecordArray) -> RecordArray:
    return copies.compress(copies["origin"] >> ID_COUNTER_BITS > 0)


def select_object_copies(copies: RecordArray) -> RecordArray:
    return copies.compress(copies["origin"] >> ID_COUNTER_BITS == 0)


def list_rows(copies: RecordArray) -> list[Row]:
    return list(zip(copies["number"].tolist(), copies["size"].tolist(), copies["checksum"].tolist(), strict=True))


def split_copies(copies: RecordArray, keys: np.ndarray) -> Iterator[tuple[int, RecordArray]]:
    """Yield each distinct value of `keys` in ascending order, with the copies that have it."""
    order = np.argsort(keys, kind="stable")
    values, starts = np.unique(keys[order], return_index=True)
    return zip(values.tolist(), np.split(copies.take(order), starts[1:]), strict=False)


def group_versions(copies: RecordArray, rotation: int = 0) -> Versions:
    """Return the versions of `copies` by number and then by origin. `rotation` varies the preferred receiver."""
    preference = (copies["receiver_index"].astype(np.int64) + rotation) % (copies["receiver_index"].max(initial=0) + 1)
    order = np.lexsort((preference, copies["origin"], copies["is_quarantined"], copies["number"]))
    versions: Versions = {}
    for index, row in zip(order.tolist(), list_rows(copies.take(order)), strict=True):
        versions.setdefault(row, []).append(index)
    return versions


def _convert_to_records(copies: RecordArray) -> RecordArray:
    return copies[list(STORED_RECORD_DTYPE.names or ())].astype(STORED_RECORD_DTYPE)


class CopySpool:
    """Groups copies by a key in a temporary file, so that only one group has to be in memory."""

    def __init__(self) -> None:
        self._file = tempfile.SpooledTemporaryFile(MAX_SPOOL_SIZE)  # noqa: SIM115
        # Each key maps to the offsets and sizes of its extents.
        self._extents: defaultdict[int, list[tuple[int, int]]] = defaultdict(list)

    def close(self) -> None:
        self._file.close()

    def add_copies(self, copies: RecordArray, keys: np.ndarray) -> None:
        for key, group in split_copies(copies, keys):
            self._extents[key].append((self._file.tell(), self._file.write(group.tobytes())))

    def iter_groups(self) -> Iterator[RecordArray]:
        """Yield the groups in ascending order of their keys. No copy may be added afterwards."""
        for _, extents in sorted(self._extents.items()):
            parts = []
            for offset, size in extents:
                self._file.seek(offset)
                parts.append(self._file.read(size))
            yield np.frombuffer(b"".join(parts), COPY_DTYPE)


class RecordSource:
    def __init__(self, config: ClusterConfig, registry_id: str, survey: Survey) -> None:
        self.config = config
        self.registry_id = registry_id
        self.survey = survey
        self.problems: dict[str, None] = {}  # An ordered set of the reasons why a listing or a read may be incomplete.
        # These are indexes into `survey.receivers`.
        self.failed_indexes = {index for index, each in enumerate(survey.receivers) if each.name not in survey.replies}
        self._has_unlisted_records = bool(survey.problems)
        self.listed_wedge_count = 0  # This sums over all calls of `iter_wedge_copies` that have ended their listing.
        self._client = StoredRecordClient(config.load_credential(), report_problems=self._add_problems)
        self._client.expected_disks = {name: reply.disks for name, reply in survey.replies.items()}
        self._holder_indexes: dict[int, list[int]] = {}  # The keys are collection ids.

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self._client.close()

    @property
    def has_unlisted_records(self) -> bool:
        """Whether a receiver, a disk or a segment could not be read."""
        return self._has_unlisted_records or bool(self.failed_indexes)

    @contextlib.contextmanager
    def _record_failure(self, receiver_index: int) -> Iterator[None]:
        try:
            yield
        except CONNECTION_ERRORS as error:
            self.failed_indexes.add(receiver_index)
            self.problems[f"{self.survey.receivers[receiver_index].name} has failed: {describe_error(error)}"] = None

    def _add_problems(self, receiver: Endpoint, problems: Sequence[str]) -> None:
        for text in problems:
            self._has_unlisted_records = True
            self.problems[f"{receiver.name}: {text}"] = None

    def _call_receivers(self, call: Callable[[Endpoint], _Reply]) -> dict[int, _Reply]:
        """Return the replies by receiver index. The calls run at once, so that their timeouts do not add up."""
        replies, receivers = {}, self.survey.receivers
        with ThreadPoolExecutor(len(receivers)) as executor:
            indexes = [index for index in range(len(receivers)) if index not in self.failed_indexes]
            for index, future in [(index, executor.submit(call, receivers[index])) for index in indexes]:
                with self._record_failure(index):
                    replies[index] = future.result()
        return replies

    # Listing

    def list_registries(self) -> dict[str, data.StoredRegistries]:
        """Return the present replies by receiver name, and add to `problems` each disk that has failed by now."""
        replies = self._call_receivers(self._client.list_registries)
        for index, reply in replies.items():
            receiver = self.survey.receivers[index]
            has_same_disks = reply.disks == self._client.expected_disks[receiver.name]
            self._add_problems(receiver, reply.problems if has_same_disks else [data.OTHER_DISKS_PROBLEM])
        return {self.survey.receivers[index].name: reply for index, reply in replies.items()}

    def list_collections(self) -> list[int]:
        """Return the ids of the collections that `iter_copies` can list from now on."""
        self._holder_indexes = {}
        replies = self._call_receivers(lambda receiver: self._client.list_collections(receiver, self.registry_id))
        for index, collection_ids in replies.items():
            for collection_id in collection_ids:
                self._holder_indexes.setdefault(collection_id, []).append(index)
        return sorted(self._holder_indexes)

    def iter_copies(self, collection_id: int) -> Iterator[RecordArray]:
        """Yield the copies of the collection, one segment at a time."""
        for index in sorted(set(self._holder_indexes.get(collection_id, ())) - self.failed_indexes):
            with self._record_failure(index):
                for listing in self._client.iter_listings(
                    self.survey.receivers[index], self.registry_id, collection_id
                ):
                    self._add_problems(self.survey.receivers[index], listing.problems)
                    copies = np.empty(len(listing.records), COPY_DTYPE)
                    copies[list(STORED_RECORD_DTYPE.names or ())], copies["receiver_index"] = listing.records, index
                    yield copies

    def list_object_copies(self, collection_id: int) -> RecordArray:
        return np.concatenate([NO_COPIES, *map(select_object_copies, self.iter_copies(collection_id))])

    def iter_wedge_copies(self, frame_set_id: int, wedge_size: int) -> Iterator[tuple[int, RecordArray]]:
        """Yield each wedge index in ascending order, with the copies of its frames.

        A segment has frames of any wedge, so the whole listing is first sorted into blocks of wedges.
        """
        block_size = max(BLOCK_FRAME_COUNT // wedge_size, 1) * wedge_size
        wedge_indexes = BitMap()
        with contextlib.closing(CopySpool()) as spool:
            for copies in map(select_frame_copies, self.iter_copies(frame_set_id)):
                wedge_indexes.update(np.unique(copies["number"] // wedge_size).tolist())
                spool.add_copies(copies, copies["number"] // block_size)
            self.listed_wedge_count += len(wedge_indexes)
            for copies in spool.iter_groups():
                yield from split_copies(copies, copies["number"] // wedge_size)

    # Reading

    def _iter_receiver_payloads(self, collection_id: int, index: int, copies: RecordArray) -> Iterator[bytes | None]:
        """Yield the payload of each of `copies` or None, and end early if the receiver fails."""
        if index not in self.failed_indexes:
            with self._record_failure(index):
                receiver, records = self.survey.receivers[index], _convert_to_records(copies)
                yield from self._client.read_records(receiver, self.registry_id, collection_id, records)

    def iter_payloads(
        self, collection_id: int, copies: RecordArray, choices: Sequence[Sequence[int]]
    ) -> Iterator[bytes | None]:
        """Yield the payload of each entry of `choices`, which has the indexes of one version's copies, or None."""
        first_copies = copies.take([indexes[0] for indexes in choices])
        streams = {
            index: self._iter_receiver_payloads(collection_id, index, selection)
            for index, selection in split_copies(first_copies, first_copies["receiver_index"])
        }
        for receiver_index, indexes in zip(first_copies["receiver_index"].tolist(), choices, strict=True):
            payload = next(streams[receiver_index], None)
            for index in indexes[1:]:
                if payload is None:
                    copy = copies[index : index + 1]
                    reads = self._iter_receiver_payloads(collection_id, int(copy["receiver_index"][0]), copy)
                    payload = next(reads, None)
            yield payload

    # Purging

    def purge_copies(self, collection_id: int, copies: RecordArray) -> RecordArray:
        """Delete `copies`, and return those that remain because their receiver has failed."""
        for index, selection in split_copies(copies, copies["receiver_index"]):
            if index not in self.failed_indexes:
                with self._record_failure(index):
                    receiver, records = self.survey.receivers[index], _convert_to_records(selection)
                    self._client.purge_records(receiver, self.registry_id, collection_id, records)
        return copies.compress(np.isin(copies["receiver_index"], list(self.failed_indexes)))

    def purge_empty_segments(self) -> None:
        self._call_receivers(lambda receiver: self._client.purge_empty_segments(receiver, self.registry_id))
