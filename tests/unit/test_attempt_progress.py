"""Reads that a processor does not see fail, and attempts whose own thread blocks."""

import contextlib
import threading
import time
from pathlib import Path
from unittest import mock

import pytest

from tests.support import wait_until
from wedgeline import Frame, UnavailableError
from wedgeline.config import Credential, Role
from wedgeline.protocol import control
from wedgeline.protocol.placement import Membership
from wedgeline.protocol.records import ObjectPointer, pack_rows
from wedgeline.worker import child, messages
from wedgeline.worker import slot as slot_module
from wedgeline.worker.attempt import LeaseKeeper
from wedgeline.worker.settings import WorkerSettings
from wedgeline.worker.slot import Slot, WorkerContext

GRANT = control.Grant(1, 0, 1, 0, pack_rows([(0, 1, 0), (1, 1, 0)]))


def run_tolerant_processor(read_input):
    def ignore_errors(wedge):
        with contextlib.suppress(BaseException):
            read_input(wedge)
        return b"result"

    run = control.RunInfo(1, 1, "run", "processor", 2, [], b"{}", {"mask": ObjectPointer.create(1, 1, b"mask")})
    runner = child.JobRunner(ignore_errors, Credential(Role.WORKER, bytes(32)))
    return runner.run_job(messages.Job(run, GRANT, Membership(1, [])))[1]


@pytest.mark.parametrize("error_type", [MemoryError, RuntimeError, KeyboardInterrupt])
def test_any_caught_error_of_a_frame_read_fails_the_attempt(monkeypatch, error_type):
    def read_one_frame(*arguments, **options):
        yield Frame(0, b"a")
        raise error_type

    monkeypatch.setattr(child, "iter_table_frames", read_one_frame)
    with pytest.raises(error_type):
        run_tolerant_processor(lambda wedge: list(wedge.iter_frames()))
    assert run_tolerant_processor(lambda wedge: next(wedge.iter_frames())) == b"result"


def test_caught_error_of_an_attachment_read_fails_the_attempt(monkeypatch):
    monkeypatch.setattr(child.ObjectReader, "read_attachment", mock.Mock(side_effect=UnavailableError("timed out")))
    with pytest.raises(UnavailableError, match="mask"):
        run_tolerant_processor(lambda wedge: wedge.attachments["mask"])
    assert run_tolerant_processor(lambda wedge: wedge.attachments["absent"]) == b"result"


@contextlib.contextmanager
def time_out_attempt(blocked_method):
    """Yield the slot and the lease of a timed-out attempt, while `blocked_method` of the child does not return."""
    is_blocked, may_return = threading.Event(), threading.Event()
    process = mock.Mock(**{"wait_for_reply.return_value": False})
    process.is_alive = lambda: not process.wait_for_reply.called
    setattr(process, blocked_method, lambda: (is_blocked.set(), may_return.wait()))
    settings = WorkerSettings(
        name="worker",
        processor_name="processor",
        processor=messages.CommandProcessor("true"),
        scratch_directory=Path("scratch"),
        lease_duration=0.1,
        attempt_timeout=0.01,
    )
    lease = mock.Mock(grant=GRANT)
    slot = Slot(WorkerContext(settings, mock.Mock(), LeaseKeeper(mock.Mock()), "fingerprint", mock.Mock()), 0, process)
    thread = threading.Thread(target=slot._process_batch, args=([lease],))
    thread.start()
    try:
        assert is_blocked.wait(60)
        yield slot, lease
    finally:
        may_return.set()
        thread.join()


def test_timeout_is_reported_before_the_slot_waits_for_a_hung_disk():
    with time_out_attempt("close") as (_, lease):
        lease.release.assert_called_once_with("the processor did not finish within the attempt timeout of 0.01 s")


def test_renewal_ends_if_the_slot_blocks_before_it_reports_the_timeout(monkeypatch):
    monkeypatch.setattr(slot_module, "FAILURE_REPORT_TIMEOUT", 0.1)
    with time_out_attempt("kill") as (slot, lease):
        wait_until(lambda: not slot.attempts[0].needs_renewal(time.monotonic()))
        assert slot.attempts[0].needs_renewal(slot.attempts[0].grant_time)
        lease.release.assert_not_called()
