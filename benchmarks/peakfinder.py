"""The built-in hit finder against OM's peakfinder8: CPU time, and agreement on modelled and on real images.

pip install --no-deps --target PEERS ondamonitor==23.8.3 fabio
PYTHONPATH=PEERS python -m benchmarks.peakfinder speed
PYTHONPATH=PEERS python -m benchmarks.peakfinder modelled --first-seed 100000 --count 4000
PYTHONPATH=PEERS python -m benchmarks.peakfinder real FILE.cbf...
python -m benchmarks.peakfinder worker DIRECTORY
"""

import itertools
import json
import multiprocessing
import re
import statistics
import time
from pathlib import Path

import cbor2
import cyclopts
import numpy as np

from benchmarks.harness import get_cpu_seconds, start_cluster
from benchmarks.peakfinder_scenes import create_scene
from benchmarks.workers import Worker
from wedgeline.client.lease import Frame
from wedgeline.formats.image_format import ImageEncoder, ImageFormat
from wedgeline.formats.peakfinder_parameters import PeakfinderParameters
from wedgeline.formats.stream_v2 import decode_image, parse_start
from wedgeline.peakfinder.processor import find_hits
from wedgeline.peakfinder.search import PeakSearch
from wedgeline.peakfinder.spot_count import SpotCounter
from wedgeline.synthetic.diffraction import DiffractionModel
from wedgeline.worker.wedge import Wedge

PARAMETERS = PeakfinderParameters()
FRAME_COUNT = 20
app = cyclopts.App()


class Peakfinder8:
    """Calls OM's extension as `Peakfinder8PeakDetection` does, which needs many more packages."""

    def __init__(self, is_valid, radii, is_fast=True, adc_threshold=5.0, min_snr=5.0):
        self._mask, self._radii = is_valid.astype(np.int8), radii.astype(np.float32)
        bins = np.rint(self._radii).astype(np.int32).ravel()
        # The fast mode estimates the background from up to 100 random pixels of each radius.
        is_sampled = np.random.default_rng(0).random(bins.size, np.float32) * np.bincount(bins)[bins] < 100
        indexes = np.flatnonzero(is_sampled).astype(np.int32)
        indexes = indexes[np.argsort(bins[indexes], kind="stable")]
        layout = is_valid.shape[1], is_valid.shape[0], 1, 1
        self._arguments = len(indexes), indexes, bins[indexes], int(is_fast), *layout, adc_threshold, min_snr, 2, 200, 3

    def find_peaks(self, image):
        """Return the row and the column of each peak."""
        from om.algorithms._crystallography import peakfinder_8

        peaks = peakfinder_8(8192, image.astype(np.float32, copy=False), self._mask, self._radii, *self._arguments)
        return np.array([peaks[1], peaks[0]]).T


def count_matches(peaks, positions):
    """Return the number of `peaks` within 3 pixels of one of `positions`."""
    return sum(bool((abs(positions - peak).max(axis=1) <= 3).any()) for peak in peaks)


def compare_peaks(image, is_valid, radii, spot_centers=None):
    """Return the peak counts of both programs. With `spot_centers`, also those without their false peaks."""
    image_format = ImageFormat(image.shape, image.dtype, pixel_mask=~is_valid)
    start = parse_start(image_format.encode_start())
    spots = SpotCounter(start, image_format.channel, image.shape, image.dtype, PARAMETERS).count_spots(image)
    peaks = {"own": spots.peaks[:, 1:]}
    peaks |= {mode: Peakfinder8(is_valid, radii, mode == "fast").find_peaks(image) for mode in ("fast", "default")}
    counts = {name: len(positions) for name, positions in peaks.items()}
    counts["possible"] = len(spots.peaks) + spots.possible_spots.total() + len(spots.narrow_sites)
    counts["possible"] = max(counts["possible"], len({site for patch in spots.patches for site in patch.sites}))
    if spot_centers is not None:
        counts |= {f"true_{name}": count_matches(positions, spot_centers) for name, positions in peaks.items()}
    return counts | {"shared": count_matches(peaks["fast"], peaks["own"])}


def compare_scene(seed):
    scene = create_scene(seed)
    counts = compare_peaks(scene.image, scene.pixel_mask == 0, scene.radii, scene.spot_centers)
    return {"seed": seed, "has_crystal": bool(len(scene.spot_centers)), **counts, **scene.properties}


def read_cbf_file(path):
    """Return the pixels, of which the invalid ones are negative, and the column and the row of the beam."""
    import fabio

    file = fabio.open(path)
    return file.data, *map(float, re.search(r"Beam_xy \(?\s*([\d.]+),?\s+([\d.]+)", str(file.header)).groups())


def read_stream_sample(directory):
    """Like `read_cbf_file`, for a directory with the Stream V2 messages start.cbor and image.cbor."""
    start, pixels = (
        cbor2.loads((directory / "start.cbor").read_bytes()),
        decode_image((directory / "image.cbor").read_bytes()),
    )
    is_valid = pixels <= min(start["saturation_value"], np.iinfo(pixels.dtype).max - 1)
    return np.where(is_valid, pixels.astype(np.int32), -1), start["beam_center_x"], start["beam_center_y"]


def compare_file(path):
    """Each photon survives with the probability `exposure`, which gives a true image of a shorter exposure."""
    (pixels, center_column, center_row), records = (
        read_stream_sample(path) if path.is_dir() else read_cbf_file(path),
        [],
    )
    rows, columns = np.indices(pixels.shape, sparse=True)
    radii, counts = np.hypot(rows - center_row, columns - center_column), np.maximum(pixels, 0)
    for exposure in 2.0 ** -np.arange(10):
        image = np.random.default_rng(0).binomial(counts, exposure).astype(np.int32)
        records.append({"file": path.name, "exposure": exposure, **compare_peaks(image, pixels >= 0, radii)})
    return records


def count_hits(records, *keys):
    return sum(all(record[key] >= PARAMETERS.min_peak_count for key in keys) for record in records)


def print_agreement(title, records):
    unclassified_count = count_hits(records, "possible") - count_hits(records, "own")
    print(f"{title}: {len(records)} frames, {count_hits(records, 'own')} hits, {unclassified_count} unclassified")
    for name in ("fast", "default", "true_fast", "true_default"):
        if hit_count := name in records[0] and count_hits(records, name):
            print(f"  peakfinder8, {name}: {hit_count} hits, {count_hits(records, name, 'own')} shared")
    names = [name for name in ("own", "true_own", "fast", "true_fast", "shared") if name in records[0]]
    print("  peaks:", ", ".join(f"{name} {sum(record[name] for record in records)}" for name in names))


def save_records(records, output):
    if output:
        output.write_text("".join(json.dumps(record) + "\n" for record in records))


def create_frames(size, hit_rate):
    """Return the format, the images and their messages. Together the images are far larger than the CPU's caches."""
    model = DiffractionModel((size, size))
    images = [model.compute_blank(index) for index in range(FRAME_COUNT)]
    for index in range(round(hit_rate * FRAME_COUNT)):
        images[index] = model.add_crystal(images[index], index)
    encoder = ImageEncoder(model.image_format)
    return model.image_format, images, [encoder.encode_image(*item) for item in enumerate(images)]


def process_wedge(start, payloads):
    """Return the number of hits."""
    wedge = Wedge(
        run_name="benchmark",
        wedge_index=0,
        frame_numbers=range(len(payloads)),
        iter_frames=lambda: (Frame(*item) for item in enumerate(payloads)),
        attachments={"start.cbor": start},
    )
    find_hits(wedge)
    return len(wedge.hit_frames)


def process_wedges(start, payloads, barrier, rates):
    process_wedge(start, payloads)
    barrier.wait()
    start_time, frame_count = time.monotonic(), 0
    while time.monotonic() < start_time + 3:
        process_wedge(start, payloads)
        frame_count += len(payloads)
    rates.put(frame_count / (time.monotonic() - start_time))


@app.command(name="speed")
def measure_speed(*, size: int = 2048, hit_rate: float = 0.3, repeats: int = 5, processes: tuple[int, ...] = (4, 32)):
    """Time each step on one core, alternately, and then whole frames in each number of PROCESSES."""
    image_format, images, payloads = create_frames(size, hit_rate)
    start, mask, float_images = image_format.encode_start(), image_format.pixel_mask, [i.astype("f4") for i in images]
    radii = np.hypot(*(np.indices(mask.shape) - size / 2))
    fast_peer, default_peer = (Peakfinder8(mask == 0, radii, is_fast) for is_fast in (True, False))
    search = PeakSearch(mask.shape, images[0].dtype, PARAMETERS, (0, image_format.saturation_value), mask)

    def count_hit_frames(find_peaks, frames):
        hit_count = sum(len(find_peaks(frame)) >= PARAMETERS.min_peak_count for frame in frames)
        assert hit_count == round(hit_rate * FRAME_COUNT)

    steps = {
        "Read the pixels (NumPy's max)": lambda: [image.max() for image in images],
        "Search": lambda: count_hit_frames(lambda image: search.search_image(image).peaks, images),
        "Decode": lambda: [decode_image(payload).size for payload in payloads],
        "The processor: parse, decode, search, resolution, JSON": lambda: process_wedge(start, payloads),
        "peakfinder8, fast, from floats": lambda: count_hit_frames(fast_peer.find_peaks, float_images),
        "peakfinder8, fast": lambda: count_hit_frames(fast_peer.find_peaks, images),
        "peakfinder8, default": lambda: count_hit_frames(default_peer.find_peaks, images),
    }
    assert process_wedge(start, payloads) == round(hit_rate * FRAME_COUNT)
    times = {name: [] for name in steps}
    for _, (name, run_step) in itertools.product(range(repeats), steps.items()):
        start_time = time.thread_time()
        run_step()
        times[name].append((time.thread_time() - start_time) * 1000 / FRAME_COUNT)
    for name, values in times.items():
        print(f"{name}: {statistics.median(values):.2f} ms ({min(values):.2f} to {max(values):.2f})")
    for count in processes:
        barrier, rates = multiprocessing.Barrier(count), multiprocessing.SimpleQueue()
        for _ in range(count):
            multiprocessing.Process(target=process_wedges, args=(start, payloads, barrier, rates)).start()
        print(f"{count} processes: {sum(rates.get() for _ in range(count)):.0f} frames/s")


@app.command(name="worker")
def measure_worker(directory: Path, /, *, slots: int = 4, wedge_count: int = 16, repeats: int = 3):
    """Time a real worker on a stored run of 4M frames, which it fetches from the receivers of a local cluster."""
    image_format, _, payloads = create_frames(2048, 0.3)
    frame_count = 100 * wedge_count
    with start_cluster(directory) as (cluster, client):
        source = client.create_run("source", None, image_format=image_format)
        with source.open_sender() as sender:
            sender.send_frames(0, (payloads[number % FRAME_COUNT] for number in range(frame_count)))
        source.finish()
        with Worker(cluster, "--slots", str(slots), processor="peakfinder") as worker:
            for index in range(repeats + 1):  # The first run waits for the start of the worker.
                start_time, start_cpu_seconds = time.monotonic(), get_cpu_seconds(worker.list_pids())
                run = source.reprocess(f"run-{index}", processor="peakfinder")
                commits = worker.wait_for_events("commit_accepted", (index + 1) * wedge_count)
                rate = frame_count / (commits[-1]["monotonic_time"] - start_time)
                milliseconds = (get_cpu_seconds(worker.list_pids()) - start_cpu_seconds) * 1000 / frame_count
                assert run.get_status().counters == {"hits": 30 * wedge_count, "unclassified": 0}
                if index:
                    print(f"{slots} slots: {rate:.0f} frames/s, {milliseconds:.2f} ms of CPU time for each frame")


@app.command(name="modelled")
def compare_modelled_images(*, first_seed: int = 0, count: int = 400, jobs: int = 4, output: Path | None = None):
    with multiprocessing.Pool(jobs) as pool:
        records = pool.map(compare_scene, range(first_seed, first_seed + count), 1)
    save_records(records, output)
    print_agreement("With a crystal", [record for record in records if record["has_crystal"]])
    print_agreement("Without a crystal", [record for record in records if not record["has_crystal"]])


@app.command(name="real")
def compare_real_images(paths: list[Path], /, *, jobs: int = 4, output: Path | None = None):
    """PATHS are CBF files of photon counters with `Beam_xy` in the header, or directories of Stream V2 messages."""
    with multiprocessing.Pool(jobs) as pool:
        records = [record for file_records in pool.map(compare_file, paths, 1) for record in file_records]
    save_records(records, output)
    print_agreement("As recorded", [record for record in records if record["exposure"] == 1])
    print_agreement("At 1/2 to 1/512 of the exposure", [record for record in records if record["exposure"] < 1])


if __name__ == "__main__":
    app()
