"""The `Geometry` of a module stack: from a CrystFEL geometry file, or that of a flat detector as it is designed."""

import codecs
import itertools
import math
import re
import statistics
import warnings
from collections.abc import Mapping

import cbor2
import numpy as np

from wedgeline.errors import InvalidRequestError
from wedgeline.formats.geometry import Geometry, Module, Vector
from wedgeline.formats.geometry_checks import validate_geometry
from wedgeline.formats.geometry_correction import ENERGY_WAVELENGTH_PRODUCT
from wedgeline.formats.image_format import convert_geometry, create_geometry_fields
from wedgeline.formats.pixels import MAX_MODULE_COUNT
from wedgeline.formats.stream_v2 import parse_start
from wedgeline.jungfrau.detector import CHIP_GAP, CHIP_SIZE, MODULE_SHAPE, PIXEL_SIZE
from wedgeline.protocol.limits import validate_range

SENSOR_THICKNESS = 320e-6  # Meters.
MODULE_GAPS = (36, 8)  # Pixels between rows of modules, and between columns.
MAX_AXIS_ERROR = 0.01  # A component of a refined axis may differ by this much from that of a rigid panel.
MAX_SILENT_DISPLACEMENT = 0.5  # Pixels.
_CHIP_COUNTS = tuple(size // CHIP_SIZE for size in MODULE_SHAPE)
_CHIP_PITCH = CHIP_SIZE + CHIP_GAP
_NUMBER = r"(?:\d+\.?\d*|\.\d+)(?:[eE][+-]?\d+)?"
_AXIS_TERM = re.compile(rf"([+-]?)({_NUMBER})?([xyz])")
# CrystFEL has no key for the sensor, so these two are also read from a comment.
_SENSOR_COMMENT = re.compile(r"^\s*;\s*(?=sensor_(?:thickness|material)\s*=)")
_LENGTH_UNITS = {"": 1.0, "m": 1.0, "mm": 1e-3}
# These keys exclude pixels in CrystFEL, and a `Geometry` cannot hold them.
_MASK_KEY = re.compile(r"bad[^/]*/.*|(.*/)?(mask\d*_file|mask_edge_pixels|no_index)")


def create_geometry(
    module_rows: int,
    module_columns: int,
    *,
    wavelength: float,
    distance: float,
    beam_center: tuple[float, float] | None = None,
    module_gaps: tuple[float, float] = MODULE_GAPS,
    sensor_thickness: float = SENSOR_THICKNESS,
) -> Geometry:
    """Return one `Module` for each chip of a flat grid of modules, which fill the first column and then the next.

    `beam_center` is a column and a row on the detector's plane, where a module has 1030 by 514 pixels. The default is
    the center of the grid.
    """
    row_pitch, column_pitch = (
        count * _CHIP_PITCH - CHIP_GAP + gap for count, gap in zip(_CHIP_COUNTS, module_gaps, strict=True)
    )
    center_column, center_row = beam_center or (
        (module_columns * column_pitch - module_gaps[1]) / 2,
        (module_rows * row_pitch - module_gaps[0]) / 2,
    )
    chips = []
    for module_index, chip_row, chip_column in itertools.product(
        range(module_rows * module_columns), *map(range, _CHIP_COUNTS)
    ):
        module_column, module_row = divmod(module_index, module_rows)
        row = module_row * row_pitch + chip_row * _CHIP_PITCH
        column = module_column * column_pitch + chip_column * _CHIP_PITCH
        chips.append(
            Module(
                ((center_column - column) * PIXEL_SIZE, (center_row - row) * PIXEL_SIZE, 0.0),
                data_origin=(module_index, chip_row * CHIP_SIZE, chip_column * CHIP_SIZE),
                data_size=(1, CHIP_SIZE, CHIP_SIZE),
            )
        )
    return Geometry(
        wavelength=wavelength,
        distance=distance,
        pixel_size=PIXEL_SIZE,
        sensor_thickness=sensor_thickness,
        modules=tuple(chips),
    )


def parse_crystfel_geometry(content: str | bytes, shape: tuple[int, ...] | None = None) -> Geometry:
    """Return the geometry of a stack of `shape`, which by default has as many modules as the file describes.

    A panel addresses its module by a `dim` entry, or by rows that count through all modules. Raises
    `InvalidRequestError`, and warns of what the result does not express.
    """
    if isinstance(content, bytes):
        is_utf16 = content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
        content = content.decode("utf-16" if is_utf16 else "utf-8", "replace")
    settings, panels = _parse_entries(content.removeprefix("\N{BYTE ORDER MARK}"))
    validate_range("the number of panels in the geometry file", len(panels), 1, MAX_MODULE_COUNT)
    resolutions = {_parse_number(panel, "res") for panel in panels}
    if len(resolutions) > 1 or min(resolutions) <= 0:
        raise InvalidRequestError(f"res is {sorted(resolutions)!s:.100}, expected one positive value for all panels")
    pixel_size = 1 / resolutions.pop()
    distances = [
        _parse_number(panel, "clen", _LENGTH_UNITS) + _parse_number(panel, "coffset", default=0) for panel in panels
    ]
    distance = statistics.median_low(distances)
    shift_x, shift_y = (_parse_number(settings, f"detector_shift_{axis}", _LENGTH_UNITS, 0) for axis in "xy")
    modules = []
    for panel, panel_distance in zip(panels, distances, strict=True):
        x, y = (_parse_number(panel, f"corner_{axis}") * pixel_size for axis in "xy")
        corner = (x + shift_x, y + shift_y, panel_distance - distance)
        module = Module(corner, _parse_axis(panel, "fs"), _parse_axis(panel, "ss"), *_parse_region(panel))
        modules.append(_fit_rigid_module(panel, module, pixel_size))
    geometry = Geometry(
        wavelength=_parse_wavelength(settings),
        distance=distance,
        pixel_size=pixel_size,
        sensor_thickness=_parse_number(settings, "sensor_thickness", _LENGTH_UNITS, SENSOR_THICKNESS),
        sensor_material=settings.get("sensor_material", "Si"),
        modules=modules,
    )
    module_indexes = {module.data_origin[0] for module in modules if module.data_origin}
    shape = shape or (max(module_indexes) + 1, *MODULE_SHAPE)
    if max(module_indexes) >= shape[0]:
        raise InvalidRequestError(
            f"the geometry file describes module {max(module_indexes)}, but the images have the shape {shape}"
        )
    geometry = convert_geometry(geometry, shape)
    validate_geometry(parse_start(cbor2.dumps({"type": "start", **create_geometry_fields(geometry)})))
    if missing_indexes := sorted(set(range(shape[0])) - module_indexes):
        warnings.warn(f"the geometry file has no panel for the modules {missing_indexes}", stacklevel=2)
    if any(_crosses_chip_border(module) for module in modules):
        warnings.warn(
            f"a panel of the geometry file spans several chips, so its pixels are displaced by {CHIP_GAP} for each "
            f"chip border; give each chip of {CHIP_SIZE} by {CHIP_SIZE} pixels a panel",
            stacklevel=2,
        )
    return geometry


def validate_chip_coverage(geometry: Geometry, module_count: int | None = None) -> None:
    """Raise `InvalidRequestError` if a chip has no panel. A panel may omit pixels of its chip, such as the edges.

    The default `module_count` is that of the modules up to the last one with a panel.
    """
    covered_chips: set[tuple[int, ...]] = set()
    for panel in geometry.modules:
        assert panel.data_origin is not None and panel.data_size is not None
        index_ranges = [
            range(start // chip_size, (start + size - 1) // chip_size + 1)
            for start, size, chip_size in zip(
                panel.data_origin, panel.data_size, (1, CHIP_SIZE, CHIP_SIZE), strict=True
            )
        ]
        covered_chips.update(itertools.product(*index_ranges))
    module_count = module_count or max(covered_chips)[0] + 1
    all_chips = set(itertools.product(range(module_count), *map(range, _CHIP_COUNTS)))
    if missing_chips := all_chips - covered_chips:
        module_index, chip_row, chip_column = min(missing_chips)
        raise InvalidRequestError(
            f"the geometry file has no panel for {len(missing_chips)} of the {len(all_chips)} chips, first at module "
            f"{module_index}, row {chip_row * CHIP_SIZE}, column {chip_column * CHIP_SIZE}"
        )


class _Section(dict[str, str]):
    """The entries of one panel, or those at the top level of the file."""

    def __init__(self, prefix: str, entries: Mapping[str, str]) -> None:
        super().__init__(entries)
        self.prefix = prefix

    def __missing__(self, key: str) -> str:
        raise InvalidRequestError(f"the geometry file has no {self.prefix}{key}")

    def create_error(self, key: str, expectation: str) -> InvalidRequestError:
        return InvalidRequestError(
            f"{self.prefix}{key} is {self[key]!r:.100} in the geometry file, expected {expectation}"
        )


def _parse_entries(text: str) -> tuple[_Section, list[_Section]]:
    """A top-level entry is the default for the panels that are first named after it, and else for all that lack it."""
    settings, mask_keys = _Section("", {}), []
    panels: dict[str, _Section] = {}
    for line_number, line in enumerate(text.splitlines(), 1):
        if not (entry := _SENSOR_COMMENT.sub("", line).partition(";")[0].strip()):
            continue
        key, separator, value = (part.strip() for part in entry.partition("="))
        if not (key and separator):
            raise InvalidRequestError(
                f"line {line_number} of the geometry file is {line!r:.100}, expected KEY = VALUE as CrystFEL reads it"
            )
        panel_name, _, panel_key = key.rpartition("/")
        if _MASK_KEY.fullmatch(key):
            mask_keys += [] if key.endswith(("no_index", "edge_pixels")) and value in ("0", "false") else [key]
        elif panel_name:
            panels.setdefault(panel_name, _Section(f"{panel_name:.100}/", settings))[panel_key] = value
        else:
            settings[key] = value
    if mask_keys:
        warnings.warn(
            f"the masks of the geometry file, such as {mask_keys[0]:.100}, do not become part of the run; "
            "attach the file and pass it to CrystFEL to apply them",
            stacklevel=3,
        )
    return settings, [_Section(panel.prefix, settings | panel) for panel in panels.values()]


def _parse_number(
    section: _Section, key: str, units: Mapping[str, float] | None = None, default: float | None = None
) -> float:
    """`units` has the factor of each unit that may follow the number."""
    if key not in section and default is not None:
        return default
    units = units or {"": 1.0}
    match = re.fullmatch(rf"([+-]?{_NUMBER})\s*(\w*)", section[key][:100])
    if not (match and match[2] in units and math.isfinite(float(match[1]))):
        unit_names = " or ".join(filter(None, units))
        raise section.create_error(key, f"a number in {unit_names}" if unit_names else "a number")
    return float(match[1]) * units[match[2]]


def _parse_wavelength(settings: _Section) -> float:
    """Return angstroms."""
    if ("wavelength" in settings) == ("photon_energy" in settings):
        raise InvalidRequestError("the geometry file must have exactly one of wavelength and photon_energy")
    if "wavelength" in settings:
        return _parse_number(settings, "wavelength", {"": 1e10, "m": 1e10, "A": 1.0})
    if (energy := _parse_number(settings, "photon_energy", {"": 1.0, "eV": 1.0, "keV": 1e3})) <= 0:
        raise settings.create_error("photon_energy", "a positive number")
    return ENERGY_WAVELENGTH_PRODUCT / energy


def _parse_axis(panel: _Section, key: str) -> Vector:
    text = "".join(panel[key][:200].split())
    if not text or _AXIS_TERM.sub("", text):
        raise panel.create_error(key, "a direction such as +1.0x -0.002y")
    components = {axis: float(sign + (number or "1")) for sign, number, axis in _AXIS_TERM.findall(text)}
    return components.get("x", 0.0), components.get("y", 0.0), components.get("z", 0.0)


def _fit_rigid_module(panel: _Section, module: Module, pixel_size: float) -> Module:
    """Return `module` with orthogonal unit axes and the same center. A refinement can stretch and shear a panel."""
    assert module.data_size is not None
    axes, half_size = np.array([module.fast_axis, module.slow_axis]), np.array(module.data_size[:0:-1]) / 2
    if np.allclose(axes @ axes.T, np.identity(2), rtol=0, atol=1e-5):
        return module
    left_vectors, _, right_vectors = np.linalg.svd(np.nan_to_num(axes), full_matrices=False)
    rigid_axes = left_vectors @ right_vectors  # These are the nearest orthogonal unit vectors.
    with np.errstate(all="ignore"):
        displacement = np.linalg.norm((half_size * [[1, 1], [1, -1]]) @ (axes - rigid_axes), axis=1).max()
        is_similar = np.abs(axes - rigid_axes).max() <= MAX_AXIS_ERROR
    if not is_similar:
        raise InvalidRequestError(
            f"{panel.prefix}fs is {panel['fs']!r:.100} and {panel.prefix}ss is {panel['ss']!r:.100} in the geometry "
            f"file, expected orthogonal unit vectors, to within {MAX_AXIS_ERROR:.0%}"
        )
    if displacement > MAX_SILENT_DISPLACEMENT:
        warnings.warn(
            f"the axes of a panel of the geometry file are not orthogonal unit vectors, so its corners are displaced "
            f"by more than {MAX_SILENT_DISPLACEMENT:g} pixels; attach the file and pass it to CrystFEL to apply them",
            stacklevel=3,
        )
    corner = np.add(module.corner, half_size @ (axes - rigid_axes) * pixel_size)
    fast_axis, slow_axis = map(tuple, rigid_axes.tolist())
    return Module(tuple(corner.tolist()), fast_axis, slow_axis, module.data_origin, module.data_size)


def _parse_region(panel: _Section) -> tuple[tuple[int, int, int], tuple[int, int, int]]:
    """Return the `data_origin` and `data_size` of a panel."""
    dimensions = [panel[key] for key in sorted(panel) if re.fullmatch(r"dim\d", key) and panel[key] != "%"]
    match dimensions:
        case [] | ["ss", "fs"]:
            first_module = 0
        case [index, "ss", "fs"] if re.fullmatch(r"[0-9]{1,3}", index):
            first_module = int(index)
        case _:
            raise InvalidRequestError(
                f"the entries {panel.prefix}dim* are {dimensions!s:.100}, expected ss and fs after a module index"
            )
    first_row, last_row, first_column, last_column = (
        int(_parse_number(panel, key)) for key in ("min_ss", "max_ss", "min_fs", "max_fs")
    )
    module_offset, row = divmod(first_row, MODULE_SHAPE[0])
    row_count = last_row - first_row + 1
    if not (
        0 <= module_offset < MAX_MODULE_COUNT
        and 0 < row_count <= MODULE_SHAPE[0] - row
        and 0 <= first_column <= last_column < MODULE_SHAPE[1]
    ):
        raise InvalidRequestError(
            f"panel {panel.prefix[:-1]} has the rows {first_row} to {last_row} and the columns {first_column} to "
            f"{last_column}, expected a part of one module of {MODULE_SHAPE[0]} by {MODULE_SHAPE[1]} pixels: "
            "the images have no gap pixels"
        )
    return (first_module + module_offset, row, first_column), (1, row_count, last_column - first_column + 1)


def _crosses_chip_border(module: Module) -> bool:
    assert module.data_origin is not None and module.data_size is not None
    return any(
        start % CHIP_SIZE + size > CHIP_SIZE
        for start, size in zip(module.data_origin[1:], module.data_size[1:], strict=True)
    )
