"""The start and the end of a process that a `ProcessSupervisor` runs.

Such a process lives no longer than its link to the leader, its parent, or any of its threads.
"""

import logging
import os
import signal
import socket
import sys
import threading
from collections.abc import Callable, Iterator
from typing import NoReturn, Protocol, TypeVar

import msgspec

from wedgeline.config import Credential
from wedgeline.errors import UnavailableError
from wedgeline.observability import configure_logging, flush_log
from wedgeline.protocol.messages import Failure
from wedgeline.transport.connection import CONNECTION_ERRORS, describe_error

logger = logging.getLogger(__name__)

STATUS_INTERVAL = 0.1

_Message = TypeVar("_Message")


class Child(Protocol):
    def serve(self) -> None: ...
    def stop(self) -> None: ...


def exit_process(status: int) -> NoReturn:
    flush_log()
    os._exit(status)


def _exit_after_failure(failure: threading.ExceptHookArgs) -> NoReturn:
    logger.error("a thread of the gateway's process failed", exc_info=failure.exc_value)
    exit_process(1)


def follow_leader(
    messages: Iterator[_Message], handle_message: Callable[[_Message], None], is_loss_expected: Callable[[], bool]
) -> None:
    """Handle the messages of the link on a new thread, and end the process when the link ends."""

    def handle_messages() -> None:
        try:
            for message in messages:
                if isinstance(message, Failure):
                    raise message.to_error()
                handle_message(message)
        except CONNECTION_ERRORS as error:
            if is_loss_expected() or isinstance(error, UnavailableError):  # A leader that is stopping refuses a join.
                exit_process(0)
            fields = {"event": "leader_lost", "endpoint": sys.argv[1], "error": describe_error(error)}
            logger.error("the link to the leading gateway ended", extra=fields)
            exit_process(1)

    threading.Thread(target=handle_messages, name="wedgeline-leader", daemon=True).start()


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
