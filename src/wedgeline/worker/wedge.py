"""The argument of a processor."""

from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any

from wedgeline.client.lease import Frame


@dataclass(frozen=True, kw_only=True)
class Wedge:
    """Consecutive frames of one run. To test a processor without a cluster, construct one directly."""

    run_name: str
    wedge_index: int
    frame_numbers: range
    iter_frames: Callable[[], Iterator[Frame]]  # Each call streams the frames from the first, in order.
    metadata: Mapping[str, Any] = field(default_factory=dict)
    attachments: Mapping[str, bytes] = field(default_factory=dict)
    counters: Counter[str] = field(default_factory=Counter)  # Committed with the result.


Processor = Callable[[Wedge], bytes]
