"""`wedgeline simulate`."""

import math
import signal
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Annotated

import msgspec
from cyclopts import Parameter

from wedgeline.cli.assignments import parse_stages, read_attachments
from wedgeline.cli.common import (
    DEFAULT_TIMEOUT,
    EXIT_GAPS,
    SIZE,
    ClusterFile,
    ConnectTimeout,
    Duration,
    JsonFlag,
    Size,
    print_json,
)
from wedgeline.cli.partition import parse_partition
from wedgeline.cli.progress import show_progress
from wedgeline.cli.simulate_sls import SlsOptions, print_emission_delay, publish_sls_streams
from wedgeline.cli.terminal import escape_text, print_diagnostic
from wedgeline.client.client import DEFAULT_WEDGE_SIZE, connect
from wedgeline.errors import InvalidRequestError, UnsavedFramesError
from wedgeline.protocol.control import GapPolicy
from wedgeline.protocol.labels import parse_labels
from wedgeline.protocol.limits import MAX_FRAME_COUNT, validate_range
from wedgeline.protocol.records import iter_ranges
from wedgeline.sender.api import DEFAULT_BUFFER_BYTES, OverflowPolicy, Sender
from wedgeline.synthetic.detector import Detector, DetectorSummary, Schedule
from wedgeline.synthetic.frames import FrameSettings, ImageKind
from wedgeline.synthetic.images import ImageSource, create_source
from wedgeline.synthetic.integration import SYNTHETIC_PROCESSOR, IntegrationSettings
from wedgeline.synthetic.runs import create_or_resume_run, finish_if_last_sender, list_unsaved_frames
from wedgeline.units import format_duration, format_size

PROGRESS_INTERVAL = 0.2
_DEFAULT_INTEGRATION = IntegrationSettings()


def simulate_detector(
    run: str | None = None,
    /,
    *,
    frames: int,
    frame_size: Size = 9_000_000,
    max_frame_size: Annotated[int | None, SIZE] = None,
    images: ImageKind | None = None,
    repeat_crystals: Annotated[bool, Parameter(negative=())] = False,
    rate: float | None = None,
    burst_size: int = 1,
    seed: int = 0,
    hit_rate: float = _DEFAULT_INTEGRATION.hit_rate,
    frame_cost: Duration = _DEFAULT_INTEGRATION.frame_seconds,
    hit_cost: Duration = _DEFAULT_INTEGRATION.hit_seconds,
    frame_sleep: Duration = _DEFAULT_INTEGRATION.sleep_seconds,
    processor: str = SYNTHETIC_PROCESSOR,
    stage: Sequence[str] = (),
    attach: Sequence[str] = (),
    label: Sequence[str] = (),
    wedge_size: int = DEFAULT_WEDGE_SIZE,
    partition: str = "0/1",
    partition_block_size: int = 1,
    on_overflow: OverflowPolicy = "block",
    on_gap: GapPolicy = "wait",
    group_by: Sequence[str] = (),
    buffer: Size = DEFAULT_BUFFER_BYTES,
    stream_v2: Annotated[str | None, Parameter(name="--stream-v2")] = None,
    sls: SlsOptions | None = None,
    connect_timeout: ConnectTimeout = DEFAULT_TIMEOUT,
    cluster: ClusterFile = None,
    json: JsonFlag = False,
) -> int:
    """Stream synthetic frames at a fixed rate, then finish the run. The exit status is 3 if frames were not saved.

    Parameters
    ----------
    run
        The run to create. If it exists, only its missing frames are sent.
    frames
        The number of frames in the whole run.
    frame_size
        The size of each frame, or of the smallest with --max-frame-size.
    max_frame_size
        Vary the sizes log-uniformly up to this.
    images
        Send modelled diffraction images, as photon counts or raw ADC values. --frame-size is before compression.
    repeat_crystals
        With --images, repeat at most 16 crystals instead of computing one for each hit, to reach a higher rate.
    rate
        Frames per second, of all partitions together. Default: as fast as the cluster accepts them.
    burst_size
        Emit this many frames at once, at the same mean rate.
    seed
        Selects the content and sizes of the frames.
    hit_rate
        The fraction of frames that are hits.
    frame_cost
        CPU time of the synthetic processor for each frame.
    hit_cost
        Its minimum extra CPU time for a hit. The distribution has a heavy tail.
    frame_sleep
        Its idle time for each frame, to model more workers than there are cores.
    processor
        The processor that a new run names.
    attach
        NAME=FILE: an attachment for a new run and its stages. Repeatable.
    label
        KEY=VALUE: a label for the run, such as sample=lysozyme. Repeatable.
    stage
        NAME=PROCESSOR: with a new run, create the run RUN.NAME, in which PROCESSOR gets the hits. Repeatable.
    wedge_size
        Frames per wedge in a new run.
    partition
        I/N. Send only share I, from 0, of N. The last sender to end finishes the run.
    partition_block_size
        Consecutive frames in each block of a partition.
    on_overflow
        When the buffer is full, slow down, or refuse the frame and leave a gap as a real detector would.
    on_gap
        Whether a wedge of a new run waits for a refused frame, or is processed without it.
    group_by
        A key of the frames' metadata. The status of a new run counts frames, hits and crystals for each value. Repeat
        the option for several keys.
    buffer
        The size of the sender's buffer.
    stream_v2
        Use no cluster: bind this ZeroMQ endpoint and send one Stream V2 series of diffraction-like images.
        They can be indexed only with --images.
    """
    validate_range("--frames", frames, 0, MAX_FRAME_COUNT)
    schedule = Schedule(math.inf if rate is None else rate, burst_size)
    frame_settings = FrameSettings(
        frame_size=frame_size,
        max_frame_size=max_frame_size,
        seed=seed,
        images=images,
        distinct_crystals=images is not None and not repeat_crystals,
    )
    integration = IntegrationSettings(
        hit_rate=hit_rate, frame_seconds=frame_cost, hit_seconds=hit_cost, sleep_seconds=frame_sleep
    )
    share = parse_partition(partition, partition_block_size)
    stages = parse_stages(stage)
    attachments = read_attachments(attach)
    labels = parse_labels("--label", label)
    if (stream_v2 is not None or sls is not None) and (stages or attachments or labels):
        option = "--stage" if stages else "--attach" if attachments else "--label"
        mode = "--stream-v2" if sls is None else "--sls"
        raise InvalidRequestError(f"{option} does not apply to {mode}; give it to `wedgeline gateway`")
    if sls is not None:
        if run or stream_v2 or images or burst_size > 1 or max_frame_size is not None:
            raise InvalidRequestError(
                "a run name, --stream-v2, --images, --burst-size and --max-frame-size do not apply to --sls"
            )
        return publish_sls_streams(sls, frames, rate, seed, hit_rate, repeat_crystals, share, json)
    if stream_v2 is not None:
        if share.count > 1 or burst_size > 1 or max_frame_size is not None:
            raise InvalidRequestError("--partition, --burst-size and --max-frame-size do not apply to --stream-v2")
        return _emit_stream_v2(stream_v2, frames, rate, hit_rate, frame_settings, json)
    if run is None:
        raise InvalidRequestError("no run was named; use `wedgeline simulate RUN --frames N`")
    if rate is None and on_overflow == "refuse":
        raise InvalidRequestError("--on-overflow refuse needs --rate, because nothing else limits the rate")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with connect(cluster, connect_timeout) as client:
        target = create_or_resume_run(
            client,
            run,
            processor,
            wedge_size,
            frames,
            frame_settings,
            integration,
            on_gap,
            group_by,
            stages,
            attachments,
            labels,
        )
        source = create_source(frame_settings, IntegrationSettings.from_metadata(target.metadata).hit_rate)
        problem = None
        try:
            with target.open_sender(buffer, on_overflow, share, timeout=30) as sender:
                frame_numbers = list_unsaved_frames(target.get_status(), frames, share)
                own_schedule = Schedule(schedule.rate / share.count, -(-burst_size // share.count))
                detector = Detector(source, frame_numbers, own_schedule)
                summary = _stream_with_progress(detector, sender)
        except UnsavedFramesError as error:
            problem = str(error)
        finish_if_last_sender(target, frames, share)
        is_finished = target.get_status(gap_limit=0).is_finished
    if json:
        gaps = [{"first_frame": gap[0], "last_frame": gap[-1]} for gap in iter_ranges(detector.failed_frames)]
        print_json({"run": run, **msgspec.structs.asdict(summary), "gaps": gaps, "is_finished": is_finished})
    else:
        _print_summary(run, summary, is_finished, has_rate=rate is not None)
    if problem:
        print_diagnostic(f"error: {escape_text(problem)}; repeat the command to send them")
    return EXIT_GAPS if problem else 0


def _stream_with_progress(detector: Detector, sender: Sender) -> DetectorSummary:
    with ThreadPoolExecutor(1) as executor, show_progress("frames") as report_progress:
        streaming = executor.submit(detector.stream_frames, sender)
        try:
            while not wait([streaming], PROGRESS_INTERVAL).done:
                report_progress(detector.acknowledged_frame_count, len(detector.frame_numbers))
        finally:
            detector.stop()
        return streaming.result()


def _print_summary(run_name: str, summary: DetectorSummary, is_finished: bool, has_rate: bool) -> None:
    print(
        f"saved {summary.acknowledged_frame_count} frames ({format_size(summary.acknowledged_bytes)}) "
        f"in {format_duration(summary.elapsed_seconds)}: {summary.frames_per_second:.0f} frames/s, "
        f"{format_size(summary.bytes_per_second)}/s"
    )
    latencies = (summary.latency_p50_seconds, summary.latency_p99_seconds, summary.latency_max_seconds)
    if has_rate and summary.acknowledged_frame_count:
        median, p99, maximum = (format_duration(latency or 0) for latency in latencies)
        print(f"scheduled emission to acknowledgment: median {median}, p99 {p99}, max {maximum}")
    if has_rate:
        print_emission_delay(summary.max_emission_delay_seconds)
    print(f"run {run_name} is {'finished' if is_finished else 'open until the other partitions have been sent'}")


def _emit_stream_v2(
    endpoint: str, frame_count: int, rate: float | None, hit_rate: float, settings: FrameSettings, json: bool
) -> int:
    from wedgeline.synthetic.stream_v2 import CrystalSeries, SyntheticSeries, emit_series  # Needs the gateway extra.

    series = SyntheticSeries(frame_count, hit_rate=hit_rate, seed=settings.seed, has_user_data=True)
    if settings.images:
        source = ImageSource(settings, IntegrationSettings(hit_rate=hit_rate))
        row_count, column_count = source.image_format.shape
        series = CrystalSeries(frame_count, (row_count, column_count), has_user_data=True, source=source)
    with show_progress("images") as report_progress:
        report = emit_series(
            series, endpoint, rate, on_progress=lambda report: report_progress(report.sent_frame_count, frame_count)
        )
    if json:
        print_json(report)
    else:
        print(
            f"sent {report.sent_frame_count} images ({format_size(report.sent_bytes)}, {report.hit_count} hits) in "
            f"{format_duration(report.elapsed_seconds)}; dropped {report.dropped_frame_count} for a slow consumer"
        )
    return EXIT_GAPS if report.dropped_frame_count else 0
