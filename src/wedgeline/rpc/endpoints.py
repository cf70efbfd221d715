"""Selects the address of a registry node, which an operator can add or give another `host` in the cluster file."""

import contextlib
import threading
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

from wedgeline.config import load_config
from wedgeline.errors import WedgelineError
from wedgeline.transport.connection import Endpoint

RELOAD_INTERVAL = 2.0


class EndpointSelector:
    """After a failure, attempts alternate between the file's host and the last that worked, so a wrong file is safe."""

    def __init__(self, endpoints: Sequence[Endpoint], config_path: Path | None) -> None:
        self.endpoints = {endpoint.name: endpoint for endpoint in endpoints}
        self.node_names = list(self.endpoints)  # `add_configured_nodes` extends this list in place.
        self._config_path = config_path
        self._configured_endpoints: dict[str, Endpoint] = {}
        # This maps a node name to the number of attempts since its last handshake.
        self._attempt_counts = Counter[str]()
        self._reload_thread: threading.Thread | None = None
        self._next_reload_time = 0.0

    def add_configured_nodes(self, active_name: str | None) -> None:
        """Add the nodes of the last reload to `node_names`, and reload if the coordinator `active_name` is unknown."""
        self.node_names += [name for name in self._configured_endpoints if name not in self.node_names]
        if active_name and active_name not in self.node_names:
            self._start_reload()

    def select_endpoint(self, node_name: str) -> Endpoint:
        endpoint = self.endpoints.get(node_name) or self._configured_endpoints[node_name]
        self._attempt_counts[node_name] += 1
        if self._attempt_counts[node_name] % 2:
            return endpoint
        self._start_reload()
        configured_endpoint = self._configured_endpoints.get(node_name, endpoint)
        return endpoint if configured_endpoint.host == endpoint.host else configured_endpoint

    def record_handshake(self, endpoint: Endpoint) -> None:
        self.endpoints[endpoint.name] = endpoint
        self._attempt_counts[endpoint.name] = 0

    def _start_reload(self) -> None:
        """Read on another thread, because the file system of `_config_path` can hang."""
        is_running = self._reload_thread is not None and self._reload_thread.is_alive()
        if self._config_path and not is_running and time.monotonic() >= self._next_reload_time:
            self._next_reload_time = time.monotonic() + RELOAD_INTERVAL
            self._reload_thread = threading.Thread(target=self._reload_config, name="wedgeline-config", daemon=True)
            # The start fails at the thread limit, or during the interpreter's shutdown.
            with contextlib.suppress(RuntimeError):
                self._reload_thread.start()

    def _reload_config(self) -> None:
        with contextlib.suppress(WedgelineError):
            nodes = {node.name: node for node in load_config(self._config_path).registry_nodes}
            self._configured_endpoints = self._configured_endpoints | nodes  # A copy: the event loop iterates over it.
