"""The JSON that earlier versions wrote in the `metadata` file of a data directory."""

import msgspec
import pytest

from wedgeline.protocol.control import KnownDisks
from wedgeline.protocol.messages import Position
from wedgeline.storage.directory import Metadata

WITHOUT_MEMBERS = b'{"disk_id":"d","registry_id":"r","archive":null,"retired_names":["old"]}'
WITH_MEMBERS = b"""{"disk_id":"d","registry_id":"r","archive":null,"retired_names":["old"],
"members":[{"name":"receiver-0","host":"daq1","port":7400,"failure_domain":"rack","state":"active"}]}"""
WITH_KNOWN_DISKS = b"""{"disk_id":"d","registry_id":"r","seen_position":[2,5],
"known_disks":{"recovery_epoch":1,"mount_points":{"d":"/"}},"superseded_run_ids":[7]}"""


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (WITHOUT_MEMBERS, Metadata("d", "r", retired_names=["old"])),
        (WITH_MEMBERS, Metadata("d", "r", retired_names=["old"])),
        (WITH_KNOWN_DISKS, Metadata("d", "r", Position(2, 5), KnownDisks({"d": "/"}))),
    ],
)
def test_metadata_of_an_earlier_version_decodes(text, expected):
    assert msgspec.json.decode(text, type=Metadata) == expected
