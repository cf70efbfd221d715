"""Whether a receiver has space for the frames that it is offered. No I/O."""

MINIMUM_FREE_BYTES = 1 << 20
REFUSAL_MEMORY_SECONDS = 10.0


class SpaceRequirement:
    """A disk is full when the last refused batch, or another frame like the last stored one, would not fit.

    The refusal is forgotten once frames are stored REFUSAL_MEMORY_SECONDS after it: its sender has given up by then.
    """

    def __init__(self) -> None:
        self.required_bytes = MINIMUM_FREE_BYTES
        self._refusal_time = 0.0

    def record_refusal(self, batch_size: int, free_bytes: int, now: float) -> None:
        """`free_bytes` may exceed `batch_size`: an entry has a header, and a quota does not show in the free space."""
        self.required_bytes = max(batch_size, free_bytes + 1, MINIMUM_FREE_BYTES)
        self._refusal_time = now

    def record_write(self, frame_size: int, now: float) -> None:
        if now - self._refusal_time > REFUSAL_MEMORY_SECONDS:
            self.required_bytes = max(frame_size, MINIMUM_FREE_BYTES)
