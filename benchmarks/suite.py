"""Every measurement of the main job, with its roofline from the same run. Prints a table, then one line of JSON."""

import json
from dataclasses import dataclass, field
from pathlib import Path

import cyclopts

from benchmarks import disruptions, harness, images, throughput

MEASUREMENTS = {
    "ingest": throughput.measure_ingest,
    "main-job": throughput.measure_main_job,
    "detector-rate": throughput.measure_detector_rate,
    "one-receiver": throughput.measure_one_receiver,
    "small-frames": throughput.measure_small_frames,
    "frame-sizes": throughput.measure_frame_sizes,
    "low-rate": throughput.measure_low_rate_latency,
    "fetch": throughput.measure_fetch,
    "photon-images": images.measure_photon_images,
    "image-preview": lambda settings: images.measure_photon_images(settings, has_preview=True),
    "dense-images": images.measure_dense_images,
    "image-readers": images.measure_image_readers,
    "failover": disruptions.measure_failover,
    "join-storm": disruptions.measure_join_storm,
    "overload": disruptions.measure_overload,
    "repair": disruptions.measure_repair,
    "takeover": disruptions.measure_takeover,
}


@dataclass
class Settings:
    directory: Path = Path("/var/tmp")
    byte_count: float = 10e9
    cluster_options: dict = field(default_factory=dict)

    def start_cluster(self, **options):
        return harness.start_cluster(self.directory, **self.cluster_options | options)


def run_measurement(label, measure, settings):
    figures = {key: float(f"{value:.4g}") for key, value in measure(settings).items()}
    for key, value in figures.items():
        print(f"{label:<32} {key:<48} {value:>10,g}", flush=True)
    return figures


def run_suite(
    *names: str,
    directory: Path = Settings.directory,
    gigabytes: float = 10,
    repeats: int = 1,
    registry_directory: Path | None = None,
):
    """Run the named measurements, or all. `directory` needs 25 GB of free space.

    `registry_directory` puts the data of etcd on another file system than the frames.
    """
    if unknown_names := set(names) - MEASUREMENTS.keys():
        raise SystemExit(f"unknown measurements {sorted(unknown_names)}; expected some of {', '.join(MEASUREMENTS)}")
    settings, results = Settings(directory, gigabytes * 1e9, {"registry_directory": registry_directory}), {}
    for name in (names or tuple(MEASUREMENTS)) * repeats:
        results.setdefault(name, []).append(run_measurement(name, MEASUREMENTS[name], settings))
    print(json.dumps(results))


if __name__ == "__main__":
    cyclopts.run(run_suite)
