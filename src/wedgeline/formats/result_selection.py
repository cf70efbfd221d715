"""Reduces a CrystFEL or DIALS result to some of its frames."""

import contextlib
import io
import re
import tarfile
import zlib
from collections.abc import Iterator
from typing import Any

import msgspec
from pyroaring import BitMap

from wedgeline.formats import dials
from wedgeline.formats.crystfel import InvalidStreamError, parse_stream
from wedgeline.formats.reflection_table import find_table_name, select_reflections

SERIAL_NUMBER = re.compile(rb"\nImage serial number: (\d{1,10})\n")
_WEDGE_FILE_NAME = re.compile(r".*_data_(\d+)\.h5")
_MAX_GROUP_LABEL_LENGTH = 32


def select_chunks(payload: bytes, frames: BitMap, wedge_frames: BitMap) -> bytes:
    """Return a stream with the header, and the chunks of `frames`."""
    stream = parse_stream(payload)
    texts = [stream.header]
    for chunk in stream.chunks:
        match = SERIAL_NUMBER.search(chunk.text)
        if match is None or (frame_number := int(match[1]) - 1) not in wedge_frames:
            raise InvalidStreamError(
                f"the 'Image serial number' of {chunk.describe_image()} is not a frame number of the wedge plus 1, "
                "as `worker --format crystfel` sets it"
            )
        if frame_number in frames:
            texts.append(chunk.text)
    return b"".join(texts)


@contextlib.contextmanager
def _open_dials_archive(payload: bytes) -> Iterator[dict[str, bytes]]:
    """Yield the files by name. A malformed one that the caller reads raises `InvalidDialsOutputError`."""
    dials.validate_archive(payload)
    try:
        with tarfile.open(fileobj=io.BytesIO(payload), mode="r:") as archive:
            yield {member.name: payload[member.offset_data : member.offset_data + member.size] for member in archive}
    except (msgspec.DecodeError, LookupError, TypeError, ValueError) as error:
        raise dials.InvalidDialsOutputError(f"it is not output of `worker --format dials`: {error!r:.200}") from None


def _list_frame_numbers(document: dict[str, Any], file_wedge_size: int) -> list[int]:
    image_sets = (document["imageset"][experiment["imageset"]] for experiment in document["experiment"])
    return [_get_frame_number(image_set, file_wedge_size) for image_set in image_sets]


def list_experiment_frames(payload: bytes, file_wedge_size: int) -> tuple[dict[int, str], list[int]]:
    """Return the outcome of each frame of a DIALS archive, and the frame of each integrated experiment."""
    outcomes: dict[int, str] = {}
    numbers = []
    with _open_dials_archive(payload) as files:
        for name, content in files.items():
            if name.endswith("_frames.json"):
                outcomes |= msgspec.json.decode(content, type=dict[int, str])
            elif name.endswith(dials.INTEGRATED_SUFFIX):
                numbers += _list_frame_numbers(msgspec.json.decode(content), file_wedge_size)
    return outcomes, numbers


def select_experiments(payload: bytes, frames: BitMap, file_wedge_size: int, group: str) -> bytes:
    """Return an archive with the outcomes of `frames`, and their integrated experiments and reflections."""
    selected_files = {}
    with _open_dials_archive(payload) as files:
        for name, content in files.items():
            if name.endswith("_frames.json"):
                outcomes = msgspec.json.decode(content, type=dict[int, str])
                selected_files[name] = msgspec.json.encode({key: outcomes[key] for key in outcomes if key in frames})
            elif name.endswith(dials.INTEGRATED_SUFFIX):
                document = msgspec.json.decode(content)
                numbers, experiments = _list_frame_numbers(document, file_wedge_size), document["experiment"]
                if indexes := [index for index, number in enumerate(numbers) if number in frames]:
                    table_name = find_table_name(name, files)
                    selected_files[name] = _encode_experiments(document, [experiments[index] for index in indexes])
                    selected_files[table_name] = select_reflections(table_name, files[table_name], indexes)
    return dials.create_archive({_format_file_name(name, group): content for name, content in selected_files.items()})


def _format_file_name(name: str, group: str) -> str:
    """Insert `group` before the suffix of `name`. The checksum distinguishes groups whose labels are equal."""
    stem, _, suffix = name.rpartition("_")
    label = re.sub(r"[^A-Za-z0-9]", "-", group)[:_MAX_GROUP_LABEL_LENGTH]
    checksum = zlib.crc32(group.encode(errors="backslashreplace"))
    return f"{stem}_{label}-{checksum:08x}_{suffix}"


def _get_frame_number(image_set: dict[str, Any], file_wedge_size: int) -> int:
    if (match := _WEDGE_FILE_NAME.fullmatch(image_set["images"][0])) is None:
        raise ValueError(f"{image_set['images'][0]} is not a wedge file")
    return int(match[1]) * file_wedge_size + int(image_set["single_file_indices"][0])


def _encode_experiments(document: dict[str, Any], experiments: list[dict[str, Any]]) -> bytes:
    """An experiment refers to its models by index. Only those of the image sets and crystals are renumbered."""
    for kind in ("imageset", "crystal"):
        indexes = sorted({experiment[kind] for experiment in experiments})
        document[kind] = [document[kind][index] for index in indexes]
        for experiment in experiments:
            experiment[kind] = indexes.index(experiment[kind])
    return msgspec.json.encode(document | {"experiment": experiments})
