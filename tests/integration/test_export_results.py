import json
import os
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support import run_cli, wait_until
from tests.support.streams import format_chunk, format_header
from wedgeline.formats.crystfel import parse_stream


@pytest.fixture
def create_run(client):
    def create(results, frame_count=None, is_finished=True):
        """`results` maps each wedge index to its result, or to None for a wedge that gets frames but no result."""
        name = f"results-{uuid.uuid4().hex}"
        run = client.create_run(name, processor=name, wedge_size=1)
        with run.open_sender() as sender:
            for wedge_index in results:
                sender.send_frame(wedge_index, b"frame")
        if is_finished:
            run.finish(frame_count)
        leases = [client.claim_wedge(name, timeout=60, lease_duration=600) for _ in results]
        for lease in reversed(leases):
            if results[lease.wedge_index] is not None:
                lease.commit(results[lease.wedge_index])
        return run

    return create


@pytest.fixture
def export(shared_cluster, tmp_path):
    return lambda run, *options, path=tmp_path / "out", **keywords: run_cli(
        "export", "results", run.name, path, *options, cluster=shared_cluster, **keywords
    )


def create_stream(wedge_index, geometry="clen = 0.1\n"):
    return (format_header(geometry) + format_chunk(f"{wedge_index}.h5", 0)).encode()


def test_results_are_in_wedge_order_and_the_index_separates_them(create_run, export, tmp_path):
    payloads = [b"\x00first\n", b"", bytes(range(256)) * 5000, b"last"]
    export(create_run(dict(enumerate(payloads))))
    data, index = (tmp_path / "out").read_bytes(), json.loads((tmp_path / "out.index.json").read_text())
    assert data == b"".join(payloads)
    assert [data[entry["offset"] :][: entry["size"]] for entry in index["results"]] == payloads
    assert sorted(path.name for path in tmp_path.iterdir()) == ["out", "out.index.json"]


def test_index_is_beside_a_symbolic_link_and_beside_its_target(create_run, export, tmp_path):
    (tmp_path / "data").mkdir()
    (tmp_path / "out").symlink_to("data/target")
    (tmp_path / "out.index.json").write_text("the index of an earlier export")
    index = json.loads(export(create_run({0: b"a", 1: b"b"}), "--json").stdout)
    assert (tmp_path / "out").is_symlink() and (tmp_path / "data/target").read_bytes() == b"ab"
    for name in ("out.index.json", "data/target.index.json"):
        assert json.loads((tmp_path / name).read_text()) == index


def test_empty_run_gives_an_empty_file(create_run, export, tmp_path):
    export(create_run({}, frame_count=0))
    assert (tmp_path / "out").read_bytes() == b""


def test_run_with_gaps_needs_allow_incomplete(create_run, export, tmp_path):
    run = create_run({0: b"a", 2: None, 3: b"d"})
    assert "wedges 1-2 have no result; frames 1 are missing" in export(run, expected_status=1).stderr
    assert list(tmp_path.iterdir()) == []
    report = json.loads(export(run, "--allow-incomplete", "--json", expected_status=3).stdout)
    assert report["missing_wedges"] == [[1, 2]]
    assert [(gap["first_frame"], gap["last_frame"]) for gap in report["gaps"]] == [(1, 1)]
    assert (tmp_path / "out").read_bytes() == b"ad"


def test_excluded_gap_is_listed_and_counts_as_complete(create_run, export):
    run = create_run({0: b"a", 2: b"c"})
    run.exclude_frames([1], "not delivered")
    report = json.loads(export(run, "--json").stdout)
    assert report["missing_wedges"] == []
    assert [(gap["first_frame"], gap["reason"]) for gap in report["excluded_frames"]] == [(1, "not delivered")]


def test_open_run_needs_allow_incomplete(create_run, export):
    run = create_run({0: b"a"}, is_finished=False)
    assert "not finished" in export(run, expected_status=1).stderr
    assert "not finished" in export(run, "--allow-incomplete").stdout


def test_invalid_output_path_is_refused(create_run, export, tmp_path):
    run = create_run({0: b"a"})
    assert "not a regular file" in export(run, path=tmp_path, expected_status=2).stderr
    assert "not a regular file" in export(run, path=".", cwd=tmp_path, expected_status=2).stderr
    assert "does not exist" in export(run, path=tmp_path / "absent" / "out", expected_status=2).stderr


def test_pipe_is_refused(create_run, export, tmp_path):
    os.mkfifo(tmp_path / "out")
    assert "not a regular file" in export(create_run({0: b"a"}), expected_status=2).stderr


def test_follow_appends_results_as_they_arrive_and_sorts_them_at_the_end(client, export, tmp_path):
    name = f"results-{uuid.uuid4().hex}"
    run = client.create_run(name, name, wedge_size=1)
    with run.open_sender() as sender:
        sender.send_frames(0, [b"frame"] * 3)
    leases = [client.claim_wedge(name, timeout=60, lease_duration=600) for _ in range(3)]
    with ThreadPoolExecutor() as executor:
        following = executor.submit(export, run, "--follow")
        wait_until((tmp_path / "out.index.json").exists)
        with (tmp_path / "out").open("rb", buffering=0) as file:
            for wedge_index in (2, 0, 1):
                leases[wedge_index].commit(b"%d" % wedge_index)
                assert wait_until(file.read) == b"%d" % wedge_index
        run.finish()
        following.result()
    assert (tmp_path / "out").read_bytes() == b"012"
    assert json.loads((tmp_path / "out.index.json").read_text())["is_finished"]


def test_crystfel_results_become_one_stream(create_run, export, tmp_path):
    export(create_run({index: create_stream(index) for index in range(3)}), "--format", "crystfel")
    stream = parse_stream((tmp_path / "out").read_bytes())
    assert [chunk.file_name for chunk in stream.chunks] == [b"0.h5", b"1.h5", b"2.h5"]


@pytest.mark.parametrize(
    ("result", "message"),
    [(create_stream(1, "clen = 0.2\n"), "geometry differs"), (create_stream(0), "twice"), (b"{}", "starts with")],
)
def test_refused_stream_leaves_the_previous_file(create_run, export, tmp_path, result, message):
    (tmp_path / "out").write_bytes(b"previous")
    error = export(create_run({0: create_stream(0), 1: result}), "--format", "crystfel", expected_status=1).stderr
    assert "wedge 1" in error and message in error
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == {"out": b"previous"}
