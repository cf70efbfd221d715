"""The calls in the first column of the Python manual's tables name real parameters, in their order."""

import inspect
import re
from pathlib import Path

import wedgeline

MANUAL_PATH = Path(__file__).parents[2] / "docs" / "python-api.md"


def test_documented_parameters_begin_the_real_signature():
    cells = [line.split(" | ")[0] for line in MANUAL_PATH.read_text().splitlines() if line.startswith("|")]
    calls = re.findall(r"`(\w+)\((\w[^`]*)\)`", " ".join(cells))
    assert len(calls) > 10
    owners = (wedgeline.Client, wedgeline.Run, wedgeline.Sender, wedgeline.Lease)
    for name, arguments in calls:
        documented = [argument.split("=")[0].strip() for argument in re.sub(r"\(.*?\)", "", arguments).split(",")]
        signatures = [inspect.signature(getattr(owner, name)) for owner in owners if hasattr(owner, name)]
        assert documented in [list(signature.parameters)[1 : len(documented) + 1] for signature in signatures], name
