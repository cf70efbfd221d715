"""Creates a run: checks its parameters, stores its attachments and its descriptor, and only then makes it visible.

No sender can open a run before it is visible, or for a granted one before this module has returned. So no frame is
acknowledged before the descriptor is durable. The descriptor is stored after the attachments and after the descriptors
of its stages, so everything that a stored descriptor names was durable too.
"""

import json
import time
from collections.abc import Callable, Mapping, Sequence
from typing import TYPE_CHECKING, Any, NamedTuple, get_args

import msgspec

from wedgeline.client.run_reader import RunReader
from wedgeline.client.stage import Stage
from wedgeline.errors import InvalidRequestError, RunExistsError, RunNotFoundError, UnavailableError
from wedgeline.formats.peakfinder_parameters import PEAKFINDER, parse_peakfinder_parameters
from wedgeline.formats.run_descriptor import RunDescriptor, encode_descriptor
from wedgeline.protocol import control, limits
from wedgeline.protocol.codec import convert_number, encode_value
from wedgeline.protocol.groups import normalize_group_by
from wedgeline.protocol.labels import validate_labels
from wedgeline.protocol.limits import convert_timeout, validate_name, validate_range
from wedgeline.protocol.payloads import get_byte_view
from wedgeline.protocol.records import START_ATTACHMENT, ObjectPointer, Payload, compute_checksum
from wedgeline.rpc.record_client import RecordClient
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT, RegistryClient

if TYPE_CHECKING:
    from wedgeline.formats.image_format import ImageFormat

BINARY_TYPES = (bytes, bytearray, memoryview)
RENEWAL_INTERVAL = 1.0


class StageRequest(NamedTuple):
    name: str  # The name omits the prefix `PARENT.`.
    request: control.CreateRun
    attachments: Mapping[str, Payload]


def _validate_unique_keys(pairs: list[tuple[str, object]]) -> None:
    if len(dict(pairs)) < len(pairs):
        raise ValueError('two keys of one mapping have the same text, as 1 and "1" do')


def _convert_to_builtin(value: object) -> object:
    return msgspec.json.decode(value) if isinstance(value, msgspec.Raw) else convert_number(value)


def merge_metadata(inherited: Mapping[str, Any], overrides: Mapping[str, Any] | None) -> dict[str, Any]:
    """The keys of `inherited` are JSON text, so the key 1 of `overrides` must replace the key "1"."""
    return {**inherited, **msgspec.json.decode(_encode_metadata(overrides or {}))}


def _encode_metadata(metadata: Mapping[str, Any], max_size: int = limits.MAX_METADATA_SIZE) -> bytes:
    try:
        metadata_json = msgspec.json.encode(dict(metadata), enc_hook=convert_number)
        values = [msgspec.json.decode(metadata_json)]
        # msgspec encodes NaN and infinity as null, and bytes as Base64. `json` refuses them.
        data = msgspec.to_builtins(dict(metadata), builtin_types=BINARY_TYPES, enc_hook=_convert_to_builtin)
        json.dumps(data, allow_nan=False)
        json.loads(metadata_json, object_pairs_hook=_validate_unique_keys)
    except (TypeError, ValueError, RecursionError) as error:
        raise InvalidRequestError(f"metadata is not JSON data: {error}") from None
    validate_range("the size of metadata", len(metadata_json), 0, max_size)
    depth = 0
    while containers := [value for value in values if isinstance(value, dict | list)]:
        values = [value for parent in containers for value in (parent.values() if isinstance(parent, dict) else parent)]
        depth += 1
    validate_range("the nesting depth of metadata", depth, 0, limits.MAX_METADATA_DEPTH)
    return metadata_json


def encode_run_metadata(
    processor: str | None, metadata: Mapping[str, Any], max_size: int = limits.MAX_METADATA_SIZE
) -> bytes:
    """Raise `InvalidRequestError` unless `metadata` is JSON data with which a built-in `processor` can work."""
    metadata_json = _encode_metadata(metadata, max_size)
    if processor == PEAKFINDER:
        parse_peakfinder_parameters(msgspec.json.decode(metadata_json))
    return metadata_json


def build_run_request(
    name: str,
    processor: str | None,
    wedge_size: int,
    metadata: Mapping[str, Any],
    expected_frame_count: int | None,
    on_gap: control.GapPolicy = "wait",
    group_by: str | Sequence[str] | None = None,
    labels: Mapping[str, str] | None = None,
) -> control.CreateRun:
    validate_name("run name", name)
    validate_range("wedge_size", wedge_size, 1, limits.MAX_WEDGE_SIZE)
    keys = normalize_group_by(group_by)
    if not isinstance(on_gap, str) or on_gap not in get_args(control.GapPolicy):
        raise InvalidRequestError(f"on_gap is {on_gap!r:.200}, expected 'wait' or 'exclude'")
    metadata_json = encode_run_metadata(processor, metadata)
    return control.CreateRun(
        0,
        name,
        processor,
        wedge_size,
        metadata_json,
        {},
        expected_frame_count,
        on_gap=on_gap,
        group_by=keys,
        labels=validate_labels(labels),
    )


def build_stage_requests(
    parent: control.CreateRun, attachments: Mapping[str, Payload], stages: Sequence[Stage]
) -> list[StageRequest]:
    if not isinstance(stages, Sequence) or not all(isinstance(stage, Stage) for stage in stages):
        raise InvalidRequestError(f"stages is {stages!r:.200}, expected a list of wedgeline.Stage")
    limits.validate_stage_names([stage.name for stage in stages], parent.processor)
    requests = []
    for stage in stages:
        name = control.format_stage_run_name(parent.name, stage.name)
        validate_name("the run name of a stage", name)
        metadata = merge_metadata(msgspec.json.decode(parent.metadata_json), stage.metadata)
        metadata_json = encode_run_metadata(stage.processor, metadata)
        request = msgspec.structs.replace(
            parent, name=name, processor=stage.processor, metadata_json=metadata_json, labels={}
        )
        views = _validate_attachments({**attachments, **(stage.attachments or {})})
        requests.append(StageRequest(stage.name, request, views))
    return requests


def _validate_attachments(attachments: Mapping[str, Payload]) -> dict[str, memoryview]:
    validate_range("the number of attachments", len(attachments), 0, limits.MAX_ATTACHMENT_COUNT)
    views = {key: get_byte_view(f"attachment {key!r}", payload) for key, payload in attachments.items()}
    for key, view in views.items():
        validate_name("attachment name", key)
        validate_range(f"the size of attachment {key}", len(view), 0, limits.MAX_OBJECT_SIZE)
    return views


def _convert_fields(request: control.CreateRun) -> control.CreateRun:
    """Return `request` as the registry will decode it, for instance with `int` in place of a NumPy integer."""
    try:
        return msgspec.msgpack.decode(encode_value(request), type=control.CreateRun)
    except msgspec.ValidationError as error:
        raise InvalidRequestError(f"a parameter of run {request.name} is invalid: {error}") from None


def _store_objects(
    records: RecordClient,
    ids: control.RunReservation,
    reserve_stage: Callable[[StageRequest], control.RunReservation],
    request: control.CreateRun,
    attachments: Mapping[str, Payload],
    stages: Sequence[StageRequest],
    timeout: float | None,
    source: control.RunInfo | None,
    on_stored: Callable[[], None] = lambda: None,
    plan_exclusions: Callable[[control.CreateRun], Mapping[int, dict[str, bytes]]] = lambda _: {},
) -> control.CreateRun:
    """Store the attachments and the descriptors, and return `request` with their pointers and with `ids`."""

    def store_object(run_id: int, object_id: int, payload: Payload, primaries: list[str]) -> ObjectPointer:
        pointer = records.write_object(run_id, object_id, payload, primaries, timeout or DEFAULT_TIMEOUT)
        on_stored()
        return pointer

    def store_attachments(ids: control.RunReservation, payloads: Mapping[str, Payload]) -> dict[str, ObjectPointer]:
        return {
            name: store_object(ids.run_id, object_id, payload, ids.primaries)
            for (name, payload), object_id in zip(payloads.items(), ids.object_ids[: len(payloads)], strict=True)
        }

    def store_stage(stage: StageRequest) -> control.NewStage:
        ids = reserve_stage(stage)
        pointers = store_attachments(ids, stage.attachments)
        assert stage.request.processor is not None
        return control.NewStage(ids.run_id, stage.name, stage.request.processor, stage.request.metadata_json, pointers)

    def store_descriptor(info: control.RunInfo) -> ObjectPointer:
        descriptor = RunDescriptor.create(ids.registry_id, info, ids.creation_time)
        if initial_exclusions := exclusions.get(info.run_id):
            descriptor = msgspec.structs.replace(descriptor, initial_exclusions=initial_exclusions)
        return store_object(info.run_id, 0, encode_descriptor(descriptor), info.primaries)

    creation = msgspec.structs.replace(
        request,
        run_id=ids.run_id,
        attachments=store_attachments(ids, attachments),
        stages=list(map(store_stage, stages)),
        reserved_frame_set_id=ids.frame_set_id,
        creation_time=ids.creation_time,
    )
    frame_set_id = source.frame_set_id if source else ids.frame_set_id
    assert frame_set_id is not None
    infos = _convert_fields(creation).describe_runs(frame_set_id, ids.primaries, source)
    exclusions = plan_exclusions(creation) if source else {}
    return msgspec.structs.replace(creation, descriptors=list(map(store_descriptor, reversed(infos))))


def store_granted_objects(
    records: RecordClient,
    ids: control.RunReservation,
    stage_run_ids: Sequence[int],
    request: control.CreateRun,
    attachments: Mapping[str, Payload],
    stages: Sequence[StageRequest],
    timeout: float,
) -> control.CreateRun:
    """Like `register_run`, with the ids of a grant and without the registry. Return the request for `BindGrant`."""
    stage_ids = (msgspec.structs.replace(ids, run_id=run_id) for run_id in stage_run_ids)
    request, views = msgspec.structs.replace(request, has_granted_ids=True), _validate_attachments(attachments)
    return _store_objects(records, ids, lambda _: next(stage_ids), request, views, stages, timeout, None)


def register_run(
    registry: RegistryClient,
    records: RecordClient,
    request: control.CreateRun,
    attachments: Mapping[str, Payload],
    timeout: float | None,
    stages: Sequence[StageRequest] = (),
    source: control.RunInfo | None = None,
) -> control.RunInfo:
    """Fill in the ids and the stored objects of `request`, and send it. The new run shares the frames of `source`.

    The registry deletes a reservation that stays unused, as it does in a long outage. A new one is made then. It
    cannot tell which reservations belong together, so all of them are renewed while the objects of any are stored.
    """
    reserved_ids: list[int] = []
    start_time = renewal_time = time.monotonic()

    def renew_reservations() -> None:
        nonlocal renewal_time
        if len(reserved_ids) > 1 and time.monotonic() >= renewal_time + RENEWAL_INTERVAL:
            renewal_time = time.monotonic()
            registry.call(control.RenewReservations(reserved_ids), control.Done, timeout)

    def reserve_run(name: str, payloads: Mapping[str, Payload], stores_frames: bool) -> control.RunReservation:
        ids = registry.call(control.ReserveRun(name, len(payloads), stores_frames), control.RunReservation, timeout)
        reserved_ids.append(ids.run_id)
        return ids

    def reserve_stage(stage: StageRequest) -> control.RunReservation:
        return reserve_run(stage.request.name, stage.attachments, stores_frames=False)

    def plan_exclusions(creation: control.CreateRun) -> dict[int, dict[str, bytes]]:
        return registry.call(control.PlanExclusions(creation), control.ExclusionPlan, timeout).frames

    views = _validate_attachments(attachments)
    if source:
        request = msgspec.structs.replace(request, source_run_id=source.run_id)
    while time.monotonic() - start_time <= max(convert_timeout(timeout), DEFAULT_TIMEOUT):
        reserved_ids.clear()
        reservation = reserve_run(request.name, views, stores_frames=source is None)
        try:
            creation = _store_objects(
                records,
                reservation,
                reserve_stage,
                request,
                views,
                stages,
                timeout,
                source,
                renew_reservations,
                plan_exclusions,
            )
            return registry.call(creation, control.RunInfo, timeout)
        except RunNotFoundError:
            if source:  # This raises the error again if it concerns the source run.
                registry.call(control.GetRun(source.run_id), control.RunInfo, timeout)
    raise UnavailableError(
        f"could not store the descriptor and the attachments of run {request.name} in two failure domains "
        f"within {timeout:g} s"
    )


def require_same_parameters(
    run: RunReader,
    request: control.CreateRun,
    attachments: Mapping[str, Payload],
    image_format: "ImageFormat | None",
    stage_names: Sequence[str] = (),
) -> None:
    """Raise `RunExistsError` unless the existing `run` was created with these arguments."""
    checksums = {key: (len(view), compute_checksum(view)) for key, view in _validate_attachments(attachments).items()}
    stored_checksums = {key: pointer.row[1:] for key, pointer in run.info.attachments.items()}
    if image_format is not None:  # Its attachment has its creation time, so the format is compared instead.
        stored_checksums.pop(START_ATTACHMENT, None)
        checksums.pop(START_ATTACHMENT, None)
    for parameter, is_equal in (
        ("processor", run.processor == request.processor),
        ("wedge_size", run.wedge_size == request.wedge_size),
        ("metadata", run.metadata == msgspec.json.decode(request.metadata_json)),
        ("attachments", stored_checksums == checksums),
        ("image_format", image_format is None or run.image_format == image_format),
        ("expected_frame_count", run.info.expected_frame_count == request.expected_frame_count),
        ("on_gap", run.info.on_gap == request.on_gap),
        ("group_by", run.info.group_by == request.group_by),
        ("labels", run.info.initial_labels == request.labels),
        ("stages", sorted(run.info.stage_names) == sorted(stage_names)),
    ):
        if not is_equal:
            raise RunExistsError(f"run {run.name} already exists, and differs in {parameter}; choose another name")
