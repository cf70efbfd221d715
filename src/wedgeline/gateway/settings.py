"""What the operator chooses, validated before the first message so that no series can fail on it."""

import contextlib
import re
import string
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any

from wedgeline.client.client import DEFAULT_WEDGE_SIZE
from wedgeline.client.creation import encode_run_metadata
from wedgeline.client.stage import Stage
from wedgeline.errors import InvalidRequestError
from wedgeline.formats.stream_v2 import START_ATTACHMENT, SeriesKey, StartMessage
from wedgeline.protocol import limits
from wedgeline.protocol.control import GapPolicy
from wedgeline.protocol.groups import validate_group_key
from wedgeline.protocol.labels import validate_labels
from wedgeline.protocol.limits import validate_name, validate_range
from wedgeline.protocol.records import compute_checksum
from wedgeline.sender.api import DEFAULT_FRAME_TIMEOUT
from wedgeline.transport.memory import read_memory_limit

NO_TIMEOUT = 1e9  # A detector never resends, so a buffered frame waits out any outage.
DEFAULT_NAME_TEMPLATE = "{date}-series-{series_id}"
# The buffer takes memory only as it fills. The other half is for sockets, Python and the other programs of the host.
DEFAULT_BUFFER_BYTES = read_memory_limit() // 2 >> 20 << 20
DEFAULT_REORDER_TIMEOUT = 1.0
DEFAULT_SILENCE_TIMEOUT = 300.0
DEFAULT_SHUTDOWN_TIMEOUT = DEFAULT_FRAME_TIMEOUT
MAX_ENDPOINT_COUNT = 64
MAX_STAGE_NAME_LENGTH = 32
MAX_BASE_NAME_LENGTH = limits.MAX_NAME_LENGTH - 24  # The rest is for the suffixes that make a name unique.
NAME_FIELDS = ("date", "time", "series_id", "series_unique_id", "detector", "user_data")
MAX_OPTION_METADATA_SIZE = limits.MAX_METADATA_SIZE // 8  # The rest is for `user_data` and the gateway's own keys.
# The gateway records these facts in a run's metadata, and a restarted gateway relies on them.
RESERVED_METADATA_KEYS = {
    *("source", "endpoints", "joined_endpoints", "origin_id", "first_image_id", "series_id", "series_unique_id"),
    *("start_message", "start_fingerprint", "number_of_images", "user_data", "is_user_data_truncated"),
    *("are_ids_repeated", "is_ambiguous", "is_imported", "refused_by", "detector_geometry"),
    *("may_repeat_frame_numbers", "calibration_checksum", "calibration_run", "conversion_error"),
    *("skipped_frame_numbers", "first_received_image_id", "geometry_error", "unconverted_part_of", "requested_name"),
    *("acquisition_index", "acquisition_time", "attachment_error", "settings_error", "lost_series_ids"),
    "initial_pause_reason",
}


@dataclass(frozen=True, kw_only=True)
class GatewaySettings:
    endpoints: Sequence[str]  # An endpoint gets one connection for each time that it is listed.
    processor: str
    protocol: str = "stream-v2"
    name_template: str = DEFAULT_NAME_TEMPLATE
    wedge_size: int = DEFAULT_WEDGE_SIZE
    attachment_paths: Mapping[str, Path] = field(default_factory=dict)
    metadata: Mapping[str, Any] = field(default_factory=dict)  # Every run gets these entries.
    labels: Mapping[str, str] = field(default_factory=dict)  # Every run gets these labels.
    on_gap: GapPolicy = "wait"
    group_by: str | Sequence[str] | None = None
    stages: Sequence[Stage] = ()
    buffer_bytes: int = DEFAULT_BUFFER_BYTES
    reorder_timeout: float = DEFAULT_REORDER_TIMEOUT
    silence_timeout: float = DEFAULT_SILENCE_TIMEOUT
    shutdown_timeout: float = DEFAULT_SHUTDOWN_TIMEOUT
    is_listening: bool = False  # The readers of other hosts can join this gateway.
    is_controlled: bool = False  # `wedgeline api` can change the settings of the next run.

    def __post_init__(self) -> None:
        validate_range("the number of endpoints", len(self.endpoints), 1, MAX_ENDPOINT_COUNT)
        validate_range("the length of processor", len(self.processor), 1, 256)
        validate_range("wedge_size", self.wedge_size, 1, limits.MAX_WEDGE_SIZE)
        validate_range("the size of the buffer", self.buffer_bytes, 1 << 20, 1 << 50)
        validate_range("reorder_timeout", self.reorder_timeout, 0.01, 3600)
        validate_range("silence_timeout", self.silence_timeout, 0.01, 1e9)
        validate_range("the number of attachments", len(self.attachment_paths), 0, limits.MAX_ATTACHMENT_COUNT - 1)
        for name in self.attachment_paths:
            validate_name("attachment name", name)
        if START_ATTACHMENT in self.attachment_paths:
            raise InvalidRequestError(f"the attachment name {START_ATTACHMENT} is reserved; choose another")
        if reserved_keys := RESERVED_METADATA_KEYS.intersection(self.metadata):
            raise InvalidRequestError(f"the metadata key {min(reserved_keys)} is reserved; choose another")
        for processor in (self.processor, *(stage.processor for stage in self.stages)):
            encode_run_metadata(processor, self.metadata, MAX_OPTION_METADATA_SIZE)
        validate_group_key(self.group_by)
        validate_labels(self.labels)
        _validate_template(self.name_template)
        limits.validate_stage_names([stage.name for stage in self.stages], self.processor)
        for stage in self.stages:
            validate_range(f"the length of stage name {stage.name}", len(stage.name.encode()), 1, MAX_STAGE_NAME_LENGTH)
            validate_range(f"the length of the processor of stage {stage.name}", len(stage.processor), 1, 256)

    @property
    def max_stage_count(self) -> int:
        """Each grant needs the ids of this many stages, because a series may get its settings during an outage."""
        return limits.MAX_STAGE_COUNT if self.is_controlled else len(self.stages)

    @property
    def gateway_key(self) -> str:
        """The registry knows a gateway's successors by this key."""
        return f"{compute_checksum(' '.join(sorted(set(self.endpoints))).encode()):016x}"

    def truncate_run_name(self, name: str, max_length: int) -> str:
        """Return a prefix of `name` with which the run name of each stage has at most `max_length` bytes."""
        suffix_length = max((len(stage.name.encode()) + 1 for stage in self.stages), default=0)
        return name.encode()[: max_length - suffix_length].decode(errors="ignore")


class _SeriesIdText(str):
    """Formats as the integer where the format spec allows that, so that `04` pads on the left."""

    def __format__(self, format_spec: str) -> str:
        for value_type in (int, str):
            with contextlib.suppress(ValueError, OverflowError):
                return format(value_type(self), format_spec)
        format(0, format_spec)  # This raises `ValueError` for a spec that suits neither type.
        return str(self)


def _format_template(template: str, texts: dict[str, str]) -> str:
    return template.format_map(texts | {"series_id": _SeriesIdText(texts["series_id"])})


def _validate_template(template: str) -> None:
    try:
        names = {name for _, name, _, _ in string.Formatter().parse(template) if name is not None}
        if unknown_names := names.difference(NAME_FIELDS):
            raise ValueError(f"{{{min(unknown_names)}}} is not one of the fields {', '.join(NAME_FIELDS)}")
        example = _format_template(template, dict.fromkeys(NAME_FIELDS, "1"))
    except (ValueError, LookupError) as error:
        raise InvalidRequestError(f"the name template {template!r:.200} is invalid: {error}") from None
    validate_name("the run name from the template", example)


def format_run_name(template: str, key: SeriesKey, start: StartMessage | None, arrival_time: datetime) -> str:
    """Return a valid run name, whatever the detector sent. It is not necessarily unused."""
    user_data = start and start.fields.get("user_data")
    values = {
        "date": f"{arrival_time:%Y%m%d}",
        "time": f"{arrival_time:%H%M%S}",
        "series_id": key.series_id,
        "series_unique_id": key.series_unique_id,
        "detector": start and start.detector_serial_number,
        "user_data": user_data if isinstance(user_data, str) else None,
    }
    texts = {
        name: "unknown" if value in (None, "") else str(value)[:MAX_BASE_NAME_LENGTH] for name, value in values.items()
    }
    name = re.sub(r"^\W|[^\w.+-]", "_", _format_template(template, texts))
    return name.encode()[:MAX_BASE_NAME_LENGTH].decode(errors="ignore")
