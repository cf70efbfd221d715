"""Stated limits, and the checks that both clients and servers apply."""

import math
import operator
import re
from collections.abc import Mapping

from wedgeline.errors import InvalidRequestError

MAX_FRAME_SIZE = 256 << 20
MAX_OBJECT_SIZE = 256 << 20  # An object is one result, one attachment or one part of a packed run.
MAX_FRAME_COUNT = 1 << 28  # Frame numbers are below this.
MAX_PRIORITY = 1000
MAX_WEDGE_SIZE = 100_000
MAX_BATCH_RECORD_COUNT = 4096
MAX_REPORT_ROW_COUNT = 65_536  # One report of a sender holds at most this many frames.
MAX_METADATA_SIZE = 64 << 10  # The limit applies to the metadata after its encoding as JSON.
MAX_METADATA_DEPTH = 200  # This depth is well below the recursion limit of a reader.
MAX_ATTACHMENT_COUNT = 64
MAX_STAGE_COUNT = 8  # One run has at most this many stages.
MAX_SPARE_GRANT_COUNT = 64  # A gateway can start this many series without the registry.
MAX_SERIES_RANGE_COUNT = 256  # A list of series ids has at most this many ranges.
MAX_FAULT_PAGE_SIZE = 1000
MAX_COUNTER_COUNT = 32
MAX_CODE_DIGESTS_SIZE = 256 << 10  # The limit applies to the names and digests of the code that one run has pinned.
MAX_CLAIM_DIGEST_COUNT = 64
MAX_CLAIM_WEDGE_COUNT = 64
MAX_INLINE_RESULT_SIZE = 1024  # A result of at most this many bytes can travel inside its commit.
MAX_LEASE_REQUEST_COUNT = 1024  # One `UpdateLeases` holds at most this many requests.
MAX_RENEWED_TOKEN_COUNT = 65_536
MAX_NAME_LENGTH = 128
MAX_TEXT_LENGTH = 4096  # The limit applies to texts such as reasons and fingerprints.
MAX_PARTITION_COUNT = 4096
MIN_LEASE_DURATION = 0.1
MAX_LEASE_DURATION = 3600.0
MAX_TIMEOUT = 1e8  # This value stands for no timeout. Ten times this value still fits every clock.
MAX_CHECKSUM_FAILURE_COUNT = 6  # After this many, the payload has changed, and was not damaged in transit.
ARCHIVE_LEASE_DURATION = 10.0
SCRUB_PAUSE_FACTOR = 50  # The pause after a check of archive files is this many times the duration of the check.
MAX_DATA_HEADER_SIZE = 128 << 10  # The limit applies to a message to a receiver, without its payload.
MAX_CONTROL_MESSAGE_SIZE = 32 << 20
MAX_CONNECTION_COUNT = 16_000  # One node accepts at most this many authenticated connections.

_NAME = re.compile(r"\w[\w.+-]*")


def validate_name(kind: str, name: str) -> None:
    """Check a run, attachment or counter name. A valid name is safe as a file name and as a command argument."""
    if not isinstance(name, str) or not _NAME.fullmatch(name) or len(name.encode()) > MAX_NAME_LENGTH:
        raise InvalidRequestError(
            f"{kind} {name!r:.200} is invalid: use 1 to {MAX_NAME_LENGTH} bytes of letters, digits and . _ + -, "
            "starting with a letter, digit or underscore"
        )


def validate_stage_names(names: list[str], parent_processor: str | None) -> None:
    validate_range("the number of stages", len(names), 0, MAX_STAGE_COUNT)
    if names and parent_processor is None:
        raise InvalidRequestError("a run with stages needs a processor, whose results select the frames of the stages")
    for name in names:
        validate_name("stage name", name)
        if names.count(name) > 1:
            raise InvalidRequestError(f"stage name {name!r} is used more than once")


def validate_range(parameter: str, value: float, minimum: float, maximum: float) -> None:
    try:
        is_valid = minimum <= value <= maximum
    except (TypeError, ValueError):
        raise InvalidRequestError(f"{parameter} is {value!r:.200}, expected a number") from None
    if not is_valid:
        raise InvalidRequestError(f"{parameter} is {value}, expected {minimum} to {maximum}")


def validate_type(parameter: str, value: object, expected_type: type) -> None:
    if not isinstance(value, expected_type):
        raise InvalidRequestError(f"{parameter} is {type(value).__name__}, expected {expected_type.__name__}")


def validate_optional_mappings(**arguments: object) -> None:
    for parameter, value in arguments.items():
        if value is not None:
            validate_type(parameter, value, Mapping)


def convert_to_integer(parameter: str, value: int) -> int:
    """Return an `int`, because arithmetic on a NumPy integer wraps around."""
    try:
        return operator.index(value)
    except TypeError:
        raise InvalidRequestError(f"{parameter} is {value!r:.200}, expected an integer") from None


def convert_timeout(timeout: float | None) -> float:
    """Return seconds that every wait accepts. None and infinity give `MAX_TIMEOUT`."""
    if timeout is None:
        return MAX_TIMEOUT
    validate_range("timeout", timeout, -math.inf, math.inf)
    return float(min(max(timeout, 0), MAX_TIMEOUT))
