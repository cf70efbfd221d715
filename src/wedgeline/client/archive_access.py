"""Finds out which runs have released records that this host cannot read, so that its claims leave them to others."""

import os
import socket
import threading
import time
from concurrent.futures import Future
from pathlib import Path

from msgspec.structs import replace

from wedgeline.client.archive_reader import get_layout, is_mounted
from wedgeline.protocol import control
from wedgeline.rpc.futures import InterruptSafeFuture, start_thread

PROBE_TIMEOUT = 5.0  # A file system that hangs for this long counts as unreadable.
PROBE_INTERVAL = 2.0
HUNG_PROBE_INTERVAL = 30.0  # The interval doubles while probes hang, because each one keeps a thread.


class MountProbe:
    """Runs on a daemon thread, because a hung mount must block neither a claim nor the exit of the process."""

    def __init__(self, locations: list[control.FrameLocation], previous: "MountProbe | None" = None) -> None:
        self.locations = locations
        self._hang_count: int = previous._hang_count + 1 if previous and not previous.outcome.done() else 0
        self.start_time = time.monotonic()
        self.outcome: Future[control.FrameLocation | None] = InterruptSafeFuture()
        start_thread(threading.Thread(target=self._run_probe, name="archive-probe", daemon=True))

    def _run_probe(self) -> None:
        self.outcome.set_result(next(filter(is_mounted, self.locations), None))

    def is_repeat_due(self, interval: float) -> bool:
        """A probe that hangs is repeated too, because it can stay in an old mount after a new one has replaced that."""
        interval = interval if self.outcome.done() else HUNG_PROBE_INTERVAL * 2**self._hang_count
        return time.monotonic() - self.start_time >= interval

    def wait_for_location(self, timeout: float) -> control.FrameLocation | None:
        try:
            return self.outcome.result(timeout)
        except TimeoutError:
            return None


class ArchiveAccess:
    """Thread-safe. `directory` is the archive's path on this host, if no archiver has it at that path."""

    def __init__(self, directory: Path | None = None) -> None:
        self._directory = directory and control.HostPath(socket.gethostname(), os.fsencode(directory))
        self._lock = threading.Lock()
        self._failed_probes: dict[int, MountProbe] = {}  # The probes are keyed by run id.

    def add_local_paths(self, grant: control.Grant) -> None:
        for source in (grant.archived, grant.archived_attachments, grant.archive_offer):
            if source and self._directory:
                source.locations[:0] = dict.fromkeys(
                    replace(location, directory=self._directory.join_name(get_layout(location).path.name))
                    for location in source.locations
                    if location.marker_id
                )

    def check_grant(self, grant: control.Grant) -> bool:
        """Return whether this host can read what `grant` needs from the archive. Remember the run if it cannot."""
        if (source := grant.archived or grant.archived_attachments) is None:
            return True
        # An export need not hold the wedge. An archive of version 0.2.0 has no id until an archiver has opened it.
        probe = MountProbe([location for location in source.locations if location.marker_id] or source.locations)
        if probe.wait_for_location(PROBE_TIMEOUT):
            return True
        with self._lock:
            self._failed_probes[grant.run_id] = probe
        return False

    def list_unreadable_run_ids(self) -> tuple[int, ...]:
        """Probe each of them again in the background, so that a mount that returns is noticed."""
        with self._lock:
            for run_id, probe in list(self._failed_probes.items()):
                if probe.wait_for_location(0):
                    del self._failed_probes[run_id]
                elif probe.is_repeat_due(PROBE_INTERVAL):
                    self._failed_probes[run_id] = MountProbe(probe.locations, probe)
            return tuple(sorted(self._failed_probes))
