"""`--processor peakfinder`. The result of a wedge is one line of JSON for each frame.

A stage skips a non-hit, and `archive --keep hits` may discard it. So a frame is a non-hit only on positive evidence:
- Its pixels were decoded, they are not raw JUNGFRAU values, and at least `MIN_SEARCHED_FRACTION` of them were searched.
- It has fewer peaks than `min_peak_count`, after that number is scaled by the fraction of the unmasked pixels that were
  searched, because a frame with lost rows or modules shows fewer of its peaks.
- It has too few even with its possible spots, which spot_count.py defines. Those that other frames show to be dead or
  hot pixels, or background, do not count: see defects.py.

Any frame that fails the first or the last rule is *unclassified*. It is in `unclassified_frames`, and its line has the
reason.

Importing this module compiles every kernel that a frame can need, so a slot is ready before it claims a wedge.
"""

import functools
import math
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from wedgeline.client.lease import Frame
from wedgeline.errors import InvalidRequestError, ProtocolError
from wedgeline.formats import peakfinder_parameters, pixel_validity
from wedgeline.formats.kernels import chunks, compiler
from wedgeline.formats.peakfinder_parameters import PeakfinderParameters, parse_peakfinder_parameters
from wedgeline.formats.pixels import DTYPES
from wedgeline.formats.stream_v2 import START_ATTACHMENT, StartMessage, parse_cached_start, parse_image
from wedgeline.peakfinder.defects import DefectFinder, RunEvidence
from wedgeline.peakfinder.patches import Patch
from wedgeline.peakfinder.resolution import ResolutionModel
from wedgeline.peakfinder.search import MAX_COLUMN_COUNT, compile_kernels
from wedgeline.peakfinder.spot_count import DENSE_KIND, NARROW_KIND, SATURATED_KIND, SpotCounter
from wedgeline.worker.wedge import Wedge

MIN_SEARCHED_FRACTION = 0.5
_EMPTY_START = StartMessage.create_empty()


class FrameResult(msgspec.Struct, omit_defaults=True):
    frame: int
    is_hit: bool
    peak_count: int | None  # None if the frame was not searched.
    resolution: float | None  # Angstroms.
    unclassified_reason: str | None = None


class _Detector(NamedTuple):
    spot_counter: SpotCounter
    resolution_model: ResolutionModel
    pixel_buffer: NDArray[Any]  # Every frame is decoded into it, because Linux zeroes the pages of a new array.


class _Candidate(NamedTuple):
    """A frame that is a non-hit unless its possible spots would make it a hit."""

    result: FrameResult
    missing_peak_count: int
    possible_spots: Counter[str]  # This field and the following ones are those of `SpotCount`.
    marker_sites: frozenset[int]
    narrow_sites: frozenset[int]
    patches: Sequence[Patch]


def compute_source_digest() -> str:
    """Return the digest of the modules that define the algorithm. A worker reports no digest of wedgeline's modules."""
    paths = sorted(Path(__file__).parent.glob("*.py"))
    paths += [Path(peakfinder_parameters.__file__), Path(pixel_validity.__file__)]
    return xxhash.xxh3_64_hexdigest(b"\0".join(path.read_bytes() for path in paths))


@functools.lru_cache(maxsize=2)  # Two runs, because a live run usually overlaps with the backlog of the previous one.
def _load_detector(
    start: StartMessage, channel: str, shape: tuple[int, ...], dtype: np.dtype[Any], parameters: PeakfinderParameters
) -> _Detector:
    if shape[-1] > MAX_COLUMN_COUNT:
        raise InvalidRequestError(f"the image has {shape[-1]} columns, expected at most {MAX_COLUMN_COUNT}")
    return _Detector(
        SpotCounter(start, channel, shape, dtype, parameters), ResolutionModel(start, shape), np.empty(shape, dtype)
    )


@functools.lru_cache(maxsize=2)
def _get_run_evidence(run_name: str, start: StartMessage) -> RunEvidence:
    """Return the same instance for each wedge of a run."""
    return RunEvidence()


def _search_frame(
    frame: Frame, start: StartMessage, parameters: PeakfinderParameters, defects: DefectFinder
) -> FrameResult | _Candidate:
    """Also add the frame to `defects`, if enough of it was searched."""
    try:
        message = parse_image(frame.payload)
        pixels = message.get_channel()
        detector = _load_detector(start, message.default_channel, pixels.shape, pixels.dtype, parameters)
        image = pixels.view_pixels(detector.pixel_buffer)
    except (InvalidRequestError, ProtocolError) as error:
        return FrameResult(frame.number, True, None, None, str(error))
    spots = detector.spot_counter.count_spots(image)
    peak_count, searched_count = len(spots.peaks), spots.searched_pixel_count
    resolution = detector.resolution_model.compute_resolution(spots.peaks)
    result = FrameResult(frame.number, True, peak_count, resolution and round(resolution, 2))
    if searched_count >= (min_count := math.ceil(MIN_SEARCHED_FRACTION * image.size)):
        defects.add_frame(frame.number, spots.features, spots.cells)
        if defects.evidence.first_markers is None:
            defects.evidence.first_markers = detector.spot_counter.find_marker_pixels(image)
    if peak_count >= parameters.min_peak_count:
        return result
    if searched_count < min_count:
        result.unclassified_reason = f"only {searched_count} pixels could be searched, expected at least {min_count}"
        return result
    min_peak_count = -(-parameters.min_peak_count * searched_count // detector.spot_counter.unmasked_pixel_count)
    if peak_count >= min_peak_count:
        return result
    return _Candidate(
        result, min_peak_count - peak_count, spots.possible_spots, spots.marker_sites, spots.narrow_sites, spots.patches
    )


def _classify_frames(wedge: Wedge, start: StartMessage, parameters: PeakfinderParameters) -> list[FrameResult]:
    defects = DefectFinder(_get_run_evidence(wedge.run_name, start))
    outcomes = [_search_frame(frame, start, parameters, defects) for frame in wedge.iter_frames()]
    candidates, dead_sites = (each for each in outcomes if isinstance(each, _Candidate)), defects.find_dead_pixels()
    for result, missing_peak_count, possible_spots, marker_sites, narrow_sites, patches in candidates:
        patch_spot_count = defects.count_patch_spots(result.frame, patches) - (result.peak_count or 0)
        possible_spots[DENSE_KIND] = max(possible_spots[DENSE_KIND], patch_spot_count)
        possible_spots[SATURATED_KIND] += len(marker_sites - dead_sites)
        possible_spots[NARROW_KIND] = len(narrow_sites) - defects.count_hot_pixels(result.frame, narrow_sites)
        result.is_hit = possible_spots.total() >= missing_peak_count
        if result.is_hit:
            kinds = ", ".join(f"{count} {kind}" for kind, count in (+possible_spots).most_common())
            result.unclassified_reason = f"it has too few peaks, but further possible spots: {kinds}"
    return [outcome.result if isinstance(outcome, _Candidate) else outcome for outcome in outcomes]


def find_hits(wedge: Wedge) -> bytes:
    parameters = parse_peakfinder_parameters(wedge.metadata)
    try:
        payload = wedge.attachments.get(START_ATTACHMENT)
        start = _EMPTY_START if payload is None else parse_cached_start(payload)
        pixel_validity.require_photon_counts(start)
    except (InvalidRequestError, ProtocolError) as error:
        results = [FrameResult(number, True, None, None, str(error)) for number in wedge.frame_numbers]
    else:
        results = _classify_frames(wedge, start, parameters)
    wedge.processed_frames.update(result.frame for result in results)
    wedge.unclassified_frames.update(result.frame for result in results if result.unclassified_reason is not None)
    wedge.hit_frames.update({result.frame for result in results if result.is_hit} - wedge.unclassified_frames)
    wedge.counters.update(hits=len(wedge.hit_frames), unclassified=len(wedge.unclassified_frames))
    return msgspec.json.Encoder().encode_lines(results)


__version__ = compute_source_digest()  # It is part of the fingerprint.

compile_kernels()
for _element_size in {dtype.itemsize for dtype in DTYPES.values()}:
    compiler.load_kernel(chunks.decode_blocks, _element_size)
compiler.load_kernel(chunks.validate_blocks)
