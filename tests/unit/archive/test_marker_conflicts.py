"""Which archivers stop the releases, if the registered marker is on a mount that their host lacks."""

import pytest

from wedgeline.archive.destination import Destination
from wedgeline.audit.export_audit import create_host_path
from wedgeline.formats.export_layout import MARKER_NAME


@pytest.mark.parametrize("has_other_marker", [False, True])
def test_second_marker_is_a_conflict_wherever_the_first_is_mounted(tmp_path, has_other_marker):
    if has_other_marker:
        (tmp_path / MARKER_NAME).write_text("b" * 32 + "\n")
    conflict = Destination(tmp_path, "a" * 32, create_host_path(tmp_path)).find_marker_conflict()
    assert ("has the marker of another archive" in conflict) == bool(conflict) == has_other_marker
