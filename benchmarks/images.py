"""Modelled 9 MB images through `send_image`, each next to its reference from the same run."""

import contextlib
import json
import statistics
import subprocess
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import wedgeline
from benchmarks.harness import Stream, get_cpu_seconds, list_pids
from benchmarks.throughput import DETECTOR_RATE, FRAME_SIZE
from wedgeline.cluster.local import WEDGELINE_COMMAND
from wedgeline.formats.compression import CHUNK_HEADER, get_address, load_codec
from wedgeline.formats.stream_v2 import parse_image, parse_start
from wedgeline.formats.wedge_file import write_wedge_file
from wedgeline.qualification.capacity.verdict import Stage, compute_lag_growth, find_lagging_stage
from wedgeline.synthetic.frames import FrameSettings
from wedgeline.synthetic.images import ImageSource, create_source
from wedgeline.synthetic.integration import IntegrationSettings
from wedgeline.synthetic.stream_v2 import SyntheticSeries, encode_array

WORKER_COUNT = 10
COMPRESSED_SIZE = 1_550_000


class RandomImageSource(ImageSource):
    def compute_variant(self, index):
        return list(np.random.default_rng(index).integers(0, 2**16, (2, *self.image_format.shape), np.uint16))


def check_images(stream, is_discarded=False):
    """A discarding store has only the newest frames."""
    if not is_discarded:
        stream.check_frames()
    frame_count = stream.summary.sent_frame_count
    for frame in stream.run.iter_frames(range(frame_count - 20, frame_count) if is_discarded else range(20)):
        assert np.array_equal(frame.to_array(), stream.detector.source.get_image(frame.number))


@contextlib.contextmanager
def view_preview(cluster, run_name):
    """Request what an open page of `dashboard --preview` requests."""
    command = [*WEDGELINE_COMMAND, "dashboard", "--preview", "--port", "0", "--cluster", cluster.config_path]
    is_done = threading.Event()

    def poll_preview(url):
        image_ids = set()
        while not is_done.wait(1):
            with urllib.request.urlopen(f"{url}api/preview?run={run_name}") as response:
                image_ids |= {image["image_id"] for image in json.load(response).values()}
        return image_ids - {None}

    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process, ThreadPoolExecutor(1) as executor:
        try:
            polling = executor.submit(poll_preview, process.stdout.readline().strip())
            yield
            is_done.set()
            assert polling.result(), "the preview showed no image"
        finally:
            is_done.set()
            process.kill()


def record_result_times(run, result_times):
    with contextlib.suppress(wedgeline.WedgelineError):
        for result in run.iter_results(follow=True):
            result_times[result.wedge_index] = time.monotonic()


def compute_lag_growths(stream, result_times):
    """Return the trends of the backlogs, as `qualify capacity` does."""
    detector, wedge_size = stream.detector, stream.run.wedge_size
    frame_times = np.arange(len(detector.latencies)) / detector.schedule.rate
    wedge_times = frame_times[wedge_size - 1 :: wedge_size]
    acknowledgment_times = frame_times + np.nan_to_num(detector.latencies, nan=np.inf)
    done_times = np.array([result_times.get(index, np.inf) for index in range(len(wedge_times))]) - detector.start_time
    return {
        Stage.INGEST: compute_lag_growth(frame_times, acknowledgment_times, frame_times[-1]),
        Stage.WORKERS: compute_lag_growth(wedge_times, done_times, frame_times[-1]),
    }


def measure_photon_images(settings, has_preview=False):
    """Photon counts, open loop at the detector's rate and synced, while workers decode each image."""
    frame_count, result_times = int(settings.byte_count / COMPRESSED_SIZE), {}
    with ThreadPoolExecutor(1) as executor, settings.start_cluster(worker_count=WORKER_COUNT) as (cluster, client):
        stream = Stream.create(client, frame_count, rate=DETECTOR_RATE, images="photons")
        executor.submit(record_result_times, stream.run, result_times)
        pids = list_pids(cluster, "receiver")
        receiver_start, sender_start = get_cpu_seconds(pids), time.process_time()
        with view_preview(cluster, stream.run.name) if has_preview else contextlib.nullcontext():
            summary = stream.send_frames(on_overflow="refuse")
        figures = {
            "gaps": summary.failed_frame_count,
            "latency p50 ms": summary.latency_p50_seconds * 1000,
            "latency max ms": summary.latency_max_seconds * 1000,
            "emission delay max ms": summary.max_emission_delay_seconds * 1000,
            "sender cores": (time.process_time() - sender_start) / summary.elapsed_seconds,
            "receiver cores": (get_cpu_seconds(pids) - receiver_start) / summary.elapsed_seconds,
        }
        stream.check_results(allow_gaps=True)
        check_images(stream)
    sizes = [len(stream.detector.source.get_frame(number)) for number in range(1000)]
    lag_growths = compute_lag_growths(stream, result_times)
    return figures | {
        "compression ratio": stream.detector.source.get_size(0) / statistics.mean(sizes),
        **{f"backlog trend of {stage}": growth for stage, growth in lag_growths.items()},
        "holds": not (summary.failed_frame_count or find_lagging_stage(lag_growths)),
        "frames/s": summary.frames_per_second,
    }


def measure_dense_images(settings):
    """The peak rates of raw ADC values and of random pixels, as multiples of that of opaque frames before and after."""
    frame_count, rates = int(settings.byte_count / FRAME_SIZE), []
    for kind in (None, "raw", "random", None):
        with settings.start_cluster() as (_, client):
            stream = Stream.create(client, frame_count, images=kind and "raw")
            if kind == "random":
                stream.detector.source = RandomImageSource(stream.detector.source.settings, IntegrationSettings())
            rates.append(stream.send_frames().frames_per_second)
            (check_images if kind else Stream.check_frames)(stream)
    opaque_rate = (rates[0] + rates[3]) / 2
    return {
        "opaque frames/s, before": rates[0],
        "opaque frames/s, after": rates[3],
        "raw ADC over opaque": rates[1] / opaque_rate,
        "random over opaque": rates[2] / opaque_rate,
    }


@contextlib.contextmanager
def record_seconds(durations):
    start_time = time.perf_counter()
    yield
    durations.append(time.perf_counter() - start_time)


def compare_with_codec(payloads, expected_images):
    """Time `to_array` and the bare codec, which also writes to a new array, alternately and on separate copies."""
    copies = [bytearray(payload) for payload in payloads]  # Otherwise the second would find its input in the cache.
    array_seconds, codec_seconds = [], []
    for payload, copy, expected in list(zip(payloads, copies, expected_images, strict=True)) * 10:
        chunk = parse_image(copy).get_channel().chunk
        address, block_length = get_address(chunk) + CHUNK_HEADER.size, CHUNK_HEADER.unpack_from(chunk)[1] // 2
        with record_seconds(array_seconds):
            array = wedgeline.Frame(0, payload).to_array()
        assert np.array_equal(array, expected)
        with record_seconds(codec_seconds):
            array = np.empty_like(expected)
            load_codec().bshuf_decompress_lz4(address, array.ctypes.data, array.size, 2, block_length)
        assert np.array_equal(array, expected)
    return statistics.median(array_seconds), statistics.median(codec_seconds)


def measure_image_readers(settings):
    """`to_array` against the codec alone, and the wedge file of 100 images for an external program. No cluster."""
    source, figures = create_source(FrameSettings(frame_size=FRAME_SIZE, images="photons"), 0.1), {}
    images = [source.get_image(number) for number in range(16)]
    payloads = [bytes(source.get_frame(number)) for number in range(100)]
    messages = [SyntheticSeries(1).encode_image(0, data={"one": encode_array(image, "bslz4")}) for image in images]
    for origin, sample in (("send_image", payloads[:16]), ("gateway", messages)):
        array_seconds, codec_seconds = compare_with_codec(sample, images)
        figures[f"{origin} to_array ms"] = array_seconds * 1000
        figures[f"{origin} to_array share of codec"] = codec_seconds / array_seconds
    start, durations = parse_start(source.image_format.encode_start()), []
    for _ in range(5):
        with tempfile.TemporaryDirectory(dir=settings.directory) as name:
            with record_seconds(durations):
                write_wedge_file(path := Path(name, "wedge.h5"), "run", range(100), enumerate(payloads), start)
            figures["wedge file size over compressed size"] = path.stat().st_size / sum(map(len, payloads))
    return figures | {"wedge file s": statistics.median(durations)}
