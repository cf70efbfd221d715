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


class AttachmentReader:
    """Reads on a thread of its own, because a file system can block and the endpoints must not wait."""

    def __init__(self, paths: Mapping[str, Path]) -> None:
        self._paths = paths
        self._payloads = {name: read_attachment_file(name, path) for name, path in paths.items()}
        self._requests: queue.SimpleQueue[Future[dict[str, bytes]]] = queue.SimpleQueue()
        # The thread of an executor is joined at exit, so a blocked read would keep the process alive.
        threading.Thread(target=self._serve_requests, name="wedgeline-attachments", daemon=True).start()

    def start_read(self) -> Future[dict[str, bytes]]:
        """A file that cannot be read is omitted: its earlier content could give wrong results."""
        self._requests.put(future := Future[dict[str, bytes]]())
        return future

    def _serve_requests(self) -> None:
        while True:
            self._requests.get().set_result(self._read_files())

    def _read_files(self) -> dict[str, bytes]:
        payloads = {}
        for name, path in self._paths.items():
            try:
                payload = read_attachment_file(name, path)
            except InvalidRequestError as error:
                log_missing_attachment(str(error))
                continue
            if payload != self._payloads[name]:  # Buffered series share the memory of an unchanged file.
                self._payloads[name] = payload
            payloads[name] = self._payloads[name]
        return payloads
