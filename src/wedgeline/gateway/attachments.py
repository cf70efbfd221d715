"""The files of `--attach`, as they are when each series starts."""

import logging
import queue
import threading
from collections.abc import Mapping
from concurrent.futures import Future
from pathlib import Path

from wedgeline.client.attachment_file import read_attachment_file
from wedgeline.errors import InvalidRequestError

logger = logging.getLogger(__name__)


def log_missing_attachment(error: str) -> None:
    logger.error(
        "the run is saved without an attachment; add it with `wedgeline run reprocess --attach`",
        extra={"event": "missing_attachment", "error": error},
    )


# The reads are keyed by attachment name. The result is None for a file that cannot be read.
AttachmentReads = dict[str, Future[bytes | None]]


class AttachmentReader:
    """Reads each file on a thread of its own, because a file system can block, and nothing else must wait for it."""

    def __init__(self, paths: Mapping[str, Path]) -> None:
        self._requests = {name: queue.SimpleQueue[Future[bytes | None]]() for name in paths}
        for name, path in paths.items():
            arguments = name, path, read_attachment_file(name, path)
            # The thread of an executor is joined at exit, so a blocked read would keep the process alive.
            threading.Thread(
                target=self._serve_requests, args=arguments, name="wedgeline-attachments", daemon=True
            ).start()

    def start_read(self) -> AttachmentReads:
        """A file that cannot be read is omitted: its earlier content could give wrong results."""
        reads: AttachmentReads = {name: Future() for name in self._requests}
        for name, future in reads.items():
            self._requests[name].put(future)
        return reads

    def _serve_requests(self, name: str, path: Path, payload: bytes) -> None:
        while True:
            future = self._requests[name].get()
            try:
                if (new_payload := read_attachment_file(name, path)) != payload:
                    payload = new_payload
                future.set_result(payload)  # Buffered series share the memory of an unchanged file.
            except InvalidRequestError as error:
                log_missing_attachment(str(error))
                future.set_result(None)
