"""Answers the requests of `wedgeline api` at the gateway's control port. No thread that handles images waits for it."""

import contextlib
import logging
import socket
import threading
import time
import warnings
from collections.abc import Callable
from typing import Any

import msgspec
from msgspec.structs import replace

from wedgeline.config import Credential
from wedgeline.errors import (
    RegistryResetError,
    RunExistsError,
    RunNotFoundError,
    UnavailableError,
    WedgelineError,
)
from wedgeline.formats import geometry_correction
from wedgeline.gateway.hand_over import HandOver, NextRunSlot
from wedgeline.gateway.next_run_settings import create_hand_over
from wedgeline.gateway.processes import LeaderAddress, start_listener
from wedgeline.gateway.service import GatewayService
from wedgeline.protocol import next_run
from wedgeline.protocol.control import format_stage_run_name
from wedgeline.protocol.json_input import decode_json_body
from wedgeline.protocol.messages import Failure
from wedgeline.transport.connection import CONNECTION_ERRORS, Connection

logger = logging.getLogger(__name__)

TRANSFER_TIMEOUT = 60.0
POLL_INTERVAL = 0.005
RECORD_WARNING = "the registry has not recorded the name, so a restart of the gateway would leave its series unmarked"
TRANSIT_WARNING = (
    "the detector does not answer, and may have queued the series of earlier settings; "
    "these settings are discarded if a series arrives before that answer"
)
REQUEST_DECODER = msgspec.msgpack.Decoder[next_run.GatewayRequest](next_run.GatewayRequest)


class ControlServer:
    def __init__(self, gateway: GatewayService[Any], has_geometry_file: bool) -> None:
        self._gateway, self._has_geometry_file = gateway, has_geometry_file
        self._change_lock = threading.Lock()  # Changes take effect in the order in which they were requested.

    def start(self, address: LeaderAddress, credential: Credential) -> None:
        # The reply and the log event `wrong_geometry` report an unusual value.
        warnings.filterwarnings("ignore", category=UserWarning, module=geometry_correction.__name__)
        start_listener(address._replace(name=next_run.CONTROL_PEER_NAME), credential, self._accept_connection)

    def _accept_connection(self, tcp_socket: socket.socket) -> None:
        threading.Thread(target=self._serve_request, args=[tcp_socket], name="wedgeline-control", daemon=True).start()

    def _serve_request(self, tcp_socket: socket.socket) -> None:
        with tcp_socket, contextlib.suppress(*CONNECTION_ERRORS):
            connection = Connection(tcp_socket)
            connection.set_timeouts(TRANSFER_TIMEOUT, TRANSFER_TIMEOUT)
            request = connection.receive_message(REQUEST_DECODER)
            try:
                reply = self._handle_request(request)
            except WedgelineError as error:
                reply = Failure.create(error)
            connection.send_message(reply)

    def _handle_request(self, request: next_run.GatewayRequest) -> next_run.GatewayReply:
        gateway = self._gateway
        match request:
            case next_run.SetNextRun():
                with self._change_lock:
                    return next_run.NextRunReply(self._set_next_run(request.next_run_json))
            case next_run.WithdrawNextRun():
                with self._change_lock:
                    return next_run.NextRunReply(self._withdraw_next_run(request.name))
            case next_run.GetNextRun():
                with gateway.lock_next_run() as (slot, _):
                    return next_run.NextRunReply(slot.get_status(request.name))
            case next_run.GetGatewayState():
                with gateway.lock_next_run() as (slot, _):
                    self._refuse_if_stopping()
                    metrics = gateway.get_metrics()
                    return next_run.GatewayState(
                        list(gateway.settings.endpoints),
                        int(metrics["gateway_connected_endpoints"]),
                        int(metrics["gateway_active_series"]),
                        int(metrics["gateway_dropped_frames_total"]),
                        slot.get_latest_status(),
                    )

    def _refuse_if_stopping(self) -> None:
        """A gateway that saves its buffer reads no further series, so it must not be reported as ready."""
        if self._gateway.is_stopping:
            raise UnavailableError("the gateway is stopping; repeat the request when its successor has started")

    def _wait_for_slot(self, condition: Callable[[NextRunSlot], bool], deadline: float) -> bool:
        while True:
            with self._gateway.lock_next_run() as (slot, _):
                if (is_met := condition(slot)) or time.monotonic() >= deadline or self._gateway.is_stopping:
                    return is_met
            time.sleep(POLL_INTERVAL)

    def _withdraw_next_run(self, name: str | None) -> next_run.NextRunStatus | None:
        """A series that is in transit gets the time to arrive, and to take its settings."""
        with self._gateway.lock_next_run() as (slot, _):
            held_name = slot.get_held_name()
            probe_number = slot.request_probe() if held_name and name in (None, held_name) else 0
        self._wait_for_slot(
            lambda slot: slot.confirmed_probe_number >= probe_number or slot.get_held_name() is None,
            time.monotonic() + next_run.NAME_CHECK_TIMEOUT,
        )
        with self._gateway.lock_next_run() as (slot, _):
            return slot.cancel_settings(name)

    def _wait_for_earlier_series(self, is_registry_up: bool) -> str | None:
        """Let the series of discarded settings arrive before others are held. Return a warning after a timeout."""
        deadline = time.monotonic() + next_run.CONFIRMATION_TIMEOUT
        if is_registry_up:  # A predecessor may have lost settings.
            self._gateway.backlog_keeper.wait_for_predecessors(next_run.CONFIRMATION_TIMEOUT)
        with self._gateway.lock_next_run() as (slot, _):
            slot.record_next_point()
        return None if self._wait_for_slot(lambda slot: not slot.awaits_probe, deadline) else TRANSIT_WARNING

    def _set_next_run(self, next_run_json: bytes) -> next_run.NextRunStatus:
        request, gateway = decode_json_body(next_run_json, next_run.NextRun), self._gateway
        hand_over = create_hand_over(request, gateway.settings, self._has_geometry_file)
        with gateway.lock_next_run() as (slot, _):
            slot.validate_name(request.name)  # If a series has taken the name, the registry then has its run.
            earlier_status = slot.get_status(request.name)
        name_warning, status = self._check_names(hand_over, earlier_status), hand_over.record.status
        transit_warning = self._wait_for_earlier_series(is_registry_up=name_warning is None)
        status = replace(status, warnings=[*status.warnings, *filter(None, [name_warning, transit_warning])])
        hand_over.record.status = status
        with gateway.lock_next_run() as (slot, now):
            self._refuse_if_stopping()
            if slot.get_status(request.name) != earlier_status:  # A series has arrived during the check.
                raise RunExistsError(f"a series has already taken the name {request.name}; choose another name")
            if endpoints := gateway.list_unsubscribed_endpoints():
                raise UnavailableError(
                    f"the gateway is not subscribed to {', '.join(endpoints)}, so frames would be lost; "
                    "repeat the request, and if that lasts, check that slsReceiver runs with `rx_zmqstream 1`"
                )
            slot.hold_settings(hand_over, now)
        logger.info("the next series gets these settings", extra={"event": "next_run_set", "run": request.name})
        # No acquisition waits out an outage of the registry for this record.
        if not name_warning and not gateway.backlog_keeper.wait_for_record(next_run.CONFIRMATION_TIMEOUT):
            status = replace(status, warnings=[*status.warnings, RECORD_WARNING])
        return status

    def _check_names(self, hand_over: HandOver, earlier_status: next_run.NextRunStatus | None) -> str | None:
        """Raise `RunExistsError` for a name that is taken. Return a warning if that is unknown."""
        name = hand_over.next_run.name
        deadline = time.monotonic() + next_run.NAME_CHECK_TIMEOUT
        try:
            for run_name in [name, *(format_stage_run_name(name, stage.name) for stage in hand_over.settings.stages)]:
                with contextlib.suppress(RunNotFoundError):
                    self._gateway.get_client().get_run(run_name, max(deadline - time.monotonic(), 0.1))
                    raise RunExistsError(f"run {run_name} already exists; choose another name")
        except (UnavailableError, RegistryResetError) as error:
            if earlier_status and earlier_status.state == "created":
                raise RunExistsError(f"a series has already taken the name {name}; choose another name") from None
            return f"the name {name} is not known to be unused: {error}; {RECORD_WARNING}"
        return None
