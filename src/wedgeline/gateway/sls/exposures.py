"""Finds the pieces of a frame whose timestamps prove that they are of another exposure. No I/O.

Each module counts `timestamp` from its own start of the measurement, with its own oscillator. So the timestamps of one
exposure differ between modules, and only the time *between* two frames is comparable.

Rules:
- The *reference* of a port is the latest frame that has kept its piece or, before that, frame 0.
- A *witness* is a port that has delivered every image between the reference and the frame, with increasing timestamps.
  It proves that both are of one measurement, and how much time lies between them.
- A piece is checked if its own port is no witness, as after a skip in its frame numbers. It is of another exposure if
  its time since the reference differs from that of every witness by more than half a frame period and the clock drift.
"""

from collections.abc import Mapping
from typing import NamedTuple

from wedgeline.gateway.sls.lag import MAX_CLOCK_DRIFT
from wedgeline.gateway.sls.messages import Piece

Pieces = Mapping[int, Piece]  # The keys are port indexes.


class _ReferencePoint(NamedTuple):
    image_id: int
    timestamp: int
    monotonic_first_id: int


def is_other_exposure(piece: Piece, pieces: Pieces, reference: Pieces | None) -> bool:
    """`pieces` are those of the frame of `piece`. `reference` is None if no frame has kept a piece of its port."""
    own_point = _get_reference_point(piece, reference)
    if own_point is None or own_point.monotonic_first_id == piece.monotonic_first_id:
        return False
    if not piece.timestamp or not (period_count := abs(piece.image_id - own_point.image_id)):
        return False
    has_witness = False
    for other in pieces.values():
        if (point := _get_reference_point(other, reference)) and point.monotonic_first_id == other.monotonic_first_id:
            tick_count = other.timestamp - point.timestamp
            tolerance = abs(tick_count) * (0.5 / period_count + MAX_CLOCK_DRIFT)
            if abs(piece.timestamp - own_point.timestamp - tick_count) <= tolerance:
                return False
            has_witness = True
    return has_witness


def _get_reference_point(piece: Piece, reference: Pieces | None) -> _ReferencePoint | None:
    """Return None if the port of `piece` has no piece in the reference."""
    if reference is None:
        return None if piece.first_timestamp is None else _ReferencePoint(0, piece.first_timestamp, 0)
    earlier = reference.get(piece.port_index)
    return _ReferencePoint(earlier.image_id, earlier.timestamp, earlier.monotonic_first_id) if earlier else None
