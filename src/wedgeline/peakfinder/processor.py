"""`--processor peakfinder`. The result of a wedge is one line of JSON for each frame.

A stage skips a non-hit, and `archive --keep hits` may discard it. So a frame is a non-hit only on positive evidence:
- Its pixels were decoded, they are not raw JUNGFRAU values, and at least `MIN_SEARCHED_FRACTION` of them were searched.
- It has fewer peaks than `min_peak_count`, after that number is scaled by the fraction of the unmasked pixels that were
  searched, because a frame with lost rows or modules shows fewer of its peaks.

Any frame that fails the first rule is *unclassified*. It is in `unclassified_frames`, and its line has the reason.

Importing this module compiles every kernel that a frame can need, so a slot is ready before it claims a wedge.
"""

import functools
import math
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
import xxhash

from wedgeline.client.lease import Frame
from wedgeline.errors import InvalidRequestError, ProtocolError
from wedgeline.formats import peakfinder_parameters, pixel_validity
from wedgeline.formats.kernels import chunks, compiler
from wedgeline.formats.peakfinder_parameters import PeakfinderParameters, parse_peakfinder_parameters
from wedgeline.formats.pixels import DTYPES
from wedgeline.formats.stream_v2 import START_ATTACHMENT, StartMessage, parse_cached_start, parse_image
from wedgeline.peakfinder.resolution import ResolutionModel
from wedgeline.peakfinder.saturation import SaturationRule, merge_saturated_peaks
from wedgeline.peakfinder.search import MAX_COLUMN_COUNT, PeakSearch, compile_kernels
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
    search: PeakSearch
    resolution_model: ResolutionModel
    saturation_rule: SaturationRule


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
    pixel_mask = pixel_validity.require_pixel_mask(start, channel, shape)
    valid_range = pixel_validity.get_valid_range(start, dtype)
    search = PeakSearch(shape, dtype, parameters, valid_range, pixel_mask)
    is_unmasked = np.ones(shape, bool) if pixel_mask is None else pixel_mask == 0
    saturation_rule = SaturationRule(valid_range[1], is_unmasked.reshape(-1, *shape[-2:]))
    return _Detector(search, ResolutionModel(start, shape), saturation_rule)


def classify_frame(frame: Frame, start: StartMessage, parameters: PeakfinderParameters) -> FrameResult:
    try:
        message = parse_image(frame.payload)
        pixels = message.get_channel()
        detector = _load_detector(start, message.default_channel, pixels.shape, pixels.dtype, parameters)
        image = pixels.to_array()
    except (InvalidRequestError, ProtocolError) as error:
        return FrameResult(frame.number, True, None, None, str(error))
    peaks, searched_count = detector.search.search_image(image)
    if 1 < len(peaks) < peakfinder_parameters.MAX_PEAK_COUNT:  # A count at the limit shows that the search has ended.
        peaks = merge_saturated_peaks(peaks, image.reshape(-1, *image.shape[-2:]), detector.saturation_rule)
    resolution = detector.resolution_model.compute_resolution(peaks)
    result = FrameResult(frame.number, True, len(peaks), resolution and round(resolution, 2))
    if len(peaks) >= parameters.min_peak_count:
        return result
    if searched_count < (min_count := math.ceil(MIN_SEARCHED_FRACTION * image.size)):
        result.unclassified_reason = f"only {searched_count} pixels could be searched, expected at least {min_count}"
    else:
        result.is_hit = len(peaks) * detector.search.unmasked_pixel_count >= parameters.min_peak_count * searched_count
    return result


def find_hits(wedge: Wedge) -> bytes:
    parameters = parse_peakfinder_parameters(wedge.metadata)
    try:
        payload = wedge.attachments.get(START_ATTACHMENT)
        start = _EMPTY_START if payload is None else parse_cached_start(payload)
        pixel_validity.require_photon_counts(start)
    except (InvalidRequestError, ProtocolError) as error:
        results = [FrameResult(number, True, None, None, str(error)) for number in wedge.frame_numbers]
    else:
        results = [classify_frame(frame, start, parameters) for frame in wedge.iter_frames()]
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
