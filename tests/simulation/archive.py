"""The archive's mounts, the faults of its files, and the checks of each decision that rests on them.

The invariant: each acknowledged frame and accepted result is on two receivers, under repair, in a file on the
registered file system, or listed as discarded. `CopyLedger` checks the first two at each drop. A record is exempt from
that only after a check here, at the moment at which its release or deletion becomes durable. From then on, each
replacement of a file must keep it. If a fault destroys it, status must list it, and a repeat must be kept.
"""

from collections import defaultdict

from pyroaring import BitMap

from tests.simulation.archive_files import FileSystem, summarize_status
from tests.simulation.archiver import Archiver, collect_row_numbers
from tests.simulation.history import collect_numbers
from tests.simulation.registry_client import RegistryClient
from tests.simulation.scheduler import Process
from tests.simulation.sender import Sender
from wedgeline.errors import RunNotFoundError
from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import ID_COUNTER_BITS, decode_bitmap, unpack_rows
from wedgeline.protocol.status import ARCHIVE_LOSS_REASON

FULL_SHARE = 0.9  # Of each receiver's space. Above it, the registry releases every wedge.


class Archive(Process):
    def __init__(self, world):
        super().__init__(world, "archive")
        draw_chance = self.scheduler.draw_chance
        self.is_used = world.has_archive
        self.keeps_only_hits = draw_chance(0.5)
        self.may_release = draw_chance(0.9)
        # The receivers have no space for more frames until they are empty, and no worker starts before that.
        self.are_workers_absent = self.is_used and self.may_release and draw_chance(0.2)
        self._may_lose_files = self.is_used and draw_chance(0.3)
        self.used_share, self.used_shares = 0.0, [0, 0.6, FULL_SHARE, FULL_SHARE]
        self.files = FileSystem()
        self._mount_points = defaultdict(lambda: FileSystem(self.random.choice(["", "stale"])))  # By host.
        self._unmounted_names = set()
        self._latest_tokens = {}  # This and the next are by frame set id and first frame, or by run id and None.
        self._verified_tokens = {}  # A verification that may still lead to a release.
        self._damaged_rows = set()  # (frame set id, row)
        self._classifications = {}  # By run id and number: whether the frame is a hit, or None if no result says.
        self._submitted_classifications = {}  # The entries of each attempt, by token.
        self._stored_releases = {}  # By frame set id.
        self.verified_deletion_ids = set()  # Runs and frame sets whose deletion without force is in progress.

    def start_archivers(self):
        if self.is_used:
            self._names = [f"archiver-{index}" for index in range(self.random.choice([1, 2, 2]))]
            for name in self._names:
                Archiver(self.world, name)
            self.start_task(self._inject_faults())

    def get_file_system(self, name):
        is_mounted = name not in self._unmounted_names and name != "worker-2"
        return self.files if is_mounted else self._mount_points[name]

    # Faults

    def _inject_faults(self):
        faults = [self._damage_row, self._damage_row, self._remove_link, self._remove_derived_file]
        faults = self.random.sample([*faults, self._remove_deleted_run], self.random.choice([1, 2, 5]))
        unmount_probability = self.random.choice([0, 0.1, 0.4])
        while self.history.healing_time is None:
            self.used_share = self.random.choice(self.used_shares)
            names = [*self._names, "worker-0", "worker-1"]
            self._unmounted_names = {name for name in names if self.scheduler.draw_fault(unmount_probability)}
            if self._unmounted_names:
                self.record_event("fault: archive unmounted", sorted(self._unmounted_names))
            if self.files.directories and self.scheduler.draw_chance(0.5):
                directory = self.random.choice(list(self.files.directories.values()))
                if directory.run.frame_set_id not in self.verified_deletion_ids:
                    self.random.choice(faults)(directory)
            yield self.random.expovariate(1)
        self.used_share, self._unmounted_names = FULL_SHARE, set()

    def _is_being_verified(self, key):
        """A fault between the last verification and the release is the loss of a released file, not a wrong release."""
        return key in self._verified_tokens and self._verified_tokens[key] == self._latest_tokens.get(key)

    def _may_destroy_rows(self, frame_set_id, rows):
        frame_set = self.history.frame_sets[frame_set_id]
        keys = [key for key in self._verified_tokens if key[0] == frame_set_id]
        is_verified = frame_set_id in self.verified_deletion_ids or any(map(self._is_being_verified, keys))
        if is_verified or (not self._may_lose_files and any(row[0] in frame_set.released for row in rows)):
            return False
        if any(row[0] in frame_set.released for row in rows):
            self.record_event("fault: released frame damaged")
            if not frame_set.has_archive_loss:
                frame_set.has_archive_loss = True
                self.start_task(self._resend_lost_frames(frame_set_id))
        self._damaged_rows.update((frame_set_id, row) for row in rows)
        return True

    def _damage_row(self, directory):
        """Only the verification before a release, or a read afterwards, finds this."""
        files = [file for file in directory.list_wedge_files() if file.rows]
        if files and self.may_release:
            row = self.random.choice(sorted((file := self.random.choice(files)).rows))
            if self._may_destroy_rows(directory.run.frame_set_id, [row]):
                self.record_event("fault: archive file damaged", (directory.name, row))
                file.rows.remove(row)
                file.damaged_rows.add(row)

    def _remove_link(self, directory):
        keys = [key for key, file in directory.wedge_files.items() if not file.stub_rows]
        key = keys and self.random.choice(keys)
        if key and self._may_destroy_rows(directory.run.frame_set_id, directory.wedge_files[key].rows):
            self.record_event("fault: wedge file removed", (directory.name, key))
            del directory.wedge_files[key]

    def _remove_derived_file(self, directory):
        run_id = directory.run.run_id
        is_needed = run_id in self.verified_deletion_ids or self._is_being_verified((run_id, None))
        is_needed |= any(series.collection_id == run_id for series, _ in self.history.released_objects)
        attribute = "master" if is_needed else self.random.choice(["master", "results"])
        self.record_event(f"fault: {attribute} file removed", directory.name)
        setattr(directory, attribute, None)

    def _remove_deleted_run(self, _):
        """A user removes the directory of a deleted run, once each other run over its frames has all its files."""
        for directory in list(self.files.directories.values()):
            frame_set_id = directory.run.frame_set_id
            runs = [run for run in self.history.list_live_runs() if run.frame_set_id == frame_set_id]
            others = [self.files.directories.get(run.name) for run in runs]
            is_spare = runs and all(
                other and directory.collect_rows(kind) <= other.collect_rows(kind)
                for other in others
                for kind in ("rows", "stub_rows")
            )
            if (
                directory.run.run_id in self.history.deleted_ids
                and is_spare
                and self._may_destroy_rows(frame_set_id, [])
            ):
                self.record_event("fault: directory of a deleted run removed", directory.name)
                self._damaged_rows.update((frame_set_id, row) for row in directory.collect_rows())
                del self.files.directories[directory.name]

    def _resend_lost_frames(self, frame_set_id):
        """The operator follows the advice of status."""
        registry = RegistryClient(self)
        while runs := [run for run in self.history.list_live_runs() if run.frame_set_id == frame_set_id]:
            try:
                status = (yield from registry.call_until_answered(control.GetRunStatus(runs[0].run_id, 100))).status
            except RunNotFoundError:
                continue
            numbers = collect_numbers(gap for gap in status.lost_frames if gap.reason == ARCHIVE_LOSS_REASON)
            rows = sorted(row for collection_id, row in self._damaged_rows if collection_id == frame_set_id)
            copyless_rows = [row for row in rows if not self.history.copies.list_copies((frame_set_id, None, row))]
            numbers |= collect_numbers(status.lost_frames) & set(collect_row_numbers(copyless_rows))
            senders = [sender for sender in self.world.senders if sender.run.frame_set_id == frame_set_id]
            if (rows := [row for row in rows if row[0] in numbers]) and not any(sender.is_alive for sender in senders):
                self.record_event("user: released frames sent again", rows)
                Sender(self.world, runs[0], Partition(), rows)
            yield self.random.uniform(0.3, 1.5)

    # Archivers

    def record_grant(self, key, token):
        if token > self._latest_tokens.get(key, 0):
            self._latest_tokens[key] = token
            directories = self.files.list_directories(key[0])
            if self._verified_tokens.pop(key, None) and directories and self.history.healing_time is None:
                self._damage_row(directories[0])  # The stale holder may yet commit what it saw.

    def start_verification(self, key, token):
        self._verified_tokens[key] = max(token, self._verified_tokens.get(key, 0))

    def end_verification(self, token):
        self._verified_tokens = {key: other for key, other in self._verified_tokens.items() if other != token}

    def replace_wedge_file(self, directory, key, file):
        frame_set_id, old_file = directory.run.frame_set_id, directory.wedge_files.get(key)
        directory.wedge_files[key] = file
        if old_file and self.files.directories.get(directory.name) is directory:
            frame_set = self.history.frame_sets[frame_set_id]
            rows = old_file.rows - self.files.collect_rows(frame_set_id)
            lost = sorted(row for row in rows if row[0] in frame_set.released and frame_set.rows.get(row[0]) == row)
            is_kept = not lost or frame_set_id in self.history.deleted_ids
            assert is_kept, f"archive: the replacement of {key} in {directory.name} loses the released frames {lost}"

    # Workers and readers

    def classify_frames(self, grant):
        """Return `hit_frames` and `is_complete` for the result of `grant`. Runs over the same frames disagree."""
        variant = grant.token if self.world.has_stages else grant.run_id  # With stages, attempts disagree too.
        numbers, kind = [row[0] for row in unpack_rows(grant.table)], (variant + grant.wedge_index) % 6
        has_hits = grant.run_id % 5 > 0  # Otherwise its threshold is wrong.
        hits = BitMap(number for number in numbers if has_hits and (variant + number) % 3 == 0)
        self._submitted_classifications[grant.token] = {
            (grant.run_id, number): None if kind == 0 else number in hits or (kind == 1 and None) for number in numbers
        }
        if not self.world.has_stages:
            self.observe_result(grant.token)
        fields = None if kind == 0 else hits.serialize(), kind != 1
        self.history.stages.record_submission(grant.token, numbers, *fields)
        return fields

    def observe_result(self, token):
        self._classifications |= self._submitted_classifications[token]

    def read_files(self, registry, file_system, run, archived, rows):
        """A task. Return the `rows` that the receivers must supply, and those that no file supplies."""
        if archived is None:
            return rows, []
        frames, discarded = decode_bitmap(archived.frames), decode_bitmap(archived.discarded_frames)
        unreadable_rows = []
        for row in rows:
            files = [file_system.find_file(location, row[0]) for location in archived.locations]
            stored_rows = [stored for file in files if file for stored in file.rows if stored[0] == row[0]]
            # With size 0, the file's checksum is used.
            if row[0] in frames and not (row in stored_rows if row[1] else stored_rows):
                unreadable_rows.append(row)
        if file_system is self.files:
            self.record_event("check: frames read from the archive")
            if lost_rows := [row for row in unreadable_rows if row[0] not in discarded]:
                is_explained = all((run.frame_set_id, row) in self._damaged_rows for row in lost_rows if row[1])
                is_explained |= run.frame_set_id in self.history.deleted_ids
                assert is_explained, f"archive: {lost_rows} are at none of the locations {archived.locations}"
                absent_frames = collect_row_numbers(lost_rows).serialize()
                for location in archived.locations:
                    request = control.ReportFiles(
                        run.run_id, location.directory_id, control.EMPTY_BITMAP, absent_frames
                    )
                    yield from registry.call_until_answered(request)
        return [row for row in rows if row[0] not in frames], unreadable_rows

    def has_stored_frames(self, senders):
        """Whether a receiver still holds a frame that one of `senders` has had acknowledged."""
        return any(
            host.info.name not in self.world.store.retired_names and self.history.has_live_run(sender.run)
            for sender in senders
            for row in sender.acknowledged_rows
            for host, _ in self.history.copies.list_copies((sender.run.frame_set_id, None, row))
        )

    def check_archived_status(self, run, status, start_time):
        """The derived files must have been current at some time since `start_time`. A fault may be undetected."""
        damaged_frames = {row[0] for frame_set_id, row in self._damaged_rows if frame_set_id == run.frame_set_id}
        stored_count = status.saved_frame_count - status.discarded_frame_count
        for directory in self.files.list_directories(run.frame_set_id):
            for master, results in (
                directory.list_derived_files(start_time) if directory.run.run_id == run.run_id else ()
            ):
                if (
                    master.summary == summarize_status(status)
                    and len(master.frames | damaged_frames) >= stored_count
                    and len(results.pointers) == status.completed_wedge_count
                ):
                    self.record_event("check: archived run")
                    return
        raise AssertionError(f"archive: is_archived is true, but the files of {run.name} are outdated: {status}")

    def find_outdated_file(self, run, status, rows, pointers):
        """Return what keeps the run's own directory from being whole and current now."""
        directory = self.files.open_directory(run)
        frame_set = self.history.frame_sets[run.frame_set_id]
        present_rows = directory.collect_rows()
        described_rows = present_rows | {
            row for row in directory.collect_rows("stub_rows") if row[0] in frame_set.stubs
        }
        if absent_rows := sorted(row for row in set(rows) - described_rows if row[1]):
            return f"its directory lacks {absent_rows}"
        frames = frozenset(collect_row_numbers(present_rows))
        if directory.master is None or directory.master[1:] != (frames, summarize_status(status)):
            return f"its master file is {directory.master}, and its frames are {sorted(frames)}"
        is_whole = directory.results and set(pointers) <= directory.collect_objects()
        if not is_whole or len(directory.results.pointers) > status.completed_wedge_count:
            return f"its results file is {directory.results}"
        return None

    # Durable decisions

    def _check_last_copies(self, frame_set_id, numbers, action):
        """Return those of the frames `numbers` that no file holds, each of which must be a proper discard."""
        frame_set = self.history.frame_sets[frame_set_id]
        runs = [run for run in self.history.list_live_runs() if run.frame_set_id == frame_set_id]
        run_ids = [run.run_id for run in runs if run.processor or self.world.store.has_run(run)]
        rows, stub_rows = (self.files.collect_rows(frame_set_id, kind) for kind in ("rows", "stub_rows"))

        def has_row(number, file_rows):
            return any(row[0] == number and row == frame_set.rows.get(number, row) for row in file_rows)

        discarded = [number for number in sorted(numbers) if not has_row(number, rows)]
        for number in discarded:
            problem = f"{action}: frame {number} is in no file, and"
            assert self.keeps_only_hits and has_row(number, stub_rows), f"{problem} neither is its metadata"
            for run_id in run_ids if number not in frame_set.released else ():
                if parent := self.history.stages.get_parent(self.history.runs[run_id].info):
                    is_protected = self.history.stages.is_protected(parent, number)
                    assert not is_protected, f"{problem} the parent of stage {run_id} has selected it"
                    if number in parent.non_hits:
                        self.record_event("check: non-hit of a stage's parent discarded")
                        continue
                is_hit = self._classifications.get((run_id, number))
                assert is_hit is False, f"{problem} no complete result of run {run_id} marks it as no hit"
                has_hit = any(is_hit for (other_id, _), is_hit in self._classifications.items() if other_id == run_id)
                assert has_hit, f"{problem} run {run_id} has no hit at all"
        return discarded

    def observe_releases(self, frame_set_id, numbers):
        frame_set = self.history.frame_sets[frame_set_id]
        new_numbers = numbers - self._stored_releases.get(frame_set_id, BitMap())
        self._stored_releases[frame_set_id] = numbers
        if frame_set_id in self.history.deleted_ids:
            frame_set.released.update(dict.fromkeys(new_numbers, self.scheduler.now))
            frame_set.discarded.update(new_numbers)
            return
        discarded = self._check_last_copies(frame_set_id, new_numbers, "release")
        for number in new_numbers:
            frame_set.released[number] = self.scheduler.now
            self.record_event(f"registry: frame {'discarded' if number in discarded else 'released'}", number)

    def observe_discards(self, frame_set_id, numbers):
        frame_set = self.history.frame_sets[frame_set_id]
        frame_set.discarded.update(numbers)
        frame_set.stubs = set(numbers)

    def observe_object_releases(self, series, numbers):
        stored_objects = {
            (pointer.series, pointer.row[0]) for pointer in self.files.collect_objects(series.collection_id)
        }
        for address in sorted({(series, number) for number in numbers} - self.history.released_objects):
            assert address in stored_objects, f"release: object {address} is in no file"
            self.history.released_objects.add(address)
            self.record_event("registry: object released", series.origin << ID_COUNTER_BITS | address[1])

    def observe_deletion(self, collection_id):
        """Check a deletion without force."""
        if collection_id not in self.verified_deletion_ids or collection_id in self.history.deleted_ids:
            return
        if run := self.history.runs.get(collection_id):
            absent = set(run.results.values()) - self.files.collect_objects(collection_id)
            assert not absent, f"deletion: the results {absent} are in no file"
        else:
            self._check_last_copies(collection_id, self.history.frame_sets[collection_id].rows, "deletion")
            self.record_event("registry: frames deleted without force")
        self.history.deleted_ids.add(collection_id)

    def record_repeat(self, run, row, session_id, session_time):
        """A frame that is stored again after its release, and that no file holds, needs its two copies again."""
        frame_set = self.history.frame_sets[run.frame_set_id]
        is_later = frame_set.released.get(row[0], session_time) < session_time
        is_known = row[0] in self._stored_releases.get(run.frame_set_id, ())
        if is_later and is_known and row not in self.files.collect_rows(run.frame_set_id):
            self.record_event("sender: released frame repeated", row)
            del frame_set.released[row[0]]
            frame_set.repeat_session_ids[row[0]] = session_id
