"""Creates a run from the directory of a run in an archive or an export, and changes no file.

The run gets new ids, and its frames go through a sender. So this needs no identity in the files, which version 0.2.0
did not write, and cannot change a run that the registry has.
"""

import glob
import itertools
import os
from collections.abc import Iterator
from pathlib import Path

import msgspec
from pyroaring import BitMap

from wedgeline.archive.directory import ExportDirectory, RunDescription, read_description, read_origin
from wedgeline.archive.master import get_frame_extent
from wedgeline.client.client import Client
from wedgeline.client.export_audit import read_intact_rows
from wedgeline.client.run import Run
from wedgeline.client.stage import Stage
from wedgeline.errors import InvalidRequestError, StorageError
from wedgeline.formats.continuation import mark_imported
from wedgeline.formats.export_layout import ExportLayout, list_copy_paths
from wedgeline.formats.master_file import FrameLists, read_frame_lists
from wedgeline.formats.wedge_file import FileOrigin, WedgeContents, iter_intact_views, read_contents
from wedgeline.protocol import control
from wedgeline.protocol.records import Row, compute_checksum, format_numbers, pack_rows
from wedgeline.storage.fenced_file import name_path_in_errors


def import_run(client: Client, directory: Path, name: str | None) -> Run:
    """Return the new run, which is open unless its frame count is uncertain.

    An absent or damaged file raises `StorageError` after the rest is imported.
    """
    omissions: list[str] = []
    with name_path_in_errors("read", directory):
        file_name, description = _find_description(directory, name)
        layout, info = ExportLayout(directory, file_name), description.info
        attachments, lists = _read_run_files(layout, description, omissions)
        # In a shared export, the name of the original run can belong to other frames, so the master file decides.
        data_name = lists.data_name or (info.file_run_name if info else file_name)
        if any(directory.glob(f"{data_name}_data_*.h5")):
            layout = ExportLayout(directory, file_name, data_name)
        if name and name not in (file_name, data_name) and ExportLayout(directory, name).list_wedge_indexes():
            raise InvalidRequestError(
                f"{directory} has wedge files of run {name}, but no readable {name}_run.json or {name}_master.h5; "
                f"restore one of them, or pass another --name to import run {file_name}"
            )
        paths = _list_wedge_paths(layout)
        is_intact = read_description(layout.description_path, verifies_checksum=True) is not None
        origin = description.origin if is_intact else read_origin(paths)
        stages = list(_iter_stages(layout, description, omissions))
    run = client.create_run(
        name or description.name,
        description.processor,
        description.wedge_size,
        mark_imported(description.metadata),
        attachments,
        expected_frame_count=max(lists.frame_count, 0 if lists.is_finished else lists.expected_frame_count) or None,
        on_gap=info.on_gap if info else "wait",
        group_by=info.group_by if info else None,
        stages=[stage for stage, _ in stages],
    )
    run.pause()  # A wedge that has a result can no longer get an exclusion. Those of a stage await their parent's.
    omissions += _send_frames(run, layout, paths, lists, origin)
    for reason, frames in lists.excluded_frames.items():
        run.exclude_frames(frames, reason)
    for stage, stage_lists in stages:
        stage_run = client.get_run(control.format_stage_run_name(run.name, stage.name))
        for reason, frames in stage_lists.excluded_frames.items():
            if reason != control.NON_HIT_REASON:  # The new results of the parent decide those.
                stage_run.exclude_frames(frames, reason)
    run.resume()
    if lists.is_frame_count_uncertain:  # A later finish would derive a certain count from `expected_frame_count`.
        frame_extent = get_frame_extent(run.get_status(0))  # Wedge files can hold frames past `lists.frame_count`.
        run.finish(max(lists.frame_count, frame_extent), may_lack_last_frames=True)
    if omissions:
        raise StorageError(
            f"run {run.name} is imported without {', '.join(omissions):.1000}; "
            "repair or restore those files, delete the run and import it again"
        )
    return run


def _read_run_files(
    layout: ExportLayout, description: RunDescription, omissions: list[str]
) -> tuple[dict[str, bytes], FrameLists]:
    """Return the attachments and the lists of the master file. Add what is absent or damaged to `omissions`."""
    attachments, info = _read_attachments(layout, description), description.info
    omissions += [f"attachment {key}" for key in (info.attachments if info else ()) if key not in attachments]
    omissions += [
        f"a verified value of {field} (its two copies in {layout.description_path.name} differ)"
        for field in _list_inconsistent_fields(description)
    ]
    if read_description(layout.description_path, verifies_checksum=True) is None:
        omissions.append(f"verified settings ({layout.description_path.name} is absent or damaged)")
    if (lists := read_frame_lists(layout.master_path)) is None:
        omissions.append(f"the frame count and the exclusions of {layout.master_path.name}")
    return attachments, lists or FrameLists()


def _list_inconsistent_fields(description: RunDescription) -> list[str]:
    """Return the fields that differ from their copies in `description.info`. A file of 0.3.0 has no checksum."""
    if (info := description.info) is None:
        return []
    try:
        metadata = msgspec.json.decode(info.metadata_json)
    except (msgspec.DecodeError, UnicodeDecodeError):
        metadata = None
    copies = {"name": info.name, "processor": info.processor, "wedge_size": info.wedge_size, "metadata": metadata}
    return [field for field, value in copies.items() if getattr(description, field) != value]


def _iter_stages(
    layout: ExportLayout, parent: RunDescription, omissions: list[str]
) -> Iterator[tuple[Stage, FrameLists]]:
    """The settings of a stage are in its own directory, which an archive has beside that of its parent."""
    for name in parent.info.stage_names if parent.info else ():
        file_name = control.format_stage_run_name(layout.run_name, name)
        for path in layout.path.resolve().parent.glob(f"*/{glob.escape(file_name)}_run.json"):
            description = read_description(path)
            if description is None or description.info is None or description.processor is None:
                continue
            if (description.info.parent_run_id, description.origin) == (parent.run_id, parent.origin):
                attachments, lists = _read_run_files(ExportLayout(path.parent, file_name), description, omissions)
                yield Stage(name, description.processor, attachments=attachments, metadata=description.metadata), lists
                break
        else:
            omissions.append(f"stage {name} (no directory beside {layout.path} has its {file_name}_run.json)")


def _send_frames(
    run: Run, layout: ExportLayout, paths: list[Path], lists: FrameLists, origin: FileOrigin | None
) -> list[str]:
    """Return a description of each set of frames that could not be read."""
    omissions, sent_frames = [], BitMap()
    checksums = {layout.get_wedge_path(index): checksum for index, checksum in lists.wedge_checksums.items()}
    with run.open_sender() as sender:
        for path in paths:
            contents, previous_count = read_contents(path), len(sent_frames)
            if contents and _is_foreign(contents, lists, origin):
                omissions.append(f"{path.name}, which has the frames of another run")
                continue
            misnumbered_rows: set[Row] = set()
            if contents and not contents.origin and checksums.get(path) not in (None, contents.compute_rows_checksum()):
                misnumbered_rows = _find_misnumbered_rows(contents, lists, checksums[path])
                if not misnumbered_rows and read_intact_rows(path) == set(contents.rows):  # No row is corrupt.
                    omissions.append(f"{path.name}, which names no run and has other frames than the master file lists")
                    continue
            for row, view in iter_intact_views(path):
                if row not in misnumbered_rows:
                    sender.send_frame(row[0], bytes(view))
                    sent_frames.add(row[0])
            if contents is None or len(sent_frames) - previous_count < len(contents.rows):
                omissions.append(f"the unreadable frames of {path.name}")
        for path in itertools.chain(*map(list_copy_paths, paths)):  # A backup can have overwritten the wedge file.
            if (contents := read_contents(path)) and origin and contents.origin == origin:
                for row, view in iter_intact_views(
                    path, {row[0] for row in contents.rows if row[0] not in sent_frames}
                ):
                    sender.send_frame(row[0], bytes(view))
                    sent_frames.add(row[0])
    if absent_frames := lists.exported_frames - sent_frames:
        omissions.append(f"frames {format_numbers(absent_frames)} of the master file")
    if absent_frames := lists.unexported_frames - sent_frames:
        earlier_path = layout.earlier_frames_path
        hint = f" ({earlier_path.name} names an earlier archive)" if os.path.exists(earlier_path) else ""
        omissions.append(f"frames {format_numbers(absent_frames)}, which were saved but not written there{hint}")
    return omissions


def _find_misnumbered_rows(contents: WedgeContents, lists: FrameLists, expected_checksum: int) -> set[Row]:
    """Return the rows with other numbers than in `lists`, if that is their only difference from `expected_checksum`."""
    numbers = (number for number in lists.exported_frames if number >= contents.first_frame)
    rows = [(number, row[1], row[2]) for number, row in zip(numbers, contents.rows, strict=False)]
    return set(contents.rows) - set(rows) if compute_checksum(pack_rows(rows)) == expected_checksum else set()


def _is_foreign(contents: WedgeContents, lists: FrameLists, origin: FileOrigin | None) -> bool:
    """A file from before 0.3.0 has no origin, so only frames past the end of the run can show that."""
    if contents.origin is not None:
        return contents.origin != origin
    return lists.is_finished and any(row[0] >= lists.frame_count for row in contents.rows)


def _read_attachments(layout: ExportLayout, description: RunDescription) -> dict[str, bytes]:
    if description.info:
        return ExportDirectory(layout.path, layout.run_name).read_attachments(description.info)
    # Version 0.2.0 wrote neither their names nor their checksums.
    return {path.name: path.read_bytes() for path in layout.attachment_directory.glob("[!.]*") if path.is_file()}


def _find_description(directory: Path, name: str | None) -> tuple[str, RunDescription]:
    """Also return the name in its files, which a run keeps if the registry renames it."""
    descriptions = [
        (path.name.removesuffix("_run.json"), description)
        for path in directory.glob("*_run.json")
        if (description := read_description(path))
    ]
    for path in directory.glob("*_master.h5"):
        file_name = path.name.removesuffix("_master.h5")
        if file_name in dict(descriptions) or not (lists := read_frame_lists(path)):
            continue
        # A user's copy of a master file neither names nor has wedge files of its own.
        if file_name == (lists.data_name or name) or ExportLayout(directory, file_name).list_wedge_indexes():
            descriptions.append((file_name, RunDescription(file_name, 0, 0.0, None, lists.wedge_size, {})))
    matches = [entry for entry in descriptions if len(descriptions) == 1 or entry[0] == name]
    if not matches:
        raise InvalidRequestError(
            f"{directory} has {len(descriptions)} readable files *_run.json, expected 1; name the directory of one "
            "run, or select one of several with --name"
        )
    return matches[0]


def _list_wedge_paths(layout: ExportLayout) -> list[Path]:
    paths = list(map(layout.get_wedge_path, layout.list_wedge_indexes()))
    if not paths:
        raise InvalidRequestError(f"{layout.path} has no wedge files of run {layout.run_name}")
    if link := next(filter(Path.is_symlink, paths), None):  # Its target can be a later run of the same name.
        raise InvalidRequestError(
            f"{link} is a symbolic link to {link.readlink()}, so run {layout.run_name} reprocessed another; "
            "import that one, and use `wedgeline run reprocess`"
        )
    return paths
