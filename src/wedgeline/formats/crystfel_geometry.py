"""The CrystFEL geometry file of a run, for its wedge files and its master file."""

import numpy as np

from wedgeline.errors import InvalidRequestError
from wedgeline.formats.geometry import Module, Vector
from wedgeline.formats.nxmx import DATA_PATH, Channel, list_missing_fields
from wedgeline.formats.nxmx_detector import DETECTOR_PATH
from wedgeline.formats.pixel_validity import MAX_INTEGER_LIMIT, get_integer_limits
from wedgeline.formats.stream_v2 import StartMessage


def format_geometry(channel: Channel, start: StartMessage | None) -> str:
    """Return the text of the file. It takes one count as one photon."""
    missing_fields = [name for name in list_missing_fields(start) if not name.startswith("sensor_")]
    if start is None or start.pixel_size_x is None or missing_fields:
        raise InvalidRequestError(f"the run has no usable {', '.join(missing_fields)}, which a geometry file needs")
    if start.pixel_size_x != start.pixel_size_y:
        raise InvalidRequestError("pixel_size_x and pixel_size_y differ, and CrystFEL needs square pixels")
    lowest, highest = get_integer_limits(start, dtype := np.dtype(channel.dtype))
    lines = [
        f"wavelength = {start.incident_wavelength!r} A",
        f"clen = {start.distance!r} m",
        f"res = {1 / start.pixel_size_x!r}",
        "adu_per_photon = 1",
        f"data = {DATA_PATH}",
        f"mask0_data = {DETECTOR_PATH}/pixel_mask",
        "mask0_badbits = 0xFFFFFFFF",
        f"flag_lessthan = {min(lowest, MAX_INTEGER_LIMIT)}",
    ]
    if dtype.kind != "f" or highest <= MAX_INTEGER_LIMIT:  # Only this limit excludes the markers of an integer type.
        lines.append(f"flag_morethan = {min(highest, MAX_INTEGER_LIMIT)}")
    for index, module in enumerate(start.get_modules(channel.shape)):
        values = _describe_panel(module, start.pixel_size_x)
        lines += ["", *(f"panel{index}/{key} = {value}" for key, value in values.items())]
    return "\n".join(lines) + "\n"


def _describe_panel(module: Module, pixel_size: float) -> dict[str, object]:
    """CrystFEL's coordinates are those of NeXus, with x and y in pixels."""
    assert module.data_origin is not None and module.data_size is not None
    *stack_indexes, first_row, first_column = module.data_origin
    return {f"dim{index}": dimension for index, dimension in enumerate(["%", *stack_indexes, "ss", "fs"])} | {
        "min_ss": first_row,
        "max_ss": first_row + module.data_size[-2] - 1,
        "min_fs": first_column,
        "max_fs": first_column + module.data_size[-1] - 1,
        "corner_x": module.corner[0] / pixel_size,
        "corner_y": module.corner[1] / pixel_size,
        "coffset": module.corner[2],
        "fs": _format_axis(module.fast_axis),
        "ss": _format_axis(module.slow_axis),
    }


def _format_axis(axis: Vector) -> str:
    return " ".join(f"{component:+.9f}{name}" for component, name in zip(axis, "xyz", strict=True))
