"""Creates a run from the directory of a run in an archive or an export, and changes no file.

The run gets new ids, and its frames go through a sender, so this cannot change a run that the registry has. Only record
files are read: the manifest, the attachments and the union of each wedge's files.
"""

import contextlib
import glob
import itertools
import logging
from collections.abc import Iterator
from pathlib import Path

from pyroaring import BitMap

from wedgeline.archive.run_directory import RunDirectory
from wedgeline.archive.run_files import get_frame_extent
from wedgeline.archive.shared_calibration import read_shared_calibration
from wedgeline.client.added_metadata import ChunkStore
from wedgeline.client.archive import list_adjacent_sources
from wedgeline.client.client import Client
from wedgeline.client.run import Run
from wedgeline.client.stage import Stage
from wedgeline.errors import InvalidRequestError, ProtocolError, StorageError
from wedgeline.formats.added_metadata_files import read_added_metadata
from wedgeline.formats.continuation import mark_imported
from wedgeline.formats.export_layout import ExportLayout, list_run_names
from wedgeline.formats.file_version import require_present_format
from wedgeline.formats.label_knowledge import inherit_labels
from wedgeline.formats.link_stamp import list_record_paths
from wedgeline.formats.manifest import Manifest, find_damaged_manifest, read_manifest, select_manifest
from wedgeline.formats.run_knowledge import get_lost_chunks
from wedgeline.formats.stream_v2 import parse_image
from wedgeline.formats.wedge_file import iter_intact_payloads, read_contents
from wedgeline.jungfrau.attachments import split_calibration
from wedgeline.jungfrau.calibration_run import get_calibration_run_name
from wedgeline.protocol import control
from wedgeline.protocol.added_metadata import MAX_CALL_CHUNK_COUNT
from wedgeline.protocol.gaps import format_gaps, get_gap_frames, get_interval_numbers
from wedgeline.protocol.labels import find_label_changes
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.records import CALIBRATION_ATTACHMENT, Payload, find_wedges, format_numbers
from wedgeline.protocol.status import DISCARDED_REASON
from wedgeline.storage.fenced_file import name_path_in_errors

logger = logging.getLogger(__name__)

EXCLUSION_BLOCK_SIZE = 1 << 23  # The bitmap of this many frames fits one request.
INCOMPLETE_REASON = (
    "its import is in progress or has stopped, so it lacks frames; if `wedgeline run import` is no longer running, "
    "delete the run and import it again"
)


def import_run(client: Client, path: Path, name: str | None) -> Run:
    """Return the new run, which is open if the manifest has a declared frame count, and otherwise uncertain.

    An absent or damaged file raises `StorageError` after the rest is imported.
    """
    omissions: list[str] = []
    with name_path_in_errors("read", path):
        directory = RunDirectory.open(path, _find_run_name(path, name))
        wedge_paths = {
            index: list_record_paths(directory.layout, index) for index in directory.layout.list_wedge_indexes()
        }
        for record_path in itertools.chain(*wedge_paths.values()):
            require_present_format(record_path)
        attachments, manifest = _read_run_files(directory, omissions)
        stage_sources = list(_iter_stages(directory, omissions))
    stages = [(stage, stage_manifest) for stage, _, stage_manifest in stage_sources]
    # The directory of a deleted run gets no later change, so that is only in those of other runs over its frames.
    ancestors = list_adjacent_sources(path, manifest)
    metadata_sources = [(directory.layout, manifest), *(source[1:] for source in stage_sources), *ancestors]
    ancestor_manifests = [ancestor for _, ancestor in ancestors]
    descriptor = directory.descriptor
    expected_frame_count = 0 if manifest.is_finished else descriptor.expected_frame_count or 0
    run = client.create_run(
        name or descriptor.name,
        descriptor.processor,
        descriptor.wedge_size,
        mark_imported(descriptor.metadata),
        attachments,
        expected_frame_count=max(manifest.frame_count, expected_frame_count) or None,
        on_gap=descriptor.on_gap,
        group_by=descriptor.group_by,
        stages=[stage for stage, _ in stages],
        labels=inherit_labels(manifest, ancestor_manifests),
        _import_origin=descriptor.to_run_info().format_origin(descriptor.registry_id),
    )
    try:
        omissions += _fill_run(
            client, run, directory, manifest, wedge_paths, stages, metadata_sources, ancestor_manifests
        )
    except BaseException:
        names = [run.name, *(control.format_stage_run_name(run.name, stage.name) for stage, _ in stages)]
        commands = " and ".join(f"`wedgeline run delete {each} --force`" for each in names)
        logger.warning(
            "the import has stopped, and run %s has only a part of %s, which is unchanged; do not finish that run, but "
            "remove it with %s, and import again",
            run.name,
            path,
            commands,
        )
        raise
    for each in (manifest, *(stage_manifest for _, stage_manifest in stages)):
        for text in _iter_doubts(each):
            logger.warning("run %s of %s: %s", each.descriptor.name, path, text)
    if omissions:
        raise StorageError(
            f"run {run.name} is imported without {', '.join(omissions):.1000}; "
            "repair or restore those files, delete the run and import it again"
        )
    return run


def _iter_doubts(manifest: Manifest) -> Iterator[str]:
    """Yield what the directory could not know, and the new run may therefore have wrong."""
    yield from (f"its migration reported: {text}" for text in manifest.migration_warnings or ())
    if manifest.is_recovered:  # No dump or archive can show that nothing has changed since it was written.
        yield "its registry was lost, so it lacks any pause, exclusion or label that no dump or archive had; check it"
    if manifest.descriptor.processor is None:
        return
    exclusions = (
        gap for gap in manifest.excluded_frames if gap.reason not in (control.NON_HIT_REASON, DISCARDED_REASON)
    )
    if not manifest.generation and (frames := get_gap_frames(exclusions) - manifest.find_gap_exclusions()):
        yield (
            f"frames {format_numbers(frames)} stay excluded, although they may only have been late, which its version "
            "did not record; `wedgeline run reprocess --no-exclusions` processes them"
        )


def _fill_run(
    client: Client,
    run: Run,
    directory: RunDirectory,
    manifest: Manifest,
    wedge_paths: dict[int, list[Path]],
    stages: list[tuple[Stage, Manifest]],
    metadata_sources: list[tuple[ExportLayout, Manifest]],
    ancestors: list[Manifest],
) -> list[str]:
    """Give the new run its frames, exclusions and count. Return a description of each thing that could not be read.

    The process can be killed at any step, so the registry has the pause with its reason, and the exclusions of rejected
    frames, before it has a frame. The pause applies to every run over the frames.
    """

    def exclude_frames(arrived_frames: BitMap) -> None:
        """Apply the exclusions, except those of the gaps that `arrived_frames` fill."""
        filled_gaps = arrived_frames & manifest.find_gap_exclusions()
        for reason, frames in _group_exclusions(manifest, filled_gaps).items():
            run.exclude_frames(frames, reason)
        for stage, stage_manifest in stages:
            stage_run = client.get_run(control.format_stage_run_name(run.name, stage.name))
            stage_filled_gaps = filled_gaps | (arrived_frames & stage_manifest.find_gap_exclusions())
            for reason, frames in _group_exclusions(stage_manifest, stage_filled_gaps).items():
                if reason != control.NON_HIT_REASON:  # The parent's new results decide which frames are non-hits.
                    stage_run.exclude_frames(frames, reason)

    def set_pause_reason(reason: str | None) -> None:
        request = control.SetPaused(run.info.run_id, reason is not None, reason or INCOMPLETE_REASON)
        client.registry.call(request, control.Done)

    omissions: list[str] = []
    set_pause_reason(INCOMPLETE_REASON)
    _set_stage_labels(client, run, manifest, stages, ancestors)
    exclude_frames(BitMap(range(MAX_FRAME_COUNT)))  # Any gap may yet be filled.
    omissions += _add_frame_metadata(client, run, metadata_sources)
    conflicting_frames = get_interval_numbers(manifest.conflicting_frames)
    sent_frames, incomplete_frame_count = _send_frames(run, directory, wedge_paths, conflicting_frames, omissions)
    if incomplete_frame_count:
        facts = control.RecordSeriesFacts(run.info.run_id, incomplete_frame_count=incomplete_frame_count)
        client.registry.call(facts, control.Done)
    omissions += _describe_absent_frames(manifest, sent_frames)
    exclude_frames(sent_frames)
    discarded_frames = get_interval_numbers(manifest.discarded_frames) - sent_frames
    for index in find_wedges(discarded_frames, EXCLUSION_BLOCK_SIZE):  # The hit rate counts them as non-hits.
        block = BitMap(range(index * EXCLUSION_BLOCK_SIZE, (index + 1) * EXCLUSION_BLOCK_SIZE))
        run.exclude_frames(discarded_frames & block, DISCARDED_REASON)
    if manifest.is_frame_count_uncertain or not manifest.is_finished:  # A plain finish would declare a count.
        frame_extent = get_frame_extent(run.get_status(0))  # Wedge files can hold frames past `manifest.frame_count`.
        run.finish(max(run.info.expected_frame_count or 0, frame_extent), may_lack_last_frames=True)
    set_pause_reason(manifest.pause_reason)
    return omissions


def _set_stage_labels(
    client: Client, run: Run, manifest: Manifest, stages: list[tuple[Stage, Manifest]], ancestors: list[Manifest]
) -> None:
    """Give each stage its own labels, and those in which it differs from its parent unless it lacks a later change."""
    for stage, stage_manifest in stages:
        changes = dict(stage_manifest.label_records[0].changes) if stage_manifest.label_records else {}
        if stage_manifest.labels is not None and stage_manifest.label_version >= manifest.label_version:
            stage_labels = inherit_labels(stage_manifest, [manifest, *ancestors])
            changes |= find_label_changes(inherit_labels(manifest, ancestors), stage_labels)
        if changes:
            client.get_run(control.format_stage_run_name(run.name, stage.name)).set_labels(changes)


def _add_frame_metadata(client: Client, run: Run, sources: list[tuple[ExportLayout, Manifest]]) -> list[str]:
    """Add the values of the intact directory that knows most chunks. Return a description of what it lacks."""

    def count_chunks(source: tuple[ExportLayout, Manifest]) -> int:
        return source[1].metadata_chunk_count + len(get_lost_chunks(source[1]))

    failures: list[tuple[int, str]] = []  # Each has the chunk count of a damaged directory, and its description.
    for source in sorted(sources, key=count_chunks, reverse=True):
        try:
            with name_path_in_errors("read", source[0].added_metadata_directory):
                metadata = read_added_metadata(*source)
        except StorageError as error:
            failures.append((count_chunks(source), f"its added frame metadata ({error})"))
            continue
        store, chunks = ChunkStore(client.registry, client.records, run.info), metadata.list_chunks()
        for start in range(0, len(chunks), MAX_CALL_CHUNK_COUNT):
            store.add_chunks(chunks[start : start + MAX_CALL_CHUNK_COUNT])
        omissions = [f"a part of {text}" for count, text in failures[:1] if count > count_chunks(source)]
        if metadata.lost_frames:
            omissions.append(f"added metadata of frames {format_numbers(metadata.lost_frames)}, which was lost")
        return omissions
    return [failures[0][1]]


def _find_run_name(path: Path, name: str | None) -> str:
    """Return the name in the run's files."""
    for description_path in path.glob("*_run.json"):
        ExportLayout(path, description_path.name.removesuffix("_run.json")).require_migrated()
    names = list_run_names(path)
    if name and name not in names and (master_path := ExportLayout(path, name).master_path).exists():
        require_present_format(master_path)
        raise InvalidRequestError(
            f"{path} has files of run {name}, but no {name}_manifests; restore that directory, or pass another --name"
        )
    if len(names) == 1:
        return names[0]
    for wedge_path in () if names else itertools.islice(path.glob("*_data_*.h5"), 1):
        require_present_format(wedge_path)
    if name is None or name not in names:
        raise InvalidRequestError(
            f"{path} has the manifests of {len(names)} runs, expected 1; name the directory of one run, or select one "
            "of several with --name"
        )
    return name


def _read_run_files(directory: RunDirectory, omissions: list[str]) -> tuple[dict[str, Payload], Manifest]:
    """Return the attachments and the manifest. Add what is absent or damaged to `omissions`."""
    attachments: dict[str, Payload] = {**directory.read_attachments()}
    manifest = directory.read_manifest()
    assert manifest is not None
    omissions += [f"attachment {name}" for name in directory.descriptor.attachments if name not in attachments]
    if path := find_damaged_manifest(directory.layout):
        omissions.append(f"the count, labels and exclusions in the damaged file {path}, which is the newest manifest")
    if get_calibration_run_name(directory.descriptor):  # The new run gets it as an attachment of its own.
        if (calibration := read_shared_calibration(directory)) is None:
            omissions.append(f"attachment {CALIBRATION_ATTACHMENT}")
        else:
            attachments |= split_calibration(calibration)
    if not (manifest.generation or manifest.frame_count or manifest.is_finished or manifest.is_frame_count_uncertain):
        omissions.append(  # This manifest only claims the directory.
            f"the count and the exclusions of {directory.descriptor.name} (its export is unfinished; repeat it)"
        )
    return attachments, manifest


def _group_exclusions(manifest: Manifest, arrived_frames: BitMap) -> dict[str, BitMap]:
    """Return the frames to exclude, by reason. `arrived_frames` were excluded as gaps, and the new run has them."""
    frames: dict[str, BitMap] = {}
    for gap in manifest.excluded_frames:
        frames.setdefault(gap.reason, BitMap()).add_range(gap.first_frame, gap.last_frame + 1)
    return {reason: remainder for reason, numbers in frames.items() if (remainder := numbers - arrived_frames)}


def _iter_stages(parent: RunDirectory, omissions: list[str]) -> Iterator[tuple[Stage, ExportLayout, Manifest]]:
    """The settings of a stage are with those of its parent, or in a directory beside it, as in an archive.

    Of several such directories, the manifests count as if they were in one.
    """
    parent_key, parent_path = (parent.descriptor.registry_id, parent.descriptor.run_id), parent.path.resolve()
    for name in parent.descriptor.stage_names:
        run_name, candidates = control.format_stage_run_name(parent.layout.run_name, name), dict[Path, Manifest]()
        for path in sorted(parent_path.parent.glob(f"*/{glob.escape(run_name)}_manifests")):
            manifest = read_manifest(ExportLayout(path.parent, run_name))
            if manifest and (manifest.descriptor.registry_id, manifest.descriptor.parent_run_id) == parent_key:
                candidates[path.parent] = manifest
        paths = [parent_path] if parent_path in candidates else list(candidates)
        paths.sort(key=lambda path: candidates[path].generation, reverse=True)
        manifest = select_manifest([candidates[path] for path in paths])
        if manifest is None or (descriptor := manifest.descriptor).processor is None:
            omissions.append(f"stage {name} (no directory beside {parent.path} has its {run_name}_manifests)")
            continue
        attachments, _ = _read_run_files(RunDirectory.open(paths[0], run_name), omissions)
        stage = Stage(name, descriptor.processor, attachments=attachments, metadata=descriptor.metadata)
        yield stage, ExportLayout(paths[0], run_name), manifest


def _has_missing_rows(payload: Payload) -> bool:
    with contextlib.suppress(ProtocolError):  # A frame that cannot be parsed is imported like any other.
        metadata = parse_image(payload).raw_metadata
        return isinstance(metadata, dict) and bool(metadata.get("missing_row_count"))
    return False


def _send_frames(
    run: Run, directory: RunDirectory, wedge_paths: dict[int, list[Path]], skipped_frames: BitMap, omissions: list[str]
) -> tuple[BitMap, int]:
    """Return the frames that were sent, and how many of them are JUNGFRAU frames that lack rows.

    The newest version of a frame counts. Each unusable file is added to `omissions`.
    """
    sent_frames, store = BitMap(), directory.wedges
    is_jungfrau, incomplete_frame_count = directory.descriptor.metadata.get("source") == "sls", 0
    with run.open_sender() as sender:
        for wedge_index, paths in wedge_paths.items():
            numbers, listed_frames = store.get_frame_numbers(wedge_index), BitMap()
            for path in paths:
                contents = read_contents(path)
                origins = {contents.origin, store.origin} - {None} if contents else set()
                if len(origins) > 1 or (contents and contents.first_frame != numbers.start):
                    omissions.append(f"{path.relative_to(directory.path)}, which has the frames of another run")
                    continue
                listed_frames.update(contents.index["number"].tolist() if contents else ())
                needed_frames = {
                    number for number in numbers if number not in sent_frames and number not in skipped_frames
                }
                for (number, _, _), payload in iter_intact_payloads(path, needed_frames, verifies_chunks=False):
                    sender.send_frame(number, payload)
                    sent_frames.add(number)
                    incomplete_frame_count += is_jungfrau and _has_missing_rows(payload)
                if contents is None and any(number in sent_frames for number in needed_frames):
                    omissions.append(f"proof that the damaged file {path.relative_to(directory.path)} is this run's")
            if listed_frames - sent_frames - skipped_frames:
                omissions.append(f"the unreadable frames of {directory.layout.get_wedge_path(wedge_index).name}")
    return sent_frames, incomplete_frame_count


def _describe_absent_frames(manifest: Manifest, sent_frames: BitMap) -> list[str]:
    omissions = []
    absent_frames = sent_frames.flip(0, manifest.frame_count) - sent_frames
    absent_frames -= get_gap_frames(manifest.gaps) | get_interval_numbers(manifest.discarded_frames)
    if earlier_frames := [gap for gap in manifest.earlier_frames if absent_frames & get_gap_frames([gap])]:
        omissions.append(f"frames {format_gaps(earlier_frames)}, which are {earlier_frames[0].reason}")
    if absent_frames := absent_frames - get_gap_frames(earlier_frames):
        omissions.append(f"frames {format_numbers(absent_frames)}, which were saved, but are in no intact file")
    return omissions
