"""The runs of the trials, on a cluster that also holds real data.

Rules:
- Only a run that has both RUN_PREFIX and METADATA_KEY is deleted, and only the archive directory of such a run.
- A trial is run only if it needs at most SPACE_SHARE of the free space of each receiver, and of the archive.
- No trial runs while another run receives frames, because an overload would cost that run frames.
"""

import os
import secrets
import shutil
import time
from collections import Counter
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from wedgeline.archive.destination import DESCRIPTION_PATTERN
from wedgeline.client.client import Client
from wedgeline.client.run import Run
from wedgeline.errors import PreconditionError, StorageError
from wedgeline.formats.export_layout import ExportLayout, remove_run_directory
from wedgeline.formats.manifest import read_manifest
from wedgeline.protocol.control import RunInfo
from wedgeline.protocol.placement import ReceiverState
from wedgeline.protocol.status import ClusterStatus, ReceiverHealth
from wedgeline.qualification.capacity.verdict import Limit, Resource
from wedgeline.synthetic.integration import SYNTHETIC_PROCESSOR
from wedgeline.units import format_size

RUN_PREFIX = "qualify-capacity-"
METADATA_KEY = "is_capacity_trial"
SPACE_SHARE = 0.5
MIN_FREE_SHARE = 0.4  # A trial stops below it, if the placement is uneven or something else fills the file system.
POLL_INTERVAL = 0.1
RECLAIM_TIMEOUT = 30.0
# A receiver may use this many bytes more than at the start, once the run of a trial is gone.
MAX_REMAINING_BYTES = 1 << 20
ARCHIVE_JOB_TIMEOUT = 120.0


def _get_healths(status: ClusterStatus) -> dict[str, ReceiverHealth]:
    return {
        receiver.name: receiver.health
        for receiver in status.receivers
        if receiver.is_up and receiver.state == ReceiverState.ACTIVE and receiver.health
    }


def _is_trial(info: RunInfo, metadata: Mapping[str, Any]) -> bool:
    return info.name.startswith(RUN_PREFIX) and bool(metadata.get(METADATA_KEY)) and not info.original_run


class ScratchRuns:
    def __init__(self, client: Client) -> None:
        """Raises `PreconditionError` if the cluster is in use, or its archive could not be cleaned from this host."""
        self._client = client
        self._names: set[str] = set()
        status = client.get_status()
        self.archive_directory = Path(status.archive.directory) if status.archive else None
        if self.archive_directory and not os.access(self.archive_directory, os.W_OK):
            raise PreconditionError(
                f"this host cannot write to the archive {self.archive_directory}, so it could not remove the files of "
                "the trials; mount the archive under that path"
            )
        self._require_idle_cluster(status)
        self._abandoned_runs = [run for run in self._list_runs() if not run.get_status(0).sender_count]
        self._initial_healths = _get_healths(status)
        if len(self._initial_healths) < 2:
            raise PreconditionError(f"{len(self._initial_healths)} receivers are up, expected at least 2")

    def delete_abandoned_runs(self) -> None:
        """Delete what a killed command has left, which includes the directory of a run that it had deleted."""
        run_names = {run.name for run in self._client.list_runs()}
        for path in self.archive_directory.glob(RUN_PREFIX + DESCRIPTION_PATTERN) if self.archive_directory else ():
            manifest = read_manifest(ExportLayout(path.parent, path.name.removesuffix("_run.json")))
            if (
                manifest
                and _is_trial(manifest.descriptor.to_run_info(), manifest.descriptor.metadata)
                and manifest.descriptor.registry_id == self._client.registry.registry_id
                and path.parent.name not in run_names
            ):
                self._names.add(path.parent.name)
        for run in self._abandoned_runs:
            self._names.add(run.name)
            run.delete(force=True)

    def compute_space_limit(self) -> tuple[float, Limit]:
        """Return the frame bytes that one trial may send, and the limit to report for a trial that needs more."""
        free_bytes = {name: health.free_bytes for name, health in self._initial_healths.items()}
        # Receivers of one host that have no `capacity` may all report the free space of one file system.
        hosts = {config.name: config.host for config in self._client.config.receivers if config.capacity is None}
        receiver_counts = Counter(hosts.values())
        shares = {name: size / receiver_counts.get(hosts.get(name, ""), 1) for name, size in free_bytes.items()}
        name = min(shares, key=shares.__getitem__)
        limits = [(shares[name] * len(shares) / 2, Resource.RECEIVER_SPACE, name)]
        if self.archive_directory:
            limits.append((shutil.disk_usage(self.archive_directory).free, Resource.ARCHIVE, "the archive"))
        byte_count, resource, name = min(limits)
        evidence = (
            f"{name} has space for {format_size(byte_count)} of the stream, of which a trial may take "
            f"{SPACE_SHARE:.0%}; free some space, or lower --duration"
        )
        return byte_count * SPACE_SHARE, Limit(resource, evidence)

    def check_cluster(self, status: ClusterStatus) -> Limit | None:
        """Return a limit if the trial must stop for lack of space. Raises if another run has begun."""
        self._require_idle_cluster(status)
        for name, health in _get_healths(status).items():
            if health.free_bytes < self._initial_healths.get(name, health).free_bytes * MIN_FREE_SHARE:
                evidence = f"the free space of {name} fell to {format_size(health.free_bytes)}"
                return Limit(Resource.RECEIVER_SPACE, evidence)
        return None

    def create_run(self, wedge_size: int, metadata: Mapping[str, Any]) -> Run:
        name = RUN_PREFIX + secrets.token_hex(8)
        self._names.add(name)  # The name is recorded first, because an interrupted request may take effect.
        return self._client.create_run(name, SYNTHETIC_PROCESSOR, wedge_size, {**metadata, METADATA_KEY: True})

    def wait_for_space(self) -> None:
        """Wait until the deleted runs have left the disks, so that their removal does not slow the next trial."""
        deadline = time.monotonic() + RECLAIM_TIMEOUT
        self._remove_archive_files()
        while time.monotonic() < deadline and any(
            health.used_bytes > self._initial_healths.get(name, health).used_bytes + MAX_REMAINING_BYTES
            for name, health in _get_healths(self._client.get_status()).items()
        ):
            time.sleep(POLL_INTERVAL)

    def delete_runs(self) -> None:
        for run in self._list_runs():
            if run.name in self._names:
                run.delete(force=True)
        self._remove_archive_files()

    def _list_runs(self) -> list[Run]:
        return [run for run in self._client.list_runs() if _is_trial(run.info, run.metadata)]

    def _remove_archive_files(self) -> None:
        """A job that was granted before the deletion of its run can create the directory again, until it ends."""
        if self.archive_directory is None:
            return
        deadline = time.monotonic() + ARCHIVE_JOB_TIMEOUT
        directories = [self.archive_directory / name for name in self._names]
        while True:
            archive = self._client.get_status().archive
            for directory in directories:
                remove_run_directory(self.archive_directory, directory.name)  # A job may add a file meanwhile.
            if not (archive and archive.deleted_run_job_count) and not any(map(Path.exists, directories)):
                return
            if time.monotonic() > deadline:
                raise StorageError(f"cannot remove {self.archive_directory / RUN_PREFIX}*; delete these directories")
            time.sleep(POLL_INTERVAL)

    def _require_idle_cluster(self, status: ClusterStatus) -> None:
        for run in status.runs:
            if run.name not in self._names and run.sender_count and run.ingest_frames_per_second:
                raise PreconditionError(
                    f"run {run.name} is receiving frames, and a trial could make it lose some; try again after it"
                )
