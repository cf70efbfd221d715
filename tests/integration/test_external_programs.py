"""The examples, from synthetic diffraction images through real workers to the exported files."""

import json
import os
import py_compile
import re
import shlex
import signal
import subprocess
import sys
import uuid
from pathlib import Path

import h5py
import numpy as np
import pytest

from tests.support import find_paths, is_running, run_cli, streams, wait_until
from tests.support.workers import WorkerPool
from wedgeline.formats.crystfel import parse_stream
from wedgeline.synthetic.stream_v2 import SyntheticSeries

REPOSITORY = Path(__file__).parents[2]
SERIES = SyntheticSeries(45, hit_rate=0.3)


def create_run(client, processor, attachments=None):
    run = client.create_run(f"program-{uuid.uuid4().hex}", processor, 20, attachments=attachments)
    with run.open_sender() as sender:
        sender.send_frames(0, map(SERIES.encode_image, range(SERIES.frame_count)))
    run.finish()
    return run


@pytest.fixture
def workers(shared_cluster, tmp_path):
    with WorkerPool(shared_cluster, tmp_path) as pool:
        yield pool


@pytest.mark.parametrize("is_program", [False, True])
def test_hit_finder_finds_exactly_the_hits(client, shared_cluster, tmp_path, is_program):
    processor = f"hit-finder-{uuid.uuid4().hex}" if is_program else "peakfinder"
    command = f"{shlex.quote(sys.executable)} examples/hit_finder.py {{input_list}} {{output}}"
    options = ["--command", command, "--scratch", tmp_path] if is_program else []
    run = create_run(client, processor)
    run_cli("worker", "--processor", processor, *options, "--exit-when-idle", cluster=shared_cluster, cwd=REPOSITORY)
    run_cli("export", "results", run.name, tmp_path / "hits.jsonl", cluster=shared_cluster)
    records = [json.loads(line) for line in (tmp_path / "hits.jsonl").read_text().splitlines()]
    labels = [(number, SERIES.is_hit(number)) for number in range(SERIES.frame_count)]
    assert [(record["frame"], record["is_hit"]) for record in records] == labels
    counters = {"hits": sum(is_hit for _, is_hit in labels), "unclassified": 0}
    assert run.get_status().counters == ({} if is_program else counters)


def test_indexamajig_recipe_gives_a_stream_that_names_the_exported_images(client, shared_cluster, tmp_path):
    program = tmp_path / "indexamajig"
    program.write_text(f'#!/bin/sh\nexec {shlex.join([sys.executable, streams.__file__])} "$@"\n')
    program.chmod(0o755)
    geometry = (REPOSITORY / "examples/indexamajig/eiger2-16m.geom").read_bytes()
    attachments = {"detector.geom": geometry, "sample.cell": b"", "start.cbor": SERIES.encode_start()}
    run = create_run(client, "indexamajig", attachments)
    environment = os.environ | {"PATH": f"{tmp_path}:{Path(sys.executable).parent}:{os.environ['PATH']}"}
    options = ["--cluster", shared_cluster.config_path, "--scratch", tmp_path / "scratch", "--exit-when-idle"]
    subprocess.run([REPOSITORY / "examples/indexamajig/worker.sh", *options], env=environment, check=True, timeout=120)
    run_cli("export", "results", run.name, tmp_path / "run.stream", "--format", "crystfel", cluster=shared_cluster)
    run_cli("export", "frames", run.name, tmp_path, "--jobs", 1, cluster=shared_cluster)
    stream = parse_stream((tmp_path / "run.stream").read_bytes())
    assert (stream.geometry, len(stream.chunks)) == (geometry, SERIES.frame_count)
    for number, chunk in enumerate(stream.chunks):
        with h5py.File(tmp_path / chunk.file_name.decode()) as file:
            assert np.array_equal(file["/entry/data/data"][int(chunk.event[2:])], SERIES.compute_image(number))
            assert all(path.decode() in file for path in re.findall(rb"= (/entry/\S+)", geometry))
    assert run.get_status().counters == {"hits": 16, "indexed": 16, "crystals": 16}
    assert list((tmp_path / "scratch").iterdir()) == []


def test_status_shows_the_standard_error_of_a_failing_program(workers, shared_cluster):
    run = workers.create_run(1)
    workers.start_worker("--command", "sh -c 'echo unit cell is missing >&2; exit 4'")
    wait_until(lambda: run.get_status().failing_wedges)
    assert run.get_result(0) is None
    output = run_cli("status", run.name, cluster=shared_cluster).stdout
    assert "sh exited with status 4; stderr: unit cell is missing" in " ".join(output.split())


def test_killed_attempt_leaves_no_program_and_no_files(workers, tmp_path):
    run, pid_path, scratch_directory = workers.create_run(1), tmp_path / "pid", tmp_path / "scratch"
    script = "if [ -e pid ]; then echo done; else sleep 600 & echo $! > pid.new; mv pid.new pid; wait; fi"
    command = shlex.join(["sh", "-c", script])
    workers.start_worker("--command", command, "--scratch", scratch_directory, "--attempt-timeout", "5s")
    run.wait_until_complete(timeout=120)
    assert run.get_result(0).payload == b"done\n"
    wait_until(lambda: not is_running(int(pid_path.read_text())))
    wait_until(lambda: not find_paths(scratch_directory, "**/*.h5"))


@pytest.mark.parametrize("killed_role", ["program", "slot", "worker"])
def test_killed_attempt_leaves_only_other_files_in_shared_memory(workers, tmp_path, killed_role):
    paths = [Path(f"/dev/shm/wedgeline-test-{uuid.uuid4().hex}") for _ in range(4)]
    own_path, old_path, foreign_path, shared_path = paths
    redirections = f"3>{own_path} 4<{old_path} 5>{shared_path}"
    script = f"if [ ! -e pids ]; then exec {redirections}; echo $$ $PPID >pids; exec sleep 600; fi"
    options = "--command", shlex.join(["sh", "-c", script]), "--scratch", tmp_path / "scratch"
    run = workers.create_run(1)
    try:
        old_path.touch()
        worker = workers.start_worker(*options)
        pids = wait_until(lambda: (tmp_path / "pids").exists() and (tmp_path / "pids").read_text().split())
        foreign_path.touch()
        wait_until(lambda: find_paths(tmp_path, "**/shared-memory.json"))
        with shared_path.open():
            os.kill({"program": int(pids[0]), "slot": int(pids[1]), "worker": worker.pid}[killed_role], signal.SIGKILL)
            if killed_role == "worker":
                worker.wait()
                workers.start_worker(*options)
            run.wait_until_complete(timeout=120)
        assert [path.exists() for path in paths] == [False, True, True, True]
    finally:
        for path in paths:
            path.unlink(missing_ok=True)


@pytest.mark.parametrize("is_command", [False, True])
def test_bytecode_from_before_an_edit_is_not_executed(workers, client, tmp_path, is_command):
    module_name = workers.processor.partition(":")[0]
    (tmp_path / "main.py").write_text(f"from {module_name} import process\nprint(process(None).decode(), end='')")
    arguments = ["--command", shlex.join([sys.executable, "main.py"])] if is_command else []
    (path := tmp_path / f"{module_name}.py").write_text("def process(wedge): return b'old'")
    py_compile.compile(str(path), invalidation_mode=py_compile.PycInvalidationMode.TIMESTAMP)
    modification_time = path.stat().st_mtime_ns
    path.write_text("def process(wedge): return b'new'")
    os.utime(path, ns=(modification_time, modification_time))  # As for two edits within one second.
    run = create_run(client, workers.processor)
    workers.run_worker(*arguments, "--exit-when-idle")
    run.wait_until_complete(timeout=120)
    assert run.get_result(0).payload == b"new"


def test_transform_is_imported_and_is_part_of_the_fingerprint(workers, client, tmp_path):
    (tmp_path / "blanking.py").write_text("__version__ = 3\ndef clear(frame, wedge): return frame.to_array() * 0")
    run = create_run(client, workers.processor)
    command = (
        shlex.join([sys.executable, str(REPOSITORY / "examples/hit_finder.py")]) + " {input_list} {output} {report}"
    )
    workers.run_worker("--command", command, "--transform", "blanking:clear", "--exit-when-idle")
    status = run.wait_until_complete(timeout=120)
    assert (status.counters, run.get_result(0).hit_frames) == ({"hits": 0}, [])
    assert status.fingerprint == f"{command} (transform blanking:clear (version 3))"
