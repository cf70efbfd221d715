"""The beam, the sensor and the position of each detector module.

Coordinates are those of NeXus, in meters: z is the beam, y is up, and x is to the left as seen from the source.
"""

from collections.abc import Sequence
from typing import Annotated, TypeAlias

import msgspec
import numpy as np

from wedgeline.errors import InvalidRequestError
from wedgeline.formats.pixels import MAX_MODULE_COUNT
from wedgeline.protocol.limits import validate_range

Finite: TypeAlias = Annotated[float, msgspec.Meta(ge=-1e39, le=1e39)]  # The bounds exclude NaN and infinity.
Positive: TypeAlias = Annotated[float, msgspec.Meta(gt=0, le=1e39)]
Unsigned: TypeAlias = Annotated[int, msgspec.Meta(ge=0)]
Vector: TypeAlias = tuple[Finite, Finite, Finite]
# The tolerance applies to the length of an axis, and to the cosine between two axes. Geometry files have rounded
# values.
AXIS_TOLERANCE = 1e-3


class Module(msgspec.Struct, frozen=True):
    """One flat rectangle of pixels. By default, module `i` is `image[i]` of a stack, or all of a 2D image."""

    corner: Vector  # The outer corner of the first pixel, from the point on the beam at `Geometry.distance`.
    fast_axis: Vector = (-1.0, 0.0, 0.0)  # The unit vector along a row.
    slow_axis: Vector = (0.0, -1.0, 0.0)  # The unit vector along a column.
    data_origin: tuple[Unsigned, ...] | None = None  # The index of the first pixel in the image.
    data_size: tuple[Unsigned, ...] | None = None  # The shape of the module's slice of the image.


class Geometry(msgspec.Struct, frozen=True, kw_only=True):
    """Give `beam_center` for one module that is normal to the beam, or `modules`."""

    wavelength: Positive  # Angstroms.
    distance: Positive
    pixel_size: Positive
    sensor_thickness: Positive
    sensor_material: str = "Si"
    beam_center: tuple[Finite, Finite] | None = None  # Column and row, in pixels.
    modules: Sequence[Module] = ()


def get_default_region(shape: tuple[int, ...], module_index: int) -> tuple[tuple[int, ...], tuple[int, ...]]:
    """Return the `data_origin` and `data_size` of a module that states neither."""
    return ((module_index, 0, 0), (1, *shape[1:])) if len(shape) == 3 else ((0, 0), shape)


def resolve_modules(modules: Sequence[Module], shape: tuple[int, ...]) -> list[Module]:
    """Check `modules` against images of `shape`. Return them with their regions set and exactly orthonormal axes."""
    validate_range("the number of modules", len(modules), 1, MAX_MODULE_COUNT)
    default_count = shape[0] if len(shape) == 3 else 1
    if len(modules) != default_count and any(None in (module.data_origin, module.data_size) for module in modules):
        raise InvalidRequestError(
            f"modules has {len(modules)} entries, expected {default_count} for the shape {shape}, "
            "or data_origin and data_size in each"
        )
    return [_resolve_module(module, index, shape) for index, module in enumerate(modules)]


def _resolve_module(module: Module, index: int, shape: tuple[int, ...]) -> Module:
    default_origin, default_size = get_default_region(shape, index)
    origin, size = module.data_origin or default_origin, module.data_size or default_size
    if (
        not len(origin) == len(size) == len(shape)
        or size[:-2] not in ((), (1,))
        or not all(0 < length <= limit - start for start, length, limit in zip(origin, size, shape, strict=True))
    ):
        raise InvalidRequestError(
            f"modules[{index}] has data_origin {origin} and data_size {size}, expected one rectangle inside {shape}"
        )
    fast_axis, slow_axis = axes = np.array([module.fast_axis, module.slow_axis], float)
    if not np.allclose(axes @ axes.T, np.identity(2), rtol=0, atol=2 * AXIS_TOLERANCE):
        raise InvalidRequestError(
            f"modules[{index}] has fast_axis {module.fast_axis} and slow_axis {module.slow_axis}, "
            "expected orthogonal unit vectors"
        )
    fast_axis /= np.linalg.norm(fast_axis)
    slow_axis -= (slow_axis @ fast_axis) * fast_axis
    slow_axis /= np.linalg.norm(slow_axis)
    return Module(module.corner, tuple(fast_axis.tolist()), tuple(slow_axis.tolist()), origin, size)
