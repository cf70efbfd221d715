"""Every node serves Prometheus metrics and writes one JSON object per line of its log."""

import contextlib
import http.client
import json
import signal
import ssl
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

import wedgeline
from tests.support import allocate_port, run_cli, wait_until
from tests.support.monitoring import claim_wedge, send_frames, start_command

MANUAL_PATH = Path(__file__).parents[2] / "docs" / "monitoring.md"


def scrape_metrics(connection):
    with contextlib.closing(connection):
        connection.request("GET", "/metrics")
        families = text_string_to_metric_families(connection.getresponse().read().decode())
    return {sample.name: sample.value for family in families for sample in family.samples}


def scrape_port(port):
    return scrape_metrics(http.client.HTTPConnection("127.0.0.1", port, timeout=60))


def scrape_etcd(config, node):
    tls_directory = config.etcd.tls_directory
    context = ssl.create_default_context(cafile=tls_directory / "ca.pem")
    context.load_cert_chain(tls_directory / "member.pem", tls_directory / "member.key")
    return scrape_metrics(http.client.HTTPSConnection(node.host, node.etcd_client_port, timeout=60, context=context))


def sum_metric(ports, name):
    return sum(scrape_port(port).get(f"wedgeline_{name}", 0) for port in ports)


@pytest.fixture
def worker_port(cluster):
    """The metrics port of a worker that has processed a run of 3 wedges."""
    port = allocate_port()
    arguments = ("worker", "--processor", "synthetic", "--metrics-port", port)
    with (
        (cluster.directory / "logs" / "worker.log").open("w") as log,
        start_command(*arguments, config_path=cluster.worker_config_path, stdout=log),
        wedgeline.connect(cluster.config_path) as client,
    ):
        run_cli("simulate", "lyso", "--frames", 300, "--frame-size", "1kB", "--rate", 10_000, cluster=cluster)
        client.get_run("lyso").wait_until_complete(120)
        yield port


def assert_metrics_are_served_and_documented(cluster, worker_port):
    config = cluster.config
    receiver_ports = [receiver.metrics_port for receiver in config.receivers]
    coordinator_ports = [node.metrics_port for node in config.registry_nodes]
    wait_until(lambda: sum_metric([worker_port], "worker_commit_accepted_total") == 3)
    wait_until(lambda: sum_metric(receiver_ports, "receiver_written_frames_total") >= 600)
    wait_until(lambda: sum_metric(coordinator_ports, "coordinator_active") == 1)
    wait_until(lambda: sum_metric(coordinator_ports, "receivers_up") == 3)
    wait_until(lambda: all(scrape_etcd(config, node)["etcd_server_has_leader"] for node in config.registry_nodes))

    manual = MANUAL_PATH.read_text()
    for port in [worker_port, *receiver_ports, *coordinator_ports]:
        names = [name.removeprefix("wedgeline_") for name in scrape_port(port) if name.startswith("wedgeline_")]
        assert names
        assert [name for name in names if f"`{name}`" not in manual] == []


@pytest.mark.parametrize("uses_worker", [False, True])
def test_time_for_reads_reaches_the_status(shared_cluster, client, uses_worker):
    run = client.create_run(f"reads-{uses_worker}", "scripted_processor:process" if uses_worker else "reads", 10)
    send_frames(run, range(10))
    with contextlib.ExitStack() as stack:
        assert run.get_status().read_share is None
        if uses_worker:
            arguments = ("worker", "--processor", run.processor)
            options = {"config_path": shared_cluster.worker_config_path, "cwd": Path(__file__).parents[1] / "support"}
            stack.enter_context(start_command(*arguments, **options))
        else:
            lease = claim_wedge(client, run)
            assert len(list(lease.iter_frames())) == 10
            lease.commit(b"")
        wait_until(lambda: run.get_status().read_share)


def test_every_node_has_metrics_and_a_structured_log(cluster, worker_port):
    assert_metrics_are_served_and_documented(cluster, worker_port)
    for name in ("receiver-0", "coordinator-0", "etcd-0"):
        cluster.signal_node(name, signal.SIGKILL)
        cluster.start_node(name)
    cluster.stop()
    for name in ["worker", *(node.name for node in cluster.get_nodes())]:
        lines = (cluster.directory / "logs" / f"{name}.log").read_text().splitlines()
        # A process that fails ends with the one-line error of every command.
        records = [json.loads(line) for line in lines if not line.startswith("error: ")]
        assert records, name
        for record in records:
            is_from_etcd = name.startswith("etcd") and record.keys() >= {"level", "ts", "msg"}
            assert is_from_etcd or record.keys() >= {"timestamp", "levelname", "name", "node", "message"}, name
