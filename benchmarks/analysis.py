"""The time of each reading interface on a long run and on many runs, from an archive and from a cluster.

Every answer is checked. The images of the long run are tiny, because no measured call but `read_images` reads a pixel.
"""

import contextlib
import json
import os
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import cache, partial
from pathlib import Path

import cbor2
import cyclopts
import msgspec
import numpy as np

import wedgeline
from benchmarks.harness import start_cluster
from tests.support.crystals import Crystal, create_random_crystals, encode_stream
from wedgeline.cluster.local import WEDGELINE_COMMAND
from wedgeline.formats.export_layout import ExportLayout
from wedgeline.formats.json_checksum import encode_with_checksum
from wedgeline.formats.manifest import Manifest
from wedgeline.formats.result_batch import write_batch
from wedgeline.formats.result_file import ExportedResult
from wedgeline.formats.run_descriptor import OriginalRun, RunDescriptor
from wedgeline.formats.wedge_file import FileOrigin, write_wedge_file
from wedgeline.protocol.control import NON_HIT_REASON
from wedgeline.protocol.status import Gap
from wedgeline.synthetic.stream_v2 import encode_array

WEDGE_SIZE = 100
HIT_INTERVAL = 25  # Each frame whose number is a multiple of this is a hit, and has one crystal.
JOB_COUNT = 8
LABELS = {"sample": "lysozyme"}
MERGE_ARGUMENTS = "merge", "--where", "sample=lysozyme", "--space-group", "P43212", "--json"

app = cyclopts.App(help=__doc__)


@contextlib.contextmanager
def measure_time(name):
    start_time, start_cpu = time.monotonic(), sum(os.times()[:4])
    yield
    seconds, cpu_seconds = time.monotonic() - start_time, sum(os.times()[:4]) - start_cpu
    print(f"{name}: {seconds:.2f} s, {cpu_seconds:.2f} s of the client's CPU", flush=True)


@cache
def create_pixels(side):
    return encode_array(np.random.default_rng(0).integers(0, 60_000, (side, side), np.uint16), None)


def create_frame(number, run_index=0, side=4):
    metadata = {"laser_on": number % 2 == 0, "delay": number % 12 * 0.5, "pulse_id": run_index << 32 | number}
    return cbor2.dumps({"type": "image", "image_id": number, "user_data": metadata, "data": {"a": create_pixels(side)}})


def list_hits(numbers):
    return [number for number in numbers if number % HIT_INTERVAL == 0]


def encode_peaks(numbers):
    rows = (
        {"frame": each, "is_hit": each % HIT_INTERVAL == 0, "peak_count": each % 50, "resolution": 2.5}
        for each in numbers
    )
    return msgspec.json.Encoder().encode_lines(rows)


@cache
def get_reflections():
    return create_random_crystals([0])[0].reflections


def encode_crystals(numbers):
    return encode_stream([Crystal(number, get_reflections()) for number in list_hits(numbers)])


def get_wedge_frames(wedge_index):
    return range(wedge_index * WEDGE_SIZE, (wedge_index + 1) * WEDGE_SIZE)


def write_wedge(layout, run_id, numbers):
    frames = ((number, create_frame(number, run_id)) for number in numbers)
    path = layout.get_wedge_path(numbers.start // WEDGE_SIZE)
    write_wedge_file(path, layout.run_name, numbers, frames, None, FileOrigin("registry", run_id))


def write_results(path, name, run_id, wedges, encode_result, excluded_frames=(), **settings):
    """Write the manifest and the results of a run whose wedges have the frame numbers `wedges`."""
    settings = {"frame_set_id": run_id, "processor": "indexer", "metadata": {}, "attachments": {}} | settings
    descriptor = RunDescriptor(
        name=name, registry_id="registry", run_id=run_id, creation_time=run_id, wedge_size=WEDGE_SIZE, **settings
    )
    layout = ExportLayout(path / name, name, descriptor.to_run_info().file_run_name)
    for directory in (layout.manifest_directory, layout.batch_directory):
        directory.mkdir(parents=True)
    manifest = Manifest(
        descriptor=descriptor,
        data_name=layout.data_name,
        file_wedge_size=WEDGE_SIZE,
        frame_count=wedges[-1].stop,
        is_finished=True,
        accepted_wedges=[(0, len(wedges) - 1)],
        excluded_frames=list(excluded_frames),
        labels=LABELS,
    )
    (layout.manifest_directory / "1.json").write_bytes(encode_with_checksum(manifest))
    results = (
        (ExportedResult(index, 0, 0, index, "worker", {}, None, list_hits(each), [], True), encode_result(each))
        for index, each in enumerate(wedges)
    )
    write_batch(layout.batch_directory / "1.batch", run_id, results)
    return layout


def write_short_run(path, run_id):
    write_wedge(write_results(path, f"run-{run_id}", run_id, [range(2)], encode_crystals), run_id, range(2))


def run_command(*arguments):
    return json.loads(subprocess.run([*WEDGELINE_COMMAND, *map(str, arguments)], check=True, stdout=-1).stdout)


def check_table(table, frame_count):
    numbers = np.arange(frame_count)
    assert np.array_equal(table.find_frames({"laser_on": True}), numbers[::2])
    assert np.array_equal(table["delay"].filled(-1), numbers % 12 * 0.5)


def measure_long_run(source, source_options, frame_count, output_directory):
    run, crystal_count = source.get_run("long"), frame_count // HIT_INTERVAL
    with measure_time(f"get_frame_table, {frame_count} frames"):
        table = run.get_frame_table()
    check_table(table, frame_count)
    assert table["index.crystal_count"].sum() == len(table.find_frames({"is_hit": True})) == crystal_count
    with measure_time("to_pandas"):
        assert len(table.to_pandas()) == frame_count
    with measure_time("read_images, 100 random frames"):
        assert len(run.read_images(np.random.default_rng(0).integers(0, frame_count, 100))) == 100
    with measure_time("iter_frames(range(count - 10, 10**12))"):
        assert len(list(run.iter_frames(range(frame_count - 10, 10**12)))) == 10
    with measure_time("iter_results"):
        assert sum(1 for _ in run.iter_results()) == frame_count // WEDGE_SIZE
    with measure_time("get_status().is_complete"):
        assert run.get_status().is_complete
    with measure_time(f"merge --where, {crystal_count} crystals"):
        assert run_command(*MERGE_ARGUMENTS, *source_options)["total"]["crystal_count"] == crystal_count
    with measure_time("merge --where --group-by"):
        report = run_command(*MERGE_ARGUMENTS, "--group-by", "laser_on", *source_options)
    assert report["groups"]["True"]["crystal_count"] == crystal_count // 2
    with measure_time("export results --group-by --group"):
        options = "--group-by", "laser_on", "--group", "True", "--json", *source_options
        index = run_command("export", "results", "long.index", output_directory / "light.stream", *options)
    assert index["chunk_count"] == crystal_count // 2


def measure_many_runs(open_source, source_options, run_count):
    with measure_time(f"open and get_run, {run_count} runs"):
        assert (source := open_source()).get_run(f"run-{run_count}").read_frame(1)
    with measure_time("list_runs(where=)"):
        assert len(source.list_runs(where=LABELS)) == run_count
    with measure_time("merge --where"):
        assert run_command(*MERGE_ARGUMENTS, *source_options)["total"]["crystal_count"] == run_count


@app.command
def archive(directory: Path, frame_count: int = 1_320_000, run_count: int = 10_000):
    """Write directories without a cluster, and read them from the page cache. A count of 0 omits that part."""
    with tempfile.TemporaryDirectory(dir=directory) as name, ProcessPoolExecutor(JOB_COUNT) as executor:
        if wedges := list(map(get_wedge_frames, range(frame_count // WEDGE_SIZE))):
            path = Path(name, "long")
            layout = write_results(path, "long", 1, wedges, encode_peaks, stage_names=["index"])
            list(executor.map(partial(write_wedge, layout, 1), wedges, chunksize=50))
            non_hits = [Gap(hit + 1, hit + HIT_INTERVAL - 1, NON_HIT_REASON) for hit in list_hits(range(frame_count))]
            settings = {"frame_set_id": 1, "parent_run_id": 1, "original_run": OriginalRun("long", WEDGE_SIZE)}
            stage_layout = write_results(path, "long.index", 2, wedges, encode_crystals, non_hits, **settings)
            for index in range(len(wedges)):
                os.link(layout.get_wedge_path(index), stage_layout.get_wedge_path(index))
            measure_long_run(wedgeline.open_archive(path), ("--archive", path), frame_count, Path(name))
        if run_count:
            path = Path(name, "many")
            list(executor.map(partial(write_short_run, path), range(1, run_count + 1), chunksize=50))
            measure_many_runs(partial(wedgeline.open_archive, path), ("--archive", path), run_count)


def store_run(client, name, processor, frame_count, run_index=0, side=4, **settings):
    run = client.create_run(name, processor, WEDGE_SIZE, **settings)
    with run.open_sender(256 << 20 if frame_count > 2 else 1 << 20) as sender:
        for start in range(0, frame_count, 20):
            numbers = range(start, min(start + 20, frame_count))
            sender.send_frames(start, [create_frame(number, run_index, side) for number in numbers])
    run.finish(frame_count)
    return run


def commit_results(client, processor, encode_result, result_count):
    def commit_result(_):
        lease = client.claim_wedge(processor, timeout=600, lease_duration=600)
        lease.commit(encode_result(lease.frame_numbers), hit_frames=list_hits(lease.frame_numbers))

    with ThreadPoolExecutor(2 * JOB_COUNT) as executor:
        list(executor.map(commit_result, range(result_count)))


@app.command
def cluster(directory: Path, frame_count: int = 1_320_000, run_count: int = 10_000):
    """Read from the receivers of a local cluster, without an archive. A count of 0 omits that part."""
    settings = {"receiver_settings": {"buffer_pool": "128MiB"}}
    with start_cluster(directory, 3, **settings) as (local_cluster, client):
        options = "--cluster", local_cluster.config_path
        if frame_count:
            stages = [wedgeline.Stage("index", "indexer")]
            run = store_run(client, "long", "finder", frame_count, stages=stages, labels=LABELS)
            commit_results(client, "finder", encode_peaks, frame_count // WEDGE_SIZE)
            commit_results(client, "indexer", encode_crystals, frame_count // WEDGE_SIZE)
            run.wait_until_complete(600)
            measure_long_run(client, options, frame_count, local_cluster.directory)
            run.set_labels(dict.fromkeys(LABELS))
        if run_count:
            with ThreadPoolExecutor(2 * JOB_COUNT) as executor:
                indexes = range(1, run_count + 1)
                list(executor.map(lambda i: store_run(client, f"run-{i}", "indexer", 2, i, labels=LABELS), indexes))
            commit_results(client, "indexer", encode_crystals, run_count)
            measure_many_runs(lambda: client, options, run_count)


@app.command
def headers(directory: Path, side: int = 2120, frame_count: int = 150):
    """Compare the table of a cluster with reading each image of `side` x `side` pixels whole, three times."""
    with start_cluster(directory, 3, receiver_settings={"buffer_pool": "128MiB"}) as (_, client):
        run = store_run(client, "large", None, frame_count, side=side)
        run.get_frame_table([0])
        for _ in range(3):
            with measure_time(f"get_frame_table, {frame_count} frames of {2 * side * side} bytes"):
                table = run.get_frame_table()
            check_table(table, frame_count)
            with measure_time("iter_frames and frame.metadata"):
                assert (
                    sum(frame.metadata["laser_on"] for frame in run.iter_frames(range(frame_count))) == frame_count / 2
                )


if __name__ == "__main__":
    app()
