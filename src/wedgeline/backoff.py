"""Exponential backoff."""

MAX_EXPONENT = 64  # `failure_count` has no limit, and a float does.


def compute_backoff(failure_count: int, initial: float, maximum: float, factor: float = 2.0) -> float:
    """Return 0 without a failure, `initial` after one, and `factor` times more after each further, up to `maximum`."""
    return min(initial * factor ** min(failure_count - 1, MAX_EXPONENT), maximum) if failure_count > 0 else 0.0
