"""Deliberate bugs against each rule of the archive. Each function takes a `pytest.MonkeyPatch`."""

from msgspec.structs import replace
from pyroaring import BitMap

from wedgeline.registry.archive import generations, jobs, planning
from wedgeline.registry.archive.destinations import Destinations
from wedgeline.registry.archive.scheduler import ArchiveScheduler
from wedgeline.registry.model.replica_policy import ReplicaPolicy
from wedgeline.registry.retention.discards import DiscardPolicy
from wedgeline.registry.retention.last_copy import LastCopyGuard
from wedgeline.registry.retention.policy import Retention
from wedgeline.registry.schema import StoredResult
from wedgeline.registry.state import State
from wedgeline.registry.status import run_status

# A destination has an identity.


def accept_commits_with_any_marker(monkeypatch):
    commit_job = ArchiveScheduler.commit_job

    def commit_with_registered_marker(self, call, request):
        archive = self._state.copies.archive
        return commit_job(self, call, replace(request, marker_id=archive.marker_id) if archive else request)

    monkeypatch.setattr(ArchiveScheduler, "commit_job", commit_with_registered_marker)


# The files are the truth.


def ignore_absent_frames(monkeypatch):
    record_frames = Destinations.record_frames

    def record_present_frames(self, directory, frames=frozenset(), absent_frames=None):
        record_frames(self, directory, BitMap(frames))

    monkeypatch.setattr(Destinations, "record_frames", record_present_frames)


# Derived files are level-triggered.


def _omit_from_version(monkeypatch, **fields):
    def has_current_files(state, run, directory):
        version = directory and directory.version
        return bool(version) and replace(version, **fields) == replace(
            generations.compute_version(state, run, directory), **fields
        )

    for module in (generations, jobs, planning):
        monkeypatch.setattr(module, "has_current_files", has_current_files)


def omit_frames_from_version(monkeypatch):
    _omit_from_version(monkeypatch, frames_checksum=0)


def omit_results_from_version(monkeypatch):
    _omit_from_version(monkeypatch, result_count=0)


def report_archived_before_derived_files(monkeypatch):
    def has_archived_frames(state, run):
        frames = state.copies.get_frame_copies(run.info.frame_set_id).find_run_frames(run.run_id)
        return run.frame_set.is_closed and run.frame_set.saved <= frames

    monkeypatch.setattr(run_status, "is_archived", has_archived_frames)


# A release needs a verified file and nothing else.


def release_only_processed_wedges(monkeypatch):
    monkeypatch.setattr(Retention, "_needs_unprocessed_wedges", False)


def drop_repeats_of_released_frames(monkeypatch):
    get_droppable_records = ReplicaPolicy.get_droppable_records

    def get_released_records(self, series):
        return (
            self.get_released_frames(series.collection_id)
            if series.holds_frames
            else get_droppable_records(self, series)
        )

    monkeypatch.setattr(ReplicaPolicy, "get_droppable_records", get_released_records)


def keep_repeats_released(monkeypatch):
    monkeypatch.setattr(State, "retain_frames", lambda *_: None)


# One function says whether a last copy may go.


def release_unverified_frames(monkeypatch):
    monkeypatch.setattr(LastCopyGuard, "select_removable_records", lambda _self, _set, _scope, numbers, _: numbers)


def delete_before_adoption(monkeypatch):
    monkeypatch.setattr(LastCopyGuard, "find_obstacle", lambda *_: None)


def discard_unclassified_frames(monkeypatch):
    monkeypatch.setattr(DiscardPolicy, "find_non_hits", lambda _self, _frame_set, frames: frames)


def discard_without_any_hit(monkeypatch):
    monkeypatch.setattr(DiscardPolicy, "has_hits", lambda *_: True)


def discard_after_incomplete_results(monkeypatch):
    decode_hit_frames = StoredResult.decode_hit_frames
    monkeypatch.setattr(
        StoredResult, "decode_hit_frames", lambda self: decode_hit_frames(replace(self, is_complete=True))
    )
