"""The state that the parts of the state machine share, and the changes that more than one of them makes."""

from collections import Counter, OrderedDict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace
from pyroaring import BitMap, BitMap64

from wedgeline.errors import RunNotFoundError
from wedgeline.protocol.control import FailedFrames, RunInfo
from wedgeline.protocol.placement import Membership, ReceiverInfo, list_primaries
from wedgeline.protocol.records import ID_COUNTER_BITS, RecordTable, Series, decode_bitmap
from wedgeline.protocol.status import UNREPORTED_REASON
from wedgeline.registry import bitmaps
from wedgeline.registry.batches import BatchQueue
from wedgeline.registry.changes import ChangeFeed
from wedgeline.registry.clock import Clock
from wedgeline.registry.damaged_records import DamagedRecords
from wedgeline.registry.history import History
from wedgeline.registry.model.copies import FileCopies
from wedgeline.registry.model.frame_set import (
    FrameSet,
    Rows,
    count_bytes,
    parse_rows,
    select_rows,
    sort_unique_rows,
)
from wedgeline.registry.model.gateways import GatewayTable
from wedgeline.registry.model.grants import GrantTable
from wedgeline.registry.model.inventory import Locations
from wedgeline.registry.model.lost_results import LostResults
from wedgeline.registry.model.packed_parts import PartCache
from wedgeline.registry.model.row_recovery import RowRecovery
from wedgeline.registry.model.run import Run, count_inline_bytes
from wedgeline.registry.parking import ParkedCalls, TopicKind
from wedgeline.registry.quota import QuotaUsage
from wedgeline.registry.run_index import RunIndex
from wedgeline.registry.schema import (
    FrameLogRecord,
    FrameSetRecord,
    Head,
    MembershipRecord,
    ReleasedObjectsRecord,
    RunRecord,
)
from wedgeline.registry.timer_failures import TimerFailures


@dataclass(frozen=True)
class Settings:
    receivers: list[ReceiverInfo]  # The membership of a new registry.
    repair_delay: float
    pack_delay: float
    admin_key: bytes = field(repr=False)
    # This timeout counts from the last new attachment of a run that is not created yet.
    reservation_timeout: float = 60.0
    part_frame_count: int = 1 << 17
    part_wedge_count: int = 1000
    # A part up to this size stays in its summary. On the receivers it would take five files of 12 kB.
    max_inline_part_size: int = 2048
    # etcd holds at most this many bytes of inline results. Further results must be stored on the receivers.
    max_inline_bytes: int = 64 << 20
    scrub_interval: float = 5.0  # The least time between two checks of archive files.
    object_threshold: float = 0.05  # Below this share of a receiver's space, results and attachments are not released.


@dataclass
class StoreStatus:
    """What the coordinator last saw of etcd, the standbys and its own timers. It outlives a takeover."""

    members: dict[str, bool] = field(default_factory=dict)
    # This maps a node name to the corruption that its launch guard has found.
    corrupt_members: dict[str, str] = field(default_factory=dict)
    size_bytes: int = 0
    silent_standbys: list[str] = field(default_factory=list)
    relayed_client_count: int = 0  # This counts the clients that reach this coordinator only through a standby.
    quota: QuotaUsage = field(default_factory=QuotaUsage)
    timer_failures: TimerFailures = field(default_factory=TimerFailures)


class AppliedRows(NamedTuple):
    numbers: BitMap
    repeats: BitMap  # These `numbers` were saved before.
    byte_count: int
    new_bytes: int  # This part of `byte_count` belongs to the frames that are no `repeats`.


class State:
    def __init__(self, head: Head, settings: Settings, clock: Clock, batches: BatchQueue) -> None:
        self.head = head  # This is the head that the takeover wrote.
        self.settings = settings
        self.clock = clock
        self.batches = batches
        self.history = History(head, batches)
        # Each takeover starts a new epoch, so the counter needs no persistence.
        self.next_id = head.position.epoch << ID_COUNTER_BITS
        self.runs: dict[int, Run] = {}
        self.runs_by_name: dict[str, Run] = {}
        self.run_ids = BitMap64()  # These are the keys of `runs`, in ascending order.
        self.undescribed_run_ids: set[int] = set()  # The coordinator has yet to store the descriptors of these runs.
        self.frame_sets: dict[int, FrameSet] = {}
        self.grants = GrantTable(batches)
        self.gateways = GatewayTable(batches)
        self.changes = ChangeFeed(batches.written_ids, self.runs, self.frame_sets)
        self.run_index = RunIndex(self.changes, self.runs)
        self.tombstones: set[int] = set()
        self.deleted_id_bound = 0  # The highest id whose tombstone was removed.
        self.damaged_records = DamagedRecords()
        self.membership = Membership(0, [], head.registry_id)
        self.locations = Locations(self.changes.collection_ids, head.first_intact_epoch)
        self.copies = FileCopies()
        # These frame sets have changed since the states of all their wedges were last derived.
        self.changed_frame_set_ids: set[int] = set()
        # These runs, keyed by id, have an empty wedge that is not skipped yet.
        self._skipping_runs: dict[int, Run] = {}
        self.part_cache = PartCache(clock, self.locations)
        self.row_recovery = RowRecovery(self.locations)
        self.lost_results = LostResults(clock, self.locations, self.runs)
        self.parked = ParkedCalls()
        self.connection_counts: Counter[str] = Counter()  # The counts are keyed by client id.
        # This maps a collection id to the time of its last frame or result that is not packed, oldest first.
        self.change_times: OrderedDict[int, float] = OrderedDict()
        self.inline_bytes = 0  # The inline results that are not packed have this many bytes.

    def allocate_id(self) -> int:
        self.next_id += 1
        return self.next_id - 1

    def record_unpacked_change(self, collection_id: int) -> None:
        self.change_times[collection_id] = self.clock.service
        self.change_times.move_to_end(collection_id)

    def get_run(self, key: int | str) -> Run:
        run = self.runs_by_name.get(key) if isinstance(key, str) else self.runs.get(key)
        if run is not None:
            return run
        if key in self.damaged_records.collection_ids or key in self.damaged_records.run_names:
            raise RunNotFoundError(f"run {key} is unavailable: the registry's {self.damaged_records.describe_errors()}")
        if isinstance(key, str):
            raise RunNotFoundError(f"no run is named {key!r:.200}; `wedgeline run list` shows the names")
        raise RunNotFoundError(f"run {key} was deleted, or was never created")

    def get_sender_run(self, run_id: int, frame_set_id: int | None) -> Run:
        """Return the run of an open sender, or after its deletion, the oldest run that still has its frames."""
        frame_set = self.frame_sets.get(frame_set_id or 0)
        return self.get_run(min(frame_set.run_ids) if frame_set and run_id not in self.runs else run_id)

    def add_frame_set(self, record: FrameSetRecord) -> FrameSet:
        frame_set = self.frame_sets[record.frame_set_id] = FrameSet(record, self.part_cache, self.row_recovery)
        frame_set.last_frame_time = self.clock.service
        return frame_set

    def add_run(self, record: RunRecord) -> Run:
        frame_set = self.frame_sets[record.info.frame_set_id]
        run = self.runs[record.run_id] = self.runs_by_name[record.info.name] = Run(
            record, frame_set, self.part_cache, self.runs
        )
        frame_set.run_ids.append(run.run_id)
        self.grants.newest_run_id = max(self.grants.newest_run_id, run.run_id)
        self.run_ids.add(run.run_id)
        run.idle_start_time = self.clock.service
        self.locations.require_metadata(run.info.attachments.values(), self.batches.position)
        if record.descriptor:
            self.locations.require_metadata([record.descriptor], self.batches.position)
        if record.needs_descriptor:
            self.undescribed_run_ids.add(run.run_id)
        self.changed_frame_set_ids.add(frame_set.frame_set_id)
        self.notify_run_waiters(run)
        return run

    def find_unused_name(self, info: RunInfo) -> RunInfo:
        """Return `info` with a name that no run has. The names of its files stay."""
        while info.name in self.runs_by_name or info.name in self.damaged_records.run_names:
            original_run = info.file_run_name, info.file_wedge_size
            info = replace(info, name=f"{info.name}+", original_run=original_run, first_name=info.archive_name)
        return info

    def attach_stages(self, frame_set: FrameSet) -> None:
        """Link each stage over `frame_set` with its parent. Call when the wedge records of both are loaded."""
        for run in self.list_runs(frame_set):
            if run.parent is None and (parent_run_id := run.info.parent_run_id) and parent_run_id in frame_set.run_ids:
                run.attach_parent(self.runs[parent_run_id])

    def remove_run(self, run: Run) -> None:
        self.inline_bytes -= count_inline_bytes(run.committed)
        run.detach_parent()
        for stage in list(run.stages):
            stage.detach_parent()
            stage.idle_start_time = self.clock.service
            self.notify_run_waiters(stage)
        del self.runs[run.run_id], self.runs_by_name[run.info.name]
        self.run_ids.remove(run.run_id)
        self.run_index.remove_run(run)
        run.frame_set.run_ids.remove(run.run_id)
        self.undescribed_run_ids.discard(run.run_id)
        self.changes.collection_ids.add(run.frame_set.frame_set_id)
        self.changes.distribute_changes()
        self.changed_frame_set_ids.add(run.frame_set.frame_set_id)

    def iter_runs(self, after_run_id: int) -> Iterator[Run]:
        """Yield the runs with a higher id than `after_run_id`, oldest first."""
        return map(self.runs.__getitem__, bitmaps.iter_from(self.run_ids, after_run_id + 1))

    def list_runs(self, frame_set: FrameSet) -> list[Run]:
        return [self.runs[run_id] for run_id in frame_set.run_ids]

    def notify_run_waiters(self, run: Run) -> None:
        """Wake the calls that a change to `run` may let through."""
        self.changes.collection_ids.add(run.run_id)
        if not self.parked.by_topic:
            return
        self.parked.notify_topic(TopicKind.RESULT, run.run_id)
        if run.info.processor is not None and (run.ready or run.waiting):
            self.parked.notify_topic(TopicKind.CLAIM, run.info.processor)
        if run.is_drained:
            self.parked.notify_topic(TopicKind.DRAINED, run.run_id)

    def notify_frame_set_waiters(self, frame_set: FrameSet) -> None:
        """Call after a change to the sessions, the frame count or the exclusions of `frame_set`."""
        frame_set.version += 1
        self.changed_frame_set_ids.add(frame_set.frame_set_id)
        self.parked.notify_topic(TopicKind.FINISH, frame_set.frame_set_id)
        self.parked.notify_topic(TopicKind.SESSION, frame_set.frame_set_id)
        for run_id in frame_set.run_ids:
            self.notify_run_waiters(self.runs[run_id])

    def _apply_rows(self, frame_set: FrameSet, session_id: int, rows: Rows) -> AppliedRows:
        """Add sorted, unique rows in memory.

        A frame that was saved before moves to the address in this session.
        """
        numbers = bitmaps.convert_to_bitmap(rows["number"])
        if repeats := numbers & frame_set.saved:
            self.locations.stop_requiring_frames(frame_set.frame_set_id, numbers)
        series, byte_count = Series(frame_set.frame_set_id, session_id), count_bytes(rows)
        self.locations.require_records(series, numbers, byte_count, self.batches.position)
        return AppliedRows(numbers, repeats, byte_count, frame_set.add_rows(rows, numbers, byte_count))

    def restore_frames(self, record: FrameLogRecord) -> None:
        frame_set = self.frame_sets[record.frame_set_id]
        frame_set.add_failures(record.failures)
        changes = [
            self._apply_rows(frame_set, session_id, sort_unique_rows(parse_rows(table)))
            for session_id, table in record.tables.items()
        ]
        numbers = bitmaps.compute_union(each.numbers for each in changes)
        frame_set.log.restore_record(record, numbers, sum(each.new_bytes for each in changes))
        self.record_unpacked_change(record.frame_set_id)

    def save_recovered_rows(self, descriptions: list[RecordTable]) -> None:
        """Append to the frame log the rows that `row_recovery` has asked a receiver for."""
        for description in descriptions:
            series, rows = description.series, sort_unique_rows(parse_rows(description.table))
            if numbers := self.row_recovery.take_requested_frames(series, bitmaps.convert_to_bitmap(rows["number"])):
                frame_set, rows = self.frame_sets[series.collection_id], select_rows(rows, numbers)
                frame_set.rows.put_rows(rows, numbers)
                frame_set.log.append_report(self.batches, {series.origin: rows.tobytes()}, [], numbers, 0)
                self.batches.end_group()
                self.record_unpacked_change(series.collection_id)

    def save_frames(self, frame_set: FrameSet, session_id: int, rows: Rows, failures: list[FailedFrames]) -> None:
        """Make sorted, unique rows durable, and release the wedges that they fill."""
        previous_extent = frame_set.extent
        frame_set.add_failures(failures)
        if failures:
            frame_set.failure_time = self.clock.service
        numbers, repeats, byte_count, new_bytes = self._apply_rows(frame_set, session_id, rows)
        frame_set.log.append_report(self.batches, {session_id: rows.tobytes()}, failures, numbers, new_bytes)
        self.record_unpacked_change(frame_set.frame_set_id)
        if len(rows):
            frame_set.last_frame_time = self.clock.service
            frame_set.frame_rate.add_amount(self.clock.monotonic, len(rows))
            frame_set.byte_rate.add_amount(self.clock.monotonic, byte_count)
        if changed_frames := bitmaps.compute_union([numbers, *(decode_bitmap(each.frames) for each in failures)]):
            # Earlier numbers become gaps when the extent rises, and an ancestor's exclusion may make them optional.
            first_frame, last_frame = min(changed_frames.min(), previous_extent), changed_frames.max()
            for run in self.list_runs(frame_set):
                self.update_wedges(run, first_frame, last_frame)
            if frame_set.is_finished:  # The frames can raise a provisional count, or outdate the close of a sender.
                self.changed_frame_set_ids.add(frame_set.frame_set_id)
        # The repeats are retained last, so that the stored state requires what is not released.
        if repeats:
            self.retain_frames(frame_set, repeats)

    def retain_frames(self, frame_set: FrameSet, numbers: BitMap) -> None:
        """Cancel the release and the discard of frames that were stored again, and prevent any later discard."""
        copies = self.copies.get_frame_copies(frame_set.frame_set_id)
        copies.protected.update_numbers(self.batches, numbers)
        if repeats := (numbers & copies.released.numbers) | (numbers & copies.discarded.numbers):
            self.locations.retain_frames(frame_set.frame_set_id, repeats)
            copies.released.update_numbers(self.batches, removed=repeats)
            copies.discarded.update_numbers(self.batches, removed=repeats)

    def retain_unreported_repeats(self, series: Series, numbers: BitMap) -> None:
        """Retain those of the saved `numbers` that a receiver lists in `series`, but that another session requires.

        Two sessions have stored such a frame, so it was sent again, and the repeat may have been acknowledged. Its
        report can be late or never come, and both a release and a trim drop the copies that show the repeat. One copy
        in any state suffices, because the frame is not released, and so stays required at its present address.
        """
        receivers, required = self.locations.receivers.values(), self.locations.required.get(series, BitMap())
        frames = numbers - required - self.locations.get_released_frames(series.collection_id)
        repeats = bitmaps.compute_union(receiver.select_stored(series, frames) for receiver in receivers if frames)
        self.retain_frames(self.frame_sets[series.collection_id], repeats)

    def release_frames(self, frame_set: FrameSet, numbers: BitMap) -> None:
        self.copies.get_frame_copies(frame_set.frame_set_id).released.update_numbers(self.batches, numbers)
        self.locations.release_frames(frame_set.frame_set_id, numbers)

    def restore_releases(self, frame_set: FrameSet) -> None:
        copies = self.copies.get_frame_copies(frame_set.frame_set_id)
        if copies.released.numbers:
            self.locations.release_frames(frame_set.frame_set_id, copies.released.numbers)
        for session_id in frame_set.sessions.keys() & copies.stored_bitmaps.keys():
            series = Series(frame_set.frame_set_id, session_id)
            bitmaps.add_numbers(self.locations.released_after_seal, series, copies.get_bitmap(session_id).numbers)

    def release_objects(self, series: Series, numbers: BitMap) -> None:
        if numbers:
            self.locations.release_objects(series, numbers)
            released = self.locations.get_released_objects(series.collection_id)[series]
            self.batches.put_record(ReleasedObjectsRecord(*series, bitmaps.serialize_bitmap(released)))
            self.batches.end_group()

    def update_wedges(self, run: Run, first_frame: int, last_frame: int) -> None:
        """Call after a change to this inclusive range of frames. It writes nothing."""
        self.changes.collection_ids.add(run.run_id)
        if not run.backlog_wedge_count:
            run.idle_start_time = self.clock.service
        if wedge_count := run.update_wedges(first_frame, last_frame):
            run.full_rate.add_amount(self.clock.monotonic, wedge_count)
            self.notify_run_waiters(run)
        if len(run.empty) > len(run.skipped):
            self._skipping_runs[run.run_id] = run

    def update_all_wedges(self, frame_set: FrameSet) -> None:
        """Derive the state of every wedge over `frame_set`. It ends the group of writes."""
        for run in sorted(self.list_runs(frame_set), key=lambda run: run.run_id):
            known_wedge_count = max(run.wedge_count, *(each.max() + 1 for each in (run.full, run.empty) if each), 0)
            extents = (each.excluded.max() + 1 for each in (run, run.parent) if each and each.excluded)
            self.update_wedges(run, 0, max(known_wedge_count * run.info.wedge_size, *extents, 1) - 1)
            run.skip_empty_wedges(self.batches)
            self.notify_run_waiters(run)

    def skip_empty_wedges(self) -> None:
        """Call between handlers, because it may end the group of writes."""
        while self._skipping_runs:
            run_id, run = self._skipping_runs.popitem()
            if run_id in self.runs:
                excluded_count, skipped_count = len(run.excluded), len(run.skipped)
                run.skip_empty_wedges(self.batches)
                if len(run.skipped) != skipped_count:
                    self.notify_run_waiters(run)
                if len(run.excluded) != excluded_count and len(run.frame_set.run_ids) > 1:
                    self.changed_frame_set_ids.add(run.frame_set.frame_set_id)

    def withdraw_frame_count(self, frame_set: FrameSet) -> None:
        """Make `frame_set` open again, without a change to any result or watermark. The caller stores its record."""
        frame_count, record = frame_set.frame_count, frame_set.record
        for run in self.list_runs(frame_set) if frame_count else ():
            last_index, size = run.wedge_count - 1, run.info.wedge_size
            if record.frame_count and any(last_index in each for each in (run.granted, run.completed, run.skipped)):
                frames = bitmaps.create_range(record.frame_count, (last_index + 1) * size)
                run.exclusions.add_frames(self.batches, frames, frames, UNREPORTED_REASON, is_atomic=False)
            if run.skipped and run.watermark > run.record.lowest_watermark:
                run.record.lowest_watermark = run.watermark
                self.batches.put_record(run.record)
                self.batches.end_group()
        record.frame_count = record.provisional_frame_count = None
        record.is_frame_count_contradicted = False

    def list_active_receivers(self) -> list[str]:
        """Return their names in the order of the primaries of a new frame set."""
        return list_primaries(self.membership)

    def save_membership(self) -> None:
        receivers = self.locations.receivers.values()
        infos = [receiver.info for receiver in receivers]
        self.membership = Membership(self.membership.version + 1, infos, self.head.registry_id)
        self.put_membership_record()

    def raise_deleted_id_bound(self, collection_id: int) -> None:
        if collection_id > self.deleted_id_bound:
            self.deleted_id_bound = collection_id
            self.put_membership_record()

    def put_membership_record(self) -> None:
        receivers = self.locations.receivers.values()
        entries = [(receiver.info, receiver.disk_ids) for receiver in receivers]
        identities = {receiver.info.name: (receiver.boot_id, receiver.known_disks) for receiver in receivers}
        disk_ids = {each.info.name: sorted(each.abandoned_disk_ids) for each in receivers if each.abandoned_disk_ids}
        down_names = [receiver.info.name for receiver in receivers if receiver.is_known_down]
        self.batches.put_record(
            MembershipRecord(self.membership.version, entries, identities, self.deleted_id_bound, disk_ids, down_names)
        )
