import contextlib
import hashlib
import platform
import tarfile
from pathlib import Path

import pytest

from wedgeline.cluster import etcd_installation
from wedgeline.cluster.etcd_binary import EtcdBinary, inspect_etcd_binary, parse_version
from wedgeline.cluster.etcd_member import build_etcd_command
from wedgeline.cluster.local import LocalCluster
from wedgeline.errors import ConfigurationError


def create_binary(version):
    return EtcdBinary(Path("etcd"), parse_version(version))


def write_executable(path, version):
    path.write_text(f"#!/bin/sh\necho etcd Version: {version}\n")
    path.chmod(0o755)
    return path


@pytest.mark.parametrize("version", ["3.4.22", "3.5.6", "3.5.30", "3.6.0", "3.7.5"])
def test_recommended_version_is_accepted(tmp_path, version):
    assert inspect_etcd_binary(write_executable(tmp_path / "etcd", version)).version == parse_version(version)


@pytest.mark.parametrize("version", ["3.3.25", "3.4.16", "3.4.21", "3.5.0", "3.5.2", "3.5.5", "3.8.0", "unknown"])
def test_other_version_is_refused(tmp_path, version):
    with pytest.raises(ConfigurationError, match=version):
        inspect_etcd_binary(write_executable(tmp_path / "etcd", version))


def test_file_that_cannot_be_executed_is_refused(tmp_path):
    write_executable(tmp_path / "etcd", "").write_bytes(b"\x7fELF")
    with pytest.raises(ConfigurationError, match="Exec format error"):
        inspect_etcd_binary(tmp_path / "etcd")


def test_only_the_same_or_the_next_minor_version_is_compatible():
    for version in ("3.5.6", "3.6.9"):
        create_binary(version).check_compatible((3, 5, 30), "the log")
    for version, message in (("3.4.23", r"downgrade.*the log has version 3\.5"), ("3.7.0", r"first run etcd 3\.6")):
        with pytest.raises(ConfigurationError, match=message):
            create_binary(version).check_compatible((3, 5, 30), "the log")


@pytest.mark.parametrize(("version", "prefix"), [("3.5.30", "experimental-"), ("3.6.0", ""), ("3.7.5", "")])
def test_command_has_the_flags_of_the_version(tmp_path, version, prefix):
    config = LocalCluster.create(tmp_path, receiver_count=0).config
    command = build_etcd_command(create_binary(version), config, config.registry_nodes[0], {})
    flags = [flag for flag in command if flag.startswith(("--experimental-", "--peer-skip"))]
    assert flags == [f"--{prefix}peer-skip-client-san-verification=true"]


def test_verified_release_is_installed_if_the_distribution_has_an_unsafe_version(tmp_path, monkeypatch):
    name = f"etcd-v{etcd_installation.RELEASE_VERSION}-linux-test"
    archive_path = tmp_path / f"{name}.tar.gz"
    with tarfile.open(archive_path, "w:gz") as archive:
        archive.add(write_executable(tmp_path / "etcd", "3.5.30"), f"{name}/etcd")
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr(etcd_installation, "download_apt_package", lambda path: write_executable(path / "a", "3.3.25"))
    monkeypatch.setattr(etcd_installation, "RELEASE_URL", tmp_path.as_uri())

    monkeypatch.setitem(etcd_installation.RELEASE_ARCHIVES, platform.machine(), ("test", "0" * 64))
    with pytest.raises(ConfigurationError, match=r"3\.3\.25.*SHA-256"):
        etcd_installation.install_etcd()

    digest = hashlib.sha256(archive_path.read_bytes()).hexdigest()
    monkeypatch.setitem(etcd_installation.RELEASE_ARCHIVES, platform.machine(), ("test", digest))
    assert inspect_etcd_binary(etcd_installation.install_etcd()).version == (3, 5, 30)


@pytest.mark.parametrize(
    ("version", "source_version", "is_accepted"),
    [
        ((3, 6, 5), (3, 5, 25), False),
        ((3, 6, 5), (3, 5, 26), True),
        ((3, 7, 0), (3, 6, 10), False),
        ((3, 7, 0), (3, 6, 11), True),
        ((3, 5, 6), (3, 4, 22), True),
    ],
)
def test_upgrade_needs_the_patch_release_that_etcd_requires(version, source_version, is_accepted):
    binary, cluster_version = EtcdBinary(Path("etcd"), version), (*source_version[:2], 0)
    with contextlib.nullcontext() if is_accepted else pytest.raises(ConfigurationError, match="upgrade from a release"):
        binary.check_compatible(source_version, "the running quorum")
    with contextlib.nullcontext() if is_accepted else pytest.raises(ConfigurationError, match="upgrade from a release"):
        binary.check_log_compatible(cluster_version, source_version, "the log")


def test_log_of_an_unknown_patch_release_is_not_upgraded_but_an_upgrade_that_has_begun_continues():
    binary = EtcdBinary(Path("etcd"), (3, 6, 5))
    with pytest.raises(ConfigurationError, match=r"first run 3\.5\.26"):
        binary.check_log_compatible((3, 5, 0), (), "the log")
    binary.check_log_compatible((3, 5, 0), (3, 6, 4), "the log")
    binary.check_log_compatible((3, 6, 0), (), "the log")
