import pytest

from tests.unit.registry.harness import DEFAULT_SETTINGS, Harness


@pytest.fixture
def harness():
    return Harness()


@pytest.fixture
def admin(harness):
    return harness.create_client("admin")


@pytest.fixture
def run(admin):
    return admin.create_run()


@pytest.fixture
def store_every_part(monkeypatch):
    """Have the receivers store the tiny parts of a test, as they do those of a long run."""
    monkeypatch.setitem(DEFAULT_SETTINGS, "max_inline_part_size", 0)
