"""Rates and time series of a history. Times are seconds from the first frame of the first run."""

import msgspec
import numpy as np

from wedgeline.qualification import history
from wedgeline.qualification.evidence import SEND_FIELDS, Evidence, Sends
from wedgeline.qualification.history import Outcome


class Latencies(msgspec.Struct):
    """From the scheduled emission of a frame to its acknowledgment."""

    p50: float
    p99: float
    maximum: float


class Sample(msgspec.Struct):
    """One second. The status fields repeat their latest value if no status was read in it."""

    time: int
    frames_per_second: int
    bytes_per_second: int
    latency: Latencies | None
    saved_frame_count: int  # This field and the next three are sums over the runs.
    completed_wedge_count: int
    watermark: int
    backlog_wedge_count: int
    worker_count: int


class FaultMark(msgspec.Struct):
    description: str
    detail: str
    start_time: float
    end_time: float


class Rates(msgspec.Struct):
    """Means over the time from the first send to the last acknowledgment."""

    seconds: float
    frames_per_second: float
    bytes_per_second: float
    wedges_per_second: float
    latency: Latencies | None
    max_backlog_wedge_count: int
    max_worker_count: int
    read_back_bytes_per_second: float


class Timeline(msgspec.Struct):
    origin_time: float  # Unix time.
    rates: Rates
    faults: list[FaultMark]
    samples: list[Sample]


def _summarize_latencies(sends: Sends) -> Latencies | None:
    latencies = sends["latency"][~np.isnan(sends["latency"])]
    return Latencies(*np.percentile(latencies, [50, 99, 100]).tolist()) if len(latencies) else None


def _build_samples(evidence: Evidence, sends: Sends, origin_time: float) -> list[Sample]:
    statuses = [status for run in evidence.runs for status in run.list_events(history.StatusRead)]
    statuses.sort(key=lambda status: status.end_time, reverse=True)
    end_time = max([*sends["completion_time"][-1:], *(status.end_time for status in statuses[:1])], default=origin_time)
    bounds = np.searchsorted(sends["completion_time"], origin_time + np.arange(int(end_time - origin_time) + 2))
    latest: dict[str, history.StatusRead] = {}
    samples, worker_count = [], 0
    for second in range(len(bounds) - 1):
        while statuses and statuses[-1].end_time < origin_time + second + 1:
            status = statuses.pop()
            latest[status.run], worker_count = status, status.worker_count
        window = sends[bounds[second] : bounds[second + 1]]
        samples.append(
            Sample(
                second,
                len(window),
                int(window["size"].sum(dtype=np.float64)),
                _summarize_latencies(window),
                sum(status.saved_frame_count for status in latest.values()),
                sum(status.completed_wedge_count for status in latest.values()),
                sum(status.watermark for status in latest.values()),
                sum(status.backlog_wedge_count for status in latest.values()),
                worker_count,
            )
        )
    return samples


def build_timeline(evidence: Evidence) -> Timeline | None:
    """Return None if no frame was acknowledged."""
    plans = evidence.list_events(history.Planned)
    sends = np.concatenate([np.empty(0, SEND_FIELDS), *(run.get_sends() for run in evidence.runs)])
    sends = sends[sends["outcome"] == Outcome.OK]
    if not plans or not len(sends):
        return None
    sends = sends[np.argsort(sends["completion_time"], kind="stable")]
    origin_time = plans[0].origin_time
    samples = _build_samples(evidence, sends, origin_time)
    seconds = float(sends["completion_time"][-1] - sends["send_time"].min())
    audits = [run.audit for run in evidence.runs if run.audit]
    payload_audits = [audit for audit in audits if audit.has_read_payloads]
    audit_seconds = sum(audit.end_time - audit.status.end_time for audit in payload_audits)
    rates = Rates(
        seconds,
        len(sends) / seconds,
        float(sends["size"].sum(dtype=np.float64)) / seconds,
        sum(len(audit.results) for audit in audits) / seconds,
        _summarize_latencies(sends),
        max((sample.backlog_wedge_count for sample in samples), default=0),
        max((sample.worker_count for sample in samples), default=0),
        sum(audit.byte_count for audit in payload_audits) / audit_seconds if audit_seconds else 0.0,
    )
    faults = [
        FaultMark(event.description, event.detail, event.start_time - origin_time, event.end_time - origin_time)
        for event in sorted(evidence.list_events(history.FaultInjected), key=lambda event: event.start_time)
    ]
    return Timeline(origin_time, rates, faults, samples)
