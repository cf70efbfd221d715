"""What a sender knows of its frames: which are saved or have failed, their checksums, and what is left to report."""

import itertools
from collections import defaultdict
from collections.abc import Iterable

from pyroaring import AbstractBitMap, BitMap

from wedgeline.errors import FrameConflictError, UnavailableError, WedgelineError
from wedgeline.protocol import control
from wedgeline.protocol.limits import MAX_FRAME_COUNT, MAX_REPORT_ROW_COUNT, MAX_TEXT_LENGTH
from wedgeline.protocol.messages import Position
from wedgeline.protocol.records import ROW, Row, decode_bitmap, pack_rows, unpack_rows

MAX_FAILURE_REASON_COUNT = 16  # One report holds at most this many reasons.
MAX_ERROR_REASON_COUNT = 40  # This limit applies to the reasons of the sender's own errors, whose texts vary.
MAX_GAP_BITMAP_SIZE = 96 << 10  # This limit applies to the bitmap of one reason in one report.
PAGE_FRAME_COUNT = 4096
MAX_PAGE_COUNT = 256  # This many pages hold 16 MiB of rows.


class FrameLedger:
    """A frame number is *pinned* once it is saved, or once a receiver may hold it: no other bytes may then use it."""

    def __init__(self, opened: control.SessionOpened) -> None:
        self.acknowledged_frame_count = 0
        self.change_count = 0  # The count rises with each fact that the registry must learn.
        self.reported_change_count = 0
        self.frame_extent = 0
        self._receipt_position = Position()
        self.first_error: WedgelineError | None = None
        self._failed_frames = BitMap()
        self._error_reasons: set[str] = set()
        self._conflicting_frames = BitMap()
        # These frames were saved before they failed, but perhaps were lost since, or have other bytes.
        self._failed_repeats = BitMap()
        self._gap_frames = BitMap()  # Some sender has reported these frames as gaps at some time.
        self._unreported_table = bytearray()
        self._unreported_gaps: defaultdict[str, BitMap] = defaultdict(BitMap)
        self._in_flight_change_count: int | None = None  # The count is None if the report in flight omits a change.
        self.start_session(opened)

    def start_session(self, opened: control.SessionOpened) -> None:
        self.saved_frames = decode_bitmap(opened.saved_frames)
        self._earlier_frames = self.saved_frames.copy()  # Other sessions have saved these frames.
        self.frame_count = opened.frame_count
        self._gap_frames |= decode_bitmap(opened.failed_frames) if opened.failed_frames else BitMap()
        # These rows belong to frames that are not saved, and are keyed by frame number.
        self._pinned_rows: dict[int, Row] = {}
        self._pinned_numbers = BitMap()
        self._pages: dict[int, bytearray] = {}  # A cache of the rows of saved frames, oldest first.
        missing_frames = self.get_unreported_frames() - self.saved_frames
        self._unreported_table.clear()
        if missing_frames:
            self.record_failure(missing_frames, UnavailableError("both copies were lost before the report"))

    @property
    def unreported_frame_count(self) -> int:
        return len(self._unreported_table) // ROW.size

    @property
    def has_unreported_changes(self) -> bool:
        return self.reported_change_count < self.change_count

    @property
    def has_unreported_gaps(self) -> bool:
        return bool(self._unreported_gaps)

    def get_unreported_frames(self) -> BitMap:
        return BitMap(row[0] for row in ROW.iter_unpack(self._unreported_table))

    def has_pinned_frame(self, numbers: AbstractBitMap) -> bool:
        return numbers.intersect(self.saved_frames) or numbers.intersect(self._pinned_numbers)

    def is_saved_in_session(self, number: int) -> bool:
        return number in self.saved_frames and number not in self._earlier_frames

    def pin_rows(self, rows: Iterable[Row]) -> None:
        for row in rows:
            if row[0] not in self.saved_frames:
                self._pinned_rows.setdefault(row[0], row)
                self._pinned_numbers.add(row[0])

    def find_pinned_rows(self, numbers: AbstractBitMap) -> dict[int, Row]:
        """Return at least the known rows of `numbers`. A saved frame that is absent needs `add_page`."""
        rows = {number: self._pinned_rows[number] for number in numbers & self._pinned_numbers}
        for page_index in {number // PAGE_FRAME_COUNT for number in numbers & self.saved_frames}:
            rows.update((row[0], row) for row in ROW.iter_unpack(self._pages.get(page_index, b"")))
        return rows

    def add_page(self, page_index: int, table: bytes) -> None:
        rows = {row[0]: row for row in unpack_rows(table + self._pages.pop(page_index, b""))}
        # Size 0: the frame and its checksum are both lost, so the first bytes that are sent replace it.
        self.saved_frames -= BitMap(number for number, size, _ in rows.values() if not size)
        self._pages[page_index] = bytearray(pack_rows(row for row in rows.values() if row[1]))

    def add_unreported_rows(self, table: bytes) -> None:
        """Each frame of `table` must have been acknowledged in this session."""
        self._unreported_table += table
        self.change_count += 1

    def record_acknowledgment(self, numbers: AbstractBitMap, table: bytes) -> None:
        new_frame_count = len(numbers) - numbers.intersection_cardinality(self.saved_frames)
        page_index = numbers.min() // PAGE_FRAME_COUNT
        if new_frame_count == len(numbers) and page_index == numbers.max() // PAGE_FRAME_COUNT:
            self._pages.setdefault(page_index, bytearray()).extend(table)
        elif new_frame_count:
            for row in ROW.iter_unpack(table):
                if row[0] not in self.saved_frames:
                    self._pages.setdefault(row[0] // PAGE_FRAME_COUNT, bytearray()).extend(ROW.pack(*row))
        self.acknowledged_frame_count += new_frame_count
        self.saved_frames |= numbers
        self.add_unreported_rows(table)
        if self._failed_repeats:
            self._failed_repeats -= numbers
        if self._pinned_rows:
            for number in numbers & self._pinned_numbers:
                del self._pinned_rows[number]
            self._pinned_numbers -= numbers

    def record_failure(self, numbers: AbstractBitMap, error: WedgelineError) -> None:
        self.first_error = self.first_error or error
        if isinstance(error, FrameConflictError):
            self._conflicting_frames |= numbers
            return
        self._failed_frames |= numbers
        self._failed_repeats |= numbers & self.saved_frames
        gap_numbers = BitMap(numbers)
        if self.frame_count is not None:
            gap_numbers.remove_range(self.frame_count, MAX_FRAME_COUNT)
        if len(self._error_reasons) < MAX_ERROR_REASON_COUNT:
            self._error_reasons.add(str(error))
        self.record_gaps(
            gap_numbers, str(error) if str(error) in self._error_reasons else "the sender could not save it"
        )

    def record_gaps(self, numbers: AbstractBitMap, reason: str) -> None:
        if not numbers:
            return
        self._unreported_gaps[reason[:MAX_TEXT_LENGTH]] |= numbers
        self._gap_frames |= numbers
        self.change_count += 1

    def get_unsaved_frames(self) -> BitMap:
        """Return the frames that conflicted, or that failed and were not saved later."""
        return (self._failed_frames - self.saved_frames) | self._failed_repeats | self._conflicting_frames

    def get_unreported_table(self) -> bytes:
        """Return as many rows as one request may hold."""
        return bytes(self._unreported_table[: MAX_REPORT_ROW_COUNT * ROW.size])

    @property
    def has_pinned_gaps(self) -> bool:
        return any(map(self._pinned_numbers.intersect, self._unreported_gaps.values()))

    def _remove_gaps(self, frames: BitMap) -> None:
        gaps = {reason: numbers - frames for reason, numbers in self._unreported_gaps.items()}
        self._unreported_gaps = defaultdict(BitMap, {reason: gaps[reason] for reason in gaps if gaps[reason]})

    def _encode_gaps(self) -> list[control.FailedFrames]:
        self._remove_gaps(self.saved_frames)  # The registry may learn of an acknowledgment later than of these gaps.
        gaps = []
        if len(self._unreported_gaps) > MAX_FAILURE_REASON_COUNT:
            self._in_flight_change_count = None
        for reason, numbers in itertools.islice(self._unreported_gaps.items(), MAX_FAILURE_REASON_COUNT):
            numbers.run_optimize()
            count = len(numbers)
            encoded = numbers.serialize()
            while len(encoded) > MAX_GAP_BITMAP_SIZE:
                self._in_flight_change_count = None
                count //= 2
                encoded = numbers[:count].serialize()
            gaps.append(control.FailedFrames(encoded, reason))
        return gaps

    def _encode_retried_frames(self, buffered_frames: BitMap | None) -> bytes | None:
        if not self._gap_frames or not buffered_frames or not (frames := buffered_frames & self._gap_frames):
            return None
        if len(frames.serialize()) > MAX_GAP_BITMAP_SIZE:
            frames.add_range(frames.min(), frames.max())
            frames.run_optimize()
        return frames.serialize()

    def create_report(
        self, session_id: int, stripe_size: int | None, is_final: bool, buffered_frames: BitMap | None = None
    ) -> control.ReportFrames:
        if buffered_frames:  # A refused repeat is no gap while the original may be saved.
            self._remove_gaps(buffered_frames)
        table = self.get_unreported_table()
        self._in_flight_change_count = self.change_count if len(table) == len(self._unreported_table) else None
        failures = self._encode_gaps()
        is_partial = self._in_flight_change_count is None  # A finish can precede the report of the remaining gaps.
        return control.ReportFrames(
            session_id,
            table,
            failures,
            is_final,
            stripe_size=stripe_size,
            needs_adoption=is_final and bool(self._pinned_rows),
            receipt_position=self._receipt_position,
            frame_extent=self.compute_extent_with_gaps() if is_partial else self.frame_extent,
            retried_frames=self._encode_retried_frames(buffered_frames),
        )

    def compute_extent_with_gaps(self) -> int:
        return max([self.frame_extent, *(numbers.max() + 1 for numbers in self._unreported_gaps.values())])

    def create_close_request(self, frame_set_id: int, session_id: int, next_request_key: str) -> control.CloseSender:
        """No later request follows, so its `frame_extent` also covers the gaps that do not fit."""
        return control.CloseSender(
            frame_set_id,
            session_id,
            next_request_key,
            self.compute_extent_with_gaps(),
            self._encode_gaps(),
            self.get_unreported_frames().serialize(),
            self.get_unreported_table(),
        )

    def confirm_report(self, report: control.ReportFrames, receipt: control.ReportReceipt) -> None:
        self._receipt_position = receipt.position
        del self._unreported_table[: len(report.table)]
        for gaps in report.failures:
            self._unreported_gaps[gaps.reason] -= decode_bitmap(gaps.frames)
            if not self._unreported_gaps[gaps.reason]:
                del self._unreported_gaps[gaps.reason]
        if self._in_flight_change_count is not None:
            self.reported_change_count = self._in_flight_change_count
            if len(self._pages) > MAX_PAGE_COUNT:
                self._evict_pages()

    def _evict_pages(self) -> None:
        """Keep the newer half of the cache, and every page with a row that the registry could not return yet."""
        unreported_pages = {number // PAGE_FRAME_COUNT for number in self.get_unreported_frames()}
        for page_index in set(list(self._pages)[: -MAX_PAGE_COUNT // 2]) - unreported_pages:
            del self._pages[page_index]
