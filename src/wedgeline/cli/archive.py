"""`wedgeline archive`."""

import os
import signal
import socket
import sys
from pathlib import Path
from typing import Literal

import wedgeline
from wedgeline.archive.archiver import run_archiver
from wedgeline.archive.pool import disable_blas_threads, resolve_process_count
from wedgeline.audit.export_audit import create_host_path
from wedgeline.cli.common import DEFAULT_TIMEOUT, ClusterFile
from wedgeline.config import load_config
from wedgeline.migration.background import migrate_in_background
from wedgeline.observability import configure_logging
from wedgeline.protocol import control


def archive_runs(
    directory: Path,
    /,
    *,
    slots: int | None = None,
    release: bool = False,
    keep: Literal["all", "hits"] = "all",
    forget: bool = False,
    cluster: ClusterFile = None,
) -> None:
    """Write the frames and results of every run, present and future, under DIRECTORY/RUN/, until stopped.

    Meanwhile it migrates the runs that an earlier version has written there, as `wedgeline migrate` does.

    Parameters
    ----------
    directory
        The archive. Any number of hosts can work on it, if it has the same path on each.
    slots
        The number of wedges in progress at once. The default is 16, or twice the number of cores if that is lower.
    release
        While a receiver is over half full, remove archived frames and results from the receivers, processed wedges
        first. Reads and workers then use the archive.
    keep
        hits: discard each frame that every run over it has examined and declared to be no hit. A run without any hit
        is kept whole. With --release this cannot be undone.
    forget
        Archive nothing: tell the cluster that this archive has ended, so that status no longer warns about it.
    """
    directory = directory.resolve()
    if forget:
        with wedgeline.connect(cluster, DEFAULT_TIMEOUT) as client:
            client.registry.call(control.ForgetArchive(create_host_path(directory)), control.Done)
        print("the cluster has no archive now; released frames are still read from their files")
        return
    slot_count, name = resolve_process_count("--slots", slots), f"{socket.gethostname()}:{os.getpid()}"
    configure_logging(name)
    disable_blas_threads()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    config = load_config(cluster)
    with migrate_in_background(directory, slot_count, name):
        run_archiver(config, name, directory, slot_count, keep == "hits", release)
