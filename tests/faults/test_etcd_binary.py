"""A registry node with an unsuitable etcd executable refuses to start, and changes neither its log nor the quorum."""

import asyncio
import os
import shutil
from pathlib import Path

import pytest

from tests.conftest import run_cluster
from tests.support import wait_until
from tests.support.etcd import EtcdMembers
from wedgeline.cluster import etcd_trial
from wedgeline.cluster.etcd_installation import ensure_etcd_binary
from wedgeline.cluster.etcd_log import read_log_summary
from wedgeline.cluster.etcd_member import EtcdMember, get_etcd_directory
from wedgeline.cluster.local import LocalCluster
from wedgeline.errors import ConfigurationError, UnavailableError, WedgelineError


@pytest.fixture(scope="module")
def members(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), receiver_count=0) as cluster:
        yield EtcdMembers(cluster)


def assert_start_is_refused(members, directory, version, script, message):
    """Start member 0 with an executable that reports `version` and otherwise runs the shell command `script`."""
    (directory / "etcd").write_text(f'#!/bin/sh\n[ "$1" = --version ] && exec echo etcd Version: {version}\n{script}\n')
    (directory / "etcd").chmod(0o755)
    expected_log = read_log_summary(get_etcd_directory(members.nodes[0]))
    with pytest.MonkeyPatch.context() as monkeypatch, pytest.raises(WedgelineError, match=message):
        monkeypatch.setenv("PATH", str(directory), prepend=os.pathsep)
        members.start(0)
    assert read_log_summary(get_etcd_directory(members.nodes[0])) == expected_log


@pytest.mark.parametrize("killed_indexes", [[0], [0, 1, 2]], ids=["with a quorum", "without a quorum"])
def test_unsuitable_executable_is_refused_before_any_change(members, tmp_path, killed_indexes):
    binary = ensure_etcd_binary(members.config)
    members.write_keys(0, range(3))
    # etcd decides the cluster version some seconds after its first election.
    wait_until(lambda: (log := read_log_summary(get_etcd_directory(members.nodes[0]))) and log.cluster_version)
    members.kill(*killed_indexes)
    members.start(*killed_indexes[1:])
    log = read_log_summary(get_etcd_directory(members.nodes[0]))
    assert log.cluster_version[:2] == binary.version[:2]

    # The real executable, with the one flag renamed that depends on the reported version.
    old_flag_script = f'exec {binary.path} $(echo "$@" | sed s/--peer-skip/--experimental-peer-skip/)'
    for version, script, message in [
        ("3.4.16", "exit 1", "3.4.22 or later"),
        ("3.5.30", "echo 'flag provided but not defined: -x' >&2; exit 2", "status 2 .* not defined: -x"),
        ("3.5.30", f'exec {binary.path} "$@" --cert-file=/missing.pem', "trial launch.*missing.pem"),
        (f"3.{binary.version[1] + 2}.0", old_flag_script, "skip a minor version|not supported"),
    ]:
        assert_start_is_refused(members, tmp_path, version, script, message)

    if killed_indexes == [0]:
        members.count_keys(1)
        member_list = asyncio.run(EtcdMember(members.config, members.nodes[1]).list_members())
        assert log.member_id in [member.ID for member in member_list]
    members.start(0)
    members.wait_for_voters()
    assert members.count_keys(0) == 3


@pytest.mark.parametrize(("required_bytes", "error_type"), [(0, ConfigurationError), (1 << 62, UnavailableError)])
def test_failed_trial_on_a_full_disk_is_no_reason_to_exit(tmp_path, monkeypatch, required_bytes, error_type):
    config = LocalCluster.create(tmp_path, 0).config
    (node := config.registry_nodes[0]).data_directory.mkdir(exist_ok=True)
    binary = ensure_etcd_binary(config)._replace(path=Path(shutil.which("false")))
    monkeypatch.setattr(etcd_trial, "LAUNCH_FREE_BYTES", required_bytes)
    with pytest.raises(error_type):
        asyncio.run(etcd_trial.run_etcd_trial(binary, config, node))
