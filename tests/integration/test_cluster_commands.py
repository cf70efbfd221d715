import asyncio
import contextlib
import json
import re
import shutil
import signal
import subprocess
from pathlib import Path

import msgspec
import pytest
from cryptography import x509

import wedgeline
from tests.support import run_cli, wait_until
from tests.support.monitoring import read_until, run_json_command, start_command
from wedgeline import config as config_module
from wedgeline.cluster.local import LocalCluster
from wedgeline.config import Role, load_config
from wedgeline.registry.election import decode_head
from wedgeline.registry.etcd import EtcdStore
from wedgeline.registry.schema import encode_stored
from wedgeline.registry.store import Transaction

REGISTRY_OPTIONS = ["--registry", "ctl1:/etcd", "--registry", "ctl2:/etcd", "--registry", "daq1:/etcd"]
RECEIVER_OPTIONS = ["--receiver", "daq1:/a,/b", "--receiver", "daq2:/a"]


@pytest.fixture
def directory(tmp_path):
    """Only files are written: no test here connects to these hosts."""
    directory = tmp_path / "100% $site"
    run_cli("cluster", "init", directory, *REGISTRY_OPTIONS, *RECEIVER_OPTIONS)
    return directory


def list_addresses(config):
    nodes = [*config.registry_nodes, *config.receivers]
    return [(node.host, getattr(node, key)) for node in nodes for key in node.__struct_fields__ if key.endswith("port")]


def test_init_writes_private_credentials_and_a_worker_file_without_them(directory):
    config, worker_config = load_config(directory / "cluster.toml"), load_config(directory / "worker.toml")
    assert config.receivers[0].data_directories == [Path("/a"), Path("/b")]
    assert len(set(list_addresses(config))) == 19
    assert worker_config.etcd.tls_directory is None
    assert worker_config.load_credential() == config.load_credential().derive(Role.WORKER)
    secrets = [*directory.glob("*.key"), *directory.glob("tls/*")]
    assert [path.stat().st_mode & 0o777 for path in secrets] == [0o600] * 6


def test_each_role_gets_only_its_own_secrets_and_every_later_change(directory):
    def list_secrets(role):
        return sorted(path.name for path in (directory / "roles" / role).rglob("*.key"))

    assert list_secrets("registry") == ["admin.key", "member.key"]
    assert list_secrets("receiver") == list_secrets("sender") == ["admin.key"]
    assert list_secrets("worker") == ["worker.key"]
    assert {path.stat().st_mode & 0o777 for path in directory.rglob("*.key")} == {0o600}
    assert "roles/worker/worker.toml" in (directory / "roles/worker/worker.sbatch").read_text()

    path, role_path = directory / "cluster.toml", directory / "roles/receiver/cluster.toml"
    assert "mkdir -m 700 /c" in run_cli("cluster", "add-receiver", "daq3:/c", cluster=path).stdout
    assert load_config(role_path).get_receiver("receiver-2").host == "daq3"
    path.write_text('repair_delay = "7s"\n' + path.read_text())
    run_cli("cluster", "update-roles", cluster=role_path, expected_status=1)
    run_cli("cluster", "update-roles", cluster=path)
    assert load_config(role_path).repair_delay == 7


def test_init_accepts_several_nodes_after_one_option(directory, tmp_path):
    options = ["--receiver", *RECEIVER_OPTIONS[1::2], "--registry", *REGISTRY_OPTIONS[1::2]]
    run_cli("cluster", "init", *options, cwd=tmp_path)
    assert (tmp_path / "cluster.toml").read_text() == (directory / "cluster.toml").read_text()


def test_service_files_quote_the_directory(directory):
    assert '100%% $$site/cluster.toml" --name %i' in (directory / "systemd/wedgeline-receiver@.service").read_text()
    (directory / "worker.key").unlink()
    result = subprocess.run([directory / "worker.sbatch", "--processor", "synthetic"], capture_output=True, text=True)
    assert f"cannot read credential file {directory}/worker.key" in result.stderr
    (directory / "roles/archive/admin.key").unlink()
    result = subprocess.run(
        [directory / "roles/archive/archive.sbatch", directory / "files"], capture_output=True, text=True
    )
    assert f"cannot read credential file {directory}/roles/archive/admin.key" in result.stderr
    assert 'cluster.toml" %f' in (directory / "systemd/wedgeline-archive@.service").read_text()


@pytest.mark.parametrize(("options", "slot_count"), [([], 2000), (["--slots", "3000"], 3000), (["--slots=4000"], 4000)])
def test_slots_of_a_batch_script_default_to_the_cpus_of_its_job(directory, monkeypatch, options, slot_count):
    """Each count is out of range, so that the worker names it and exits before it reads the cluster file."""
    monkeypatch.setenv("SLURM_CPUS_PER_TASK", "2000")
    command = [directory / "worker.sbatch", "--processor", "synthetic", *options]
    assert f"--slots is {slot_count}" in subprocess.run(command, capture_output=True, text=True).stderr.replace(",", "")


def test_only_the_archiver_writes_files_that_the_group_can_read(directory):
    for role, umask in (("archive", "0027"), ("receiver", "0077"), ("registry", "0077")):
        assert f"\nUMask={umask}\n" in (directory / f"systemd/wedgeline-{role}@.service").read_text()


def test_init_never_overwrites_credentials(directory):
    secret = (directory / "admin.key").read_text()
    (directory / "cluster.toml").unlink()
    result = run_cli("cluster", "init", directory, *REGISTRY_OPTIONS, *RECEIVER_OPTIONS, expected_status=1)
    assert "never overwritten" in result.stderr
    assert (directory / "admin.key").read_text() == secret


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--receiver", "daq3"], "HOST:DIR"),
        (["--receiver", "daq3:relative"], "absolute"),
        (["--receiver", "daq1:/etcd/"], "used twice"),
        (["--registry", "ctl4:/etcd"], "odd number"),
        (["--base-port", "65533"], "65535"),
    ],
)
def test_init_refuses_bad_options_and_writes_nothing(tmp_path, options, message):
    result = run_cli("cluster", "init", tmp_path, *REGISTRY_OPTIONS, *RECEIVER_OPTIONS, *options, expected_status=2)
    assert message in result.stderr
    assert not list(tmp_path.iterdir())


def test_add_receiver_keeps_comments_and_picks_unused_ports(directory):
    path = directory / "cluster.toml"
    path.write_text(path.read_text() + "# A comment without a final newline")
    run_cli("cluster", "add-receiver", "daq1:/c", cluster=path)
    assert load_config(path).get_receiver("receiver-2").data_directories == [Path("/c")]
    assert len(set(list_addresses(load_config(path)))) == 21

    text = path.read_text()
    assert "# A comment" in text
    run_cli("cluster", "add-receiver", "daq3:/c", "--name", "receiver-0", cluster=path, expected_status=1)
    assert path.read_text() == text


def test_add_receiver_never_edits_only_the_copy_of_a_role(directory):
    path = directory / "roles/sender/cluster.toml"
    run_cli("cluster", "add-receiver", "daq3:/c", cluster=path)
    for name in ("cluster.toml", "roles/receiver/cluster.toml", "roles/sender/cluster.toml"):
        assert load_config(directory / name).get_receiver("receiver-2").host == "daq3"
    (directory / "cluster.toml").unlink()  # As on a host that has only the role.
    result = run_cli("cluster", "add-receiver", "daq4:/c", cluster=path, expected_status=1)
    assert "is the copy of the sender role" in result.stderr
    assert len(load_config(path).receivers) == 3


@pytest.mark.parametrize("target", ["cluster.toml", "roles/sender/cluster.toml"])
@pytest.mark.parametrize("is_target_a_link", [False, True])
def test_add_receiver_through_a_symbolic_link_updates_every_role(directory, tmp_path, target, is_target_a_link):
    if is_target_a_link:
        (directory / target).symlink_to((directory / target).rename(tmp_path / "versioned.toml"))
    link_path = tmp_path / "production.toml"
    link_path.symlink_to(Path(directory.name, target))
    run_cli("cluster", "add-receiver", "daq3:/c", cluster=link_path)
    for path in (link_path, directory / "cluster.toml", *directory.glob("roles/*/cluster.toml")):
        assert load_config(path).get_receiver("receiver-2").host == "daq3"
    assert "receiver-2" in (directory / "receiver-names").read_text()


def test_add_receiver_never_reuses_the_name_of_a_removed_one(directory):
    path = directory / "cluster.toml"
    run_cli("cluster", "add-receiver", "daq3:/c", cluster=path)
    path.write_text(path.read_text().rpartition("[[receiver]]")[0])
    result = run_cli("cluster", "add-receiver", "daq4:/c", "--name", "receiver-2", cluster=path, expected_status=2)
    assert "has been removed" in result.stderr
    assert "Added receiver-3." in run_cli("cluster", "add-receiver", "daq4:/c", cluster=path).stdout


def test_issue_certificate_names_a_new_registry_host(directory):
    path = directory / "cluster.toml"
    path.write_text(path.read_text().replace("ctl2", "ctl9"))
    run_cli("cluster", "issue-certificate", cluster=path)
    member, authority = (
        x509.load_pem_x509_certificate((directory / name).read_bytes()) for name in ("tls/member.pem", "tls/ca.pem")
    )
    member.verify_directly_issued_by(authority)
    names = member.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    assert names.get_values_for_type(x509.DNSName) == ["ctl1", "ctl9", "daq1"]


def run_check(config_path, expected_status):
    result = run_cli("cluster", "check", "--json", cluster=config_path, expected_status=expected_status)
    return json.loads(result.stdout)["findings"]


def test_check_passes_with_either_credential_and_explains_a_wrong_one(shared_cluster, directory, tmp_path):
    for path in (shared_cluster.config_path, shared_cluster.worker_config_path):
        assert "receiver-2" in [finding["subject"] for finding in run_check(path, 0)]

    shutil.copy(shared_cluster.worker_config_path, tmp_path)
    shutil.copy(directory / "worker.key", tmp_path)
    (tmp_path / "worker.key").chmod(0o644)
    details = " ".join(finding["detail"] for finding in run_check(tmp_path / "worker.toml", 1))
    assert "another secret" in details
    assert "chmod 600" in details


def test_check_examines_the_directories_of_stopped_local_nodes(tmp_path):
    cluster = LocalCluster.create(tmp_path, receiver_count=3)
    (tmp_path / "receiver-0").mkdir()
    (tmp_path / "receiver-1").write_text("not a directory")
    details = " ".join(finding["detail"] for finding in run_check(cluster.config_path, 1))
    assert f"free for {tmp_path}/receiver-0" in details
    assert f"{tmp_path}/receiver-1 is not a writable directory" in details
    assert f"{tmp_path}/receiver-2 does not exist" in details


def test_check_accepts_a_retired_receiver_whether_it_runs_or_not(cluster):
    run_cli("drain", "receiver-2", cluster=cluster)
    with wedgeline.connect(cluster.config_path) as client:
        wait_until(lambda: client.get_status().receivers[2].state == "retired")
    for path in (cluster.config_path, cluster.worker_config_path, cluster.config_path):
        assert {"subject": "receiver-2", "level": "ok", "detail": "retired"} in run_check(path, 0)
        cluster.signal_node("receiver-2", signal.SIGKILL)


def test_halted_coordinators_resume_after_a_reset(tmp_path):
    async def halt_registry():
        store, value, head = EtcdStore(cluster.config), None, None
        while head is None or head.halt_reason is None:  # A refused transaction returns the present head.
            halted_value = encode_stored(msgspec.structs.replace(head, halt_reason="a rollback")) if head else b""
            value = (await store.commit_transaction(Transaction(value, halted_value))).value
            head = decode_head(value)
        await store.close()

    cluster = LocalCluster.create(tmp_path, receiver_count=0)
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, tmp_path)
        nodes = [
            stack.enter_context(
                start_command("registry", "serve", "--name", node.name, config_path=cluster.config_path)
            )
            for node in cluster.config.registry_nodes
        ]
        run_cli("status", "--timeout", "120s", cluster=cluster)
        asyncio.run(halt_registry())
        for node in nodes:
            read_until(node.stdout, "has halted")
        wait_until(lambda: sum(finding["detail"] == "a rollback" for finding in run_check(cluster.config_path, 1)) == 6)
        assert "a rollback" in run_cli("status", cluster=cluster, expected_status=1).stderr
        assert "a rollback" in run_cli("registry", "recover", cluster=cluster, expected_status=1).stderr
        run_cli("registry", "reset", "--force", cluster=cluster)
        assert run_json_command("status", "--timeout", "120s", cluster=cluster)["runs"] == []


def test_every_configuration_key_is_documented():
    text = (Path(__file__).parents[2] / "docs/deployment.md").read_text()
    documented_keys = set(re.findall(r"`\[*(\w+)\]*`", text.partition("## Configuration")[2]))
    for section in ("ClusterConfig", "EtcdConfig", "RegistryNodeConfig", "ReceiverConfig"):
        assert {
            field.encode_name for field in msgspec.structs.fields(getattr(config_module, section))
        } <= documented_keys
