"""Commits any number of results of one run with the same few messages.

A small result travels inside its commit. A larger one needs a permit, then two synced copies, and then its commit. So
does a small one for which the registry has no space, and answers with a permit instead.
"""

import time
from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from wedgeline.config import Role
from wedgeline.errors import CodeMismatchError, RunNotFoundError, StaleTokenError, WedgelineError
from wedgeline.protocol import control
from wedgeline.protocol.limits import MAX_INLINE_RESULT_SIZE, convert_timeout
from wedgeline.protocol.messages import Failure
from wedgeline.protocol.records import Payload
from wedgeline.rpc.object_upload import OutgoingObject
from wedgeline.rpc.record_client import RETRY_DELAY, RecordClient
from wedgeline.rpc.registry_client import RegistryClient


@dataclass(eq=False, slots=True)
class Commit:
    """The progress of one result. After an error, the same object continues where it stopped."""

    request: control.CommitResult  # The request has no payload.
    payload: Payload
    is_stored: bool = False  # The result has two copies on the receivers.
    is_sent: bool = False  # The registry has been sent all that it needs to accept the result.
    is_accepted: bool = False
    error: WedgelineError | None = None  # The registry has refused the result with this error.

    @property
    def is_decided(self) -> bool:
        return self.is_accepted or self.error is not None

    def set_error(self, error: WedgelineError) -> None:
        token = self.request.result.object_id
        self.error = create_stale_token_error(token, error) if isinstance(error, RunNotFoundError) else error


def create_stale_token_error(token: int, cause: RunNotFoundError) -> StaleTokenError:
    return StaleTokenError(f"token {token} is stale: {cause}")


def commit_results(
    registry: RegistryClient,
    records: RecordClient,
    run: control.RunInfo,
    commits: Sequence[Commit],
    timeout: float,
    is_deferrable: bool = False,
) -> None:
    """Decide each of `commits`. If the registry or the receivers fail, this raises and leaves some undecided.

    A caller that has other work meanwhile passes `is_deferrable`. See `control.UpdateLeases`.
    """
    deadline = time.monotonic() + convert_timeout(timeout)
    needs_permits = registry.credential.role != Role.ADMIN
    requests: dict[Commit, control.CommitResult | control.PermitResult] = {}
    permits: dict[Commit, bytes] = {}
    for commit in commits:
        if commit.is_stored:
            requests[commit] = commit.request
        elif len(commit.payload) <= MAX_INLINE_RESULT_SIZE:
            requests[commit] = replace(commit.request, payload=bytes(commit.payload))
        elif needs_permits:
            requests[commit] = control.PermitResult(commit.request.wedge_index, commit.request.result)
        else:
            permits[commit] = b""
    unpermitted = (commit for commit, request in requests.items() if isinstance(request, control.PermitResult))
    if first_commit := next(unpermitted, None):  # A handshake takes three round trips, which the permit's can cover.
        records.prepare_write(first_commit.request.result, run.primaries)
    if requests:
        permits |= _send_requests(registry, requests, timeout, is_deferrable)
    if not permits:
        return
    objects = [OutgoingObject(commit.request.result, commit.payload, permit) for commit, permit in permits.items()]
    try:
        records.write_objects(objects, run.primaries, round(max(deadline - time.monotonic(), RETRY_DELAY), 2))
    except RunNotFoundError as error:
        for commit in permits:
            commit.set_error(error)
        return
    for commit in permits:
        commit.is_stored = True
    # An upload can outlast `timeout` while it makes progress, so the last call has a whole one.
    _send_requests(registry, {commit: commit.request for commit in permits}, timeout, is_deferrable)


def _send_requests(
    registry: RegistryClient,
    requests: dict[Commit, control.CommitResult | control.PermitResult],
    timeout: float,
    is_deferrable: bool,
) -> dict[Commit, bytes]:
    """Record the registry's decisions, and return the permits of the results that must be stored first."""
    for commit, request in requests.items():
        commit.is_sent = isinstance(request, control.CommitResult)
    is_deferrable &= all(commit.is_sent for commit in requests)  # An upload waits for each permit.
    message = control.UpdateLeases(list(requests.values()), is_deferrable=is_deferrable)
    replies = registry.call(message, control.LeaseUpdates, timeout).replies
    permits = {}
    for commit, reply in zip(requests, replies, strict=True):
        if isinstance(reply, control.WritePermit):
            permits[commit], commit.is_sent = reply.permit, False
        elif isinstance(reply, control.CodeMismatch):
            commit.set_error(CodeMismatchError(reply.reason, reply.name))
        elif isinstance(reply, Failure):
            commit.set_error(reply.to_error())
        else:
            commit.is_accepted = True
    return permits
