"""`open_archive` on directories that are whole, damaged, incomplete or still growing."""

import json
import math
import shutil
from collections import Counter

import h5py
import msgspec
import numpy as np
import pytest
from pyroaring import BitMap

import wedgeline
from tests.support import run_cli
from tests.support.crystals import create_random_crystals, encode_stream
from tests.support.run_directories import SERIES, SHAPE, WEDGE_SIZE, create_descriptor
from tests.support.run_directories import START_MESSAGE as START
from wedgeline.archive.run_directory import RunDirectory
from wedgeline.client.grouping import find_group_name
from wedgeline.errors import InvalidRequestError, RunNotFoundError, StorageError, UnavailableError
from wedgeline.formats import wedge_file
from wedgeline.formats.cbor import replace_map_entries
from wedgeline.formats.link_stamp import list_record_paths
from wedgeline.formats.manifest import Manifest
from wedgeline.formats.result_batch import ResultBatches
from wedgeline.formats.result_file import ExportedResult
from wedgeline.formats.run_knowledge import assign_reasons
from wedgeline.formats.stream_v2 import START_ATTACHMENT, parse_image
from wedgeline.formats.wedge_file import FrameStub
from wedgeline.merging import Merger, follow_runs
from wedgeline.merging.selection import RunSelection
from wedgeline.protocol.added_metadata import MetadataChunk, encode_chunk
from wedgeline.protocol.control import NON_HIT_REASON
from wedgeline.protocol.labels import LabelRecord
from wedgeline.protocol.status import Gap
from wedgeline.synthetic.stream_v2 import encode_array

FRAME_COUNT = 3 * WEDGE_SIZE


def create_frame(number, run_id=1, metadata=None):
    data = dict.fromkeys(SERIES.channels, encode_array(np.full(SHAPE, number, "uint16"), "bslz4"))
    metadata = metadata or {"laser": {"on": number % 2 == 0}, "pulse id": 100 * run_id + number}
    return replace_map_entries(memoryview(SERIES.encode_image(number, data=data)), {"user_data": metadata})


def get_wedge_frames(wedge_index):
    return range(wedge_index * WEDGE_SIZE, (wedge_index + 1) * WEDGE_SIZE)


def add_wedge(directory, wedge_index, omitted_frames=(), stub_frames=()):
    """Add the frames of a wedge, and a result in which its first two frames are hits and have a crystal."""
    numbers, run_id = get_wedge_frames(wedge_index), directory.descriptor.run_id
    frames = [(each, create_frame(each, run_id)) for each in numbers if each not in (*omitted_frames, *stub_frames)]
    stubs = [FrameStub.create(each, create_frame(each, run_id)) for each in numbers if each in stub_frames]
    directory.add_frames(wedge_index, lambda: frames, stubs)
    entry = ExportedResult(wedge_index, 0, 0, 100 + wedge_index, "worker", {"hits": 2}, None, [*numbers[:2]], [], True)
    directory.add_results([(entry, encode_stream(create_random_crystals(numbers[:2], 10 * run_id + wedge_index)))])


def write_manifest(directory, **fields):
    defaults = {"frame_count": FRAME_COUNT, "is_finished": True, "accepted_wedges": [(0, 2)]}
    directory.write_manifest(Manifest(descriptor=directory.descriptor, **defaults | fields))


def create_empty_run(path, name="run", run_id=1, **settings):
    path.parent.mkdir(exist_ok=True)
    directory = RunDirectory(path, msgspec.structs.replace(create_descriptor(name, run_id), **settings))
    directory.claim(is_recorded=True)
    directory.add_attachment(START_ATTACHMENT, START)
    return directory


def create_run(path, name="run", run_id=1, labels=None, **settings):
    directory = create_empty_run(path, name, run_id, **settings)
    for wedge_index in range(3):
        add_wedge(directory, wedge_index)
    write_manifest(directory, labels=labels)
    return directory


def open_run(directory):
    return wedgeline.open_archive(directory.path).get_run(directory.descriptor.name)


def flip_byte(path, offset):
    data = bytearray(path.read_bytes())
    data[offset] ^= 0xFF
    path.unlink()
    path.write_bytes(data)


def find_batch(directory, wedge_index):
    paths, creation_time = directory.layout.list_batch_paths(), directory.descriptor.creation_time
    return next(
        path for path in paths if ResultBatches([path], creation_time).list_entries()[0].wedge_index == wedge_index
    )


def collect_until_error(values, error_type, pattern):
    collected = []
    with pytest.raises(error_type, match=pattern):
        collected.extend(values)
    return collected


@pytest.fixture
def directory(tmp_path):
    return create_run(tmp_path / "archive/run")


def test_renamed_read_only_copy_of_one_run_is_read_and_not_changed(directory, tmp_path):
    path = shutil.copytree(directory.path, tmp_path / "my copy")
    before = {each: each.stat().st_mtime_ns for each in (path, *path.rglob("*"))}
    with wedgeline.open_archive(str(path)) as archive:
        (run,) = archive.list_runs()
        assert (run.name, run.metadata, dict(run.attachments)) == ("run", {"sample": "lysozyme"}, {"start.cbor": START})
        assert run.image_format.shape == SHAPE and run.get_status().is_complete
        assert run.get_status().counters == {"hits": 6}
        assert [frame.number for frame in run.iter_frames(range(4, 10**12))] == [4, 5, 6, 7, 8]
        assert (run.read_frame(3), run.read_frame(FRAME_COUNT)) == (create_frame(3), None)
        assert [result.wedge_index for result in run.iter_results(after=1)] == [1, 2]
        assert (run.get_result(1).hit_frames, run.get_result(3)) == ([3, 4], None)
        assert run.get_frame_table().warnings == []
    assert before == {each: each.stat().st_mtime_ns for each in (path, *path.rglob("*"))}


def test_images_come_in_the_given_order(directory):
    run = open_run(directory)
    assert run.read_images([7, 0, 7, 3])[:, 0, 0].tolist() == [7, 0, 7, 3]
    assert run.read_images(iter(np.array([2, 1])))[:, 0, 0].tolist() == [2, 1]
    assert run.read_images([]).shape == (0, *SHAPE)
    with pytest.raises(wedgeline.IncompleteRunError, match=r"has no frame 9, 500$"):
        run.read_images([1, 500, 9])
    with pytest.raises(InvalidRequestError, match="frame 1 of run run: the image has no channel"):
        run.read_images([1], "absent")
    for numbers in ([-1], [1.5], np.array([True]), 3, range(10**12)):
        with pytest.raises(InvalidRequestError, match="frame_numbers"):
            run.read_images(numbers)


def test_table_keeps_unknown_values_apart(tmp_path):
    directory = create_empty_run(tmp_path / "run")
    add_wedge(directory, 0, stub_frames=[2])
    directory.add_frames(1, lambda: [(number, create_frame(number)) for number in (3, 5)])
    chunk = MetadataChunk(0, {"delay": [0, None, 2.5], "pulse id": [100, 7], "is_hit": ["text"]})
    directory.add_metadata_chunks({1: encode_chunk(chunk)})
    fields = {"gaps": [Gap(4, 4, "lost")], "discarded_frames": [(2, 2)], "accepted_wedges": [(0, 0)]}
    write_manifest(directory, frame_count=6, **fields)
    table = open_run(directory).get_frame_table()
    assert {name: column.tolist() for name, column in table.items()} == {
        "frame_number": [0, 1, 2, 3, 4, 5],
        "frame_state": ["saved", "saved", "discarded", "saved", "missing", "saved"],
        "is_excluded": [False] * 6,
        "is_hit": [True, True, False, None, None, None],
        "peak_count": [None] * 6,
        "crystal_count": [1, 1, None, None, None, None],
        "delay": [0, None, 2.5, None, None, None],
        "metadata.is_hit": ["text", None, None, None, None, None],
        "laser.on": [True, False, True, False, None, False],
        "pulse id": [100, None, 102, 103, None, 105],
        "added.pulse id": [100, 7, None, None, None, None],
        "image.pulse id": [100, 101, 102, 103, None, 105],
    }
    assert table.warnings[:2] == ["frames 4 are missing", "wedges 1 of run run have no result"]
    assert "different values of pulse id in frames 1;" in table.warnings[2]
    assert table.find_frames({"laser.on": False}).tolist() == [1, 3, 5]
    assert table.find_frames({"laser.on": None}).tolist() == [4]
    assert table.find_frames({"is_hit": False, "delay": 2.5}).tolist() == [2]
    frame = table.to_pandas()
    assert [str(frame[name].dtype) for name in ("is_hit", "crystal_count", "delay")] == ["boolean", "Int64", "Float64"]
    assert frame[~frame["laser.on"]].frame_number.tolist() == [1, 3, 5]
    assert frame["metadata.is_hit"].isna().tolist() == [False] + [True] * 5
    assert open_run(directory).get_frame_table([5, 1, 99])["laser.on"].tolist() == [False, False]
    assert open_run(directory).get_frame_table([]).row_count == 0


def test_find_frames_matches_a_32_bit_number_and_refuses_another_type(directory):
    directory.add_metadata_chunks({1: encode_chunk(MetadataChunk(0, {"delay": [float(np.float32(0.1)), 0.1, 0.2]}))})
    table = open_run(directory).get_frame_table()
    assert (
        table.find_frames({"delay": 0.1}).tolist() == table.find_frames({"delay": np.float32(0.1)}).tolist() == [0, 1]
    )
    for where in (
        {"laser.on": "True"},
        {"laser.on": 1},
        {"delay": True},
        {"frame_state": 1},
        {"delay": [0.1]},
        {"absent": 1},
    ):
        with pytest.raises(InvalidRequestError, match=next(iter(where))):
            table.find_frames(where)


def test_discarded_frame_is_skipped_by_iteration_and_refused_by_name(tmp_path):
    add_wedge(directory := create_empty_run(tmp_path / "run"), 0, stub_frames=[2])
    write_manifest(directory, frame_count=3, discarded_frames=[(2, 2)], accepted_wedges=[(0, 0)])
    run = open_run(directory)
    assert [frame.number for frame in run.iter_frames(range(3))] == [0, 1] and run.get_discarded_frames() == [2]
    with pytest.raises(UnavailableError, match="frame 2 was discarded"):
        run.read_images([0, 2])


def test_table_reads_no_pixel_and_a_corrupt_pixel_costs_only_its_frame(directory):
    expected_table, path = open_run(directory).get_frame_table(), directory.layout.get_wedge_path(1)
    chunk = bytes(parse_image(create_frame(4)).get_channel().chunk)
    flip_byte(path, path.read_bytes().index(chunk) + len(chunk) - 1)
    run = open_run(directory)
    assert run.get_frame_table() == expected_table
    frames = collect_until_error(run.iter_frames(range(9)), UnavailableError, f"frame 4 of run run: .*{path.name}")
    assert [frame.number for frame in frames] == [0, 1, 2, 3, 5, 6, 7, 8]


@pytest.mark.parametrize("damage", ["absent", "truncated", "other run"])
def test_unusable_wedge_file_is_an_error_or_is_marked(directory, tmp_path, damage):
    data = (path := directory.layout.get_wedge_path(1)).read_bytes()
    path.unlink()
    if damage == "truncated":
        path.write_bytes(data[: len(data) // 2])
    elif damage == "other run":
        shutil.copy(create_run(tmp_path / "other", run_id=2).layout.get_wedge_path(1), path)
    run = open_run(directory)
    frames = collect_until_error(run.iter_frames(range(9)), UnavailableError, f"frame 3-5 of run run: .*{path.name}")
    assert [frame.number for frame in frames] == [0, 1, 2, 6, 7, 8]
    status = run.get_status()
    assert not status.is_complete and status.lost_frames[0].first_frame == 3
    with pytest.raises(UnavailableError, match=r"metadata of frames 3-5 .* allow_incomplete=True"):
        run.get_frame_table()
    table = run.get_frame_table(allow_incomplete=True)
    assert table.find_frames({"frame_state": "unreadable", "laser.on": None}).tolist() == [3, 4, 5]
    assert table.find_frames({"is_hit": True}).tolist() == [0, 1, 3, 4, 6, 7] and len(table.warnings) == 1


@pytest.mark.parametrize("damage", ["absent", "payload"])
def test_lost_result_is_an_error_or_is_marked(directory, tmp_path, damage):
    path = find_batch(directory, 1)
    path.unlink() if damage == "absent" else flip_byte(path, 100)
    run = open_run(directory)
    results = collect_until_error(run.iter_results(), UnavailableError, "wedges? 1 ")
    assert [result.wedge_index for result in results] == [0, 2]
    with pytest.raises(UnavailableError, match="results of wedges 1 "):
        run.get_frame_table()
    assert run.get_frame_table(allow_incomplete=True)["crystal_count"].count() == 4
    (statistics,) = follow_runs(wedgeline.open_archive(directory.path), ["run"], Merger("P43212"), follow=False)
    assert (statistics.total.crystal_count, statistics.runs["run"].lost_wedges) == (4, [1])
    arguments = "export", "results", "run", tmp_path / "out.bin", "--archive", directory.path
    assert "the results of wedges 1 are lost" in run_cli(*arguments, expected_status=1).stderr
    assert not (tmp_path / "out.bin").exists()


def test_joined_file_supplies_the_results_of_lost_batches(directory):
    directory.regenerate_derived_files()
    expected_results = list(open_run(directory).iter_results())
    shutil.rmtree(directory.layout.batch_directory)
    assert list(open_run(directory).iter_results()) == expected_results


def test_growing_directory_is_marked_and_followed(tmp_path, monkeypatch):
    directory = create_empty_run(tmp_path / "run")
    run = open_run(directory)
    assert list(run.iter_results()) == [] and not run.get_status().is_finished
    add_wedge(directory, 0)  # The manifest does not know these frames yet.
    table = run.get_frame_table()
    assert table.row_count == 3 and table.warnings == ["run run is not finished, so it may have further frames"]
    assert next(results := run.iter_results(follow=True)).wedge_index == 0 and not run.get_status().is_drained
    add_wedge(directory, 1)
    write_manifest(directory, frame_count=6, accepted_wedges=[(0, 1)])
    monkeypatch.setattr("wedgeline.client.archived_run.POLL_INTERVAL", 0)
    assert [result.wedge_index for result in results] == [1] and run.get_status().is_complete


def test_following_merge_takes_a_batch_that_is_copied_after_a_later_one(directory, tmp_path, monkeypatch):
    monkeypatch.setattr("wedgeline.merging.following.POLL_INTERVAL", 0)
    write_manifest(directory, is_finished=False)
    find_batch(directory, 0).rename(tmp_path / "batch")
    reports = follow_runs(wedgeline.open_archive(directory.path), ["run"], Merger("P43212"))
    assert next(reports).runs["run"].lost_wedges == [0]
    (tmp_path / "batch").rename(directory.layout.batch_directory / "copied.batch")
    write_manifest(directory)
    statistics = list(reports)[-1]
    assert (statistics.total.crystal_count, statistics.runs["run"].lost_wedges) == (6, [])


@pytest.mark.parametrize(("names", "where"), [(["run"], None), ([], {"sample": "lyso"})])
def test_following_merge_changes_to_a_newer_copy(tmp_path, monkeypatch, names, where):
    monkeypatch.setattr("wedgeline.merging.following.POLL_INTERVAL", 0)
    monkeypatch.setattr("wedgeline.merging.selection.COPY_SCAN_INTERVAL", 0)
    directory, labels = create_empty_run(tmp_path / "archive/run"), {"sample": "lyso"}
    add_wedge(directory, 0)
    write_manifest(directory, labels=labels, is_finished=False, frame_count=3, accepted_wedges=[(0, 0)])
    shutil.copytree(directory.path, tmp_path / "copies/monday")
    reports = follow_runs(wedgeline.open_archive(tmp_path / "copies"), names, Merger("P43212"), where=where)
    assert next(reports).total.crystal_count == 2
    add_wedge(directory, 1)
    add_wedge(directory, 2)
    write_manifest(directory, labels=labels)
    (path := tmp_path / "copies/tuesday").mkdir()
    shutil.copy(directory.layout.description_path, path)
    assert next(reports).total.crystal_count == 2  # The new copy has no manifest yet.
    shutil.copytree(directory.path, path, dirs_exist_ok=True, ignore=shutil.ignore_patterns("*results*"))
    assert next(reports).warnings and next(reports).warnings  # The merge waits for the results of the new copy.
    shutil.copytree(directory.path, path, dirs_exist_ok=True)
    statistics = next(reports)
    assert statistics.total == merge_directory(directory).total and statistics.total.crystal_count == 6
    assert statistics.runs["run"].is_drained


def test_following_merge_awaits_no_results_of_a_run_whose_copy_is_unchanged(tmp_path, monkeypatch):
    monkeypatch.setattr("wedgeline.merging.following.POLL_INTERVAL", 0)
    monkeypatch.setattr("wedgeline.merging.selection.COPY_SCAN_INTERVAL", 0)
    find_batch(create_run(tmp_path / "copies/other", "other", 2), 1).unlink()
    directory = create_run(tmp_path / "archive/run")
    write_manifest(directory, is_finished=False)
    shutil.copytree(directory.path, tmp_path / "copies/monday")
    reports = follow_runs(wedgeline.open_archive(tmp_path / "copies"), ["other", "run"], Merger("P43212"))
    assert not next(reports).runs["run"].is_drained
    write_manifest(directory)
    shutil.copytree(directory.path, tmp_path / "copies/tuesday")
    statistics = next(reports)
    assert statistics.runs["run"].is_drained and statistics.runs["other"].lost_wedges == [1]
    assert next(reports, None) is None


def test_merge_of_a_stage_warns_of_the_mixed_code_of_its_parent(tmp_path):
    def list_code_warnings():
        (statistics,) = follow_runs(wedgeline.open_archive(tmp_path), ["run.index"], Merger("P43212"), follow=False)
        return [warning for warning in statistics.warnings if "two programs" in warning]

    create_run(tmp_path / "run.index", "run.index", 2, parent_run_id=1, frame_set_id=1)
    assert list_code_warnings() == []
    parent = create_run(tmp_path / "run", stage_names=["index"])
    assert list_code_warnings() == []
    write_manifest(parent, code_difference="in numpy")
    assert list_code_warnings() == ["the parent of run run.index may have found its hits with two programs: in numpy"]


def test_damaged_manifest_fails_the_listing_but_not_the_other_runs(directory):
    create_run(directory.path.with_name("other"), "other", 2)
    flip_byte(directory.layout.list_manifest_paths()[0], 50)
    archive = wedgeline.open_archive(directory.path.parent)
    assert archive.get_run("other").get_status().is_complete
    for read in (archive.list_runs, lambda: archive.get_run("run")):
        with pytest.raises(StorageError, match="run_manifests has no intact manifest"):
            read()
    shutil.rmtree(directory.layout.manifest_directory)
    with pytest.raises(StorageError, match="run_manifests has no intact manifest"):
        archive.list_runs()


def test_runs_that_have_had_one_name_are_told_apart(directory):
    shutil.copytree(directory.path, directory.path.with_name("backup"))
    archive = wedgeline.open_archive(directory.path.parent)
    assert [run.name for run in archive.list_runs()] == ["run"]
    create_run(directory.path.with_name("run@2-86402"), run_id=2)
    assert [run.name for run in archive.list_runs()] == ["run@1-86401", "run@2-86402"]
    assert archive.get_run("run@2-86402").read_frame(0) == create_frame(0, 2)
    with pytest.raises(InvalidRequestError, match="name one of run@1-86401"):
        archive.get_run("run")


def test_open_archive_sees_a_later_run_of_the_same_name(directory):
    archive = wedgeline.open_archive(directory.path.parent)
    assert archive.get_run("run").info.run_id == 1
    create_run(directory.path.with_name("run@2-86402"), run_id=2)
    with pytest.raises(InvalidRequestError, match="name one of run@1-86401"):
        archive.get_run("run")
    shutil.rmtree(directory.path)
    assert archive.get_run("run").info.run_id == 2


def test_open_run_sees_its_stage_although_an_earlier_run_had_one_of_that_name(tmp_path):
    create_run(tmp_path / "run.index", "run.index", 2, parent_run_id=1)
    run = wedgeline.open_archive(create_run(tmp_path / "run", "run", 3, stage_names=["index"]).path.parent).get_run(
        "run"
    )
    assert run.list_stages() == []
    create_run(tmp_path / "run.index@4-86404", "run.index", 4, parent_run_id=3)
    assert [stage.info.run_id for stage in run.list_stages()] == [4]


@pytest.mark.parametrize(
    ("changes", "expected_name"),
    [
        ({}, "run"),
        ({"labels": {"sample": "thaumatin"}}, "export"),
        ({"excluded_frames": [Gap(1, 1, "ice")]}, "export"),
        ({"metadata_chunk_count": 1}, "export"),
    ],
)
def test_older_copy_with_results_counts_only_if_it_has_the_newest_state(directory, changes, expected_name):
    export = create_empty_run(directory.path.with_name("export"))
    export.write_manifest(Manifest(descriptor=export.descriptor, frame_count=9, is_finished=True, **changes), 100)
    assert wedgeline.open_archive(directory.path.parent).get_run("run").path.name == expected_name


def test_invalid_arguments_are_refused(directory, tmp_path):
    (tmp_path / "empty").mkdir()
    for path, problem in (("absent", "does not exist"), ("empty", "has no run"), ("archive/run/run_run.json", "not a")):
        with pytest.raises(InvalidRequestError, match=problem):
            wedgeline.open_archive(tmp_path / path)
    archive = wedgeline.open_archive(directory.path)
    with pytest.raises(RunNotFoundError, match="its runs are: run"):
        archive.get_run("../run")
    with pytest.raises(InvalidRequestError, match="labels are text"):
        archive.list_runs(where={"delay": 5})


def test_merge_selects_by_labels_and_follows_their_changes(tmp_path, monkeypatch):
    def get_crystal_counts(statistics):
        return list(statistics.runs), statistics.total.crystal_count

    monkeypatch.setattr("wedgeline.merging.following.POLL_INTERVAL", 0)
    labels = {"sample": "lyso"}
    first, second = create_run(tmp_path / "a", "a", 1, labels), create_run(tmp_path / "b", "b", 2)
    archive = wedgeline.open_archive(tmp_path)
    reports = follow_runs(archive, [], Merger("P43212"), where=labels)
    assert get_crystal_counts(next(reports)) == (["a"], 6)
    write_manifest(second, labels=labels)
    create_run(tmp_path / "hits", "hits", 3, labels, processor="peakfinder")
    assert get_crystal_counts(statistics := next(reports)) == (["a", "b"], 12)
    assert "runs hits have the labels sample=lyso, but are not merged" in statistics.warnings[-1]
    write_manifest(first, labels={"sample": "other"})
    (expected,) = follow_runs(archive, ["b"], Merger("P43212"), follow=False)
    assert get_crystal_counts(statistics := next(reports)) == (["b"], 6) and statistics.total == expected.total
    write_manifest(second, labels={})
    assert get_crystal_counts(statistics := next(reports)) == ([], 0) and "no run" in statistics.warnings[0]
    with pytest.raises(RunNotFoundError, match="no run that indexes has the labels sample=lyso"):
        list(follow_runs(archive, [], Merger("P43212"), follow=False, where=labels))


def test_merge_refuses_a_reprocessed_run_until_one_is_excluded(tmp_path):
    for run_id, name in enumerate(["a", "a-refined"], 1):
        create_run(tmp_path / name, name, run_id, {"sample": "007"}, frame_set_id=1)
    arguments = "merge", "--archive", tmp_path, "--where", "sample=007", "--space-group", "P43212", "--json"
    assert "omit one of them with --exclude" in run_cli(*arguments, expected_status=2).stderr
    report = json.loads(run_cli(*arguments, "--exclude", "*-refined", "--group-by", "laser.on").stdout)
    assert list(report["runs"]) == ["a"]
    assert {name: group["crystal_count"] for name, group in report["groups"].items()} == {"False": 3, "True": 3}


@pytest.mark.parametrize("max_group_count", [64, 1])
def test_following_merge_moves_crystals_whose_values_come_later(directory, monkeypatch, max_group_count):
    monkeypatch.setattr("wedgeline.merging.merger.MAX_GROUP_COUNT", max_group_count)
    monkeypatch.setattr("wedgeline.merging.following.POLL_INTERVAL", 0)
    write_manifest(directory, is_finished=False)
    archive, keys = wedgeline.open_archive(directory.path), ["laser.on", "delay"]
    reports = follow_runs(archive, ["run"], Merger("P43212"), group_by=keys)
    assert next(iter(next(reports).groups)) == "False,(no value)"
    directory.add_metadata_chunks({1: encode_chunk(MetadataChunk(0, {"delay": [5, 5, 5, 10, 10, 10, 5, 5]}))})
    write_manifest(directory, metadata_chunk_count=1)
    (expected,) = follow_runs(archive, ["run"], Merger("P43212"), follow=False, group_by=keys)
    assert msgspec.structs.replace(list(reports)[-1], history=[]) == expected
    counts = {name: group.crystal_count for name, group in expected.groups.items()}
    assert (
        counts
        == {64: {"False,5": 2, "False,10": 1, "True,5": 2, "True,10": 1}, 1: {"False,5": 2, "(other values)": 4}}[
            max_group_count
        ]
    )


def test_groups_of_an_archive_that_did_not_record_them_come_from_the_images(tmp_path):
    run = open_run(directory := create_run(tmp_path / "run", group_by="laser.on"))
    assert run.get_result(1).groups == {"False": [3, 5], "True": [4]}
    directory.layout.get_wedge_path(1).unlink()
    with pytest.raises(UnavailableError, match=r"values of laser\.on of frames 3-5 of run run are unknown"):
        run.get_result(1)


def add_result(directory, wedge_index, payload=None, **fields):
    numbers = get_wedge_frames(wedge_index)
    entry = ExportedResult(wedge_index, 0, 0, 100 + wedge_index, "worker", {}, None, [*numbers], [], True)
    payload = payload or encode_stream(create_random_crystals(numbers, wedge_index))
    directory.add_results([(msgspec.structs.replace(entry, **fields), payload)])


def add_frames(directory, wedge_index, all_metadata=(None,) * FRAME_COUNT):
    numbers = get_wedge_frames(wedge_index)
    directory.add_frames(wedge_index, lambda: [(each, create_frame(each, 1, all_metadata[each])) for each in numbers])


def create_run_with_values(path, values, **settings):
    """Return a directory in which frame `i` has `values[i]` under the key `value`."""
    directory = create_empty_run(path, **settings)
    for wedge_index in range(3):
        add_frames(directory, wedge_index, [{"value": value} for value in values])
        add_result(directory, wedge_index)
    write_manifest(directory)
    return directory


def merge_directory(directory, **options):
    (statistics,) = follow_runs(wedgeline.open_archive(directory.path), ["run"], Merger("P43212"), False, **options)
    return statistics


def test_merge_reports_the_wedges_that_a_gap_blocks(tmp_path):
    directory = create_empty_run(tmp_path / "run")
    add_wedge(directory, 0)
    add_wedge(directory, 2)
    fields = {"gaps": [Gap(3, 5, "not sent")], "accepted_wedges": [(0, 0), (2, 2)]}
    write_manifest(directory, **fields)
    arguments = "merge", "run", "--archive", directory.path, "--space-group", "P43212", "--json"
    report = json.loads(run_cli(*arguments, expected_status=3).stdout)
    assert report["runs"]["run"]["blocked_wedges"] == [1]
    assert "wedges 1 of run run lack frames" in report["warnings"][-1]
    write_manifest(directory, excluded_frames=fields["gaps"], is_frame_count_uncertain=True, **fields)
    statistics = merge_directory(directory)
    assert statistics.runs["run"].blocked_wedges == [] and "uncertain frame count" in statistics.warnings[-1]


@pytest.mark.parametrize("is_finished", [False, True])
def test_pending_frames_are_not_lost(tmp_path, is_finished):
    directory = create_empty_run(tmp_path / "run")
    add_wedge(directory, 0)
    add_result(directory, 1)
    add_wedge(directory, 2)
    write_manifest(directory, is_finished=is_finished, pending_frames=[(3, 8)])
    run = open_run(directory)
    status, table = run.get_status(), run.get_frame_table()
    assert (status.lost_frames, status.is_drained, status.is_complete) == ([], False, False)
    assert table.find_frames({"frame_state": "pending", "laser.on": None, "is_hit": True}).tolist() == [3, 4, 5]
    assert table.warnings[-1] == "frames 3-5 are not in the directory yet"
    frames = run.iter_frames(range(FRAME_COUNT))
    if is_finished:
        frames = collect_until_error(frames, wedgeline.IncompleteRunError, r"frames 3-5 of run run are not in .* yet")
    assert [frame.number for frame in frames] == [0, 1, 2, 6, 7, 8]
    with pytest.raises(wedgeline.IncompleteRunError):
        run.read_images([3])
    add_frames(directory, 1)
    assert run.get_status().is_complete == is_finished
    assert len(run.get_frame_table().find_frames({"frame_state": "saved"})) == FRAME_COUNT


@pytest.mark.parametrize("fields", [{"frame_count": 6, "pending_frames": [(3, 5)]}, {"frame_count": 3}])
def test_groups_of_a_result_wait_for_its_wedge_file(tmp_path, monkeypatch, fields):
    monkeypatch.setattr("wedgeline.merging.following.POLL_INTERVAL", 0)
    add_wedge(directory := create_empty_run(tmp_path / "run", group_by="laser.on"), 0)
    add_result(directory, 1)
    write_manifest(directory, is_finished=False, accepted_wedges=[(0, 0)], **fields)
    with pytest.raises(UnavailableError, match="wedges 1 of run run are unknown until their frames are archived"):
        open_run(directory).get_result(1)
    reports = follow_runs(wedgeline.open_archive(directory.path), ["run"], Merger("P43212"))
    for statistics in (merge_directory(directory), next(reports)):
        progress = statistics.runs["run"]
        assert (progress.result_count, progress.is_drained, progress.lost_wedges) == (1, False, [])
    add_frames(directory, 1)
    write_manifest(directory, frame_count=6, accepted_wedges=[(0, 1)])
    assert {name: group.crystal_count for name, group in list(reports)[-1].groups.items()} == {"False": 3, "True": 2}


def test_value_of_another_type_leaves_the_booleans_of_a_column_in_their_groups(directory):
    columns = {"laser.on": [True, False, *[None] * 6, 1], "state": [True, False, "False", "misfire", 0, 0.1 + 0.2]}
    directory.add_metadata_chunks({1: encode_chunk(MetadataChunk(0, columns))})
    table = open_run(directory).get_frame_table()
    assert table["state"].compressed().tolist() == ["True", "False", "False", "misfire", "0", "0.3"]
    for value, expected_frames in ((False, [1, 2]), ("False", [1, 2]), (0, [4]), (0.3, [5])):
        assert table.find_frames({"state": value}).tolist() == expected_frames
    assert table.find_frames({"laser.on": False}).tolist() == [1, 3, 5, 7]
    assert table.find_frames({"laser.on": None}).tolist() == [8]
    assert "different values of laser.on in frames 8;" in table.warnings[0]


def test_nan_in_an_image_is_a_value_that_has_not_come(tmp_path):
    values = [math.nan, 5.0, math.nan, True, math.nan, False, "dark", math.nan, 5]
    directory = create_run_with_values(tmp_path / "run", values, group_by="value")
    directory.add_metadata_chunks({1: encode_chunk(MetadataChunk(0, {"value": [5]}))})
    run = open_run(directory)
    table = run.get_frame_table()
    assert table["value"].tolist() == ["5", "5", None, "True", None, "False", "dark", None, "5"]
    assert table.warnings == [] and table.find_frames({"value": math.nan}).tolist() == [2, 4, 7]
    assert run.get_result(0).groups == {"5": [0, 1], "(no value)": [2]}


@pytest.mark.parametrize(
    "values",
    [
        [True, 1, 0, False, "False", 0.5, float(np.float32(0.1)), 1e-7, "text"],
        [[1, 2.0], [True, "a"], b"bytes", "a\0b", "a", None, 2**63 + 1, 0.5, -1],
        [{"on": True}, {"on": False}, 1, *[None] * 6],
        ["a" * 2000, "a", *[None] * 7],
    ],
    ids=["scalars", "lists", "maps", "long"],
)
def test_merge_names_each_group_as_a_worker_does(tmp_path, values):
    expected_counts = Counter(find_group_name({"value": value}, ["value"]) for value in values)
    statistics = merge_directory(create_run_with_values(tmp_path / "run", values), group_by="value")
    assert {name: group.crystal_count for name, group in statistics.groups.items()} == expected_counts


def test_table_names_each_scalar_as_a_worker_does(tmp_path):
    values = [True, 1, 0, False, "False", 0.5, float(np.float32(0.1)), 1e-7, "text"]
    table = open_run(create_run_with_values(tmp_path / "run", values)).get_frame_table()
    assert table["value"].tolist() == [find_group_name({"value": value}, ["value"]) for value in values]


@pytest.mark.parametrize("values", [[True, 1, 0], [False, 0.5, 1.0], [True, "1", "text"], [[1, 2], "[1,2]", 2.5]])
def test_wedge_file_of_0_4_0_keeps_booleans_apart_from_numbers(tmp_path, monkeypatch, values):
    monkeypatch.setattr(wedge_file, "encode_contents", lambda contents: b"")  # Such a file has only the datasets.
    run = open_run(create_run_with_values(tmp_path / "run", values * 3))
    groups = run.read_image_metadata(BitMap(range(3)), 0).group_frames(["value"])
    names = {number: name for name, frames in groups.items() for number in frames}
    assert names == {number: find_group_name({"value": value}, ["value"]) for number, value in enumerate(values)}


def test_table_has_the_crystal_counts_of_a_commit_if_the_payload_has_none(tmp_path):
    directory = create_empty_run(tmp_path / "run")
    for wedge_index, fields in enumerate([{"crystal_counts": {1: 2}}, {"crystal_counts": {}}]):
        add_result(directory, wedge_index, b"opaque", **fields)
    add_result(directory, 2, b"opaque", crystal_counts={7: 1}, is_complete=False)
    for wedge_index in range(3):
        add_frames(directory, wedge_index)
    write_manifest(directory)
    assert open_run(directory).get_frame_table()["crystal_count"].tolist() == [0, 2, 0, 0, 0, 0, None, 1, None]
    assert open_run(directory).get_frame_table([3])["crystal_count"].tolist() == [0]


def test_table_warns_of_lost_added_metadata_in_its_rows(directory):
    write_manifest(directory, lost_metadata_frames=[(4, 20)])
    (warning,) = open_run(directory).get_frame_table().warnings
    assert warning.startswith("added metadata of frames 4-8 is lost")
    assert open_run(directory).get_frame_table(range(4)).warnings == []


def test_merge_warns_of_a_key_that_no_frame_has(directory):
    def list_key_warnings():
        statistics = merge_directory(directory, group_by=["laser.on", "delay"])
        return [warning.partition(";")[0] for warning in statistics.warnings if "metadata key" in warning]

    assert list_key_warnings() == ["no merged frame has the metadata key 'delay'"]
    directory.add_metadata_chunks({1: encode_chunk(MetadataChunk(5, {"delay": [10]}))})
    assert list_key_warnings() == []


def test_table_has_the_added_values_that_only_the_directory_of_a_stage_has(tmp_path):
    parent = create_run(tmp_path / "run", stage_names=["index"])
    stage = create_run(tmp_path / "run.index", "run.index", 2, parent_run_id=1, frame_set_id=1)
    payloads = {1: encode_chunk(MetadataChunk(0, {"delay": [5]})), 2: encode_chunk(MetadataChunk(1, {"delay": [10]}))}
    for chunk_count, directory in enumerate((parent, stage), 1):
        directory.add_metadata_chunks({key: payloads[key] for key in range(1, chunk_count + 1)})
        write_manifest(directory, metadata_chunk_count=chunk_count)
    table = wedgeline.open_archive(tmp_path).get_run("run").get_frame_table()
    assert (table["delay"].compressed().tolist(), table.warnings) == ([5, 10], [])


@pytest.mark.parametrize(("hit_frames", "has_column"), [(None, True), ([1], True), ([0], False)])
def test_table_keeps_the_key_is_hit_of_a_result_unless_the_hit_frames_say_the_same(tmp_path, hit_frames, has_column):
    directory = create_empty_run(tmp_path / "run")
    directory.add_frames(0, lambda: [(number, create_frame(number)) for number in range(2)])
    entry = ExportedResult(0, 0, 0, 100, "worker", {}, None, hit_frames, [], True)
    directory.add_results([(entry, b'{"frame":0,"is_hit":true}\n{"frame":1,"is_hit":false}\n')])
    write_manifest(directory, frame_count=2, accepted_wedges=[(0, 0)])
    table = open_run(directory).get_frame_table()
    assert ("result.is_hit" in table, bool(table.warnings)) == (has_column, has_column)
    assert table["result.is_hit" if has_column else "is_hit"].tolist() == [True, False]


@pytest.mark.parametrize("has_records", [True, False])
def test_corrected_label_reaches_the_directories_of_deleted_runs_that_inherit_it(tmp_path, has_records):
    def create_labelled_run(name, run_id, labels, label_version, records, **settings):
        directory = create_empty_run(tmp_path / name, name, run_id, **settings)
        fields = {"label_records": records} if has_records else {}
        write_manifest(directory, labels=labels, label_version=label_version, **fields)

    old_labels, new_labels = {"sample": "lysozyme"}, {"sample": "thaumatin"}
    records = [LabelRecord(3, 0, 2, {}), LabelRecord(2, 0, 1, {}), LabelRecord(1, 0, None, old_labels)]
    create_labelled_run("run", 1, new_labels, 10, [LabelRecord(1, 10, None, new_labels)])
    create_labelled_run("again", 2, old_labels, 0, records[1:], source_run_id=1)
    create_labelled_run("again.index", 3, old_labels, 0, records, source_run_id=1, parent_run_id=2)
    own_records = [LabelRecord(4, 0, 1, old_labels), records[2]]
    create_labelled_run("own", 4, old_labels, 0, own_records, source_run_id=1, initial_labels=old_labels)
    stage = wedgeline.open_archive(tmp_path).get_run("again.index")
    assert stage.get_labels() == stage.get_status().labels == new_labels
    assert [run.name for run in wedgeline.open_archive(tmp_path).list_runs(where=old_labels)] == ["own"]


def damage_newest_manifest(directory, tmp_path):
    """Leave an intact earlier manifest beside it, as a backup does that is copied over the directory."""
    shutil.copytree(directory.layout.manifest_directory, tmp_path / "backup")
    write_manifest(directory, labels={"sample": "thaumatin"})
    flip_byte(directory.layout.list_manifest_paths()[0], 50)
    shutil.copytree(tmp_path / "backup", directory.layout.manifest_directory, dirs_exist_ok=True)


def test_earlier_manifest_does_not_stand_in_for_a_damaged_one(directory, tmp_path):
    damage_newest_manifest(directory, tmp_path)
    with pytest.raises(StorageError, match="is damaged, and is the newest manifest"):
        open_run(directory)
    directory.layout.list_manifest_paths()[0].unlink()
    assert open_run(directory).get_status().is_complete


@pytest.mark.parametrize(
    ("damage", "message"),
    [
        (damage_newest_manifest, "is the newest manifest"),
        (lambda directory, _: directory.layout.get_wedge_path(1).unlink(), "no file has the frames 3-5"),
        (lambda directory, _: find_batch(directory, 1).unlink(), "results or added metadata"),
        (lambda directory, _: shutil.rmtree(directory.layout.batch_directory), "results or added metadata"),
        (lambda directory, _: shutil.rmtree(directory.layout.attachment_directory), "attachment start.cbor is absent"),
        (lambda directory, _: flip_byte(directory.layout.attachment_directory / "start.cbor", 9), "or damaged"),
    ],
    ids=["manifest", "wedge file", "batch", "results", "attachments", "corrupt attachment"],
)
def test_migrate_names_the_damage_of_a_present_directory(directory, tmp_path, damage, message):
    run_cli("migrate", directory.path, "--jobs", 1)
    damage(directory, tmp_path)
    assert message in run_cli("migrate", directory.path, "--jobs", 1, expected_status=3).stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A manifest does not list the frames that have a stub")
def test_migrate_names_an_absent_file_of_discarded_frames(tmp_path):
    directory = create_empty_run(tmp_path / "run")
    for wedge_index in range(3):
        add_wedge(directory, wedge_index, stub_frames=get_wedge_frames(1))
    write_manifest(directory, discarded_frames=[(3, 5)])
    for path in list(list_record_paths(directory.layout, 1)):
        path.unlink()
    assert run_cli("migrate", directory.path, "--jobs", 1, expected_status=None).returncode == 3


@pytest.mark.parametrize("libver", ["earliest", "v108", "latest"])
def test_copy_that_has_ended_before_its_manifests_is_named_by_a_merge(directory, tmp_path, libver):
    def list_warnings():
        return RunSelection(archive, [], {"sample": "lysozyme"}, []).list_runs() and archive.warnings

    write_manifest(directory, labels={"sample": "lysozyme"})
    (path := directory.path.with_name("other")).mkdir()
    with h5py.File(path / "other_data_000000.h5", "w", libver=libver) as file:  # A detector's files have such names.
        file["/entry/data/data"] = np.zeros((1, 2, 2))
    (links_path := directory.path.with_name("dials")).mkdir()
    (links_path / "run_data_000000.h5").symlink_to(directory.layout.get_wedge_path(0))
    archive = wedgeline.open_archive(path.parent)
    assert list_warnings() == [] and archive.get_run("run").path == directory.path
    shutil.copy(directory.layout.get_wedge_path(1), path / "other_data_000000.h5")
    assert list_warnings() == [f"{path} is omitted, because it has wedge files but no other_manifests; copy it again"]


def test_runs_in_a_subdirectory_without_a_marker_are_named_by_a_merge(directory):
    write_manifest(directory, labels={"sample": "lysozyme"})
    create_run(directory.path.with_name("rejected") / "other", "other", 2, {"sample": "lysozyme"})
    selection = RunSelection(wedgeline.open_archive(directory.path.parent), [], {"sample": "lysozyme"}, [])
    assert [run.name for run in selection.list_runs()] == ["run"]
    (warning,) = selection.warnings
    assert f"the runs below {directory.path.with_name('rejected')} are omitted" in warning


@pytest.mark.parametrize(("parent_name", "named_name"), [("2027/day2", "2027"), ("run", "run")])
def test_run_that_is_nested_deeper_or_in_another_run_is_named(directory, parent_name, named_name):
    root = directory.path.parent
    assert wedgeline.open_archive(root).warnings == []
    (root / parent_name).mkdir(parents=True, exist_ok=True)
    create_run(root / parent_name / "other", "other", 2)
    (warning,) = wedgeline.open_archive(root).warnings
    assert f"the runs below {root / named_name} are omitted" in warning


def test_link_to_an_absent_directory_is_named(directory):
    (path := directory.path.with_name("other")).symlink_to("/unmounted/other")
    assert wedgeline.open_archive(path.parent).warnings == [f"{path} is omitted, because it links to an absent path"]


def test_migrate_does_not_expect_the_attachments_of_a_run_that_an_earlier_archive_has(directory):
    write_manifest(directory, earlier_frames=[Gap(3, 5, "only in an earlier archive, at /old")])
    directory.layout.get_wedge_path(1).unlink()
    shutil.rmtree(directory.layout.attachment_directory)
    run_cli("migrate", directory.path, "--jobs", 1)


def test_partial_export_does_not_hide_a_whole_copy(directory):
    export = create_empty_run(directory.path.with_name("export"))
    for wedge_index in range(3):
        add_wedge(export, wedge_index, omitted_frames=[0])
    manifest = Manifest(descriptor=export.descriptor, frame_count=9, is_finished=True, pending_frames=[(0, 0)])
    export.write_manifest(manifest, 100)
    assert wedgeline.open_archive(directory.path.parent).get_run("run").path == directory.path


@pytest.mark.parametrize("has_own_exclusion", [False, True])
def test_recovered_copy_counts_by_its_facts_and_not_by_its_generation(directory, has_own_exclusion):
    write_manifest(directory, labels={"sample": "lysozyme"}, excluded_frames=[Gap(1, 1, "ice")] * has_own_exclusion)
    export = create_empty_run(directory.path.with_name("recovered"))
    fields = {"labels": {"sample": "thaumatin"}, "label_version": 5, "confirmed_frames": [(0, 8)]}
    export.write_manifest(Manifest(descriptor=export.descriptor, frame_count=9, is_finished=True, **fields), 1)
    archive = wedgeline.open_archive(directory.path.parent)
    if has_own_exclusion:
        with pytest.raises(InvalidRequestError, match="each lack a change that another has"):
            archive.get_run("run")
    else:
        assert archive.get_run("run").get_labels() == {"sample": "thaumatin"}


def test_stage_has_the_added_values_that_only_the_directory_of_its_parent_has(tmp_path):
    parent = create_run(tmp_path / "run", stage_names=["index"])
    create_run(tmp_path / "run.index", "run.index", 2, parent_run_id=1)
    parent.add_metadata_chunks({7: encode_chunk(MetadataChunk(0, {"delay": [5, 10]}))})
    write_manifest(parent, metadata_chunk_count=1)
    stage = wedgeline.open_archive(tmp_path).get_run("run.index")
    assert stage.read_added_metadata().get_values("delay", [0, 1]) == [5, 10]


def test_later_reason_of_a_non_hit_outlasts_an_older_source():
    sources = [{NON_HIT_REASON: BitMap([1, 2])}, {"ice": BitMap([2])}]
    assert assign_reasons(BitMap(range(3)), sources) == [Gap(1, 1, NON_HIT_REASON), Gap(2, 2, "ice")]


@pytest.mark.parametrize("suffix", ["00000000", "ffffffff"])
def test_damaged_manifest_that_was_written_again_with_its_generation_does_not_count(directory, suffix):
    (path,) = directory.layout.list_manifest_paths()
    path.with_name(f"{path.name.partition('-')[0]}-{suffix}.json").write_bytes(b"damaged")
    assert open_run(directory).get_status().is_complete
