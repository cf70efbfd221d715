"""Executes `UpdateLeases`, the message that carries many lease requests of one client.

Rules:
- Each request goes to the handler that it has by itself, and is one atomic group of writes. The message adds no
  atomicity and no permission, and the refusal of one request has no effect on the others.
- A request that needs a packed part parks the message, which is then executed again from its start. That is safe
  because each request may be repeated. The other requests and the renewals take effect meanwhile.
"""

from collections.abc import Callable
from typing import Any

from wedgeline.errors import WedgelineError
from wedgeline.protocol import control, limits
from wedgeline.protocol.messages import Failure
from wedgeline.registry.parking import NotReadyError, PendingCall, Topic
from wedgeline.registry.runs.scheduler import Scheduler
from wedgeline.registry.state import State


class LeaseUpdater:
    def __init__(self, state: State, scheduler: Scheduler, derive_states: Callable[[], None]) -> None:
        """`derive_states` is the step that the state machine takes after each handler."""
        self._state = state
        self._scheduler = scheduler
        self._derive_states = derive_states
        self._handlers: dict[type, Callable[[PendingCall, Any], Any]] = {
            control.CommitResult: scheduler.commit_result,
            control.PermitResult: scheduler.permit_result,
            control.ReleaseLease: scheduler.release_lease,
            control.RenewLease: scheduler.renew_lease,
        }

    def update_leases(self, call: PendingCall, request: control.UpdateLeases) -> control.Reply | Topic:
        limits.validate_range("the number of requests", len(request.requests), 0, limits.MAX_LEASE_REQUEST_COUNT)
        limits.validate_range("the number of tokens", len(request.renewed_tokens), 0, limits.MAX_RENEWED_TOKEN_COUNT)
        replies: list[control.LeaseReply] = []
        awaited_topic = None
        for lease_request in request.requests:
            try:
                replies.append(self._handlers[type(lease_request)](call, lease_request))
            except NotReadyError as error:
                awaited_topic = error.topic
            except WedgelineError as error:
                replies.append(Failure.create(error))
            self._derive_states()
            self._state.batches.end_group()
        closed_tokens = self._scheduler.renew_leases(call.client_id, request.renewed_tokens)
        return awaited_topic or control.LeaseUpdates(replies, closed_tokens)
