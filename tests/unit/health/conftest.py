import pytest

from tests.unit.health.beamline import Beamline


@pytest.fixture
def beamline():
    return Beamline()
