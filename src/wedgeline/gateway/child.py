"""The start and the end of a process that a `ProcessSupervisor` runs.

Such a process lives no longer than its link to the leader, its parent, or any of its threads.
"""

import logging
import os
import signal
import socket
import sys
import threading
from collections.abc import Callable
from typing import NoReturn, Protocol

import msgspec

from wedgeline.config import Credential
from wedgeline.observability import configure_logging, flush_log

logger = logging.getLogger(__name__)

STATUS_INTERVAL = 0.1


class Child(Protocol):
    def serve(self) -> None: ...
    def stop(self) -> None: ...


def exit_process(status: int) -> NoReturn:
    flush_log()
    os._exit(status)


def _exit_after_failure(failure: threading.ExceptHookArgs) -> NoReturn:
    logger.error("a thread of the gateway's process failed", exc_info=failure.exc_value)
    exit_process(1)


def _exit_with_parent() -> NoReturn:
    os.read(sys.stdin.fileno(), 1)
    os._exit(1)


def run_child(create_child: Callable[[str, Credential, socket.socket], Child]) -> NoReturn:
    """`create_child` gets the argument of the process, the credential, and the socket of the link."""
    configure_logging("gateway")
    threading.excepthook = _exit_after_failure
    credential = msgspec.json.decode(sys.stdin.buffer.readline(), type=Credential)
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    child = create_child(sys.argv[1], credential, socket.socket(fileno=int(sys.argv[2])))
    signal.signal(signal.SIGTERM, lambda *_: child.stop())
    child.serve()
    exit_process(0)
