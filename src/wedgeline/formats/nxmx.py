"""The NXmx entry that wedge files and master files share: names, image datasets, times, sample and instrument."""

import contextlib
import functools
import io
from collections.abc import Mapping
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

import msgspec
import numpy as np
import xxhash

from wedgeline.errors import ProtocolError
from wedgeline.formats.cbor import convert_to_builtins
from wedgeline.formats.compression import Compression
from wedgeline.formats.continuation import advance_start, get_first_image_id
from wedgeline.formats.hdf5 import (
    create_file,
    create_group,
    escape_name,
    h5py,
    replace_nul,
    write_attributes,
    write_field,
)
from wedgeline.formats.nxmx_detector import write_calibration, write_detector
from wedgeline.formats.pixel_validity import ENCODING_FIELD, RAW_JUNGFRAU_ENCODING, has_raw_pixels
from wedgeline.formats.pixels import PixelData
from wedgeline.formats.stream_v2 import ARRAY_FIELDS, START_ATTACHMENT, SeriesKey, StartMessage, parse_cached_start

DATA_PATH = "/entry/data/data"
INSTRUMENT_PATH = "/entry/instrument"
CACHED_START_COUNT = 4
CACHED_TEMPLATE_COUNT = 4
UNKNOWN_NAME = "unknown"  # NXmx requires the names of the instrument and the source, which few detectors send.
# Without these fields of the start message, a reader cannot build a model of the experiment.
REQUIRED_START_FIELDS = (
    "incident_wavelength",
    "sensor_material",
    "sensor_thickness",
    "pixel_size_x",
    "pixel_size_y",
    "beam_center_x",
    "beam_center_y",
    "detector_translation",
)


class Channel(msgspec.Struct, frozen=True):
    name: str
    shape: tuple[int, ...]
    dtype: str
    compression: Compression | None

    @property
    def mask_value(self) -> Any:
        """The value that DECTRIS detectors give a pixel without data."""
        dtype = np.dtype(self.dtype)
        return dtype.type(np.nan if dtype.kind == "f" else np.iinfo(dtype).max)


def get_array_types(channels: list[Channel]) -> tuple[tuple[str, tuple[int, ...], str], ...]:
    """Return the name, shape and type of each channel. Images for which these are equal can share datasets."""
    return tuple((channel.name, channel.shape, channel.dtype) for channel in channels)


def get_channel_path(channel_index: int) -> str:
    return DATA_PATH if channel_index == 0 else f"/entry/channels/channel_{channel_index}"


def load_start_message(
    attachments: Mapping[str, bytes], metadata: Mapping[str, Any] | bytes = b"{}"
) -> StartMessage | None:
    """Return None if the run has no valid start message.

    With the run's `metadata`, or its JSON text, the date and the angles are those of frame 0, also in a continuation.
    """
    try:
        start = parse_cached_start(attachments[START_ATTACHMENT]) if START_ATTACHMENT in attachments else None
    except ProtocolError:
        return None
    return start and advance_start(start, get_first_image_id(metadata))


def list_missing_fields(start: StartMessage | None) -> list[str]:
    """Return the required fields that are absent or unusable. `modules` replaces the beam center."""
    return [
        name
        for name in REQUIRED_START_FIELDS
        if start is None or (getattr(start, name) is None and not (start.modules and name.startswith("beam_center")))
    ]


class Template(NamedTuple):
    """An HDF5 file with the objects that do not depend on the run. Writing its bytes is faster than creating them."""

    content: bytes
    instrument_range: range  # These bytes hold every object of `INSTRUMENT_PATH`, and nothing else.


@dataclass(frozen=True)
class _Experiment:
    """Everything that a template depends on. Consecutive runs of one detector usually have equal instances."""

    channels: tuple[Channel, ...]
    is_master: bool
    time_zone: str | None
    start_digest: bytes
    start: StartMessage = field(compare=False)


@functools.lru_cache(maxsize=CACHED_START_COUNT)
def _describe_experiment(channels: tuple[Channel, ...], start: StartMessage | None, is_master: bool) -> _Experiment:
    """The writers get only the start message whose digest was computed, so the digest cannot omit a value of theirs."""
    start = start or StartMessage.create_empty()
    time_zone = start.arm_date.isoformat()[-len("+00:00") :] if start.arm_date else None
    start = msgspec.structs.replace(
        start,
        series=SeriesKey(None, None),
        fields={name: start.fields.get(name) for name in (*ARRAY_FIELDS, ENCODING_FIELD)},
        unusable_fields={},
        arm_date=None,
        number_of_images=None,
        goniometer={},
    )
    digest = xxhash.xxh3_128_digest(ascii(_list_values(start)).encode())
    return _Experiment(channels, is_master, time_zone, digest, start)


def _list_values(item: object) -> object:
    """Return `item` with a digest for each buffer, in a form whose `repr` has every value."""
    if isinstance(item, memoryview):
        return xxhash.xxh3_128_digest(item)
    if isinstance(item, StartMessage):
        return _list_values(msgspec.structs.astuple(item))
    if isinstance(item, PixelData):
        return _list_values(vars(item))
    if isinstance(item, dict):
        return {key: _list_values(value) for key, value in item.items()}
    return [type(item), *map(_list_values, item)] if isinstance(item, list | tuple) else item


def get_template(channels: list[Channel], start: StartMessage | None, is_master: bool = False) -> Template:
    return _create_template(_describe_experiment(tuple(channels), start if channels else None, is_master))


@functools.lru_cache(maxsize=CACHED_TEMPLATE_COUNT)
def _create_template(experiment: _Experiment) -> Template:
    """Reopening a file starts new allocations at its end, and a new global heap collection."""
    buffer = io.BytesIO()
    with create_file(buffer) as file:
        file.create_group("entry")
    start_offset = len(buffer.getvalue())
    with create_file(buffer, "r+") as file:
        _write_instrument(file["entry"], experiment)
    stop_offset = len(buffer.getvalue())
    with create_file(buffer, "r+") as file:
        _write_groups(file["entry"], experiment)
    return Template(buffer.getvalue(), range(start_offset, stop_offset))


def create_entry_file(
    target: Path | BinaryIO, channels: list[Channel], start: StartMessage | None, is_master: bool = False
) -> contextlib.AbstractContextManager[h5py.File]:
    """Like `create_file`, but the new file has most of what `write_entry` would write for the same arguments."""
    return create_file(target, "r+", get_template(channels, start, is_master).content)


def write_entry(
    file: h5py.File,
    run_name: str,
    channels: list[Channel],
    start: StartMessage | None,
    is_master: bool = False,
    sample_name: str | None = None,
) -> None:
    """Describe the image datasets, which exist at `get_channel_path`. `sample_name` defaults to `run_name`.

    A file without images is not marked as NXmx. Nor is one with raw values, which a reader would take for photons.
    """
    entry = file.require_group("entry")
    write_field(entry, "title", run_name)
    if not channels:
        return
    if "instrument" not in entry:
        _write_instrument(entry, experiment := _describe_experiment(tuple(channels), start, is_master))
        _write_groups(entry, experiment)
    for channel_index, channel in enumerate(channels):
        write_attributes(file[get_channel_path(channel_index)], channel=replace_nul(channel.name))
    _write_sample(entry["sample"], sample_name or run_name, start or StartMessage.create_empty())
    if is_master and start and start.fields:
        note = create_group(entry, "start_message", "NXnote")
        fields = {name: value for name, value in start.fields.items() if name not in ARRAY_FIELDS}
        write_field(note, "type", "application/json")
        write_field(note, "data", msgspec.json.encode(convert_to_builtins(fields)).decode())


def write_labels(file: h5py.File, labels: Mapping[str, str]) -> None:
    """Write `labels` as one JSON object, because a key need not be a valid NeXus name."""
    if labels:
        note = create_group(file["entry"], "labels", "NXnote")
        write_field(note, "type", "application/json")
        write_field(note, "data", msgspec.json.encode(labels).decode())


def write_times(file: h5py.File, start: StartMessage | None, frame_numbers: range, default_date: datetime) -> None:
    """Write the times of `frame_numbers`. Frame 0 is at `arm_date`, or at `default_date` if that is unknown."""
    date = (start and start.arm_date) or default_date
    frame_time = (start and start.frame_time) or 0
    for name, frame_number in (("start_time", frame_numbers.start), ("end_time_estimated", frame_numbers.stop)):
        frame_date = default_date
        with contextlib.suppress(OverflowError):
            frame_date = (date + timedelta(seconds=frame_number * frame_time)).astimezone(UTC)
        write_field(file["entry"], name, frame_date.isoformat().replace("+00:00", "Z"))


def _write_groups(entry: h5py.Group, experiment: _Experiment) -> None:
    write_attributes(entry, NX_class="NXentry")
    if not experiment.channels:
        return
    if has_raw_pixels(experiment.start):
        write_field(entry, ENCODING_FIELD, RAW_JUNGFRAU_ENCODING)
    else:
        write_field(entry, "definition", "NXmx")
    write_attributes(entry, default="data")
    write_attributes(create_group(entry, "data", "NXdata"), signal="data")
    if len(experiment.channels) > 1:
        create_group(entry, "channels", "NXcollection")
    # The images are described as stills, because Stream V2 gives a goniometer axis no direction.
    write_field(create_group(entry, "sample", "NXsample"), "depends_on", ".")
    write_field(create_group(entry, "source", "NXsource"), "name", experiment.start.source_name or UNKNOWN_NAME)


def _write_instrument(entry: h5py.Group, experiment: _Experiment) -> None:
    channels, start, is_master = experiment.channels, experiment.start, experiment.is_master
    if not channels:
        return
    instrument = create_group(entry, "instrument", "NXinstrument")
    write_field(instrument, "name", start.instrument_name or UNKNOWN_NAME)
    write_field(instrument, "time_zone", experiment.time_zone)
    beam = create_group(instrument, "beam", "NXbeam")
    write_field(beam, "incident_wavelength", start.incident_wavelength, "angstrom")
    write_field(beam, "incident_energy", start.incident_energy, "eV")
    detector = create_group(instrument, "detector", "NXdetector")
    write_detector(detector, channels[0].shape, np.dtype(channels[0].dtype), start)
    for channel_index, channel in enumerate(channels):
        group = detector
        if channel_index > 0:
            group = create_group(detector, f"{escape_name(channel.name)}_channel", "NXdetector_channel")
        write_calibration(group, channel.name, channel.shape, start, is_master)
    if is_master:
        with contextlib.suppress(ProtocolError):
            write_field(detector, "countrate_correction_lookup_table", start.load_lookup_table())


def _write_sample(sample: h5py.Group, name: str, start: StartMessage) -> None:
    write_field(sample, "name", name)
    for axis_name, axis in start.goniometer.items():
        goniometer = create_group(sample, "goniometer", "NXcollection")
        write_field(goniometer, f"{escape_name(axis_name)}_start", axis.start, "deg")
        write_field(goniometer, f"{escape_name(axis_name)}_increment", axis.increment, "deg")
