"""Options and output that every command shares."""

import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import msgspec
from cyclopts import Parameter, Token
from cyclopts.validators import Number

from wedgeline.config import CLUSTER_VARIABLE
from wedgeline.units import parse_duration, parse_size

EXIT_FAILURE = 1
EXIT_USAGE = 2
EXIT_GAPS = 3
DEFAULT_TIMEOUT = 5.0
LOOPBACK_HOST = "127.0.0.1"


def _convert_size(_: object, tokens: Sequence[Token]) -> int:
    return parse_size(tokens[0].value)


def _convert_duration(_: object, tokens: Sequence[Token]) -> float:
    return parse_duration(tokens[0].value)


SIZE = Parameter(converter=_convert_size)
DURATION = Parameter(converter=_convert_duration)
Size = Annotated[int, SIZE]
Duration = Annotated[float, DURATION]
ClusterFile = Annotated[
    Path | None, Parameter(name="--cluster", help=f"The cluster file. Default: ${CLUSTER_VARIABLE}.")
]
RunName = Annotated[str, Parameter(help="The name of the run.")]
JsonFlag = Annotated[bool, Parameter(name="--json", help="Print JSON.")]
Timeout = Annotated[Duration, Parameter(help="How long to wait for each answer of the registry.")]
ConnectTimeout = Annotated[Duration, Parameter(help="How long to wait for the first answer of the registry.")]
MetricsHost = Annotated[str, Parameter(help="The address on which to serve metrics.")]
MetricsPort = Annotated[
    int | None, Parameter(help="Serve Prometheus metrics on this port.", validator=Number(gte=1, lte=65535))
]


def print_json(value: object) -> None:
    sys.stdout.buffer.write(msgspec.json.encode(value) + b"\n")
    sys.stdout.buffer.flush()
