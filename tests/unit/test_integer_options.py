"""Options that take an integer."""

import pytest
from cyclopts import CycloptsError

from wedgeline.cli.main import create_app


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Cyclopts rounds the value")
@pytest.mark.timeout(60)
def test_fraction_is_refused_as_a_frame_count():
    with pytest.raises(CycloptsError):
        create_app().parse_args(["run", "finish", "run", "--frame-count", "1.300"], exit_on_error=False)
