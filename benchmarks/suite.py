"""Every measurement of the main job, with its roofline from the same run. Prints a table, with the main figure last.

A measurement of a rate with workers has the figure "holds". If that is 0, the exit status is 1.
"""

from dataclasses import dataclass, field
from pathlib import Path

import cyclopts

from benchmarks import disruptions, harness, images, sending, throughput

MEASUREMENTS = {
    "main-job": throughput.measure_main_job,
    "six-receivers": throughput.measure_six_receivers,
    "two-receivers": throughput.measure_two_receivers,
    "one-receiver": throughput.measure_one_receiver,
    "ingest-no-workers": throughput.measure_ingest,
    "detector-rate-no-workers": throughput.measure_detector_rate,
    "small-frames-no-workers": throughput.measure_small_frames,
    "frame-sizes-no-workers": throughput.measure_frame_sizes,
    "fetch": throughput.measure_fetch,
    "sending-interfaces": sending.measure_interfaces,
    "frames-and-images": sending.measure_frames_and_images,
    "photon-images": images.measure_photon_images,
    "image-preview": lambda settings: images.measure_photon_images(settings, has_preview=True),
    "dense-images-no-workers": images.measure_dense_images,
    "image-readers": images.measure_image_readers,
    "failover": disruptions.measure_failover,
    "failover-700mb": lambda settings: disruptions.measure_failover(settings, 0.7e9 / throughput.FRAME_SIZE),
    "join-storm": disruptions.measure_join_storm,
    "join-storm-1gb": lambda settings: disruptions.measure_join_storm(settings, 1e9 / throughput.FRAME_SIZE),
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
    settings, failed_names = Settings(directory, gigabytes * 1e9, {"registry_directory": registry_directory}), []
    for name in (names or tuple(MEASUREMENTS)) * repeats:
        if not run_measurement(name, MEASUREMENTS[name], settings).get("holds", True):
            failed_names.append(name)
    if failed_names:
        raise SystemExit(f"the rate did not hold in {', '.join(failed_names)}")


if __name__ == "__main__":
    cyclopts.run(run_suite)
