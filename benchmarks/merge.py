"""The rate and latency of `wedgeline merge`, on simulated crystals in two groups. It checks every merged intensity."""

import functools
import itertools
import json
import os
import random
import resource
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from statistics import median

import cyclopts
from pyroaring import BitMap

from benchmarks.harness import get_cpu_seconds, get_memory_bytes, start_cluster
from tests.support import merge_references as references
from wedgeline.cluster.local import WEDGELINE_COMMAND
from wedgeline.formats.crystfel import parse_stream
from wedgeline.protocol.groups import FrameGroup
from wedgeline.synthetic.indexer import STREAM_HEADER, format_stream, measure_crystal

WEDGE_SIZE = 100  # Each frame has one crystal.
JOB_COUNT = 4
SAMPLE_COUNT = 10

app = cyclopts.App(help=__doc__)


def create_chunks(frame_numbers):
    return parse_stream(format_stream("images.h5", frame_numbers)).chunks


def create_distinct_chunks(crystal_count):
    wedges = [range(first, first + WEDGE_SIZE) for first in range(0, crystal_count, WEDGE_SIZE)]
    with ProcessPoolExecutor(JOB_COUNT) as executor:
        return list(itertools.chain.from_iterable(executor.map(create_chunks, wedges)))


def create_run(client, wedge_count):
    run = client.create_run("merge", "none", WEDGE_SIZE, group_by="laser_on")
    with run.open_sender() as sender:
        for number in range(wedge_count * WEDGE_SIZE):
            sender.send_frame(number, b"frame")
    run.finish()


def commit_result(client, chunks, header=STREAM_HEADER):
    """Commit one wedge. Frame N gets chunk N modulo the length of `chunks`. Return the time before the commit."""
    lease = client.claim_wedge("none", timeout=60)
    numbers = lease.frame_numbers
    payload = header + b"".join(
        chunks[number % len(chunks)].relabel(b"images.h5", number + 1, b"//%d" % number) for number in numbers
    )
    groups = {
        "True": FrameGroup(BitMap(numbers[::2]).serialize()),
        "False": FrameGroup(BitMap(numbers[1::2]).serialize()),
    }
    start_time = time.monotonic()
    lease.commit(payload, groups=groups)
    return start_time


def commit_results(client, wedge_count, *arguments):
    with ThreadPoolExecutor(JOB_COUNT) as executor:
        list(executor.map(lambda _: commit_result(client, *arguments), range(wedge_count)))


def create_command(cluster, *arguments):
    return [*WEDGELINE_COMMAND, *map(str, arguments), "--cluster", cluster.config_path]


def measure_child_seconds(run_child):
    """Return the wall time and the CPU time."""
    start_time, start_usage = time.monotonic(), resource.getrusage(resource.RUSAGE_CHILDREN)
    run_child()
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return time.monotonic() - start_time, sum(usage[:2]) - sum(start_usage[:2])


@app.command(name="rate")
def measure_rate(
    crystal_count: int = 20_000, repeats: int = 3, stream: Path | None = None, directory: Path = Path("/var/tmp")
):
    """Time `wedgeline merge` on a cluster and `process_hkl` on the exported stream alternately, with their start-up.

    Parameters
    ----------
    stream
        Repeat the indexed chunks of this stream, which must fit P422, instead of simulating distinct crystals.
    """
    if shutil.which("process_hkl") is None:
        raise SystemExit("process_hkl is not on PATH")
    if stream:
        parsed = parse_stream(stream.read_bytes())
        chunks, header = [chunk for chunk in parsed.chunks if chunk.crystal_count == 1], parsed.header
    else:
        chunks, header = create_distinct_chunks(crystal_count), STREAM_HEADER
    with start_cluster(directory, 2) as (cluster, client), tempfile.TemporaryDirectory(dir=directory) as scratch:
        stream_path, hkl_path, mtz_path = (Path(scratch, f"merged.{suffix}") for suffix in ("stream", "hkl", "mtz"))
        create_run(client, crystal_count // WEDGE_SIZE)
        commit_results(client, crystal_count // WEDGE_SIZE, chunks, header)
        run_command = functools.partial(subprocess.run, check=True, stdout=subprocess.DEVNULL)
        run_command(create_command(cluster, "export", "results", "merge", stream_path, "--format", "crystfel"))
        command = create_command(cluster, "merge", "merge", "--space-group", "P422", "--output", mtz_path)
        programs = {
            "wedgeline merge": functools.partial(run_command, command),
            "process_hkl": functools.partial(references.run_process_hkl, stream_path, hkl_path),
        }
        rates = {name: [] for name in programs}
        for _ in range(repeats):
            for name, run_child in programs.items():
                seconds, cpu_seconds = measure_child_seconds(run_child)
                rates[name].append(crystal_count / seconds)
                print(f"{name}: {seconds:.2f} s, {cpu_seconds:.2f} CPU s, {rates[name][-1]:.0f} crystals/s")
            references.assert_equal_reflections(
                references.read_mtz(mtz_path), expected := references.read_hkl(hkl_path)
            )
        observation_count = sum(count for _, count in expected.values())
        print(
            f"{observation_count / crystal_count:.0f} reflections and {stream_path.stat().st_size / crystal_count:.0f} "
            f"bytes a crystal; load average {os.getloadavg()[0]:.0f}"
        )
    rate, reference_rate = map(median, rates.values())
    print(f"{rate:.0f} crystals/s, {rate / reference_rate:.2f} times process_hkl")


def read_report(process, crystal_count):
    """Return the first report of `process` that has `crystal_count` crystals."""
    for line in process.stdout:
        if (report := json.loads(line))["total"]["crystal_count"] == crystal_count:
            return report
    raise AssertionError(f"merge ended without a report of {crystal_count} crystals")


def check_repeated_crystals(mtz_path, distinct_count, crystal_count):
    crystals = [measure_crystal(number) for number in range(distinct_count)]
    observations = [list(zip(c.miller_indexes.tolist(), c.intensities.tolist(), strict=True)) for c in crystals]
    for group, first_frame in (("True", 0), ("False", 1)):
        expected = references.merge_crystals(observations[first_frame::2])
        expected = {key: (mean, count * crystal_count // distinct_count) for key, (mean, count) in expected.items()}
        references.assert_equal_reflections(references.read_mtz(mtz_path, group), expected)


@app.command(name="latency")
def measure_latency(crystal_count: int = 100_000, directory: Path = Path("/var/tmp")):
    """After `crystal_count`, time ten results from before the commit to the report of `merge --follow --output`.

    The results repeat 1,000 distinct crystals. `crystal_count` must be a multiple of 1,000.
    """
    chunks, wedge_count = create_distinct_chunks(SAMPLE_COUNT * WEDGE_SIZE), crystal_count // WEDGE_SIZE
    with start_cluster(directory, 2) as (cluster, client), tempfile.TemporaryDirectory(dir=directory) as scratch:
        create_run(client, wedge_count + SAMPLE_COUNT)
        mtz_path, latencies = Path(scratch, "merged.mtz"), []
        arguments = "merge", "merge", "--space-group", "P422", "--follow", "--json", "--output", mtz_path
        with subprocess.Popen(create_command(cluster, *arguments), stdout=subprocess.PIPE) as process:
            try:
                for start, end in itertools.pairwise((0, wedge_count // 10, wedge_count // 2, wedge_count)):
                    with ThreadPoolExecutor(1) as executor:
                        committing = executor.submit(commit_results, client, end - start, chunks)
                        read_report(process, end * WEDGE_SIZE)
                        committing.result()
                    resident, peak = (get_memory_bytes(process.pid, field) / 1e6 for field in ("VmRSS", "VmHWM"))
                    print(
                        f"{end * WEDGE_SIZE} crystals: {resident:.0f} MB resident, {peak:.0f} MB peak, "
                        f"{get_cpu_seconds([process.pid]):.1f} CPU s"
                    )
                for index in range(1, SAMPLE_COUNT + 1):
                    time.sleep(random.random())  # The commit must not be synchronized with the polls of the merge.
                    start_time = commit_result(client, chunks)
                    read_report(process, crystal_count + index * WEDGE_SIZE)
                    latencies.append(time.monotonic() - start_time)
                assert process.wait(60) == 0
            finally:
                process.kill()
        check_repeated_crystals(mtz_path, len(chunks), crystal_count + len(chunks))
    print(f"load average {os.getloadavg()[0]:.0f}")
    print(f"result to statistics: median {median(latencies):.2f} s, max {max(latencies):.2f} s")


if __name__ == "__main__":
    app()
