"""What each version stored on the receivers can be exported without its registry, and its dump adds the rest."""

import shutil

import msgspec
import pytest

from tests.compatibility import archived_run, stored_data
from tests.compatibility.stored_data import OPEN_FRAMES, PACKED_FRAMES, create_frame, create_result
from tests.support import run_cli
from tests.support.registry_loss import open_directory, read_frames, read_results
from wedgeline.cluster_export.export import export_cluster
from wedgeline.errors import PreconditionError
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


def write_dump(cluster, path):
    path.write_bytes(encode_dump(msgspec.msgpack.decode((cluster.directory / stored_data.REGISTRY_FILE).read_bytes())))


def test_stored_records_and_a_dump_give_the_runs_with_their_results(cluster_without_registry, tmp_path):
    config, dump_path = cluster_without_registry.config, tmp_path / "old.dump"
    export_cluster(config, tmp_path / "unnamed", job_count=1)
    exported_frames = list(map(read_frames, (tmp_path / "unnamed").glob("[!.]*/")))
    assert all(frames in exported_frames for frames in EXPECTED_FRAMES)

    write_dump(cluster_without_registry, dump_path)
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


@pytest.mark.parametrize(
    "cluster_without_registry",
    [path for path in sorted(stored_data.ARCHIVE_DIRECTORY.iterdir()) if not path.name.startswith("0.1.")],
    indirect=True,
    ids=lambda path: path.name,
)
def test_export_adds_to_a_migrated_archive_that_has_the_released_frames(cluster_without_registry, tmp_path, request):
    config, dump_path = cluster_without_registry.config, tmp_path / "old.dump"
    archive_path = cluster_without_registry.directory / archived_run.ARCHIVE_NAME
    write_dump(cluster_without_registry, dump_path)
    if not request.node.callspec.id.startswith("0.4."):  # An archive of 0.4 has the current layout.
        with pytest.raises(PreconditionError, match="wedgeline migrate"):
            export_cluster(config, archive_path, dump_path=dump_path, job_count=1)
    run_cli("migrate", archive_path)
    report = export_cluster(config, archive_path, dump_path=dump_path, job_count=1)
    (run,) = [run for run in report.runs if run.name == "images"]
    assert (report.problems, run.directory, run.has_omissions) == ([], str(archive_path / "images"), False)
    assert (run.frame_count, run.is_frame_count_uncertain) == (12, False)
    assert read_frames(archive_path / "images").keys() >= {1, 3, 7, 8, 9, 10, 11}
    assert read_results(archive_path / "images") == {0: b"result 0", 1: b"result 1"}
