"""What each version stored on the receivers can be exported without its registry, and its dump adds the rest."""

import shutil

import msgspec
import pytest

from tests.compatibility import stored_data
from tests.compatibility.stored_data import OPEN_FRAMES, PACKED_FRAMES, create_frame, create_result
from tests.support.registry_loss import open_directory, read_frames, read_results
from wedgeline.cluster_export.export import export_cluster
from wedgeline.registry.dump import encode_dump

EXPECTED_FRAMES = [
    {number: create_frame(name, number) for number in numbers}
    for name, numbers in (("packed", PACKED_FRAMES), ("open", OPEN_FRAMES))
]


@pytest.fixture(params=sorted(stored_data.ARCHIVE_DIRECTORY.iterdir()), ids=lambda path: path.name)
def cluster_without_registry(request, tmp_path):
    cluster = stored_data.create_cluster(tmp_path / "cluster", pack_delay="1h")
    shutil.unpack_archive(request.param, cluster.directory)
    try:
        for receiver in cluster.config.receivers:
            cluster.start_node(receiver.name)
        yield cluster
    finally:
        cluster.stop()


def test_stored_records_and_a_dump_give_the_runs_with_their_results(cluster_without_registry, tmp_path):
    config, dump_path = cluster_without_registry.config, tmp_path / "old.dump"
    export_cluster(config, tmp_path / "unnamed", job_count=1)
    exported_frames = list(map(read_frames, (tmp_path / "unnamed").glob("[!.]*/")))
    assert all(frames in exported_frames for frames in EXPECTED_FRAMES)

    records = msgspec.msgpack.decode((cluster_without_registry.directory / stored_data.REGISTRY_FILE).read_bytes())
    dump_path.write_bytes(encode_dump(records))
    report = export_cluster(config, tmp_path / "named", dump_path=dump_path, job_count=1)
    assert report.problems == []
    counts = {run.name: (run.frame_count, run.is_frame_count_uncertain) for run in report.runs}
    for name, frames, result_count, expected_count in (
        ("packed", EXPECTED_FRAMES[0], 3, (10, False)),
        ("reprocessed", EXPECTED_FRAMES[0], 0, (10, False)),
        ("open", EXPECTED_FRAMES[1], 1, (14, True)),
    ):
        directory = open_directory(tmp_path / "named" / name)
        assert (read_frames(directory.path), counts[name]) == (frames, expected_count)
        assert read_results(directory.path) == {index: create_result(name, index) for index in range(result_count)}
        assert directory.read_attachments() == stored_data.ATTACHMENTS
        assert directory.descriptor.metadata == stored_data.METADATA
