"""A reader's side of a probe of the detector's queue. source.py says what a probe proves."""

from collections.abc import Callable

from wedgeline.gateway import link
from wedgeline.gateway.source import Source


class ProbeReporter:
    """The reader sets `number` from each `ProbeQueue`, and calls `report_status` at intervals."""

    def __init__(self, source: Source, send_message: Callable[[link.ProbeStatus], None]) -> None:
        self._source, self._send_message = source, send_message
        self.number, self._status = 0, link.ProbeStatus()

    def report_status(self) -> None:
        self._source.probe_queue(self.number)
        status = link.ProbeStatus(self._source.confirmed_probe_number, self._source.is_connected)
        if status != self._status:
            self._status = status
            self._send_message(status)
