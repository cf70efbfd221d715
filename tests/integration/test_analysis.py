"""A cluster, its archive and an export give the same answers."""

import functools
import itertools
import json
import re
import shutil
import subprocess
from pathlib import Path
from unittest.mock import Mock, patch

import numpy as np
import pytest
from msgspec.structs import replace

import wedgeline
from tests.support import WEDGELINE_COMMAND, run_cli, wait_until
from tests.support.crystals import create_random_crystals, encode_stream
from tests.support.export_slots import export_frames
from wedgeline.archive.results import ResultExporter
from wedgeline.archive.run_directory import RunDirectory
from wedgeline.archive.run_files import RunFiles, fetch_descriptor
from wedgeline.archive.wedge_store import LinkHistory
from wedgeline.client.commits import Commit
from wedgeline.formats.export_layout import MARKER_NAME
from wedgeline.formats.json_checksum import encode_with_checksum
from wedgeline.merging import Merger, follow_runs
from wedgeline.protocol.control import Done, RunJob, SetPaused
from wedgeline.rpc import frame_headers

SHAPE = (264, 264)  # Such an image is large enough for the receivers to omit its pixels.
WEDGE_SIZE = 4
FRAME_COUNT = 11
GAP = 6
SAVED_FRAMES = [number for number in range(FRAME_COUNT) if number != GAP]
HIT_FRAMES = [0, 1, 3, 4, 5, 10]
LABELS = {"sample": "lysozyme"}
STATUS_FIELDS = [
    "name",
    "processor",
    "wedge_size",
    "creation_time",
    "is_finished",
    "is_drained",
    "is_complete",
    "frame_count",
    "saved_frame_count",
    "gaps",
    "missing_frame_count",
    "excluded_frames",
    "lost_frames",
    "wedge_count",
    "completed_wedge_count",
    "lost_result_wedges",
    "counters",
    "labels",
    "label_version",
]


def create_image(number):
    return np.random.default_rng(number).integers(0, 60_000, SHAPE, np.uint16)


def create_run(client, name, labels=None):
    """Return a run with the results of a hit finder, and a stage with crystals. `delay` is added for frames 0 to 4."""
    image_format, stages = wedgeline.ImageFormat(SHAPE, "uint16"), [wedgeline.Stage("index", f"{name}-index")]
    options = {"image_format": image_format, "group_by": "laser_on", "stages": stages, "labels": labels}
    run = client.create_run(name, name, WEDGE_SIZE, {"operator": "Åsa"}, {"cell": b"cell"}, **options)
    with run.open_sender() as sender:
        for number in SAVED_FRAMES:
            metadata = {"pulse_id": 9000 + number, "name": name} | ({"laser_on": number % 2 == 1} if number else {})
            sender.send_image(number, create_image(number), metadata)
    run.finish(FRAME_COUNT)
    run.exclude_frames([GAP], "not sent")
    run.add_frame_metadata(0, {"delay": [5, 5, 5, 10, 10]})
    for lease in reversed([client.claim_wedge(name, timeout=60, lease_duration=600) for _ in range(3)]):
        rows = ({"frame": number, "peak_count": 50 * (number in HIT_FRAMES)} for number in lease.frame_numbers)
        hit_frames = [number for number in lease.frame_numbers if number in HIT_FRAMES]
        lease.commit("\n".join(map(json.dumps, rows)).encode(), {"hits": len(hit_frames)}, hit_frames=hit_frames)
    for _ in range(3):
        lease = client.claim_wedge(f"{name}-index", timeout=60, lease_duration=600)
        lease.commit(encode_stream(create_random_crystals(lease.frame_numbers, lease.wedge_index)))
    for each in (run, *run.list_stages()):
        each.wait_until_complete(120)
    return run


def read_run(run):
    status = wait_until(lambda: (status := run.get_status()).is_complete and status)
    return {
        "attributes": (run.name, run.processor, run.wedge_size, run.metadata, dict(run.attachments), run.get_labels()),
        "status": {name: getattr(status, name) for name in STATUS_FIELDS},
        "stages": [stage.name for stage in run.list_stages()],
        "results": list(run.iter_results()),
        "frames": list(run.iter_frames(range(100))),
        "images": run.read_images([10, 0, 10]).tobytes(),
        "table": run.get_frame_table(),
    }


@pytest.fixture(scope="module")
def archived_run(shared_cluster, tmp_path_factory):
    """Return the cluster's answers from before the archiver started, and the archive."""
    path = tmp_path_factory.mktemp("beamtime")
    with wedgeline.connect(shared_cluster.config_path) as client:
        run = create_run(client, "lyso-001", LABELS)
        answers = [read_run(each) for each in (run, *run.list_stages())]
        command = [*WEDGELINE_COMMAND, "archive", path, "--slots", "1", "--cluster", shared_cluster.config_path]
        with subprocess.Popen(command) as process:
            try:
                wait_until(lambda: run.get_status().is_archived, 240)
            finally:
                process.terminate()
    copy_path = tmp_path_factory.mktemp("laptop")
    for name in ("lyso-001", "lyso-001.index"):
        shutil.copytree(path / name, copy_path / name)
    return answers, copy_path


def test_archive_gives_the_answers_of_the_cluster(client, archived_run):
    answers, path = archived_run
    for source in (wedgeline.open_archive(path), client):  # The client now takes the metadata from the wedge files.
        assert [read_run(run) for run in source.list_runs(where=LABELS)] == answers
    table = answers[0]["table"]
    assert table["laser_on"].tolist() == [None, True, False, True, False, True, None, True, False, True, False]
    assert table["delay"].tolist() == [5, 5, 5, 10, 10] + [None] * 6
    assert table.find_frames({"is_hit": True, "peak_count": 50, "index.crystal_count": 1}).tolist() == HIT_FRAMES
    assert table.find_frames({"is_hit": None, "is_excluded": True, "frame_state": "missing"}).tolist() == [GAP]
    assert [result.wedge_index for result in answers[0]["results"]] == [2, 1, 0]
    assert answers[0]["images"] == np.array([create_image(number) for number in (10, 0, 10)]).tobytes()


def test_commands_give_the_output_of_the_cluster(shared_cluster, archived_run, tmp_path):
    outputs = []
    for index, source in enumerate([("--archive", archived_run[1]), ("--cluster", shared_cluster.config_path)]):
        keys, path = ("--group-by", "laser_on", "--group-by", "delay"), tmp_path / f"{index}.stream"
        report = run_cli("merge", "--where", "sample=lysozyme", "--space-group", "P43212", "--json", *keys, *source)
        export = run_cli("export", "results", "lyso-001.index", path, "--group", "True,10", "--json", *keys, *source)
        assert "3 frames (0, 5, 10) of run lyso-001.index have no value" in export.stderr
        outputs.append((json.loads(report.stdout), json.loads(export.stdout), path.read_bytes()))
    assert outputs[0] == outputs[1]
    assert list(outputs[0][0]["groups"]) == [
        "False,10",
        "False,(no value)",
        "True,5",
        "True,10",
        "True,(no value)",
        "(no value),5",
    ]
    assert re.findall(rb"serial number: (\d+)", outputs[0][2]) == [b"4"]


def test_examples_of_the_manual_run(archived_run, tmp_path, monkeypatch):
    (tmp_path / "beamtime").symlink_to(archived_run[1])
    monkeypatch.chdir(tmp_path)
    text, namespace = (Path(__file__).parents[2] / "docs/analysis.md").read_text(), {}
    exec("\n".join(re.findall(r"```python\n(.*?)```", text, re.DOTALL)), namespace)
    assert namespace["light_hits"].tolist() == [1, 3, 5] and len(namespace["images"]) == 3


def test_export_has_results_once_a_file_is_written_into_it(client, tmp_path):
    (stage,) = create_run(client, "exported").list_stages()
    (expected_statistics,) = follow_runs(client, [stage.name], Merger("P43212"), follow=False)
    export_frames(client, stage, tmp_path)
    archive = wedgeline.open_archive(tmp_path)
    with pytest.raises(wedgeline.IncompleteRunError, match="`wedgeline export results` must add a file"):
        list(follow_runs(archive, [stage.name], Merger("P43212"), follow=False))
    assert "has no results" in archive.get_run(stage.name).get_frame_table().warnings[-1]
    ResultExporter(client, stage, tmp_path / "all.stream", "crystfel").replace_file()
    assert read_run(archive.get_run(stage.name)) == read_run(stage)
    assert list(follow_runs(archive, [stage.name], Merger("P43212"), follow=False)) == [expected_statistics]


def test_group_export_from_a_directory_does_not_replace_the_last_copy_of_its_results(client, tmp_path):
    (stage,) = create_run(client, "last-copy").list_stages()
    export_frames(client, stage, tmp_path)
    ResultExporter(client, stage, path := tmp_path / "all.stream", "crystfel").replace_file()
    stream, archive = path.read_bytes(), wedgeline.open_archive(tmp_path)
    with pytest.raises(wedgeline.PreconditionError, match="that the archive cannot supply again"):
        ResultExporter(archive, archive.get_run(stage.name), path, group="True").replace_file()
    assert path.read_bytes() == stream
    shutil.copy(path, tmp_path / "copy.stream")
    shutil.copy(f"{path}.index.json", tmp_path / "copy.stream.index.json")
    ResultExporter(archive, archive.get_run(stage.name), path, group="True").replace_file()
    assert len(path.read_bytes()) < len(stream)


def test_table_of_a_cluster_reads_a_frame_whole_only_without_two_equal_headers(client, monkeypatch):
    def fetch_headers(request, timeout, connection):
        replies.append(headers := exchange_request(request, timeout, connection))
        if 3 in headers and corrupt_frames:
            headers[3] = headers[3].replace(b"laser_on", b"%08d" % next(corruption_counter))
        return headers

    def check_whole_frames():
        """Return whether every receiver has answered. One that has not is a further reason to read a frame whole."""
        replies.clear()
        assert run.get_frame_table() == table
        if has_all_replies := len(replies) == len(client.get_status().receivers):
            assert list(iter_frames.call_args.args[0]) == corrupt_frames
        return has_all_replies

    run, exchange_request = create_run(client, "headers"), frame_headers._exchange_request
    corruption_counter, replies, corrupt_frames = itertools.count(), [], []
    monkeypatch.setattr("wedgeline.client.cluster_metadata.is_mounted", lambda location: False)
    monkeypatch.setattr(run, "_iter_frames", iter_frames := Mock(wraps=run._iter_frames))
    monkeypatch.setattr(frame_headers, "_exchange_request", fetch_headers)
    table = run.get_frame_table()
    wait_until(check_whole_frames)
    corrupt_frames.append(3)
    wait_until(check_whole_frames)


def test_group_export_uses_the_values_that_were_added_since_the_last_one(client, tmp_path):
    run, path = create_run(client, "late"), tmp_path / "late.stream"
    exporter = ResultExporter(client, run.list_stages()[0], path, group="10", group_by=["delay"])
    assert exporter.follow_run(allow_incomplete=False).chunk_count == 2
    run.add_frame_metadata(5, {"delay": [10]})
    assert exporter.follow_run(allow_incomplete=False).chunk_count == 3
    run.add_frame_metadata(0, {"laser_on": [False]})
    assert run.get_result(0).groups == {"False": [0, 2], "True": [1, 3]}


def test_cost_of_a_long_range_depends_on_the_saved_frames(client, monkeypatch):
    run, numbers = client.create_run("sparse", None), [3, 200_000, 200_000_000]
    with run.open_sender() as sender:
        for number in numbers:
            sender.send_frame(number, b"frame")
        sender.flush()
        monkeypatch.setattr(run, "_call", call := Mock(wraps=run._call))
        assert [frame.number for frame in run.iter_frames(range(10**12))] == numbers
    assert [frame.number for frame in run.iter_frames(range(10**12))] == numbers
    run.delete(force=True)
    pages = [each.args[0] for each in call.call_args_list if getattr(each.args[0], "frame_count", 0) > 1]
    assert [page.first_frame for page in pages] == [0, 200_000, 200_000_000] * 2


def test_manifest_lists_as_pending_only_the_frames_that_the_directory_has_never_had(client, tmp_path, monkeypatch):
    def add_wedge_file(wedge_index):
        frames = run.iter_frames(range(wedge_index * WEDGE_SIZE, (wedge_index + 1) * WEDGE_SIZE))
        payloads = [(frame.number, frame.payload) for frame in frames]
        directory.add_frames(wedge_index, lambda: payloads)

    def run_job(generation):
        files.update_derived_files(RunJob(generation, run.info.run_id, generation, []), LinkHistory(), Mock(), None)
        lost_frames = wedgeline.open_archive(tmp_path).get_run(run.name).get_status().lost_frames
        return list(directory.read_manifest().get_pending_frames()), [gap.first_frame for gap in lost_frames]

    def write_manifest_and_last_file(*arguments):
        write_manifest(*arguments)
        add_wedge_file(2)

    run = create_run(client, "pending")
    (directory := RunDirectory(tmp_path / run.name, fetch_descriptor(client, run))).claim()
    (files := RunFiles(client, run, directory)).update_attachments()
    add_wedge_file(0)
    assert run_job(1) == ([4, 5, 7, 8, 9, 10], [])
    add_wedge_file(1)
    directory.layout.get_wedge_path(0).unlink()
    assert run_job(2) == ([8, 9, 10], [0])
    write_manifest = directory.write_manifest
    monkeypatch.setattr(directory, "write_manifest", write_manifest_and_last_file)
    assert run_job(3) == ([], [0])


def test_table_has_committed_crystal_counts_and_merge_reports_a_blocked_wedge(client, tmp_path):
    image_format = wedgeline.ImageFormat((2, 2), "uint16")
    run = client.create_run("counted", "counted", 2, image_format=image_format, group_by="delay")
    with run.open_sender() as sender:
        for number in (0, 1, 2):
            sender.send_image(number, np.zeros((2, 2), "uint16"), {"delay": float("nan")})
    run.finish(4)
    lease = client.claim_wedge("counted", timeout=60, lease_duration=600)
    lease.commit(encode_stream([]), hit_frames=[1], crystal_counts={1: 2})
    run.wait_until_complete(120, allow_gaps=True)
    assert list(run.get_status().groups) == ["(no value)"]
    (statistics,) = follow_runs(client, [run.name], Merger("P43212"), follow=False)
    assert statistics.runs[run.name].blocked_wedges == [1]
    assert run.list_accepted_results()[0].crystal_counts == {1: 2}
    export_frames(client, run, tmp_path)
    ResultExporter(client, run, tmp_path / "results.bin").replace_file(allow_incomplete=True)
    assert wedgeline.open_archive(tmp_path).get_run(run.name).list_accepted_results()[0].crystal_counts == {1: 2}


def test_run_may_have_the_name_of_a_directory_of_the_file_system(client, tmp_path):
    (run := client.create_run("lost+found", None)).finish(0)
    (tmp_path / run.name).mkdir()
    RunDirectory(tmp_path / run.name, fetch_descriptor(client, run)).claim()
    assert [each.name for each in wedgeline.open_archive(tmp_path).list_runs()] == ["lost+found"]


def test_table_has_every_value_of_a_result_except_a_nan(client):
    run = client.create_run("nan", "nan")
    with run.open_sender() as sender:
        sender.send_frames(0, [b"frame"] * 2)
    run.finish()
    rows = [{"frame": 0, "sum": 0, "mean": float("nan"), "name": "\udc80"}, {"frame": 1, "sum": 4, "mean": 0.5}]
    rows[1] |= {"large": 2**70 + 1, "huge": 10**400}
    client.claim_wedge("nan", timeout=60).commit("\n".join(map(json.dumps, rows)).encode())
    table = run.get_frame_table()
    assert (table["sum"].tolist(), table["mean"].tolist()) == ([0, 4], [None, 0.5])


def test_exports_say_that_the_frame_count_is_uncertain(client, shared_cluster, tmp_path):
    run = client.create_run("uncertain", "uncertain")
    with run.open_sender() as sender:
        sender.send_frame(0, b"frame")
    run.finish(may_lack_last_frames=True)
    client.claim_wedge("uncertain", timeout=60).commit(b"result")
    for is_uncertain in (True, False):
        for kind in ("frames", "results"):
            output = run_cli("export", kind, run.name, tmp_path / kind, cluster=shared_cluster).stdout
            assert ("frame count is uncertain" in output) == is_uncertain
        run.finish(1)


def test_late_frames_and_a_pause_are_reported_by_every_reader(client, tmp_path):
    run = client.create_run("paused-late", "paused-late", 4)
    run.finish(4)
    with run.open_sender() as sender:
        sender.send_frames(0, [b"frame"] * 3)
    run.exclude_frames([3], "not sent")
    client.claim_wedge("paused-late", timeout=60).commit(encode_stream(create_random_crystals(range(3))))
    with run.open_sender() as sender:
        sender.send_frame(3, b"frame")
    client.registry.call(SetPaused(run.info.run_id, True, "it may hold two series"), Done)
    export_frames(client, run, tmp_path)
    ResultExporter(client, run, tmp_path / "late.stream", "raw").replace_file(False)
    for source in (client, wedgeline.open_archive(tmp_path)):
        (statistics,) = follow_runs(source, ["paused-late"], Merger("P43212"), follow=False)
        for warnings in (statistics.warnings, source.get_run("paused-late").get_frame_table().warnings):
            assert "1 late frame," in warnings[-2] or "frames 3 of run paused-late are late" in warnings[-2]
            assert warnings[-1] == "run paused-late is paused: it may hold two series"


@pytest.mark.parametrize("source_name", ["stream-v2", "script"])
def test_lost_settings_and_a_short_series_are_reported_by_every_reader(client, tmp_path, source_name):
    def list_doubts(warnings):
        return sorted(text for each in warnings for text in re.findall("fewer frames than were armed|withdrawn", each))

    name, metadata = f"doubts-{source_name}", {"source": source_name, "settings_error": "they were withdrawn"}
    stages = [wedgeline.Stage("index", f"{name}-index")]
    run = client.create_run(name, name, 4, metadata, expected_frame_count=8, stages=stages)
    with run.open_sender() as sender:
        sender.send_frames(0, [b"frame"] * 4)
    run.finish(stopped_early=True, until_next_sender=True)
    stream = encode_stream(create_random_crystals(range(4)))
    for each in (run, *run.list_stages()):
        client.claim_wedge(each.processor, timeout=60).commit(stream, hit_frames=range(4))
        export_frames(client, each, tmp_path / each.name)
        ResultExporter(client, each, tmp_path / each.name / "results.stream", "raw").replace_file(False)
    expected = ["fewer frames than were armed", "withdrawn"] if source_name == "stream-v2" else []
    for source, run_name in itertools.product((client, wedgeline.open_archive(tmp_path)), (name, f"{name}.index")):
        (statistics,) = follow_runs(source, [run_name], Merger("P43212"), follow=False)
        assert list_doubts(statistics.warnings) == expected
        assert list_doubts(source.get_run(run_name).get_frame_table().warnings) == expected
    assert "withdrawn" not in list_doubts(run.reprocess(f"{name}-again").get_frame_table().warnings)


def test_merge_of_a_cluster_and_of_an_export_names_differing_code(client, tmp_path):
    def create_commit(digest, request, *arguments):  # Only a worker reports digests.
        return Commit(replace(request, observed_digests={"program indexamajig": digest}), *arguments)

    run = client.create_run("mixed", "mixed", 1)
    with run.open_sender() as sender:
        sender.send_frames(0, [b"frame"] * 2)
    run.finish()
    for index in range(2):
        with patch("wedgeline.client.lease.Commit", functools.partial(create_commit, bytes([index]))):
            client.claim_wedge("mixed", timeout=60).commit(encode_stream(create_random_crystals([index])))
    export_frames(client, run, tmp_path)
    ResultExporter(client, run, tmp_path / "mixed.stream", "raw").replace_file(False)
    for source in (client, wedgeline.open_archive(tmp_path)):
        (statistics,) = follow_runs(source, ["mixed"], Merger("P43212"), follow=False)
        assert statistics.warnings[-1].endswith("wedges 1 differ from earlier ones in the program indexamajig")


def test_directory_may_hold_a_copy_of_an_archive_and_runs_of_any_name(client, tmp_path):
    for path in (tmp_path / "archive" / "nested", tmp_path / "scan_manifests"):
        path.mkdir(parents=True)
        RunDirectory(path, fetch_descriptor(client, client.create_run(path.name, None))).claim()
        (path / "notes.json").write_bytes(encode_with_checksum({}))
    (tmp_path / "archive" / MARKER_NAME).touch()
    assert {run.name for run in wedgeline.open_archive(tmp_path).list_runs()} == {"nested", "scan_manifests"}
