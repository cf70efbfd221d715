"""`--processor peakfinder`. The result of a wedge is one line of JSON for each frame.

A stage skips a non-hit, and `archive --keep hits` may discard it. So a frame is a non-hit only on positive evidence:
- Its pixels were decoded, they are not raw JUNGFRAU values, and at least `MIN_SEARCHED_FRACTION` of them were searched.
- It has fewer peaks than `min_peak_count`, after that number is scaled by the fraction of the unmasked pixels that were
  searched, because a frame with lost rows or modules shows fewer of its peaks.
- It has too few even with its possible spots, which spot_count.py defines. If the detector has applied a mask without
  sending it, the markers that every frame of the wedge has are dead pixels, and the others are possible spots.

Any frame that fails the first or the last rule is *unclassified*. It is in `unclassified_frames`, and its line has the
reason.

Importing this module compiles every kernel that a frame can need, so a slot is ready before it claims a wedge.
"""

import functools
import math
from collections import Counter
from collections.abc import Iterable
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
from wedgeline.peakfinder.resolution import ResolutionModel
from wedgeline.peakfinder.search import MAX_COLUMN_COUNT, compile_kernels
from wedgeline.peakfinder.spot_count import SATURATED_KIND, SpotCount, SpotCounter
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


class _Candidate(NamedTuple):
    """A frame that is a non-hit unless its possible spots would make it a hit."""

    result: FrameResult
    spots: SpotCount
    min_peak_count: int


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
    return _Detector(SpotCounter(start, channel, shape, dtype, parameters), ResolutionModel(start, shape))


def _search_frame(
    frame: Frame,
    start: StartMessage,
    parameters: PeakfinderParameters,
    last_hit: list[tuple[SpotCounter, NDArray[Any]]],
) -> FrameResult | _Candidate:
    """If the frame is a hit, it replaces the content of `last_hit`."""
    try:
        message = parse_image(frame.payload)
        pixels = message.get_channel()
        detector = _load_detector(start, message.default_channel, pixels.shape, pixels.dtype, parameters)
        image = pixels.to_array()
    except (InvalidRequestError, ProtocolError) as error:
        return FrameResult(frame.number, True, None, None, str(error))
    spots = detector.spot_counter.count_spots(image)
    peak_count, searched_count = len(spots.peaks), spots.searched_pixel_count
    resolution = detector.resolution_model.compute_resolution(spots.peaks)
    result = FrameResult(frame.number, True, peak_count, resolution and round(resolution, 2))
    if peak_count >= parameters.min_peak_count:
        last_hit[:] = [(detector.spot_counter, image)]
        return result
    if searched_count < (min_count := math.ceil(MIN_SEARCHED_FRACTION * image.size)):
        result.unclassified_reason = f"only {searched_count} pixels could be searched, expected at least {min_count}"
        return result
    min_peak_count = -(-parameters.min_peak_count * searched_count // detector.spot_counter.unmasked_pixel_count)
    return result if peak_count >= min_peak_count else _Candidate(result, spots, min_peak_count)


def classify_frames(
    frames: Iterable[Frame], start: StartMessage, parameters: PeakfinderParameters
) -> list[FrameResult]:
    last_hit: list[tuple[SpotCounter, NDArray[Any]]] = []
    outcomes = [_search_frame(frame, start, parameters, last_hit) for frame in frames]
    candidates = [outcome for outcome in outcomes if isinstance(outcome, _Candidate)]
    site_counts = Counter(site for candidate in candidates for site in candidate.spots.marker_sites)
    dead_sites = {site for site, count in site_counts.items() if count == len(candidates)}
    for spot_counter, image in last_hit:
        dead_sites -= spot_counter.select_valid_sites(image, dead_sites)
    for result, spots, min_peak_count in candidates:
        marker_count = len(spots.marker_sites - dead_sites)
        possible_spots = spots.possible_spots + Counter({SATURATED_KIND: marker_count})
        result.is_hit = len(spots.peaks) + possible_spots.total() >= min_peak_count
        if result.is_hit:
            kinds = ", ".join(f"{count} {kind}" for kind, count in possible_spots.most_common())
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
        results = classify_frames(wedge.iter_frames(), start, parameters)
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
