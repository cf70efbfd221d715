"""The checks that follow the last fault: everything completes, is readable, and returns to its target of copies."""

import contextlib

from tests.simulation import records
from tests.simulation.history import collect_numbers
from tests.simulation.sender import MAX_FRAME_COUNT
from tests.simulation.worker import Reader
from tests.simulation.workload import POLL_INTERVAL
from wedgeline.errors import InvalidRequestError
from wedgeline.protocol import control
from wedgeline.protocol.gaps import get_gap_frames
from wedgeline.protocol.records import unpack_rows

LIVENESS_TIMEOUT = 200.0  # Virtual seconds from the start. Faults end within about 40.
FORCE_DELAY = 60.0  # From the start. Read errors have ended by then, so an unreadable copy is corrupt.


class Auditor(Reader):
    """Waits until everything has settled, then reads everything back."""

    def __init__(self, world, name):
        super().__init__(world, name)
        self._obstacle = None
        self.start_task(self._run_audit())
        self.start_task(self._start_workers())
        self.call_later(FORCE_DELAY, self.resume_task, self._force_blocked_finishes(), None)
        self.call_later(LIVENESS_TIMEOUT, self._fail_liveness)

    def _fail_liveness(self):
        is_waiting = self.world.archive.are_workers_absent
        obstacle = "the receivers keep frames while no worker runs" if is_waiting else self._obstacle
        raise AssertionError(f"liveness: {obstacle}")

    def _wait_until_clear(self, find_obstacle):
        while obstacle := find_obstacle():
            self._obstacle = obstacle
            yield POLL_INTERVAL

    def _start_workers(self):
        """Acquisition never waits for processing: the receivers become empty without any result."""
        archive, senders = self.world.archive, self.world.senders
        while archive.are_workers_absent:
            yield POLL_INTERVAL
            if senders and not any(sender.is_alive for sender in senders) and not archive.has_stored_frames(senders):
                self.record_event("check: frames released without a worker")
                archive.are_workers_absent = False

    def _force_blocked_finishes(self):
        """The operator follows the advice of status, for a corrupt frame that may or may not have been acknowledged."""
        while True:
            for run in self.history.list_live_runs() if self.history.healing_time is not None else ():
                with self.tolerate_deletion(run), contextlib.suppress(InvalidRequestError):
                    status = yield from self.read_status(run)
                    if status.unadopted_frame_count:
                        self._check_blocking_frames(run, status)
                        self.record_event("user: finish forced", status.summary)
                        frame_count = status.frame_count or self.world.planned_frame_counts.get(run.frame_set_id)
                        yield from self.request_finish(run, frame_count, force=True)
            yield 5.0

    def _check_blocking_frames(self, run, status):
        """After the last fault, a finish may wait only for a frame that has a corrupt copy and no valid one."""
        for number in get_gap_frames(status.unadopted_frames):
            copies = [
                (series, host.disk.has_valid_copy((series, number)))
                for host in self.world.hosts.values()
                for series, other_number in host.disk.records
                if series.holds_frames and (series.collection_id, other_number) == (run.frame_set_id, number)
            ]
            corrupt_series = {series for series, _ in copies} - {series for series, is_valid in copies if is_valid}
            assert corrupt_series, f"liveness: {run.name} waits for frame {number}, whose copies are {copies}"

    def _run_audit(self):
        yield from self._wait_until_clear(self._find_activity)
        self.world.scrub_disks()
        for run in self.history.list_live_runs():
            with self.tolerate_deletion(run):
                yield from self._audit_run(run)
        yield from self._wait_until_clear(self._find_unfinished_maintenance)
        self.scheduler.is_stopped = True

    def _find_activity(self):
        if self.history.healing_time is None:
            return "the faults have not ended"
        names = [user.name for user in self.world.users if not user.is_done]
        names += [sender.name for sender in self.world.senders if sender.is_alive]
        return names and f"{names} have not finished"

    def _audit_run(self, run):
        """A receiver that returned may still cause an adoption, so the reads repeat until they are consistent."""
        while True:
            status = yield from self.read_status(run, wait_seconds=2)
            self._obstacle = f"promise 3: {run.name} is not drained: {status}"
            if status.is_finish_pending:
                continue
            unsaved = collect_numbers(status.gaps).union(range(status.frame_count, MAX_FRAME_COUNT))
            if absent_frames := sorted(unsaved & self.history.frame_sets[run.frame_set_id].rows.keys()):
                self._obstacle = f"promise 1: the frames {absent_frames} of {run.name} are not saved"
                yield POLL_INTERVAL
            elif status.is_drained:
                request = control.GetFrameTable(run.run_id, 0, MAX_FRAME_COUNT)
                rows = unpack_rows((yield from self.registry.call_until_answered(request)).table)
                results = yield from self.read_results(run)
                if (len(rows), len(results)) == (status.saved_frame_count, status.completed_wedge_count):
                    break
        self.history.record_saved_rows(run, rows)
        saved = {row[0] for row in rows}
        wedges = [
            range(status.frame_count)[start : start + run.wedge_size]
            for start in range(0, status.frame_count, run.wedge_size)
        ]
        excluded = collect_numbers(status.excluded_frames)
        self.history.finishing.check_late_frames(run, status, saved)
        expected = [
            index for index, numbers in enumerate(wedges) if set() < set(numbers) - excluded <= saved and run.processor
        ]
        if self.history.stages.depends_on_parent(run):  # A gap can block the parent's wedge, and not that of the stage.
            blocked = set(expected) - self.history.stages.get_parent(run).selected_frames.keys()
            expected = [index for index in expected if index not in blocked]
            self.record_event("check: stage blocked by its parent" if blocked else "check: stage audited")
        if any(result.excluded_frames for result in results):
            self.record_event("check: result with excluded frames")
        if status.skipped_wedge_count:
            self.record_event("check: skipped wedge")
        completed = sorted(result.wedge_index for result in results)
        assert completed == expected, f"promise 3: {run.name} has results for {completed}, expected {expected}"
        assert status.counters.get("hits", 0) == len(results), f"promise 2: the counters are {status.counters}"
        if len(saved) < status.frame_count:
            self.record_event("check: run with gaps")
        pointers = [result.pointer for result in results] + list(run.attachments.values())
        if self.world.archive.is_used:
            yield from self._audit_archive(run, pointers)
        inline_pointers = {result.pointer for result in results if result.payload is not None}
        yield from self._audit_copies(run, [pointer for pointer in pointers if pointer not in inline_pointers])
        if not self.world.archive.is_used and rows:
            if any(size == 0 for _, size, _ in rows):  # The table predates the return of that frame's only copy.
                numbers = {row[0] for row in rows}
                rows = unpack_rows((yield from self.registry.call_until_answered(request)).table)
                assert numbers <= {row[0] for row in rows}, f"promise 1: the frame table of {run.name} has lost rows"
                self.history.record_saved_rows(run, rows)
            membership = yield from self.registry.get_membership()
            yield from records.read_records(self, run.frame_set_id, None, rows, run.primaries, membership)

    def _audit_archive(self, run, pointers):
        """Read the released frames, until the run's directory is whole and current, and status says so."""
        archive, request = self.world.archive, control.GetFrameTable(run.run_id, 0, MAX_FRAME_COUNT)
        while True:
            table = yield from self.registry.call_until_answered(request)
            rows = unpack_rows(table.table)
            yield from archive.read_files(self.registry, archive.files, run, table.archived, rows)
            status = yield from self.read_status(run)
            lost = self.history.copies.list_lost_contents(run.run_id)
            stored = archive.files.collect_objects(run.run_id)
            readable = [each for each in pointers if each in stored or (*each.series, each.row) not in lost]
            if not (obstacle := archive.find_outdated_file(run, status, rows, readable)):
                if archive.may_release and status.released_frame_count < status.saved_frame_count:
                    obstacle = "not every frame is released"
                elif not status.is_archived and len(readable) == len(pointers) and not self._has_lost_stage_object(run):
                    obstacle = "is_archived is false"
                else:
                    return
            self._obstacle = f"archive: {run.name} has not converged: {obstacle}; {status}"
            yield POLL_INTERVAL

    def _has_lost_stage_object(self, run):
        """`is_archived` covers the stages of `run`, so it stays false if one has an object without any copy."""
        stage_ids = [stage.run_id for stage in self.history.list_live_runs() if stage.parent_run_id == run.run_id]
        return any(map(self.history.copies.list_lost_contents, stage_ids))

    def _audit_copies(self, run, pointers):
        """Wait until the stored bytes of the run have returned to their target, and status counts what is lost."""
        while True:
            reply = yield from self.registry.call_until_answered(control.GetRequiredRecords(run.run_id))
            required = [(item.series, number) for item in reply.records for number in item.decode_numbers()]
            unrequired = [
                pointer
                for pointer in pointers
                if (pointer.series, pointer.row[0]) not in {*required, *self.history.released_objects}
            ]
            assert not unrequired, f"promise 1: the objects {unrequired} are not required"
            status = yield from self.read_status(run)
            if not (obstacle := self._find_missed_target(run, required)):
                counts = status.lost_frame_count, status.lost_object_count
                contents = self.history.copies.list_lost_contents(run.run_id)
                expected_counts = (
                    0,
                    sum((each[:2], each[2][0]) not in self.history.released_objects for each in contents),
                )
                if counts == expected_counts:
                    return
                obstacle = f"promise 5: status counts {counts} lost frames and objects, expected {expected_counts}"
            self._obstacle = obstacle
            yield POLL_INTERVAL

    def _may_be_unreadable_repeat(self, host, address, frame_set):
        """Whether a quarantined copy of a discarded frame may be acknowledged. `check_drop` then forbids its drop."""
        series, number = address
        return (
            series.holds_frames
            and address in host.disk.quarantined_addresses
            and not host.disk.has_valid_copy(address)
            and number in frame_set.stubs
            and not self.world.store.has_resolved_repeats(series.origin)
        )

    def _find_missed_target(self, run, required):
        hosts = [host for name, host in self.world.hosts.items() if name not in self.world.store.retired_names]
        metadata_copy_count = min(len({host.info.failure_domain for host in hosts}), 5)
        frame_set = self.history.frame_sets[run.frame_set_id]
        lost = [(content[:2], content[2][0]) for content in self.history.copies.list_lost_contents(run.run_id)]
        domains = {address: [] for address in required}
        for host in hosts:
            for address, (row, _) in host.disk.records.items():
                # After a release, only copies that are equal to the frame are told apart from a repeat, and dropped.
                is_kept = row[0] in frame_set.released
                is_conflict = address[0].holds_frames and is_kept and row != frame_set.rows.get(row[0])
                is_counted = address[0].collection_id in (run.run_id, run.frame_set_id) and not is_conflict
                if is_counted and not self._may_be_unreadable_repeat(host, address, frame_set):
                    domain = host.info.failure_domain if host.disk.has_valid_copy(address) else None
                    domains.setdefault(address, []).append(domain)
        for (series, number), holders in domains.items():
            if (series, number) in lost:
                continue
            if (series, number) in required:
                is_metadata = not series.holds_frames and not self.history.is_token(series.origin << 32 | number)
                target = metadata_copy_count if is_metadata else 2
            elif series.holds_frames and number not in frame_set.saved:
                continue  # A frame that arrived too late to be saved is kept until its run is deleted.
            else:
                target = 0
            if not len(holders) == len(set(holders) - {None}) == target:
                return f"target: record {number} of {series} is in {holders}, expected {target} failure domains"
        return None

    def _find_unfinished_maintenance(self):
        for name, host in self.world.hosts.items():
            if name in self.world.store.retired_names:
                continue
            if host.is_leaving and not host.is_drain_cancelled:
                return f"the drain of {name} has not ended"
            if any(series.collection_id in self.history.deleted_ids for series, _ in host.disk.records):
                return f"{name} holds records of a deleted run"
            if any(series.collection_id in self.history.reserved_ids for series, _ in host.disk.records):
                return f"target: {name} holds an attachment of a run that was never created"
        is_checked = any(self.scheduler.processes[name].check_reload() for name in self.world.coordinator_names)
        return None if is_checked else "no coordinator is idle"
