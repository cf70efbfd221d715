"""Deliberate bugs that the seeds with a disorderly operator catch. Each function takes a `pytest.MonkeyPatch`."""

from msgspec.structs import replace
from pyroaring import BitMap

from wedgeline.protocol import control
from wedgeline.protocol.records import decode_bitmap
from wedgeline.registry import bitmaps
from wedgeline.registry.frame_sets.opening import SessionOpener
from wedgeline.registry.model.frame_set import FrameSet
from wedgeline.registry.model.run import Run
from wedgeline.registry.runs.exclusion import Excluder
from wedgeline.registry.runs.finishing import Finisher
from wedgeline.registry.runs.scheduler import Scheduler
from wedgeline.registry.state import State


def declare_every_count(monkeypatch):
    monkeypatch.setattr(
        Finisher, "_have_writers_declared", staticmethod(lambda _frame_set, finish, *_: not finish.may_lack_last_frames)
    )


def ignore_doubt_of_caller(monkeypatch):
    finish_run = Finisher.finish_run
    monkeypatch.setattr(
        Finisher,
        "finish_run",
        lambda self, call, request: finish_run(self, call, replace(request, may_lack_last_frames=False)),
    )


def show_provisional_count_as_certain(monkeypatch):
    monkeypatch.setattr(FrameSet, "is_frame_count_uncertain", False)


def refuse_frames_past_provisional_count(monkeypatch):
    open_session = SessionOpener.open_session

    def open_limited_session(self, call, request):
        frame_set = self._state.get_sender_run(request.run_id, request.frame_set_id).frame_set
        frame_count, reply = frame_set.frame_count, open_session(self, call, request)
        return replace(reply, frame_count=frame_count) if isinstance(reply, control.SessionOpened) else reply

    monkeypatch.setattr(SessionOpener, "open_session", open_limited_session)


def copy_optional_frames(monkeypatch):
    exclude_frames = Excluder.exclude_frames

    def exclude_for_good(self, call, request):
        reply = exclude_frames(self, call, request)
        if request.frames is None and isinstance(reply, control.ExcludedFrames):
            run = self._state.runs[request.run_id]
            frames = decode_bitmap(reply.frames) - bitmaps.expand_blocks(run.granted, run.info.wedge_size)
            self.add_exclusion(run, frames, request.reason, frames)
        return reply

    monkeypatch.setattr(Excluder, "exclude_frames", exclude_for_good)


def forget_omitted_frames_at_commit(monkeypatch):
    monkeypatch.setattr(Scheduler, "_exclude_omitted_frames", lambda *_: None)


def hide_late_frames(monkeypatch):
    monkeypatch.setattr(Run, "find_late_frames", lambda _: BitMap())


def forget_watermark_of_withdrawn_count(monkeypatch):
    withdraw_frame_count = State.withdraw_frame_count

    def withdraw_count_and_watermark(self, frame_set):
        withdraw_frame_count(self, frame_set)
        for run in self.list_runs(frame_set):
            run.watermark = 0

    monkeypatch.setattr(State, "withdraw_frame_count", withdraw_count_and_watermark)


def ignore_corrections(monkeypatch):
    monkeypatch.setattr(Finisher, "_is_correction", staticmethod(lambda *_: False))
