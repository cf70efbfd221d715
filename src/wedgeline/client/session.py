"""A sender's session with the registry: the right to write a partition, and what has been saved in it."""

import itertools
import logging
import secrets
import threading
from collections import defaultdict
from collections.abc import Iterable
from typing import Protocol

from pyroaring import BitMap

from wedgeline.client.wakeup import Wakeup
from wedgeline.errors import SessionSealedError, UnavailableError, WedgelineError
from wedgeline.protocol import control
from wedgeline.protocol.limits import MAX_REPORT_ROW_COUNT, MAX_TEXT_LENGTH
from wedgeline.protocol.messages import Position
from wedgeline.protocol.placement import Membership, Partition
from wedgeline.protocol.records import Row, decode_bitmap, pack_rows, unpack_rows
from wedgeline.rpc.registry_client import RegistryClient

logger = logging.getLogger(__name__)

KEEPALIVE_INTERVAL = 0.5
REPORT_INTERVAL = 0.02  # Reports are this far apart, unless one completes a wedge or a flush waits for it.
MAX_FAILURE_REASON_COUNT = 16
PAGE_FRAME_COUNT = 4096
MAX_PAGE_COUNT = 16


class SessionOwner(Protocol):
    """Only `suspend_frames` and `has_unresolved_frames` are called under the lock."""

    def suspend_frames(self) -> None: ...
    def has_unresolved_frames(self) -> bool: ...
    def get_frame_extent(self) -> int: ...
    def resume_frames(self, session_id: int, missing_frames: BitMap) -> None: ...
    def check_repeated_frames(self) -> None: ...
    def fail_frames(self, error: WedgelineError) -> None: ...
    def update_membership(self, membership: Membership) -> None: ...
    def abort(self, cause: Exception) -> None: ...


class SenderSession:
    """Reports from a background thread, and opens a new session when this one has been sealed.

    `lock` is the owner's. It must be held for every method except `load_page`, `start` and `wait_until_ended`.
    While `session_id` is None, nothing may be sent.
    """

    def __init__(
        self,
        registry: RegistryClient,
        run: control.RunInfo,
        partition: Partition,
        timeout: float,
        lock: threading.Condition,
    ) -> None:
        self._registry, self._run, self._partition, self._timeout, self._lock = registry, run, partition, timeout, lock
        self._last_session_id: int | None = None
        self._unreported: dict[int, Row] = {}
        self._attempted: dict[int, Row] = {}  # Failed, but possibly stored: no other bytes may use the address.
        self._failures: defaultdict[str, BitMap] = defaultdict(BitMap)
        self._pages: dict[int, dict[int, Row]] = {}
        self._change_count = self._reported_change_count = 0
        self._receipt_position = Position()
        self._is_ending = self._is_stopped = self._is_reopened = False
        self._has_changes, self._is_urgent, self._has_ended = Wakeup(), Wakeup(), threading.Event()
        self.fatal_error: WedgelineError | None = None
        self.saved_frames, self.lost_frames = BitMap(), BitMap()
        self.frame_count: int | None = None
        self.session_id: int | None = self._open_session()[0]

    @property
    def unreported_frame_count(self) -> int:
        return len(self._unreported)

    def start(self, owner: SessionOwner) -> None:
        self._owner = owner
        threading.Thread(target=self._run_reports, name="wedgeline-reports", daemon=True).start()

    def is_pinned(self, number: int) -> bool:
        return number in self.saved_frames or number in self._attempted

    def find_pinned_row(self, number: int) -> Row | None:
        """Return the row of a pinned frame, or None if `load_page` must fetch it."""
        page = self._pages.get(number // PAGE_FRAME_COUNT, {})
        return self._unreported.get(number) or self._attempted.get(number) or page.get(number)

    def load_page(self, page_index: int) -> None:
        """Fetch and cache the rows of the saved frames in one page."""
        request = control.GetFrameTable(self._run.run_id, page_index * PAGE_FRAME_COUNT, PAGE_FRAME_COUNT, False)
        page = {
            row[0]: row for row in unpack_rows(self._registry.call(request, control.FrameTable, self._timeout).table)
        }
        with self._lock:
            if len(self._pages) >= MAX_PAGE_COUNT:
                del self._pages[next(iter(self._pages))]
            self._pages[page_index] = page

    def record_acknowledged(self, numbers: list[int], rows: list[Row]) -> None:
        self._unreported.update(zip(numbers, rows, strict=True))
        self.saved_frames.update(numbers)
        if self.lost_frames:
            self.lost_frames -= BitMap(numbers)
        wedge_size = self._run.wedge_size
        starts = {number - number % wedge_size for number in (numbers[0], numbers[-1])}
        self._mark_changed(
            len(numbers) >= wedge_size or any(self.saved_frames.contains_range(n, n + wedge_size) for n in starts)
        )

    def record_failed(self, numbers: Iterable[int], reason: str, attempted_rows: Iterable[Row] = ()) -> None:
        self._attempted.update((row[0], row) for row in attempted_rows)
        if reason not in self._failures and len(self._failures) >= MAX_FAILURE_REASON_COUNT:
            reason = "the sender could not save it"
        self._failures[reason[:MAX_TEXT_LENGTH]].update(numbers)
        self._mark_changed(False)

    def mark_sealed(self, session_id: int) -> None:
        if self.session_id == session_id:
            self.session_id = None
            self._owner.suspend_frames()
            self.wake()

    def wake(self) -> None:
        self._is_urgent.set_flag()
        self._has_changes.set_flag()

    def wait_until_reported(self) -> None:
        change_count = self._change_count
        self.wake()
        is_reported = self._lock.wait_for(
            lambda: self._reported_change_count >= change_count or self.fatal_error, self._timeout
        )
        if not is_reported:
            raise self._create_report_error()

    def wait_until_ended(self) -> None:
        """Send the final report, which gives up the partition."""
        self._is_ending = True
        self.wake()
        if not self._has_ended.wait(self._timeout):
            raise self._create_report_error()

    def stop(self) -> None:
        """Without a final report, the registry seals the session and adopts its frames."""
        self._is_stopped = True
        self.wake()

    def abort(self, error: WedgelineError) -> None:
        """End without a final report. Every later frame fails with `error`."""
        self.fatal_error = error
        self.mark_sealed(self.session_id or 0)
        self._has_ended.set()
        self._lock.notify_all()

    def _create_report_error(self) -> UnavailableError:
        return UnavailableError(
            f"the registry did not confirm the sender's report within {self._timeout:g} s "
            f"({self._registry.describe_problems()}); acknowledged frames are safe, and it adopts them when it returns"
        )

    def _mark_changed(self, is_urgent: bool) -> None:
        self._change_count += 1
        if is_urgent:
            self._is_urgent.set_flag()
        self._has_changes.set_flag()

    def _open_session(self) -> tuple[int, BitMap]:
        """Return the session id, and the frames that an earlier session had acknowledged but that are not saved."""
        # An unanswered request may have opened a session. Under another key, a repeat would find the partition held.
        keys, target = self._registry.unanswered_request_keys, (self._run.run_id, self._partition)
        request = control.OpenSession(keys.pop(target, "") or secrets.token_hex(16), *target, self._last_session_id)
        try:
            opened = self._registry.call(request, control.SessionOpened, self._timeout)
        except (UnavailableError, KeyboardInterrupt):
            keys[target] = request.request_key
            raise
        with self._lock:
            self._last_session_id = opened.session_id
            self.saved_frames, self.lost_frames = decode_bitmap(opened.saved_frames), decode_bitmap(opened.lost_frames)
            self.frame_count = opened.frame_count
            missing_frames = BitMap(self._unreported) - self.saved_frames
            self._unreported, self._attempted, self._pages = {}, {}, {}
        return opened.session_id, missing_frames

    def _run_reports(self) -> None:
        while not self._is_stopped and not self._has_ended.is_set():
            is_idle = not self._has_changes.take_flag(KEEPALIVE_INTERVAL)
            self._is_urgent.take_flag(0 if is_idle else REPORT_INTERVAL)
            self._has_changes.take_flag(0)
            try:
                if not self._is_stopped:
                    self._advance_session(is_idle)
            except WedgelineError as error:
                if not isinstance(error, UnavailableError) or self._registry.is_closed:
                    with self._lock:
                        self.abort(error)
                    self._owner.fail_frames(error)
            except Exception as error:
                self._owner.abort(error)

    def _advance_session(self, is_idle: bool) -> None:
        with self._lock:
            session_id = self.session_id
            is_needed = self._owner.has_unresolved_frames() or self._reported_change_count < self._change_count
            # An open session keeps a finished run from draining, so one that nobody asked for ends when it is idle.
            is_unused = is_idle and self._is_reopened and self.frame_count is not None and not is_needed
            if is_unused:
                self.session_id = None
        if session_id is not None:
            self._send_report(session_id, is_unused or (self._is_ending and not is_needed))
            self._owner.check_repeated_frames()
            self._owner.update_membership(self._registry.get_membership())
        elif is_needed:
            logger.info("opening a new sender session", extra={"run": self._run.name})
            self._is_reopened = True
            self._owner.resume_frames(*self._open_session())
            self.wake()
        elif self._is_ending:
            self._has_ended.set()

    def _send_report(self, session_id: int, is_final: bool) -> None:
        with self._lock:
            rows = list(itertools.islice(self._unreported.values(), MAX_REPORT_ROW_COUNT))
            failures = {reason: numbers.copy() for reason, numbers in self._failures.items()}
            is_whole = len(rows) == len(self._unreported)
            change_count = self._change_count
            frame_extent = self._owner.get_frame_extent()
        failed_frames = [control.FailedFrames(numbers.serialize(), reason) for reason, numbers in failures.items()]
        request = control.ReportFrames(
            session_id,
            pack_rows(rows),
            failed_frames,
            is_final,
            receipt_position=self._receipt_position,
            frame_extent=frame_extent,
        )
        try:
            receipt = self._registry.call(request, control.ReportReceipt, self._timeout)
        except SessionSealedError:
            with self._lock:
                self.mark_sealed(session_id)
            return
        with self._lock:
            self._receipt_position = receipt.position
            for row in rows:
                del self._unreported[row[0]]
            for reason, numbers in failures.items():
                self._failures[reason] -= numbers
                if not self._failures[reason]:
                    del self._failures[reason]
            if is_whole:
                self._reported_change_count = change_count
            if is_final:
                self.session_id = None
            if self._is_ending or not is_whole or receipt.is_report_awaited:
                self.wake()
            self._lock.notify_all()
