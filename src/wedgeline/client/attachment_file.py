"""Reads an attachment from a file."""

from pathlib import Path

from wedgeline.errors import InvalidRequestError
from wedgeline.protocol.limits import MAX_OBJECT_SIZE


def read_attachment_file(name: str, path: Path) -> bytes:
    try:
        with path.open("rb") as file:
            payload = file.read(MAX_OBJECT_SIZE + 1)
    except OSError as error:
        raise InvalidRequestError(f"cannot read attachment {name!r} from {str(path)!r}: {error.strerror}") from None
    if len(payload) > MAX_OBJECT_SIZE:
        raise InvalidRequestError(f"the size of attachment {name} in {str(path)!r} exceeds {MAX_OBJECT_SIZE} bytes")
    return payload
