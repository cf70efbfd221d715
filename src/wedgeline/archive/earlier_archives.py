"""Scrubs the released frames that only an earlier archive holds.

It has a process of its own and takes no job, because the usual reason to leave an archive is that it hangs.
"""

import contextlib
import logging
import random
import socket
import threading
import time
from collections.abc import Iterator
from functools import partial
from typing import NoReturn

from pyroaring import BitMap

from wedgeline.audit.export_audit import ExportAudit
from wedgeline.client.archive_reader import get_layout, is_mounted
from wedgeline.client.client import Client
from wedgeline.client.run import Run
from wedgeline.config import ClusterConfig
from wedgeline.errors import RunNotFoundError, WedgelineError
from wedgeline.formats.link_stamp import list_record_paths
from wedgeline.observability import configure_logging
from wedgeline.protocol import control
from wedgeline.protocol.limits import SCRUB_PAUSE_FACTOR
from wedgeline.protocol.records import decode_bitmap, find_wedges
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT

CYCLE_INTERVAL = 5.0
MAX_PAUSE_SECONDS = 60.0
HANG_TIMEOUT = 120.0  # A directory whose check has not ended by then is reported as unreadable.

logger = logging.getLogger(__name__)


def scrub_earlier_archives(config: ClusterConfig, name: str) -> NoReturn:
    configure_logging(name)
    client = Client(config)
    while True:
        with _log_errors():
            _scrub_runs(client.list_runs())
        time.sleep(CYCLE_INTERVAL)


@contextlib.contextmanager
def _log_errors() -> Iterator[None]:
    try:
        yield
    except RunNotFoundError:
        pass
    except WedgelineError as error:
        logger.warning("will retry the scrub of earlier archives: %s", error, extra={"event": "failed"})


def _scrub_runs(runs: list[Run]) -> None:
    """An error in one run keeps no later run from being checked."""
    for run in runs:
        with _log_errors():
            start_time = time.monotonic()
            _scrub_run(run)
            time.sleep(min(SCRUB_PAUSE_FACTOR * (time.monotonic() - start_time), MAX_PAUSE_SECONDS))


def _scrub_run(run: Run) -> None:
    exports = run.registry.call(control.GetExports(run.info.run_id), control.ExportList)
    for directory_id, frames in exports.earlier_frames.items():
        send_report = partial(_send_report, run, directory_id)
        timer = threading.Timer(HANG_TIMEOUT, send_report, [False])
        timer.start()
        is_readable = False
        try:
            is_readable = any(
                is_mounted(location) and _verify_sample(run, location, decode_bitmap(frames))
                for location in exports.frame_locations
                if location.directory_id == directory_id
            )
        except OSError as error:
            logger.warning("cannot read an earlier archive: %s", error, extra={"event": "failed"})
        finally:
            timer.cancel()
        send_report(is_readable)


def _send_report(run: Run, directory_id: int, is_readable: bool) -> None:
    report = control.ReportScrub(run.info.run_id, directory_id, socket.gethostname(), is_readable)
    run.registry.call(report, control.Done)


def _verify_sample(run: Run, location: control.FrameLocation, frames: BitMap) -> bool:
    """Verify one random wedge file of `frames`, and those that do not exist. That reports the frames which are lost."""
    size, indexes = location.wedge_size, list(find_wedges(frames, location.wedge_size))
    indexes = [random.choice(indexes), *(i for i in indexes if not list_record_paths(get_layout(location), i))]
    sample = frames & BitMap.union(*(BitMap(range(index * size, (index + 1) * size)) for index in indexes))
    return ExportAudit(run, DEFAULT_TIMEOUT, map).verify_frames(sample, [location]) >= sample
