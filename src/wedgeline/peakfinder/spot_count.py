"""Counts the peaks of an image, and the features that are no peaks but may be spots.

Rules:
- Noise beside an isolated maximum can pass for its neighbor. The chance of that grows with the number of such maxima,
  so an image with many is searched again, with a threshold at which `MAX_CHANCE_PEAK_COUNT` such peaks are expected.
- The maxima of one spot are one peak: see saturation.py and cut_spots.py.
- A *possible spot* is a saturated site that belongs to no peak, a cluster, a maximum that was joined to another across
  invalid pixels, a peak that only the second search lacks, or a further peak that appears with the gain that the
  image itself shows.
- If the detector has applied a mask that it has not sent, a saturated site with a marker value may be a dead pixel.
  Only other frames can tell, so the caller gets such sites apart.
"""

from collections import Counter
from statistics import NormalDist
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from wedgeline.formats import pixel_validity
from wedgeline.formats.peakfinder_parameters import MAX_PEAK_COUNT, PeakfinderParameters
from wedgeline.formats.stream_v2 import StartMessage
from wedgeline.peakfinder.cut_spots import merge_cut_peaks
from wedgeline.peakfinder.gain import estimate_gain
from wedgeline.peakfinder.saturation import WINDOW_RADIUS, SaturationRule, merge_saturated_peaks
from wedgeline.peakfinder.search import NEIGHBOR_SNR_FACTOR, PeakSearch, SearchResult

NEIGHBOR_COUNT = 8
MAX_CHANCE_PEAK_COUNT = 1.0
MAX_CHANCE_PEAK_FRACTION = 0.05  # An image with many peaks is not searched again for this share of them.
MIN_GAIN_RATIO = 0.6  # An image whose own gain is a smaller fraction of the parameter is searched again.
SATURATED_KIND = "saturated"


class SpotCount(NamedTuple):
    peaks: NDArray[np.int32]
    searched_pixel_count: int
    # The possible spots are counted by their kind, and only if there are fewer than `min_peak_count` peaks.
    possible_spots: Counter[str]
    marker_sites: frozenset[int] = frozenset()  # These are possible spots unless they are dead pixels.


class SpotCounter:
    """Counts the spots in the images of one channel, shape and dtype."""

    def __init__(
        self,
        start: StartMessage,
        channel: str,
        shape: tuple[int, ...],
        dtype: np.dtype[Any],
        parameters: PeakfinderParameters,
    ) -> None:
        pixel_mask = pixel_validity.require_pixel_mask(start, channel, shape)
        self._parameters, self._valid_range = parameters, pixel_validity.get_valid_range(start, dtype)
        self._is_mask_known = pixel_mask is not None or not start.pixel_mask_enabled
        self._highest_count = pixel_validity.get_valid_range(None, dtype)[1]  # Any larger value is a marker.
        self._search = PeakSearch(shape, dtype, parameters, self._valid_range, pixel_mask, self._is_mask_known)
        self.unmasked_pixel_count = self._search.unmasked_pixel_count
        is_unmasked = np.ones(shape, bool) if pixel_mask is None else pixel_mask == 0
        self._rule = SaturationRule(*self._valid_range, is_unmasked.reshape(-1, *shape[-2:]))

    def count_spots(self, image: NDArray[Any]) -> SpotCount:
        (result, narrow_count), panels = self._search_image(image), image.reshape(-1, *image.shape[-2:])
        peaks = maxima = result.peaks
        if 1 < len(peaks) < MAX_PEAK_COUNT:  # A count at the limit shows that the search has ended.
            maxima = merge_saturated_peaks(maxima, panels, self._rule)
            peaks = merge_cut_peaks(maxima, panels, self._rule)
        if len(peaks) >= self._parameters.min_peak_count:
            return SpotCount(peaks, result.searched_pixel_count, Counter())
        sites = self._remove_sites_of_peaks(result.sites, maxima, panels)
        values = image.flat[sites]
        is_marker = (values <= self._rule.highest_value) | (values > self._highest_count) | np.isinf(values)
        marker_sites = frozenset(() if self._is_mask_known else sites[is_marker].tolist())
        possible_spots = Counter(dense=result.cluster_count, cut=len(maxima) - len(peaks), narrow=narrow_count)
        possible_spots[SATURATED_KIND] = len(sites) - len(marker_sites) + result.site_count - len(result.sites)
        if (gain := self._find_lower_gain(panels)) is not None:
            other, _ = self._search_image(image, gain)
            faint_count = len(other.peaks) + other.cluster_count - len(result.peaks) - result.cluster_count
            possible_spots[f"visible only with a gain of {gain:.2g}"] = faint_count
        return SpotCount(peaks, result.searched_pixel_count, +possible_spots, marker_sites)

    def _search_image(self, image: NDArray[Any], gain: float | None = None) -> tuple[SearchResult, int]:
        """Also return how many peaks that a second search has removed may be narrow spots.

        On a blank image it removes only chance peaks, of which there can be many, and about one stays. So each peak
        that stays makes one removed peak a possible spot.
        """
        result, normal = self._search.search_image(image, gain=gain), NormalDist()
        neighbor_count = NEIGHBOR_COUNT * result.isolated_count
        chance_count = neighbor_count * normal.cdf(-NEIGHBOR_SNR_FACTOR * self._parameters.min_snr)
        is_negligible = chance_count <= max(MAX_CHANCE_PEAK_COUNT, MAX_CHANCE_PEAK_FRACTION * len(result.peaks))
        if is_negligible or not len(result.peaks):
            return result, 0
        first_count = len(result.peaks)
        result = self._search.search_image(image, -normal.inv_cdf(MAX_CHANCE_PEAK_COUNT / neighbor_count), gain)
        return result, min(max(first_count - len(result.peaks), 0), len(result.peaks))

    def select_valid_sites(self, image: NDArray[Any], sites: set[int]) -> set[int]:
        """Return the `sites` at which `image` has a valid value, so that they are no dead pixels."""
        lowest, highest = self._valid_range
        return {site for site in sites if site < image.size and lowest <= image.flat[site] <= highest}

    def _remove_sites_of_peaks(
        self, sites: NDArray[np.int64], peaks: NDArray[np.int32], panels: NDArray[Any]
    ) -> NDArray[np.int64]:
        """Return `sites` without those of an enclosed region that one of `peaks` touches."""
        positions, is_near = np.column_stack(np.unravel_index(sites, panels.shape)), np.zeros(len(sites), bool)
        for peak in peaks if len(sites) else ():
            is_near |= (np.abs(positions - peak) <= (0, WINDOW_RADIUS, WINDOW_RADIUS)).all(axis=1)
        if not is_near.any():
            return sites
        merged = merge_saturated_peaks(np.concatenate([peaks, positions[is_near]]), panels, self._rule)
        return np.append(sites[~is_near], np.ravel_multi_index(tuple(merged[len(peaks) :].T), panels.shape))

    def _find_lower_gain(self, panels: NDArray[Any]) -> float | None:
        """Return the gain that the image shows, if that is clearly below the parameter."""
        limit = MIN_GAIN_RATIO * self._parameters.gain
        if panels.dtype.kind != "f" and limit <= 1:  # Integers differ by at least 1.
            return None
        gain = estimate_gain(panels, self._rule.is_unmasked, self._valid_range)
        return gain if gain < limit else None
