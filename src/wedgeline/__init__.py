"""A replicated frame pipeline for serial crystallography."""

from wedgeline.client.client import Client, connect
from wedgeline.client.lease import Frame, Lease
from wedgeline.client.run import Result, Run
from wedgeline.client.sender import Sender
from wedgeline.errors import (
    AuthenticationError,
    ConfigurationError,
    FrameConflictError,
    FrameRefusedError,
    IncompleteRunError,
    InvalidRequestError,
    PartitionHeldError,
    PreconditionError,
    RegistryMismatchError,
    RunExistsError,
    RunNotFoundError,
    StaleTokenError,
    UnavailableError,
    UnsavedFramesError,
    WedgelineError,
)
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.status import ClusterStatus, Gap, RunStatus

__all__ = [
    "AuthenticationError",
    "Client",
    "ClusterStatus",
    "ConfigurationError",
    "Frame",
    "FrameConflictError",
    "FrameRefusedError",
    "Gap",
    "IncompleteRunError",
    "InvalidRequestError",
    "Lease",
    "Partition",
    "PartitionHeldError",
    "PreconditionError",
    "RegistryMismatchError",
    "Result",
    "Run",
    "RunExistsError",
    "RunNotFoundError",
    "RunStatus",
    "Sender",
    "StaleTokenError",
    "UnavailableError",
    "UnsavedFramesError",
    "WedgelineError",
    "connect",
]
