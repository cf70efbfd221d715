"""The NXdetector group: sensor, valid pixels, calibration and modules. An absent or unusable value is not written."""

import contextlib
import math
from typing import TYPE_CHECKING, Any

import numpy as np

from wedgeline.errors import InvalidRequestError, ProtocolError
from wedgeline.formats.geometry import Module, get_default_region
from wedgeline.formats.hdf5 import create_group, get_tile_shape, h5py, write_field
from wedgeline.formats.pixel_validity import get_valid_range, load_pixel_mask
from wedgeline.formats.stream_v2 import StartMessage

if TYPE_CHECKING:
    from numpy.typing import NDArray

DETECTOR_PATH = "/entry/instrument/detector"
_NO_OFFSET = (0.0, 0.0, 0.0)


def write_detector(detector: h5py.Group, shape: tuple[int, ...], dtype: np.dtype[Any], start: StartMessage) -> None:
    for name, value, units in (
        ("description", start.detector_description, None),
        ("serial_number", start.detector_serial_number, None),
        ("sensor_material", start.sensor_material, None),
        ("sensor_thickness", start.sensor_thickness, "m"),
        ("count_time", start.count_time, "s"),
        ("frame_time", start.frame_time, "s"),
        ("beam_center_x", start.beam_center_x, "pixel"),
        ("beam_center_y", start.beam_center_y, "pixel"),
        ("distance", start.distance, "m"),
        ("x_pixel_size", start.pixel_size_x, "m"),
        ("y_pixel_size", start.pixel_size_y, "m"),
        ("countrate_correction_applied", start.countrate_correction_enabled, None),
        ("flatfield_applied", start.flatfield_enabled, None),
        ("pixel_mask_applied", start.pixel_mask_enabled, None),
        ("virtual_pixel_interpolation_applied", start.virtual_pixel_interpolation_enabled, None),
    ):
        write_field(detector, name, value, units)
    _write_valid_range(detector, dtype, start)
    _write_modules(detector, shape, start)


def write_calibration(
    group: h5py.Group, channel_name: str, shape: tuple[int, ...], start: StartMessage, is_master: bool
) -> None:
    """Write the values of one channel. The mask always exists, so that one CrystFEL geometry serves every run."""
    write_field(group, "threshold_energy", start.threshold_energy.get(channel_name), "eV")
    mask = None
    with contextlib.suppress(ProtocolError):
        mask = load_pixel_mask(start, channel_name, shape)
    if mask is None:
        mask = np.zeros(shape, np.uint8)
    elif not is_master:
        mask = mask.astype(np.min_scalar_type(mask.max()))  # CrystFEL decompresses the mask again for each image.
    _write_array(group, "pixel_mask", mask)
    if is_master and channel_name in start.flatfield:
        with contextlib.suppress(ProtocolError):
            _write_array(group, "flatfield", start.load_array("flatfield", channel_name, shape))


def _write_array(group: h5py.Group, name: str, array: "NDArray[Any]") -> None:
    """Use gzip, which every HDF5 reader has without a plugin. CrystFEL reads the mask for each panel and image."""
    group.create_dataset(name, data=array, chunks=get_tile_shape(array.shape), compression="gzip", compression_opts=1)


def _write_valid_range(detector: h5py.Group, dtype: np.dtype[Any], start: StartMessage) -> None:
    lowest, highest = get_valid_range(start, dtype)
    if dtype.kind == "u":  # With the bit depth, dxtbx distrusts the two largest values whatever the saturation value.
        write_field(detector, "bit_depth_image", 8 * dtype.itemsize)
        write_field(detector, "bit_depth_readout", 8 * dtype.itemsize)
        if start.saturation_value == highest + 1 == np.iinfo(dtype).max - 1:
            highest += 1
    write_field(detector, "underload_value", lowest if math.isfinite(lowest) else None)
    write_field(detector, "saturation_value", highest if math.isfinite(highest) else None)


def _write_modules(detector: h5py.Group, shape: tuple[int, ...], start: StartMessage) -> None:
    modules: list[Module] = []
    with contextlib.suppress(InvalidRequestError):
        modules = start.get_modules(shape)
    distance_path = f"{DETECTOR_PATH}/transformations/distance"
    if modules:
        transformations = create_group(detector, "transformations", "NXtransformations")
        _write_translation(transformations, "distance", start.distance, (0.0, 0.0, 1.0), _NO_OFFSET, ".")
        write_field(detector, "depends_on", distance_path)
    module_count = len(modules) or math.prod(shape[:-2])
    for index in range(module_count):
        name = "module" if module_count == 1 else f"module_{index:04d}"  # Readers order the modules by name.
        group = create_group(detector, name, "NXdetector_module")
        if not modules:
            _write_region(group, *get_default_region(shape, index))
            continue
        module, offset_path = modules[index], f"{DETECTOR_PATH}/{name}/module_offset"
        _write_region(group, module.data_origin, module.data_size)
        _write_translation(group, "module_offset", 0.0, (1.0, 0.0, 0.0), module.corner, distance_path)
        _write_translation(group, "fast_pixel_direction", start.pixel_size_x, module.fast_axis, _NO_OFFSET, offset_path)
        _write_translation(group, "slow_pixel_direction", start.pixel_size_y, module.slow_axis, _NO_OFFSET, offset_path)


def _write_region(group: h5py.Group, origin: tuple[int, ...] | None, size: tuple[int, ...] | None) -> None:
    write_field(group, "data_origin", origin)
    write_field(group, "data_size", size)


def _write_translation(
    group: h5py.Group,
    name: str,
    length: float | None,
    vector: tuple[float, ...],
    offset: tuple[float, ...],
    depends_on: str,
) -> None:
    attributes = {"vector": vector, "offset": offset, "offset_units": "m", "depends_on": depends_on}
    write_field(group, name, length, "m", transformation_type="translation", **attributes)
