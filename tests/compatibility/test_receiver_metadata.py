"""The JSON in the `metadata` file of a data directory, without and with `members`."""

import msgspec

from wedgeline.protocol.placement import ReceiverInfo
from wedgeline.storage.directory import Metadata

WITHOUT_MEMBERS = b'{"disk_id":"d","registry_id":"r","archive":null,"retired_names":["old"]}'
WITH_MEMBERS = b"""{"disk_id":"d","registry_id":"r","archive":null,"retired_names":["old"],
"members":[{"name":"receiver-0","host":"daq1","port":7400,"failure_domain":"rack","state":"active"}]}"""


def test_metadata_decodes_without_and_with_members():
    for text, members in ((WITHOUT_MEMBERS, []), (WITH_MEMBERS, [ReceiverInfo("receiver-0", "daq1", 7400, "rack")])):
        assert msgspec.json.decode(text, type=Metadata) == Metadata("d", "r", retired_names=["old"], members=members)
