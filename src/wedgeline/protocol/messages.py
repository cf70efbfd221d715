"""What the control and data protocols share."""

from typing import TypeVar

import msgspec

from wedgeline import errors

_Reply = TypeVar("_Reply")


class Message(msgspec.Struct, tag=True, frozen=True, omit_defaults=True):
    pass


class Failure(Message, frozen=True):
    """An exception from `wedgeline.errors`, on the wire."""

    error_type: str
    message: str

    @classmethod
    def create(cls, error: errors.WedgelineError) -> "Failure":
        return cls(type(error).__name__, str(error))

    def to_error(self) -> errors.WedgelineError:
        error_type = getattr(errors, self.error_type, None)
        is_known = isinstance(error_type, type) and issubclass(error_type, errors.WedgelineError)
        error: errors.WedgelineError = (error_type if is_known and error_type else errors.WedgelineError)(self.message)
        return error


def describe_reset(registry_id: str) -> str:
    """Return the message of the `RegistryResetError` for a client of `registry_id`."""
    return (
        f"`wedgeline registry reset` has replaced registry {registry_id:.64}, and ended its runs; connect again for "
        "new runs, and get the saved frames with `wedgeline export cluster DIR`"
    )


def format_call_key(call_id: int) -> str:
    """Return the `request_key` with which `CancelClaim` cancels the parked call with `call_id`."""
    return f"call {call_id}"


def unwrap_reply(reply: object, reply_type: type[_Reply]) -> _Reply:
    """Return `reply` if it is a `reply_type`. Raise the error of a `Failure`, and `ProtocolError` for anything else."""
    if isinstance(reply, Failure):
        raise reply.to_error()
    if not isinstance(reply, reply_type):
        raise errors.ProtocolError(f"the reply is {type(reply).__name__}, expected {reply_type.__name__}")
    return reply


class Position(msgspec.Struct, frozen=True, order=True, array_like=True):
    """A confirmed batch in the registry's history."""

    epoch: int = 0
    batch: int = 0
