"""A process is killed during a JUNGFRAU acquisition. Each frame must be right, masked and listed, or a gap."""

import os
import signal
from dataclasses import replace
from pathlib import Path

import pytest

from benchmarks.jungfrau.answers import FrameChecker, create_calibration, create_model
from tests.support import run_cli, wait_until
from tests.support.gateway import manage_gateways
from wedgeline import connect
from wedgeline.cli.frame_numbers import parse_frame_numbers
from wedgeline.jungfrau.calibration import encode_calibration
from wedgeline.protocol.gaps import get_gap_frames
from wedgeline.synthetic.jungfrau import PHOTON_ENERGY
from wedgeline.synthetic.sls_stream import Acquisition, SlsPublisher

ACQUISITION = Acquisition(150, first_frame_number=1001, json_parameters={"photon_energy_kev": str(PHOTON_ENERGY)})
KILL_INDEX, RECOVERY_INDEX = 60, 90  # The detector waits at the second frame, until the process is back.


def list_pids(gateway, role):
    return [pid for pid in gateway.list_reader_pids() if f".sls.{role}" in Path(f"/proc/{pid}/cmdline").read_text()]


@pytest.mark.parametrize("role", ["reader", "assembler", "receiver"])
def test_every_frame_is_accounted_for(cluster, tmp_path, role):
    model, frames = create_model(2), set(range(ACQUISITION.frame_count))
    (tmp_path / "calibration").write_bytes(encode_calibration(create_calibration(model)))
    with (
        SlsPublisher(model, ["tcp://127.0.0.1:*"] * 2, timeout=120) as publisher,
        manage_gateways(tmp_path) as start_gateway,
        connect(cluster.config_path) as client,
    ):
        options = "--calibration", tmp_path / "calibration", "--assemblers", 2, "--exclude-gaps", "--wedge-size", 25
        options += "--reorder-timeout", "60s"
        gateway = start_gateway(cluster, "--protocol", "sls", *publisher.endpoints, *options, prefix="peakfinder")

        def inject_fault(report):
            if report.frame_count == KILL_INDEX // 2:
                wait_until(lambda: any(run.get_status().saved_frame_count for run in client.list_runs()))
            elif report.frame_count == KILL_INDEX and role == "receiver":
                cluster.signal_node("receiver-0", signal.SIGKILL)
            elif report.frame_count == KILL_INDEX:
                os.kill(list_pids(gateway, role)[0], signal.SIGKILL)
            elif report.frame_count == RECOVERY_INDEX and role != "receiver":
                gateway.wait_for_events(f"{role}_lost")
                gateway.wait_for_events("connected", 2 + (role == "reader"))
                publisher.wait_for_subscribers()

        publisher.publish(ACQUISITION, on_progress=inject_fault)
        publisher.publish(replace(ACQUISITION, frame_count=30, first_frame_number=1151))
        runs = gateway.wait_for_finished_runs(client, 2)
        run, next_run = runs["1001"], runs["1151"]
        status = run.get_status()
        gap_frames = set(get_gap_frames(status.gaps))
        gateway.process.terminate()  # It logs the last incomplete frames before it exits.
        gateway.process.wait(120)

        checker = FrameChecker(model, ACQUISITION.first_frame_number)
        absent_modules = {frame.number: checker.check_frame(frame) for frame in run.iter_frames(frames)}
        incomplete_frames = {number for number, modules in absent_modules.items() if modules}
        assert (status.frame_count, absent_modules.keys()) == (len(frames), frames - gap_frames)
        logged_ranges = [event["frames"] for event in gateway.list_events("incomplete_frames")]
        assert incomplete_frames == {number for text in logged_ranges for number in parse_frame_numbers("", text)}
        assert not gap_frames or role == "assembler"
        assert bool(incomplete_frames) == (role == "reader") or role == "assembler"
        checker = FrameChecker(model, 1151)
        assert [checker.check_frame(frame) for frame in next_run.iter_frames(range(30))] == [[]] * 30

        run_cli("worker", "--processor", "peakfinder", "--exit-when-idle", cluster=cluster)
        hit_frames = {number for result in run.iter_results() for number in result.hit_frames}
        crystal_frames = {index for index in absent_modules if model.settings.is_hit(ACQUISITION.frame_numbers[index])}
        assert crystal_frames <= hit_frames <= crystal_frames | incomplete_frames
