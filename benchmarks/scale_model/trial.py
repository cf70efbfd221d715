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
from wedgeline.synthetic.frames import FrameSettings
from wedgeline.synthetic.images import load_source
from wedgeline.synthetic.integration import IntegrationSettings

START_DELAY = 2.0  # For the other hosts to find the run.
POOL_POPULATION_SECONDS = 8.0  # A receiver that has just started faults its pools in, which slows a VM.


def format_run_name(trial_index):
    return f"trial-{trial_index}"


class PartitionStream:
    """The frames of one sender. Leaving the context closes the sender."""

    def __init__(self, model, run, index):
        rate = model.frame_rate / model.sender_count
        numbers = range(index, model.frame_count, model.sender_count)
        schedule = Schedule(rate, model.burst_size)
        self.run, self.detector = run, Detector(load_source(run.metadata), numbers, schedule)
        self.start_time = time.monotonic() + run.metadata["start_time"] - time.time() + index / model.frame_rate
        buffer_bytes = round(model.buffer_seconds * rate * model.mean_frame_size)
        self.sender = run.open_sender(buffer_bytes, "refuse", wedgeline.Partition(index, model.sender_count))
        if model.stripe_size:
            self.sender._driver.propose_stripe_size(model.stripe_size)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        with contextlib.suppress(wedgeline.UnsavedFramesError):
            self.sender.close()

    def send_frames(self):
        return self.detector.stream_frames(self.sender, self.start_time)


def _wait_for_empty_receivers(client, model):
    while True:
        receivers = [receiver for receiver in client.get_status().receivers if receiver.is_up]
        if sum(receiver.health.used_bytes < 100e6 for receiver in receivers) == model.receiver_count:
            return
        time.sleep(0.2)


def _sample_cluster(client, stream, samples, stopped):
    for second in itertools.count(1):
        if stopped.wait(stream.start_time + second - time.monotonic()):
            return
        with contextlib.suppress(wedgeline.UnavailableError):
            status = client.get_status(timeout=0.9)
            run_status = next(run for run in status.runs if run.name == stream.run.name)
            healths = [receiver.health for receiver in status.receivers if receiver.health]
            samples.append(
                {
                    "second": second,
                    "gaps": len(stream.detector.failed_frames),
                    "resent_bytes": stream.sender.get_status().resent_bytes,
                    "backlog_wedges": run_status.backlog_wedge_count,
                    "single_copies": status.under_replicated_record_count,
                    "read_bytes": sum(health.read_bytes for health in healths),
                    "repaired_bytes": sum(health.repaired_bytes for health in healths),
                    "disk_read_bytes": sum(health.disk_read_bytes for health in healths),
                }
            )


def _summarize_wedges(model, run, wedge_indexes, start_time):
    """`wedge_indexes` are the whole wedges, and `start_time` is the Unix time of the first frame."""
    events = {index: run.get_wedge_history(index).events for index in wedge_indexes}
    commit_seconds = np.array(
        [max(event.event_time for event in events[index] if event.kind == "committed") for index in events]
    )
    commit_seconds -= start_time
    last_frame_seconds = (np.array(list(events)) + 1) * WEDGE_SIZE / model.frame_rate
    delays = commit_seconds - last_frame_seconds
    is_due = last_frame_seconds < model.seconds - model.wedge_seconds  # No worker could finish a later one in time.
    all_events = list(itertools.chain.from_iterable(events.values()))
    seconds = sorted(event.event_time - start_time for event in all_events if event.kind in ("granted", "committed"))
    bounds = model.fault_seconds, model.seconds
    return {
        "share_processed_in_stream": np.mean(commit_seconds < model.seconds),
        "share_of_due_processed_in_stream": np.mean(commit_seconds[is_due] < model.seconds),
        "result_delay_p50_s": np.median(delays),
        "result_delay_max_s": delays.max(),
        "longest_pause_s": np.diff(np.clip([bounds[0], *seconds, bounds[1]], *bounds)).max(),
        "lost_leases": len(all_events) - len(seconds),
    }


def _fit_slope(samples, key):
    """Return the trend of `key` for each second."""
    return np.polyfit([sample["second"] for sample in samples], [sample[key] for sample in samples], 1)[0]


def _summarize_repair(model, samples):
    """The limit of repair is the spare rate of the inbound links, each of which carries two copies of its frames."""
    repaired_bytes = [sample["repaired_bytes"] - samples[0]["repaired_bytes"] for sample in samples]
    if model.load >= 1 or repaired_bytes[-1] < model.receiver_rate:
        return {}
    # These are the times at which 2% and 98% were repaired.
    seconds = np.interp(
        np.array([0.02, 0.98]) * repaired_bytes[-1], repaired_bytes, [each["second"] for each in samples]
    )
    repair_rate = 0.96 * repaired_bytes[-1] / (seconds[1] - seconds[0])
    return {
        "repair_mb_s": repair_rate / 1e6,
        "repair_share_of_spare_link": repair_rate / (2 * (1 - model.load) * model.roofline),
    }


def _summarize_samples(model, samples):
    figures = {"final_backlog_wedges": samples[-1]["backlog_wedges"]}
    read_bytes, disk_read_bytes = (samples[-1][key] - samples[0][key] for key in ("read_bytes", "disk_read_bytes"))
    figures["share_read_from_disk"] = disk_read_bytes / max(read_bytes, 1)
    if seconds := [sample["second"] for sample in samples if sample["single_copies"]]:
        figures["two_copies_after_s"] = None if samples[-1]["single_copies"] else seconds[-1] - seconds[0] + 1
    figures |= _summarize_repair(model, samples)
    settled_second = max(model.fault_seconds, model.join_seconds or 0) + model.wedge_seconds
    if len(settled := [sample for sample in samples if sample["second"] >= settled_second]) > 1:
        figures["backlog_wedges_per_minute"] = 60 * _fit_slope(settled, "backlog_wedges")
        # A receiver's link carries one copy and one read for each frame. The bytes of repair count as reads.
        read_share = _fit_slope(settled, "read_bytes") / model.roofline
        if model.load < 1:
            figures["share_of_spare_link"] = (read_share - model.load) / (2 - 2 * model.load)
    return figures


def _check_results(model, stream):
    """Return the frames that no sender saved."""
    stream.run.finish(model.frame_count, timeout=120)
    stream.run.wait_until_complete(timeout=120, allow_gaps=True)
    detector = Detector(stream.detector.source, range(model.frame_count), Schedule())
    for gap in stream.run.get_status().gaps:
        detector.failed_frames.add_range(gap.first_frame, gap.last_frame + 1)
    own_gaps = [number for number in detector.failed_frames if number in stream.detector.frame_numbers]
    assert own_gaps == list(stream.detector.failed_frames), "the gaps are not the failed frames"
    Stream(stream.run, detector).check_results(allow_gaps=True)
    return detector.failed_frames


def run_trial(client, model, trial_index):
    """Return the figures of the trial, and its samples."""
    _wait_for_empty_receivers(client, model)
    time.sleep(POOL_POPULATION_SECONDS if trial_index == 0 or model.fault == "kill" else 0)
    frames = FrameSettings(frame_size=model.frame_size, max_frame_size=model.max_frame_size, seed=trial_index)
    integration = IntegrationSettings(frame_seconds=0, hit_seconds=0, sleep_seconds=model.wedge_seconds / WEDGE_SIZE)
    start_time = time.time() + START_DELAY
    metadata = frames.to_metadata() | integration.to_metadata()
    metadata |= {"start_time": start_time, "coordinator": client.get_status().coordinator}
    run = client.create_run(format_run_name(trial_index), "synthetic", metadata=metadata)
    samples, stopped = [], threading.Event()
    with PartitionStream(model, run, 0) as stream:
        threading.Thread(target=_sample_cluster, args=(client, stream, samples, stopped), daemon=True).start()
        summary = stream.send_frames()
        stopped.set()
        resent_bytes = stream.sender.get_status().resent_bytes_by_cause
    failed_frames, detector = _check_results(model, stream), stream.detector
    wedge_indexes = set(range(model.frame_count // WEDGE_SIZE))
    whole_indexes = wedge_indexes - {number // WEDGE_SIZE for number in failed_frames}
    for sample in samples:
        first, last = (round(second * detector.schedule.rate) for second in (sample["second"] - 1, sample["second"]))
        sample["max_latency_s"] = round(float(np.nanmax([0, *detector.latencies[first:last]])), 3)
    figures = {
        "offered_mb_s": model.load * model.roofline / 1e6,
        "gaps": len(failed_frames),
        "wedges": len(wedge_indexes),
        "broken_wedges": len(wedge_indexes - whole_indexes),
        "latency_p50_s": summary.latency_p50_seconds,
        "latency_p99_s": summary.latency_p99_seconds,
        "latency_max_s": summary.latency_max_seconds,
        "resent_share": sum(resent_bytes.values()) / summary.acknowledged_bytes,
        **{f"{cause}_share": size / summary.acknowledged_bytes for cause, size in resent_bytes.items()},
        **_summarize_samples(model, samples),
        **_summarize_wedges(model, run, whole_indexes, start_time),
    }
    run.delete(force=True)
    return {name: value and round(float(value), 3) for name, value in figures.items()}, samples
