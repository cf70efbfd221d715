import pytest

from tests.unit.registry.harness import Harness


@pytest.fixture
def harness():
    return Harness()


@pytest.fixture
def admin(harness):
    return harness.create_client("admin")


@pytest.fixture
def run(admin):
    return admin.create_run()
