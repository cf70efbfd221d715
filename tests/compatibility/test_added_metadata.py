"""The added metadata that each version has stored can be read, and further values still move its frames."""

import pytest

import wedgeline
from tests.compatibility.added_metadata import COLUMNS, FIXTURE_DIRECTORY, RUN_NAME
from tests.compatibility.test_stored_data import start_restored_cluster
from tests.support import wait_until
from tests.support.registry_loss import open_directory
from wedgeline import GroupStatus
from wedgeline.client.added_metadata import AddedMetadataReader
from wedgeline.formats.added_metadata_files import read_added_metadata


@pytest.mark.parametrize("fixture_path", sorted(FIXTURE_DIRECTORY.glob("*.tar.xz")), ids=lambda path: path.name)
def test_added_metadata_is_whole_and_can_be_continued(fixture_path, tmp_path):
    with start_restored_cluster(fixture_path, tmp_path) as cluster, wedgeline.connect(cluster.config_path) as client:
        run, directory = client.get_run(RUN_NAME), open_directory(cluster.directory / "export")
        for metadata in (
            AddedMetadataReader(client.registry, client.records, run.info).read_metadata(),
            read_added_metadata(directory.layout, directory.read_manifest()),
        ):
            assert {key: metadata.get_values(key, range(4)) for key in metadata.keys} == COLUMNS
        run.add_frame_metadata(3, {"laser_on": [True], "delay": [0.5]})
        groups = {"True,0.5": GroupStatus(2, 2, 1, 2), "True,10": GroupStatus(1), "False,(no value)": GroupStatus(1)}
        wait_until(lambda: run.get_status().groups == groups)
