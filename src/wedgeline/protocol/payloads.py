"""The check of a buffer that a caller passes as a frame, a result or an attachment."""

import re

from wedgeline.errors import InvalidRequestError

_FIELD_NAME = re.compile(":[^:]*:")  # This pattern matches a field name in the buffer format of a structured array.


def get_byte_view(parameter: str, payload: object) -> memoryview:
    try:
        view = memoryview(payload)  # type: ignore[arg-type]
        if "O" in view.format and "O" in _FIELD_NAME.sub("", view.format):
            raise ValueError("it holds pointers to Python objects, not their data")
        return view.cast("B") if view.nbytes else memoryview(b"")
    except TypeError:
        raise InvalidRequestError(f"{parameter} is {type(payload).__name__}, expected a C-contiguous buffer") from None
    except ValueError as error:
        raise InvalidRequestError(f"{parameter} cannot be read: {error}") from None
