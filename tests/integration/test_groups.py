"""Every kind of worker gives each frame of a result its group."""

import http.client
import json
import os
import shlex
import sys

import numpy as np
import pytest
from prometheus_client.parser import text_string_to_metric_families

from tests.support import run_cli, streams, wait_until
from tests.support.monitoring import UNSAFE_TEXT
from tests.support.workers import WorkerPool
from wedgeline import GroupStatus, ImageFormat, InvalidRequestError, PreconditionError, RunExistsError, Stage
from wedgeline.archive.results import ResultExporter
from wedgeline.formats.crystfel import InvalidStreamError, parse_stream
from wedgeline.formats.result_file import ResultFile
from wedgeline.protocol import control

IMAGE_FORMAT = ImageFormat((4, 4), "uint16")
METADATA = [{"laser": {"on": True}}, {"laser": {"on": False}}, {}, {"laser": {"on": True}}] * 2
GROUPS = [{"True": [0, 3], "False": [1], "(no value)": [2]}, {"True": [4, 7], "False": [5], "(no value)": [6]}]
PARTIAL_PROCESSOR = """
def process(wedge):
    number = next(wedge.iter_frames()).number
    wedge.hit_frames.update([number, number + 1])
    wedge.crystal_counts[number] = 2
    wedge.crystal_counts[number + 1] = 0
    return b""
"""


@pytest.fixture
def pool(shared_cluster, tmp_path):
    with WorkerPool(shared_cluster, tmp_path) as pool:
        yield pool


def create_grouped_run(pool, metadata=METADATA, wedge_size=4, **options):
    run = pool.client.create_run(
        pool.name, pool.processor, wedge_size, image_format=IMAGE_FORMAT, group_by="laser.on", **options
    )
    with run.open_sender() as sender:
        for number, frame_metadata in enumerate(metadata):
            sender.send_image(number, np.zeros((4, 4), "uint16"), metadata=frame_metadata)
    run.finish()
    return run


def claim_wedge(pool):
    return pool.client.claim_wedge(pool.processor, timeout=60, lease_duration=600)


def assert_groups(run, light, dark, missing):
    assert run.wait_until_complete(120).groups == {"True": light, "False": dark, "(no value)": missing}
    assert [run.get_result(index).groups for index in range(2)] == GROUPS


def test_python_processor_that_reads_one_frame(pool):
    (pool.directory / f"{pool.name}.py").write_text(PARTIAL_PROCESSOR)
    run = create_grouped_run(pool)
    pool.start_worker()
    assert_groups(run, GroupStatus(4, 2, 2, 4), GroupStatus(2, 2), GroupStatus(2))
    assert not run.get_result(0).is_complete


@pytest.mark.parametrize("kind", ["python", "report", "lease"])
def test_crystal_counts_without_a_crystal_give_a_warning(pool, tmp_path, kind):
    run = create_grouped_run(pool, METADATA[:4])
    if kind == "lease":
        claim_wedge(pool).commit(b"", hit_frames=[0, 1], crystal_counts={})
    elif kind == "python":
        (pool.directory / f"{pool.name}.py").write_text(PARTIAL_PROCESSOR.replace("= 2", "= 0"))
        pool.start_worker()
    else:
        command = shlex.join(["sh", "-c", 'printf %s "$0" > "$1"', '{"crystal_counts": {}}']) + " {report}"
        pool.start_worker("--command", command, "--scratch", tmp_path)
    status = run.wait_until_complete(120)
    assert status.counters == {"indexed": 0}
    assert "Nothing indexed" in [finding.title for finding in status.findings]


def test_program_with_a_report(pool, tmp_path):
    run = create_grouped_run(pool, METADATA[:4])
    report = json.dumps({"hit_frames": [1, 3], "crystal_counts": {"1": 3}})
    command = shlex.join(["sh", "-c", 'printf %s "$0" > "$1"', report]) + " {report}"
    pool.start_worker("--command", command, "--scratch", tmp_path)
    expected = {"True": GroupStatus(2, 1), "False": GroupStatus(1, 1, 1, 3), "(no value)": GroupStatus(1)}
    assert run.wait_until_complete(120).groups == expected


def test_crystfel_program(pool, tmp_path):
    run = create_grouped_run(pool, attachments={"detector.geom": b"clen = 0.1\n"})
    command = f"{sys.executable} {streams.__file__} -i {{input_list}} -o {{output}} -g {{attachment:detector.geom}}"
    pool.start_worker("--command", command, "--format", "crystfel", "--scratch", tmp_path)
    assert_groups(run, GroupStatus(4, 4, 4, 4), GroupStatus(2), GroupStatus(2))
    for options in (["--group", "True"], ["--group", "True", "--follow", "--format", "crystfel"]):
        run_cli("export", "results", run.name, tmp_path / "light.stream", *options, cluster=pool.cluster)
        chunks = parse_stream((tmp_path / "light.stream").read_bytes()).chunks
        assert [(chunk.file_name[-4:], chunk.event) for chunk in chunks] == [
            (name, event) for name in (b"0.h5", b"1.h5") for event in (b"//0", b"//3")
        ]


def test_lease_reads_the_frames_that_its_caller_did_not(pool):
    run = create_grouped_run(pool)
    first_lease, second_lease = claim_wedge(pool), claim_wedge(pool)
    with pytest.raises(InvalidRequestError, match="crystal_counts has 4"):
        first_lease.commit(b"", crystal_counts={4: 1})
    first_lease.commit(b"", hit_frames=[1, 2], crystal_counts={1: 2}, indexed_frames=[2])
    next(second_lease.iter_frames())
    second_lease.commit(b"")
    assert_groups(run, GroupStatus(4, 0, 0, 0, 2), GroupStatus(2, 1, 1, 2, 1), GroupStatus(2, 1, 1, 0, 1))


def create_ungrouped_run(pool):
    run = pool.client.create_run(pool.name, pool.processor, 4)
    with run.open_sender() as sender:
        for number in range(4):
            sender.send_frame(number, b"frame")
    run.finish()
    return run


@pytest.mark.parametrize("parameter", ["crystal_counts", "indexed_frames"])
def test_lease_of_a_run_without_groups_refuses_a_frame_outside_the_wedge(pool, parameter):
    run = create_ungrouped_run(pool)
    lease = claim_wedge(pool)
    with pytest.raises(InvalidRequestError, match=f"{parameter} has 4"):
        lease.commit(b"", **{parameter: {4: 1}})
    lease.commit(b"", **{parameter: {3: 1}})
    assert run.wait_until_complete(120).groups == {}


def test_report_in_a_run_without_groups_fails_for_a_frame_outside_the_wedge(pool, tmp_path):
    run = create_ungrouped_run(pool)
    command = shlex.join(["sh", "-c", 'printf %s "$0" > "$1"', json.dumps({"crystal_counts": {"4": 1}})])
    pool.start_worker("--command", command + " {report}", "--scratch", tmp_path)
    wait_until(lambda: (status := run.get_status()).failing_wedges or status.completed_wedge_count)
    status = run.get_status()
    assert not status.completed_wedge_count
    assert "crystal_counts has 4, which is not a frame number of this wedge" in status.failing_wedges[0].reason


def test_reprocessed_run_counts_only_its_own_frames(pool):
    run = create_grouped_run(pool, METADATA[:4])
    claim_wedge(pool).commit(b"", hit_frames=[0, 1])
    hits = run.reprocess(f"{run.name}-hits", hits_only=True)
    claim_wedge(pool).commit(b"")
    assert hits.get_status().groups == dict.fromkeys(["True", "False"], GroupStatus(1, unmarked_frame_count=1))


def test_existing_run_with_another_key_is_refused(pool):
    pool.client.create_run(pool.name, None, group_by="a")
    with pytest.raises(RunExistsError, match="group_by"):
        pool.client.create_run(pool.name, None, group_by="b", exist_ok=True)


def test_key_survives_export_and_import(pool, tmp_path):
    run = create_grouped_run(pool)
    run_cli("export", "frames", run.name, tmp_path / "export", "--jobs", 1, cluster=pool.cluster)
    run_cli("run", "import", tmp_path / "export", "--name", f"{run.name}-copy", cluster=pool.cluster)
    assert pool.client.get_run(f"{run.name}-copy").info.group_by == "laser.on"


def commit_stream(pool, first_serial_number=None):
    lease = claim_wedge(pool)
    offset = 0 if first_serial_number is None else first_serial_number - 1 - lease.frame_numbers[0]
    chunks = [streams.format_chunk("images.h5", number + offset, True) for number in lease.frame_numbers]
    lease.commit((streams.format_header() + "".join(chunks)).encode())


def test_export_of_a_group_is_no_copy_of_the_results(pool, tmp_path):
    run, path = create_grouped_run(pool, METADATA[:4]), tmp_path / "results"
    commit_stream(pool)
    ResultExporter(pool.client, run, path, group="False").replace_file()
    assert pool.client.registry.call(control.GetExports(run.info.run_id), control.ExportList).result_files == []
    assert ResultFile(path, run.get_status().creation_time).read_part(run.list_accepted_results()[0]) is None
    for group, chunk_count in ((None, 4), ("(no value)", 1), ("True", 2), (None, 4)):
        ResultExporter(pool.client, run, path, "crystfel", group=group).replace_file()
        assert len(parse_stream(path.read_bytes()).chunks) == chunk_count


def test_export_refuses_a_group_that_it_cannot_select(pool, tmp_path):
    run, path = create_grouped_run(pool), tmp_path / "results"
    for _ in range(2):
        commit_stream(pool, first_serial_number=1)
    with pytest.raises(InvalidRequestError, match=r"is 'true'; its groups are .*'True'"):
        ResultExporter(pool.client, run, path, group="true").replace_file()
    with pytest.raises(InvalidStreamError, match=r"wedge 1 .*serial number"):
        ResultExporter(pool.client, run, path, group="True").replace_file()
    with pytest.raises(InvalidRequestError, match="without group_by"):
        ResultExporter(pool.client, pool.client.create_run(f"{run.name}-plain", None), path, group="True")
    assert not path.exists()


def test_values_past_the_limits_are_summed_and_reported(pool, tmp_path):
    run = create_grouped_run(pool, [*({"laser": {"on": number}} for number in range(300)), {}], wedge_size=301)
    commit_stream(pool)
    frame_counts = {name: group.frame_count for name, group in run.get_status().groups.items()}
    assert frame_counts == dict.fromkeys(map(str, range(64)), 1) | {"(other values)": 236, "(no value)": 1}
    assert run.get_result(0).groups["(other values)"] == list(range(256, 300))
    output = run_cli("status", run.name, cluster=pool.cluster, expected_status=None).stdout
    assert "there are more than 64 values" in output
    assert ResultExporter(pool.client, run, tmp_path / "results", group="255").replace_file().chunk_count == 1
    with pytest.raises(PreconditionError, match="more than 256 values"):
        ResultExporter(pool.client, run, tmp_path / "results", group="256").replace_file()


def read_group_metrics(cluster, run):
    samples = []
    for node in cluster.config.registry_nodes:
        connection = http.client.HTTPConnection("127.0.0.1", node.metrics_port, timeout=60)
        connection.request("GET", "/metrics")
        for family in text_string_to_metric_families(connection.getresponse().read().decode()):
            samples += [sample for sample in family.samples if sample.labels.get("run") == run.name]
        connection.close()
    return {(sample.name.removeprefix("wedgeline_group_"), sample.labels["group"]): sample.value for sample in samples}


def test_values_stay_text_in_the_terminal_and_the_metrics(pool):
    value = UNSAFE_TEXT + '"} 1\n\\'
    run = create_grouped_run(pool, [{"laser": {"on": value}}] * 8)
    claim_wedge(pool).commit(b"", hit_frames=[0, 1], crystal_counts={0: 3})
    expected = {"frames": 4, "hits": 2, "indexed_frames": 1, "crystals": 3, "indexing_rate": 0.5}
    metrics = wait_until(lambda: read_group_metrics(pool.cluster, run))
    assert metrics == {(name, value): count for name, count in expected.items()}
    environment = os.environ | {"COLUMNS": "200"}
    output = run_cli("status", run.name, cluster=pool.cluster, expected_status=None, env=environment).stdout
    (line,) = (line for line in output.splitlines() if "[bold red]markup[/x] \\x1b[2J" in line and "50.0%" in line)
    assert line.split()[-8:] == ["4", "2", "50.0%", "1", "3", "50.0%", "of", "2"] and "\x1b" not in output


def test_stage_inherits_the_key_and_counts_only_the_hits(pool):
    create_grouped_run(pool, METADATA[:4], stages=[Stage("index", f"{pool.name}-index")])
    claim_wedge(pool).commit(b"", hit_frames=[1, 3])
    lease = pool.client.claim_wedge(f"{pool.name}-index", timeout=60, lease_duration=600)
    lease.commit(b"", hit_frames=[1, 3], crystal_counts={3: 1})
    groups = pool.client.get_run(lease.run_name).get_status().groups
    assert groups == {"True": GroupStatus(1, 1, 1, 1), "False": GroupStatus(1, 1)}
    parent_lines = run_cli("status", pool.name, cluster=pool.cluster).stdout.splitlines()
    assert ["True", "2", "1", "50.0%", "1", "1", "100.0%", "of", "1"] in map(str.split, parent_lines)


def test_simulate_creates_a_run_with_groups(pool):
    options = "--frames", 3, "--images", "photons", "--group-by", "laser_on", "--processor", pool.processor
    run_cli("simulate", pool.name, "--frame-size", "100kB", *options, cluster=pool.cluster)
    claim_wedge(pool).commit(b"")
    assert pool.client.get_run(pool.name).get_result(0).groups == {"True": [0, 2], "False": [1]}
