"""The checks that follow the last fault: everything completes, is readable, and returns to its target of copies."""

from tests.simulation import records
from tests.simulation.history import collect_numbers
from tests.simulation.sender import MAX_FRAME_COUNT
from tests.simulation.worker import Reader
from tests.simulation.workload import POLL_INTERVAL
from wedgeline.protocol import control
from wedgeline.protocol.records import unpack_rows

LIVENESS_TIMEOUT = 200.0  # Virtual seconds from the start. Faults end within about 40.
SETTLING_SECONDS = 1.0


class Auditor(Reader):
    """Waits until everything has settled, then reads everything back."""

    def __init__(self, world, name):
        super().__init__(world, name)
        self._obstacle = None
        self.start_task(self._run_audit())
        self.call_later(LIVENESS_TIMEOUT, self._fail_liveness)

    def _fail_liveness(self):
        raise AssertionError(f"liveness: {self._obstacle}")

    def _wait_until_clear(self, find_obstacle):
        while obstacle := find_obstacle():
            self._obstacle = obstacle
            yield POLL_INTERVAL

    def _run_audit(self):
        yield from self._wait_until_clear(self._find_activity)
        self.world.scrub_disks()
        for run in self.history.list_live_runs():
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
            if status.is_drained:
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
        expected = [index for index, numbers in enumerate(wedges) if set() < set(numbers) - excluded <= saved]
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
            yield from self._audit_archive(run)
        yield from self._audit_copies(run, pointers)
        if rows := self.world.archive.read_frames(run, (yield from self.registry.call_until_answered(request))):
            membership = yield from self.registry.get_membership()
            yield from records.read_records(self, run.frame_set_id, None, rows, run.primaries, membership)

    def _audit_archive(self, run):
        """Wait until every frame is archived or discarded, and no archiver has had work for a while."""
        while True:
            grant_count = self.world.archive.grant_count
            yield SETTLING_SECONDS
            status = yield from self.read_status(run)
            is_archived = status.archived_frame_count + status.discarded_frame_count == status.saved_frame_count
            run_count = sum(other.frame_set_id == run.frame_set_id for other in self.history.list_live_runs())
            is_released = run_count > 1 or status.released_frame_count >= status.completed_frame_count
            if is_archived and is_released and grant_count == self.world.archive.grant_count:
                return
            self._obstacle = f"archive: {run.name} is not archived and released: {status}"

    def _audit_copies(self, run, pointers):
        """Wait until the stored bytes of the run have returned to their target, and status counts what is lost."""
        while True:
            reply = yield from self.registry.call_until_answered(control.GetRequiredRecords(run.run_id))
            required = [(item.series, number) for item in reply.records for number in item.decode_numbers()]
            unrequired = [pointer for pointer in pointers if (pointer.series, pointer.row[0]) not in required]
            assert not unrequired, f"promise 1: the objects {unrequired} are not required"
            if not (obstacle := self._find_missed_target(run, required)):
                status = yield from self.read_status(run)
                counts = status.lost_frame_count, status.lost_object_count
                expected_counts = 0, len(self.history.copies.list_lost_contents(run.run_id))
                if counts == expected_counts:
                    return
                obstacle = f"promise 5: status counts {counts} lost frames and objects, expected {expected_counts}"
            self._obstacle = obstacle
            yield POLL_INTERVAL

    def _find_missed_target(self, run, required):
        hosts = [host for name, host in self.world.hosts.items() if name not in self.world.store.retired_names]
        metadata_copy_count = min(len({host.info.failure_domain for host in hosts}), 5)
        saved = self.history.frame_sets[run.frame_set_id].saved
        lost = [(content[:2], content[2][0]) for content in self.history.copies.list_lost_contents(run.run_id)]
        domains = {address: [] for address in required}
        for host in hosts:
            for address in host.disk.records:
                if address[0].collection_id in (run.run_id, run.frame_set_id):
                    domain = host.info.failure_domain if host.disk.has_valid_copy(address) else None
                    domains.setdefault(address, []).append(domain)
        for (series, number), holders in domains.items():
            if (series, number) in lost:
                continue
            if (series, number) in required:
                is_metadata = not series.holds_frames and not self.history.is_token(series.origin << 32 | number)
                target = metadata_copy_count if is_metadata else 2
            elif series.holds_frames and number not in saved:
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
