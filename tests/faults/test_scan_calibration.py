"""The archive and the export of a lost registry give each short run of a JUNGFRAU scan its calibration."""

import subprocess

import pytest

from tests.integration.test_gateway_sls import LONG_TIMEOUT, write_calibration
from tests.support import WEDGELINE_COMMAND, find_paths, run_cli, wait_until
from tests.support.gateway import manage_gateways
from tests.support.registry_loss import destroy_registry, export_cluster
from tests.support.sls import ScriptedPorts
from wedgeline import connect
from wedgeline.errors import PreconditionError
from wedgeline.protocol.records import CALIBRATION_ATTACHMENT


def test_each_directory_of_a_scan_has_the_calibration(cluster, tmp_path):
    write_calibration(path := tmp_path / "detector.calibration", 100)
    options = (*LONG_TIMEOUT, "--calibration", path, "--metadata", "photon_energy_kev=10")

    def count_calibrations(root):
        paths = find_paths(root, f"*/*_attachments/{CALIBRATION_ATTACHMENT}")
        return sum(each.read_bytes() == path.read_bytes() for each in paths)

    with (
        ScriptedPorts((1, 1), 512) as ports,
        manage_gateways(tmp_path) as start_gateway,
        connect(cluster.config_path) as client,
    ):
        gateway = start_gateway(cluster, "--protocol", "sls", *ports.endpoints, *options)
        ports.wait_for_subscriptions(ports.endpoints)
        for number in range(1, 7):
            if number == 4:
                gateway.wait_for_events("calibration_stored")
            ports.send_acquisition([number], armed_count=1)
        runs = gateway.wait_for_finished_runs(client, 6)
        gateway.stop()
        assert not any(CALIBRATION_ATTACHMENT in runs[name].attachments for name in "456")
        name, output_directory = runs["6"].name, tmp_path / "deleted"
        run_cli("export", "frames", name, output_directory, cluster=cluster)
        (output_directory / f"{name}_attachments" / CALIBRATION_ATTACHMENT).unlink()
        with pytest.raises(PreconditionError, match=r"its calibration .* is absent or damaged"):
            runs["6"].delete()
        run_cli("export", "frames", name, output_directory, cluster=cluster)
        runs["6"].delete()
    (archive_path := tmp_path / "archive").mkdir()
    with subprocess.Popen([*WEDGELINE_COMMAND, "archive", archive_path, "--cluster", cluster.config_path]) as archiver:
        try:
            wait_until(lambda: count_calibrations(archive_path) == 6)
        finally:
            archiver.terminate()
    destroy_registry(cluster)
    report = export_cluster(cluster, tmp_path / "export", expected_status=None)
    assert count_calibrations(tmp_path / "export") == 6
    assert not any(run["lost_attachments"] for run in report["runs"].values())
