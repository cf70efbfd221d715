"""Decodes JSON that a user has written."""

import codecs
from typing import TypeVar

import msgspec

from wedgeline.errors import InvalidRequestError

_Value = TypeVar("_Value")


def decode_json_body(body: bytes, value_type: type[_Value]) -> _Value:
    """Return `body` as a `value_type`, or raise an `InvalidRequestError` that names the wrong field."""
    try:
        return msgspec.json.decode(body.removeprefix(codecs.BOM_UTF8), type=value_type)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise InvalidRequestError(f"the request body is invalid: {error!s:.300}") from None
