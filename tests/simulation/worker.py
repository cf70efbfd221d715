"""Model workers and readers. A worker commits even when it knows that its lease is over, to test the fence."""

import contextlib

from tests.simulation import records
from tests.simulation.registry_client import RegistryClient
from tests.simulation.scheduler import Process
from wedgeline.errors import RunNotFoundError, StaleTokenError, UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.records import ObjectPointer, decode_bitmap, unpack_rows

PROCESSOR = "processor"  # Of stages too, so that every worker serves every run.
CLAIM_WAIT_SECONDS = 3.0
GAP_LIMIT = 1000


class Worker(Process):
    def __init__(self, world, name):
        super().__init__(world, name)
        self._registry = RegistryClient(self)
        self._lease_duration = self.random.choice([1.0, 2.5])
        self._renewed_grant = None
        self._unreadable_run_ids = ()
        self.start_task(self._run_claims())

    def _run_claims(self):
        archive = self.world.archive
        while archive.are_workers_absent:
            yield 0.5
        while True:
            if archive.get_file_system(self.name) is archive.files:
                self._unreadable_run_ids = ()
            request_key, token_floor = f"key-{next(self.scheduler.identifiers)}", self.history.highest_token
            saved_frames = self.history.copy_saved_frames()
            grant = yield from self._registry.call_until_answered(
                control.ClaimWedge(
                    request_key,
                    self.name,
                    PROCESSOR,
                    "v1",
                    self._lease_duration,
                    CLAIM_WAIT_SECONDS,
                    unreadable_run_ids=self._unreadable_run_ids,
                    wedge_count=self._choose_wedge_count(),
                )
            )
            if not isinstance(grant, control.Grant):
                continue
            try:
                run = yield from self._registry.call_until_answered(control.GetRun(grant.run_id))
                grants = [grant, *grant.further_grants]
                for each in grants:
                    self.history.record_grant(run, each, token_floor, saved_frames)
                    self.record_event("worker: granted", (each.run_id, each.wedge_index, each.token))
                yield from self._run_attempts(run, grants)
            except RunNotFoundError:
                self.history.check_deletion(grant.run_id)
            self._renewed_grant = None

    def _choose_wedge_count(self):
        return 1

    def _run_attempts(self, run, grants):
        [grant] = grants
        if self.scheduler.draw_fault(0.08):
            self.record_event("fault: worker outlasts its lease")
            yield self._lease_duration * self.random.uniform(0.9, 1.6)
        self._renewed_grant = grant
        self.start_task(self._renew_lease(grant))
        try:
            arguments = run.primaries, (yield from self._registry.get_membership())
            payload = yield from self._compute_result(run, grant, arguments[1])
            pointer = ObjectPointer.create(run.run_id, grant.token, payload)
            yield from records.write_object(self, pointer, payload, *arguments)
        except UnavailableError as error:
            self.record_event("worker: receivers unavailable")
            yield from self._release_lease(grant, str(error))
            return
        self.record_event("worker: result stored", pointer)
        yield from self._commit_result(grant, pointer)
        if self.scheduler.draw_chance(0.1):
            self.start_task(self._repeat_commit(grant, pointer))

    def _compute_result(self, run, grant, membership):
        if rows := (yield from self._read_archive(run, grant)):
            yield from records.read_records(self, run.frame_set_id, None, rows, run.primaries, membership)
        yield self.random.expovariate(15)
        if self.scheduler.draw_fault(0.04):
            self.record_event("fault: processor failed")
            yield from self._release_lease(grant, self.random.choice([None, "the processor failed"]))
        return f"{grant.token}".encode() + grant.table

    def _read_archive(self, run, grant):
        """Return the rows that the receivers must supply."""
        archive, rows = self.world.archive, unpack_rows(grant.table)
        discarded = grant.archived and decode_bitmap(grant.archived.discarded_frames)
        assert not discarded, f"release: the discarded frames {list(discarded)} are granted"
        file_system = archive.get_file_system(self.name)
        if file_system is not archive.files and (grant.archived or grant.archived_attachments):
            self.record_event("worker: archive not mounted")
            self._unreadable_run_ids += (run.run_id,)
            raise UnavailableError("the archive is not mounted")
        rows, unreadable_rows = yield from archive.read_files(self._registry, file_system, run, grant.archived, rows)
        if unreadable_rows:
            raise UnavailableError(f"no archive file has {unreadable_rows}")
        return rows

    def _renew_lease(self, grant):
        while True:
            yield self._lease_duration / 3
            if self._renewed_grant is not grant:
                return
            was_stale = self.history.is_stale(grant)
            try:
                yield from self._registry.call_until_answered(
                    control.RenewLease(grant.run_id, grant.wedge_index, grant.token)
                )
            except StaleTokenError:
                self.history.record_stale_token(grant)
                return
            self.history.check_renewal(grant, was_stale)

    def _release_lease(self, grant, error):
        request = control.ReleaseLease(grant.run_id, grant.wedge_index, grant.token, error)
        yield from self._registry.call_until_answered(request)
        self.history.record_stale_token(grant)

    def _commit_result(self, grant, pointer):
        self.history.record_submission(pointer)
        request = control.CommitResult(
            grant.wedge_index, pointer, {"hits": 1}, *self.world.archive.classify_frames(grant)
        )
        try:
            yield from self._registry.call_until_answered(request)
        except StaleTokenError:
            self.record_event("worker: commit refused", grant.token)
            self.history.record_stale_token(grant)
        else:
            self.record_event("worker: commit accepted", grant.token)
            self.history.record_result(grant.wedge_index, pointer)

    def _repeat_commit(self, grant, pointer):
        yield self.random.expovariate(0.5)
        self.record_event("worker: commit repeated", grant.token)
        yield from self._commit_result(grant, pointer)


class Reader(Process):
    def __init__(self, world, name):
        super().__init__(world, name)
        self.registry = RegistryClient(self)

    def poll_runs(self):
        while True:
            yield self.random.expovariate(1.2)
            if runs := self.history.list_live_runs():
                run = self.random.choice(runs)
                with self.tolerate_deletion(run):
                    yield from self.random.choice(
                        [self.read_status, self.read_status, self.read_results, self.read_frames]
                    )(run)

    @contextlib.contextmanager
    def tolerate_deletion(self, run):
        try:
            yield
        except RunNotFoundError:
            self.history.check_deletion(run.run_id)

    def read_status(self, run, wait_seconds=0):
        known, start_time = self.history.get_known_state(run), self.scheduler.now
        reply = yield from self.registry.call_until_answered(control.GetRunStatus(run.run_id, GAP_LIMIT, wait_seconds))
        self.history.check_status(run, known, reply.status)
        if reply.status.is_archived:
            self.world.archive.check_archived_status(run, reply.status, start_time)
        return reply.status

    def request_finish(self, run, frame_count=None, **options):
        request = control.FinishRun(run.run_id, frame_count, **options)
        self.history.finishing.record_request(run, request, self.world.senders)
        if run.on_gap == "exclude":
            self.history.record_excludable_gaps(run, range(self.world.number_limit))
        yield from self.registry.call_until_answered(request)

    def read_frames(self, run):
        known = self.history.get_known_state(run)
        first_frame = self.random.choice([0, max(known.acknowledged, default=0)])
        numbers = range(first_frame, first_frame + self.random.choice([1, 20]))
        reply = yield from self.registry.call_until_answered(
            control.GetFrameTable(run.run_id, first_frame, len(numbers))
        )
        self.history.check_frame_table(run, known, numbers, unpack_rows(reply.table))

    def read_results(self, run):
        known, results = self.history.get_known_state(run), []
        while True:
            request = control.ListResults(run.run_id, len(results))
            page = yield from self.registry.call_until_answered(request)
            results += page.results
            if page.lost_count:  # Every copy of a part fails to read. The audit ends only if one returns.
                self.record_event("reader: results reported lost")
                yield 1.0
            elif page.is_drained or not page.results:
                self.history.check_results(run, known, results)
                return results
