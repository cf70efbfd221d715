"""The check of a buffer that a caller passes as a frame, a result or an attachment."""

from wedgeline.errors import InvalidRequestError


def get_byte_view(parameter: str, payload: object) -> memoryview:
    try:
        view = memoryview(payload)  # type: ignore[arg-type]
        return view.cast("B") if view.nbytes else memoryview(b"")
    except TypeError:
        raise InvalidRequestError(f"{parameter} is {type(payload).__name__}, expected a C-contiguous buffer") from None
    except ValueError as error:
        raise InvalidRequestError(f"{parameter} cannot be read: {error}") from None
