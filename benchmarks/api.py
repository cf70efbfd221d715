"""The duration of each call of `wedgeline api` with 10 and with 10,000 runs, beside the same work through the library.

Each figure is the median of nine calls on one connection, in milliseconds.
"""

import itertools
import json
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cyclopts
import httpx

from benchmarks.harness import start_cluster
from benchmarks.run_count import THREAD_COUNT, measure_median_ms
from tests.support.api import run_beamline, run_peakfinder
from tests.support.gateway import create_series

SAMPLE_COUNT = 10
METADATA_FRAME_COUNT = 1_320_000


def store_run(client, index):
    run = client.create_run(f"scan-{index}", None, labels={"sample": str(index % SAMPLE_COUNT)}, timeout=120)
    with run.open_sender(1 << 20) as sender:
        sender.send_frame(0, b"frame")
    run.finish(1, timeout=120)


def count_listed_runs(api, **parameters):
    page = api.call("GET", "/runs", params=parameters)
    further_count = count_listed_runs(api, **parameters | {"after": page["next_after"]}) if page["next_after"] else 0
    return len(page["runs"]) + further_count


def measure_calls(api, client, run_count):
    assert count_listed_runs(api) == run_count and count_listed_runs(api, where="sample=3") == run_count // SAMPLE_COUNT
    values = map(str, itertools.count())
    calls = {
        "GET /state": lambda: api.call("GET", "/state"),
        "GET /runs, first page": lambda: api.call("GET", "/runs"),
        "GET /runs, all pages": lambda: count_listed_runs(api),
        "GET /runs?where, a tenth": lambda: count_listed_runs(api, where="sample=3"),
        "library list_runs": client.list_runs,
        "GET /runs/NAME": lambda: api.call("GET", "/runs/scan-5"),
        "library get_run and get_status": lambda: client.get_run("scan-5").get_status(),
        "PATCH labels": lambda: api.call("PATCH", "/runs/scan-5/labels", json={"note": next(values)}),
        "POST finish": lambda: api.call("POST", "/runs/scan-5/finish"),
        "PUT /next-run": lambda: api.set_next_run("next", stages={"index": "indexer"}, geometry={"distance": 0.2}),
    }
    figures = {name: measure_median_ms(call) for name, call in calls.items()}
    assert api.call("DELETE", "/next-run") == {"withdrawn": "next"}
    return figures


def measure_scan_point(api, detector):
    """Return the time from `PUT /next-run` to the result of ten images."""
    durations = []
    for index in range(9):
        series = create_series(10, shape=(256, 256), hit_rate=1)
        series.encode_variants()
        start_time = time.monotonic()
        api.set_next_run(f"point-{index}", processor="peakfinder")
        detector.send_series(series)
        assert api.wait_for_result(f"point-{index}")["counters"]["hits"] == 10
        durations.append(time.monotonic() - start_time)
    return 1000 * statistics.median(durations)


def measure_frame_metadata(api, client):
    """Return the time of one call with two columns, through the API and through the library."""
    numbers = range(METADATA_FRAME_COUNT)
    columns = {"laser_on": [number % 2 == 0 for number in numbers], "delay": [number % 12 / 10 for number in numbers]}
    body = json.dumps({"first_frame": 0, "columns": columns}).encode()
    runs = [client.create_run(name, None) for name in ("by-api", "by-library")]
    start_time = time.monotonic()
    assert api.call("POST", "/runs/by-api/frame-metadata", content=body)["frame_count"] == METADATA_FRAME_COUNT
    middle_time = time.monotonic()
    runs[1].add_frame_metadata(0, columns)
    return {
        "POST frame-metadata, once": 1000 * (middle_time - start_time),
        "library add_frame_metadata, once": 1000 * (time.monotonic() - middle_time),
    }


def main(run_counts: tuple[int, ...] = (10, 10_000), directory: Path = Path("/dev/shm"), reorder_timeout: str = "1s"):
    for run_count in run_counts:
        with start_cluster(directory, 3) as (cluster, client), tempfile.TemporaryDirectory() as log_directory:
            with ThreadPoolExecutor(THREAD_COUNT) as executor:
                list(executor.map(store_run, itertools.repeat(client), range(run_count)))
            with (
                run_peakfinder(cluster, Path(log_directory)),
                run_beamline(cluster, Path(log_directory), "--reorder-timeout", reorder_timeout) as (detector, _, api),
            ):
                api.http = httpx.Client(base_url=api.url, headers=api.http.headers, timeout=300, trust_env=False)
                figures = measure_calls(api, client, run_count)
                figures["scan point"] = measure_scan_point(api, detector)
                figures |= measure_frame_metadata(api, client)
        print(json.dumps({"runs": run_count} | {name: round(value, 1) for name, value in figures.items()}), flush=True)


if __name__ == "__main__":
    cyclopts.run(main)
