"""`wedgeline api`."""

import contextlib
import importlib.util
import logging
import secrets
import signal
import socket
from pathlib import Path
from types import FrameType

from wedgeline.api.backend import Backend
from wedgeline.api.token_file import read_token
from wedgeline.cli.common import DEFAULT_TIMEOUT, LOOPBACK_HOST, ClusterFile, Timeout
from wedgeline.cluster.files import write_file
from wedgeline.config import Role, format_address, load_config, resolve_config_path
from wedgeline.errors import (
    AuthenticationError,
    ConfigurationError,
    InvalidRequestError,
    UnavailableError,
    WedgelineError,
)
from wedgeline.gateway.processes import parse_leader_address
from wedgeline.observability import configure_logging
from wedgeline.protocol.limits import validate_range
from wedgeline.protocol.next_run import CONTROL_PEER_NAME
from wedgeline.transport.connection import describe_error

logger = logging.getLogger(__name__)

TOKEN_FILE_NAME = "api.token"
SHUTDOWN_TIMEOUT = 60  # A stop waits this many seconds for the requests that are in progress.


def serve_api(
    *,
    host: str = LOOPBACK_HOST,
    port: int = 8760,
    gateway: str | None = None,
    token_file: Path | None = None,
    timeout: Timeout = DEFAULT_TIMEOUT,
    cluster: ClusterFile = None,
) -> None:
    """Serve the HTTP API until SIGTERM or SIGINT, and print its URL. Every call needs the token.

    Parameters
    ----------
    host
        The address to listen on. Traffic is not encrypted.
    port
        The port to listen on; 0 picks a free one.
    gateway
        HOST:PORT, which is the --control address of the gateway that gets the settings of the next run.
    token_file
        The file with the bearer token, which is created if it is absent. Default: api.token beside the cluster file.
    """
    for package in ("fastapi", "uvicorn"):
        if importlib.util.find_spec(package) is None:
            raise WedgelineError(f"the API needs the package {package}; run `pip install 'wedgeline[api]'`")
    import uvicorn

    from wedgeline.api.app import create_app

    validate_range("--port", port, 0, 65535)
    if not host:
        raise InvalidRequestError("--host is empty; pass 0.0.0.0 to listen on every interface")
    address = None if gateway is None else parse_leader_address("--gateway", gateway)._replace(name=CONTROL_PEER_NAME)
    config = load_config(cluster)
    if config.load_credential().role != Role.ADMIN:
        raise AuthenticationError("the worker credential cannot change runs; use the administrator's cluster file")
    token_file = token_file or resolve_config_path(cluster).with_name(TOKEN_FILE_NAME)
    token = _load_or_create_token(token_file)
    configure_logging("api")
    with _listen(host, port) as server_socket, contextlib.closing(Backend(config, address, timeout)) as backend:
        with contextlib.suppress(UnavailableError):  # The calls report an outage. A wrong credential ends the command.
            backend.get_client().registry.get_membership(timeout)
        server_config = uvicorn.Config(
            create_app(backend, token),
            log_config=None,
            log_level=logging.WARNING,
            access_log=False,  # A client may put the token into a URL by mistake.
            lifespan="off",
            ws="none",
            timeout_graceful_shutdown=SHUTDOWN_TIMEOUT,
        )

        class Server(uvicorn.Server):
            def handle_exit(self, sig: int, frame: FrameType | None) -> None:
                backend.is_stopping = True  # This ends the requests that wait for a result.
                super().handle_exit(sig, frame)

        server = Server(server_config)
        for signal_number in (signal.SIGTERM, signal.SIGINT):  # Uvicorn passes the signal on to these when it is done.
            signal.signal(signal_number, server.handle_exit)
        url = f"http://{format_address(host, server_socket.getsockname()[1])}"
        logger.info("the API started", extra={"event": "started", "url": url, "token_file": str(token_file)})
        print(url, flush=True)
        server.run([server_socket])


def _load_or_create_token(path: Path) -> str:
    if not path.exists():
        draft_path = path.resolve().with_name(f".{path.name}.{secrets.token_hex(4)}")
        try:
            write_file(draft_path, secrets.token_hex(32) + "\n", 0o600)
            with contextlib.ExitStack() as stack, contextlib.suppress(FileExistsError):
                stack.callback(draft_path.unlink)
                path.resolve().hardlink_to(draft_path)  # Unlike a rename, this keeps the token of another new API.
        except OSError as error:
            raise ConfigurationError(f"cannot create {path}: {error.strerror}; name another --token-file") from None
    return read_token(path)


def _listen(host: str, port: int) -> socket.socket:
    try:
        return socket.create_server((host, port), family=socket.AF_INET6 if ":" in host else socket.AF_INET)
    except OSError as error:
        raise ConfigurationError(f"cannot listen on {format_address(host, port)}: {describe_error(error)}") from None
