"""Deliberate bugs in the rules of stages. Each function takes a `pytest.MonkeyPatch`."""

from msgspec.structs import replace

from wedgeline.protocol.control import NON_HIT_REASON
from wedgeline.registry.batches import BatchQueue
from wedgeline.registry.model.run import Run
from wedgeline.registry.runs import scheduler, stages
from wedgeline.registry.schema import ExclusionRecord, StoredResult
from wedgeline.registry.state import State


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
    put_record = BatchQueue.put_record

    def put_other_record(self, record):
        if not (isinstance(record, ExclusionRecord) and record.reason == NON_HIT_REASON):
            put_record(self, record)

    monkeypatch.setattr(BatchQueue, "put_record", put_other_record)


def skip_attaching_after_takeover(monkeypatch):
    monkeypatch.setattr(State, "attach_stages", lambda *_: None)


def ignore_exclusions_of_parent(monkeypatch):
    def pass_non_hits(state, parent, wedge_index, hit_frames):
        with monkeypatch.context() as patch:
            patch.setattr(parent.exclusions, "by_reason", {})
            stages.pass_result_to_stages(state, parent, wedge_index, hit_frames)

    monkeypatch.setattr(scheduler, "pass_result_to_stages", pass_non_hits)


def never_pass_results(monkeypatch):
    monkeypatch.setattr(scheduler, "pass_result_to_stages", lambda *_: None)
