"""`wedgeline api` as a process, and a gateway whose next run it sets, all on loopback."""

import contextlib
import secrets
import subprocess

import httpx

from tests.support import WEDGELINE_COMMAND, allocate_port, wait_until
from tests.support.gateway import Detector, manage_gateways

RESULT_TIMEOUT = 180


class ApiProcess(contextlib.AbstractContextManager):
    """`http` sends the token."""

    def __init__(self, cluster, directory, *arguments, port=0, timeout=60):
        self.log_path = directory / f"api-{secrets.token_hex(4)}.log"
        self.token_path = cluster.config_path.with_name("api.token")
        options = ["--port", port, "--timeout", timeout, "--cluster", cluster.config_path, *arguments]
        with self.log_path.open("w") as log:
            command = [*WEDGELINE_COMMAND, "api", *map(str, options)]
            self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True)
        self.url = self.process.stdout.readline().strip()
        assert self.url, self.log_path.read_text()
        self.token = self.token_path.read_text().strip()
        self.http = self.create_client({"Authorization": f"Bearer {self.token}"})

    def __exit__(self, *exception_info):
        self.http.close()
        self.process.kill()
        self.process.communicate()

    def create_client(self, headers):
        limits = httpx.Limits(max_keepalive_connections=0)  # The server may close an idle connection at any time.
        return httpx.Client(base_url=self.url, headers=headers, timeout=300, limits=limits, trust_env=False)

    def call(self, method, path, expected_status=200, **options):
        """Return the JSON of the response, or for an error its `detail`."""
        response = self.http.request(method, path, **options)
        assert response.status_code == expected_status, (response.text, self.log_path.read_text()[-5000:])
        return response.json() if response.is_success else response.json()["detail"]

    def set_next_run(self, name, expected_status=200, **settings):
        return self.call("PUT", "/next-run", expected_status, json={"name": name, **settings})

    def wait_for_result(self, name, expected_status=200):
        return self.call("GET", f"/runs/{name}", expected_status, params={"wait": RESULT_TIMEOUT})

    def get_next_run(self):
        return self.call("GET", "/state")["gateway"]["next_run"]

    def wait_for_next_run(self, state):
        wait_until(lambda: self.get_next_run()["state"] == state, description=f"the state {state} of the next run")
        return self.get_next_run()


def create_name():
    return f"run-{secrets.token_hex(4)}"


def allocate_control_address():
    return f"127.0.0.1:{allocate_port()}"


@contextlib.contextmanager
def run_beamline(cluster, directory, *gateway_options, prefix=None):
    """Yield a Stream V2 detector, its gateway, and the API of that gateway."""
    address = allocate_control_address()
    with Detector() as detector, manage_gateways(directory) as start_gateway:
        gateway = start_gateway(cluster, detector.endpoint, "--control", address, *gateway_options, prefix=prefix)
        with ApiProcess(cluster, directory, "--gateway", address) as api:
            yield detector, gateway, api


@contextlib.contextmanager
def run_peakfinder(cluster, directory):
    command = [*WEDGELINE_COMMAND, "worker", "--processor", "peakfinder", "--cluster", str(cluster.config_path)]
    with (directory / "worker.log").open("w") as log, subprocess.Popen(command, stderr=log) as worker:
        try:
            yield
        finally:
            worker.kill()
