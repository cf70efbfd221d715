"""The parameters of `--processor peakfinder`. A client validates them before it creates a run, without NumPy."""

from collections.abc import Mapping
from typing import Annotated, Any

import msgspec

from wedgeline.errors import InvalidRequestError

PEAKFINDER = "peakfinder"  # The name of the processor, and the key of its parameters in a run's metadata.
MAX_PEAK_COUNT = 8192  # The search of an image ends at this many peaks.


class PeakfinderParameters(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    # A hit has at least this many peaks.
    min_peak_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_PEAK_COUNT)] = 10
    # A peak exceeds its background by this many standard deviations.
    min_snr: Annotated[float, msgspec.Meta(ge=1, le=100)] = 5.0
    # With 1, a single pixel can be a peak.
    min_pixel_count: Annotated[int, msgspec.Meta(ge=1, le=2)] = 2
    # The pixel value of one photon.
    gain: Annotated[float, msgspec.Meta(ge=1e-9, le=1e9)] = 1.0


def parse_peakfinder_parameters(metadata: Mapping[str, Any]) -> PeakfinderParameters:
    """Return the parameters in a run's `metadata`, with the default for each one that is absent."""
    value = metadata.get(PEAKFINDER, {})
    try:
        return msgspec.convert(value, PeakfinderParameters)
    except msgspec.ValidationError as error:
        defaults = msgspec.json.encode(PeakfinderParameters()).decode()
        raise InvalidRequestError(
            f"the metadata key {PEAKFINDER} is {value!r:.200}, which is invalid: {error}; "
            f"expected a JSON object with any of the keys of {defaults}"
        ) from None
