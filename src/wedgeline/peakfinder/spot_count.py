"""Counts the peaks of an image, and the features that are no peaks but may be spots.

Rules:
- Noise beside an isolated maximum can pass for its neighbor. The chance of that grows with the number of such maxima,
  so the peaks of an image with many must pass a threshold at which `MAX_CHANCE_PEAK_COUNT` such peaks are expected.
- The maxima of one spot are one peak: see saturation.py and cut_spots.py.
- A *possible spot* is a saturated site that belongs to no peak, a cluster or a spot of a rough tile (rough_tiles.py),
  a maximum that was joined to another across invalid pixels, a *narrow* peak that fails the higher threshold, or a
  further peak that appears with the gain that the image itself shows.
- A narrow peak may be a hot pixel. If the detector has applied a mask that it has not sent, a saturated site with a
  marker value may be a dead pixel. A patch (patches.py) may be part of the background. Only other frames can tell
  (defects.py), so the caller gets these three kinds apart.
"""

from collections import Counter
from collections.abc import Sequence
from statistics import NormalDist
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from wedgeline.formats import pixel_validity
from wedgeline.formats.peakfinder_parameters import MAX_PEAK_COUNT, PeakfinderParameters
from wedgeline.formats.stream_v2 import StartMessage
from wedgeline.peakfinder.cut_spots import merge_cut_peaks
from wedgeline.peakfinder.defects import Features
from wedgeline.peakfinder.gain import find_lower_gain
from wedgeline.peakfinder.noise import estimate_noise
from wedgeline.peakfinder.patches import Cells, Patch, find_patches
from wedgeline.peakfinder.rough_tiles import count_dense_spots
from wedgeline.peakfinder.saturation import WINDOW_RADIUS, SaturationRule, merge_saturated_peaks
from wedgeline.peakfinder.search import NEIGHBOR_SNR_FACTOR, PeakSearch, SearchResult

NEIGHBOR_COUNT = 8
MAX_CHANCE_PEAK_COUNT = 1.0
MAX_CHANCE_PEAK_FRACTION = 0.05  # The peaks of an image with many are not tested again for this share of them.
MIN_GAIN_RATIO = 0.6  # An image whose own gain is a smaller fraction of the parameter is searched again.
SATURATED_KIND, NARROW_KIND, DENSE_KIND = "saturated", "narrow", "dense"


class SpotCount(NamedTuple):
    peaks: NDArray[np.int32]
    searched_pixel_count: int
    features: Features
    cells: Cells
    # The following fields are empty if there are at least `min_peak_count` peaks.
    possible_spots: Counter[str]  # The counts are keyed by kind.
    marker_sites: frozenset[int] = frozenset()  # These are possible spots unless they are dead pixels.
    narrow_sites: frozenset[int] = frozenset()  # These are possible spots unless they are hot pixels.
    patches: Sequence[Patch] = ()  # Their sites are spots, of which some can be peaks, unless they are background.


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
        self._neighbor_chance = NormalDist().cdf(-NEIGHBOR_SNR_FACTOR * parameters.min_snr)
        self.unmasked_pixel_count = self._search.unmasked_pixel_count
        is_unmasked = np.ones(shape, bool) if pixel_mask is None else pixel_mask == 0
        self._rule = SaturationRule(*self._valid_range, is_unmasked.reshape(-1, *shape[-2:]))

    def count_spots(self, image: NDArray[Any]) -> SpotCount:
        (result, narrow_sites), panels = self._search_image(image), image.reshape(-1, *image.shape[-2:])
        peaks = maxima = result.peaks
        if 1 < len(peaks) < MAX_PEAK_COUNT:  # A count at the limit shows that the search has ended.
            if result.rim_count > 1:
                maxima = merge_saturated_peaks(maxima, panels, self._rule)
            peaks = merge_cut_peaks(maxima, panels, self._rule)
        features = Features(self._select_markers(image, result.sites), result.isolated_sites)
        if len(peaks) >= self._parameters.min_peak_count:
            return SpotCount(peaks, result.searched_pixel_count, features, result.cells, Counter())
        sites = self._remove_sites_of_peaks(result.sites, maxima, panels)
        marker_sites = features.marker_sites.intersection(sites.tolist())
        noise = estimate_noise(result.tiles, self._parameters)
        dense_count = count_dense_spots(panels, result.tiles, self._rule, noise) - len(maxima)
        possible_spots = Counter({DENSE_KIND: max(result.cluster_count, dense_count), "cut": len(maxima) - len(peaks)})
        possible_spots[SATURATED_KIND] = len(sites) - len(marker_sites) + result.site_count - len(result.sites)
        if (gain := self._find_lower_gain(panels)) is not None:
            other, other_narrow_sites = self._search_image(image, gain)
            faint_count = len(other.peaks) + other.cluster_count - len(result.peaks) - result.cluster_count
            possible_spots[f"visible only with a gain of {gain:.2g}"] = faint_count
            narrow_sites |= other_narrow_sites
            features = features._replace(isolated_sites=other.isolated_sites)
            noise = estimate_noise(other.tiles, replace(self._parameters, gain=gain))
        patches = find_patches(panels, result.cells, self._rule, noise)
        return SpotCount(
            peaks,
            result.searched_pixel_count,
            features,
            result.cells,
            +possible_spots,
            marker_sites,
            narrow_sites,
            patches,
        )

    def _search_image(self, image: NDArray[Any], gain: float | None = None) -> tuple[SearchResult, frozenset[int]]:
        """Also return the narrow peaks, which the result lacks, as indexes into the flattened image."""
        result = self._search.search_image(image, gain)
        neighbor_count = NEIGHBOR_COUNT * result.isolated_count
        chance_count = neighbor_count * self._neighbor_chance
        is_negligible = chance_count <= max(MAX_CHANCE_PEAK_COUNT, MAX_CHANCE_PEAK_FRACTION * len(result.peaks))
        if is_negligible or len(result.peaks) in (0, MAX_PEAK_COUNT):  # At the limit, the search has ended early.
            return result, frozenset()
        min_neighbor_snr = -NormalDist().inv_cdf(MAX_CHANCE_PEAK_COUNT / neighbor_count)
        peaks = self._search.confirm_peaks(image, result.peaks, min_neighbor_snr, gain)
        first_sites, confirmed_sites = (
            np.ravel_multi_index(tuple(each.T), self._rule.is_unmasked.shape).tolist() for each in (result.peaks, peaks)
        )
        return result._replace(peaks=peaks), frozenset(first_sites).difference(confirmed_sites)

    def find_marker_pixels(self, image: NDArray[Any]) -> NDArray[np.bool_] | None:
        """Return where `image` is above the valid range, or None if the mask shows which pixels are dead."""
        return None if self._is_mask_known else (image > self._rule.highest_value) | np.isinf(image)

    def _select_markers(self, image: NDArray[Any], sites: NDArray[np.int64]) -> frozenset[int]:
        """Return the saturated `sites` that a dead pixel can cause: marker values, and valid pixels beside one."""
        if self._is_mask_known:
            return frozenset()
        values = image.flat[sites]
        is_marker = (values <= self._rule.highest_value) | (values > self._highest_count) | np.isinf(values)
        return frozenset(sites[is_marker].tolist())

    def _remove_sites_of_peaks(
        self, sites: NDArray[np.int64], peaks: NDArray[np.int32], panels: NDArray[Any]
    ) -> NDArray[np.int64]:
        """Return `sites` without those of an enclosed region that one of `peaks` touches."""
        if not (len(sites) and len(peaks)):
            return sites
        positions, is_near = np.column_stack(np.unravel_index(sites, panels.shape)), np.zeros(len(sites), bool)
        for peak in peaks:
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
        return find_lower_gain(panels, self._rule.is_unmasked, self._valid_range, limit)
