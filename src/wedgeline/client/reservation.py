"""Stores the attachments of a new run under reserved ids, and only then makes the run visible."""

import time
from collections.abc import Mapping

import msgspec

from wedgeline.errors import RunNotFoundError, UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.records import Payload
from wedgeline.rpc.record_client import RecordClient
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT, RegistryClient


def register_run(
    registry: RegistryClient,
    records: RecordClient,
    request: control.CreateRun,
    attachments: Mapping[str, Payload],
    timeout: float | None,
) -> control.RunInfo:
    """Fill in `run_id` and `attachments` of `request`, and send it.

    The registry deletes a reservation that stays unused, as it does in a long outage. A new one is made then.
    """
    start_time = time.monotonic()
    while timeout is None or time.monotonic() - start_time <= max(timeout, DEFAULT_TIMEOUT):
        reservation = registry.call(control.ReserveRun(request.name, len(attachments)), control.RunReservation, timeout)
        run_id, primaries = reservation.run_id, reservation.primaries
        try:
            pointers = {
                name: records.write_object(run_id, object_id, payload, primaries, timeout or DEFAULT_TIMEOUT)
                for (name, payload), object_id in zip(attachments.items(), reservation.object_ids, strict=True)
            }
            request = msgspec.structs.replace(request, run_id=run_id, attachments=pointers)
            return registry.call(request, control.RunInfo, timeout)
        except RunNotFoundError:
            if request.source_run_id is not None:  # This raises the error again if it concerns the source run.
                registry.call(control.GetRun(request.source_run_id), control.RunInfo, timeout)
    raise UnavailableError(
        f"could not store the attachments of run {request.name} in two failure domains within {timeout:g} s"
    )
