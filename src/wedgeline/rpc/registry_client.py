"""The blocking registry client. Calls from any thread go to a `ControlDriver` on one background thread."""

import asyncio
import atexit
import contextlib
import threading
import time
import weakref
from collections.abc import Callable, Hashable, Sequence
from concurrent.futures import Future
from pathlib import Path
from typing import TypeVar

import uvloop

from wedgeline.config import Credential
from wedgeline.errors import RegistryResetError, UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.limits import convert_timeout
from wedgeline.protocol.messages import Failure, Position, describe_reset, unwrap_reply
from wedgeline.protocol.placement import Membership
from wedgeline.protocol.records import decode_bitmap
from wedgeline.rpc.control_channel import OutgoingCall
from wedgeline.rpc.control_driver import CLOSED_MESSAGE, ControlDriver
from wedgeline.rpc.futures import InterruptSafeFuture, start_thread
from wedgeline.rpc.registry_waits import record_registry_wait
from wedgeline.transport.connection import Endpoint, block_sigpipe

DEFAULT_TIMEOUT = 30.0
MAX_WAIT_SECONDS = 60.0  # A longer wait is a sequence of parked requests.
MEMBERSHIP_REFRESH_TIMEOUT = 1.0
CLOSE_TIMEOUT = 1.0
SUSPEND_TIMEOUT = 5.0
SUSPENDED_POLL_INTERVAL = 0.01

_Reply = TypeVar("_Reply")


class RegistryClient:
    """It belongs for good to the registry id of its first answer.

    After a reset, each call fails with `RegistryResetError`, and the first such answer sets `reset_event`. The ids that
    a caller holds therefore never reach the new registry, which issues the same ones. A service creates a new client.
    """

    def __init__(
        self,
        coordinators: Sequence[Endpoint],
        credential: Credential,
        registry_id: str | None = None,
        seen_position: Position | None = None,
        config_path: Path | None = None,
    ) -> None:
        self.credential = credential
        self.is_closed = False
        self.reset_event = threading.Event()
        # A caller leaves the key of an unanswered request here, for the next caller that makes the same request.
        self.unanswered_request_keys: dict[Hashable, str] = {}
        self._driver = ControlDriver(coordinators, credential, registry_id, seen_position, config_path)
        self._channel = self._driver.channel
        self._membership: Membership | None = None
        # This holds the arguments and the result of the latest computation in `get_down_names`.
        self._down_names: tuple[Membership | None, bytes, frozenset[str]] = None, b"", frozenset()
        self._membership_check: Future[control.Reply] | None = None
        self._lock = threading.RLock()  # The lock orders each use of `_loop` before the close.
        self._loop = uvloop.new_event_loop()
        self._task = self._loop.create_task(self._driver.run_forever())
        self._thread = threading.Thread(target=self._run_loop, name="wedgeline-registry", daemon=True)
        _clients[self._thread] = self
        start_thread(self._thread)

    @property
    def registry_id(self) -> str | None:
        return self._channel.registry_id

    @property
    def seen_position(self) -> Position:
        return self._channel.seen_position

    def call(
        self, request: control.Request, reply_type: type[_Reply], timeout: float | None = DEFAULT_TIMEOUT
    ) -> _Reply:
        """Return the reply, or raise the error that it carries. `timeout` is in addition to any `wait_seconds`."""
        return unwrap_reply(self.call_any(request, timeout), reply_type)

    def call_any(self, request: control.Request, timeout: float | None = DEFAULT_TIMEOUT) -> control.Reply:
        timeout = convert_timeout(timeout)
        start_time, future = time.monotonic(), self.start_call(request)
        try:
            with record_registry_wait():
                reply = future.result(timeout + getattr(request, "wait_seconds", 0))
        except TimeoutError:
            if self._channel.is_route_responsive(start_time, time.monotonic()):
                raise UnavailableError(
                    f"the registry is reachable, but has not completed the request within {timeout:g} s "
                    f"({self.describe_problems()}); it may be waiting for etcd or for receivers; "
                    "see `wedgeline status`"
                ) from None
            raise UnavailableError(
                f"the registry did not answer within {timeout:g} s ({self.describe_problems()}); "
                "check that the registry nodes are running"
            ) from None
        finally:
            future.cancel()
        if isinstance(reply, Failure):
            raise reply.to_error()
        return reply

    def start_call(self, request: control.Request) -> "Future[control.Reply]":
        """Return at once. The call is repeated on each new route until it is answered or the future is cancelled.

        An error, and the close of the client, give a `Failure` as the result. Callbacks of the future must not block.
        """
        future: Future[control.Reply] = InterruptSafeFuture()

        def set_result(reply: control.Reply) -> None:
            if isinstance(reply, Failure) and reply.error_type == RegistryResetError.__name__:
                self.reset_event.set()
            if future.set_running_or_notify_cancel():
                future.set_result(reply)

        def abandon_if_cancelled(done_future: "Future[control.Reply]") -> None:
            if done_future.cancelled() and (unanswered_call := call_reference()):
                self._call_on_loop(self._driver.abandon_call, unanswered_call)

        call = OutgoingCall(request, time.monotonic(), set_result)
        call_reference = weakref.ref(call)  # A reference cycle would keep large requests and replies in memory.
        future.add_done_callback(abandon_if_cancelled)
        if not self._call_on_loop(self._driver.start_call, call):
            set_result(Failure.create(UnavailableError(CLOSED_MESSAGE)))
        return future

    def get_membership(self, timeout: float | None = DEFAULT_TIMEOUT) -> Membership:
        """Return the receivers. Once known, they stay available while the registry is down."""
        if self._membership is None or self._membership.version != self._channel.membership_version:
            try:
                timeout = MEMBERSHIP_REFRESH_TIMEOUT if self._membership else timeout
                self._membership = self.call(control.GetMembership(), control.MembershipReply, timeout).membership
            except UnavailableError:
                if self._membership is None:
                    raise
                # The cached membership counts as current until the registry answers again.
                self._channel.membership_version = self._membership.version
        return self._membership

    def get_down_names(self) -> frozenset[str]:
        """Return the receivers that were down at the registry's latest answer, which may be old. Never blocks.

        The membership only grows, so an outdated one maps no index to a wrong name.
        """
        membership, encoded, names = self._down_names
        if membership is not self._membership or encoded != self._channel.down_receivers:
            membership, encoded = self._membership, self._channel.down_receivers
            receivers = membership.receivers if membership else []
            indexes = decode_bitmap(encoded) if encoded else ()
            names = frozenset(receivers[index].name for index in indexes if index < len(receivers))
            self._down_names = membership, encoded, names
        return names

    def check_membership(self) -> None:
        """Ask the registry for the version of the membership, without waiting. Raise an error after a reset.

        Only a reply tells `get_membership` of a change, so a caller that makes no other call needs this one.
        """
        if self.reset_event.is_set():
            raise RegistryResetError(describe_reset(self.registry_id or ""))
        if self._membership_check is None or self._membership_check.done():
            self._membership_check = self.start_call(control.GetMembership())

    def describe_problems(self) -> str:
        return self._channel.describe_problems()

    def close(self) -> None:
        with self._lock:
            self._call_on_loop(self._task.cancel)
            self.is_closed = True
        if threading.current_thread() is not self._thread:
            self._thread.join(CLOSE_TIMEOUT)

    def suspend_loop(self) -> None:
        """Make the background thread wait in `time.sleep`, where finalization ends it safely, instead of in uvloop.

        The loop still polls between two sleeps, because a destructor can make a call until finalization begins.
        """
        is_suspended = threading.Event()

        def block_thread() -> None:
            is_suspended.set()
            time.sleep(SUSPENDED_POLL_INTERVAL)
            self._loop.call_soon(block_thread)

        if self._call_on_loop(block_thread):
            is_suspended.wait(SUSPEND_TIMEOUT)
        else:
            self._thread.join(SUSPEND_TIMEOUT)

    def _call_on_loop(self, function: Callable[..., object], *arguments: object) -> bool:
        """Return False if the client is closed."""
        with self._lock:
            if not self.is_closed:
                self._loop.call_soon_threadsafe(function, *arguments)
            return not self.is_closed

    def _run_loop(self) -> None:
        block_sigpipe()
        with contextlib.closing(self._loop), contextlib.suppress(asyncio.CancelledError):
            self._loop.run_until_complete(self._task)


class _FinalizationGuard:
    """Suspends every event loop after the last exit handler, and before the interpreter's finalization.

    uvloop calls `PyGILState_Ensure` for each event, which is a segmentation fault after finalization. An exit handler
    would suspend the loop too early, because one that the program registered earlier runs later and may use a client.
    `atexit` releases the arguments of its handlers only when all have run, and holds the only reference to this object.
    """

    def __del__(self) -> None:
        for thread in threading.enumerate():  # After `fork`, this omits the threads of the parent.
            if client := _clients.get(thread):
                client.suspend_loop()


_clients = weakref.WeakValueDictionary[threading.Thread, RegistryClient]()
atexit.register(lambda _guard: None, _FinalizationGuard())
