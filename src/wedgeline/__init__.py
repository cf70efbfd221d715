"""A replicated frame pipeline for serial crystallography."""

import importlib
from typing import TYPE_CHECKING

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
    RegistryResetError,
    RunExistsError,
    RunNotFoundError,
    StaleTokenError,
    UnavailableError,
    UnsavedFramesError,
    WedgelineError,
)

# Imported on first use. They take 0.1 s, and the command cannot handle Ctrl-C until this module has run.
_LAZY_NAMES = {
    "client.client": ("Client", "connect"),
    "client.lease": ("Frame", "Lease"),
    "client.run": ("Run",),
    "client.run_reader": ("Result",),
    "client.stage": ("Stage",),
    "sender.api": ("Sender",),
    "formats.geometry": ("Geometry", "Module"),
    "formats.image_format": ("ImageFormat",),
    "protocol.groups": ("GroupStatus",),
    "protocol.placement": ("Partition",),
    "protocol.status": ("ClusterStatus", "Gap", "RunStatus"),
}

if TYPE_CHECKING:
    from wedgeline.client.client import Client, connect
    from wedgeline.client.lease import Frame, Lease
    from wedgeline.client.run import Run
    from wedgeline.client.run_reader import Result
    from wedgeline.client.stage import Stage
    from wedgeline.formats.geometry import Geometry, Module
    from wedgeline.formats.image_format import ImageFormat
    from wedgeline.protocol.groups import GroupStatus
    from wedgeline.protocol.placement import Partition
    from wedgeline.protocol.status import ClusterStatus, Gap, RunStatus
    from wedgeline.sender.api import Sender
else:

    def __getattr__(name: str) -> object:
        for module_name, names in _LAZY_NAMES.items():
            if name in names:
                globals()[name] = value = getattr(importlib.import_module(f"{__name__}.{module_name}"), name)
                return value
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")


def __dir__() -> list[str]:
    return sorted({*globals(), *__all__})


__all__ = [
    "AuthenticationError",
    "Client",
    "ClusterStatus",
    "ConfigurationError",
    "Frame",
    "FrameConflictError",
    "FrameRefusedError",
    "Gap",
    "Geometry",
    "GroupStatus",
    "ImageFormat",
    "IncompleteRunError",
    "InvalidRequestError",
    "Lease",
    "Module",
    "Partition",
    "PartitionHeldError",
    "PreconditionError",
    "RegistryMismatchError",
    "RegistryResetError",
    "Result",
    "Run",
    "RunExistsError",
    "RunNotFoundError",
    "RunStatus",
    "Sender",
    "Stage",
    "StaleTokenError",
    "UnavailableError",
    "UnsavedFramesError",
    "WedgelineError",
    "connect",
]
