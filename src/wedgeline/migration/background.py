"""An archiver migrates its own archive when it starts, beside the slots that archive new runs."""

import contextlib
import logging
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from wedgeline.archive.pool import SlotPool
from wedgeline.errors import WedgelineError
from wedgeline.formats.export_layout import MARKER_NAME, ExportLayout
from wedgeline.observability import configure_logging

logger = logging.getLogger(__name__)


@contextlib.contextmanager
def migrate_in_background(archive_path: Path, process_count: int, node_name: str) -> Iterator[None]:
    """The migration ends with the context, and the next archiver continues it."""
    with SlotPool[None](partial(_run_migration, archive_path, process_count, node_name)) as pool:
        if _has_unmigrated_run(archive_path):
            pool.start_slots(1)
        yield


def _has_unmigrated_run(archive_path: Path) -> bool:
    for path in archive_path.glob("*/*_run.json"):
        with contextlib.suppress(OSError):  # Another account can archive another cluster here.
            identity = ExportLayout(path.parent, path.name.removesuffix("_run.json")).read_identity()
            if identity and identity.format_version is None:
                return (archive_path / MARKER_NAME).exists()
    return False


def _run_migration(archive_path: Path, process_count: int, node_name: str) -> Iterator[None]:
    from wedgeline.migration.directories import Finding, migrate_path

    def log_finding(finding: Finding) -> None:
        level = logging.ERROR if finding.kind in ("damaged", "failed") else logging.WARNING
        extra = {"event": "migration_finding", "kind": finding.kind, "run": finding.run_name}
        logger.log(level, "%s: %s", finding.directory, finding.text, extra=extra)

    configure_logging(node_name)
    logger.info("migrating the runs of earlier versions in %s", archive_path, extra={"event": "migration_started"})
    try:
        report = migrate_path(archive_path, process_count, log_finding, repairs_current_runs=False)
    except (WedgelineError, OSError) as error:
        logger.error("the migration has stopped: %s", error, extra={"event": "failed"})
    else:
        logger.info("migrated %d runs", report.migrated_run_count, extra={"event": "migration_ended"})
    return iter(())
