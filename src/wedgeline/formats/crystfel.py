"""CrystFEL streams, split into a header and chunks.

The parser is strict because CrystFEL's reader stops at the first broken chunk and ignores every later one.
"""

import re
from dataclasses import dataclass

from wedgeline.errors import WedgelineError

FORMAT_LINE = b"CrystFEL stream format "
BEGIN_CHUNK = b"----- Begin chunk -----\n"
END_CHUNK = b"----- End chunk -----\n"

_GEOMETRY = re.compile(rb"^----- Begin geometry file -----\n(.*?)^----- End geometry file -----\n", re.M | re.S)
_UNIT_CELL = re.compile(rb"^----- Begin unit cell -----\n(.*?)^----- End unit cell -----\n", re.M | re.S)
_FILE_NAME = re.compile(rb"\nImage filename: (.+)")
_EVENT = re.compile(rb"\nEvent: (.*)")
_SERIAL_NUMBER = re.compile(rb"\nImage serial number: .*")
# The markers inside a chunk, each with the section that it must be in and the section that follows it.
_SECTION_TRANSITIONS = {
    b"Peaks from peak search": ("chunk", "peak list"),
    b"End of peak list": ("peak list", "chunk"),
    b"--- Begin crystal": ("chunk", "crystal"),
    b"Reflections measured after indexing": ("crystal", "reflection list"),
    b"End of reflections": ("reflection list", "crystal"),
    b"--- End crystal": ("crystal", "chunk"),
}
_SECTION_MARKER = re.compile(rb"\n(" + b"|".join(_SECTION_TRANSITIONS) + rb")(?=\n)")


class InvalidStreamError(WedgelineError):
    """Bytes are not a whole CrystFEL stream, or two streams cannot be joined."""


@dataclass(frozen=True)
class Chunk:
    text: bytes  # With both markers.
    file_name: bytes
    event: bytes

    @property
    def has_hit_flag(self) -> bool:
        return b"\nhit = 0\n" in self.text or b"\nhit = 1\n" in self.text

    @property
    def is_hit(self) -> bool:
        return b"\nhit = 1\n" in self.text or self.crystal_count > 0

    @property
    def crystal_count(self) -> int:
        return self.text.count(b"\n--- Begin crystal\n")

    def describe_image(self) -> str:
        return repr((self.file_name + b" " + self.event).strip().decode(errors="replace")[-300:])

    def relabel(self, file_name: bytes, serial_number: int, event: bytes | None = None) -> bytes:
        """Return the text with another image file name, serial number and event."""
        text = _FILE_NAME.sub(lambda _: b"\nImage filename: " + file_name, self.text, count=1)
        text = _EVENT.sub(lambda _: b"\nEvent: " + (event or self.event), text, count=1)
        return _SERIAL_NUMBER.sub(b"\nImage serial number: %d" % serial_number, text, count=1)


@dataclass(frozen=True)
class Stream:
    header: bytes  # Everything before the first chunk.
    format_line: bytes
    geometry: bytes
    unit_cell: bytes | None
    chunks: list[Chunk]


def parse_stream(data: bytes) -> Stream:
    if not data.startswith(FORMAT_LINE):
        raise InvalidStreamError(f"the stream starts with {data[:30]!r}, expected {FORMAT_LINE!r}")
    header, *bodies = (data if data.endswith(b"\n") else data + b"\n").split(BEGIN_CHUNK)
    geometries = _GEOMETRY.findall(header)
    if len(geometries) != 1:
        raise InvalidStreamError(f"the stream header has {len(geometries)} whole geometry blocks, expected 1")
    if END_CHUNK in header or not header.endswith(b"\n"):
        raise InvalidStreamError("the stream header is followed by a chunk without its start marker")
    unit_cell = _UNIT_CELL.search(header)
    chunks = [_parse_chunk(index, body) for index, body in enumerate(bodies)]
    return Stream(header, header[: header.index(b"\n")], geometries[0], unit_cell[1] if unit_cell else None, chunks)


def _parse_chunk(index: int, body: bytes) -> Chunk:
    content, end_marker, trailer = body.partition(b"\n" + END_CHUNK)
    if not end_marker:
        raise InvalidStreamError(f"chunk {index} has no end marker")
    if trailer.strip():
        raise InvalidStreamError(f"chunk {index} is followed by {trailer.strip()[:40]!r}, expected another chunk")
    text = BEGIN_CHUNK + content + end_marker
    file_names = _FILE_NAME.findall(text)
    if len(file_names) != 1:
        raise InvalidStreamError(f"chunk {index} has {len(file_names)} 'Image filename' lines, expected 1")
    if b"\nphoton_energy_eV = " not in text:
        raise InvalidStreamError(f"chunk {index} has no 'photon_energy_eV' line, which CrystFEL requires")
    section = "chunk"
    for marker in _SECTION_MARKER.findall(text):
        expected_section, next_section = _SECTION_TRANSITIONS[marker]
        if section != expected_section:
            raise InvalidStreamError(f"chunk {index} has {marker.decode()!r} directly inside a {section}")
        section = next_section
    if section != "chunk":
        raise InvalidStreamError(f"chunk {index} ends inside a {section}")
    event = _EVENT.search(text)
    return Chunk(text, file_names[0], event[1] if event else b"")


class StreamJoiner:
    """Turns a sequence of streams into one: the header of the first, and the chunks of all."""

    def __init__(self) -> None:
        self._first_stream: Stream | None = None
        self._images: set[tuple[bytes, bytes]] = set()

    @property
    def chunk_count(self) -> int:
        return len(self._images)

    def add_stream(self, data: bytes) -> bytes:
        """Return the bytes to append to the joined stream."""
        stream = parse_stream(data)
        first_stream = self._first_stream = self._first_stream or stream
        for name, value, first_value in (
            ("format version", stream.format_line, first_stream.format_line),
            ("geometry", stream.geometry, first_stream.geometry),
            ("unit cell", stream.unit_cell, first_stream.unit_cell),
        ):
            if value != first_value:
                raise InvalidStreamError(f"its {name} differs from that of the first result, and a stream has only one")
        for chunk in stream.chunks:
            if (chunk.file_name, chunk.event) in self._images:
                raise InvalidStreamError(f"image {chunk.describe_image()} has a second chunk and would be merged twice")
            self._images.add((chunk.file_name, chunk.event))
        return b"".join([stream.header if stream is first_stream else b"", *(chunk.text for chunk in stream.chunks)])
