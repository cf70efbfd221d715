"""The HTTP server of the page. It answers GET only, and sends nothing but reads to the registry.

Data is served only under the path /SECRET/, which keeps out other users of the host and, in a browser, other sites.
A cookie would not do, because a browser sends it to every port of the host.
"""

import contextlib
import hmac
import socket
import socketserver
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from importlib import resources
from typing import TYPE_CHECKING, Annotated, Literal
from urllib.parse import parse_qsl

import msgspec

from wedgeline.config import Credential, Role, format_address
from wedgeline.dashboard.monitor import StatusMonitor
from wedgeline.dashboard.views import MergeView
from wedgeline.errors import ConfigurationError, InvalidRequestError, RunNotFoundError, WedgelineError

if TYPE_CHECKING:
    from wedgeline.dashboard.merge_service import MergeService
    from wedgeline.dashboard.preview import PreviewService

CONTENT_TYPES = {
    "html": "text/html; charset=utf-8",
    "css": "text/css; charset=utf-8",
    "js": "text/javascript; charset=utf-8",
    "svg": "image/svg+xml",
}
MERGE_HINT = "To plot completeness, multiplicity and CC1/2, use `wedgeline dashboard --space-group SYMBOL`"
RESPONSE_HEADERS = {
    # Trusted Types with no policy make every assignment to innerHTML an error.
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' data:; connect-src 'self'; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
        "require-trusted-types-for 'script'; trusted-types 'none'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Cross-Origin-Resource-Policy": "same-origin",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-store",
}


class HistoryQuery(msgspec.Struct):
    run: str
    wedge: int


class GapQuery(msgspec.Struct):
    run: str
    first_frame: int


class RunQuery(msgspec.Struct):
    text: str = ""
    order: Literal["newest", "hit_rate"] = "newest"
    offset: int = 0


class NamedRunQuery(msgspec.Struct):
    run: str


class MergeQuery(msgspec.Struct):
    run: str
    tab: Annotated[str, msgspec.Meta(max_length=64)] = ""


class PreviewQuery(msgspec.Struct):
    run: str
    id: str = ""


def derive_secret(credential: Credential, has_preview: bool = False) -> str:
    """Return the secret in the URL. It outlives a restart, so an open page resumes, and does not reveal the key.

    A preview has a secret of its own, so that a URL that was shared without one never gives images.
    """
    label = b"dashboard with preview" if has_preview else b"dashboard"
    return hmac.digest(credential.derive(Role.WORKER).key, label, "sha256")[:16].hex()


class DashboardServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 256

    def __init__(
        self,
        monitor: StatusMonitor,
        host: str,
        port: int,
        secret: str,
        previews: "PreviewService | None" = None,
        merges: "MergeService | None" = None,
    ) -> None:
        self.merges = merges
        self.previews = previews
        self.monitor = monitor
        self.path_prefix = f"/{secret}"
        self.files = {
            f"/{file.name}": (CONTENT_TYPES[suffix], file.read_bytes())
            for file in (resources.files(__package__) / "static").iterdir()
            if (suffix := file.name.rpartition(".")[2]) in CONTENT_TYPES
        }
        self.files["/"] = self.files["/index.html"]
        self.address_family = socket.AF_INET6 if ":" in host else socket.AF_INET
        try:
            super().__init__((host, port), _RequestHandler)
        except OSError as error:
            raise ConfigurationError(
                f"cannot listen on {format_address(host, port)}: {error.strerror}; choose another --host or --port"
            ) from None
        self.url = f"http://{format_address(host, self.server_address[1])}{self.path_prefix}/"


class _RequestHandler(BaseHTTPRequestHandler):
    server: DashboardServer
    timeout = 10

    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):  # The viewer closed the page.
            super().handle()

    def log_message(self, *_: object) -> None:
        """Each viewer sends a request a second, which is not worth a log record."""

    def do_GET(self) -> None:
        path, _, query = self.path.partition("?")
        prefix = self.server.path_prefix
        has_secret = hmac.compare_digest(path[: len(prefix)].encode(), prefix.encode())
        path = path.removeprefix(prefix)
        if has_secret and not path:  # The page's relative URLs need the final slash.
            self._send_response(HTTPStatus.FOUND, "text/plain", b"", Location=f"{prefix}/")
        elif path in self.server.files:  # These hold no data, and the page then says that the secret is missing.
            self._send_response(HTTPStatus.OK, *self.server.files[path])
        elif not has_secret:
            self._send_error(HTTPStatus.FORBIDDEN, "the URL lacks the secret; use the one that the command printed")
        else:
            try:
                self._answer_query(path, dict(parse_qsl(query)))
            except (InvalidRequestError, msgspec.ValidationError) as error:
                self._send_error(HTTPStatus.BAD_REQUEST, str(error))
            except RunNotFoundError as error:
                self._send_error(HTTPStatus.NOT_FOUND, str(error))
            except WedgelineError as error:
                self._send_error(HTTPStatus.SERVICE_UNAVAILABLE, str(error))

    def _answer_query(self, path: str, parameters: dict[str, str]) -> None:
        previews = self.server.previews
        if path == "/api/snapshot":
            snapshot = self.server.monitor.get_snapshot(parameters.get("run"))
            self._send_json(HTTPStatus.OK, msgspec.structs.replace(snapshot, has_preview=previews is not None))
        elif path == "/api/history":
            query = msgspec.convert(parameters, HistoryQuery, strict=False)
            self._send_json(HTTPStatus.OK, self.server.monitor.get_history(query.run, query.wedge))
        elif path == "/api/gaps":
            gap_query = msgspec.convert(parameters, GapQuery, strict=False)
            self._send_json(HTTPStatus.OK, self.server.monitor.get_fault_page(gap_query.run, gap_query.first_frame))
        elif path == "/api/runs":
            run_query = msgspec.convert(parameters, RunQuery, strict=False)
            page = self.server.monitor.get_run_page(run_query.text, run_query.order == "hit_rate", run_query.offset)
            self._send_json(HTTPStatus.OK, page)
        elif path == "/api/hits":
            run_name = msgspec.convert(parameters, NamedRunQuery).run
            self._send_json(HTTPStatus.OK, self.server.monitor.get_hit_profile(run_name))
        elif path == "/api/merge":
            merge_query = msgspec.convert(parameters, MergeQuery)
            run, merges = self.server.monitor.get_run_status(merge_query.run), self.server.merges
            self._send_json(HTTPStatus.OK, merges.get_view(run, merge_query.tab) if merges else MergeView(MERGE_HINT))
        elif path == "/api/preview" and previews is not None:
            self._send_json(HTTPStatus.OK, previews.get_preview(msgspec.convert(parameters, PreviewQuery).run))
        elif path == "/api/preview.png" and previews is not None:
            preview_query = msgspec.convert(parameters, PreviewQuery)
            if png := previews.get_png(preview_query.run, preview_query.id):
                self._send_response(HTTPStatus.OK, "image/png", png)
            else:
                self._send_error(HTTPStatus.NOT_FOUND, "the image has been replaced")
        else:
            self._send_error(HTTPStatus.NOT_FOUND, "no such path")

    def _send_error(self, status: HTTPStatus, message: str) -> None:
        self._send_json(status, {"error": message})

    def _send_json(self, status: HTTPStatus, value: object) -> None:
        self._send_response(status, "application/json", msgspec.json.encode(value))

    def _send_response(self, status: HTTPStatus, content_type: str, body: bytes, **headers: str) -> None:
        self.send_response(status)
        headers |= {"Content-Type": content_type, "Content-Length": str(len(body)), **RESPONSE_HEADERS}
        for name, value in headers.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)
