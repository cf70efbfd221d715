"""Follows known photon counts from a simulated JUNGFRAU's raw values to a merged data set, through the commands."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from tests.support import allocate_port, run_cli
from tests.support.gateway import GatewayProcess
from tests.support.merge_references import correlate_with_truth, merge_crystals, read_mtz
from wedgeline import connect
from wedgeline.jungfrau.conversion import INVALID_COUNT
from wedgeline.synthetic.crystals import is_laser_on
from wedgeline.synthetic.indexer import measure_crystal
from wedgeline.synthetic.jungfrau import JungfrauModel, JungfrauSettings
from wedgeline.synthetic.sls_stream import LASER_EVENT_CODE, ROWS_PER_PACKET, Acquisition

EXAMPLE = Path(__file__).parents[2] / "examples/indexamajig"
INDEXER = "wedgeline.synthetic.jungfrau_indexer:index_wedge"
SETTINGS = JungfrauSettings(module_count=2, seed=5, hit_rate=0.75)
PORT_COUNT, PORT_PACKET_COUNT = 4, 64
BEAM = Acquisition(80, first_frame_number=101, packet_loss_rate=0.05, omission_rate=0.02)
HIT_FRAMES = [index for index, number in enumerate(BEAM.frame_numbers) if SETTINGS.is_hit(number)]


@pytest.fixture(scope="module")
def beam_run(shared_cluster, tmp_path_factory):
    """A run of photon counts that has its hits, and a stage `index` that has no results yet."""
    directory = tmp_path_factory.mktemp("jungfrau")
    endpoints = [f"tcp://127.0.0.1:{allocate_port()}" for _ in range(PORT_COUNT)]
    simulate = "simulate", "--sls", *endpoints, "--interfaces", 2, "--seed", SETTINGS.seed

    def take_acquisition(prefix, gateway_arguments, *options):
        gateway = GatewayProcess(shared_cluster, directory, gateway_arguments, prefix)
        try:
            run_cli(*simulate, *options)
            gateway.wait_for_events("run_finished")
            gateway.stop()
        finally:
            gateway.kill()

    with connect(shared_cluster.config_path) as client:
        arguments = "--protocol", "sls", *endpoints, "--reorder-timeout", "60s"
        take_acquisition(
            "dark", arguments, "--acquisitions", "pedestal", "--frames", 100, "--detector-files", directory
        )
        gain_paths, calibration_path = sorted(directory.glob("gains-*")), directory / "calibration"
        options = "--gains", *gain_paths, "--output", calibration_path
        run_cli("calibrate", "jungfrau", "dark-1", *options, cluster=shared_cluster)

        arguments += "--calibration", calibration_path, "--geometry", directory / "detector.geom"
        arguments += "--wedge-size", 20, "--group-by", "event_code", "--stage", f"index={INDEXER}"
        take_acquisition(
            "peakfinder",
            arguments,
            *("--frames", BEAM.frame_count, "--first-frame-number", BEAM.first_frame_number),
            *("--hit-rate", SETTINGS.hit_rate, "--packet-loss", BEAM.packet_loss_rate),
            *("--image-loss", BEAM.omission_rate),
        )
        run_cli("worker", "--processor", "peakfinder", "--exit-when-idle", cluster=shared_cluster)
        yield client.get_run(f"peakfinder-{BEAM.first_frame_number}")


def test_stored_counts_are_the_known_photons_and_lost_rows_are_masked(beam_run):
    model, lost_row_counts = JungfrauModel(SETTINGS), []
    for frame, number in zip(beam_run.iter_frames(range(BEAM.frame_count)), BEAM.frame_numbers, strict=True):
        is_lost = np.zeros((PORT_COUNT, PORT_PACKET_COUNT), bool)
        for port_index in range(PORT_COUNT):
            is_lost[port_index, list(BEAM.get_lost_packets(port_index, number, PORT_PACKET_COUNT))] = True
        is_lost = is_lost.repeat(ROWS_PER_PACKET).reshape(SETTINGS.module_count, -1)
        for module_index, counts in enumerate(frame.to_array()):
            assert model.compare_counts(module_index, number, counts)[~is_lost[module_index]].all()
            assert (counts[is_lost[module_index]] == INVALID_COUNT).all()
        assert frame.metadata["missing_row_count"] == is_lost.sum()
        assert frame.metadata["event_code"] == LASER_EVENT_CODE * is_laser_on(number)
        lost_row_counts.append(is_lost.sum())
    assert {0, 256} < set(lost_row_counts)  # There are whole frames, omitted images and lost packets.


def test_the_hits_are_the_frames_with_a_crystal(beam_run):
    assert sorted(number for result in beam_run.iter_results() for number in result.hit_frames) == HIT_FRAMES


def test_merged_intensities_are_the_known_ones_of_each_group(beam_run, shared_cluster, tmp_path):
    run_cli("worker", "--processor", INDEXER, "--exit-when-idle", cluster=shared_cluster)
    options = "--space-group", "P422", "--output", tmp_path / "merged.mtz"
    run_cli("merge", f"{beam_run.name}.index", *options, cluster=shared_cluster)
    for laser_on in (False, True):
        reflections = read_mtz(tmp_path / "merged.mtz", LASER_EVENT_CODE * laser_on)
        numbers = [BEAM.frame_numbers[index] for index in HIT_FRAMES]
        crystals = [measure_crystal(number, SETTINGS.seed) for number in numbers if is_laser_on(number) == laser_on]
        expected = merge_crystals(zip(each.miller_indexes.tolist(), each.intensities, strict=True) for each in crystals)
        # An observation in a gap, in lost rows or at a masked pixel is absent, and its reflection has another mean.
        keys = [key for key, (_, count) in reflections.items() if count == expected[key][1]]
        assert len(keys) > 0.5 * len(expected)
        means, expected_means = np.array([(reflections[key][0], expected[key][0]) for key in keys]).T
        assert np.corrcoef(means, expected_means)[0, 1] > 0.99
        assert means.sum() == pytest.approx(expected_means.sum(), rel=0.01)


@pytest.mark.skipif(shutil.which("indexamajig") is None, reason="indexamajig is not on PATH")
def test_crystfel_indexes_the_hits_with_the_geometry_of_the_run(beam_run, shared_cluster, tmp_path):
    attachments = {"sample.cell": (EXAMPLE / "sample.cell").read_bytes()}
    run = beam_run.reprocess("crystfel", "indexamajig", attachments=attachments)
    environment = os.environ | {
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
        "GEOMETRY": "{geometry}",
        "INDEXAMAJIG_OPTIONS": "--peaks=peakfinder8 --threshold=15 --min-pix-count=1 --min-peaks=15 --indexing=asdf",
    }
    options = "--cluster", shared_cluster.config_path, "--scratch", tmp_path, "--slots", "4", "--exit-when-idle"
    subprocess.run([EXAMPLE / "worker.sh", *options], env=environment, check=True)
    assert run.get_status().counters["indexed"] > 0.8 * len(HIT_FRAMES)
    run_cli("merge", run.name, "--space-group", "P422", "--output", tmp_path / "merged.mtz", cluster=shared_cluster)
    assert correlate_with_truth(read_mtz(tmp_path / "merged.mtz"), laser_on=False) > 0.6
