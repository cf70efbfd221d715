"""The name of a retired receiver is not used again."""

import signal

import wedgeline
from tests.support import run_cli, wait_until
from tests.support.monitoring import start_command
from wedgeline.cluster import probes
from wedgeline.cluster.preflight import check_cluster


def wait_for_retirement(cluster, client, name):
    client.drain_receiver(name)
    node, credential = cluster.config.get_receiver(name), cluster.config.load_credential()
    wait_until(lambda: probes.get_receiver_report(node, credential, timeout=30).health.problem == f"{name} is retired")


def test_check_reports_a_new_receiver_with_a_retired_name(cluster):
    with wedgeline.connect(cluster.config_path) as client:
        wait_for_retirement(cluster, client, "receiver-2")
    cluster.signal_node("receiver-2", signal.SIGKILL)
    for path in cluster.config.get_receiver("receiver-2").data_directories[0].iterdir():
        path.unlink()
    with start_command("receiver", "serve", "--name", "receiver-2", config_path=cluster.config_path):
        wait_until(lambda: any("name of a retired receiver" in row.detail for row in check_cluster(cluster.config)))
        run_cli("cluster", "check", cluster=cluster, expected_status=1)
