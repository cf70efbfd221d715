"""Local clusters for tests. Each is stopped and its data deleted afterwards; its logs stay in pytest's directory."""

import contextlib
import faulthandler
import math
import os
import shutil
import signal

import pytest
from _pytest.faulthandler import fault_handler_stderr_fd_key

from wedgeline import connect
from wedgeline.cluster.local import LocalCluster
from wedgeline.merging import following
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT, RegistryClient
from wedgeline.sender.api import Sender

SMALL_RECEIVER_SETTINGS = {"buffer_pool": "64MiB", "result_reserve": "16MiB"}

# The tests start thousands of interpreters. Each would compile its imports, and spin a BLAS thread on each core.
os.environ.pop("PYTHONDONTWRITEBYTECODE", None)
os.environ["OPENBLAS_THREAD_TIMEOUT"] = "4"
# A script's background job ignores SIGINT, and so would the programs that the tests interrupt.
signal.signal(signal.SIGINT, signal.default_int_handler)
# The tests expect one report for each poll of a merge. A poll that the machine delays would yield several.
following.BACKLOG_REPORT_INTERVAL = math.inf


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_teardown(item):
    """Restart the watchdog, because pytest cancels it and the timeout when a test fails."""
    timeout = float(item.config.getini("faulthandler_timeout"))
    faulthandler.dump_traceback_later(timeout, file=item.config.stash[fault_handler_stderr_fd_key])


@pytest.hookimpl(optionalhook=True)
def pytest_testnodedown(node, error):
    """Print how a test process has died, which xdist omits. A negative status is a signal."""
    if error:
        print(f"\ntest process {node.gateway.id} has died with exit status {node.gateway._io.wait()}", flush=True)


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    """Begin the share of each test process with a test that takes minutes, so that the other tests run meanwhile.

    The scheduler gives each process one contiguous share of the items, and the processes that are left divide the rest.
    """
    slow_items = [item for item in items if item.get_closest_marker("starts_first")]
    other_items = [item for item in items if not item.get_closest_marker("starts_first")]
    remaining_count = len(items)
    items.clear()
    for process_count in range(getattr(config, "workerinput", {}).get("workercount", 1), 0, -1):
        share_size = remaining_count // process_count
        slow_count = min(-(-len(slow_items) // process_count), share_size)
        other_count = share_size - slow_count
        items += slow_items[:slow_count] + other_items[:other_count]
        del slow_items[:slow_count], other_items[:other_count]
        remaining_count -= share_size
    items += slow_items + other_items


@contextlib.contextmanager
def run_cluster(directory, receiver_count=3, receiver_settings=None, **options):
    settings = SMALL_RECEIVER_SETTINGS | (receiver_settings or {})
    cluster = LocalCluster.create(directory, receiver_count, receiver_settings=settings, **options)
    try:
        with cluster:
            yield cluster
    finally:
        for node in cluster.get_nodes():
            shutil.rmtree(node.data_directory, ignore_errors=True)


@pytest.fixture
def create_cluster(tmp_path_factory):
    """A function that takes the options of `LocalCluster.create` and returns a running cluster."""
    with contextlib.ExitStack() as stack:
        yield lambda **options: stack.enter_context(run_cluster(tmp_path_factory.mktemp("cluster"), **options))


@pytest.fixture
def cluster(create_cluster):
    """A running cluster with three receivers, for one test."""
    return create_cluster()


@pytest.fixture
def default_registry_timeout(monkeypatch):
    """Keep a short `timeout`, which a test sets for a wait on receivers, from also limiting calls to the registry."""
    call_any = RegistryClient.call_any

    def call_with_default_timeout(registry, request, timeout=DEFAULT_TIMEOUT):
        return call_any(registry, request, None if timeout is None else max(timeout, DEFAULT_TIMEOUT))

    monkeypatch.setattr(RegistryClient, "call_any", call_with_default_timeout)
    monkeypatch.setattr(Sender, "_call_timeout", property(lambda _: DEFAULT_TIMEOUT, lambda *_: None), raising=False)


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """A cluster for tests that inject no fault. They must use unique run and processor names.

    It ends with the module, because an idle cluster takes half a core, and each test process would keep one.
    """
    with run_cluster(tmp_path_factory.mktemp("shared-cluster")) as cluster:
        yield cluster


@pytest.fixture
def client(shared_cluster):
    with connect(shared_cluster.config_path) as client:
        yield client
