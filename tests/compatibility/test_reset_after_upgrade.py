"""A cluster of an earlier version loses its registry, and is then upgraded and reset."""

import shutil

import pytest

from tests.compatibility import stored_data
from tests.compatibility.stored_data import OPEN_FRAMES, PACKED_FRAMES, create_frame
from tests.support import run_cli
from tests.support.receivers import get_registry_id
from tests.support.resets import read_stored_payloads


@pytest.mark.parametrize("version", ["0.1.0", "0.3.3"])
def test_receivers_follow_the_reset_and_keep_every_frame(version, tmp_path):
    cluster = stored_data.create_cluster(tmp_path, pack_delay="1h")
    try:
        stored_data.restore_archive(stored_data.ARCHIVE_DIRECTORY / f"{version}.tar.xz", cluster)
        for node in cluster.config.registry_nodes:
            shutil.rmtree(node.data_directory)
            node.data_directory.mkdir()
        for receiver in cluster.config.receivers:
            cluster.start_node(receiver.name)
        earlier_id = get_registry_id(cluster.config)
        run_cli("registry", "reset", "--force", cluster=cluster)
        cluster.start()
        assert get_registry_id(cluster.config) != earlier_id
        payloads = read_stored_payloads(cluster.config, earlier_id)
    finally:
        cluster.stop()
        for node in cluster.get_nodes():
            shutil.rmtree(node.data_directory, ignore_errors=True)
    for name, frame_numbers in (("packed", PACKED_FRAMES), ("open", OPEN_FRAMES)):
        assert {create_frame(name, number) for number in frame_numbers} <= payloads
