"""Finds the etcd executable, and installs it from conda-forge if there is none."""

import asyncio
import logging
import shutil
import sys
import tempfile
from pathlib import Path

from wedgeline.cluster.files import get_cache_directory, lock_file, write_file
from wedgeline.config import ClusterConfig
from wedgeline.errors import ConfigurationError

logger = logging.getLogger(__name__)

ETCD_REQUIREMENT = "etcd >=3.4.16,<3.7"


def find_etcd_binary(config: ClusterConfig) -> Path | None:
    """Return the configured executable, or the one on PATH, beside the interpreter or in the user's cache."""
    if config.etcd.binary is not None:
        if shutil.which(config.etcd.binary) is None:
            raise ConfigurationError(f"etcd.binary {config.etcd.binary} is not an executable file")
        return config.etcd.binary
    # A service manager's PATH does not include the virtual environment.
    candidates = (Path("etcd"), Path(sys.executable).with_name("etcd"), get_cache_directory() / "etcd")
    path = next(filter(None, map(shutil.which, candidates)), None)
    return Path(path).absolute() if path else None


def ensure_etcd_binary(config: ClusterConfig) -> Path:
    return find_etcd_binary(config) or install_etcd()


def install_etcd() -> Path:
    """Put conda-forge's etcd in the user's cache, unless it is there. Safe to call from several processes."""
    binary = get_cache_directory() / "etcd"
    with lock_file(binary.with_suffix(".lock")):
        if not binary.exists():
            logger.warning("installing etcd from conda-forge into %s", binary.parent)
            with tempfile.TemporaryDirectory(dir=binary.parent) as directory:
                write_file(binary, asyncio.run(_download_etcd(Path(directory))), 0o755)
    return binary


async def _download_etcd(directory: Path) -> bytes:
    import rattler

    try:
        gateway = rattler.Gateway(cache_dir=directory / "index")
        records = await rattler.solve(
            ["conda-forge"], [ETCD_REQUIREMENT], gateway, virtual_packages=rattler.VirtualPackage.detect()
        )
        # The executable needs no library of the environment.
        records = [record for record in records if record.name.normalized == "etcd"]
        await rattler.install(records, directory / "prefix", cache_dir=directory / "packages", show_progress=False)
    except Exception as error:  # The exceptions of rattler have no common base class.
        raise ConfigurationError(
            f"cannot install etcd from conda-forge ({error}); put etcd 3.4 to 3.6 on PATH or set etcd.binary"
        ) from None
    return (directory / "prefix/bin/etcd").read_bytes()
