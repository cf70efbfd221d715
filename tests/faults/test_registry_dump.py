"""`registry dump`, and the remedy for a damaged record."""

import signal

from aetcd.rpc import rpc_pb2

import wedgeline
from tests.support import run_cli, wait_until
from tests.support.etcd import EtcdMembers
from wedgeline.registry import schema
from wedgeline.registry.dump import load_dump


def test_dump_replaces_a_file_only_with_force(shared_cluster, client, tmp_path):
    path = tmp_path / "registry.dump"
    run_cli("registry", "dump", path, cluster=shared_cluster)
    client.create_run("dumped", None)
    assert "exists" in run_cli("registry", "dump", path, cluster=shared_cluster, expected_status=1).stderr
    assert "dumped" not in load_dump(path).runs_by_name
    run_cli("registry", "dump", path, "--force", cluster=shared_cluster)
    assert "dumped" in load_dump(path).runs_by_name


def test_damaged_record_replaces_no_dump_and_a_reset_ends_the_damage(create_cluster, tmp_path):
    def list_details(client):
        return [each.detail for each in client.get_status(60).findings if each.title == "Registry record damaged"]

    cluster, path = create_cluster(receiver_count=2), tmp_path / "registry.dump"
    with wedgeline.connect(cluster.config_path) as client:
        key = schema.RunRecord.format_key(client.create_run("damaged", None).info.run_id)
        client.create_run("intact", None)
        run_cli("registry", "dump", path, cluster=cluster)
        content = path.read_bytes()
        EtcdMembers(cluster).call(0, "Put", rpc_pb2.PutRequest(key=key, value=b"\x04"))
        cluster.signal_node(f"coordinator-{client.get_status().coordinator[-1]}", signal.SIGKILL)
        assert "`wedgeline registry reset --force`" in wait_until(lambda: list_details(client))[0]
    assert "is not replaced" in run_cli("registry", "dump", path, "--force", cluster=cluster, expected_status=1).stderr
    assert path.read_bytes() == content

    assert "is corrupt" in run_cli("registry", "reset", "--force", cluster=cluster).stdout
    (dump_path,) = cluster.config.registry_nodes[0].data_directory.glob("*.dump")
    assert list(load_dump(dump_path).runs_by_name) == ["intact"]
    with wedgeline.connect(cluster.config_path) as client:
        assert list_details(client) == []
