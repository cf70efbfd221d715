"""Deliberate bugs in the product. Each function takes a `pytest.MonkeyPatch`."""

import msgspec

from wedgeline.receiver.admission import Admission
from wedgeline.registry.batches import BatchQueue
from wedgeline.registry.core import CoordinatorCore, SendAnswer
from wedgeline.registry.frame_sets import sealing
from wedgeline.registry.model.run import Run
from wedgeline.registry.model.seal_evidence import SealEvidence
from wedgeline.registry.packing import Packer
from wedgeline.registry.replicas.copying import CopyPlanner
from wedgeline.registry.replicas.draining import Drainer
from wedgeline.registry.runs.scheduler import Scheduler
from wedgeline.registry.schema import WedgeRecord
from wedgeline.registry.status import queries, run_status
from wedgeline.sender import failover


def acknowledge_on_one_copy(monkeypatch):
    monkeypatch.setattr(failover, "COPY_COUNT", 1)


def ignore_failure_domains(monkeypatch):
    set_receivers = failover.FailoverPolicy.set_receivers

    def set_receivers_in_own_domains(self, receivers):
        set_receivers(self, [msgspec.structs.replace(info, failure_domain=info.name) for info in receivers])

    monkeypatch.setattr(failover.FailoverPolicy, "set_receivers", set_receivers_in_own_domains)


def skip_token_check(monkeypatch):
    def find_lease_of_wedge(self, run_id, wedge_index, _):
        leases = {(lease.run.run_id, lease.wedge.wedge_index): lease for lease in self.leases.values()}
        return leases.get((run_id, wedge_index))

    monkeypatch.setattr(Scheduler, "_find_lease", find_lease_of_wedge)


def answer_before_confirmation(monkeypatch):
    start_batch = CoordinatorCore._start_batch

    def answer_and_start_batch(self, batch):
        self._outputs += [SendAnswer(*answer) for answer in batch.answers if answer[0] in self._client_ids]
        batch.answers = []
        start_batch(self, batch)

    monkeypatch.setattr(CoordinatorCore, "_start_batch", answer_and_start_batch)


def skip_persisting_results(monkeypatch):
    put_record = BatchQueue.put_record

    def put_record_without_result(self, record):
        if not (isinstance(record, WedgeRecord) and record.result):
            put_record(self, record)

    monkeypatch.setattr(BatchQueue, "put_record", put_record_without_result)


def seal_on_too_few_domains(monkeypatch):
    list_unanswered_receivers = SealEvidence.list_unanswered_receivers

    def list_reachable_unanswered_receivers(self):
        return [receiver for receiver in list_unanswered_receivers(self) if receiver.is_up]

    monkeypatch.setattr(SealEvidence, "list_unanswered_receivers", list_reachable_unanswered_receivers)


def accept_sealed_sessions(monkeypatch):
    check_write = Admission.check_write
    monkeypatch.setattr(Admission, "check_write", lambda self, series, _: check_write(self, series, is_repair=True))


def skip_adoption(monkeypatch):
    monkeypatch.setattr(sealing.Sealer, "_is_adoptable", lambda *_: False)


def retire_without_copying(monkeypatch):
    monkeypatch.setattr(Drainer, "_holds_needed_copy", lambda *_: False)


def skip_repair(monkeypatch):
    monkeypatch.setattr(CopyPlanner, "plan_copies", lambda *_: [])


def never_revoke_leases(monkeypatch):
    monkeypatch.setattr(Scheduler, "expire_leases", lambda *_: None)
    monkeypatch.setattr(Scheduler, "revoke_client_leases", lambda *_: None)


def advance_watermark_past_holes(monkeypatch):
    add_result = Run.add_result

    def add_result_and_count(self, wedge, result):
        add_result(self, wedge, result)
        self.watermark = len(self.completed)

    monkeypatch.setattr(Run, "add_result", add_result_and_count)


def omit_last_gap(monkeypatch):
    list_gaps = run_status.list_gaps
    monkeypatch.setattr(run_status, "list_gaps", lambda *arguments: list_gaps(*arguments)[:-1])


def read_without_awaiting_reports(monkeypatch):
    monkeypatch.setattr(queries, "request_frame_reports", lambda *_: [])


def exclude_without_revoking(monkeypatch):
    reset_wedges = Scheduler.reset_wedges

    def reset_unleased_wedges(self, run, wedge_indexes, reason):
        reset_wedges(self, run, wedge_indexes - run.leased, reason)

    monkeypatch.setattr(Scheduler, "reset_wedges", reset_unleased_wedges)


def summarize_results_that_the_part_lacks(monkeypatch):
    summarize_wedges = Packer._summarize_wedges
    monkeypatch.setattr(
        Packer, "_summarize_wedges", lambda self, run, _, parts: summarize_wedges(self, run, run.committed[:], parts)
    )
