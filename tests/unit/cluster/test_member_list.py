"""The member list that a starting etcd serves before it has replayed its log."""

from pathlib import Path
from unittest.mock import Mock

import pytest

from wedgeline.cluster import etcd_member
from wedgeline.errors import UnavailableError


def test_member_without_a_list_is_skipped(monkeypatch):
    bodies = [b"null", b"null", b'[{"peerURLs": ["https://first:2380"]}]']
    monkeypatch.setattr(etcd_member, "read_http_resource", Mock(side_effect=bodies))
    config = Mock(etcd=Mock(tls_directory=Path("tls")))
    with pytest.raises(UnavailableError, match="has listed the members yet"):
        etcd_member.read_peer_urls(config, [Mock()])
    assert etcd_member.read_peer_urls(config, [Mock(), Mock()]) == ["https://first:2380"]
