"""The frame writer: each frame stays in a bounded buffer until it is acknowledged or has failed."""

import threading
import time
from collections.abc import Iterable
from concurrent.futures import Future
from typing import Literal, Self

import msgspec

from wedgeline.client.dispatcher import FrameDispatcher
from wedgeline.client.future import FrameFuture, resolve_futures
from wedgeline.client.validation import validate_frame
from wedgeline.errors import InvalidRequestError, UnavailableError, WedgelineError
from wedgeline.protocol import control
from wedgeline.protocol.limits import validate_range
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import Payload
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT, RegistryClient

# At 9.9 GB/s, every frame waits out a 0.25 s failover (2.5 GB) on top of 0.1 s of acknowledgment latency.
DEFAULT_BUFFER_BYTES = 4 << 30
# A frame may be irreplaceable, so by default it outlasts the reboot of a host.
# It fails sooner only once a thread has waited `AWAITED_FRAME_TIMEOUT` for an outcome, in one call.
DEFAULT_FRAME_TIMEOUT = 600.0
AWAITED_FRAME_TIMEOUT = DEFAULT_TIMEOUT

OverflowPolicy = Literal["block", "refuse"]


class SenderStatus(msgspec.Struct, frozen=True):
    buffered_bytes: int
    buffered_frame_count: int
    acknowledged_frame_count: int
    failed_frame_count: int
    resent_bytes: int
    problem: str | None  # Why the buffered frames are waiting.


class Sender:
    """Thread-safe. The callbacks of a future run on a network thread, and must not block."""

    def __init__(
        self,
        registry: RegistryClient,
        run: control.RunInfo,
        partition: Partition,
        buffer_bytes: int,
        on_overflow: OverflowPolicy,
        timeout: float | None,
    ) -> None:
        if on_overflow not in ("block", "refuse"):
            raise InvalidRequestError(f"on_overflow is {on_overflow!r}, expected 'block' or 'refuse'")
        validate_range("buffer_bytes", buffer_bytes, 1, 1 << 50)
        self._frame_timeout, timeout = timeout, DEFAULT_TIMEOUT if timeout is None else timeout
        validate_range("timeout", timeout, 0.1, 1e9)
        self._wait_start_times: dict[int, float] = {}
        self._partition, self._is_closed = partition, False
        self._lock = threading.RLock()
        self._changed = threading.Condition(self._lock)
        self._dispatcher = FrameDispatcher(
            registry,
            run,
            partition,
            buffer_bytes,
            on_overflow == "block",
            timeout,
            self._get_frame_timeout,
            self._changed,
        )
        self._session, self._buffer = self._dispatcher.session, self._dispatcher.buffer

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _: object, exception: BaseException | None, __: object) -> None:
        try:
            self.close()
        except WedgelineError as error:
            if exception is None:
                raise
            exception.add_note(f"While closing the sender: {error}")

    def send_frame(self, frame_number: int, payload: Payload, copy: bool = True) -> Future[None]:
        """Queue one frame. The future is resolved when two receivers have synced it, or holds the error.

        A mutable `payload` is copied. With `copy=False` it is not, and must stay unchanged until the future is done.
        """
        number, payload = validate_frame(frame_number, payload, copy, self._partition)
        future: FrameFuture = FrameFuture()
        future.wait_start_times = self._wait_start_times
        with self._lock:
            while True:
                if self._is_closed:
                    raise InvalidRequestError("the sender is closed")
                if self._dispatcher.buffer_new_frame(number, payload, future):
                    return future
                if (resolutions := self._dispatcher.admit_frame(number, payload, future)) is not None:
                    break
                self._changed.wait()
        for resolution in resolutions:
            resolve_futures(*resolution)
        return future

    def send_frames(self, first_frame: int, payloads: Iterable[Payload], copy: bool = True) -> list[Future[None]]:
        return [self.send_frame(number, payload, copy) for number, payload in enumerate(payloads, first_frame)]

    def report_gaps(self, frame_numbers: Iterable[int], reason: str) -> None:
        """Tell the registry why frames will not be sent, so that status shows `reason` for their gaps."""
        with self._lock:
            self._session.record_failed(frame_numbers, reason)

    def flush(self) -> None:
        """Wait until each frame sent so far is acknowledged or has failed, and the registry knows it."""
        with self._lock:
            self._buffer.submit_filling_batches(float("inf"))
            futures = self._buffer.list_futures()
        start_time = time.monotonic()
        for future in futures:
            future.wait_until_done(start_time)
        with self._lock:
            self._session.wait_until_reported()

    def close(self) -> None:
        """Flush and give up the partition. Raises `UnsavedFramesError` if frames failed and were not saved later."""
        with self._lock:
            if self._is_closed:
                return
            self._is_closed = True
            self._changed.notify_all()
        try:
            self.flush()
            self._session.wait_until_ended()
        except UnavailableError:
            if not self.get_status().failed_frame_count:
                raise
        finally:
            with self._lock:
                self._session.stop()
            self._dispatcher.fail_frames(UnavailableError("the sender was closed before the acknowledgment"))
        with self._lock:
            self._dispatcher.failures.raise_for_unsaved_frames()

    def get_status(self) -> SenderStatus:
        with self._lock:
            return SenderStatus(
                self._buffer.byte_count,
                self._buffer.frame_count + self._buffer.repeated_frame_count,
                self._dispatcher.acknowledged_frame_count,
                len(self._dispatcher.failures.get_unsaved_frames()),
                self._dispatcher.replicator.resent_bytes,
                self._dispatcher.describe_problems(),
            )

    def _get_frame_timeout(self) -> float:
        latest_start_time = time.monotonic() - AWAITED_FRAME_TIMEOUT
        is_awaited = any(start_time <= latest_start_time for start_time in self._wait_start_times.copy().values())
        return self._frame_timeout or (AWAITED_FRAME_TIMEOUT if is_awaited else DEFAULT_FRAME_TIMEOUT)
