"""Every exception that the package raises on purpose."""

from collections.abc import Sequence


class WedgelineError(Exception):
    """Base class. The message is one line that names the cause and, where one exists, the fix."""


class ConfigurationError(WedgelineError):
    """A configuration or credential file is missing or invalid."""


class InvalidRequestError(WedgelineError, ValueError):
    """An argument is malformed, exceeds a limit or contradicts the state of the run."""


class PreconditionError(InvalidRequestError):
    """The arguments are valid, but the operation is refused because it could lose data."""


class ChecksumError(InvalidRequestError):
    """A receiver got other bytes than their checksum describes. The transfer is repeated a few times first."""


class AuthenticationError(WedgelineError):
    """The peer did not prove the cluster secret, or the credential does not permit the operation."""


class ProtocolError(WedgelineError):
    """The peer sent bytes that are not a valid message."""


class UnavailableError(WedgelineError):
    """The timeout expired. The outcome of a write is unknown, and it is safe to repeat."""


class RegistryMismatchError(WedgelineError):
    """The registry is not the one that this node used before, or it has lost confirmed writes."""


class RegistryResetError(RegistryMismatchError):
    """`wedgeline registry reset` has replaced the registry of this client. Only a new client reaches the new one."""


class RunExistsError(WedgelineError):
    """A run with this name exists."""


class RunNotFoundError(WedgelineError):
    """No run has this name, or the run was deleted."""


class IncompleteRunError(WedgelineError):
    """The run has gaps or is not finished."""


class StaleTokenError(WedgelineError):
    """The lease was revoked or superseded. Its token is never accepted again."""


class CodeMismatchError(WedgelineError):
    """The run has results that were computed with another content of the module or file `name`."""

    def __init__(self, message: str, name: str = "") -> None:
        super().__init__(message)
        self.name = name


class PartitionHeldError(WedgelineError):
    """A live sender holds an overlapping partition of the run."""


class SessionSealedError(WedgelineError):
    """The sender session has ended. A `Sender` handles this by opening a new session."""


class FrameRefusedError(WedgelineError):
    """The frame was not sent, and is a gap until it is sent again."""


class FrameConflictError(WedgelineError):
    """The frame number is already in use with different bytes."""


class StorageError(WedgelineError):
    """A receiver could not store or read a record."""


class DiskFullError(StorageError):
    """A receiver has no space for the record."""


class UnsavedFramesError(WedgelineError):
    """Frames failed during the life of a sender. `ranges` holds their numbers."""

    def __init__(self, message: str, ranges: Sequence[range] = ()) -> None:
        super().__init__(message)
        self.ranges = list(ranges)
