"""Repeatable options of the form NAME=VALUE."""

from collections.abc import Sequence
from pathlib import Path

from wedgeline.errors import InvalidRequestError
from wedgeline.protocol.limits import MAX_OBJECT_SIZE


def parse_assignments(option: str, expected: str, assignments: Sequence[str]) -> dict[str, str]:
    values: dict[str, str] = {}
    for assignment in assignments:
        name, separator, value = assignment.partition("=")
        if not name or not separator:
            raise InvalidRequestError(f"{option} {assignment!r:.200} is invalid: expected {expected}")
        if name in values:
            raise InvalidRequestError(f"{option} names {name!r:.200} twice; give it once")
        values[name] = value
    return values


def read_attachments(assignments: Sequence[str]) -> dict[str, bytes]:
    """Read the files of `--attach`. One that is too large is cut to a byte over the limit, and refused later."""
    attachments = {}
    for name, path in parse_assignments("--attach", "NAME=FILE", assignments).items():
        try:
            with Path(path).expanduser().open("rb") as file:
                attachments[name] = file.read(MAX_OBJECT_SIZE + 1)
        except OSError as error:
            raise InvalidRequestError(f"cannot read attachment {name!r} from {path!r}: {error.strerror}") from None
    return attachments
