"""Decides which runs get the calibration as an attachment, and stores it once for the others.

A calibration is as large as about 70 converted frames, and a raster scan has thousands of shorter runs. So a scan's
calibration gets a run of its own, which has no frames. A short run goes without the attachment only while the latest
check has found that run in the registry.

No frame of a run is saved before its attachments. So a calibration above `MAX_ATTACHED_SIZE` gets its run as soon as it
is loaded, and long runs name it too.

That run can be deleted, or the registry reset, between the check and the creation of the short run. So it is checked
again once the registry has the short run, and created if it is absent. From then on, the registry refuses its deletion.
"""

import logging
import threading
import time
from collections.abc import Callable

from wedgeline.client.client import Client
from wedgeline.errors import RunNotFoundError, WedgelineError
from wedgeline.gateway.sls.detector_files import LoadedCalibration
from wedgeline.jungfrau.attachments import split_calibration
from wedgeline.protocol.records import CALIBRATION_RUN_PREFIX

logger = logging.getLogger(__name__)

MIN_LONG_FRAME_COUNT = 1000
RETRY_DELAY = 1.0
MAX_ATTACHED_SIZE = 100 << 20  # This is a calibration of ten modules, whose upload takes about a second.
SCAN_RUN_COUNT = 3  # This many short runs with one calibration make a scan.


def get_run_name(calibration: LoadedCalibration) -> str:
    return f"{CALIBRATION_RUN_PREFIX}{calibration.checksum:016x}"


class CalibrationStore(threading.Thread):
    """The thread repeats each check until it has succeeded, because a run may already name that calibration."""

    def __init__(self, get_client: Callable[[], Client]) -> None:
        super().__init__(name="wedgeline-calibration", daemon=True)
        self._get_client = get_client
        self._scan_checksum: int | None = None  # The latest short runs have used this calibration.
        self._short_run_count = 0
        self._stored_checksum: int | None = None
        self._changed = threading.Condition()
        # The keys are checksums. Each value also has whether a run names that calibration.
        self._requests: dict[int, tuple[LoadedCalibration, bool]] = {}
        self._is_checking_named_one = False

    def has_unchecked_runs(self) -> bool:
        """Return whether a run names a calibration's run that may not exist."""
        with self._changed:
            return self._is_checking_named_one or any(is_named for _, is_named in self._requests.values())

    def record_load(self, calibration: LoadedCalibration) -> LoadedCalibration:
        """Call for each calibration that is read from its file. Return `calibration`."""
        if len(calibration.payload) > MAX_ATTACHED_SIZE:
            self.request_check(calibration, is_named=False)
        return calibration

    def needs_attachment(self, calibration: LoadedCalibration, armed_count: int | None) -> bool:
        """Call once for each converted run. The call never blocks."""
        if len(calibration.payload) > MAX_ATTACHED_SIZE:
            if self._stored_checksum != calibration.checksum:
                self.request_check(calibration, is_named=False)
            return self._stored_checksum != calibration.checksum
        if armed_count is None or armed_count >= MIN_LONG_FRAME_COUNT:
            return True
        if calibration.checksum != self._scan_checksum:
            self._scan_checksum, self._short_run_count = calibration.checksum, 0
        self._short_run_count += 1
        is_stored = self._stored_checksum == calibration.checksum
        if self._short_run_count >= SCAN_RUN_COUNT and not is_stored:
            self.request_check(calibration, is_named=False)
        return not is_stored

    def request_check(self, calibration: LoadedCalibration, is_named: bool = True) -> None:
        with self._changed:
            if is_named or calibration.checksum not in self._requests:
                self._requests[calibration.checksum] = calibration, is_named
            self._changed.notify()

    def run(self) -> None:
        logged_error = None
        while True:
            with self._changed:
                self._is_checking_named_one = False
                self._changed.wait_for(lambda: self._requests)
                calibration, is_named = self._requests.pop(next(iter(self._requests)))
                self._is_checking_named_one = is_named
            try:
                self._store_calibration(calibration)
                logged_error = None
            except WedgelineError as error:
                self._stored_checksum = None
                if logged_error != (logged_error := str(error)):
                    message = f"cannot store the run {get_run_name(calibration)}, so further runs get the calibration"
                    logger.warning(message, extra={"event": "calibration_not_stored", "error": logged_error})
                if is_named:
                    self.request_check(calibration)
                    time.sleep(RETRY_DELAY)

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
