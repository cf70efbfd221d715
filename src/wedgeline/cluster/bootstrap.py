"""The permission to create an empty registry, which is used once.

A copy of the role directory can bring the marker back. So a node that has been a voter leaves a second file beside it,
which is on another disk than its log, and a receiver that has belonged to a registry withdraws the permission too.
"""

import hashlib
import logging
from pathlib import Path

from wedgeline.cluster import probes
from wedgeline.cluster.files import write_file
from wedgeline.config import ClusterConfig
from wedgeline.transport.connection import describe_error

logger = logging.getLogger(__name__)


def compute_cluster_tag(config: ClusterConfig) -> str:
    """Return a part of a file name that differs between clusters."""
    return hashlib.sha256(b"bootstrap" + config.load_credential().key).hexdigest()[:16]


class BootstrapMarker:
    def __init__(self, config: ClusterConfig, path: Path) -> None:
        self._config = config
        self._path = path
        # The directory may later get the files of a new cluster, whose marker is valid.
        self._used_path = path.with_name(f"{path.name}-used-{compute_cluster_tag(config)}")

    def is_present(self) -> bool:
        return self._path.exists()

    def is_used(self) -> bool:
        return self._used_path.exists()

    def has_registered_receiver(self) -> bool:
        reports = probes.probe_nodes(probes.get_receiver_report, self._config.receivers, self._config.load_credential())
        return any(report.registry_id for report in reports.values())

    def mark_used(self) -> None:
        try:
            if not self.is_used():
                write_file(self._used_path, "This cluster has a registry, so a bootstrap marker permits nothing.\n")
            self._path.unlink(missing_ok=True)
        except OSError as error:
            logger.warning("cannot withdraw the bootstrap marker", extra={"error": describe_error(error)})
