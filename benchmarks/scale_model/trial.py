"""The sender's part of a trial: one open-loop stream, sampled each second, with every result checked."""

import contextlib
import itertools
import threading
import time

import numpy as np

import wedgeline
from benchmarks.harness import Stream
from benchmarks.scale_model.model import WEDGE_SIZE
from wedgeline.synthetic.detector import Detector, Schedule
from wedgeline.synthetic.frames import FrameSettings, FrameSource
from wedgeline.synthetic.integration import IntegrationSettings

START_DELAY = 2.0  # For the other hosts to find the run.
POOL_POPULATION_SECONDS = 8.0  # A receiver that has just started faults its pools in, which slows a VM.


def format_run_name(trial_index):
    return f"trial-{trial_index}"


def _wait_for_empty_receivers(client, model):
    while True:
        receivers = [receiver for receiver in client.get_status().receivers if receiver.is_up]
        if sum(receiver.health.used_bytes < 100e6 for receiver in receivers) == model.receiver_count:
            return
        time.sleep(0.2)


def _sample_cluster(client, stream, sender, start_time, samples, stopped):
    for second in itertools.count(1):
        if stopped.wait(start_time + second - time.monotonic()):
            return
        with contextlib.suppress(wedgeline.UnavailableError):
            status = client.get_status(timeout=0.9)
            run_status = next(run for run in status.runs if run.name == stream.run.name)
            healths = [receiver.health for receiver in status.receivers if receiver.health]
            samples.append(
                {
                    "second": second,
                    "gaps": len(stream.detector.failed_frames),
                    "resent_bytes": sender.get_status().resent_bytes,
                    "backlog_wedges": run_status.backlog_wedge_count,
                    "single_copies": status.under_replicated_record_count,
                    "read_bytes": sum(health.read_bytes for health in healths),
                    "disk_read_bytes": sum(health.disk_read_bytes for health in healths),
                }
            )


def _measure_longest_pause(run, wedge_indexes, start_time, end_time):
    """Return the longest time without a grant or a commit between two Unix times."""
    events = [event for index in wedge_indexes for event in run.get_wedge_history(index).events]
    times = [event.event_time for event in events if event.kind in ("granted", "committed")]
    pause = np.diff(np.clip([start_time, *sorted(times), end_time], start_time, end_time)).max()
    return {"longest_pause_s": pause, "lost_leases": len(events) - len(times)}


def _summarize_samples(model, samples):
    figures = {"final_backlog_wedges": samples[-1]["backlog_wedges"]}
    read_bytes, disk_read_bytes = (samples[-1][key] - samples[0][key] for key in ("read_bytes", "disk_read_bytes"))
    figures["share_read_from_disk"] = disk_read_bytes / max(read_bytes, 1)
    if seconds := [sample["second"] for sample in samples if sample["single_copies"]]:
        figures["two_copies_after_s"] = None if samples[-1]["single_copies"] else seconds[-1] - seconds[0] + 1
    if model.join_seconds is not None:
        first, *_, last = [sample for sample in samples if sample["second"] >= model.join_seconds + 5]
        read_rate = (last["read_bytes"] - first["read_bytes"]) / (last["second"] - first["second"])
        # A receiver's link carries one copy and one read for each frame.
        figures["share_of_spare_link"] = (read_rate / model.roofline - model.load) / (2 - 2 * model.load)
    return figures


def run_trial(client, model, trial_index):
    """Return the figures of the trial, and its samples."""
    _wait_for_empty_receivers(client, model)
    time.sleep(POOL_POPULATION_SECONDS if trial_index == 0 or model.fault == "kill" else 0)
    frames = FrameSettings(frame_size=model.frame_size, seed=trial_index)
    detector = Detector(FrameSource(frames), range(model.frame_count), Schedule(model.frame_rate))
    integration = IntegrationSettings(frame_seconds=0, hit_seconds=0, sleep_seconds=model.wedge_seconds / WEDGE_SIZE)
    start_time, unix_start_time = time.monotonic() + START_DELAY, time.time() + START_DELAY
    metadata = frames.to_metadata() | integration.to_metadata()
    metadata |= {"start_time": unix_start_time, "coordinator": client.get_status().coordinator}
    stream = Stream(client.create_run(format_run_name(trial_index), "synthetic", metadata=metadata), detector)
    samples, stopped = [], threading.Event()
    buffer_bytes = round(model.buffer_seconds * model.frame_rate * model.frame_size)
    with contextlib.suppress(wedgeline.UnsavedFramesError), stream.run.open_sender(buffer_bytes, "refuse") as sender:
        arguments = (client, stream, sender, start_time, samples, stopped)
        threading.Thread(target=_sample_cluster, args=arguments, daemon=True).start()
        summary = stream.summary = detector.stream_frames(sender, start_time)
        stopped.set()
        resent_bytes = sender.get_status().resent_bytes
    stream.run.finish(model.frame_count, timeout=120)
    stream.check_results(allow_gaps=True)
    wedge_indexes = set(range(model.frame_count // WEDGE_SIZE))
    whole_indexes = wedge_indexes - {number // WEDGE_SIZE for number in detector.failed_frames}
    for sample in samples:
        first, last = (round(second * model.frame_rate) for second in (sample["second"] - 1, sample["second"]))
        sample["max_latency_s"] = round(float(np.nanmax([0, *detector.latencies[first:last]])), 3)
    figures = {
        "offered_mb_s": model.load * model.roofline / 1e6,
        "gaps": summary.failed_frame_count,
        "wedges": len(wedge_indexes),
        "broken_wedges": len(wedge_indexes - whole_indexes),
        "latency_p50_s": summary.latency_p50_seconds,
        "latency_p99_s": summary.latency_p99_seconds,
        "latency_max_s": summary.latency_max_seconds,
        "resent_share": resent_bytes / summary.acknowledged_bytes,
        **_summarize_samples(model, samples),
    }
    if model.fault != "none":
        times = (unix_start_time + model.fault_seconds, unix_start_time + model.seconds)
        figures |= _measure_longest_pause(stream.run, whole_indexes, *times)
    stream.run.delete(force=True)
    return {name: value and round(float(value), 3) for name, value in figures.items()}, samples
