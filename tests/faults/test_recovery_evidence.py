"""What a recovery or a restore must learn from the receivers."""

import shutil
import signal
import tomllib

import pytest

from tests.support import run_cli, wait_until
from wedgeline.cluster import layout, probes
from wedgeline.cluster.backup import dump_registry


@pytest.mark.parametrize("receiver_state", ["down", "empty"])
def test_epoch_is_not_chosen_without_the_disks_of_two_domains(create_cluster, tmp_path, receiver_state):
    cluster, path = create_cluster(receiver_count=2), tmp_path / "registry.dump"
    receivers, credential = cluster.config.receivers, cluster.config.load_credential()
    dump_registry(cluster.config, path, force=False)
    for index in range(3):
        cluster.signal_node(f"coordinator-{index}", signal.SIGKILL)
    for receiver in receivers:
        cluster.signal_node(receiver.name, signal.SIGKILL)
    if receiver_state == "empty":
        for receiver in receivers:
            shutil.rmtree(receiver.data_directories[0])
            receiver.data_directories[0].mkdir(mode=0o700)
            cluster.start_node(receiver.name)
        wait_until(lambda: len(probes.probe_nodes(probes.get_receiver_report, receivers, credential)) == 2)
    reduced_path = cluster.config_path.with_name("reduced.toml")
    reduced_path.write_text(layout.format_config(tomllib.loads(cluster.config_path.read_text()) | {"receiver": []}))
    for arguments in (["restore", path], ["recover"]):
        result = run_cli("registry", *arguments, cluster=cluster, expected_status=1)
        assert "receiver-0, receiver-1 do not answer or have only empty data directories" in result.stderr
        assert "raised the epoch" in run_cli("registry", *arguments, cluster=reduced_path).stdout
