"""Decides which pieces a reader discards while it is slower than the detector. No I/O: the caller supplies the time.

slsReceiver drops other images on each port, so the losses of overloaded ports would add up. The rules make them
overlap instead. See journal/decisions/jungfrau-shedding.md.

Rules:
- The frames of an acquisition are divided into *periods*. A reader discards only a prefix of a period: the pieces that
  arrive until it is no longer *behind*. The prefixes of all ports are nested, so the frames that lack a piece are those
  that the slowest reader cannot take. A reader that is not behind discards nothing, whatever the other ports do.
- A reader is behind while its queue exceeds `BACKLOG_SHARE`, which shows that its encoders are too slow, or while its
  socket has a standing backlog, which shows that its receiving thread is. Shedding helps that thread only if it lacks
  CPU time, so a backlog in the socket alone sheds at most half of a period.
- No reader sheds before one that is behind has lost pieces, because the queues can absorb a stall, and a sender that
  waits for its reader loses nothing. That takes two overflows in slsReceiver, since one stall can cause one, or a piece
  that has arrived after an assembler evicted its frame.
- That reader requests shedding from all readers, so that those with a backlog discard it at the same frames.
- A reader stops shedding when it has not been behind for `RECOVERY_SECONDS`.
"""

from wedgeline.gateway.sls import messages

MAX_PERIOD_SIZE = 500  # slsReceiver's default queue always has space for this many images beyond an empty one.
BACKLOG_SHARE = 1 / 4  # A reader is behind while its queue exceeds this share of its limit.
# A gap in the frame numbers is an overflow above this share. Images that await their acquisition can fill one half.
OVERFLOW_SHARE = 3 / 4
MIN_OVERFLOW_COUNT = 2
SOCKET_SAMPLE_INTERVAL = 10  # Outside a prefix, the socket is checked after this many images.
STANDING_SAMPLE_COUNT = 10  # A backlog in the socket is standing once this many consecutive checks have found it.
REPORTED_SAMPLE_COUNT = 50  # A backlog that stands for this many checks can have overflowed in slsReceiver.
RECOVERY_SECONDS = 2.0


def compute_period_size(wedge_size: int) -> int:
    """Return the number of frames in a period. It starts with a wedge, so that few wedges lack pieces."""
    return MAX_PERIOD_SIZE - MAX_PERIOD_SIZE % wedge_size or MAX_PERIOD_SIZE


class LoadShedder:
    """Each `occupancy` is the size of the reader's queue, as a share of its limit."""

    def __init__(self) -> None:
        self.period_size = MAX_PERIOD_SIZE
        self._is_shedding = self._is_in_prefix = False
        self._period: tuple[int, int] | None = None  # This is the acquisition number and the index of the period.
        self._image_count = self._backlog_sample_count = self._overflow_count = 0
        self._recovery_time = 0.0
        # The next four fields cover the time since the last call of `collect_messages`.
        self._has_images = self._has_late_pieces = self._has_blocked = False
        self._shed_count = 0

    def is_socket_sample_due(self) -> bool:
        """Return whether the caller must call `record_socket_sample`. Call it once for each image that arrives."""
        self._image_count += 1
        return self._is_in_prefix or self._image_count % SOCKET_SAMPLE_INTERVAL == 0

    def record_socket_sample(self, has_backlog: bool) -> None:
        self._backlog_sample_count = self._backlog_sample_count + 1 if has_backlog else 0

    def record_image(self, skipped_count: int, occupancy: float) -> None:
        """Record that an image was queued, and that the port has skipped `skipped_count` frames before it."""
        self._has_images = True
        self._has_blocked |= occupancy > 1 or self._backlog_sample_count >= REPORTED_SAMPLE_COUNT
        can_overflow = occupancy > OVERFLOW_SHARE or self._backlog_sample_count >= STANDING_SAMPLE_COUNT
        self._overflow_count += can_overflow and skipped_count >= messages.MIN_OVERFLOW_FRAME_COUNT

    def record_late_pieces(self) -> None:
        self._has_late_pieces = True

    def start_shedding(self, now: float) -> None:
        self._is_shedding, self._recovery_time = True, now + RECOVERY_SECONDS

    def shed_piece(self, acquisition_number: int, image_id: int, occupancy: float) -> bool:
        """Return whether the caller must discard the piece."""
        if (period := (acquisition_number, image_id // self.period_size)) != self._period:
            self._period, self._is_in_prefix = period, self._is_shedding
        is_in_first_half = image_id % self.period_size < self.period_size / 2
        self._is_in_prefix &= self._is_behind(occupancy) if is_in_first_half else occupancy > BACKLOG_SHARE
        self._shed_count += self._is_in_prefix
        return self._is_in_prefix

    def collect_messages(
        self, occupancy: float, now: float
    ) -> list[messages.ReaderOverloaded | messages.StartShedding]:
        """Return the messages for the leader. Call it at intervals that are much shorter than `RECOVERY_SECONDS`."""
        result: list[messages.ReaderOverloaded | messages.StartShedding] = []
        if self._is_behind(occupancy) and (self._has_images or occupancy):  # An idle port has no current sample.
            self._recovery_time = now + RECOVERY_SECONDS
            if not self._is_shedding and (self._has_late_pieces or self._overflow_count >= MIN_OVERFLOW_COUNT):
                self.start_shedding(now)
                result.append(messages.StartShedding())
        elif now >= self._recovery_time:
            self._is_shedding, self._overflow_count = False, 0
            if not self._has_images:
                self._backlog_sample_count = 0
        if self._has_blocked or occupancy > 1 or self._shed_count:
            result.append(messages.ReaderOverloaded(self._shed_count))
        self._has_images = self._has_late_pieces = self._has_blocked = False
        self._shed_count = 0
        return result

    def _is_behind(self, occupancy: float) -> bool:
        return occupancy > BACKLOG_SHARE or self._backlog_sample_count >= STANDING_SAMPLE_COUNT
