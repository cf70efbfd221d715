"""The scrub of an earlier archive whose mount hangs."""

import threading
from types import SimpleNamespace

from pyroaring import BitMap

from wedgeline.archive import earlier_archives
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
