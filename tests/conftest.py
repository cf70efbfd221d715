"""Local clusters for tests. Each is stopped and its data deleted afterwards; its logs stay in pytest's directory."""

import contextlib
import shutil

import pytest

from wedgeline import connect
from wedgeline.cluster.local import LocalCluster

SMALL_RECEIVER_SETTINGS = {"buffer_pool": "64MiB", "result_reserve": "16MiB"}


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


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory):
    """A cluster for tests that inject no fault. They must use unique run and processor names."""
    with run_cluster(tmp_path_factory.mktemp("shared-cluster")) as cluster:
        yield cluster


@pytest.fixture
def client(shared_cluster):
    with connect(shared_cluster.config_path) as client:
        yield client
