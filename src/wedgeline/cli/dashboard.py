"""`wedgeline dashboard`."""

import contextlib

from wedgeline.cli.common import DEFAULT_TIMEOUT, LOOPBACK_HOST, ClusterFile, Timeout
from wedgeline.client.client import Client
from wedgeline.config import load_config, resolve_config_path
from wedgeline.dashboard.monitor import StatusMonitor
from wedgeline.dashboard.server import DashboardServer, derive_secret
from wedgeline.errors import InvalidRequestError, UnavailableError
from wedgeline.observability import configure_logging
from wedgeline.protocol.limits import validate_range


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
    with Client(load_config(cluster)) as client:
        with contextlib.suppress(UnavailableError):  # The page shows an outage. A wrong credential ends the command.
            client.registry.get_membership(timeout)
        previews = None
        if preview:
            from wedgeline.dashboard.preview import PreviewService  # Imports h5py, which takes 0.1 s.

            previews = PreviewService(client, timeout)
        with (
            StatusMonitor(client, timeout) as monitor,
            DashboardServer(
                monitor, host, port, derive_secret(client.registry.credential, preview), previews, merges
            ) as server,
        ):
            print(server.url, flush=True)
            server.serve_forever()
