"""Deliberate bugs against the rules of finishing.py. Each function takes a `pytest.MonkeyPatch`."""

from pyroaring import BitMap

from wedgeline.registry.frame_sets.sealing import Sealer
from wedgeline.registry.frame_sets.sessions import Sessions
from wedgeline.registry.model.frame_set import FrameSet
from wedgeline.registry.status import run_status
from wedgeline.registry.status.observer import Observer


def ignore_buffered_frames(monkeypatch):
    monkeypatch.setattr(FrameSet, "compute_accepted_extent", FrameSet._compute_reported_extent)


def end_read_errors_by_timeout(monkeypatch):
    find_blocking_frames = Sealer.find_blocking_frames

    def find_single_copy_frames(self, session):
        return find_blocking_frames(self, session) & self.single_copy_frames.get(session.series, BitMap())

    monkeypatch.setattr(Sealer, "find_blocking_frames", find_single_copy_frames)


def ignore_sealed_senders(monkeypatch):
    monkeypatch.setattr(Sessions, "_index_sender", lambda *_: None)


def ignore_lost_frames(monkeypatch):
    monkeypatch.setattr(run_status, "has_unreadable_data", lambda run: bool(run.lost_result_count))


def trust_uncounted_copies(monkeypatch):
    monkeypatch.setattr(Observer, "are_copies_counted", lambda *_: True)
