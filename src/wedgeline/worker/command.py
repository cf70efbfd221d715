"""A processor that runs an external program on each wedge.

When an attempt is killed, the supervisor kills the processes of the slot and removes its scratch directory.
"""

import contextlib
import shutil
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import msgspec

from wedgeline.errors import InvalidRequestError
from wedgeline.formats.crystfel import InvalidStreamError
from wedgeline.formats.crystfel_geometry import format_geometry
from wedgeline.formats.crystfel_log import IndexamajigLog
from wedgeline.formats.dials import DialsLog, InvalidDialsOutputError, format_image_selection
from wedgeline.formats.export_layout import get_wedge_file_name
from wedgeline.formats.geometry_checks import validate_geometry
from wedgeline.formats.nxmx import load_start_message
from wedgeline.formats.pixel_validity import require_photon_counts, require_pixel_mask
from wedgeline.formats.wedge_file import write_wedge_file
from wedgeline.protocol.limits import MAX_OBJECT_SIZE, validate_name, validate_range
from wedgeline.protocol.records import format_numbers
from wedgeline.worker.command_line import PLACEHOLDER_PATTERN, split_command
from wedgeline.worker.program_input import list_panels, rewrite_images
from wedgeline.worker.program_output import apply_report, convert_dials_output, convert_stream
from wedgeline.worker.program_run import (
    CommandError,
    OutputMode,
    ProgramStreams,
    SocketPathError,
    UntraceableProgramError,
    run_program,
)
from wedgeline.worker.scratch import create_short_link
from wedgeline.worker.signal_tracer import can_call_ptrace
from wedgeline.worker.transform import Transform, describe_transformed_images, iter_transformed_frames
from wedgeline.worker.wedge import Processor, Wedge

OUTPUT_FORMATS = ("crystfel", "dials")
PLACEHOLDER_NAMES = (
    "input_list",
    "input_file",
    "input_phil",
    "geometry",
    "output",
    "report",
    "scratch",
    "run",
    "wedge",
    "first_frame",
)
ATTACHMENT_PREFIX = "attachment:"
GEOMETRY_REMEDY = "; correct it with the options of `run reprocess`, or with `reprocess(geometry=...)`"
_STATISTICS_FIELDS = (
    "counters",
    "hit_frames",
    "processed_frames",
    "unclassified_frames",
    "crystal_counts",
    "indexed_frames",
)


def create_command_processor(
    command: str,
    output_format: str | None,
    scratch_directory: Path | None,
    transform: Transform | None = None,
    traces_signals: bool = True,
) -> Processor:
    """Validate `command` and return its processor. The result is the file {output}, or else the standard output."""
    if output_format not in (None, *OUTPUT_FORMATS):
        raise InvalidRequestError(f"--format is {output_format!r}, expected one of: {', '.join(OUTPUT_FORMATS)}")
    try:
        template = split_command(command)
    except ValueError as error:
        raise InvalidRequestError(f"--command cannot be split into arguments: {error}") from None
    if not template:
        raise InvalidRequestError("--command is empty; name a program")
    if shutil.which(template[0]) is None:
        raise InvalidRequestError(f"the program {template[0]!r} of --command is not an executable file or on PATH")
    for name in _list_placeholders(template):
        if name.startswith(ATTACHMENT_PREFIX):
            validate_name("attachment name", name.removeprefix(ATTACHMENT_PREFIX))
        elif name not in PLACEHOLDER_NAMES:
            known_names = ", ".join(f"{{{known_name}}}" for known_name in (*PLACEHOLDER_NAMES, "attachment:NAME"))
            raise InvalidRequestError(
                f"--command has the unknown placeholder {{{name}}}: use {known_names}, or {{{{{name}}}}} for the text"
            )
    if output_format == "dials" and not {"output", "scratch"} & _list_placeholders(template):
        raise InvalidRequestError("--format dials needs output.output_dir={output} in --command")
    is_always_declared = output_format is not None and "report" not in _list_placeholders(template)
    is_traced = traces_signals and not is_always_declared and can_call_ptrace()
    return _Command(template, output_format, scratch_directory, transform, is_traced)


def _list_placeholders(template: list[str]) -> set[str]:
    return {match[2] for argument in template for match in PLACEHOLDER_PATTERN.finditer(argument) if match[2]}


@dataclass
class _Command:
    template: list[str]
    output_format: str | None
    scratch_directory: Path | None
    transform: Transform | None
    is_traced: bool
    # This is off by default, because a container or another host may not see the link in /tmp.
    needs_short_tmpdir: bool = False

    def __call__(self, wedge: Wedge) -> bytes:
        while True:
            try:
                with _isolate_statistics(wedge) as wedge_copy:
                    return self._run_attempt(wedge_copy)
            except UntraceableProgramError:
                self.is_traced = False
            except SocketPathError:
                if self.needs_short_tmpdir:
                    raise
                self.needs_short_tmpdir = True

    def _run_attempt(self, wedge: Wedge) -> bytes:
        placeholders = _list_placeholders(self.template)
        with tempfile.TemporaryDirectory("", "", self.scratch_directory, ignore_cleanup_errors=True) as name:
            directory = Path(name).absolute()
            input_path = directory / get_wedge_file_name(wedge.run_name, wedge.wedge_index)
            if start := load_start_message(wedge.attachments):
                uses_geometry = "geometry" in placeholders or self.output_format == "dials"
                validate_geometry(start, GEOMETRY_REMEDY, is_strict=uses_geometry)
            values = _write_attachments(wedge, placeholders, directory)
            values |= _write_input(wedge, self.transform, placeholders, input_path)
            arguments = [
                PLACEHOLDER_PATTERN.sub(lambda match: match[1] or str(values[match[2]]), text) for text in self.template
            ]
            is_dials = self.output_format == "dials"
            if is_dials:
                (directory / "output").mkdir()
            keeps_stdout = not is_dials and "output" not in placeholders
            log = DialsLog() if is_dials else IndexamajigLog()
            read_log = log.add_lines if self.output_format else None
            needs_both_ends = not keeps_stdout or "report" in placeholders or read_log is not None
            mode = OutputMode(keeps_stdout, needs_both_ends, is_dials, read_log)
            scratch = directory / "scratch"
            with create_short_link(scratch) if self.needs_short_tmpdir else contextlib.nullcontext(scratch) as tmpdir:
                streams = run_program(arguments, directory, mode, self.is_traced, tmpdir)
            try:
                result = self._read_result(wedge, input_path, streams, log)
                if "report" in placeholders:
                    apply_report(self._read_file(directory / "report", streams), wedge)
            except (InvalidStreamError, InvalidDialsOutputError, msgspec.DecodeError) as error:
                subject = "{report}" if isinstance(error, msgspec.DecodeError) else "output"
                raise CommandError(
                    f"the {subject} of {arguments[0]} is refused: {error}{streams.format_tail()}"
                ) from None
        return result

    def _read_result(
        self, wedge: Wedge, input_path: Path, streams: ProgramStreams, log: IndexamajigLog | DialsLog
    ) -> bytes:
        has_output_path = "output" in _list_placeholders(self.template)
        if isinstance(log, DialsLog):
            name = "output" if has_output_path else "scratch"
            return convert_dials_output(input_path.with_name(name), log, wedge, input_path)
        output = self._read_file(input_path.with_name("output"), streams) if has_output_path else bytes(streams.stdout)
        return convert_stream(output, log, wedge, input_path) if self.output_format == "crystfel" else output

    def _read_file(self, path: Path, streams: ProgramStreams) -> bytes:
        program, name = self.template[0], path.name
        if not path.is_file():
            raise CommandError(f"{program} exited with status 0 but did not write {{{name}}}{streams.format_tail()}")
        validate_range(f"the size of the {name} of {program}", path.stat().st_size, 0, MAX_OBJECT_SIZE)
        return path.read_bytes()


@contextlib.contextmanager
def _isolate_statistics(wedge: Wedge) -> Iterator[Wedge]:
    """Yield a copy of `wedge` with empty counters and marks, which replace those of `wedge` unless the block raises."""
    statistics: dict[str, Any] = {name: type(getattr(wedge, name))() for name in _STATISTICS_FIELDS}
    yield replace(wedge, **statistics)
    vars(wedge).update(statistics)


def _write_attachments(wedge: Wedge, placeholders: set[str], directory: Path) -> dict[str, object]:
    paths: dict[str, object] = {}
    (directory / "attachments").mkdir()
    for placeholder in placeholders - set(PLACEHOLDER_NAMES):
        name = placeholder.removeprefix(ATTACHMENT_PREFIX)
        if name not in wedge.attachments:
            raise CommandError(
                f"run {wedge.run_name} has no attachment {name}, only {sorted(wedge.attachments)}; "
                "add it with `wedgeline run reprocess`"
            )
        paths[placeholder] = path = directory / "attachments" / name
        path.write_bytes(wedge.attachments[name])
    return paths


def _write_input(
    wedge: Wedge, transform: Transform | None, placeholders: set[str], input_path: Path
) -> dict[str, object]:
    """Write the wedge file and its list file, and return the values of `PLACEHOLDER_NAMES`."""
    directory, start = input_path.parent, load_start_message(wedge.attachments, wedge.metadata)
    if transform is None:
        require_photon_counts(start)
        source = wedge.iter_frames()
    else:
        source, start = iter_transformed_frames(transform, wedge), describe_transformed_images(start)
    frames = ((frame.number, frame.payload) for frame in source)
    contents = write_wedge_file(input_path, wedge.run_name, wedge.frame_range, frames, start)
    if contents.channels and (other_numbers := set(wedge.frame_numbers) - set(contents.image_frame_numbers)):
        raise CommandError(
            f"frames {format_numbers(other_numbers)} are not images with the channels of the other images, "
            "so the program would read masked pixels; leave them out with `wedgeline run exclude`"
        )
    for channel in contents.channels:
        require_pixel_mask(start, channel.name, channel.shape)
    attachments = (wedge.attachments[name] for name in wedge.attachments if ATTACHMENT_PREFIX + name in placeholders)
    rewrite_images(input_path, contents.channels, start, list_panels(start, attachments))
    geometry_path = directory / "detector.geom"
    if "geometry" in placeholders:
        if not contents.channels:
            raise CommandError(f"{{geometry}} needs images, and wedge {wedge.wedge_index} has none")
        geometry_path.write_text(format_geometry(contents.channels[0], start))
    list_path = directory / "input.lst"
    indexes = [number - contents.first_frame for number in wedge.frame_numbers]
    list_path.write_bytes(b"".join(b"%s //%d\n" % (bytes(input_path), index) for index in indexes))
    phil_path = directory / "input.phil"
    phil_path.write_text(format_image_selection(input_path, indexes))
    (directory / "scratch").mkdir()
    return {
        "input_list": list_path,
        "input_file": input_path,
        "input_phil": phil_path,
        "geometry": geometry_path,
        "output": directory / "output",
        "report": directory / "report",
        "scratch": directory / "scratch",
        "run": wedge.run_name,
        "wedge": wedge.wedge_index,
        "first_frame": wedge.frame_range.start,
    }
