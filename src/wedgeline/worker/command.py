"""A processor that runs an external program on each wedge.

The program stays in the process group of its slot. When an attempt is killed, the supervisor kills that group and
removes the slot's scratch directory.
"""

import os
import re
import shlex
import shutil
import signal
import subprocess
import tempfile
from functools import partial
from pathlib import Path

from pyroaring import BitMap

from wedgeline.errors import InvalidRequestError, WedgelineError
from wedgeline.formats.crystfel import InvalidStreamError, parse_stream
from wedgeline.formats.crystfel_geometry import format_geometry
from wedgeline.formats.export_layout import get_wedge_file_name
from wedgeline.formats.nxmx import load_start_message
from wedgeline.formats.pixel_validity import require_pixel_mask
from wedgeline.formats.wedge_file import write_wedge_file
from wedgeline.protocol.limits import MAX_OBJECT_SIZE, validate_name, validate_range
from wedgeline.protocol.records import format_ranges, iter_ranges
from wedgeline.worker.wedge import Processor, Wedge

OUTPUT_FORMATS = ("crystfel",)
PLACEHOLDER_NAMES = ("input_list", "input_file", "geometry", "output", "scratch", "run", "wedge", "first_frame")
ATTACHMENT_PREFIX = "attachment:"
STDERR_TAIL_SIZE = 800  # The history of a wedge keeps 1,000 characters of a failure.
# Group 1 is a literal, written {{word}}. Group 2 is a placeholder. ${word} is neither.
_PLACEHOLDER = re.compile(r"\{(\{[A-Za-z_][\w:.+-]*\})\}|(?<!\$)\{([A-Za-z_][\w:.+-]*)\}")


class CommandError(WedgelineError):
    """The program failed, or its output is not acceptable."""


def create_command_processor(command: str, output_format: str | None, scratch_directory: Path | None) -> Processor:
    """Validate `command` and return its processor. The result is the file {output}, or else the standard output."""
    if output_format not in (None, *OUTPUT_FORMATS):
        raise InvalidRequestError(f"--format is {output_format!r}, expected one of: {', '.join(OUTPUT_FORMATS)}")
    try:
        template = shlex.split(command)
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
    return partial(_process_wedge, template, output_format, scratch_directory)


def _list_placeholders(template: list[str]) -> set[str]:
    return {match[2] for argument in template for match in _PLACEHOLDER.finditer(argument) if match[2]}


def _process_wedge(
    template: list[str], output_format: str | None, scratch_directory: Path | None, wedge: Wedge
) -> bytes:
    placeholders = _list_placeholders(template)
    with tempfile.TemporaryDirectory(prefix="attempt-", dir=scratch_directory, ignore_cleanup_errors=True) as name:
        directory = Path(name).absolute()
        values = _write_attachments(wedge, placeholders, directory) | _write_input(wedge, placeholders, directory)
        arguments = [_PLACEHOLDER.sub(lambda match: match[1] or str(values[match[2]]), text) for text in template]
        output_path = directory / "output"
        _run_program(arguments, directory, Path(os.devnull) if "output" in placeholders else output_path)
        if not output_path.is_file():
            raise CommandError(
                f"{arguments[0]} exited with status 0 but did not write {{output}}{_read_tail(directory)}"
            )
        validate_range(f"the size of the output of {arguments[0]}", output_path.stat().st_size, 0, MAX_OBJECT_SIZE)
        output = output_path.read_bytes()
        if output_format is None:
            return output
        try:
            return _convert_stream(output, wedge, directory)
        except InvalidStreamError as error:
            raise CommandError(f"the output of {arguments[0]} is refused: {error}{_read_tail(directory)}") from None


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


def _write_input(wedge: Wedge, placeholders: set[str], directory: Path) -> dict[str, object]:
    """Write the wedge file and its list file, and return the values of `PLACEHOLDER_NAMES`."""
    input_path = directory / get_wedge_file_name(wedge.run_name, wedge.wedge_index)
    frames = ((frame.number, frame.payload) for frame in wedge.iter_frames())
    start = load_start_message(wedge.attachments)
    contents = write_wedge_file(input_path, wedge.run_name, wedge.frame_range, frames, start)
    if contents.channels and (other_numbers := set(wedge.frame_numbers) - set(contents.image_frame_numbers)):
        raise CommandError(
            f"frames {_format_numbers(other_numbers)} are not images with the channels of the other images, "
            "so the program would read masked pixels; leave them out with `wedgeline run exclude`"
        )
    for channel in contents.channels:
        require_pixel_mask(start, channel.name, channel.shape)
    geometry_path = directory / "detector.geom"
    if "geometry" in placeholders:
        if not contents.channels:
            raise CommandError(f"{{geometry}} needs images, and wedge {wedge.wedge_index} has none")
        geometry_path.write_text(format_geometry(contents.channels[0], start))
    list_path = directory / "input.lst"
    indexes = [number - contents.first_frame for number in wedge.frame_numbers]
    list_path.write_bytes(b"".join(b"%s //%d\n" % (bytes(input_path), index) for index in indexes))
    (directory / "scratch").mkdir()
    return {
        "input_list": list_path,
        "input_file": input_path,
        "geometry": geometry_path,
        "output": directory / "output",
        "scratch": directory / "scratch",
        "run": wedge.run_name,
        "wedge": wedge.wedge_index,
        "first_frame": wedge.frame_range.start,
    }


def _run_program(arguments: list[str], directory: Path, stdout_path: Path) -> None:
    environment = os.environ | {"TMPDIR": str(directory / "scratch")}
    with stdout_path.open("wb") as stdout, (directory / "stderr").open("wb") as stderr:
        status = subprocess.call(arguments, stdin=subprocess.DEVNULL, stdout=stdout, stderr=stderr, env=environment)
    if status > 0:
        raise CommandError(f"{arguments[0]} exited with status {status}{_read_tail(directory)}")
    if status < 0:
        description = f"signal {-status} ({signal.strsignal(-status)})"
        raise CommandError(f"{arguments[0]} was ended by {description}{_read_tail(directory)}")


def _read_tail(directory: Path) -> str:
    """Return the end of the program's standard error, as a suffix for a message."""
    with (directory / "stderr").open("rb") as stderr:
        stderr.seek(max(os.fstat(stderr.fileno()).st_size - STDERR_TAIL_SIZE, 0))
        text = stderr.read(STDERR_TAIL_SIZE).decode(errors="replace").strip()
    return text and f"; stderr: {text}"


def _convert_stream(output: bytes, wedge: Wedge, directory: Path) -> bytes:
    """Require one chunk for each frame. Return them in frame order, named as `export frames` names the wedge file."""
    stream = parse_stream(output)
    file_name = get_wedge_file_name(wedge.run_name, wedge.wedge_index).encode()
    first_frame = wedge.frame_range.start
    frame_numbers = {b"//%d" % (number - first_frame): number for number in wedge.frame_numbers}
    texts: dict[int, bytes] = {}
    for chunk in stream.chunks:
        number = frame_numbers.get(chunk.event)
        if number is None or os.path.basename(chunk.file_name) != file_name:
            raise InvalidStreamError(f"a chunk names {chunk.describe_image()}, which is not a line of {{input_list}}")
        if number in texts:
            raise InvalidStreamError(f"frame {number} has more than one chunk")
        texts[number] = chunk.relabel(file_name, serial_number=number + 1)
    if missing_numbers := set(wedge.frame_numbers) - texts.keys():
        raise InvalidStreamError(f"frames {_format_numbers(missing_numbers)} have no chunk")
    wedge.hit_frames.update(frame_numbers[chunk.event] for chunk in stream.chunks if chunk.is_hit)
    wedge.counters["hits"] = sum(chunk.is_hit for chunk in stream.chunks)
    wedge.counters["indexed"] = sum(chunk.crystal_count > 0 for chunk in stream.chunks)
    wedge.counters["crystals"] = sum(chunk.crystal_count for chunk in stream.chunks)
    header = stream.header.replace(bytes(directory) + b"/", b"")  # It quotes the command line.
    return b"".join([header, *(texts[number] for number in wedge.frame_numbers)])


def _format_numbers(numbers: set[int]) -> str:
    return format_ranges(iter_ranges(BitMap(numbers)))
