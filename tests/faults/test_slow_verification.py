"""A `verify` clears no loss that was reported after it had read the file."""

import pytest

from tests.faults import test_archive
from tests.faults.test_archive import WEDGE_SIZE, send_frames
from tests.faults.test_archive_files import stop_archiver
from tests.support import wait_until
from wedgeline.audit import export_audit, verification
from wedgeline.client.archive_reader import send_reports
from wedgeline.protocol import control

archive, client, cluster = test_archive.archive, test_archive.client, test_archive.cluster
start_archiver = test_archive.start_archiver


@pytest.mark.parametrize(
    ("pattern", "reporting_module"),
    [("run_results/*", verification), ("run_data_000000.h5", export_audit)],
    ids=["results", "frames"],
)
@pytest.mark.timeout(300)
def test_slow_verify_clears_no_newer_loss(client, archive, start_archiver, monkeypatch, pattern, reporting_module):
    def has_reported_loss():
        status = run.get_status()
        return status.lacks_archived_objects or status.lost_frame_count > 0

    def send_reports_after_loss(registry, reports):
        monkeypatch.setattr(reporting_module, "send_reports", send_reports)
        path.unlink()
        verification.verify_run(client, run)
        assert has_reported_loss()
        send_reports(registry, reports)

    run = client.create_run("run", "processor", WEDGE_SIZE)
    send_frames(run, [0])
    run.finish()
    client.claim_wedge("processor", timeout=60, lease_duration=600).commit(bytes(60_000_000))
    archiver, request = start_archiver("--release"), control.GetArchivedObjects(run.info.run_id)
    wait_until(lambda: client.registry.call(request, control.ArchivedObjects).objects, 120)
    wait_until(lambda: run.get_status().released_frame_count, 120)
    stop_archiver(client, archiver)
    content = (path := next((archive / "run").glob(pattern))).read_bytes()
    monkeypatch.setattr(reporting_module, "send_reports", send_reports_after_loss)
    verification.verify_run(client, run)
    assert has_reported_loss()

    path.write_bytes(content)
    assert verification.verify_run(client, run).is_valid
    assert not has_reported_loss()
