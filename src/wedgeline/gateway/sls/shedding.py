"""Decides which pieces a reader discards while it is slower than the detector. No I/O: the caller supplies the time.

slsReceiver drops other images on each port, so the losses of overloaded ports would add up. The rules make them
overlap instead. See journal/decisions/jungfrau-shedding.md.

Rules:
- The frames of an acquisition are divided into *periods*. A reader discards only a prefix of a period: the pieces that
  arrive until it is no longer *behind*. The prefixes of all ports are nested, so the frames that lack a piece are those
  that the slowest reader cannot take. A reader that is not behind discards nothing, whatever the other ports do.
- A reader is behind while its queue exceeds `BACKLOG_SHARE`, or its lag exceeds `MAX_LAG`. A lag can also come from
  the network, where shedding gains nothing. So a lag alone sheds at most `MAX_LAG_PREFIX_SHARE` of a period, and if
  such a prefix has not reduced it, nothing in the next `BACKOFF_PERIOD_COUNT` periods.
- No reader sheds before one that is behind has lost pieces, because the queues can absorb a stall, and a sender that
  waits for its reader loses nothing. That takes two overflows in slsReceiver, since one stall can cause one, or a piece
  that has arrived after an assembler evicted its frame.
- That reader requests shedding from all readers, so that those with a backlog discard it at the same frames.
- A reader stops shedding when it has not been behind for `RECOVERY_SECONDS`.
"""

from wedgeline.gateway.sls import messages
from wedgeline.gateway.sls.lag import LagMeter

MAX_PERIOD_SIZE = 500  # slsReceiver's default queue always has space for this many images beyond an empty one.
BACKLOG_SHARE = 1 / 4  # A reader is behind while its queue exceeds this share of its limit.
# A gap in the frame numbers is an overflow above this share. Images that await their acquisition can fill one half.
OVERFLOW_SHARE = 3 / 4
MIN_OVERFLOW_COUNT = 2
MAX_LAG = 100  # Frames.
MAX_LAG_PREFIX_SHARE = 3 / 4
MIN_CATCH_UP_SHARE = 1 / 10  # A prefix has reduced the lag if that has fallen by this share of its frames.
BACKOFF_PERIOD_COUNT = 30
RECOVERY_SECONDS = 2.0


def compute_period_size(wedge_size: int) -> int:
    """Return the number of frames in a period. It starts with a wedge, so that few wedges lack pieces."""
    return MAX_PERIOD_SIZE - MAX_PERIOD_SIZE % wedge_size or MAX_PERIOD_SIZE


class LoadShedder:
    """Each `occupancy` is the size of the reader's queue, as a share of its limit."""

    def __init__(self) -> None:
        self.period_size = MAX_PERIOD_SIZE
        self.lag_meter = LagMeter()  # The caller records the arrival of each image, before `record_image`.
        self._is_shedding = self._is_in_prefix = False
        self._period: tuple[int, int] | None = None  # This is the acquisition number and the index of the period.
        self._overflow_count = self._backoff_period_count = 0
        self._previous_lag = 0.0
        self._lag_reduction = 0.0  # The lag has fallen by this much in this period, other than through an overflow.
        self._recovery_time = 0.0
        # The next four fields cover the time since the last call of `collect_messages`.
        self._has_images = self._has_late_pieces = self._has_blocked = False
        self._shed_count = 0

    def record_image(self, skipped_count: int, occupancy: float) -> None:
        """Record that an image was queued, and that the port has skipped `skipped_count` frames before it."""
        self._has_images = True
        lag = self.lag_meter.lag
        # The image after an overflow has skipped that much of the lag.
        has_backlog = occupancy > OVERFLOW_SHARE or max(lag, self._previous_lag) > MAX_LAG
        has_overflowed = has_backlog and skipped_count >= messages.MIN_OVERFLOW_FRAME_COUNT
        self._overflow_count += has_overflowed
        self._has_blocked |= has_overflowed or occupancy > 1
        self._lag_reduction += self._previous_lag - lag - skipped_count
        self._previous_lag = lag

    def record_late_pieces(self) -> None:
        self._has_late_pieces = True

    def start_shedding(self, now: float) -> None:
        self._is_shedding, self._recovery_time = True, now + RECOVERY_SECONDS

    def shed_piece(self, acquisition_number: int, image_id: int, occupancy: float) -> bool:
        """Return whether the caller must discard the piece."""
        if (period := (acquisition_number, image_id // self.period_size)) != self._period:
            self._period, self._is_in_prefix = period, self._is_shedding
            self._lag_reduction, self._backoff_period_count = 0.0, max(self._backoff_period_count - 1, 0)
        if self._is_in_prefix and occupancy <= BACKLOG_SHARE:
            offset = image_id % self.period_size
            if self._backoff_period_count or self.lag_meter.lag <= MAX_LAG:
                self._is_in_prefix = False
            elif offset >= MAX_LAG_PREFIX_SHARE * self.period_size:
                self._is_in_prefix = False
                if self._lag_reduction < MIN_CATCH_UP_SHARE * offset:
                    self._backoff_period_count = BACKOFF_PERIOD_COUNT
        self._shed_count += self._is_in_prefix
        return self._is_in_prefix

    def shed_side_piece(self, occupancy: float) -> bool:
        """Return whether the caller must discard a piece that would join no frame."""
        is_shed = self._is_shedding and (occupancy > BACKLOG_SHARE or self.lag_meter.lag > MAX_LAG)
        self._shed_count += is_shed
        return is_shed

    def collect_messages(
        self, occupancy: float, now: float
    ) -> list[messages.ReaderOverloaded | messages.StartShedding]:
        """Return the messages for the leader. Call it at intervals that are much shorter than `RECOVERY_SECONDS`."""
        result: list[messages.ReaderOverloaded | messages.StartShedding] = []
        if occupancy > BACKLOG_SHARE or (self._has_images and self.lag_meter.lag > MAX_LAG):
            self._recovery_time = now + RECOVERY_SECONDS
            if not self._is_shedding and (self._has_late_pieces or self._overflow_count >= MIN_OVERFLOW_COUNT):
                self.start_shedding(now)
                result.append(messages.StartShedding())
        elif now >= self._recovery_time:
            self._is_shedding, self._overflow_count = False, 0
        if self._has_blocked or occupancy > 1 or self._shed_count:
            result.append(messages.ReaderOverloaded(self._shed_count))
        self._has_images = self._has_late_pieces = self._has_blocked = False
        self._shed_count = 0
        return result
