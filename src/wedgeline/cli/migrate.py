"""`wedgeline migrate`."""

from pathlib import Path

from wedgeline.archive.pool import resolve_process_count
from wedgeline.cli.common import EXIT_FAILURE, EXIT_GAPS
from wedgeline.cli.progress import show_progress
from wedgeline.cli.terminal import escape_text, print_diagnostic
from wedgeline.units import format_count, format_size


def migrate_directory(path: Path, /, *, jobs: int | None = None) -> int | None:
    """Upgrade an archive or an export of an earlier version in place. It needs no cluster, and is safe to interrupt.

    Stop the archivers and exports of the earlier version first. In a directory that is already migrated, it only
    repairs the link files, the master files and the joined results. It exits with 3 if it has found damage, and with 1
    if a run is not migrated.

    Parameters
    ----------
    path
        An archive, the directory of one of its runs, or an export.
    jobs
        The number of processes, each of which needs free space for one wedge file. Default: 16, or fewer on few cores.
    """
    from wedgeline.migration.directories import Finding, migrate_path

    def print_finding(finding: Finding) -> None:
        subject = f"run {finding.run_name} in {finding.directory}" if finding.run_name else finding.directory
        print_diagnostic(escape_text(f"{finding.kind}: {subject}: {finding.text}"))

    with show_progress("wedges") as report_progress:
        report = migrate_path(path, resolve_process_count("--jobs", jobs), print_finding, report_progress)
    print(
        f"migrated {format_count(report.migrated_run_count, 'run')} with "
        f"{format_count(report.converted_wedge_count, 'wedge file')} ({format_size(report.converted_bytes)}); "
        f"{format_count(report.current_run_count, 'run')} had the present format"
    )
    kinds = {finding.kind for finding in report.findings}
    if "failed" in kinds:
        print_diagnostic("error: the migration is incomplete, and has lost nothing; remove the cause and repeat it")
        return EXIT_FAILURE
    return EXIT_GAPS if "damaged" in kinds else None
