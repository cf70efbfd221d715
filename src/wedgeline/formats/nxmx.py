"""The NXmx entry that wedge files and master files share: names, image datasets and the instrument."""

import functools
import io
from collections.abc import Mapping
from typing import Any

import msgspec
import numpy as np

from wedgeline.errors import ProtocolError
from wedgeline.formats.hdf5 import h5py
from wedgeline.formats.stream_v2 import START_ATTACHMENT, Compression, StartMessage, parse_start

DATA_PATH = "/entry/data/data"
DETECTOR_PATH = "/entry/instrument/detector"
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
    shape: tuple[int, int]
    dtype: str
    compression: Compression | None

    @property
    def mask_value(self) -> Any:
        """The value that DECTRIS detectors give a pixel without data."""
        dtype = np.dtype(self.dtype)
        return dtype.type(np.nan if dtype.kind == "f" else np.iinfo(dtype).max)


def get_channel_path(channel_index: int) -> str:
    return DATA_PATH if channel_index == 0 else f"/entry/channels/channel_{channel_index}"


def load_start_message(attachments: Mapping[str, bytes]) -> StartMessage | None:
    """Return None if the run has no valid start message."""
    try:
        return parse_start(attachments[START_ATTACHMENT]) if START_ATTACHMENT in attachments else None
    except ProtocolError:
        return None


def list_missing_fields(start: StartMessage | None) -> list[str]:
    return [name for name in REQUIRED_START_FIELDS if start is None or getattr(start, name) is None]


def create_group(parent: h5py.Group, name: str, nexus_class: str) -> h5py.Group:
    group = parent.require_group(name)
    group.attrs["NX_class"] = nexus_class
    return group


def write_field(group: h5py.Group, name: str, value: Any, units: str | None = None, **attributes: Any) -> None:
    """Write nothing for None: an absent field is better than an invented value."""
    if value is not None:
        dataset = group.create_dataset(name, data=replace_nul(value) if isinstance(value, str) else value)
        dataset.attrs.update(attributes | ({"units": units} if units else {}))


def write_entry(file: h5py.File, run_name: str, channels: list[Channel], start: StartMessage | None) -> None:
    """Describe the image datasets, which exist at `get_channel_path`. A file without images is not marked as NXmx."""
    entry = create_group(file, "entry", "NXentry")
    write_field(entry, "title", run_name)
    if not channels:
        return
    write_field(entry, "definition", "NXmx")
    entry.attrs["default"] = "data"
    create_group(entry, "data", "NXdata").attrs["signal"] = "data"
    if len(channels) > 1:
        create_group(entry, "channels", "NXcollection")
    for channel_index, channel in enumerate(channels):
        file[get_channel_path(channel_index)].attrs["channel"] = replace_nul(channel.name)
    if start is not None:
        write_field(entry, "start_time", start.arm_date and start.arm_date.isoformat())
    with h5py.File(io.BytesIO(_create_template(run_name, channels[0], start)), "r") as template:
        for name in template:
            template.copy(name, entry)


def replace_nul(text: str) -> str:
    return text.replace("\0", "\ufffd")  # An HDF5 string cannot hold NUL.


@functools.lru_cache(maxsize=1)
def _create_template(run_name: str, channel: Channel, start: StartMessage | None) -> bytes:
    """Return an HDF5 file with the groups that all files of a run share. Copying them is faster than writing them."""
    buffer = io.BytesIO()
    with h5py.File(buffer, "w") as file:
        _write_experiment(file, run_name, channel, start)
    return buffer.getvalue()


def _write_experiment(entry: h5py.Group, run_name: str, channel: Channel, start: StartMessage | None) -> None:
    sample = create_group(entry, "sample", "NXsample")
    write_field(sample, "name", run_name)
    write_field(sample, "depends_on", ".")  # Still images: no goniometer.
    instrument = create_group(entry, "instrument", "NXinstrument")
    beam = create_group(instrument, "beam", "NXbeam")
    detector = create_group(instrument, "detector", "NXdetector")
    module = create_group(detector, "module", "NXdetector_module")
    write_field(module, "data_origin", (0, 0))
    write_field(module, "data_size", channel.shape)
    dtype = np.dtype(channel.dtype)
    if dtype.kind == "u":  # With these, dxtbx turns the mask value into -1 and distrusts it.
        write_field(detector, "bit_depth_image", 8 * dtype.itemsize)
        write_field(detector, "bit_depth_readout", 8 * dtype.itemsize)
        write_field(detector, "underload_value", 0)
    if start is not None:
        write_field(beam, "incident_wavelength", start.incident_wavelength, "angstrom")
        write_field(beam, "incident_energy", start.incident_energy, "eV")
        _write_detector(detector, channel, start)
        _write_geometry(detector, module, start)


def _write_detector(detector: h5py.Group, channel: Channel, start: StartMessage) -> None:
    for name, value, units in (
        ("description", start.detector_description, None),
        ("serial_number", start.detector_serial_number, None),
        ("sensor_material", start.sensor_material, None),
        ("sensor_thickness", start.sensor_thickness, "m"),
        ("count_time", start.count_time, "s"),
        ("frame_time", start.frame_time, "s"),
        ("beam_center_x", start.beam_center_x, "pixel"),
        ("beam_center_y", start.beam_center_y, "pixel"),
        ("x_pixel_size", start.pixel_size_x, "m"),
        ("y_pixel_size", start.pixel_size_y, "m"),
        ("saturation_value", start.saturation_value, None),
        ("threshold_energy", start.threshold_energy.get(channel.name), "eV"),
        ("countrate_correction_applied", start.countrate_correction_enabled, None),
        ("flatfield_applied", start.flatfield_enabled, None),
        ("pixel_mask_applied", start.pixel_mask_enabled, None),
        ("virtual_pixel_interpolation_applied", start.virtual_pixel_interpolation_enabled, None),
    ):
        write_field(detector, name, value, units)


def _write_geometry(detector: h5py.Group, module: h5py.Group, start: StartMessage) -> None:
    """Place a flat detector normal to the beam. In NeXus coordinates z is the beam, y is up and x is to the left."""
    if (
        start.detector_translation is None
        or start.beam_center_x is None
        or start.beam_center_y is None
        or start.pixel_size_x is None
        or start.pixel_size_y is None
    ):
        return
    distance = abs(start.detector_translation[2])  # Real detectors send a negative z for a downstream position.
    corner = (start.beam_center_x * start.pixel_size_x, start.beam_center_y * start.pixel_size_y, 0.0)
    transformations = create_group(detector, "transformations", "NXtransformations")
    distance_path, offset_path = f"{DETECTOR_PATH}/transformations/distance", f"{DETECTOR_PATH}/module/module_offset"
    write_field(detector, "distance", distance, "m")
    write_field(detector, "depends_on", distance_path)
    for group, name, length, vector, offset, depends_on in (
        (transformations, "distance", distance, (0.0, 0.0, 1.0), (0.0, 0.0, 0.0), "."),
        (module, "module_offset", 0.0, (1.0, 0.0, 0.0), corner, distance_path),
        (module, "fast_pixel_direction", start.pixel_size_x, (-1.0, 0.0, 0.0), (0.0, 0.0, 0.0), offset_path),
        (module, "slow_pixel_direction", start.pixel_size_y, (0.0, -1.0, 0.0), (0.0, 0.0, 0.0), offset_path),
    ):
        attributes = {"vector": vector, "offset": offset, "offset_units": "m", "depends_on": depends_on}
        write_field(group, name, length, "m", transformation_type="translation", **attributes)
