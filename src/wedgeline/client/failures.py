"""The frames that failed during the life of one sender."""

from collections.abc import Iterable

from pyroaring import BitMap

from wedgeline.client.session import SenderSession
from wedgeline.errors import FrameConflictError, UnsavedFramesError, WedgelineError
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.records import Row, format_ranges, iter_ranges


class FrameFailures:
    """The sender's lock must be held for every method."""

    def __init__(self, run_name: str, session: SenderSession) -> None:
        self._run_name, self._session = run_name, session
        self._failed_frames, self._conflicting_frames = BitMap(), BitMap()
        self._failed_repeats = BitMap()  # Saved before they failed, but perhaps with other bytes.
        self._first_error: WedgelineError | None = None

    def record_failure(self, numbers: list[int], error: WedgelineError, rows: Iterable[Row] = ()) -> None:
        """`rows` are those that a receiver may have stored."""
        self._first_error = self._first_error or error
        if isinstance(error, FrameConflictError):
            self._conflicting_frames.update(numbers)
            return
        self._failed_frames.update(numbers)
        self._failed_repeats |= self._session.saved_frames & BitMap(numbers)
        frame_count = MAX_FRAME_COUNT if self._session.frame_count is None else self._session.frame_count
        if gap_numbers := [number for number in numbers if number < frame_count]:
            self._session.record_failed(gap_numbers, str(error), rows)

    def record_success(self, numbers: list[int]) -> None:
        if self._failed_repeats:
            self._failed_repeats -= BitMap(numbers)

    def get_unsaved_frames(self) -> BitMap:
        """Return the frames that conflicted, or that failed and were not saved later."""
        return (self._failed_frames - self._session.saved_frames) | self._failed_repeats | self._conflicting_frames

    def raise_for_unsaved_frames(self) -> None:
        if unsaved_frames := self.get_unsaved_frames():
            ranges = list(iter_ranges(unsaved_frames))
            raise UnsavedFramesError(
                f"{len(unsaved_frames)} frames of run {self._run_name} failed: {format_ranges(ranges)}; "
                f"the first error was: {self._first_error}",
                ranges,
            )
