"""Builds the frame table of a run from either source.

Rules:
- Each selected number below the run's frame count has a row, whether or not its frame was saved.
- A value is known only if a record states it. A frame is a non-hit only if a complete result omits it from its hits.
- No value replaces another. If two sources have a column of one name, the later one gets a prefix.
- Whatever leaves values unknown is an error or a warning.
"""

import logging
from collections import defaultdict
from typing import Any

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from wedgeline.client.archive_reader import ArchiveReadError, NoResultsError
from wedgeline.client.frame_table import NUMBER_COLUMN, Column, FrameTable
from wedgeline.client.image_metadata import SparseColumn, convert_to_array
from wedgeline.client.readable_run import ReadableRun
from wedgeline.client.result_groups import get_wedge_frames
from wedgeline.errors import StorageError, UnavailableError
from wedgeline.formats.frame_results import InvalidFrameResultsError, parse_frame_results
from wedgeline.protocol.acquisition_facts import get_settings_error
from wedgeline.protocol.added_metadata import AddedMetadata
from wedgeline.protocol.control import AcceptedResult, format_stage_run_name
from wedgeline.protocol.gaps import get_gap_frames
from wedgeline.protocol.groups import format_group_name
from wedgeline.protocol.records import decode_bitmap, decode_optional_bitmap, find_wedges, format_numbers

CRYSTAL_COLUMN = "crystal_count"

logger = logging.getLogger(__name__)


def build_frame_table(run: ReadableRun, selection: BitMap, allow_incomplete: bool, timeout: float) -> FrameTable:
    status = run.get_status(None, timeout)
    if status.frame_count is not None and not status.is_frame_count_uncertain:
        selection = selection & BitMap(range(status.frame_count))
    metadata = run.read_image_metadata(selection, timeout)
    saved_frames = metadata.frames | metadata.unreadable_frames | metadata.pending_frames
    extent = max(status.frame_count or 0, status.saved_frame_count + status.missing_frame_count)
    numbers = selection & BitMap(range(max(extent, saved_frames.max() + 1 if saved_frames else 0)))
    builder = _TableBuilder(numbers, saved_frames, allow_incomplete, timeout)
    if not status.is_finished or status.is_frame_count_uncertain:
        state = "has an uncertain frame count" if status.is_finished else "is not finished"
        builder.warnings.append(f"run {run.name} {state}, so it may have further frames")
    elif status.is_short_of_armed_count:
        builder.warnings.append(f"run {run.name} has fewer frames than were armed, and may lack the rest")
    if problem := get_settings_error(run.info):
        builder.warnings.append(f"run {run.name} may have the wrong labels, geometry or processor: {problem}")
    if missing_frames := numbers - saved_frames:
        builder.warnings.append(f"frames {format_numbers(missing_frames)} are missing")
    if metadata.pending_frames:
        builder.warnings.append(f"frames {format_numbers(metadata.pending_frames)} are not in the directory yet")
    if metadata.unreadable_frames:
        numbers_text = format_numbers(metadata.unreadable_frames)
        builder.report_loss(f"cannot read the metadata of frames {numbers_text} of run {run.name}: {metadata.problem}")
    if metadata.omitted_keys:
        builder.warnings.append(
            f"values of the metadata keys {', '.join(sorted(metadata.omitted_keys)):.500} exceed the limits of a "
            "column, and are only in `frame.metadata`"
        )
    builder.add_states(
        missing=missing_frames,
        pending=metadata.pending_frames,
        discarded=metadata.discarded_frames,
        unreadable=metadata.unreadable_frames,
    )
    builder.add_flags("is_excluded", numbers, get_gap_frames(status.excluded_frames))
    builder.add_results(run, "")
    stages = {stage.info.name: stage for stage in run.list_stages(timeout)}
    for stage_name in run.info.stage_names:
        if stage := stages.get(name := format_stage_run_name(run.info.name, stage_name)):
            builder.add_results(stage, f"{stage_name}.")
        else:
            builder.warnings.append(f"stage {name} is deleted or is not in the opened directory, so it has no columns")
    # A run and its stages share their added metadata. A stage's directory has more if the run was deleted first.
    chunk_counts = {run: status.metadata_chunk_count}
    chunk_counts |= {stage: stage.get_status(0, timeout).metadata_chunk_count for stage in stages.values()}
    builder.add_metadata(max(chunk_counts, key=chunk_counts.__getitem__), metadata.create_columns())
    for warning in builder.warnings:
        logger.warning("the frame table of run %s is incomplete: %s", run.name, warning)
    return FrameTable(builder.columns, builder.warnings)


class _TableBuilder:
    def __init__(self, numbers: BitMap, saved_frames: BitMap, allow_incomplete: bool, timeout: float) -> None:
        self._numbers = numbers
        self._number_array = convert_to_array(numbers)
        self._saved_frames = saved_frames
        self._allow_incomplete = allow_incomplete
        self._timeout = timeout
        self.columns: dict[str, Column] = {NUMBER_COLUMN: np.ma.MaskedArray(self._number_array, False)}
        self.warnings: list[str] = []

    def report_loss(self, problem: str) -> None:
        if not self._allow_incomplete:
            raise UnavailableError(f"{problem}. Pass allow_incomplete=True to get the other values")
        self.warnings.append(problem)

    def _find_rows(self, frames: BitMap) -> NDArray[np.intp]:
        return self._number_array.searchsorted(convert_to_array(frames & self._numbers))

    def _expand_column(self, sparse: SparseColumn) -> Column:
        is_selected = np.isin(sparse.numbers, self._number_array)
        row_indexes, dtype = self._number_array.searchsorted(sparse.numbers[is_selected]), sparse.values.dtype
        values = np.full(len(self._numbers), {"f": np.nan, "O": ""}.get(dtype.kind, 0), dtype)
        is_unknown = np.ones(len(values), np.bool_)
        values[row_indexes], is_unknown[row_indexes] = sparse.values[is_selected], False
        return np.ma.MaskedArray(values, is_unknown)

    def _add_column(self, name: str, column: Column, conflict_prefix: str) -> None:
        while name in self.columns:
            name = conflict_prefix + name
        self.columns[name] = column

    def add_states(self, **frames_by_state: BitMap) -> None:
        states = np.empty(len(self._numbers), object)
        states[:] = "saved"
        for state, frames in frames_by_state.items():
            states[self._find_rows(frames)] = state
        self.columns["frame_state"] = np.ma.MaskedArray(states, False)

    def add_flags(self, name: str, known_frames: BitMap, true_frames: BitMap) -> Column:
        values, is_unknown = np.zeros(len(self._numbers), np.bool_), np.ones(len(self._numbers), np.bool_)
        values[self._find_rows(true_frames)], is_unknown[self._find_rows(known_frames)] = True, False
        self._add_column(name, column := np.ma.MaskedArray(values, is_unknown), "result.")
        return column

    def add_results(self, run: ReadableRun, prefix: str) -> None:
        """Add the hits of `run`, and the values that its results have for single frames."""
        entries, counts_crystals = self._list_entries(run)
        hit_frames, classified_frames, unclassified_frames = BitMap(), BitMap(), BitMap()
        for entry in entries:
            if entry.hit_frames is not None:
                hit_frames |= decode_bitmap(entry.hit_frames)
                classified_frames |= get_wedge_frames(entry, run.wedge_size) if entry.is_complete else BitMap()
                unclassified_frames |= decode_optional_bitmap(entry.unclassified_frames)
        known_frames = hit_frames | ((classified_frames - unclassified_frames) & self._saved_frames)
        flags = self.add_flags(f"{prefix}is_hit", known_frames, hit_frames)
        for name, sparse_column in self._read_result_columns(run, entries, counts_crystals).items():
            column = self._expand_column(sparse_column)
            if name == "is_hit":  # The `hit_frames` decide, because stages and the archive follow those.
                is_stated = ~np.ma.getmaskarray(column)
                is_stated[self._find_rows(unclassified_frames)] = False
                if column[is_stated].tolist() == flags[is_stated].tolist():
                    continue
                self.warnings.append(
                    f"the key is_hit in the results of run {run.name} is not confirmed by their hit_frames, which the "
                    f"column {prefix}is_hit shows; its values are in the column result.{prefix}is_hit"
                )
            self._add_column(prefix + name, column, "result.")

    def _list_entries(self, run: ReadableRun) -> tuple[list[AcceptedResult], bool]:
        """Return the results of the selected frames in wedge order, and whether any result has `crystal_counts`."""
        status, wedge_indexes = run.get_status(None, self._timeout), find_wedges(self._numbers, run.wedge_size)
        try:
            all_entries = run.list_accepted_results(self._timeout)
        except NoResultsError as error:
            self.warnings.append(str(error))
            return [], False
        entries = [entry for entry in all_entries if entry.wedge_index in wedge_indexes]
        listed_wedges = BitMap(entry.wedge_index for entry in entries)
        if lost_wedges := BitMap(status.lost_result_wedges) & wedge_indexes:
            self.report_loss(f"the results of wedges {format_numbers(lost_wedges)} of run {run.name} are lost")
        frames = self._saved_frames - get_gap_frames(status.excluded_frames) if run.processor else BitMap()
        if pending_wedges := find_wedges(frames, run.wedge_size) - listed_wedges - lost_wedges:
            self.warnings.append(f"wedges {format_numbers(pending_wedges)} of run {run.name} have no result")
        if late_frames := get_gap_frames(status.late_frames) & self._numbers:
            self.warnings.append(f"frames {format_numbers(late_frames)} of run {run.name} are late, and have no result")
        if status.pause_reason:
            self.warnings.append(f"run {run.name} is paused: {status.pause_reason}")
        entries = sorted((each for each in entries if each.wedge_index not in lost_wedges), key=lambda e: e.wedge_index)
        return entries, any(entry.crystal_counts for entry in all_entries)

    def _get_crystal_counts(self, entry: AcceptedResult, wedge_size: int) -> dict[int, int]:
        """Return the counts that the worker has committed. Another frame has 0 only if the result is complete."""
        if entry.crystal_counts is None:
            return {}
        counted_frames = get_wedge_frames(entry, wedge_size) & self._saved_frames if entry.is_complete else ()
        return dict.fromkeys(counted_frames, 0) | entry.crystal_counts

    def _read_result_columns(
        self, run: ReadableRun, entries: list[AcceptedResult], counts_crystals: bool
    ) -> dict[str, SparseColumn]:
        """With `counts_crystals`, a result whose payload gives no crystal counts has those of its commit."""
        numbers: defaultdict[str, list[int]] = defaultdict(list)
        values: defaultdict[str, list[Any]] = defaultdict(list)
        first_errors: dict[str, str] = {}
        read_count, unreadable_wedges, invalid_wedges = 0, BitMap(), BitMap()
        uncounted_entries = {entry.wedge_index: entry for entry in entries if counts_crystals}
        while read_count < len(entries):
            try:
                for payload in run.read_payloads(entries[read_count:], self._timeout):
                    entry = entries[read_count]
                    read_count += 1
                    try:
                        frames, columns = parse_frame_results(
                            payload, get_wedge_frames(entry, run.wedge_size), run.info.file_wedge_size
                        )
                    except InvalidFrameResultsError as error:
                        invalid_wedges.add(entry.wedge_index)
                        first_errors.setdefault("invalid", str(error))
                        continue
                    if CRYSTAL_COLUMN in columns:
                        uncounted_entries.pop(entry.wedge_index, None)
                    for name, column_values in columns.items():
                        numbers[name] += frames
                        values[name] += column_values
            except ArchiveReadError as error:
                unreadable_wedges.add(entries[read_count].wedge_index)
                first_errors.setdefault("unreadable", str(error))
                read_count += 1
        for entry in uncounted_entries.values():
            counts = self._get_crystal_counts(entry, run.wedge_size)
            numbers[CRYSTAL_COLUMN] += counts
            values[CRYSTAL_COLUMN] += counts.values()
        if unreadable_wedges:
            wedges = f"wedges {format_numbers(unreadable_wedges)} of run {run.name}"
            self.report_loss(f"cannot read the results of {wedges}: {first_errors['unreadable']}")
        if invalid_wedges:
            wedges = f"wedges {format_numbers(invalid_wedges)} of run {run.name}"
            self.warnings.append(f"the results of {wedges} give no columns: {first_errors['invalid']}")
        return {name: SparseColumn.create(numbers[name], values[name]) for name in values}

    def add_metadata(self, run: ReadableRun, image_columns: dict[str, SparseColumn]) -> None:
        """A key that both the images and `add_frame_metadata` have gets one column, unless their values differ."""
        columns, conflicting_columns = dict(image_columns), {}
        try:
            added_metadata = run.read_added_metadata(self._timeout)
        except StorageError as error:
            self.report_loss(str(error))
            added_metadata = AddedMetadata()
        if lost_frames := added_metadata.lost_frames & self._numbers:
            self.warnings.append(
                f"added metadata of frames {format_numbers(lost_frames)} is lost, so those values are unknown unless "
                "they have been added again"
            )
        for key in added_metadata.keys:
            added = SparseColumn.create(self._number_array, added_metadata.get_values(key, self._numbers))
            if (own := columns.get(key)) is None:
                columns[key] = added
            elif conflicting_frames := _find_conflicts(own, added):
                conflicting_columns[f"added.{key}"], conflicting_columns[f"image.{key}"] = added, own
                columns[key] = SparseColumn.join([each.omit_frames(conflicting_frames) for each in (own, added)])
                self.warnings.append(
                    f"the images and the added metadata have different values of {key} in frames "
                    f"{format_numbers(conflicting_frames)}; see the columns image.{key} and added.{key}"
                )
            else:
                columns[key] = SparseColumn.join([own, added])
        for name, column in (*sorted(columns.items()), *conflicting_columns.items()):
            self._add_column(name, self._expand_column(column), "metadata.")


def _find_conflicts(first: SparseColumn, second: SparseColumn) -> BitMap:
    """Return the frames whose values in the two columns are in different groups."""
    numbers, first_indexes, second_indexes = np.intersect1d(first.numbers, second.numbers, True, True)
    triples = zip(
        numbers.tolist(), first.values[first_indexes].tolist(), second.values[second_indexes].tolist(), strict=True
    )
    return BitMap(
        number
        for number, one, other in triples
        if (one != other or type(one) is not type(other)) and format_group_name(one) != format_group_name(other)
    )
