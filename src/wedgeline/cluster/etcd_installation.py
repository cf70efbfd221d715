"""Finds the etcd executable, and installs one in the user's cache if there is none. Nothing here needs root.

A host with APT gets its distribution's build, through the mirror, proxy and signing keys that it is configured with.
Any other host, and one whose distribution has no supported version, gets a statically linked release of etcd's makers.
"""

import hashlib
import http.client
import io
import logging
import platform
import shutil
import subprocess
import sys
import tarfile
import tempfile
import urllib.request
from pathlib import Path

from wedgeline.cluster.etcd_binary import EtcdBinary, inspect_etcd_binary
from wedgeline.cluster.files import lock_file, write_file
from wedgeline.config import ClusterConfig, get_cache_directory
from wedgeline.errors import ConfigurationError

logger = logging.getLogger(__name__)

RELEASE_VERSION = "3.5.30"
RELEASE_URL = f"https://github.com/etcd-io/etcd/releases/download/v{RELEASE_VERSION}"
# This maps `platform.machine()` to the architecture in the name of the archive, and to the archive's SHA-256.
RELEASE_ARCHIVES = {
    "x86_64": ("amd64", "a495115162845640be08c6cda069ff961260dbced53207c5a83b1b006ff2ea8e"),
    "aarch64": ("arm64", "4d19473d2567a58e1dbf556e0813b91d506666e58d23bfd5370660c67639eb5e"),
}
DOWNLOAD_TIMEOUT = 300.0


def find_etcd_binary(config: ClusterConfig) -> Path | None:
    """Return the configured executable, or the one on PATH, beside the interpreter or in the user's cache."""
    if config.etcd.binary is not None:
        if shutil.which(config.etcd.binary) is None:
            raise ConfigurationError(f"etcd.binary {config.etcd.binary} is not an executable file")
        return config.etcd.binary
    # A service manager's PATH does not include the virtual environment.
    candidates = (Path("etcd"), Path(sys.executable).with_name("etcd"), _get_cached_path())
    path = next(filter(None, map(shutil.which, candidates)), None)
    return Path(path).absolute() if path else None


def ensure_etcd_binary(config: ClusterConfig) -> EtcdBinary:
    return inspect_etcd_binary(find_etcd_binary(config) or install_etcd())


def install_etcd() -> Path:
    """Put a supported etcd in the user's cache, unless it is there. Safe to call from several processes."""
    path = _get_cached_path()
    with lock_file(get_cache_directory() / "etcd.lock"):
        if not path.exists():
            logger.warning("installing etcd into %s", path.parent)
            write_file(path, _download_supported_etcd(), 0o755)
    return path


def _get_cached_path() -> Path:
    return get_cache_directory() / "bin/etcd"


def _download_supported_etcd() -> bytes:
    failures = []
    for source, download in (("APT", download_apt_package), (RELEASE_URL, download_release)):
        with tempfile.TemporaryDirectory(dir=get_cache_directory()) as directory:
            try:
                return inspect_etcd_binary(download(Path(directory))).path.read_bytes()
            except (OSError, subprocess.TimeoutExpired, http.client.HTTPException, ConfigurationError) as error:
                failures.append(f"{source}: {str(error).partition('; ')[0]}")
    raise ConfigurationError(
        f"cannot install etcd ({'; '.join(failures)}); put etcd {RELEASE_VERSION} on PATH or set etcd.binary"
    )


def download_apt_package(directory: Path) -> Path:
    """Unpack `etcd-server` under `directory`, which also gets the package lists, and return the executable."""
    (directory / "lists/partial").mkdir(parents=True)
    apt_command = ["apt-get", "-qq", f"-oDir::State::Lists={directory / 'lists'}", f"-oDir::Cache={directory}"]

    def run_command(*command: str | Path, check: bool = True) -> None:
        result = subprocess.run(command, cwd=directory, capture_output=True, text=True, timeout=DOWNLOAD_TIMEOUT)
        if check and result.returncode:
            raise ConfigurationError(f"{command[0]} failed with {result.stderr.strip()[-300:]!r}")

    run_command(*apt_command, "update", check=False)  # It also fails if an unrelated source is unreachable.
    run_command(*apt_command, "download", "etcd-server")
    run_command("dpkg-deb", "--extract", *directory.glob("*.deb"), "package")
    return directory / "package/usr/bin/etcd"


def download_release(directory: Path) -> Path:
    """Write the executable of `RELEASE_VERSION` into `directory`, and return its path."""
    if platform.machine() not in RELEASE_ARCHIVES:
        raise ConfigurationError(f"no archive is known for the architecture {platform.machine()}")
    architecture, expected_digest = RELEASE_ARCHIVES[platform.machine()]
    name = f"etcd-v{RELEASE_VERSION}-linux-{architecture}"
    with urllib.request.urlopen(f"{RELEASE_URL}/{name}.tar.gz", timeout=DOWNLOAD_TIMEOUT) as response:
        content = response.read()
    if (digest := hashlib.sha256(content).hexdigest()) != expected_digest:
        raise ConfigurationError(f"{name}.tar.gz has the SHA-256 {digest}, expected {expected_digest}")
    with tarfile.open(fileobj=io.BytesIO(content)) as archive:
        executable = archive.extractfile(f"{name}/etcd")
        assert executable is not None
        write_file(directory / "etcd", executable.read(), 0o755)
    return directory / "etcd"
