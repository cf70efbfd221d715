"""Takes back from the archive what the registry has forgotten through `registry restore` or `registry recover`.

The registry may have forgotten runs, saved frames, and the release of frames and results that no receiver has any more.

1. A scan job lists the descriptions of the runs in the archive. A forgotten run returns, open and without results.
2. The recovery epoch is part of each version, so every run gets a run job. It lists the frames in the wedge files.
3. Each file with a frame that the registry has not recorded there, or that the receivers lack, gets a wedge job.

Only a verified record that no receiver can read is marked as released, so adoption frees no space. A record that a
receiver holds is adopted from there, by sealing.
"""

import numpy as np
from msgspec.structs import replace
from pyroaring import BitMap

from wedgeline.protocol import control
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.records import ID_COUNTER_BITS, RecordSet
from wedgeline.registry import bitmaps, schema
from wedgeline.registry.frame_sets.forgotten import has_recovered_files, is_placeholder
from wedgeline.registry.model.frame_set import FrameSet, Rows, select_rows
from wedgeline.registry.model.replica_policy import Inventory
from wedgeline.registry.model.run import Run
from wedgeline.registry.parking import TopicKind
from wedgeline.registry.retention.policy import Retention
from wedgeline.registry.state import State

MAX_UNADOPTED_RUN_COUNT = 100


def _collect_frames(inventory: Inventory, frame_set: FrameSet) -> BitMap:
    """Return the frames of `frame_set` in `inventory`, except for copies that are known to conflict."""
    return bitmaps.compute_union(
        numbers - frame_set.conflicts[series.origin].numbers if series.origin in frame_set.conflicts else numbers
        for series, numbers in inventory.items()
        if series.collection_id == frame_set.frame_set_id and series.holds_frames
    )


class Adopter:
    def __init__(self, state: State, retention: Retention) -> None:
        self._state = state
        self._retention = retention

    def predates_recovery(self, collection_id: int) -> bool:
        return collection_id >> ID_COUNTER_BITS < self._state.head.recovery_epoch

    def _may_be_forgotten(self, run_id: int) -> bool:
        archive = self._state.copies.archive
        is_deleted = run_id in self._state.tombstones or (archive and run_id <= archive.deleted_id_bound)
        is_damaged = run_id in self._state.damaged_records.collection_ids
        return self.predates_recovery(run_id) and not is_deleted and not is_damaged

    def list_forgotten_runs(self, names: dict[int, str], undescribed_directories: dict[str, int]) -> list[str]:
        """Return the first `names`, which are by run id, and directory names of runs that the registry forgot."""
        known_ids = {run_id for run_id, run in self._state.runs.items() if not is_placeholder(run.info)}
        run_ids = sorted(filter(self._may_be_forgotten, names.keys() - known_ids))
        directory_names = sorted(
            name
            for name, frame_set_id in undescribed_directories.items()
            if self._may_be_forgotten(frame_set_id) and not self._is_known_directory(name, frame_set_id)
        )
        return list(dict.fromkeys([*(names[run_id] for run_id in run_ids), *directory_names]))[:MAX_UNADOPTED_RUN_COUNT]

    def _is_known_directory(self, name: str, frame_set_id: int) -> bool:
        """Whether it belongs to a run that the registry has, or to a deleted one whose frames remain."""
        if (frame_set := self._state.frame_sets.get(frame_set_id)) is None:
            return False
        records = self._state.copies.get_frame_copies(frame_set_id).list_archive_directories()
        run_names = {run.info.archive_name for run in self._state.list_runs(frame_set)}
        return name.partition("@")[0] in run_names or any(record.name == name for record in records)

    def adopt_run(self, info: control.RunInfo, creation_time: float) -> None:
        state = self._state
        if not self._may_be_forgotten(info.run_id) or info.frame_set_id in state.tombstones:
            return
        if info.frame_set_id in state.damaged_records.collection_ids:
            return
        # `ForgottenRuns` can have been first. Its run has no results, and a guess for its id, which can be wrong.
        known = state.runs.get(info.run_id)
        if known and (known.info.name == info.name or not is_placeholder(known.info)):
            return
        frame_set = state.frame_sets.get(info.frame_set_id)
        runs = state.list_runs(frame_set) if frame_set else []
        if is_placeholder(info) and not all(has_recovered_files(run.info) for run in runs):
            return  # A job from before the recovery has met this placeholder under its guessed id, and described it.
        if known and known.info.frame_set_id != info.frame_set_id:
            self._remove_placeholder(known)
            other_info = replace(known.info, run_id=state.allocate_id(), attachments={})
            state.batches.put_record(
                state.add_run(replace(known.record, run_id=other_info.run_id, info=other_info)).record
            )
        for run in () if has_recovered_files(info) else runs:
            if is_placeholder(run.info):
                self._remove_placeholder(run)
        if frame_set is None:
            frame_set = state.add_frame_set(schema.FrameSetRecord(info.frame_set_id, info.primaries))
            state.batches.put_record(frame_set.record)
        self._retention.cancel_discards(frame_set)  # First, so that it is durable whenever the run is.
        info = state.find_unused_name(info)
        state.batches.put_record(state.add_run(schema.RunRecord(info.run_id, info, creation_time)).record)
        self._retention.restore_exclusions(state.runs[info.run_id])

    def _remove_placeholder(self, run: Run) -> None:
        self._state.parked.notify_kinds(*TopicKind)
        self._state.remove_run(run)
        self._state.locations.stop_requiring_collection(run.run_id)
        self._state.batches.delete_key(run.record.key)
        self._state.batches.delete_prefix(schema.ExclusionRecord.format_key(run.run_id))

    def _may_adopt(self, collection_id: int, is_verified: bool = True) -> bool:
        """A receiver that is down may hold the record, and would drop it. That needs `--release`, and the bytes.

        A stub suffices while only one failure domain is absent: the other copy of its frame would be on a live
        receiver, unless the frame was released.
        """
        locations, archive = self._state.locations, self._state.copies.archive
        absent_domains = {receiver.info.failure_domain for receiver in locations.list_absent_receivers()}
        may_drop = (is_verified or len(absent_domains) == 1) and archive is not None and archive.releases_frames
        is_known = locations.has_all_inventories() and (locations.is_loss_final or may_drop)
        return self.predates_recovery(collection_id) and is_known

    def find_lost_frames(self, frame_set: FrameSet) -> BitMap:
        """Return the saved frames whose release may have been forgotten."""
        is_adoptable = self._may_adopt(frame_set.frame_set_id)
        return self._state.locations.find_lost_frames(frame_set.frame_set_id) if is_adoptable else BitMap()

    def has_lost_objects(self, run: Run) -> bool:
        locations = self._state.locations
        return self._may_adopt(run.run_id) and not locations.lost.keys().isdisjoint(locations.list_series(run.run_id))

    def adopt_frames(self, frame_set: FrameSet, frames: BitMap, stub_frames: BitMap, unsaved_rows: Rows) -> None:
        """`frames` and `stub_frames` were just read back from a file. `unsaved_rows` has those that were not saved."""
        state, frame_set_id = self._state, frame_set.frame_set_id
        if not self._may_adopt(frame_set_id):
            return
        stub_frames = stub_frames if self._may_adopt(frame_set_id, is_verified=False) else BitMap()
        listed_frames = bitmaps.convert_to_bitmap(unsaved_rows["number"])
        absent_frames = (listed_frames - frame_set.saved) | (self.find_lost_frames(frame_set) - listed_frames)
        adopted_frames = absent_frames & (frames | stub_frames)
        for receiver in state.locations.receivers.values() if adopted_frames else ():
            if receiver.is_readable:
                adopted_frames -= _collect_frames(receiver.inventory, frame_set)
            if receiver.is_retrying_reads:  # An unreadable copy may yet be better than a stub, but not than a frame.
                adopted_frames -= _collect_frames(receiver.quarantined, frame_set) - frames
        if not adopted_frames:
            return
        # Saved first: after a takeover between the two steps, these are lost frames, and the job is repeated.
        if len(rows := unsaved_rows[np.isin(unsaved_rows["number"], adopted_frames.to_array())]):
            state.save_frames(frame_set, state.allocate_id(), rows, [])
        if discarded_frames := adopted_frames - frames:
            self._retention.exclude_discarded_frames(frame_set, discarded_frames)
            state.copies.get_frame_copies(frame_set_id).discarded.update_numbers(state.batches, discarded_frames)
        state.release_frames(frame_set, adopted_frames)

    def adopt_corrupt_frames(self, frame_set: FrameSet, numbers: BitMap, rows: Rows) -> None:
        """Save the forgotten frames among `numbers` that a file lists with `rows`, but that failed verification.

        They are not released, so they count as lost until the file is put back or they are sent again.
        """
        frames = (bitmaps.convert_to_bitmap(rows["number"]) & numbers) - frame_set.saved
        if not frames or not self._may_adopt(frame_set.frame_set_id):
            return
        for receiver in self._state.locations.receivers.values():
            if receiver.is_readable:
                frames -= _collect_frames(receiver.inventory, frame_set)
        if frames:
            self._state.save_frames(frame_set, self._state.allocate_id(), select_rows(rows, frames), [])

    def exclude_discards(self, frame_set: FrameSet) -> None:
        """Call when the adoption of `frame_set` ends. Until then a discarded frame can be a forgotten repeat."""
        copies, runs = self._state.copies.get_frame_copies(frame_set.frame_set_id), self._state.list_runs(frame_set)
        discarded_frames = bitmaps.compute_union(map(copies.find_unexcluded_discards, runs))
        self._retention.exclude_discarded_frames(frame_set, discarded_frames)

    def check_frame_count(self, frame_set: FrameSet, file_frames: BitMap) -> None:
        """A run can have been finished while the registry had forgotten the archive itself, and so did not wait."""
        record = frame_set.record
        if record.frame_count is not None and file_frames and file_frames.max() >= record.frame_count:
            record.is_frame_count_uncertain = True
            self._state.batches.put_record(record)

    def _is_forgotten_generation(self, run: Run, generation: int) -> bool:
        archive, copies = self._state.copies.archive, self._state.copies.get_frame_copies(run.info.frame_set_id)
        directory = copies.find_directory(run.info, archive.archive_id) if archive else None
        return self.predates_recovery(generation) and not (directory and generation <= directory.generation)

    def adopt_extent(self, run: Run, generation: int, frame_count: int) -> None:
        """Make a derived count cover that of a forgotten master file, the only record of gaps after the last frame."""
        record = run.frame_set.record
        is_higher = record.frame_count is None and frame_count > record.sender_extent
        if is_higher and self._is_forgotten_generation(run, generation):
            record.sender_extent = min(frame_count, MAX_FRAME_COUNT)
            self._state.batches.put_record(record)

    def adopt_uncertainty(self, run: Run, generation: int) -> None:
        """Take `is_frame_count_uncertain` from the master file with `generation`, if a recovery has forgotten that.

        Any other master file shows a state that the registry knows, and a caller may have confirmed the count since.
        """
        state, record = self._state, run.frame_set.record
        if not self._is_forgotten_generation(run, generation):
            return
        if generation >> ID_COUNTER_BITS < record.confirmed_epoch:
            return
        record.is_frame_count_uncertain = True
        if record.pending_finish:
            record.pending_finish = replace(record.pending_finish, may_lack_last_frames=True)
        state.batches.put_record(record)
        state.changed_run_ids.update(run.frame_set.run_ids)

    def adopt_objects(self, run: Run, verified_objects: list[RecordSet]) -> None:
        for records in verified_objects if self.has_lost_objects(run) else ():
            if records.series.collection_id == run.run_id:
                lost_numbers = self._state.locations.lost.get(records.series, BitMap())
                self._state.release_objects(records.series, lost_numbers & records.decode_numbers())
