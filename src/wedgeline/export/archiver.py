"""Opens an archive directory, and keeps a number of slot processes running on it."""

import logging
import multiprocessing
import multiprocessing.connection
import signal
import sys
import time
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import NoReturn

from wedgeline.client.client import Client
from wedgeline.client.export_audit import create_host_path
from wedgeline.config import ClusterConfig
from wedgeline.errors import PreconditionError, UnavailableError
from wedgeline.export.archive_slot import MARKER_NAME, ArchiveSlot
from wedgeline.export.directory import create_directory
from wedgeline.export.pool import block_interrupts, exit_with_parent
from wedgeline.observability import configure_logging
from wedgeline.protocol import control
from wedgeline.storage.disk_reader import DiskReader
from wedgeline.storage.fenced_file import name_path_in_errors
from wedgeline.storage.files import sync_directory

CONNECT_TIMEOUT = 5.0
RESTART_DELAY = 1.0
EXIT_SETTINGS_CHANGED = 3

logger = logging.getLogger(__name__)


def open_archive(client: Client, directory: Path, keeps_only_hits: bool, may_release: bool) -> control.ArchiveSettings:
    """Make `directory` the cluster's archive. If it is that already, create nothing: it may be unmounted."""
    location, archive = create_host_path(directory), client.get_status(CONNECT_TIMEOUT).archive
    if archive is None or archive.directory != location.format_path():
        create_directory(directory)
        with name_path_in_errors("write to", directory):
            (directory / MARKER_NAME).touch()
            with DiskReader(directory / MARKER_NAME):  # Refuses a file system on which no file could be verified.
                sync_directory(directory)
    return client.registry.call(control.OpenArchive(location, keeps_only_hits, may_release), control.ArchiveSettings)


def run_archiver(
    config: ClusterConfig, name: str, directory: Path, slot_count: int, keeps_only_hits: bool, may_release: bool
) -> NoReturn:
    """The slots exit at once when this function raises or its process dies. A slot that dies is replaced."""
    with Client(config) as client:
        while True:
            try:
                settings = open_archive(client, directory, keeps_only_hits, may_release)
                break
            except UnavailableError as error:
                logger.warning("waiting for the registry", extra={"reason": str(error)})
    logger.info("archiving", extra={"event": "started", "slot_count": slot_count})
    context = multiprocessing.get_context("spawn")
    pipe_reader, pipe_writer = context.Pipe(duplex=False)
    processes: list[BaseProcess] = []
    with pipe_reader, pipe_writer:
        while True:
            while len(processes) < slot_count:
                processes.append(
                    context.Process(target=_run_slot, args=(config, name, directory, settings, pipe_reader))
                )
                with block_interrupts():
                    processes[-1].start()
            multiprocessing.connection.wait([process.sentinel for process in processes])
            time.sleep(RESTART_DELAY)
            for process in [process for process in processes if process.exitcode is not None]:
                if process.exitcode == EXIT_SETTINGS_CHANGED:
                    raise PreconditionError(
                        f"another `wedgeline archive` command has replaced {directory} or changed --keep"
                    )
                logger.error("a slot has died, and is replaced", extra={"exit_status": process.exitcode})
                processes.remove(process)


def _run_slot(
    config: ClusterConfig, name: str, directory: Path, settings: control.ArchiveSettings, pipe_reader: Connection
) -> None:
    exit_with_parent(pipe_reader)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    configure_logging(name)
    try:
        ArchiveSlot(Client(config), directory, settings).serve_jobs()
    except PreconditionError:
        sys.exit(EXIT_SETTINGS_CHANGED)
