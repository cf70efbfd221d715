"""Checks the output of an external program, counts its hits, and makes it name the exported files."""

import codecs
import os
from collections import Counter
from pathlib import Path

import msgspec

from wedgeline.client.validation import add_indexed_counter
from wedgeline.formats import dials
from wedgeline.formats.crystfel import InvalidStreamError, parse_stream
from wedgeline.formats.crystfel_log import KNOWN_VERSIONS, IndexamajigLog
from wedgeline.formats.dials import DialsLog, InvalidDialsOutputError
from wedgeline.formats.reflection_table import TABLE_SUFFIXES, find_table_name, validate_table
from wedgeline.protocol.records import format_numbers
from wedgeline.worker.wedge import Wedge

MIN_SYSTEMATIC_FAILURE_COUNT = 5  # A few crystals of any run fail in refinement or integration, but not all of them.


class Report(msgspec.Struct, forbid_unknown_fields=True):
    counters: dict[str, int] = {}
    hit_frames: list[int] | None = None
    processed_frames: list[int] | None = None
    crystal_counts: dict[int, int] | None = None


def apply_report(content: bytes, wedge: Wedge) -> None:
    """The values of a report replace those that its output format gave.

    The frames of the output do not prove that the report's `hit_frames` is complete, since another step may write it.
    """
    report = msgspec.json.decode(content.removeprefix(codecs.BOM_UTF8), type=Report)
    for name, value in report.counters.items():
        wedge.counters[name] = value
    if report.hit_frames is not None:
        wedge.hit_frames.reset()
        wedge.hit_frames.update(report.hit_frames)
        if wedge.unclassified_frames:
            wedge.unclassified_frames.clear()
            wedge.counters["unclassified"] = report.counters.get("unclassified", 0)
        wedge.processed_frames.reset()
    if report.processed_frames is not None:
        wedge.processed_frames.reset()
        wedge.processed_frames.update(report.processed_frames)
    if report.crystal_counts is not None:
        wedge.indexed_frames.clear()
        wedge.crystal_counts.clear()
        wedge.crystal_counts.update(report.crystal_counts)
        add_indexed_counter(wedge.counters, sum(map(bool, report.crystal_counts.values())))


def convert_stream(output: bytes, log: IndexamajigLog, wedge: Wedge, input_path: Path) -> bytes:
    """Require one CrystFEL chunk for each frame and no image error, and return the chunks in frame order.

    Only the whole log proves that a non-hit had no failed peak search and no dropped peak. If the command has
    redirected the log, a stream with a non-hit declares no frames, and so makes no frame a non-hit. The log of
    an unknown version proves nothing either, so its non-hits are unclassified.
    """
    if log.first_error:
        raise InvalidStreamError(f"its log has an image error: {log.first_error}")
    stream = parse_stream(output)
    first_frame = wedge.frame_range.start
    frame_numbers = {b"//%d" % (number - first_frame): number for number in wedge.frame_numbers}
    texts: dict[int, bytes] = {}
    for chunk in stream.chunks:
        number = frame_numbers.get(chunk.event)
        if number is None or os.path.basename(chunk.file_name) != input_path.name.encode():
            raise InvalidStreamError(f"a chunk names {chunk.describe_image()}, which is not a line of {{input_list}}")
        if number in texts:
            raise InvalidStreamError(f"frame {number} has more than one chunk")
        file_name, index = wedge.locate_exported_image(number)
        texts[number] = chunk.relabel(file_name.encode(), number + 1, b"//%d" % index)
    if missing_numbers := set(wedge.frame_numbers) - texts.keys():
        raise InvalidStreamError(f"frames {format_numbers(missing_numbers)} have no chunk")
    has_whole_log = log.summarized_image_count >= len(stream.chunks)
    if has_whole_log or not stream.is_from_crystfel or all(chunk.is_hit for chunk in stream.chunks):
        wedge.processed_frames.update(texts)
    if all(chunk.has_hit_flag for chunk in stream.chunks):
        wedge.hit_frames.update(frame_numbers[chunk.event] for chunk in stream.chunks if chunk.is_hit)
        if stream.is_from_crystfel and stream.crystfel_version not in KNOWN_VERSIONS:
            _mark_unclassified(wedge, texts.keys() - wedge.hit_frames)
    wedge.counters["hits"] = sum(chunk.is_hit for chunk in stream.chunks)
    wedge.counters["indexed"] = sum(chunk.crystal_count > 0 for chunk in stream.chunks)
    wedge.counters["crystals"] = sum(chunk.crystal_count for chunk in stream.chunks)
    wedge.crystal_counts.update({frame_numbers[chunk.event]: chunk.crystal_count for chunk in stream.chunks})
    header = stream.header.replace(bytes(input_path.parent) + b"/", b"")  # It quotes the command line.
    return b"".join([header, *(texts[number] for number in wedge.frame_numbers)])


def _mark_unclassified(wedge: Wedge, frame_numbers: set[int]) -> None:
    if frame_numbers:
        wedge.unclassified_frames.update(frame_numbers)
        wedge.counters["unclassified"] = len(frame_numbers)


def convert_dials_output(output_directory: Path, log: DialsLog, wedge: Wedge, input_path: Path) -> bytes:
    """Require an outcome for each frame. Return an archive of those, the experiment lists and the reflection tables."""
    first_frame = wedge.frame_range.start
    outcomes = _read_dials_outcomes(output_directory, log, wedge, input_path)

    def locate_image(file_name: str, index: int) -> tuple[str, int]:
        if os.path.basename(file_name) != input_path.name or first_frame + index not in outcomes:
            raise InvalidDialsOutputError(
                f"an experiment names image {index} of {file_name}, which is not in the wedge"
            )
        return wedge.locate_exported_image(first_frame + index)

    files = {"frames.json": msgspec.json.encode(outcomes)}
    files |= {path.name: path.read_bytes() for suffix in TABLE_SUFFIXES for path in output_directory.glob(f"*{suffix}")}
    crystal_counts: Counter[int] = Counter()
    for path in output_directory.glob("*.expt"):
        files[path.name], image_indexes = dials.relabel_experiments(path, locate_image)
        if path.name.endswith(dials.INTEGRATED_SUFFIX):
            table_name = find_table_name(path.name, files)
            validate_table(table_name, files[table_name])
            crystal_counts.update(first_frame + index for index in image_indexes)
    frames = {
        name: {number for number, outcome in outcomes.items() if name in dials.OUTCOME_COUNTERS[outcome]}
        for name in ("hits", "indexed", "integrated", "failed", "unclassified")
    }
    unclassified_frames = frames.pop("unclassified")
    if different_numbers := frames["integrated"] ^ crystal_counts.keys():
        raise InvalidDialsOutputError(
            f"the log and the files *{dials.INTEGRATED_SUFFIX} disagree on frames {format_numbers(different_numbers)}"
        )
    if len(frames["failed"]) >= MIN_SYSTEMATIC_FAILURE_COUNT and frames["indexed"] <= frames["failed"]:
        raise InvalidDialsOutputError(
            f"every indexed frame ({format_numbers(frames['failed'])}) failed in refinement or integration, or its "
            "indexing raised an error such as MemoryError"
        )
    wedge.counters.update({name: len(numbers) for name, numbers in frames.items()}, crystals=crystal_counts.total())
    wedge.processed_frames.update(outcomes)
    wedge.indexed_frames.update(frames["indexed"])
    wedge.crystal_counts.update(crystal_counts)
    if "spotfinding_ok" in outcomes.values():  # Without indexing, DIALS does not tell hits from blanks.
        del wedge.counters["hits"]
    else:
        wedge.hit_frames.update(frames["hits"])
        _mark_unclassified(wedge, unclassified_frames)
    prefix = f"{wedge.run_name}_{wedge.wedge_index:06d}_"
    return dials.create_archive({prefix + name: files[name] for name in sorted(files)})


def _read_dials_outcomes(output_directory: Path, log: DialsLog, wedge: Wedge, input_path: Path) -> dict[int, str]:
    events = dials.read_outcomes(output_directory, input_path, log)
    outcomes = {number: events.get(number - wedge.frame_range.start, "not started") for number in wedge.frame_numbers}
    if failures := {number: event for number, event in outcomes.items() if event not in dials.OUTCOME_COUNTERS}:
        raise InvalidDialsOutputError(
            f"frames {format_numbers(failures)} were not processed ({', '.join(sorted(set(failures.values())))})"
        )
    return outcomes
