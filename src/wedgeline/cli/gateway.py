"""`wedgeline gateway`."""

import logging
import signal
import time
from collections.abc import Sequence

from wedgeline.cli.assignments import parse_attachment_paths
from wedgeline.cli.common import EXIT_GAPS, LOOPBACK_HOST, ClusterFile, Duration, MetricsHost, MetricsPort, Size
from wedgeline.client.client import DEFAULT_WEDGE_SIZE, Client
from wedgeline.config import Role, load_config
from wedgeline.errors import AuthenticationError, UnavailableError
from wedgeline.gateway import settings as defaults
from wedgeline.gateway.service import Gateway
from wedgeline.gateway.settings import GatewaySettings
from wedgeline.observability import configure_logging, start_metrics_server

logger = logging.getLogger(__name__)

STARTUP_TIMEOUT = 2.0
MIN_INTERRUPT_INTERVAL = 1.0  # A wrapper that forwards signals delivers one Ctrl-C twice.


def _install_signal_handlers(gateway: Gateway) -> None:
    interrupt_times: list[float] = []

    def handle_interrupt(*_: object) -> None:
        interrupt_times.append(time.monotonic())
        gateway.stop()
        if interrupt_times[-1] - interrupt_times[0] > MIN_INTERRUPT_INTERVAL:
            gateway.abort()

    signal.signal(signal.SIGTERM, lambda *_: gateway.stop())
    signal.signal(signal.SIGINT, handle_interrupt)


def run_gateway(
    endpoints: list[str],
    /,
    *,
    processor: str,
    name: str = defaults.DEFAULT_NAME_TEMPLATE,
    wedge_size: int = DEFAULT_WEDGE_SIZE,
    attach: Sequence[str] = (),
    exclude_gaps: bool = False,
    buffer: Size = defaults.DEFAULT_BUFFER_BYTES,
    reorder_timeout: Duration = defaults.DEFAULT_REORDER_TIMEOUT,
    silence_timeout: Duration = defaults.DEFAULT_SILENCE_TIMEOUT,
    shutdown_timeout: Duration = defaults.DEFAULT_SHUTDOWN_TIMEOUT,
    metrics_host: MetricsHost = LOOPBACK_HOST,
    metrics_port: MetricsPort = None,
    cluster: ClusterFile = None,
) -> int | None:
    """Store a DECTRIS Stream V2 stream, one run per series, until SIGTERM or SIGINT.

    Parameters
    ----------
    endpoints
        The detector's PUSH sockets, such as tcp://HOST:31001.
    processor
        The processor that the runs name.
    name
        Template of the run names. Fields: {date}, {time}, {series_id}, {series_unique_id}, {detector}, {user_data}.
    wedge_size
        Frames in a wedge.
    attach
        NAME=FILE: an attachment for every run, read when its series starts. Repeatable.
    exclude_gaps
        At the end of each series, exclude its missing images, so that their wedges are processed without them.
    buffer
        Memory for messages that are not yet acknowledged. Images that do not fit become gaps.
    reorder_timeout
        How long an image may precede the start message, or follow the end message, and still be part of the same run.
    silence_timeout
        Finish a run that has images but no end message after this long without a message.
    shutdown_timeout
        How long to keep saving buffered frames after SIGTERM or SIGINT. A second Ctrl-C ends the wait.
    """
    settings = GatewaySettings(
        endpoints=endpoints,
        processor=processor,
        name_template=name,
        wedge_size=wedge_size,
        attachment_paths=parse_attachment_paths(attach),
        excludes_gaps=exclude_gaps,
        buffer_bytes=buffer,
        reorder_timeout=reorder_timeout,
        silence_timeout=silence_timeout,
        shutdown_timeout=shutdown_timeout,
    )
    config = load_config(cluster)
    if config.load_credential().role != Role.ADMIN:
        raise AuthenticationError("the worker credential cannot create runs; use the administrator's cluster file")
    configure_logging("gateway")
    with Client(config) as client:
        try:
            client.registry.get_membership(STARTUP_TIMEOUT)
        except UnavailableError as error:
            logger.warning("series are buffered until the registry answers", extra={"error": str(error)})
        gateway = Gateway(client, settings)
        start_metrics_server(metrics_host, metrics_port, gateway.get_metrics)
        _install_signal_handlers(gateway)
        gateway.serve()
    return EXIT_GAPS if gateway.get_metrics()["gateway_dropped_frames_total"] else None
