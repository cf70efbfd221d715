"""Decides which runs get the calibration as an attachment, and stores it once for the others.

A calibration is as large as about 70 converted frames, and a raster scan has thousands of shorter runs. So a scan's
calibration gets a run of its own, which has no frames. A short run goes without the attachment only while the latest
check has found that run in the registry.
"""

import logging
import threading
from collections.abc import Callable

from wedgeline.client.client import Client
from wedgeline.errors import RunNotFoundError, WedgelineError
from wedgeline.gateway.sls.detector_files import LoadedCalibration
from wedgeline.jungfrau.attachments import split_calibration
from wedgeline.protocol.records import CALIBRATION_RUN_PREFIX

logger = logging.getLogger(__name__)

MIN_LONG_FRAME_COUNT = 1000
SCAN_RUN_COUNT = 3  # This many short runs with one calibration make a scan.


def get_run_name(calibration: LoadedCalibration) -> str:
    return f"{CALIBRATION_RUN_PREFIX}{calibration.checksum:016x}"


class CalibrationStore(threading.Thread):
    """The thread checks the calibration's run after each short run, and creates it again if it has been deleted."""

    def __init__(self, get_client: Callable[[], Client]) -> None:
        super().__init__(name="wedgeline-calibration", daemon=True)
        self._get_client = get_client
        self._calibration: LoadedCalibration | None = None  # The latest short runs have used this calibration.
        self._short_run_count = 0
        self._stored_checksum: int | None = None
        self._needs_check = threading.Event()

    def needs_attachment(self, calibration: LoadedCalibration, armed_count: int | None) -> bool:
        """Call once for each converted run. The call never blocks."""
        if armed_count is None or armed_count >= MIN_LONG_FRAME_COUNT:
            return True
        if calibration is not self._calibration:
            self._calibration, self._short_run_count = calibration, 0
        self._short_run_count += 1
        if self._short_run_count >= SCAN_RUN_COUNT:
            self._needs_check.set()
        return self._stored_checksum != calibration.checksum

    def run(self) -> None:
        while self._needs_check.wait() and (calibration := self._calibration):
            self._needs_check.clear()
            try:
                self._store_calibration(calibration)
            except WedgelineError as error:
                self._stored_checksum = None
                message = f"cannot store the run {get_run_name(calibration)}, so each run gets the calibration"
                logger.warning(message, extra={"event": "calibration_not_stored", "error": str(error)})

    def _store_calibration(self, calibration: LoadedCalibration) -> None:
        client, name = self._get_client(), get_run_name(calibration)
        if self._stored_checksum == calibration.checksum:
            try:
                client.get_run(name)
                return
            except RunNotFoundError:
                self._stored_checksum = None
        # `exist_ok` compares the attachments.
        run = client.create_run(name, None, attachments=split_calibration(calibration.payload), exist_ok=True)
        run.finish(0, reason="it holds the calibration of the short runs that name it as calibration_run")
        self._stored_checksum = calibration.checksum
        logger.info("stored the calibration of a scan", extra={"event": "calibration_stored", "run": name})
