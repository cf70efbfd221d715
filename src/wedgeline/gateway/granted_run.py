"""A run that a gateway has started from a granted frame set. It takes frames before the registry knows of it."""

import contextlib
import threading
from collections.abc import Callable
from concurrent.futures import Future

from wedgeline.client.client import Client
from wedgeline.client.run import Run
from wedgeline.gateway.finish_object import FinishObject
from wedgeline.protocol import control
from wedgeline.protocol.messages import unwrap_reply
from wedgeline.rpc.registry_waits import record_registry_wait


class GrantedRun(Run):
    """The constructor sends `request` without waiting. Until the answer, `name` is only the requested name.

    The registry handles the calls of a client in order, so every later call finds the run and its session.
    """

    def __init__(self, client: Client, grant: control.FrameSetGrant, request: control.BindGrant) -> None:
        info = request.creation.describe_runs(grant.frame_set_id, request.primaries, None)[0]
        super().__init__(client.registry, client.records, info)
        self._unused_session = control.SessionOpened(grant.session_id, None, control.EMPTY_BITMAP)
        self.finish_object = FinishObject(client, info, grant.finish_id)
        self._is_answered = threading.Event()
        self._probe: Future[control.Reply] | None = None
        self.binding = client.registry.start_call(request)
        self.binding.add_done_callback(self._apply_answer)

    @property
    def is_binding(self) -> bool:
        return not self._is_answered.is_set()

    @property
    def awaits_answer(self) -> bool:
        """Whether the registry has yet to answer the binding, or the call of `probe_registry`."""
        return self.is_binding or (self._probe is not None and not self._probe.done())

    def probe_registry(self, timeout: float) -> None:
        """Send one call, and wait up to `timeout` for its answer. A repeat does nothing."""
        if self._probe is None:
            self._probe = self.registry.start_call(control.GetRun(self.info.run_id))
            with record_registry_wait(), contextlib.suppress(TimeoutError):
                self._probe.result(timeout)

    def wait_for_binding(self) -> None:
        """Return when `name` is final. Raise the registry's error if it has not created the run."""
        with record_registry_wait():
            self._is_answered.wait()
        unwrap_reply(self.binding.result(), control.RunInfo)

    def call_when_bound(self, callback: Callable[[], None]) -> None:
        """`callback` must not block."""
        self.binding.add_done_callback(lambda call: callback() if isinstance(call.result(), control.RunInfo) else None)

    def _apply_answer(self, call: "Future[control.Reply]") -> None:
        if isinstance(info := call.result(), control.RunInfo):
            self.info, self.name = info, info.name
        self._is_answered.set()
