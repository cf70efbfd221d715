"""`wedgeline export`."""

import shlex
from operator import attrgetter
from pathlib import Path

import msgspec
from cyclopts import App

import wedgeline
from wedgeline.archive.export import FrameExport, export_attachments, export_frames
from wedgeline.archive.pool import disable_blas_threads
from wedgeline.archive.results import ResultExporter, describe_missing
from wedgeline.cli.common import (
    DEFAULT_TIMEOUT,
    EXIT_FAILURE,
    EXIT_GAPS,
    ClusterFile,
    ConnectTimeout,
    JsonFlag,
    RunName,
    print_json,
)
from wedgeline.cli.partition import parse_partition
from wedgeline.cli.progress import show_progress
from wedgeline.cli.source import ArchiveDirectory, GroupKeys, open_source
from wedgeline.cli.terminal import escape_text, format_time, print_diagnostic
from wedgeline.cluster_export.report import ClusterExport
from wedgeline.config import load_config
from wedgeline.formats.json_checksum import encode_with_checksum
from wedgeline.formats.result_file import ResultFormat, get_index_path
from wedgeline.formats.run_knowledge import group_gaps
from wedgeline.protocol.gaps import format_gaps, format_intervals, get_interval_numbers, list_unexcluded_gaps
from wedgeline.protocol.records import format_numbers
from wedgeline.units import format_count, format_size

USUAL_DESCRIPTOR_LIMIT = 1024
SPARE_DESCRIPTOR_COUNT = 256  # These descriptors stay available for the reader's own files.
UNCERTAIN_COUNT_MESSAGE = "the frame count is uncertain, so the run may have had further frames"

app = App()


@app.command(name="results")
def write_results(
    run: RunName,
    file: Path,
    /,
    *,
    format: ResultFormat = "raw",
    group: str | None = None,
    group_by: GroupKeys = None,
    follow: bool = False,
    allow_incomplete: bool = False,
    archive: ArchiveDirectory = None,
    cluster: ClusterFile = None,
    connect_timeout: ConnectTimeout = DEFAULT_TIMEOUT,
    json: JsonFlag = False,
) -> int:
    """Write the accepted results to one file, in wedge order, and their offsets to FILE.index.json.

    Parameters
    ----------
    file
        The output file. An existing one is replaced, unless that would remove the last copy of a result.
    format
        raw: the results one after another, unchanged. crystfel: one stream with one header and each chunk once.
        dials: the results of `worker --format dials` as one tar archive.
    group
        Only the frames with this value of the run's group_by or of --group-by, as status shows it. For CrystFEL and
        DIALS results.
    follow
        Append each result as it arrives. Once the run is drained, sort the file by wedge and exit.
    allow_incomplete
        Export a run that is unfinished, lacks results or has gaps. The exit status is 3 for gaps and lost results.
    """
    with open_source(archive, cluster, connect_timeout) as source, show_progress("wedges") as report_progress:
        exporter = ResultExporter(source, source.get_run(run), file, format, report_progress, group, group_by)
        export = exporter.follow_run(allow_incomplete) if follow else exporter.replace_file(allow_incomplete)
    if json:
        print_json(msgspec.Raw(encode_with_checksum(export).rstrip()))
    else:
        chunks = "" if export.chunk_count is None else f", {export.chunk_count} chunks"
        print(f"wrote {len(export.results)} results ({format_size(export.size)}{chunks}) to {file}")
        if export.excluded_frames:
            print(f"frames {format_gaps(export.excluded_frames)} are excluded, so no result covers them")
        if export.is_frame_count_uncertain:
            print(UNCERTAIN_COUNT_MESSAGE)
        if missing := describe_missing(export):
            print(
                f"run {run} is incomplete: {'; '.join(missing)}. The full list is in {get_index_path(file.resolve())}"
            )
    return EXIT_GAPS if list_unexcluded_gaps(export.gaps, export.excluded_frames) or export.lost_wedges else 0


@app.command(name="attachments")
def write_attachments(
    run: RunName, directory: Path, /, *, cluster: ClusterFile = None, connect_timeout: ConnectTimeout = DEFAULT_TIMEOUT
) -> int:
    """Write only the metadata and attachments, as `export frames` does. The exit status is 3 if one is lost.

    Parameters
    ----------
    directory
        Gets RUN_run.json and RUN_attachments/. It is created if necessary.
    """
    with wedgeline.connect(cluster, connect_timeout) as client:
        named_run = client.get_run(run)
        _, lost_names = export_attachments(client, named_run, directory)
    print(f"verified {len(named_run.attachments) - len(lost_names)} attachments in {directory}")
    _print_lost_attachments(lost_names)
    return EXIT_GAPS if lost_names else 0


def _print_lost_attachments(names: list[str]) -> None:
    if names:
        print(f"attachments {', '.join(names)} are lost, and were skipped")


@app.command(name="frames")
def write_frames(
    run: RunName,
    directory: Path,
    /,
    *,
    follow: bool = False,
    allow_incomplete: bool = False,
    partition: str = "0/1",
    jobs: int | None = None,
    cluster: ClusterFile = None,
    connect_timeout: ConnectTimeout = DEFAULT_TIMEOUT,
    json: JsonFlag = False,
) -> int:
    """Write the frames as NXmx, verify them and record that for `run delete`. Repeat the command to resume.

    Parameters
    ----------
    directory
        Gets RUN_master.h5 and one file for each wedge. It is created if necessary.
    follow
        Export each wedge as soon as its frames are saved, until the run is finished.
    allow_incomplete
        Export a run that is unfinished or has gaps. Gaps are masked and listed, and the exit status is 3.
    partition
        I/N: export only the wedges whose index modulo N is I, so that N hosts can share one directory.
    jobs
        The number of wedges in progress at once. The default is 16, or twice the number of cores if that is lower.
    """
    disable_blas_threads()
    wedge_partition = parse_partition(partition)
    with wedgeline.connect(cluster, connect_timeout) as client, show_progress("wedges") as report_progress:
        export = export_frames(client, run, directory, follow, allow_incomplete, wedge_partition, jobs, report_progress)
    if json:
        print_json(export)
    else:
        _print_frame_export(export)
    return EXIT_GAPS if list_unexcluded_gaps(export.gaps, export.excluded_frames) or export.lost_attachments else 0


def _print_frame_export(export: FrameExport) -> None:
    print(
        f"verified {export.verified_frame_count} frames in {export.verified_wedge_count} wedge files, of which "
        f"{export.written_wedge_count} were written ({format_size(export.written_bytes)}); see {export.master_file}"
    )
    if not export.is_finished:
        print("the run is not finished: repeat this command to export later frames")
    if export.is_frame_count_uncertain:
        print(UNCERTAIN_COUNT_MESSAGE)
    if export.gaps:
        print(f"frames {format_gaps(export.gaps)} are missing; /entry/frames/gaps has the full list")
    if export.excluded_frames:
        print(f"frames {format_gaps(export.excluded_frames)} are excluded from processing; see /entry/frames/excluded")
    if export.discarded_frames:
        print(f"frames {format_intervals(export.discarded_frames)} are no hits, and were discarded")
    _print_lost_attachments(export.lost_attachments)
    if export.unexported_frames:
        print(f"frames {format_intervals(export.unexported_frames)} are not exported yet")
    if export.other_format_frames:
        print(
            f"frames {format_intervals(export.other_format_frames)} are exported, but masked in /entry/data/data: "
            "they are not decodable images with the channels of the other images"
        )
    if export.missing_start_fields:
        print(f"the start message lacks {', '.join(export.missing_start_fields)}; NXmx readers need these fields")
    for warning in export.warnings:
        print(escape_text(warning))
    if export.has_images and export.wedge_file_count + SPARE_DESCRIPTOR_COUNT > USUAL_DESCRIPTOR_LIMIT:
        print(
            "a reader that keeps /entry/data/data open gets an error once it runs out of file descriptors; reopen the "
            f"dataset for each wedge, or run `ulimit -n {export.wedge_file_count + SPARE_DESCRIPTOR_COUNT}`"
        )
    if export.verified_frame_count and not export.has_images:
        print("no frame is a Stream V2 image, so there is no /entry/data/data; see /entry/frames in each wedge file")


@app.command(name="cluster")
def write_cluster(
    directory: Path,
    /,
    *,
    registry_id: str | None = None,
    dump: Path | None = None,
    jobs: int | None = None,
    cluster: ClusterFile = None,
    json: JsonFlag = False,
) -> int:
    """Write the runs of a lost registry from the receivers, for `run import`. Repeat the command to resume.

    The exit status is 1 if a receiver or a disk could not be read, and otherwise 3 if a run lacks anything.

    Parameters
    ----------
    directory
        Gets a directory RUN for each run. Name the archive, if there is one: released frames are only there.
    registry_id
        Export only this registry. The default is every registry that a reset has replaced.
    dump
        A file of `registry dump` from before the loss. It adds the results, counts and names that it knows.
    jobs
        The number of wedges in progress at once. The default is 16, or twice the number of cores if that is lower.
    """
    from wedgeline.cluster_export.export import export_cluster  # Imports the registry, which no other export needs.

    disable_blas_threads()
    with show_progress("wedges") as report_progress:
        export = export_cluster(load_config(cluster), directory, registry_id, dump, jobs, report_progress)
    if json:
        print_json(export)
    else:
        _print_cluster_export(export, directory)
    for warning in export.warnings:
        print_diagnostic(f"warning: {escape_text(warning)}")
    for problem in export.problems:
        print_diagnostic(f"error: {escape_text(problem)}")
    if export.problems:
        print_diagnostic("error: the export may lack frames; correct the above, and repeat the command")
        return EXIT_FAILURE
    return EXIT_GAPS if export.has_omissions else 0


def _print_cluster_export(export: ClusterExport, directory: Path) -> None:
    for run in export.runs:
        contents = f"{run.exported_frame_count} of {run.frame_count} frames, {format_count(run.result_count, 'result')}"
        contents += "; the frame count is uncertain" if run.is_frame_count_uncertain else ""
        print(escape_text(f"{run.directory}: {contents}"))
        for reason, frames in group_gaps(list_unexcluded_gaps(run.gaps, run.excluded_frames)).items():
            print(escape_text(f"  frames {format_numbers(frames)} are missing: {reason}"))
        if run.conflicting_frames:
            print(f"  other versions of frames {format_intervals(run.conflicting_frames)} are in {run.name}.version-*")
        if run.pause_reason:
            print(escape_text(f"  an import of this run stays paused for a check: {run.pause_reason}"))
        if run.lost_attachments:
            print(f"  attachments {', '.join(run.lost_attachments)} are missing: they were released, or are lost")
        if run.lost_wedges:
            print(f"  the results of wedges {format_intervals(run.lost_wedges)} are missing, and are computed again")
        if run.lost_metadata_frames:
            frames_text = format_intervals(run.lost_metadata_frames)
            print(
                f"  added metadata of frames {frames_text} is missing: it is lost, or two calls contradict each other"
            )
        if run.is_unnamed:
            print("  these frames have no descriptor: their run was being deleted, or only a --dump has its name")
    written_size = format_size(sum(run.written_bytes for run in export.runs))
    runs = format_count(len(export.runs), "run")
    print(f"exported {runs} of registry {', '.join(export.registry_ids)}, and wrote {written_size}")
    if newest := max((run for run in export.runs if not run.is_unnamed), key=attrgetter("creation_time"), default=None):
        print(
            f"the newest run that was found is {newest.name}, created {format_time(newest.creation_time)}; if there "
            "were later ones, mount every disk, restart its receiver, and repeat the command"
        )
    if count := sum(len(get_interval_numbers(run.unconfirmed_frames)) for run in export.runs):
        print(f"no dump or archive confirms {format_count(count, 'frame')}, so the only stored version was taken")
    print("a deletion, pause, exclusion, label or corrected count that no dump or archive has is lacking")
    if export.unassigned_object_count:
        objects = format_count(export.unassigned_object_count, "object")
        print(f"the files unassigned-*.tar keep {objects} that only the registry could name, such as results")
    if export.has_omissions and not export.is_archive:
        print("what `archive --release` has released is only in the archive; export into that directory to get it")
    path = shlex.quote(str(directory))
    print(escape_text(f"next: `wedgeline run import {path}/RUN` for each run, and `wedgeline cluster purge {path}`"))
