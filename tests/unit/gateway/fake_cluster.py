"""The calls that a gateway makes to a cluster, on runs in memory. Each call takes effect at once."""

import itertools
import threading
from types import SimpleNamespace

import msgspec

from wedgeline.errors import FrameConflictError, FrameRefusedError, InvalidRequestError, RunExistsError
from wedgeline.protocol import control


class FrameSet:
    def __init__(self):
        self.frames = {}
        self.reported_gaps = set()
        self.series_dates = []
        self.is_finished = self.is_uncertain = self.has_unordered_frames = False
        self.final_count = self.finish_reason = None
        self.withdrawn_reasons = []  # Of the undeclared finishes that a new frame has followed.

    def get_extent(self):
        return max([-1, *self.frames, *self.reported_gaps]) + 1 if self.final_count is None else self.final_count


class FakeSender:
    def __init__(self, frame_set):
        self._frame_set = frame_set
        if frame_set.is_uncertain:  # The finishes of a gateway last until the next sender.
            frame_set.is_finished = False

    def attach_buffer(self, _, on_outcome):
        self._on_outcome = on_outcome

    def send_frame(self, number, payload, copy):
        frame_set, error = self._frame_set, None
        if frame_set.is_uncertain and number not in frame_set.frames:
            frame_set.withdrawn_reasons.append(frame_set.finish_reason)
        if frame_set.final_count is not None and number >= frame_set.final_count:
            error = FrameRefusedError(f"frame {number} is past the frame count")
        elif frame_set.frames.setdefault(number, payload) != payload:
            error = FrameConflictError(f"frame {number} has other bytes")
        elif frame_set.final_count is None:
            frame_set.is_finished = frame_set.is_uncertain = False
        self._on_outcome([number], [payload], error)

    def send_frames(self, first_frame, payloads, copy):
        for number, payload in enumerate(payloads, first_frame):
            self.send_frame(number, payload, copy)

    def report_gaps(self, numbers, _):
        self._frame_set.reported_gaps.update(numbers)

    def get_status(self):
        return SimpleNamespace(problem=None)

    def wait_for_outcomes(self):
        pass

    def close(self):
        pass


class FakeRun:
    def __init__(self, name, processor, metadata, attachments, info, frame_set):
        self.name, self.processor, self.metadata, self.attachments = name, processor, metadata, attachments
        self.info, self.frame_set = info, frame_set
        self.wedge_size = 100
        self.pause_reason = self.finish_object = None

    def call_when_bound(self, callback):
        callback()

    def open_sender(self, *_, **__):
        return FakeSender(self.frame_set)

    def read_frame(self, number, _):
        return self.frame_set.frames.get(number)

    def finish(self, frame_count=None, reason=None, timeout=None, **_):
        frame_set, extent = self.frame_set, self.frame_set.get_extent()
        if frame_count is not None and (frame_count < extent or frame_set.final_count not in (None, frame_count)):
            raise InvalidRequestError(f"frame_count is {frame_count}, but the extent is {extent}")
        if frame_count is not None or extent == self.info.expected_frame_count:
            frame_set.final_count = extent if frame_count is None else frame_count
        frame_set.is_finished, frame_set.is_uncertain = True, frame_set.final_count is None
        frame_set.finish_reason = reason

    def get_status(self, *_):
        frame_set, extent = self.frame_set, self.frame_set.get_extent()
        missing_numbers = sorted(set(range(extent)) - set(frame_set.frames))
        return SimpleNamespace(
            name=self.name,
            is_finished=frame_set.is_finished,
            is_frame_count_provisional=frame_set.is_uncertain,
            pause_reason=self.pause_reason,
            has_unordered_frames=frame_set.has_unordered_frames,
            series_dates=frame_set.series_dates,
            incomplete_frame_count=0,
            finish_reason=frame_set.finish_reason if frame_set.is_finished else None,  # A new sender deletes it.
            frame_count=extent if frame_set.is_finished else None,
            saved_frame_count=len(frame_set.frames),
            missing_frame_count=len(missing_numbers),
            gaps=[SimpleNamespace(first_frame=number, last_frame=number) for number in missing_numbers],
            lost_frames=[],
            discarded_frame_count=0,
            sender_count=0,
        )


class FakeClient:
    run_class = FakeRun

    def __init__(self):
        self.runs = []
        self.registry = self.records = self
        self.reset_event = threading.Event()
        self._run_ids = itertools.count(1)

    def write_object(self, *_):
        """A stored finish has no effect, because the registry is never down."""

    def describe_problems(self):
        return "an outage"

    def call(self, request, *_):
        """Answer the only three requests that a writer sends itself."""
        if isinstance(request, control.ReserveFinish):
            return control.FinishReservation(1)
        run = next(run for run in self.runs if run.info.run_id == request.run_id)
        if isinstance(request, control.RecordSeriesFacts):
            run.frame_set.has_unordered_frames |= request.has_unordered_frames
            run.frame_set.series_dates = max(
                run.frame_set.series_dates, request.series_dates, key=lambda dates: (len(dates), len(set(dates)))
            )
        else:
            for other in (each for each in self.runs if each.frame_set is run.frame_set):
                other.pause_reason = request.reason
        return control.Done()

    start_call = call

    def list_runs(self, *_):
        return list(self.runs)

    def get_status(self, *_):
        return SimpleNamespace(free_frame_bytes=1 << 50, runs=[run.get_status() for run in self.runs])

    def create_run(self, name, processor, metadata, attachments, expected_frame_count, source=None, **_):
        if any(run.name == name for run in self.runs):
            raise RunExistsError(f"run {name} exists")
        run_id = next(self._run_ids)
        info = SimpleNamespace(
            run_id=run_id,
            frame_set_id=source.info.frame_set_id if source else run_id,
            parent_run_id=None,
            primaries=[],
            expected_frame_count=expected_frame_count,
        )
        frame_set = source.frame_set if source else FrameSet()
        self.runs.append(run := self.run_class(name, processor, dict(metadata), dict(attachments), info, frame_set))
        return run

    def start_run(self, request, attachments, _, has_unordered_frames, turn):
        """Create a run as `GrantPool.start_run` does."""
        metadata, used_names = msgspec.json.decode(request.metadata_json), {run.name for run in self.runs}
        names = (f"{request.name}.{number}".removesuffix(".1") for number in itertools.count(1))
        name = next(name for name in names if name not in used_names)
        run = self.create_run(name, request.processor, metadata, attachments, request.expected_frame_count)
        run.frame_set.has_unordered_frames = has_unordered_frames
        return run

    def register_run(self, _, request, attachments, timeout=None, stages=(), source=None):
        """Create a run over the frames of another. The first argument of the real function is the registry."""
        source_id = source.run_id if source else request.source_run_id
        source = next(run for run in self.runs if run.info.run_id == source_id)
        metadata = msgspec.json.decode(request.metadata_json)
        count = request.expected_frame_count
        return self.create_run(request.name, request.processor, metadata, attachments, count, source)
