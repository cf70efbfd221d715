import pytest

from tests.unit.storage.harness import RecordingStore


@pytest.fixture
def store(tmp_path):
    with RecordingStore(tmp_path / "data") as store:
        yield store
