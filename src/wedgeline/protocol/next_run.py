"""The settings of a gateway's next run, and the messages with which `wedgeline api` hands them to the gateway.

Each connection to the gateway's control port carries one request and its reply. The docstrings of the types that are
also JSON bodies of the HTTP API appear in its OpenAPI document.
"""

from typing import Any, Literal

import msgspec

from wedgeline.protocol.messages import Failure, Message

CONTROL_PEER_NAME = "gateway-control"  # The handshake covers this name, so no other port accepts such a connection.
MAX_NEXT_RUN_SIZE = 4 << 20  # The limit applies to a `NextRun` as JSON.
NAME_CHECK_TIMEOUT = 2.0  # `SetNextRun` waits at most this long for a registry that is down.
# It then waits at most this long for the detector, and as long again for the registry's record of the name.
CONFIRMATION_TIMEOUT = 10.0
REQUESTED_NAME_KEY = "requested_name"  # The run of a `NextRun` has its `name` under this metadata key.


def describe_name_collision(requested_name: str, run_name: str) -> str:
    return f"another run has taken the name {requested_name}, so the series is stored as run {run_name}"


def describe_held_settings(name: str) -> str:
    return f"the gateway still holds the settings of run {name}, whose series has not reached it"


class GeometryChange(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Values that replace those of the detector.

    `distance` is in meters, `beam_center` is a column and a row in pixels, and `wavelength` is in angstroms.
    """

    distance: float | None = None
    beam_center: tuple[float, float] | None = None
    wavelength: float | None = None


class NextRun(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The settings of one run. A setting that is omitted has the value of the gateway's option.

    `stages` maps each stage name to its processor, and replaces the gateway's stages. `metadata` and `attachments`,
    whose values are text, add to and override those of the gateway.
    """

    name: str
    labels: dict[str, str] = {}
    processor: str | None = None
    stages: dict[str, str] | None = None
    group_by: str | list[str] | None = None
    geometry: GeometryChange | None = None
    metadata: dict[str, Any] = {}
    attachments: dict[str, str] = {}


class NextRunStatus(msgspec.Struct, frozen=True):
    """What has become of the settings of one run.

    `state` is `ready` until a series takes them, then `started` until the registry has created the run `run_name`,
    and then `created`. It is `discarded` if no run will get them. `problem` says why, or how the run differs from them.
    """

    name: str
    state: Literal["ready", "started", "created", "discarded"] = "ready"
    run_name: str | None = None
    problem: str | None = None
    warnings: list[str] = []


class GatewayState(Message, frozen=True, omit_defaults=False):
    """The connections of the gateway, its series that are not completely saved, and the latest settings of a run."""

    endpoints: list[str]
    connected_endpoint_count: int
    active_series_count: int
    dropped_frame_count: int
    next_run: NextRunStatus | None


class NextRunReply(Message, frozen=True):
    status: NextRunStatus | None


class SetNextRun(Message, frozen=True):
    """Reply: `NextRunReply`, once the gateway holds the settings."""

    next_run_json: bytes  # MessagePack could not hold every integer of the metadata.


class WithdrawNextRun(Message, frozen=True):
    """Reply: `NextRunReply` with the settings that were discarded, if any. With `name`, other settings stay."""

    name: str | None


class GetNextRun(Message, frozen=True):
    """Reply: `NextRunReply` with the latest settings that have this name, if the gateway remembers any."""

    name: str


class GetGatewayState(Message, frozen=True):
    """Reply: `GatewayState`."""


GatewayRequest = SetNextRun | WithdrawNextRun | GetNextRun | GetGatewayState
GatewayReply = NextRunReply | GatewayState | Failure
