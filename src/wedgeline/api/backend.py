"""What the HTTP API asks of the registry and of the gateway. Every method blocks, and is thread-safe."""

import contextlib
import itertools
import threading
from typing import Literal, TypeVar

import msgspec

from wedgeline.client.client import Client
from wedgeline.client.run import Run
from wedgeline.config import ClusterConfig
from wedgeline.errors import PreconditionError, RunNotFoundError, UnavailableError, WedgelineError
from wedgeline.formats.continuation import GATEWAY_SOURCES
from wedgeline.protocol import control, next_run
from wedgeline.protocol.messages import unwrap_reply
from wedgeline.protocol.status import Health, RunRow, RunStatus
from wedgeline.transport.connection import CONNECTION_ERRORS, Connection, Endpoint, describe_error

GAP_LIMIT = 100
REPLY_DECODER = msgspec.msgpack.Decoder[next_run.GatewayReply](next_run.GatewayReply)

_Reply = TypeVar("_Reply")


class GatewayNotRunningError(UnavailableError):
    """No process listens on the control port, so no gateway holds settings."""


class RunSummary(RunRow, frozen=True, array_like=False):
    """One row of `wedgeline run list`. `title` is the run's most important finding, such as `Complete`."""


class RunPage(msgspec.Struct):
    """Runs, oldest first. `next_after` is the parameter `after` of the next page, or null after the last run."""

    runs: list[RunSummary]
    next_after: str | None  # It is text, because JavaScript would round a run id.


class State(msgspec.Struct):
    """`state` is `ready` while the gateway holds the settings of the next run, so the detector may be armed.

    Otherwise it is `acquiring` while a series is open or not completely saved, `idle`, or `unavailable` with the cause
    in `gateway_problem`. `health` and `summary` are those of `wedgeline status`.
    """

    state: Literal["idle", "ready", "acquiring", "unavailable"]
    gateway: next_run.GatewayState | None
    gateway_problem: str | None
    health: Health
    summary: str


def has_final_result(status: RunStatus) -> bool:
    """Return whether the run and its stages are drained, and `is_complete` and the groups are current for each."""
    statuses = status, *status.stage_statuses
    return all(each.is_drained and each.are_copies_counted and not each.are_groups_lagging for each in statuses)


def find_run_problem(run: Run, status: RunStatus) -> str | None:
    """Return why a gateway's run is not processed as it was asked for, however long a client waits.

    The run itself has these facts, so they outlast the gateway.
    """
    if run.metadata.get("source") not in GATEWAY_SOURCES:
        return None
    if problem := status.settings_error or status.geometry_error or status.attachment_error:
        return problem
    if run.processor is None and run.metadata.get("is_ambiguous"):
        return "it has no processor, because it may hold images of two series with the same ids"
    if run.processor is None and run.metadata.get("start_message") == "missing":
        return "it has no processor, because its start message is missing"
    return f"it is paused: {status.pause_reason}" if status.pause_reason and status.is_finished else None


def _get_gateway_delay(request: next_run.GatewayRequest) -> float:
    """Return for how long the gateway may wait for others before it answers `request`."""
    is_change = isinstance(request, next_run.SetNextRun | next_run.WithdrawNextRun)
    return next_run.NAME_CHECK_TIMEOUT + (2 * next_run.CONFIRMATION_TIMEOUT if is_change else 0.0)


class Backend:
    def __init__(self, config: ClusterConfig, gateway_address: Endpoint | None, timeout: float) -> None:
        self._config, self._gateway_address, self.timeout = config, gateway_address, timeout
        self._client = Client(config)
        self._credential = config.load_credential()
        self._lock = threading.Lock()
        self.is_stopping = False  # The command sets this when it gets a signal.

    def close(self) -> None:
        self._client.close()

    def get_client(self) -> Client:
        """Return a client of the present registry, which a reset replaces."""
        with self._lock:
            if self._client.registry.reset_event.is_set():
                self._client.close()
                self._client = Client(self._config)
            return self._client

    def call_gateway(self, request: next_run.GatewayRequest, reply_type: type[_Reply]) -> _Reply:
        if (address := self._gateway_address) is None:
            raise PreconditionError(
                "the API has no gateway; start `wedgeline gateway` with --control HOST:PORT, "
                "and `wedgeline api` with --gateway HOST:PORT"
            )
        try:
            with contextlib.closing(Connection.open(address, self._credential, self.timeout)) as connection:
                connection.set_timeouts(self.timeout + _get_gateway_delay(request), self.timeout)
                connection.send_message(request)
                reply = connection.receive_message(REPLY_DECODER)
        except CONNECTION_ERRORS as error:
            error_type = GatewayNotRunningError if isinstance(error, ConnectionRefusedError) else UnavailableError
            raise error_type(
                f"the gateway at {address.host}:{address.port} did not answer ({describe_error(error)}); "
                "check that it runs with that address as --control"
            ) from None
        return unwrap_reply(reply, reply_type)

    def get_state(self) -> State:
        try:
            status = self.get_client().get_status(self.timeout)
            health, summary = status.health, status.summary
        except WedgelineError as error:
            health, summary = Health.CRITICAL, str(error)
        try:  # The gateway is asked last, so that its answer is current.
            gateway = self.call_gateway(next_run.GetGatewayState(), next_run.GatewayState)
        except WedgelineError as error:
            return State("unavailable", None, str(error), health, summary)
        if gateway.next_run and gateway.next_run.state == "ready":
            return State("ready", gateway, None, health, summary)
        return State("acquiring" if gateway.active_series_count else "idle", gateway, None, health, summary)

    def list_runs(self, where: dict[str, str], after_run_id: int, limit: int) -> RunPage:
        registry = self.get_client().registry
        rows: list[RunRow] = []
        while len(rows) <= limit:
            request = control.ListRunRows(rows[-1].run_id if rows else after_run_id, where)
            if not (page := registry.call(request, control.RunRowList, self.timeout).rows):
                break
            rows += page
        summaries = [RunSummary(*msgspec.structs.astuple(row)) for row in rows[:limit]]
        return RunPage(summaries, str(rows[limit - 1].run_id) if len(rows) > limit else None)

    def get_run_to_change(self, name: str) -> Run:
        """Raise `PreconditionError` if a scan has asked for `name`, but another run has it.

        The scan's labels, finish or frame metadata would otherwise go to that other run.
        """
        run = self.get_client().get_run(name, self.timeout)
        self._check_name_collision(name)
        return run

    def get_run_status(self, name: str) -> RunStatus:
        return self.get_client().get_run(name, self.timeout).get_status(GAP_LIMIT, self.timeout)

    def find_run_status(self, name: str) -> RunStatus | None:
        """Like `get_run_status`, but return None while the gateway has settings with `name` that have no run yet.

        Raise `PreconditionError` if those settings have not produced the run that they describe. Only the gateway knows
        the settings that it holds, so raise `UnavailableError` if it may be running and does not answer.
        """
        settings_status = gateway_error = None
        if self._gateway_address is not None:
            try:
                settings_status = self.call_gateway(next_run.GetNextRun(name), next_run.NextRunReply).status
            except GatewayNotRunningError as error:
                gateway_error = error
        if settings_status and settings_status.problem:
            raise PreconditionError(settings_status.problem)
        if settings_status and settings_status.state != "created":
            return None
        try:
            run = self.get_client().get_run(name, self.timeout)
        except RunNotFoundError:
            self._wait_for_earlier_runs()
            try:
                run = self.get_client().get_run(name, self.timeout)
            except RunNotFoundError:
                if settings_status or self._gateway_address is None:
                    raise
                raise gateway_error or RunNotFoundError(
                    f"no run is named {name}, and the gateway has no settings with that name; a restart of the gateway "
                    "loses the settings of the next run, whose series then gets the gateway's options"
                ) from None
        status = run.get_status(GAP_LIMIT, self.timeout)
        if settings_status is None and self._gateway_address is not None:
            if has_final_result(status):
                self._wait_for_earlier_runs()
            self._check_name_collision(name)
        if problem := find_run_problem(run, status):
            raise PreconditionError(f"run {name} is not processed as asked: {problem}")
        return status

    def _wait_for_earlier_runs(self) -> None:
        """The registry may be about to create a run that a gateway has started during an outage, and before its end."""
        self.get_client().registry.call(control.AwaitEarlierRuns(), control.Done, self.timeout)

    def _check_name_collision(self, name: str) -> None:
        """Raise `PreconditionError` if settings with `name` have produced a run with a numbered name."""
        client = self.get_client()
        with contextlib.suppress(RunNotFoundError):
            for number in itertools.count(2):
                run = client.get_run(control.format_numbered_name(name, number), self.timeout)
                if run.metadata.get(next_run.REQUESTED_NAME_KEY) != name:
                    continue
                # A stage and a reprocessed run inherit the metadata of their original.
                if run.metadata.get("origin_id") != client.get_run(name, self.timeout).metadata.get("origin_id"):
                    raise PreconditionError(next_run.describe_name_collision(name, run.name))
