"""If a run resumes after its short last wedge has a result, that result excludes the rest of the wedge."""

import uuid

from tests.integration.test_archive_directories import update_results, write_directory
from wedgeline.archive.results import ResultExporter
from wedgeline.formats.result_file import ResultFile, read_index


def send_frames(run, numbers):
    with run.open_sender() as sender:
        for number in numbers:
            sender.send_frame(number, b"frame")


def commit_wedge(client, run):
    client.claim_wedge(run.processor, timeout=60).commit(b"result", hit_frames=[])


def create_provisional_run(client, frame_count):
    name = f"resumed-{uuid.uuid4().hex}"
    run = client.create_run(name, name, wedge_size=4)
    send_frames(run, range(frame_count))
    run.finish(may_lack_last_frames=True)
    return run


def test_archived_index_has_the_exclusions_that_followed_a_batch(client, tmp_path):
    commit_wedge(client, run := create_provisional_run(client, 2))
    assert update_results(write_directory(client, run, tmp_path / "run")).results[0].excluded_frames == []
    send_frames(run, range(2, 8))
    run.finish(8)
    commit_wedge(client, run)
    index = update_results(files := write_directory(client, run, tmp_path / "run"))
    assert [entry.excluded_frames for entry in index.results] == [[2, 3], []]
    file = ResultFile(files.directory.layout.results_path, run.get_status().creation_time)
    assert all(file.has_intact_result(result, 8) for result in run.list_accepted_results())


def test_following_export_has_the_exclusions_that_followed_an_entry(client, tmp_path):
    commit_wedge(client, run := create_provisional_run(client, 2))
    exporter = ResultExporter(client, run, tmp_path / "results")
    assert exporter.replace_file().results[0].excluded_frames == []
    send_frames(run, range(2, 8))
    run.finish(8)
    commit_wedge(client, run)
    assert [entry.excluded_frames for entry in exporter.follow_run(True).results] == [[2, 3], []]


def test_result_after_the_manifest_takes_no_exclusion_from_it(client, tmp_path):
    """The manifest lists an optional gap as excluded, although a frame can fill it until its wedge is granted."""
    name = f"optional-{uuid.uuid4().hex}"
    run = client.create_run(name, name, wedge_size=4)
    send_frames(run, [0, 1, 3])
    run.exclude_gaps("the detector skipped it")
    files = write_directory(client, run, tmp_path / "run")
    assert [gap.first_frame for gap in files.directory.read_manifest().excluded_frames] == [2]
    send_frames(run, [2])
    commit_wedge(client, run)
    files.update_results([])
    files.directory.regenerate_derived_files()
    assert read_index(files.directory.layout.results_path).results[0].excluded_frames == []
