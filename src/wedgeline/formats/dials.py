"""The output directory of `dials.stills_process`, and the archive that holds it as a result.

The program exits with status 0 whatever happens to an image, so its debug log is the only record of each outcome.
That log has one event for every exception in indexing, and only the standard output has the exception's text.
"""

import io
import re
import tarfile
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import Any

import msgspec

from wedgeline.errors import WedgelineError

INTEGRATED_SUFFIX = "integrated.expt"
INDEXING_ERROR = "indexing_error"  # This replaces the event `indexing_failed` of an image that `DialsLog` names.
# This maps the last event of an image to the counters that the image adds to. After any other event, the image was not
# examined.
OUTCOME_COUNTERS = {
    "not_enough_spots": (),
    "too_many_spots": ("unclassified",),
    "spotfinding_ok": (),
    "indexing_failed": ("hits",),
    INDEXING_ERROR: ("hits", "failed"),
    "refine_failed": ("hits", "failed"),
    "index_ok": ("hits", "indexed"),
    "integrate_failed": ("hits", "indexed", "failed"),
    "integrate_ok": ("hits", "indexed", "integrated"),
}


class InvalidDialsOutputError(WedgelineError):
    """The files are not the whole output of `dials.stills_process` for one wedge."""


class DialsLog:
    """The images whose indexing has raised an exception that does not say that they cannot be indexed.

    The indexers of DIALS give a reason. A `MemoryError` or a failed assertion has no text, or that of an allocation.
    """

    _ERROR = re.compile(rb"Couldn't index (\S+) (?:[ \r]*$|.*(?:bad_alloc|to allocate|not allocate))", re.MULTILINE)

    def __init__(self) -> None:
        self.failed_tags: set[str] = set()

    def add_lines(self, text: bytes) -> None:
        self.failed_tags.update(tag.decode(errors="replace") for tag in self._ERROR.findall(text))


def format_image_selection(input_path: Path, image_indexes: Iterable[int]) -> str:
    """Return the parameters that restrict the program to these images. A file's only image may have no index."""
    tags = [input_path.stem, *(f"{input_path.stem}_{index:05d}" for index in image_indexes)]
    return "".join(f'input.image_tag = "{tag}"\n' for tag in tags)


def read_outcomes(output_directory: Path, input_path: Path, log: DialsLog) -> dict[int, str]:
    """Return the last event of each image of `input_path`, by image index, without its count of spots."""
    log_paths = sorted(output_directory.glob("debug/debug_*.txt"))
    if not log_paths:
        raise InvalidDialsOutputError("there is no debug/debug_0.txt; pass output.output_dir={output}")
    outcomes: dict[int, str] = {}
    line_pattern = re.compile(rf"[^,]*,{re.escape(input_path.stem)}(?:_([0-9]{{5,6}}))?,[^,]*,[^,]*,(\w+?)(?:_[0-9]+)?")
    for log_path in log_paths:
        for line in filter(None, log_path.read_text(errors="replace").splitlines()):
            if (match := line_pattern.fullmatch(line)) is None:
                raise InvalidDialsOutputError(f"the line {line!r:.200} of {log_path.name} is not about {{input_file}}")
            index, event = int(match[1] or 0), match[2]
            if event == "start" and index in outcomes:
                raise InvalidDialsOutputError(f"image {index} of {{input_file}} was processed twice")
            has_error = event == "indexing_failed" and line.split(",")[1] in log.failed_tags
            outcomes[index] = INDEXING_ERROR if has_error else event
    return outcomes


def relabel_experiments(path: Path, locate_image: Callable[[str, int], tuple[str, int]]) -> tuple[bytes, list[int]]:
    """Replace the file name and index of each image by those from `locate_image`.

    Return the new content of the experiment list `path`, and the original image index of each experiment.
    """
    try:
        document = msgspec.json.decode(path.read_bytes(), type=dict[str, Any])
        image_indexes = []
        for image_set in document["imageset"]:
            (file_name,), (index,) = image_set["images"], image_set.get("single_file_indices", [0])
            new_file_name, new_index = locate_image(file_name, index)
            image_set.update(images=[new_file_name], single_file_indices=[new_index])
            image_indexes.append(index)
        return msgspec.json.encode(document), [image_indexes[entry["imageset"]] for entry in document["experiment"]]
    except (msgspec.DecodeError, LookupError, TypeError, ValueError) as error:
        raise InvalidDialsOutputError(f"{path.name} is not an experiment list of stills: {error!r:.200}") from None


def create_archive(files: Mapping[str, bytes]) -> bytes:
    """Return a tar archive without its optional end marker, so that archives can be concatenated into one."""
    buffer = io.BytesIO()
    with tarfile.open(fileobj=buffer, mode="w") as archive:
        for name, content in files.items():
            member = tarfile.TarInfo(name)
            member.size = len(content)
            archive.addfile(member, io.BytesIO(content))
        return buffer.getvalue()


def is_archive(payload: bytes) -> bool:
    return payload[257:262] == b"ustar"


def validate_archive(data: bytes) -> None:
    """Check that a reader would continue with an archive that is appended to `data`."""
    try:
        with tarfile.open(fileobj=io.BytesIO(data), mode="r:") as archive:
            last_member = archive.getmembers()[-1]
    except (tarfile.TarError, IndexError):
        raise InvalidDialsOutputError("it is not an archive from `worker --format dials`") from None
    if not 0 <= len(data) - last_member.offset_data - last_member.size < tarfile.BLOCKSIZE:
        raise InvalidDialsOutputError("it has an end marker, which would hide later wedges")
