"""`wedgeline dashboard`."""

import ipaddress
import logging
from collections.abc import Sequence

from wedgeline.cli.common import ClusterFile
from wedgeline.cli.status import DEFAULT_TIMEOUT, Timeout
from wedgeline.client.client import Client
from wedgeline.config import load_config
from wedgeline.dashboard.monitor import StatusMonitor
from wedgeline.dashboard.server import DashboardServer
from wedgeline.errors import InvalidRequestError
from wedgeline.observability import configure_logging
from wedgeline.protocol.limits import validate_range

logger = logging.getLogger(__name__)


def serve_dashboard(
    *,
    host: str = "127.0.0.1",
    port: int = 8750,
    allow_host: Sequence[str] = (),
    timeout: Timeout = DEFAULT_TIMEOUT,
    cluster: ClusterFile = None,
) -> None:
    """Serve a live read-only web page, and print its address. The worker credential is enough.

    Parameters
    ----------
    host
        The address to listen on. The page has no login: whoever reaches this address can read it.
    port
        The port to listen on; 0 picks a free one.
    allow_host
        A host name that browsers may use, besides localhost, IP addresses and --host. Repeatable.
    """
    validate_range("--port", port, 0, 65535)
    if not host:
        raise InvalidRequestError("--host is empty; pass 0.0.0.0 to listen on every interface")
    configure_logging("dashboard")
    with (
        Client(load_config(cluster)) as client,
        StatusMonitor(client, timeout) as monitor,
        DashboardServer(monitor, host, port, allow_host) as server,
    ):
        if not ipaddress.ip_address(server.socket.getsockname()[0]).is_loopback:
            logger.warning("the page has no login, and other hosts can read it", extra={"url": server.url})
        print(server.url, flush=True)
        server.serve_forever()
