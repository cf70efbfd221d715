"""The reading interface of a run. `RunReader` implements it on a cluster, and `ArchivedRun` on a directory.

A source supplies records and facts through the abstract methods. Whatever follows from those is computed here, once,
so both sources give the same answers.
"""

import contextlib
import itertools
from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Any

import msgspec
from pyroaring import BitMap

from wedgeline.client.archive_reader import ArchiveReadError
from wedgeline.client.lease import Frame, decode_frame_numbers
from wedgeline.client.result_groups import ResultGrouper
from wedgeline.errors import IncompleteRunError, InvalidRequestError, ProtocolError, UnavailableError
from wedgeline.fork_safety import FORK_LOCK, cached_property
from wedgeline.protocol import control, limits
from wedgeline.protocol.frame_numbers import convert_frame_numbers
from wedgeline.protocol.limits import convert_timeout, convert_to_integer, validate_range
from wedgeline.protocol.records import Row, decode_bitmap, format_numbers
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT

if TYPE_CHECKING:
    from numpy.typing import NDArray

    from wedgeline.client.archived_status import ArchivedRunStatus
    from wedgeline.client.frame_table import FrameTable
    from wedgeline.client.image_metadata import ImageMetadata
    from wedgeline.formats.image_format import ImageFormat
    from wedgeline.protocol.added_metadata import AddedMetadata
    from wedgeline.protocol.status import RunStatus

LOSS_QUERY_TIMEOUT = 10.0


def select_frames(frame_numbers: Iterable[int]) -> BitMap:
    """Return `frame_numbers` as a bitmap. A range may end past the highest frame number, like a slice."""
    if isinstance(frame_numbers, range) and frame_numbers.step > 0:
        validate_range("frame number", frame_numbers.start, 0, limits.MAX_FRAME_COUNT)
        frame_numbers = range(frame_numbers.start, min(frame_numbers.stop, limits.MAX_FRAME_COUNT), frame_numbers.step)
    return convert_frame_numbers("frame_numbers", frame_numbers)


def _require_no_quarantine(run_name: str, entry: control.AcceptedResult) -> None:
    if entry.is_quarantined:
        raise UnavailableError(
            f"no copy of the result of wedge {entry.wedge_index} of run {run_name} is readable, but a quarantined one "
            f"may return; repeat the call later, or pass after={entry.cursor} to go on without that result"
        )


class Result(msgspec.Struct, frozen=True):
    wedge_index: int
    token: int
    worker_id: str
    payload: bytes
    cursor: int  # The cursor numbers the results of a run in commit order, from 1.
    counters: dict[str, int]
    # The hit frames are sorted. The value is None if the processor marked no frames.
    hit_frames: list[int] | None = None
    excluded_frames: list[int] = []  # The processor did not get these frames of the wedge. They are sorted.
    is_complete: bool = False  # It accounts for every other frame. If not, no frame counts as a non-hit.
    # This maps a group name to its sorted frame numbers. It is empty unless the run has `group_by`.
    groups: dict[str, list[int]] = {}
    unclassified_frames: list[int] = []  # These sorted frames are neither hits nor non-hits.


class ReadableRun(ABC):
    attachments: Mapping[str, bytes]

    def __init__(self, info: control.RunInfo) -> None:
        self.info = info
        self.name = info.name
        self.processor = info.processor
        self.wedge_size = info.wedge_size
        self._image_format: ImageFormat | None = None

    # What a source supplies

    @property
    @abstractmethod
    def registry_id(self) -> str:
        """The registry that has issued the ids in `info`. It is empty for a directory from before 0.3.0."""

    @abstractmethod
    def get_status(
        self, gap_limit: int | None = None, timeout: float = DEFAULT_TIMEOUT
    ) -> "RunStatus | ArchivedRunStatus": ...

    @abstractmethod
    def get_labels(self, timeout: float = DEFAULT_TIMEOUT) -> dict[str, str]: ...

    @abstractmethod
    def list_stages(self, timeout: float = DEFAULT_TIMEOUT) -> Sequence["ReadableRun"]:
        """Return the stages of this run that the source has."""

    @abstractmethod
    def get_parent_code_difference(self, timeout: float = DEFAULT_TIMEOUT) -> str | None:
        """Return the `code_difference` of this stage's parent, or None if the source has no such run."""

    @abstractmethod
    def get_discarded_frames(self, timeout: float = DEFAULT_TIMEOUT) -> list[int]:
        """Return the sorted numbers of the frames that `wedgeline archive --keep hits` has left out."""

    @abstractmethod
    def iter_frame_rows(self, numbers: BitMap, timeout: float, awaits_reports: bool = True) -> Iterator[Row]:
        """Yield the number, size and checksum of each of `numbers` that was saved. A size of 0 can mean unknown."""

    @abstractmethod
    def read_image_metadata(self, numbers: BitMap, timeout: float) -> "ImageMetadata":
        """Return the metadata that the images among `numbers` carry, without reading their pixels if possible."""

    def find_pending_frames(self, numbers: BitMap) -> BitMap:
        """Return those of `numbers`, which are frames of results, that a directory has not received yet."""
        return BitMap()

    @abstractmethod
    def read_added_metadata(self, timeout: float = DEFAULT_TIMEOUT) -> "AddedMetadata":
        """Return the values that `add_frame_metadata` has stored so far."""

    @abstractmethod
    def read_payloads(self, entries: Sequence[control.AcceptedResult], timeout: float) -> Iterator[bytes]:
        """Yield the verified payload of each of `entries`."""

    @abstractmethod
    def _iter_frames(self, numbers: BitMap, timeout: float, skips_discarded: bool) -> Iterator[Frame]:
        """Yield the saved frames in ascending order, and then raise `UnavailableError` if one of them is lost."""

    @abstractmethod
    def _iter_result_pages(self, after: int, follow: bool, timeout: float) -> Iterator[control.ResultList]: ...

    @abstractmethod
    def _list_wedge_results(self, wedge_index: int, timeout: float) -> list[control.AcceptedResult]: ...

    @abstractmethod
    def _describe_lost_results(self, wedge_indexes: Iterable[int]) -> str: ...

    # Attributes

    @cached_property
    def metadata(self) -> dict[str, Any]:
        """Decoded on first use, so that a run that 0.2.0 stored with deeper nesting can be listed and deleted."""
        try:
            return msgspec.json.decode(self.info.metadata_json, type=dict[str, Any])
        except RecursionError:
            raise InvalidRequestError(f"the metadata of run {self.name} is nested too deeply to decode") from None

    @property
    def image_format(self) -> "ImageFormat | None":
        """The format that `create_run` was given, or that a detector's messages describe. Fetched on first use."""
        with FORK_LOCK:
            from wedgeline.formats.run_image_format import find_image_format

        self._image_format = self._image_format or find_image_format(self.attachments, self._read_any_frame)
        return self._image_format

    @image_format.setter
    def image_format(self, image_format: "ImageFormat") -> None:
        self._image_format = image_format

    def _read_any_frame(self) -> bytes | None:
        status = self.get_status(0)
        frame = next(self.iter_frames(range(status.saved_frame_count + status.missing_frame_count)), None)
        return None if frame is None else bytes(frame.payload)

    # Results

    def get_result(self, wedge_index: int, timeout: float = DEFAULT_TIMEOUT) -> Result | None:
        validate_range("wedge_index", wedge_index, 0, limits.MAX_FRAME_COUNT)
        entries = self._list_wedge_results(wedge_index, timeout)
        if any(entry.is_lost for entry in entries):
            raise UnavailableError(self._describe_lost_results([wedge_index]))
        return next(self.read_results(entries, timeout), None)

    def iter_results(
        self, after: int | None = None, follow: bool = False, timeout: float = DEFAULT_TIMEOUT
    ) -> Iterator[Result]:
        """Yield the results after the cursor `after`, in commit order. With `follow`, until the run is drained.

        Results that are lost for good raise `UnavailableError` only after all the others. One that a receiver may
        still bring back raises at once, because a caller that resumed at a later cursor would miss it. That includes
        a result with a quarantined copy, since nobody knows whether a read error will pass.
        """
        lost_count, archive_error = 0, None
        after = convert_to_integer("after", 0 if after is None else after)
        for page in self._iter_result_pages(after, follow, timeout):
            readable_entries = [entry for entry in page.results if not entry.is_lost or entry.is_quarantined]
            lost_count += page.lost_count + len(page.results) - len(readable_entries)
            while readable_entries:
                _require_no_quarantine(self.name, readable_entries[0])
                entries = list(itertools.takewhile(lambda entry: not entry.is_quarantined, readable_entries))
                read_count = 0
                try:
                    for result in self.read_results(entries, timeout):
                        read_count += 1
                        yield result
                except ArchiveReadError as error:
                    if not error.is_loss:
                        raise
                    archive_error, read_count = archive_error or error, read_count + 1
                except UnavailableError:
                    if (lost_entry := self._find_lost_entry(entries[read_count].wedge_index, timeout)) is None:
                        raise
                    _require_no_quarantine(self.name, lost_entry)
                    lost_count, read_count = lost_count + 1, read_count + 1
                del readable_entries[:read_count]
        if archive_error:
            raise archive_error
        if lost_count:
            raise UnavailableError(self._describe_lost_results(self.get_status(100, timeout).lost_result_wedges))

    def _find_lost_entry(self, wedge_index: int, timeout: float) -> control.AcceptedResult | None:
        """The read that has just failed may have been the first to find the loss."""
        with contextlib.suppress(UnavailableError):
            entries = self._list_wedge_results(wedge_index, min(convert_timeout(timeout), LOSS_QUERY_TIMEOUT))
            return next((entry for entry in entries if entry.is_lost), None)
        return None

    def list_accepted_results(self, timeout: float = DEFAULT_TIMEOUT, after: int = 0) -> list[control.AcceptedResult]:
        """Return the results after the cursor `after` in commit order. `read_results` fetches their payloads."""
        pages = self._iter_result_pages(after, False, timeout)
        return [entry for page in pages for entry in page.results]

    def read_results(
        self,
        entries: list[control.AcceptedResult],
        timeout: float = DEFAULT_TIMEOUT,
        grouper: ResultGrouper | None = None,
    ) -> Iterator[Result]:
        """Yield the result of each entry. Without a `grouper`, its groups are those of the run's `group_by`."""
        if grouper is None and entries:
            grouper = ResultGrouper(self)
            grouper.refresh_values(timeout)
        all_groups = grouper.iter_groups(entries, timeout) if grouper else ()
        for entry, payload, groups in zip(entries, self.read_payloads(entries, timeout), all_groups, strict=True):
            yield Result(
                entry.wedge_index,
                entry.pointer.object_id,
                entry.worker_id,
                payload,
                entry.cursor,
                entry.counters,
                None if entry.hit_frames is None else list(decode_bitmap(entry.hit_frames)),
                decode_frame_numbers(entry.excluded_frames),
                entry.is_complete,
                {name: list(frames) for name, frames in groups.items()},
                decode_frame_numbers(entry.unclassified_frames),
            )

    # Frames

    def read_frame(self, frame_number: int, timeout: float = DEFAULT_TIMEOUT) -> bytes | None:
        """Return None if the frame is not saved. A saved frame without a readable copy is an `UnavailableError`."""
        frame_number = convert_to_integer("frame_number", frame_number)
        numbers = select_frames(range(frame_number, frame_number + 1))
        frame = next(self._iter_frames(numbers, timeout, skips_discarded=False), None)
        return frame.payload if frame else None

    def iter_frames(self, frame_numbers: Iterable[int], timeout: float = DEFAULT_TIMEOUT) -> Iterator[Frame]:
        """Yield each saved frame among `frame_numbers` once, in ascending order, except those discarded for good.

        Frames that are lost for good raise `UnavailableError` only after all the others.
        """
        return self._iter_frames(select_frames(frame_numbers), timeout, skips_discarded=True)

    def read_images(
        self, frame_numbers: Iterable[int], channel: str | None = None, timeout: float = DEFAULT_TIMEOUT
    ) -> "NDArray[Any]":
        """Return one array whose item `i` is the image of `frame_numbers[i]`: the named channel, or the first one.

        A frame that was not saved raises `IncompleteRunError`, and one that is discarded or lost `UnavailableError`.
        """
        import numpy as np

        is_iterator = isinstance(frame_numbers, Iterator)
        frame_numbers = list(frame_numbers) if is_iterator else frame_numbers
        numbers = convert_frame_numbers("frame_numbers", frame_numbers)
        if absent_numbers := numbers - BitMap(row[0] for row in self.iter_frame_rows(numbers, timeout)):
            raise IncompleteRunError(f"run {self.name} has no frame {format_numbers(absent_numbers)}")
        indexes: dict[int, list[int]] = {}
        for index, number in enumerate(frame_numbers):
            indexes.setdefault(int(number), []).append(index)
        images = None
        for frame in self._iter_frames(numbers, timeout, skips_discarded=False):
            try:
                image = frame.to_array(channel)
            except (ProtocolError, InvalidRequestError) as error:
                raise type(error)(f"cannot decode frame {frame.number} of run {self.name}: {error}") from None
            if images is None:
                images = np.empty((sum(map(len, indexes.values())), *image.shape), image.dtype)
            if (image.shape, image.dtype) != (images.shape[1:], images.dtype):
                raise InvalidRequestError(
                    f"frame {frame.number} of run {self.name} is {image.dtype} of shape {image.shape}, but frame "
                    f"{numbers.min()} is {images.dtype} of shape {images.shape[1:]}; read them separately"
                )
            for index in indexes.pop(frame.number):
                images[index] = image
        if indexes:
            raise IncompleteRunError(f"run {self.name} has no frame {format_numbers(indexes)}")
        if images is None:
            image_format = self.image_format
            return np.empty((0, *image_format.shape), image_format.dtype) if image_format else np.empty(0)
        return images

    def get_frame_table(
        self,
        frame_numbers: Iterable[int] | None = None,
        *,
        allow_incomplete: bool = False,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> "FrameTable":
        """Return a row for each frame of the run, or for those among `frame_numbers`, with its metadata and results.

        A frame or result that cannot be read raises `UnavailableError`. With `allow_incomplete`, its values are unknown
        instead, and the table has a warning.
        """
        from wedgeline.client.frame_table_builder import build_frame_table  # Imports NumPy and h5py.

        numbers = select_frames(range(limits.MAX_FRAME_COUNT) if frame_numbers is None else frame_numbers)
        return build_frame_table(self, numbers, allow_incomplete, timeout)
