"""Deliberate bugs in the rules of stages. Each function takes a `pytest.MonkeyPatch`."""

from msgspec.structs import replace

from wedgeline.registry.model.run import Run
from wedgeline.registry.runs import scheduler, stages
from wedgeline.registry.runs.exclusion import Excluder
from wedgeline.registry.schema import StoredResult


def grant_before_parent_result(monkeypatch):
    monkeypatch.setattr(Run, "attach_parent", lambda *_: None)


def pass_all_frames(monkeypatch):
    monkeypatch.setattr(StoredResult, "decode_hit_frames", lambda _: None)


def trust_incomplete_results(monkeypatch):
    decode_hit_frames = StoredResult.decode_hit_frames
    monkeypatch.setattr(
        StoredResult, "decode_hit_frames", lambda self: decode_hit_frames(replace(self, is_complete=True))
    )


def skip_persisting_non_hits(monkeypatch):
    monkeypatch.setattr(stages, "_save_non_hits", lambda *_: None)


def skip_attaching_after_takeover(monkeypatch):
    monkeypatch.setattr(Excluder, "attach_stages", lambda *_: None)


def ignore_exclusions_of_parent(monkeypatch):
    monkeypatch.setattr(Excluder, "_copy_exclusion", lambda *_: None)


def never_pass_results(monkeypatch):
    monkeypatch.setattr(scheduler, "pass_result_to_stages", lambda *_: None)
