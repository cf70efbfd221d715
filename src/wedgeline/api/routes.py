"""The operations of the HTTP API. Their docstrings are the descriptions in the OpenAPI document."""

from typing import Annotated, Any

import msgspec
from fastapi import APIRouter, Depends, HTTPException, Query, Request, Response
from fastapi.concurrency import run_in_threadpool

from wedgeline.api.backend import GAP_LIMIT, Backend, RunPage, State
from wedgeline.api.openapi import describe_bodies
from wedgeline.api.waiting import wait_for_result
from wedgeline.protocol import next_run
from wedgeline.protocol.control import Text
from wedgeline.protocol.json_input import decode_json_body
from wedgeline.protocol.labels import parse_labels
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.status import RunStatus
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT as SLOW_REQUEST_TIMEOUT

MAX_BODY_SIZE = 1 << 20
MAX_FRAME_METADATA_SIZE = 64 << 20
MAX_PAGE_SIZE = 10_000
MAX_WAIT_SECONDS = 86_400

router = APIRouter()


class Finish(msgspec.Struct, forbid_unknown_fields=True):
    """The options of `wedgeline run finish`. `frame_count` is the number of frames that the detector took."""

    frame_count: Annotated[int, msgspec.Meta(ge=0, le=MAX_FRAME_COUNT)] | None = None
    reason: Text | None = None
    stopped_early: bool = False
    force: bool = False


class FrameMetadata(msgspec.Struct, forbid_unknown_fields=True):
    """`columns` has a value of each key for each frame from `first_frame` on. Null is a value that has not come."""

    first_frame: Annotated[int, msgspec.Meta(ge=0, lt=MAX_FRAME_COUNT)]
    columns: dict[str, list[bool | int | float | str | None]]


class StoredFrameMetadata(msgspec.Struct):
    """The values of these frames are synced on two receivers."""

    first_frame: int
    frame_count: int


class Labels(msgspec.Struct):
    """All labels of the run, including those that it inherits."""

    labels: dict[str, str]


class Withdrawal(msgspec.Struct):
    """`withdrawn` is the name of the settings that were discarded, or null if the gateway held no such settings."""

    withdrawn: str | None


async def _get_backend(request: Request) -> Backend:
    backend: Backend = request.app.state.backend
    return backend


AppBackend = Annotated[Backend, Depends(_get_backend)]


def _encode_response(value: object) -> Response:
    return Response(msgspec.json.encode(value), media_type="application/json")


async def _read_body(request: Request, max_size: int = MAX_BODY_SIZE) -> bytes:
    body = bytearray()
    async for chunk in request.stream():
        body += chunk
        if len(body) > max_size:
            raise HTTPException(413, f"the request body has more than {max_size} bytes, which is the limit")
    return bytes(body)


@router.get("/state", **describe_bodies(State))
def get_state(backend: AppBackend) -> Response:
    """Return whether the gateway is ready for the next series, and the health of the cluster."""
    return _encode_response(backend.get_state())


@router.put("/next-run", **describe_bodies(next_run.NextRunStatus, next_run.NextRun))
async def set_next_run(request: Request, backend: AppBackend) -> Response:
    """Give the next series these settings. After the status 200, the detector may be armed."""
    call = next_run.SetNextRun(await _read_body(request, next_run.MAX_NEXT_RUN_SIZE))
    return _encode_response((await run_in_threadpool(backend.call_gateway, call, next_run.NextRunReply)).status)


@router.delete("/next-run", **describe_bodies(Withdrawal))
def withdraw_next_run(
    backend: AppBackend,
    name: Annotated[str | None, Query(description="Withdraw the settings only if they have this name.")] = None,
) -> Response:
    """Discard the settings that no series has taken. The next series then gets the gateway's options."""
    status = backend.call_gateway(next_run.WithdrawNextRun(name), next_run.NextRunReply).status
    return _encode_response(Withdrawal(status.name if status else None))


@router.get("/runs", **describe_bodies(RunPage))
def list_runs(
    backend: AppBackend,
    where: Annotated[list[str], Query(description="KEY=VALUE: a label that the runs must have. Repeatable.")] = [],  # noqa: B006
    after: Annotated[int, Query(ge=0, lt=1 << 63, description="`next_after` of the previous page.")] = 0,
    limit: Annotated[int, Query(ge=1, le=MAX_PAGE_SIZE)] = 1000,
) -> Response:
    """Return one page of runs, oldest first."""
    return _encode_response(backend.list_runs(parse_labels("where", where), after, limit))


@router.get("/runs/{name}", **describe_bodies(RunStatus))
async def get_run(
    name: str,
    request: Request,
    backend: AppBackend,
    wait: Annotated[float, Query(ge=0, le=MAX_WAIT_SECONDS, description="Seconds to wait for the final result.")] = 0,
) -> Response:
    """Return the status of a run.

    With `wait`, return it once the run is finished and every wedge of it and its stages that can have a result has one,
    or fail with the status 504. The run may be the gateway's next one.
    """
    if wait:
        return _encode_response(await wait_for_result(backend, name, wait, request.is_disconnected))
    return _encode_response(await run_in_threadpool(backend.get_run_status, name))


@router.patch("/runs/{name}/labels", **describe_bodies(Labels, dict[str, str | None]))
async def set_labels(name: str, request: Request, backend: AppBackend) -> Response:
    """Merge labels into those of a run. Each value is text, or null to remove its key."""
    changes = decode_json_body(await _read_body(request), dict[str, Any])  # `set_labels` names a wrong value's key.

    def apply_changes() -> Labels:
        return Labels(backend.get_run_to_change(name).set_labels(changes, backend.timeout))

    return _encode_response(await run_in_threadpool(apply_changes))


@router.post("/runs/{name}/finish", **describe_bodies(RunStatus, Finish, is_body_required=False))
async def finish_run(name: str, request: Request, backend: AppBackend) -> Response:
    """End a run, which releases its short last wedge, and return its status."""
    finish = decode_json_body(await _read_body(request) or b"{}", Finish)

    def apply_finish() -> RunStatus:
        run = backend.get_run_to_change(name)
        timeout = max(backend.timeout, SLOW_REQUEST_TIMEOUT)  # The registry may have to seal a session.
        run.finish(finish.frame_count, finish.reason, timeout, finish.stopped_early, force=finish.force)
        return run.get_status(GAP_LIMIT, backend.timeout)

    return _encode_response(await run_in_threadpool(apply_finish))


@router.post("/runs/{name}/frame-metadata", **describe_bodies(StoredFrameMetadata, FrameMetadata))
async def add_frame_metadata(name: str, request: Request, backend: AppBackend) -> Response:
    """Store values of frames from another source, such as the timing system. A contradiction stores none of them."""
    body = await _read_body(request, MAX_FRAME_METADATA_SIZE)

    def store_columns() -> StoredFrameMetadata:
        metadata = decode_json_body(body, FrameMetadata)
        run = backend.get_run_to_change(name)
        run.add_frame_metadata(metadata.first_frame, metadata.columns, max(backend.timeout, SLOW_REQUEST_TIMEOUT))
        return StoredFrameMetadata(metadata.first_frame, max(map(len, metadata.columns.values())))

    return _encode_response(await run_in_threadpool(store_columns))
