"""The frame writer: each frame stays in a bounded buffer until it is acknowledged or has failed."""

import logging
import operator
import secrets
import sys
import threading
import time
from collections.abc import Callable, Iterable, Mapping, MutableSequence, Sequence
from concurrent.futures import Future
from typing import TYPE_CHECKING, Any, Literal, Self

import msgspec

from wedgeline.errors import InvalidRequestError, UnavailableError, UnsavedFramesError, WedgelineError
from wedgeline.fork_safety import FORK_LOCK
from wedgeline.protocol import control
from wedgeline.protocol.codec import encode_value
from wedgeline.protocol.frame_numbers import convert_frame_numbers
from wedgeline.protocol.limits import (
    MAX_FRAME_COUNT,
    MAX_FRAME_SIZE,
    convert_timeout,
    convert_to_integer,
    validate_range,
    validate_type,
)
from wedgeline.protocol.payloads import get_byte_view
from wedgeline.protocol.placement import MAX_STRIPE_BYTES, Partition
from wedgeline.protocol.records import Payload, format_ranges, iter_ranges
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT, RegistryClient
from wedgeline.rpc.registry_waits import record_registry_wait
from wedgeline.sender import events
from wedgeline.sender.core import State
from wedgeline.sender.driver import IMAGE_BATCH_DELAY, OutcomeCallback, SenderDriver
from wedgeline.sender.failover import ResendCause
from wedgeline.sender.futures import FutureList, Waiter
from wedgeline.sender.pool import is_pooled
from wedgeline.sender.remote import RemotePayload

if TYPE_CHECKING:
    from numpy.typing import NDArray

    from wedgeline.formats.image_format import ImageFormat
    from wedgeline.sender.images import ImageWriter

logger = logging.getLogger(__name__)

# At 9.9 GB/s, every frame waits out a 0.25 s failover (2.5 GB) on top of 0.1 s of acknowledgment latency.
DEFAULT_BUFFER_BYTES = 4 << 30
DEFAULT_FRAME_TIMEOUT = 600.0  # A frame may be irreplaceable, so by default it outlasts the reboot of a host.
MAX_GAP_REASON_COUNT = 200
SHED_TIMEOUT = 2.0  # The thread of a closed sender may have ended.
INTERRUPTS = (KeyboardInterrupt, SystemExit)  # The handlers of SIGINT and SIGTERM raise these exceptions.

OverflowPolicy = Literal["block", "refuse"]

_get_view_layout = operator.attrgetter("obj.__class__", "format", "strides")
_FLAT_BYTES_LAYOUT = bytes, "B", (1,)


def _create_reentrancy_error(method_name: str) -> InvalidRequestError:
    return InvalidRequestError(
        f"a signal handler called {method_name} inside another call of this sender, which would wait for ever; "
        "raise an exception in the handler, and close the sender with `with` or in `finally`"
    )


class SenderStatus(msgspec.Struct, frozen=True):
    buffered_bytes: int
    buffered_frame_count: int
    acknowledged_frame_count: int
    failed_frame_count: int
    resent_bytes: int
    problem: str | None  # The problem says why frames are delayed. It is None while they flow.
    resent_bytes_by_cause: dict[ResendCause, int] = {}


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
        get_image_format: Callable[[], "ImageFormat | None"],
        opened: control.SessionOpened | None = None,
    ) -> None:
        """`opened` is a session that the registry has granted in advance, and that no sender has used."""
        with FORK_LOCK:
            from wedgeline.sender.streams import load_kernels  # Only a process with a sender needs LLVM.

        if not isinstance(on_overflow, str) or on_overflow not in ("block", "refuse"):
            raise InvalidRequestError(f"on_overflow is {on_overflow!r}, expected 'block' or 'refuse'")
        validate_range("buffer_bytes", buffer_bytes, 1, 1 << 50)
        buffer_bytes = int(buffer_bytes)
        validate_type("partition", partition, Partition)
        timeout = None if timeout is None else convert_timeout(timeout)
        self._registry = registry
        self._run = run
        self._partition = partition
        self._call_timeout = DEFAULT_TIMEOUT if timeout is None else timeout
        validate_range("timeout", self._call_timeout, 0.1, 1e9)
        registry.get_membership(self._call_timeout)
        is_blocking, frame_timeout = on_overflow == "block", timeout or DEFAULT_FRAME_TIMEOUT
        load_kernels()  # This precedes the session, which needs heartbeats.
        opened = opened or self._open_session()
        self._driver = SenderDriver(registry, run, partition, opened, buffer_bytes, is_blocking, frame_timeout)
        self._intake = self._driver.intake
        self._get_image_format = get_image_format
        self._gap_reasons: set[str] = set()
        self._gap_extent = 0
        self._thread_state = threading.local()
        self._image_writer: ImageWriter | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _: object, exception: BaseException | None, __: object) -> None:
        if hasattr(self._thread_state, "has_closed"):  # This thread already has the outcome.
            return
        self._driver.core.may_have_successor |= exception is not None  # A retry may send the remaining frames.
        try:
            self._close(interrupt_count=int(isinstance(exception, KeyboardInterrupt)))
        except WedgelineError as error:
            if exception is None:
                raise
            exception.add_note(f"While closing the sender: {error}")

    def allocate_frame(self, size: int) -> memoryview:
        """Return a writable buffer with arbitrary contents. `send_frame` takes its only view without a copy."""
        size = convert_to_integer("size", size)
        validate_range("the size of a frame", size, 1, MAX_FRAME_SIZE)
        self._intake.require_open()
        return self._driver.loop.pool.allocate_buffer(size)

    def send_frame(self, frame_number: int, payload: Payload, copy: bool = True) -> Future[None]:
        """Queue one frame. The future is resolved when two receivers have synced it, or holds the error.

        A view from `allocate_frame` is released, and is copied only if another view or array refers to its buffer.
        Any other mutable `payload` is copied. With `copy=False` neither happens, and the payload must stay unchanged
        until the future is done.
        """
        # A view of its own, because the caller may release `payload`.
        frame: Payload = payload if type(payload) is bytes else get_byte_view("payload", payload)
        is_mutable = copy and type(frame) is memoryview and type(frame.obj) is not bytes
        if not is_mutable and type(frame_number) is int and (future := self._intake.extend_batch(frame_number, frame)):
            return future
        number = self._validate_frame(frame_number, len(frame))
        if is_mutable and type(payload) is memoryview and is_pooled(payload):
            self._intake.require_open()  # This check precedes the release, so that the caller keeps the frame.
            del frame  # It would count as another view of the buffer.
            frame = self._driver.loop.pool.take_buffer(payload)
        elif is_mutable:
            frame = self._driver.loop.pool.copy_payload(memoryview(frame))
        return self._add_frame(number, frame)

    def send_frames(
        self, first_frame: int, payloads: Iterable[Payload], copy: bool = True
    ) -> MutableSequence[Future[None]]:
        """Queue consecutive frames, and return their futures. A list of `bytes` costs no Python call for each frame."""
        first_frame = convert_to_integer("first_frame", first_frame)
        if not hasattr(payloads, "__getitem__"):  # A ctypes array is iterable only through that.
            validate_type("payloads", payloads, Iterable)
        if not isinstance(payloads, list | tuple):  # An iterator may be slow, or may reuse one buffer.
            return [self.send_frame(number, payload, copy) for number, payload in enumerate(payloads, first_frame)]
        futures, index = FutureList(), 0
        while index < len(payloads):
            number, first_payload = first_frame + index, payloads[index]
            size = len(first_payload) if isinstance(first_payload, bytes | memoryview) else MAX_FRAME_SIZE
            stripe = payloads[index : index + self._intake.count_stripe_frames(number, size)]
            index += len(stripe)
            futures.parts.append(
                self._send_stripe(range(number, number + len(stripe)), stripe)
                or [self.send_frame(*frame, copy) for frame in enumerate(stripe, number)]
            )
        return futures

    def send_image(
        self, frame_number: int, array: "NDArray[Any]", metadata: Mapping[str, Any] | None = None, copy: bool = True
    ) -> Future[None]:
        """Like `send_frame`, for an array with the shape and dtype of the run's `image_format`.

        The image is encoded before this returns, so the caller may then reuse `array`, whatever the value of `copy`.
        """
        writer = self._image_writer or self._create_image_writer()
        number = self._validate_frame(frame_number, writer.encoder.image_size)
        array = writer.encoder.validate_array(array)
        payload = writer.create_payload(writer.encoder.encode_header(number, metadata), array, self._driver.loop.pool)
        if self._intake.stripe_size is None:
            self._driver.propose_stripe_size(writer.choose_stripe_size(len(payload), self._run.wedge_size))
        return self._add_frame(number, payload)

    def send_remote_frames(
        self, frame_numbers: list[int], payloads: Sequence[RemotePayload], holder_stripe_size: int = 1
    ) -> Sequence[Future[None]]:
        """For a caller with a buffer of its own: queue frames whose bytes other processes hold and send, or none.

        Each stripe of `holder_stripe_size` frames has one holder, so a new run gets stripes that fit into two.
        """
        numbers = list(map(self._validate_frame, frame_numbers, map(len, payloads)))
        if self._intake.stripe_size is None and holder_stripe_size > 1:
            sizes = range(min(holder_stripe_size, MAX_STRIPE_BYTES // payloads[0].size), 0, -1)
            self._driver.propose_stripe_size(next((size for size in sizes if 2 * holder_stripe_size % size == 0), 1))
        return self._intake.add_remote_frames(numbers, payloads)

    def report_gaps(self, frame_numbers: Iterable[int], reason: str) -> None:
        """Tell the registry why frames will not be sent, so that status shows `reason` for their gaps."""
        validate_type("reason", reason, str)
        encode_value(reason)
        numbers = convert_frame_numbers("frame_numbers", frame_numbers)
        if reason not in self._gap_reasons and len(self._gap_reasons) >= MAX_GAP_REASON_COUNT:
            raise InvalidRequestError(
                f"this sender has reported {MAX_GAP_REASON_COUNT} distinct reasons, which is the limit; repeat one"
            )
        self._intake.require_open()
        self._gap_reasons.add(reason)
        if numbers:
            with self._driver.core_lock:
                self._gap_extent = max(self._gap_extent, numbers.max() + 1)
        self._intake.post_event(events.GapsReported(numbers, reason))

    def shed_frames(self, byte_count: int) -> bool:
        """For a caller with a buffer of its own: give up unsent frames of wedges that have a gap, to free `byte_count`.

        Return whether there were any. Their outcome is `FrameRefusedError`, and is delivered before this returns.
        """
        self._driver.loop.check_caller("shed_frames")
        has_shed_frames, waiter = False, Waiter()

        def shed_on_loop() -> None:
            nonlocal has_shed_frames
            has_shed_frames = self._driver.shed_frames(byte_count)
            waiter.notify()

        self._driver.loop.call_soon(shed_on_loop)
        return waiter.wait_for_notification(time.monotonic() + SHED_TIMEOUT) and has_shed_frames

    def attach_buffer(self, get_occupancy: Callable[[], float], on_outcome: OutcomeCallback) -> None:
        """For a caller with a buffer of its own, which decides what to drop: a send then blocks, and refuses nothing.

        Receivers slow background traffic as `get_occupancy` nears 1. Each frame is in one call of `on_outcome`, which
        runs like the callback of a future. Such a caller may continue with another sender, so its close makes no unsent
        frame optional.
        """
        self._driver.core.may_have_successor = True
        self._driver.get_caller_occupancy = get_occupancy
        self._driver.on_outcome = on_outcome
        self._intake.is_blocking = True

    def flush(self) -> None:
        """Wait until each frame sent so far is acknowledged or has failed, and the registry knows it."""
        self._check_caller("flush")
        self._wait_for_report(is_final=False)

    def wait_for_outcomes(self) -> None:
        """For a caller with a buffer of its own: like `flush`, but without waiting for the registry to know."""
        self._check_caller("wait_for_outcomes")
        self._wait_for_outcomes(is_final=False)

    def close(self) -> None:
        """Flush and give up the partition. Raises `UnsavedFramesError` if frames failed and were not saved later."""
        self._close(interrupt_count=0)

    def _close(self, interrupt_count: int) -> None:
        """Every caller waits for the outcome. The first interrupt is raised after the flush, and the second ends it."""
        self._check_caller("close")
        cause: BaseException | None = None
        while True:
            try:
                if cause:
                    logger.warning("saving the buffered frames of run %s; Ctrl-C again gives them up", self._run.name)
                self._intake.close()
                self._wait_for_report(is_final=True)
                break
            except BaseException as error:
                cause, interrupt_count = error, interrupt_count + 1
                if interrupt_count > 1 or not isinstance(error, INTERRUPTS):
                    self._abort()
                    break
        self._image_writer = None  # This frees its scratch buffers.
        self._thread_state.has_closed = True
        unsaved_error = self._create_unsaved_error()
        if cause and unsaved_error and not isinstance(cause, UnavailableError):
            cause.add_note(f"While closing the sender: {unsaved_error}")
            raise cause from unsaved_error
        if failure := unsaved_error or cause:
            raise failure

    def _check_caller(self, method_name: str) -> None:
        """Must not block: an interrupt in here skips the flush of `_close`."""
        self._driver.loop.check_caller(method_name)
        if sys.is_finalizing() and self._driver.core.state is not State.CLOSED:
            raise UnavailableError(
                f"{method_name} was called after the interpreter's exit had stopped the sender's threads, so buffered "
                f"frames of run {self._run.name} may be unsaved; close the sender earlier, as `with` does"
            )
        if self._driver.core_lock._is_owned() or self._intake.is_locked_by_caller:  # type: ignore[attr-defined]
            raise _create_reentrancy_error(method_name)

    def _create_unsaved_error(self) -> UnsavedFramesError | None:
        with self._driver.core_lock:
            ledger = self._driver.core.ledger
            unsaved_frames = ledger.get_unsaved_frames() | self._intake.get_failed_frames()
        if not unsaved_frames:
            return None
        ranges = list(iter_ranges(unsaved_frames))
        return UnsavedFramesError(
            f"{len(unsaved_frames)} frames of run {self._run.name} failed: {format_ranges(ranges)}; "
            f"the first error was: {ledger.first_error}",
            ranges,
        )

    def get_status(self) -> SenderStatus:
        usage, repeat_usage, core = self._intake.usage, self._intake.repeat_usage, self._driver.core
        # With several frames, bytes past the limit are those of displaced frames, which are being given up.
        byte_count = min(usage.byte_count, usage.byte_limit) if usage.frame_count > 1 else usage.byte_count
        with self._driver.core_lock:
            return SenderStatus(
                byte_count + repeat_usage.byte_count,
                usage.frame_count + repeat_usage.frame_count,
                core.ledger.acknowledged_frame_count,
                len(core.ledger.get_unsaved_frames() | self._intake.get_failed_frames()),
                core.failover.resent_bytes,
                core.find_problem(),
                dict(core.failover.resent_bytes_by_cause),
            )

    def _open_session(self) -> control.SessionOpened:
        # An unanswered request may have opened a session. Its cancellation seals that, so a repeat needs a new key.
        keys, target = self._registry.unanswered_request_keys, (self._run.run_id, self._partition)
        if cancelled_key := keys.pop(target, ""):  # The first cancellation may have overtaken its request.
            self._registry.start_call(control.CancelClaim(cancelled_key))
        request = control.OpenSession(secrets.token_hex(16), *target)
        try:
            return self._registry.call(request, control.SessionOpened, self._call_timeout)
        except (UnavailableError, KeyboardInterrupt):
            self._registry.start_call(control.CancelClaim(request.request_key))
            keys[target] = request.request_key
            raise

    def _create_image_writer(self) -> "ImageWriter":
        with FORK_LOCK:
            from wedgeline.sender.images import ImageWriter  # Imports NumPy, which opaque frames do not need.

        if (image_format := self._get_image_format()) is None:
            raise InvalidRequestError(f"run {self._run.name} has no image_format; pass one to create_run")
        self._intake.require_open()
        self._driver.batch_delay = IMAGE_BATCH_DELAY
        with FORK_LOCK:  # cbor2 initializes itself under a lock of its own when it first encodes a header.
            self._image_writer = writer = ImageWriter(image_format)
        return writer

    def _add_frame(self, number: int, frame: Payload) -> Future[None]:
        """Queue a `frame` whose `number` is valid, and whose bytes need no copy."""
        if future := self._intake.extend_batch(number, frame):
            return future
        block_size = self._partition.block_size if self._partition.count > 1 else MAX_FRAME_COUNT
        return self._intake.add_frame(number, frame, min(number - number % block_size + block_size, MAX_FRAME_COUNT))

    def _validate_frame(self, number: int, size: int) -> int:
        if type(number) is not int:
            number = convert_to_integer("frame_number", number)
        if not (0 <= number < MAX_FRAME_COUNT and 0 < size <= MAX_FRAME_SIZE):
            validate_range("frame_number", number, 0, MAX_FRAME_COUNT - 1)
            validate_range("the size of a frame", size, 1, MAX_FRAME_SIZE)
        if self._partition.count > 1 and number not in self._partition:
            raise InvalidRequestError(f"frame {number} is outside this sender's {self._partition}")
        return number

    def _send_stripe(self, numbers: range, payloads: Sequence[Payload]) -> Iterable[Future[None]] | None:
        """Queue valid, immutable frames in one step. Return None if each needs `send_frame`."""
        partition, types = self._partition, set(map(type, payloads))
        if len(numbers) == 1 or numbers.start < 0 or numbers.stop > MAX_FRAME_COUNT:
            return None
        if partition.count > 1 and (
            numbers[0] not in partition or numbers[0] // partition.block_size != numbers[-1] // partition.block_size
        ):
            return None
        if types == {memoryview} and set(map(_get_view_layout, payloads)) == {_FLAT_BYTES_LAYOUT}:
            payloads = list(map(operator.itemgetter(slice(None)), payloads))  # The caller may release its own views.
        elif types != {bytes}:
            return None
        return self._intake.add_stripe(numbers, payloads, sum(map(len, payloads))) if all(payloads) else None

    def _wait_for_report(self, is_final: bool) -> None:
        if sys.is_finalizing():  # The core is closed, but its thread may have stopped before it detached the driver.
            return
        waiter = self._wait_for_outcomes(is_final)
        with record_registry_wait():
            is_reported = waiter.wait_for_notification(time.monotonic() + self._call_timeout)
        if not is_reported:
            raise UnavailableError(
                f"the registry did not confirm the sender's report within {self._call_timeout:g} s "
                f"({self._registry.describe_problems()}); "
                "acknowledged frames are safe, and it adopts them when it returns"
            )
        self._report_extent_after_abort()

    def _report_extent_after_abort(self) -> None:
        """An aborted sender has no session to report in, but a derived frame count must cover its later frames."""
        core, frame_extent = self._driver.core, max(self._intake.frame_extent, self._gap_extent)
        if (request := core.abort_request) and request.frame_extent < frame_extent and not self._registry.is_closed:
            request = msgspec.structs.replace(request, frame_extent=frame_extent)
            self._registry.call(request, control.Done, self._call_timeout)
            core.abort_request = request

    def _wait_for_outcomes(self, is_final: bool) -> Waiter:
        """Return a waiter that is notified when the registry knows the outcomes."""
        waiter = Waiter()
        self._intake.post_event(events.FlushRequested(waiter, is_final))
        waiter.wait_for_notification()
        return waiter

    def _abort(self) -> None:
        """Without a final report, the registry seals the session and adopts its frames."""
        self._intake.post_event(events.Aborted(UnavailableError("the sender was closed before the acknowledgment")))
        self._wait_for_outcomes(is_final=True)
