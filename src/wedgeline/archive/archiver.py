"""Keeps a number of slots working on the archive."""

import logging
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from wedgeline.archive.destination import Destination, MarkerReplacedError, open_archive
from wedgeline.archive.earlier_archives import scrub_earlier_archives
from wedgeline.archive.export_recovery import watch_for_losses
from wedgeline.archive.jobs import Slot
from wedgeline.archive.pool import SlotPool
from wedgeline.client.client import Client
from wedgeline.config import ClusterConfig
from wedgeline.errors import RegistryResetError, UnavailableError
from wedgeline.observability import configure_logging
from wedgeline.protocol import control

RESTART_DELAY = 1.0

logger = logging.getLogger(__name__)


def run_archiver(
    config: ClusterConfig, name: str, directory: Path, slot_count: int, keeps_only_hits: bool, may_release: bool
) -> None:
    """Work until `PreconditionError` says that the archive's settings have changed.

    After a reset of the registry, the archive is opened again for the new one. So it is after a change of the marker
    file, because the registry decides whether archivers may move to a copy.
    """
    is_repeat, options = False, None
    while True:
        try:
            with Client(config) as client:
                arguments = client, directory, keeps_only_hits, may_release, is_repeat, options
                settings = _wait_for_archive(partial(open_archive, *arguments))
            options = settings.options
            _run_slots(config, client.registry.registry_id, name, directory, slot_count, settings)
            return
        except MarkerReplacedError as error:
            is_repeat = True
            logger.warning("opening the archive again", extra={"event": "marker_replaced", "reason": str(error)})
        except RegistryResetError as error:
            is_repeat = False
            logger.warning("reconnecting", extra={"event": "registry_reset", "reason": str(error)})


def _wait_for_archive(fetch_settings: Callable[[], control.ArchiveSettings]) -> control.ArchiveSettings:
    while True:
        try:
            return fetch_settings()
        except UnavailableError as error:
            logger.warning("waiting for the registry", extra={"reason": str(error)})
            time.sleep(RESTART_DELAY)


def _run_slots(
    config: ClusterConfig,
    registry_id: str | None,
    name: str,
    directory: Path,
    slot_count: int,
    settings: control.ArchiveSettings,
) -> None:
    logger.info("archiving", extra={"event": "started", "slot_count": slot_count})
    options = settings.options
    destination = Destination(directory, options.marker_id, options.mount_point, options.marker_inode)
    with (
        watch_for_losses(config, registry_id, name, destination),
        SlotPool[None](partial(scrub_earlier_archives, config, name)) as scrub_pool,
        SlotPool(partial(_iter_outcomes, config, registry_id, name, destination, settings)) as pool,
    ):
        scrub_pool.start_slots(1 if settings.has_earlier_archives else 0)
        pool.start_slots(slot_count)
        for slot_exit in filter(None, pool.iter_events()):
            logger.error("a slot has died, and is replaced", extra=slot_exit._asdict())
            time.sleep(RESTART_DELAY)
            pool.start_slots(1)


def _iter_outcomes(
    config: ClusterConfig,
    registry_id: str | None,
    name: str,
    destination: Destination,
    settings: control.ArchiveSettings,
) -> Iterator[None]:
    configure_logging(name)
    slot = Slot(Client(config, registry_id=registry_id), settings, destination)
    return (None for _ in slot.iter_outcomes())
