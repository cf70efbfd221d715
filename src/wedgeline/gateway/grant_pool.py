"""Starts runs from the frame sets that the registry has granted to this gateway. It is thread-safe."""

import contextlib
import logging
import threading
import time
from collections.abc import Mapping, Sequence

from wedgeline.client.client import Client
from wedgeline.client.creation import StageRequest, store_granted_objects
from wedgeline.errors import RegistryResetError
from wedgeline.gateway.creation_order import CreationTurn
from wedgeline.gateway.grant_stock import GrantStock
from wedgeline.gateway.granted_run import GrantedRun
from wedgeline.gateway.settings import NO_TIMEOUT, GatewaySettings
from wedgeline.protocol import control
from wedgeline.protocol.messages import describe_reset, unwrap_reply
from wedgeline.protocol.placement import list_primaries
from wedgeline.protocol.records import Payload
from wedgeline.rpc.registry_waits import record_registry_wait

logger = logging.getLogger(__name__)

RENEWAL_INTERVAL = 1.0
RESET_POLL_INTERVAL = 0.1
RETURN_TIMEOUT = 1.0  # The registry revokes the grants of a gateway that could not return them.


class GrantPool:
    def __init__(self, client: Client, settings: GatewaySettings) -> None:
        self._settings = settings
        self._changed = threading.Condition()
        self._client, self._stock = client, self._create_stock()
        self.is_closed = False
        self.has_predecessor = True  # A run of an earlier gateway with these endpoints may still appear.

    @property
    def spare_count(self) -> int:
        return len(self._stock.spare_grants)

    def renew_grants(self, client: Client) -> None:
        """Make one request, and wait for its answer. The grants of any other client belong to an earlier registry."""
        with self._changed:
            if self.is_closed:
                return
            if client is not self._client:
                self._client, self._stock = client, self._create_stock()
            call = client.registry.start_call(request := self._stock.create_request())
        reply = unwrap_reply(call.result(), control.GrantList)
        client.registry.get_membership(NO_TIMEOUT)  # The start of a series then finds the receivers in the cache.
        with self._changed:
            was_empty = not self.spare_count
            self._stock.apply_reply(request, reply)
            self.has_predecessor = reply.has_predecessor
            self._changed.notify_all()
        if was_empty:
            fields = {"event": "granted", "frame_set_count": len(reply.new_grants)}
            logger.info("further series can start without the registry", extra=fields)

    def wait_for_renewal_time(self) -> None:
        with self._changed:
            self._changed.wait_for(lambda: self._stock.needs_request, RENEWAL_INTERVAL)

    def close(self) -> None:
        """Return the spare grants."""
        with self._changed:
            self.is_closed = True
            self._stock.close()
            call = self._client.registry.start_call(self._stock.create_request())
        with contextlib.suppress(TimeoutError):
            call.result(RETURN_TIMEOUT)

    def start_run(
        self,
        client: Client,
        request: control.CreateRun,
        attachments: Mapping[str, Payload],
        stages: Sequence[StageRequest],
        has_unordered_frames: bool,
        turn: CreationTurn,
    ) -> GrantedRun:
        """Return once the attachments and the descriptors are synced. Wait for the registry only without a grant."""
        turn.wait_for_previous_grant()
        with self._changed:
            while not client.registry.reset_event.is_set() and not (self._client is client and self.spare_count):
                with record_registry_wait():
                    self._changed.wait(RESET_POLL_INTERVAL)
            if client.registry.reset_event.is_set():
                raise RegistryResetError(describe_reset(client.registry.registry_id or ""))
            stock, grant = self._stock, self._stock.take_grant()
            self._changed.notify_all()
        creation_time = time.time()
        turn.record_grant()

        def release_grant(*_: object) -> None:
            with self._changed:
                stock.release_grant(grant)

        try:
            membership = client.registry.get_membership(NO_TIMEOUT)
            primaries = list_primaries(membership)
            ids = control.RunReservation(
                grant.run_id, grant.attachment_ids, primaries, grant.frame_set_id, membership.registry_id, creation_time
            )
            turn.wait_for_previous_binding()
            creation = store_granted_objects(
                client.records, ids, grant.stage_run_ids, request, attachments, stages, NO_TIMEOUT
            )
            run = GrantedRun(client, grant, control.BindGrant(creation, primaries, has_unordered_frames))
        except BaseException:
            release_grant()
            raise
        turn.close()
        run.binding.add_done_callback(release_grant)
        return run

    def _create_stock(self) -> GrantStock:
        return GrantStock(self._settings.gateway_key, self._settings.max_stage_count)
