"""A model worker that claims several wedges at once, and sends their renewals and commits in shared messages."""

from msgspec.structs import replace

from tests.simulation import records
from tests.simulation.worker import Worker
from wedgeline.errors import RunNotFoundError, StaleTokenError, UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.messages import Failure
from wedgeline.protocol.records import ObjectPointer

BATCH_SEEDS = range(800_000_000, 900_000_000)  # These have batching workers, as do those 10**9 higher.


def has_batches(seed):
    return seed % 1_000_000_000 in BATCH_SEEDS


class BatchingWorker(Worker):
    def __init__(self, world, name):
        self._started_grants = {}  # By token.
        super().__init__(world, name)
        self.start_task(self._renew_leases())

    def _choose_wedge_count(self):
        return self.random.choice([1, 2, 4, 4])

    def _run_attempts(self, run, grants):
        if len(grants) > 1:
            self.record_event("worker: several wedges granted")
        payloads = {}  # By index in `grants`.
        try:
            for index, grant in enumerate(grants):
                if index and self.scheduler.draw_fault(0.15):
                    self.record_event("fault: worker abandons unstarted leases")
                    self.start_task(self._check_unstarted_leases(grants[index:]))
                    break
                if self.scheduler.draw_fault(0.05):
                    self.record_event("fault: worker outlasts its lease")
                    yield self._lease_duration * self.random.uniform(0.9, 1.6)
                self._started_grants[grant.token] = grant
                try:
                    membership = yield from self._registry.get_membership()
                    payloads[index] = yield from self._compute_result(run, grant, membership)
                except UnavailableError as error:
                    yield from self._release_lease(grant, str(error))
            yield from self._commit_results(run, [(grants[index], payload) for index, payload in payloads.items()])
        finally:
            self._started_grants = {}

    def _update_leases(self, requests=(), tokens=()):
        request = control.UpdateLeases(list(requests), list(tokens), is_deferrable=self.scheduler.draw_chance(0.5))
        return (yield from self._registry.call_until_answered(request))

    def _renew_leases(self):
        while True:
            yield self._lease_duration / 3
            if grants := list(self._started_grants.values()):
                staleness = [self.history.is_stale(grant) for grant in grants]
                reply = yield from self._update_leases(tokens=[grant.token for grant in grants])
                for grant, was_stale in zip(grants, staleness, strict=True):
                    if grant.token not in reply.closed_tokens:
                        self.history.check_renewal(grant, was_stale)

    def _check_unstarted_leases(self, grants):
        yield 2 * self._lease_duration
        for grant in grants:
            try:
                request = control.GetWedgeHistory(grant.run_id, grant.wedge_index)
                events = (yield from self._registry.call(request)).events
            except (RunNotFoundError, UnavailableError):
                return
            kinds = {event.kind for event in events if event.token == grant.token}
            assert kinds <= {"granted", "revoked"}, f"batch: the unstarted lease {grant.token} has ended as {kinds}"
            if "revoked" in kinds:
                self.record_event("check: unstarted lease returned")

    def _commit_results(self, run, results):
        requests = []
        for grant, payload in results:
            pointer = ObjectPointer.create(run.run_id, grant.token, payload)
            if self.scheduler.draw_chance(0.75):
                requests.append(self._create_commit(grant, pointer, payload))
            else:
                requests.append(control.PermitResult(grant.wedge_index, pointer))
        stored_grants = []
        replies = yield from self._send_requests([grant for grant, _ in results], requests)
        for (grant, payload), request, reply in zip(results, requests, replies, strict=True):
            if isinstance(reply, control.WritePermit):
                if isinstance(request, control.CommitResult):
                    self.record_event("worker: inline result refused")
                try:
                    membership = yield from self._registry.get_membership()
                    yield from records.write_object(self, request.result, payload, run.primaries, membership)
                except UnavailableError as error:
                    yield from self._release_lease(grant, str(error))
                else:
                    stored_grants.append((grant, request.result))
        commits = [self._create_commit(grant, pointer, None) for grant, pointer in stored_grants]
        yield from self._send_requests([grant for grant, _ in stored_grants], commits)

    def _create_commit(self, grant, pointer, payload):
        self.history.record_submission(pointer, payload)
        fields = self.world.archive.classify_frames(grant)
        return replace(control.CommitResult(grant.wedge_index, pointer, {"hits": 1}, *fields), payload=payload)

    def _send_requests(self, grants, requests):
        replies = (yield from self._update_leases(requests)).replies if requests else []
        for grant, request, reply in zip(grants, requests, replies, strict=True):
            if isinstance(reply, control.Done):
                self.record_event("worker: inline result accepted" if request.payload else "worker: commit accepted")
                self.history.record_result(grant.wedge_index, request.result)
            elif isinstance(reply, Failure) and reply.error_type == StaleTokenError.__name__:
                self.record_event("worker: commit refused", grant.token)
                self.history.record_stale_token(grant)
            elif isinstance(reply, Failure):  # A repeated commit needs a packed part that cannot be read now.
                assert reply.error_type == UnavailableError.__name__, f"batch: a request has failed with {reply}"
        return replies
