"""`wedgeline gateway`."""

import logging
import signal
import time
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import Any, Literal

from wedgeline.cli.assignments import parse_attachment_paths, parse_metadata, parse_stages
from wedgeline.cli.common import EXIT_GAPS, LOOPBACK_HOST, ClusterFile, Duration, MetricsHost, MetricsPort, Size
from wedgeline.client.client import DEFAULT_WEDGE_SIZE, Client
from wedgeline.config import Role, load_config
from wedgeline.errors import AuthenticationError, InvalidRequestError, UnavailableError
from wedgeline.gateway import settings as defaults
from wedgeline.gateway.control_server import ControlServer
from wedgeline.gateway.processes import (
    ProcessSupervisor,
    ReaderSupervisor,
    connect_to_leader,
    parse_leader_address,
    start_listener,
)
from wedgeline.gateway.service import POLL_INTERVAL, GatewayService
from wedgeline.gateway.settings import GatewaySettings
from wedgeline.gateway.sls.service import SlsGateway, SlsSettings, create_supervisors
from wedgeline.gateway.stream_service import Gateway
from wedgeline.observability import configure_logging, start_metrics_server
from wedgeline.protocol.labels import parse_labels

logger = logging.getLogger(__name__)

STARTUP_TIMEOUT = 2.0
LOSS_METRICS = ("dropped_frames", "skipped_frame_numbers", "discarded_pieces", "shed_pieces")
MIN_INTERRUPT_INTERVAL = 1.0  # A wrapper that forwards signals delivers one Ctrl-C twice.


def _install_signal_handlers(stop: Callable[[], None], abort: Callable[[], None]) -> None:
    interrupt_times: list[float] = []

    def handle_interrupt(*_: object) -> None:
        interrupt_times.append(time.monotonic())
        stop()
        if interrupt_times[-1] - interrupt_times[0] > MIN_INTERRUPT_INTERVAL:
            abort()

    signal.signal(signal.SIGTERM, lambda *_: stop())
    signal.signal(signal.SIGINT, handle_interrupt)


def _join_gateway(supervisors: Sequence[ProcessSupervisor], timeout: float) -> None:
    deadlines: list[float] = []
    _install_signal_handlers(lambda: deadlines.append(time.monotonic() + timeout), lambda: deadlines.append(0))
    for supervisor in supervisors:
        supervisor.start()
    while not deadlines:
        time.sleep(POLL_INTERVAL)
    for supervisor in supervisors:
        supervisor.stop()
    while any(supervisor.is_alive() for supervisor in supervisors) and time.monotonic() < min(deadlines):
        time.sleep(POLL_INTERVAL)
    if any(supervisor.is_alive() or supervisor.has_lost_images for supervisor in supervisors):
        raise UnavailableError("a reader ended before its images were saved; the leading gateway lists them as gaps")


def run_gateway(
    endpoints: list[str],
    /,
    *,
    protocol: Literal["stream-v2", "sls"] = "stream-v2",
    processor: str | None = None,
    calibration: Path | None = None,
    geometry: Path | None = None,
    assemblers: int | None = None,
    name: str = defaults.DEFAULT_NAME_TEMPLATE,
    wedge_size: int = DEFAULT_WEDGE_SIZE,
    attach: Sequence[str] = (),
    metadata: Sequence[str] = (),
    label: Sequence[str] = (),
    exclude_gaps: bool = False,
    stage: Sequence[str] = (),
    group_by: Sequence[str] = (),
    buffer: Size = defaults.DEFAULT_BUFFER_BYTES,
    reorder_timeout: Duration = defaults.DEFAULT_REORDER_TIMEOUT,
    silence_timeout: Duration = defaults.DEFAULT_SILENCE_TIMEOUT,
    shutdown_timeout: Duration = defaults.DEFAULT_SHUTDOWN_TIMEOUT,
    listen: str | None = None,
    join: str | None = None,
    control: str | None = None,
    metrics_host: MetricsHost = LOOPBACK_HOST,
    metrics_port: MetricsPort = None,
    cluster: ClusterFile = None,
) -> int | None:
    """Store the stream of a detector, one run per series, until SIGTERM or SIGINT.

    Parameters
    ----------
    endpoints
        The detector's PUSH sockets, such as tcp://HOST:31001. List one several times for several connections to it.
        With --protocol sls, the PUB socket of each port of slsReceiver, such as tcp://HOST:30001.
    protocol
        stream-v2 for a DECTRIS detector, or sls for the slsReceiver of a JUNGFRAU.
    calibration
        With --protocol sls: the output of `calibrate jungfrau`. Photon counts are then stored in place of raw values.
    geometry
        With --protocol sls: a CrystFEL geometry file of the modules, which also gives the photon energy.
    assemblers
        With --protocol sls: the processes on this host that join the pieces of frames. Default: one for two endpoints.
    processor
        The processor that the runs name. Required, except with --join.
    name
        Template of the run names. Fields: {date}, {time}, {series_id}, {series_unique_id}, {detector}, {user_data}.
    wedge_size
        Frames in a wedge.
    attach
        NAME=FILE: an attachment for every run, read when its series starts. Repeatable.
    metadata
        KEY=VALUE: a metadata entry for every run, such as `peakfinder`. VALUE is JSON, or else text. Repeatable.
    label
        KEY=VALUE: a label for every run, such as sample=lysozyme. VALUE is text. Repeatable.
    exclude_gaps
        Process wedges without the images that were dropped or skipped, while the series runs.
    group_by
        A key of each image's user_data or of added metadata, such as laser_on. Status counts frames, hits and crystals
        for each value. Repeatable.
    stage
        NAME=PROCESSOR: with each run, create the run RUN.NAME, in which PROCESSOR gets the hits. Repeatable.
    buffer
        Memory for messages that are not yet acknowledged, by default half of the memory of this host or cgroup.
        Images that do not fit become gaps.
    reorder_timeout
        How long an image may precede the start message, or follow the end message or an image with a higher id.
    silence_timeout
        After this long without a message, process the short last wedge of a run. Later images of that wedge are
        saved, but not processed, so set it above the longest pause between two triggers.
    shutdown_timeout
        How long to keep saving buffered frames after SIGTERM or SIGINT. A second Ctrl-C ends the wait.
    listen
        HOST:PORT at which the gateways of other hosts can join this one, to share its series.
    join
        HOST:PORT of the leading gateway, whose options then apply to ENDPOINTS too.
    control
        HOST:PORT at which `wedgeline api` can set the name, labels and other settings of the next run.
    """
    if processor is None and join is None:
        raise InvalidRequestError("--processor is required, except with --join")
    settings = GatewaySettings(
        endpoints=endpoints,
        processor=join or processor or "",
        protocol=protocol,
        name_template=name,
        wedge_size=wedge_size,
        attachment_paths=parse_attachment_paths(attach),
        metadata=parse_metadata(metadata),
        labels=parse_labels("--label", label),
        on_gap="exclude" if exclude_gaps else "wait",
        group_by=list(group_by) or None,
        stages=tuple(parse_stages(stage)),
        buffer_bytes=buffer,
        reorder_timeout=reorder_timeout,
        silence_timeout=silence_timeout,
        is_listening=listen is not None,
        is_controlled=control is not None,
        shutdown_timeout=shutdown_timeout,
    )
    if protocol != "sls" and (calibration, geometry, assemblers) != (None, None, None):
        raise InvalidRequestError("--calibration, --geometry and --assemblers need --protocol sls")
    listen_address = None if listen is None else parse_leader_address("--listen", listen)
    control_address = None if control is None else parse_leader_address("--control", control)
    sls_settings = None
    if protocol == "sls":
        sls_settings = SlsSettings(endpoints, assemblers, calibration, geometry, listen_address and listen_address.host)
    if join is not None:
        default_settings = GatewaySettings(
            endpoints=endpoints, processor=join, protocol=protocol, shutdown_timeout=shutdown_timeout
        )
        if settings != default_settings or {processor, listen, metrics_port, calibration, geometry} != {None}:
            raise InvalidRequestError(
                "--join takes only --cluster and --shutdown-timeout, and --protocol and --assemblers; "
                "the leader's options apply"
            )
    config = load_config(cluster)
    if (credential := config.load_credential()).role != Role.ADMIN:
        raise AuthenticationError("the worker credential cannot create runs; use the administrator's cluster file")
    configure_logging("gateway")
    if join is not None:
        open_link = partial(connect_to_leader, parse_leader_address("--join", join), credential)
        if sls_settings:
            readers, assembler_supervisors = create_supervisors(sls_settings, "", credential, open_link)
            _join_gateway([*assembler_supervisors, *readers], shutdown_timeout)
        else:
            _join_gateway([ReaderSupervisor(each, credential, open_link) for each in endpoints], shutdown_timeout)
        return None
    with Client(config) as client:
        try:
            client.registry.get_membership(STARTUP_TIMEOUT)
        except UnavailableError as error:
            logger.warning("series are buffered until the registry answers", extra={"error": str(error)})
        gateway: GatewayService[Any] = (
            SlsGateway(client, settings, sls_settings) if sls_settings else Gateway(client, settings)
        )
        start_metrics_server(metrics_host, metrics_port, gateway.get_metrics)
        if listen_address is not None:
            start_listener(listen_address, credential, gateway.accept_link)
        if control_address is not None:
            ControlServer(gateway, geometry is not None).start(control_address, credential)
        _install_signal_handlers(gateway.stop, gateway.abort)
        gateway.serve()
    metrics = gateway.get_metrics()
    return EXIT_GAPS if any(metrics.get(f"gateway_{name}_total") for name in LOSS_METRICS) else None
