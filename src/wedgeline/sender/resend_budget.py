"""Bounds the bytes that a sender resends for receivers that were only slow. No I/O and no clock.

A timeout is *spurious* if its receiver answers after all. Each acknowledged byte earns `SPURIOUS_RESEND_SHARE` bytes,
and the resends of a spurious timeout spend them. What the balance cannot cover is a debt, and until that is repaid,
stall timeouts are twice as long as the one that caused it.

So a timeout of a given length can add a debt only while it has none, apart from the batches that were in flight when
its first late answer came. The spurious resends therefore exceed the earnings by at most `INITIAL_BALANCE` and one
window of batches for each doubling, whatever the distribution of the delays. A receiver that has died never answers,
so it costs nothing here. Neither does a silence that is longer than the longest timeout: that resend was needed.
The bound does not hold while the failover policy suspends the doubling because the sender's buffer is short.

See journal/decisions/spurious-failovers.md.
"""

SPURIOUS_RESEND_SHARE = 0.005
MAX_DOUBLING_COUNT = 3
INITIAL_BALANCE = 16 << 20
MAX_BALANCE = 256 << 20
MIN_EARNINGS_PER_SECOND = 50e3  # A sender with few frames would otherwise keep long timeouts for hours.


class ResendBudget:
    def __init__(self) -> None:
        self._balance = float(INITIAL_BALANCE)
        self._debts: list[float] = []  # The index is the doubling count of the timeouts that caused the debt.

    @property
    def doubling_count(self) -> int:
        """How many times each stall timeout is doubled now."""
        return len(self._debts)

    def record_acknowledgment(self, byte_count: int) -> None:
        self._add_earnings(byte_count * SPURIOUS_RESEND_SHARE)

    def record_elapsed_time(self, seconds: float) -> None:
        self._add_earnings(seconds * MIN_EARNINGS_PER_SECOND)

    def record_spurious_resend(self, byte_count: int, doubling_count: int) -> None:
        """`doubling_count` is that of the timeout that caused the resend."""
        debt, self._balance = byte_count - self._balance, max(self._balance - byte_count, 0.0)
        if debt > 0:
            index = min(doubling_count, MAX_DOUBLING_COUNT - 1)
            self._debts += [0.0] * (index + 1 - len(self._debts))
            self._debts[index] += debt

    def _add_earnings(self, byte_count: float) -> None:
        while self._debts and self._debts[-1] <= byte_count:
            byte_count -= self._debts.pop()
        if self._debts:
            self._debts[-1] -= byte_count
        else:
            self._balance = min(self._balance + byte_count, MAX_BALANCE)
