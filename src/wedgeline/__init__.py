"""A replicated frame pipeline for serial crystallography."""

import importlib
import sys
from typing import TYPE_CHECKING

from wedgeline.errors import (
    AuthenticationError,
    ChecksumError,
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
    "client.archive": ("Archive", "open_archive"),
    "client.archived_run": ("ArchivedRun",),
    "client.client": ("Client", "connect"),
    "client.frame_table": ("FrameTable",),
    "client.lease": ("Frame", "Lease"),
    "client.readable_run": ("ReadableRun", "Result"),
    "client.run": ("Run",),
    "client.stage": ("Stage",),
    "sender.api": ("Sender",),
    "formats.geometry": ("Geometry", "Module"),
    "formats.image_format": ("ImageFormat",),
    "protocol.groups": ("GroupStatus",),
    "protocol.placement": ("Partition",),
    "protocol.status": ("ClusterStatus", "Gap", "RunStatus"),
}

if TYPE_CHECKING:
    from wedgeline.client.archive import Archive, open_archive
    from wedgeline.client.archived_run import ArchivedRun
    from wedgeline.client.client import Client, connect
    from wedgeline.client.frame_table import FrameTable
    from wedgeline.client.lease import Frame, Lease
    from wedgeline.client.readable_run import ReadableRun, Result
    from wedgeline.client.run import Run
    from wedgeline.client.stage import Stage
    from wedgeline.formats.geometry import Geometry, Module
    from wedgeline.formats.image_format import ImageFormat
    from wedgeline.protocol.groups import GroupStatus
    from wedgeline.protocol.placement import Partition
    from wedgeline.protocol.status import ClusterStatus, Gap, RunStatus
    from wedgeline.sender.api import Sender
else:

    def _import_thread_pool_after_shutdown() -> None:
        """Allow the import of `concurrent.futures.thread`, which uvloop needs, after the main thread has ended.

        That module registers a shutdown handler, which `threading` then refuses. Calling the handler at once gives the
        state that an earlier import would have by now. The client itself uses no `ThreadPoolExecutor`.
        """
        threading = sys.modules.get("threading")
        if getattr(threading, "_SHUTTING_DOWN", False) and "concurrent.futures.thread" not in sys.modules:
            register_handler, threading._register_atexit = threading._register_atexit, lambda handler: handler()
            try:
                importlib.import_module("concurrent.futures.thread")
            finally:
                threading._register_atexit = register_handler

    def __getattr__(name: str) -> object:
        for module_name, names in _LAZY_NAMES.items():
            if name in names:
                _import_thread_pool_after_shutdown()
                globals()[name] = value = getattr(importlib.import_module(f"{__name__}.{module_name}"), name)
                return value
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")


def __dir__() -> list[str]:
    return sorted({*globals(), *__all__})


__all__ = [
    "Archive",
    "ArchivedRun",
    "AuthenticationError",
    "ChecksumError",
    "Client",
    "ClusterStatus",
    "ConfigurationError",
    "Frame",
    "FrameConflictError",
    "FrameRefusedError",
    "FrameTable",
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
    "ReadableRun",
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
    "open_archive",
]
