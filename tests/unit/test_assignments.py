"""Options of the form NAME=VALUE."""

import pytest

from wedgeline.cli.assignments import read_attachments
from wedgeline.errors import InvalidRequestError


def test_attachment_path_is_expanded_as_by_the_shell(tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    (tmp_path / "x").write_bytes(b"geometry")
    assert read_attachments(["a=~/x"]) == {"a": b"geometry"}
    with pytest.raises(InvalidRequestError, match="cannot read attachment 'a' from '~no-such-user/x'"):
        read_attachments(["a=~no-such-user/x"])
