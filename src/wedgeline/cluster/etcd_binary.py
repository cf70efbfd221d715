"""An etcd executable, and the rules for which versions may run on which data."""

import re
import subprocess
from pathlib import Path
from typing import NamedTuple

from wedgeline.errors import ConfigurationError

# These are the oldest patch releases that etcd recommends for production. Older ones can lose or corrupt acknowledged
# writes. etcd 3.8 no longer writes the snapshot files from which `etcd_log` reads the voters.
MINIMUM_PATCH_VERSIONS = {(3, 4): 22, (3, 5): 6, (3, 6): 0, (3, 7): 0}
# These are the oldest releases from which etcd permits an upgrade to each minor version.
MINIMUM_UPGRADE_SOURCES = {(3, 6): (3, 5, 26), (3, 7): (3, 6, 11)}
INSTALLATION_HINT = "set etcd.binary to the path that `wedgeline cluster install-etcd` prints"
VERSION_TIMEOUT = 30.0

Version = tuple[int, ...]


def parse_version(text: str) -> Version:
    """Return the major, minor and patch numbers."""
    return tuple(map(int, re.findall(r"\d+", text)[:3]))


def format_version(version: Version) -> str:
    return ".".join(map(str, version))


class EtcdBinary(NamedTuple):
    path: Path
    version: Version

    def __str__(self) -> str:
        return f"etcd {format_version(self.version)} ({self.path})"

    def check_supported(self) -> None:
        minimum_patch = MINIMUM_PATCH_VERSIONS.get((self.version[0], self.version[1]))
        if minimum_patch is None:
            oldest, *_, newest = map(format_version, MINIMUM_PATCH_VERSIONS)
            raise ConfigurationError(f"{self} is not supported, expected {oldest} to {newest}; {INSTALLATION_HINT}")
        if self.version[2] < minimum_patch:
            raise ConfigurationError(
                f"{self} can lose acknowledged writes, and etcd advises against it; install "
                f"{format_version((*self.version[:2], minimum_patch))} or later, or {INSTALLATION_HINT}"
            )

    def check_compatible(self, version: Version, source: str) -> None:
        """etcd opens data of its own minor version or of the previous one. `source` has `version`."""
        major, minor = version[:2]
        if self.version[:2] < (major, minor):
            raise ConfigurationError(
                f"{self} would be a downgrade, which etcd does not support: {source} has version {major}.{minor}; "
                f"put etcd {major}.{minor} on PATH or set etcd.binary to it"
            )
        if self.version[:2] > (major, minor + 1):
            raise ConfigurationError(
                f"{self} would skip a minor version, which etcd does not support: {source} has version "
                f"{major}.{minor}; first run etcd {major}.{minor + 1} on every registry node"
            )
        if version < (minimum_version := MINIMUM_UPGRADE_SOURCES.get((self.version[0], self.version[1]), ())):
            raise ConfigurationError(
                f"{self} would be an upgrade from a release before {format_version(minimum_version)}, which etcd does "
                f"not support: {source} has version {format_version(version)}; first run "
                f"{format_version(minimum_version)} or a later {major}.{minor} release on every registry node"
            )

    def check_log_compatible(self, cluster_version: Version, served_version: Version, source: str) -> None:
        """A log has no patch number, so the etcd that last served on it, which has `served_version`, supplies that."""
        # The version that last served has passed this check.
        if not cluster_version < served_version[:2] == self.version[:2]:
            is_same_minor = served_version[:2] == cluster_version[:2]
            self.check_compatible(served_version if is_same_minor else cluster_version[:2], source)


def inspect_etcd_binary(path: Path) -> EtcdBinary:
    """Raise `ConfigurationError` unless `path` runs and reports a supported version."""
    try:
        result = subprocess.run(
            [path, "--version"], capture_output=True, text=True, errors="replace", timeout=VERSION_TIMEOUT
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise ConfigurationError(f"cannot run {path}: {error}; {INSTALLATION_HINT}") from None
    match = re.search(r"etcd Version: (\d+\.\d+\.\d+)", result.stdout)
    if match is None or result.returncode:
        raise ConfigurationError(
            f"`{path} --version` exited with status {result.returncode} and the output "
            f"{(result.stdout + result.stderr).strip()!r:.300}, expected a version of etcd; {INSTALLATION_HINT}"
        )
    binary = EtcdBinary(path, parse_version(match[1]))
    binary.check_supported()
    return binary
