"""Decides which pieces a reader sheds while it is slower than the detector. No I/O: the caller supplies the time.

slsReceiver drops other images on each port, so the losses of overloaded ports would add up. The rules make them
overlap instead. See journal/decisions/jungfrau-shedding.md.

Rules:
- The frames of an acquisition are divided into *periods*. A reader sheds only a prefix of a period. The prefixes of all
  ports are nested, so the frames that lack a piece are those that the slowest reader cannot take. A reader that is not
  *behind* sheds nothing, whatever the other ports do.
- A reader is behind while its queue exceeds `BACKLOG_SHARE`. From the start of a period, it discards the pieces that
  arrive until that is no longer so.
- It is also behind while its lag exceeds `MAX_LAG`. It then lacks the CPU time or the bandwidth even to receive the
  images, so it *suspends* its subscription when the detector begins a period, and slsReceiver does not send them. The
  suspension covers at least `CATCH_UP_SHARE` of the excess backlog, and ends well before the armed count. If no image
  arrives for half of it, there was no backlog, whatever the timestamps say, and the lag is measured anew.
- No reader sheds before one that is behind has lost pieces, because the queues can absorb a stall or a burst of a size
  that the gateway does not know. That reader requests shedding from all readers.
- The position of a gap can show that it is an overflow, and the *queue capacity*: the number of images that slsReceiver
  always has space for. If the reader has read these more slowly than the detector took frames, shedding starts at once,
  within the period. The readers that lag then only suspend, and keep a backlog of one period less than that capacity.
- Any other gap may be due to a stall or to lost packets, so shedding starts only at the second long one. It also starts
  at a piece that has arrived after an assembler evicted its frame. The readers then keep no backlog beyond `MAX_LAG`.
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
QUEUE_CAPACITY_STEP = 250  # A capacity is recognized only if `rx_zmqhwm` is a multiple of twice this number.
QUEUE_LENGTH_TOLERANCE = 1 / 10  # A queue length also counts the few images in the buffers of the TCP connection.
# A share below 1 averages the readers' backlogs over several periods, so that their prefixes differ less.
CATCH_UP_SHARE = 1 / 2
MAX_REMAINING_EXCESS = 150  # Frames. With more, a severe overload would overflow the default queue in each period.
MAX_SUSPENDED_SHARE = 3 / 4  # A suspension covers at most this share of a period.
MIN_SUSPENDED_SECONDS = 0.005  # slsReceiver needs about a millisecond to apply a subscription.
MAX_DELAY = 0.1  # A suspension ends within this many seconds after its stop time. A shorter silence shows nothing.
RECOVERY_SECONDS = 2.0


def compute_period_size(wedge_size: int) -> int:
    """Return the number of frames in a period. It starts with a wedge, so that few wedges lack pieces."""
    return MAX_PERIOD_SIZE - MAX_PERIOD_SIZE % wedge_size or MAX_PERIOD_SIZE


def _find_queue_capacity(message_count: int, queue_length: int) -> int:
    """Return the capacity of a queue whose overflow explains a gap after `message_count` messages, or 0 if none does.

    libzmq returns the space of a queue in batches of half its high-water mark, which is the capacity. So a queue
    overflows only after a whole number of batches, and at least two. It accepts the next image when one batch is left.
    A gap that lost packets have caused meets both conditions only by chance, once in some hundred cases.
    """
    capacities = range(QUEUE_CAPACITY_STEP, min(2 * queue_length, message_count // 2) + 1, QUEUE_CAPACITY_STEP)
    candidates = (each for each in capacities if abs(each - queue_length) <= QUEUE_LENGTH_TOLERANCE * each)
    return next((each for each in candidates if message_count % each == 0), 0)


class LoadShedder:
    """Each `occupancy` is the size of the reader's queue, as a share of its limit."""

    def __init__(self) -> None:
        self.period_size = MAX_PERIOD_SIZE
        self.lag_meter = LagMeter()  # The caller records the arrival of each image, before `record_image`.
        self.message_count = 0  # The caller counts the connection's messages, each after `record_image`.
        self._is_shedding = self._is_in_prefix = False
        self._period: tuple[int, int] | None = None  # This is the acquisition number and the index of the period.
        self._detector_period = 0, -1  # The detector has begun this period, as far as the lag shows.
        # Each has a start time and a stop time. No image that was published after it has arrived yet.
        self._suspensions: list[tuple[float, float]] = []
        self._overflow_count = 0
        self._queue_capacity = 0  # The shedding relies on this capacity. It is 0 if the readers must keep no backlog.
        self._is_suspension_due = False
        self._previous_lag = 0.0
        self._recovery_time = 0.0
        # The next five fields cover the time since the last call of `collect_messages`.
        self._has_images = self._has_late_pieces = self._has_blocked = False
        self._shed_count = self._measured_capacity = 0

    @property
    def has_unconfirmed_suspension(self) -> bool:
        """Whether a suspension may have hidden images that follow the latest one."""
        return bool(self._suspensions)

    def is_suspended(self, now: float) -> bool:
        return bool(self._suspensions) and now < self._suspensions[-1][1]

    def record_image(self, skipped_count: int, occupancy: float) -> None:
        """Record that an image was queued, and that the port has skipped `skipped_count` frames before it."""
        self._has_images = True
        lag = self.lag_meter.lag
        # The image after an overflow has skipped that much of the lag.
        has_backlog = occupancy > OVERFLOW_SHARE or max(lag, self._previous_lag) > MAX_LAG
        has_overflowed = has_backlog and skipped_count >= messages.MIN_OVERFLOW_FRAME_COUNT
        self._overflow_count += has_overflowed
        self._has_blocked |= has_overflowed or occupancy > 1
        self._previous_lag = lag
        if skipped_count > 0 and lag > (length := self.lag_meter.queue_length):
            self._measured_capacity = self._measured_capacity or _find_queue_capacity(self.message_count, length)
        if self._suspensions:
            self._shed_count += max(skipped_count, 0)
            # The first image of another measurement seems to have no lag, so it confirms nothing.
            start_time, publication_time = self.lag_meter.start_time, self.lag_meter.publication_time
            self._suspensions = [
                each for each in self._suspensions if not start_time < each[0] < each[1] + MAX_DELAY < publication_time
            ]

    def record_late_pieces(self) -> None:
        self._has_late_pieces = True

    def start_shedding(self, now: float, queue_capacity: int = 0) -> None:
        """Of several requests during one overload, the one with the lowest `queue_capacity` applies."""
        self._is_suspension_due |= queue_capacity > 0 and not self._is_shedding
        self._queue_capacity = min(queue_capacity, self._queue_capacity) if self._is_shedding else queue_capacity
        self._is_shedding, self._recovery_time = True, now + RECOVERY_SECONDS

    def shed_piece(self, acquisition_number: int, image_id: int, occupancy: float) -> bool:
        """Return whether the caller must discard the piece."""
        if (period := (acquisition_number, image_id // self.period_size)) != self._period:
            self._period, self._is_in_prefix = period, self._is_shedding
        keeps_backlog = self._queue_capacity > 0 and self.lag_meter.lag > MAX_LAG
        self._is_in_prefix &= occupancy > BACKLOG_SHARE and not keeps_backlog
        self._shed_count += self._is_in_prefix
        detector_id = image_id + round(self.lag_meter.lag)
        period_index, offset = divmod(detector_id, self.period_size)
        if (period := (acquisition_number, period_index)) > self._detector_period:
            self._detector_period = period
            # A reader that only its encoders delay receives a moderate backlog quickly while it discards.
            is_discard_enough = occupancy > BACKLOG_SHARE and self.lag_meter.lag <= MAX_PERIOD_SIZE
            if self._is_shedding and (keeps_backlog or not is_discard_enough):
                self._start_suspension(offset, self.period_size)
        elif self._is_suspension_due:
            self._start_suspension(0, self.period_size - offset)
        self._is_suspension_due = False
        return self._is_in_prefix

    def _start_suspension(self, missed_count: int, max_count: int) -> None:
        """Suspend for at most `max_count` frames. The other readers' suspensions began `missed_count` frames ago."""
        meter, now = self.lag_meter, self.lag_meter.arrival_time
        seconds = sum(max(stop - max(start, meter.publication_time), 0) for start, stop in self._suspensions)
        excess = meter.lag - seconds * meter.rate - max(self._queue_capacity - MAX_PERIOD_SIZE, MAX_LAG)
        frame_count = max(CATCH_UP_SHARE * excess, excess - MAX_REMAINING_EXCESS)
        frame_count = min(frame_count, MAX_SUSPENDED_SHARE * self.period_size, max_count) - missed_count
        if (remaining_count := meter.count_remaining_frames()) is not None:
            frame_count = min(frame_count, remaining_count - MAX_LAG)
        if frame_count > MIN_SUSPENDED_SECONDS * meter.rate:
            self._suspensions.append((now, now + frame_count / meter.rate))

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
        if self._suspensions and occupancy <= BACKLOG_SHARE:
            start_time, stop_time = self._suspensions[-1]
            if min(now, stop_time) - self.lag_meter.arrival_time > max((stop_time - start_time) / 2, MAX_DELAY):
                self._suspensions[-1] = start_time, min(now, stop_time)
                self.lag_meter.restart_measurement()
        if occupancy > BACKLOG_SHARE or (self._has_images and self.lag_meter.lag > MAX_LAG):
            self._recovery_time = now + RECOVERY_SECONDS
            has_losses = self._has_late_pieces or self._measured_capacity or self._overflow_count >= MIN_OVERFLOW_COUNT
            if (self._has_late_pieces and self._queue_capacity) or (has_losses and not self._is_shedding):
                self.start_shedding(now, 0 if self._has_late_pieces else self._measured_capacity)
                result.append(messages.StartShedding(self._queue_capacity))
        elif now >= self._recovery_time:
            self._is_shedding, self._overflow_count, self._queue_capacity = False, 0, 0
            self._suspensions = [each for each in self._suspensions if now < each[1] + RECOVERY_SECONDS]
        if self._has_blocked or occupancy > 1 or self._shed_count:
            result.append(messages.ReaderOverloaded(self._shed_count))
        self._has_images = self._has_late_pieces = self._has_blocked = False
        self._shed_count = self._measured_capacity = 0
        return result
