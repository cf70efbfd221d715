"""The sender role: an open-loop detector for one partition of each run."""

import collections
import functools
import itertools
import math
import random
import secrets
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future
from typing import Any

import wedgeline
from wedgeline import Partition, Run
from wedgeline.qualification import history
from wedgeline.qualification.context import POLL_SECONDS, Context, get_marker_name, retry_call, sleep_until
from wedgeline.qualification.history import Outcome
from wedgeline.qualification.scenario import Load
from wedgeline.synthetic.detector import Schedule
from wedgeline.synthetic.frames import FrameSource
from wedgeline.synthetic.images import ImageSource, load_source

BATCH_SECONDS = 0.005  # Frames that are due within this interval share one history event.
BATCH_BYTES = 16 << 20
COMPLETION_SECONDS = 0.05
MAX_LATENCY = 60_000.0  # Fits float16.
FILL_PASS_COUNT = 3

Source = FrameSource | ImageSource
Send = tuple[int, bytes | memoryview, float]  # Frame number, payload, scheduled emission time or NaN.


def classify_error(error: BaseException | None) -> Outcome:
    if error is None:
        return Outcome.OK
    if isinstance(error, wedgeline.FrameConflictError):
        return Outcome.CONFLICT
    return Outcome.REFUSED if isinstance(error, wedgeline.FrameRefusedError) else Outcome.UNKNOWN


class RecordingSender:
    """A `Sender` whose sends and outcomes go to the history."""

    def __init__(self, context: Context, run: Run, partition: Partition, source: Source) -> None:
        self._source = source
        self.acknowledged_numbers: list[int] = []
        self._recorder, self._run_name = context.recorder, run.name
        self._sender_id = secrets.randbits(48)
        self._send_indexes = itertools.count()
        self._completions: collections.deque[tuple[Outcome, int, float, float]] = collections.deque()
        self._is_closed = threading.Event()
        settings = context.scenario.senders
        self._mixes_buffers = settings.mix_buffers
        while True:
            try:
                self._sender = run.open_sender(settings.buffer_size, settings.on_overflow, partition)
                break
            except (wedgeline.PartitionHeldError, wedgeline.UnavailableError):
                time.sleep(POLL_SECONDS)  # The session of a killed predecessor is not sealed yet.
        self._thread = threading.Thread(target=self._record_periodically, daemon=True)
        self._thread.start()

    def send_batch(self, sends: list[Send]) -> None:
        """Wait until the last frame of the batch is due, then send them all."""
        sleep_until(max((emission_time for _, _, emission_time in sends if not math.isnan(emission_time)), default=0))
        numbers = history.pack_numbers(number for number, _, _ in sends)
        digests = history.pack_numbers(history.compute_frame_digest(payload) for _, payload, _ in sends)
        byte_count = sum(len(payload) for _, payload, _ in sends)
        self._recorder.record(
            history.FramesSent(self._run_name, self._sender_id, time.time(), numbers, digests, byte_count)
        )
        for number, payload, emission_time in sends:
            callback = functools.partial(self._note_completion, next(self._send_indexes), number, emission_time)
            if isinstance(self._source, ImageSource) and not math.isnan(emission_time):
                future = self._source.send_frame(self._sender, number)  # `send_image` must store exactly `payload`.
            else:
                future = self._send_payload(number, payload)
            future.add_done_callback(callback)

    def _send_payload(self, number: int, payload: bytes | memoryview) -> Future[None]:
        """Use each way to pass a payload. A pooled buffer that is reused too early then stores the wrong bytes."""
        match random.choice(["view", "list", "copy", "pool"]) if self._mixes_buffers else "view":
            case "list":
                return self._sender.send_frames(number, [bytes(payload)])[0]
            case "copy":
                buffer = bytearray(payload)
                future = self._sender.send_frame(number, buffer)
                buffer[0] ^= 1
                return future
            case "pool":
                view = self._sender.allocate_frame(len(payload))
                view[:] = payload
                return self._sender.send_frame(number, view)
        return self._sender.send_frame(number, payload)

    def close(self) -> None:
        is_flushed, unsaved_ranges = True, []
        try:
            self._sender.close()
        except wedgeline.UnsavedFramesError as error:
            unsaved_ranges = [(numbers.start, numbers.stop) for numbers in error.ranges]
        except wedgeline.UnavailableError:
            is_flushed = False
        close_time = time.time()
        time.sleep(COMPLETION_SECONDS)  # A future wakes its waiters before it runs its callbacks.
        self._is_closed.set()
        self._thread.join()
        self._record_completions()
        causes = {str(cause): size for cause, size in self._sender.get_status().resent_bytes_by_cause.items()}
        self._recorder.record(history.SenderClosed(self._sender_id, close_time, is_flushed, unsaved_ranges, causes))

    def _note_completion(self, send_index: int, number: int, emission_time: float, future: Future[Any]) -> None:
        outcome = classify_error(future.exception())
        now = time.time()
        self._completions.append((outcome, send_index, min(now - emission_time, MAX_LATENCY), now))
        if outcome == Outcome.OK:
            self.acknowledged_numbers.append(number)

    def _record_periodically(self) -> None:
        while not self._is_closed.wait(COMPLETION_SECONDS):
            self._record_completions()

    def _record_completions(self) -> None:
        completions = sorted(self._completions.popleft() for _ in range(len(self._completions)))
        for outcome, group in itertools.groupby(completions, key=lambda completion: completion[0]):
            _, send_indexes, latencies, times = zip(*group, strict=True)
            packed = (
                history.pack_numbers(send_indexes),
                history.pack_numbers(latencies, "e"),
                history.pack_numbers(times, "d"),
            )
            self._recorder.record(history.SendsCompleted(self._sender_id, time.time(), outcome, *packed))


def _alter_payload(payload: memoryview) -> bytes:
    return bytes(payload[:-1]) + bytes([payload[-1] ^ 1])


def _iter_schedule(load: Load, run: Run, partition: Partition, resume_time: float) -> Iterator[tuple[int, float]]:
    """Yield (frame number, emission time). What the detector emitted before `resume_time` is lost."""
    schedule = Schedule(load.frame_rate, load.burst_size)
    for number in range(load.frame_count):
        if number in partition:
            emission_time = run.metadata["start_time"] + schedule.get_emission_seconds(number)
            if emission_time >= resume_time:
                yield number, emission_time


def _stream_frames(context: Context, run: Run, partition: Partition, source: Source, resume_time: float) -> None:
    settings, run_index = context.scenario.senders, run.metadata["run_index"]
    generator = random.Random(f"{context.scenario.seed}/{run_index}/{partition.index}")
    sender = RecordingSender(context, run, partition, source)
    sends: list[Send] = []
    batch_bytes = 0
    for number, emission_time in _iter_schedule(context.scenario.load, run, partition, resume_time):
        if sends and (emission_time - sends[0][2] > BATCH_SECONDS or batch_bytes >= BATCH_BYTES):
            sender.send_batch(sends)
            sends, batch_bytes = [], 0
        if generator.random() < settings.skip_fraction:
            continue
        sends.append((number, source.get_frame(number), emission_time))
        batch_bytes += len(sends[-1][1])
        for fraction, convert in ((settings.duplicate_fraction, bytes), (settings.conflict_fraction, _alter_payload)):
            if generator.random() < fraction and (numbers := sender.acknowledged_numbers):
                old_number = numbers[random.choice([-1, random.randrange(len(numbers))])]
                sends.append((old_number, convert(source.get_frame(old_number)), math.nan))
    if sends:
        sender.send_batch(sends)
    sender.close()


def _fill_gaps(context: Context, run: Run, partition: Partition, source: Source) -> bool:
    """In a new session, send the frames that are not saved. Return whether anything was missing."""
    sender = RecordingSender(context, run, partition, source)
    status = retry_call(run.get_status)
    ranges = [range(gap.first_frame, gap.last_frame + 1) for gap in status.gaps]
    # The gaps of an open run end at the highest frame that was saved or that failed.
    ranges.append(range(status.saved_frame_count + status.missing_frame_count, context.scenario.load.frame_count))
    numbers = [number for number in itertools.chain(*ranges) if number in partition]
    for number in numbers:
        sender.send_batch([(number, source.get_frame(number), math.nan)])
    if context.scenario.senders.conflict_fraction:
        # The new session must also protect the frames of earlier sessions.
        number = partition.index * partition.block_size
        if number < context.scenario.load.frame_count and number not in numbers:
            sender.send_batch([(number, _alter_payload(source.get_frame(number)), math.nan)])
    sender.close()
    return bool(numbers)


def run_sender(context: Context, index: int, resume_time: float) -> None:
    settings = context.scenario.senders
    partition = Partition(index, settings.count, settings.block_size)
    first_frames = context.scenario.load.create_frame_settings(context.scenario.seed, 0)
    load_source(first_frames.to_metadata())  # Computes and caches the images before the first one is due.
    context.create_marker(get_marker_name(context.name, index))
    ended_run_names = set()
    while True:
        for run in context.list_data_runs():
            if run.name in ended_run_names:
                continue
            with context.tolerate_outage(run.name):
                if not (context.find_run(get_marker_name(run.name, index)) or run.get_status(0).is_finished):
                    source = load_source(run.metadata)
                    _stream_frames(context, run, partition, source, resume_time)
                    is_odd_run = run.metadata["run_index"] % 2
                    if settings.fill_gaps == "always" or (settings.fill_gaps == "alternate" and is_odd_run):
                        for _ in range(FILL_PASS_COUNT):
                            if not _fill_gaps(context, run, partition, source):
                                break
                    context.create_marker(get_marker_name(run.name, index))
                ended_run_names.add(run.name)
        time.sleep(POLL_SECONDS)
