"""`wedgeline dashboard`."""

import contextlib
import threading
from collections.abc import Iterator
from typing import TYPE_CHECKING

from wedgeline.cli.common import DEFAULT_TIMEOUT, LOOPBACK_HOST, ClusterFile, Timeout
from wedgeline.client.client import Client
from wedgeline.config import ClusterConfig, load_config, resolve_config_path
from wedgeline.dashboard.monitor import StatusMonitor
from wedgeline.dashboard.server import DashboardServer, derive_secret
from wedgeline.errors import InvalidRequestError, UnavailableError
from wedgeline.observability import configure_logging
from wedgeline.protocol.limits import validate_range

if TYPE_CHECKING:
    from wedgeline.dashboard.preview import PreviewService


def serve_dashboard(
    *,
    host: str = LOOPBACK_HOST,
    port: int = 8750,
    preview: bool = False,
    space_group: str | None = None,
    d_min: float | None = None,
    timeout: Timeout = DEFAULT_TIMEOUT,
    cluster: ClusterFile = None,
) -> None:
    """Serve a live read-only web page, and print its URL, which holds a secret. The worker credential is enough.

    Parameters
    ----------
    host
        The address to listen on. Traffic is not encrypted.
    port
        The port to listen on; 0 picks a free one.
    preview
        Also show the latest image and the latest hit of each run. The URL then holds another secret.
    space_group
        Merge the crystals of each viewed run in this space group, and plot the statistics as they grow.
    d_min
        The resolution limit of the merge in angstroms. The default is that of the highest observed reflection.
    """
    validate_range("--port", port, 0, 65535)
    if not host:
        raise InvalidRequestError("--host is empty; pass 0.0.0.0 to listen on every interface")
    merges = None
    if space_group is not None:
        from wedgeline.dashboard.merge_service import MergeService  # Needs the merge extra.

        merges = MergeService(resolve_config_path(cluster), space_group, d_min)
    elif d_min is not None:
        raise InvalidRequestError("--d-min needs --space-group")
    configure_logging("dashboard")
    config = load_config(cluster)
    secret = derive_secret(config.load_credential(), preview)
    with contextlib.ExitStack() as connection:
        client, monitor, previews = connection.enter_context(_connect_services(config, preview, timeout))
        with DashboardServer(monitor, host, port, secret, previews, merges) as server:
            print(server.url, flush=True)
            threading.Thread(target=server.serve_forever, name="wedgeline-dashboard", daemon=True).start()
            while client.registry.reset_event.wait():
                connection.close()
                services = connection.enter_context(_connect_services(config, preview, timeout))
                client, server.monitor, server.previews = services


@contextlib.contextmanager
def _connect_services(
    config: ClusterConfig, has_preview: bool, timeout: float
) -> Iterator[tuple[Client, StatusMonitor, "PreviewService | None"]]:
    """Yield a client, and everything that caches what it reads. A reset of the registry replaces all of them."""
    with Client(config) as client:
        with contextlib.suppress(UnavailableError):  # The page shows an outage. A wrong credential ends the command.
            client.registry.get_membership(timeout)
        previews = None
        if has_preview:
            from wedgeline.dashboard.preview import PreviewService  # Imports h5py, which takes 0.1 s.

            previews = PreviewService(client, timeout)
        with StatusMonitor(client, timeout) as monitor:
            yield client, monitor, previews
