"""Deliberate bugs in the handling of copies. Each function takes a `pytest.MonkeyPatch`."""

from tests.simulation.finishing_mutations import end_read_errors_by_timeout
from wedgeline.receiver.inventory import InventoryChanges
from wedgeline.receiver.tasks import TaskTracker
from wedgeline.registry.frame_sets.sealing import Sealer
from wedgeline.registry.model import inventory
from wedgeline.registry.replicas import trimming
from wedgeline.registry.replicas.draining import Drainer
from wedgeline.registry.replicas.orphans import OrphanCollector


def keep_one_copy(monkeypatch):
    monkeypatch.setattr(trimming, "COPY_COUNT", 1)


def confirm_unreadable_copies(monkeypatch):
    finish_task = TaskTracker.finish_task
    monkeypatch.setattr(TaskTracker, "finish_task", lambda self, task, **_: finish_task(self, task, is_confirmed=True))
    monkeypatch.setattr(trimming.Trimmer, "_select_still_kept", lambda _self, _trim, numbers: numbers)


def count_copies_whose_drop_is_pending(monkeypatch):
    monkeypatch.setattr(InventoryChanges, "withhold_records", lambda *_: None)
    monkeypatch.setattr(InventoryChanges, "stop_withholding_records", lambda *_: None)


def drop_objects_that_are_merely_absent(monkeypatch):
    monkeypatch.setattr(OrphanCollector, "_is_in_use", lambda *_: False)


def drain_only_required_records(monkeypatch):
    monkeypatch.setattr(Drainer, "find_unclaimed_records", lambda *_: {})
    monkeypatch.setattr(Drainer, "_holds_needed_copy", Drainer.count_remaining_records)


def seal_without_quarantined_frames(monkeypatch):
    end_read_errors_by_timeout(monkeypatch)
    monkeypatch.setattr(Sealer, "_has_quarantined_frames", lambda *_: False)


def skip_restoration(monkeypatch):
    monkeypatch.setattr(Sealer, "_find_restorable_frames", lambda _: {})


def skip_trimming(monkeypatch):
    monkeypatch.setattr(trimming.Trimmer, "plan_trim", lambda _: None)


def skip_orphan_collection(monkeypatch):
    monkeypatch.setattr(OrphanCollector, "collect_orphans", lambda _: None)


def keep_two_copies_of_metadata(monkeypatch):
    monkeypatch.setattr(inventory, "METADATA_COPY_COUNT", 2)
