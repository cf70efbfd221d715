"""The scrub of an earlier archive, and a worker's probe, where a mount hangs or a run fails."""

import itertools
import threading
from types import SimpleNamespace
from unittest.mock import Mock

from pyroaring import BitMap

from tests.support import wait_until
from wedgeline.archive import earlier_archives
from wedgeline.client import archive_access
from wedgeline.errors import RunNotFoundError, UnavailableError
from wedgeline.protocol import control


def test_check_that_hangs_is_reported_as_unreadable_until_it_ends(monkeypatch):
    outcomes, has_report = [], threading.Event()

    def call(request, _):
        if isinstance(request, control.ReportScrub):
            outcomes.append(request.is_readable)
            has_report.set()
        locations = [SimpleNamespace(directory_id=7)]
        return SimpleNamespace(earlier_frames={7: BitMap([0]).serialize()}, frame_locations=locations)

    monkeypatch.setattr(earlier_archives, "HANG_TIMEOUT", 0.01)
    monkeypatch.setattr(earlier_archives, "is_mounted", lambda _: has_report.wait(60))
    monkeypatch.setattr(earlier_archives, "_verify_sample", lambda *_: True)
    earlier_archives._scrub_run(SimpleNamespace(registry=SimpleNamespace(call=call), info=SimpleNamespace(run_id=1)))
    assert outcomes == [False, True]


def test_error_in_one_run_does_not_end_the_pass(monkeypatch):
    scrub_run = Mock(side_effect=[RunNotFoundError("deleted"), UnavailableError("its table is lost"), None])
    monkeypatch.setattr(earlier_archives, "_scrub_run", scrub_run)
    monkeypatch.setattr(earlier_archives, "SCRUB_PAUSE_FACTOR", 0)
    earlier_archives._scrub_runs(["first", "second", "third"])
    assert scrub_run.call_args.args == ("third",)


def test_worker_repeats_a_probe_that_hangs_in_an_old_mount(monkeypatch):
    has_ended, probe_numbers = threading.Event(), itertools.count()
    monkeypatch.setattr(archive_access, "is_mounted", lambda _: next(probe_numbers) > 0 or not has_ended.wait())
    monkeypatch.setattr(archive_access, "PROBE_TIMEOUT", 0.01)
    monkeypatch.setattr(archive_access, "HUNG_PROBE_INTERVAL", 0.01)
    access, archived = archive_access.ArchiveAccess(), SimpleNamespace(locations=[SimpleNamespace(marker_id="id")])
    try:
        assert not access.check_grant(SimpleNamespace(run_id=1, archived=archived))
        wait_until(lambda: not access.list_unreadable_run_ids())
    finally:
        has_ended.set()
