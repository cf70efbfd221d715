"""Prints where the time of a qualification went, as Markdown, and checks the pixels that the workers decoded.

The input has one directory for each host, with the output of `qualify record` and the `host.samples` of `host_probe`.
"""

import collections
import json
from pathlib import Path

import cyclopts
import numpy as np

from wedgeline.qualification import history
from wedgeline.qualification.capacity.verdict import compute_lag_growth
from wedgeline.qualification.evidence import load_evidence
from wedgeline.qualification.scenario import load_scenario
from wedgeline.synthetic.detector import Schedule
from wedgeline.synthetic.images import load_source

LAST_COUNT = 3  # This many of the last machines or wedges of a phase are described.
REPAIR_KEY = "receiver_repaired_bytes_total"
MIN_REPAIR_BYTES = 50e6  # A receiver that has repaired less has copied only metadata.


def print_table(title, header, rows):
    print(f"\n### {title}\n")
    for row in [header, ["---"] * len(header), *rows]:
        print("|", " | ".join(f"{cell:.3f}" if isinstance(cell, float) else str(cell) for cell in row), "|")


def describe_distribution(name, values, percentiles):
    values = list(values)
    return [name, len(values), *(np.percentile(values, percentiles).tolist() if values else [])]


class Host:
    """The cumulative counters of one host. Times count from the first frame."""

    def __init__(self, path, origin_time):
        self._samples = [json.loads(line) for line in history.read_file(path).splitlines()]
        self.name, self.role, self._origin_time = path.parent.name, self._samples[0]["role"], origin_time

    def get_series(self, key):
        samples = [(each["time"] - self._origin_time, each[key]) for each in self._samples if key in each]
        return np.array(samples).reshape(-1, 2).T

    def compute_totals(self, key):
        """Return the times and the values of a counter. A restart resets it, so a fall counts as no growth."""
        times, values = self.get_series(key)
        return times, np.cumsum(np.diff(values, prepend=values[:1]).clip(0))

    def compute_growth(self, key, start, end):
        times, totals = self.compute_totals(key)
        return float(np.diff(np.interp([start, end], times, totals))[0]) if len(times) else 0.0

    def find_growth_time(self, key, start, amount):
        """Return when the counter had grown by `amount` since `start`, or None if it never did."""
        times, totals = self.compute_totals(key)
        return min(times[totals >= np.interp(start, times, totals) + amount].tolist(), default=None)

    def find_repair_end(self, end):
        """The last percent is left out, because copies of the run's metadata arrive at any time."""
        byte_count = self.compute_growth(REPAIR_KEY, 0, end)
        return self.find_growth_time(REPAIR_KEY, 0, 0.99 * byte_count) if byte_count > MIN_REPAIR_BYTES else None

    def find_verification_end(self, start):
        """Return when the disk had been read for as many bytes as the receiver stored at `start`."""
        return self.find_growth_time(
            "disk_read_bytes", start, np.interp(start, *self.get_series("receiver_used_bytes"))
        )

    def compute_cpu_seconds(self, start, end):
        def sum_growth(*keys):
            return sum(self.compute_growth(key, start, end) for key in keys)

        busy_seconds = sum_growth("user", "nice", "system", "irq", "softirq")
        return {
            "Computing": sum_growth("process_user"),
            "System calls": sum_growth("process_system"),
            "Network stack and other processes": busy_seconds - sum_growth("process_user", "process_system"),
            "Waiting for the disk": sum_growth("iowait"),
            "Waiting for the hypervisor": sum_growth("steal"),
            "Idle": sum_growth("idle"),
        }


class Trial:
    """The first run of a qualification. Times count from its first frame."""

    def __init__(self, directory):
        evidence = load_evidence(directory)
        self.scenario = load_scenario(next(directory.rglob("scenario.toml")))
        self.run, self.origin_time = evidence.runs[0], evidence.list_events(history.Planned)[0].origin_time
        self.hosts = [Host(path, self.origin_time) for path in sorted(directory.rglob("host.samples*"))]
        self.worker_hosts = {
            path.name.partition(".")[0]: path.relative_to(directory).parts[0]
            for path in directory.rglob("logs/worker-*.log*")
        }
        self.sends = np.sort(self.run.get_sends(), order="number")
        self.acknowledgments = self.sends[self.sends["outcome"] == history.Outcome.OK]
        self.saved_times = np.zeros(self.sends["number"][-1] // self.scenario.load.wedge_size + 1)
        wedge_indexes = self.sends["number"] // self.scenario.load.wedge_size
        np.maximum.at(self.saved_times, wedge_indexes, self.sends["completion_time"] - self.origin_time)
        self.grants = {grant.token: grant for grant in self.run.list_events(history.Granted)}
        self.attempts = collections.defaultdict(list)  # The attempts of each worker, in order.
        for worker, attempt in self.run.list_entries(history.AttemptTimed):
            self.attempts[worker].append(attempt)
        attempts = {(worker, each.wedge_index): each for worker in self.attempts for each in self.attempts[worker]}
        self.results = [  # Each accepted commit of a worker, with that worker and its attempt.
            (commit, worker, attempts[worker, commit.wedge_index])
            for worker, commit in self.run.list_entries(history.CommitCompleted)
            if commit.outcome == history.Outcome.OK and worker in self.attempts
        ]
        self.results.sort(key=lambda result: result[0].time)
        self.end_time = self.results[-1][0].time - self.origin_time

    def get_emission_time(self, wedge_index):
        load = self.scenario.load
        last_number = min((wedge_index + 1) * load.wedge_size, load.frame_count) - 1
        return Schedule(load.frame_rate, load.burst_size).get_emission_seconds(last_number)

    def list_hosts(self, role):
        return [host for host in self.hosts if host.role == role]

    def list_processing_end_times(self):
        end_times = {self.worker_hosts[worker]: commit.time for commit, worker, _ in self.results}
        return [end_time - self.origin_time for end_time in end_times.values()]


def compute_backlog_trends(trial):
    """Return the growth of the lag of the acknowledgments and of the results, as `qualify capacity` defines it."""
    emission_times = np.array([trial.get_emission_time(index) for index in range(len(trial.saved_times))])
    result_times = np.full(len(emission_times), np.inf)
    for commit in trial.run.list_events(history.CommitCompleted):
        if commit.outcome == history.Outcome.OK:
            result_times[commit.wedge_index] = commit.time - trial.origin_time
    return [
        compute_lag_growth(emission_times, done_times, emission_times[-1])
        for done_times in (trial.saved_times, result_times)
    ]


def print_duration(trial):
    least_time = max(
        trial.get_emission_time(attempt.wedge_index) + attempt.end_time - attempt.read_end_time
        for _, _, attempt in trial.results
    )
    rows = [
        [
            "Frames acknowledged; not acknowledged",
            len(trial.acknowledgments),
            len(trial.sends) - len(trial.acknowledgments),
        ],
        ["GB of one copy", float(trial.acknowledgments["size"].sum(dtype=np.float64) / 1e9), ""],
        ["Last result; its least time, with the same processing times", trial.end_time, least_time],
        ["Backlog trend of ingest; of the workers", *compute_backlog_trends(trial)],
    ]
    print_table("Duration", ["Figure", "Value", ""], rows)


def print_phases(trial):
    origin_time, groups = trial.origin_time, trial.scenario.list_workers()
    receivers, audit_time = trial.list_hosts("receiver"), trial.run.audit.end_time - origin_time
    first_grant_times = {}
    for worker, grant in trial.run.list_entries(history.Granted):
        if worker in trial.attempts and (start := groups[int(worker.removeprefix("worker-"))].start):
            first_grant_times.setdefault(worker, grant.end_time - origin_time - start)
    phases = {
        "Senders: last acknowledgment": [
            sender.sends["completion_time"].max() - origin_time for sender in trial.run.senders
        ],
        "Worker hosts: last result": trial.list_processing_end_times(),
        "Joining workers: first grant, from the join": first_grant_times.values(),
        "Receivers: repair": filter(None, (host.find_repair_end(audit_time) for host in receivers)),
        f"Receivers: verification, from {audit_time:.0f} s": filter(
            None, (host.find_verification_end(audit_time) for host in receivers)
        ),
    }
    rows = [describe_distribution(name, times, [50, 90, 100]) for name, times in phases.items()]
    print_table("Phases, in seconds", ["Phase", "Count", "50%", "90%", "Last"], rows)


def print_requests(trial):
    origin_time, sends = trial.origin_time, trial.acknowledgments
    claim_seconds, wakeup_seconds = [], []
    # A grant's `start_time` is the time of its worker's previous grant. The claim begins when that attempt ends.
    claim_times = {
        (worker, trial.grants[each.token].end_time): attempt.end_time for each, worker, attempt in trial.results
    }
    for commit, worker, _ in trial.results:
        grant, saved_time = trial.grants[commit.token], trial.saved_times[commit.wedge_index] + origin_time
        if claim_time := claim_times.get((worker, grant.start_time)):
            (wakeup_seconds if saved_time > claim_time else claim_seconds).append(
                grant.end_time - max(saved_time, claim_time)
            )
    attempts = [attempt for _, _, attempt in trial.results]
    delays = np.array(
        [commit.time - origin_time - trial.get_emission_time(commit.wedge_index) for commit, _, _ in trial.results]
    )
    sleep_seconds = np.array([attempt.end_time - attempt.read_end_time for attempt in attempts])
    is_late = np.array([attempt.start_time - origin_time > 0.75 * trial.end_time for attempt in attempts])
    requests = {
        "Emission to acknowledgment": sends["latency"],
        "Of that, before the call of the sender": sends["latency"] - (sends["completion_time"] - sends["send_time"]),
        "Claim of a wedge that is saved already": claim_seconds,
        "Last acknowledgment to the grant, for a waiting claim": wakeup_seconds,
        "Fetch: waiting for the frames of a wedge": [attempt.fetch_seconds for attempt in attempts],
        "Decoding and hashing a wedge": [
            each.read_end_time - each.start_time - each.fetch_seconds for each in attempts
        ],
        "Commit": [commit.time - attempt.end_time for commit, _, attempt in trial.results],
        "Last frame to result": delays,
        "The same in the last quarter of the run": delays[is_late],
        "The same, less the modelled integration": (delays - sleep_seconds)[is_late],
    }
    rows = [describe_distribution(name, seconds, [50, 99, 100]) for name, seconds in requests.items()]
    print_table("Requests, in seconds", ["Request", "Count", "Median", "p99", "Maximum"], rows)


def print_resent_bytes(trial):
    sizes = collections.Counter()
    for sender in trial.run.senders:
        sizes.update(sender.closed.resent_bytes_by_cause if sender.closed else {})
    frame_bytes = trial.acknowledgments["size"].sum(dtype=float)
    rows = [[cause, round(size / 1e6), f"{size / frame_bytes:.2%}"] for cause, size in sizes.most_common()]
    print_table("Copies that senders sent again", ["Cause", "MB", "Share of the frames' bytes"], rows)


def print_shares(trial):
    end_time = np.percentile(trial.list_processing_end_times(), 90)
    rows = []
    for role in sorted({host.role for host in trial.hosts}):
        hosts, seconds = trial.list_hosts(role), collections.Counter()
        for host in hosts:
            seconds.update(host.compute_cpu_seconds(0, end_time))
        rates = [
            round(sum(host.compute_growth(key, 0, end_time) for host in hosts) / end_time / 1e6)
            for key in ("received_bytes", "sent_bytes", "disk_written_bytes", "disk_read_bytes")
        ]
        shares = [f"{value / seconds.total():.1%}" for value in seconds.values()]
        rows.append([role, len(hosts), round(seconds.total() / end_time), *shares, *rates])
    header = ["Role", "Hosts", "Cores", *seconds, "MB/s in", "MB/s out", "MB/s written", "MB/s read"]
    print_table(f"CPU time of the first {end_time:.0f} s", header, rows)

    seconds = collections.Counter()
    for attempts in trial.attempts.values():
        previous_end_time = attempts[0].start_time
        for attempt in attempts:
            saved_time = trial.saved_times[attempt.wedge_index] + trial.origin_time
            ready_time = np.clip(saved_time, previous_end_time, attempt.start_time)
            seconds["Waiting for the detector"] += ready_time - previous_end_time
            seconds["Waiting for a grant"] += attempt.start_time - ready_time
            seconds["Waiting for frames"] += attempt.fetch_seconds
            seconds["Decoding and hashing"] += attempt.read_end_time - attempt.start_time - attempt.fetch_seconds
            seconds["Modelled integration"] += attempt.end_time - attempt.read_end_time
            previous_end_time = attempt.end_time
    print_table(
        "Time of the workers", list(seconds), [[f"{value / seconds.total():.1%}" for value in seconds.values()]]
    )


def print_last_ones(trial):
    rows = []
    for commit, _, attempt in trial.results[-LAST_COUNT:]:
        emission_time = trial.get_emission_time(commit.wedge_index)
        times = attempt.start_time, attempt.read_end_time, attempt.end_time, commit.time
        steps = np.diff([emission_time, trial.saved_times[commit.wedge_index], *np.subtract(times, trial.origin_time)])
        rows.append([commit.wedge_index, emission_time, *steps.tolist()])
    header = ["Wedge", "Emitted", "Acknowledgment", "Grant", "Fetch and decoding", "Integration", "Commit"]
    print_table("The last wedges, in seconds", header, rows)

    rows = []
    for host in trial.list_hosts("receiver"):
        if end_time := host.find_repair_end(trial.run.audit.end_time - trial.origin_time):
            seconds = host.compute_cpu_seconds(0, end_time)
            shares = [seconds[name] / sum(seconds.values()) for name in ("Waiting for the hypervisor", "Idle")]
            rows.append([end_time, host.compute_growth(REPAIR_KEY, 0, end_time) / 1e9, *shares])
    if rows:
        labelled_rows = [["Median", *np.median(rows, axis=0).tolist()]]
        labelled_rows += [["Among the last", *row] for row in sorted(rows)[-LAST_COUNT:]]
        print_table(
            "The last receivers to repair", ["Receiver", "End", "GB", "Stolen share", "Idle share"], labelled_rows
        )


def check_pixels(trial):
    load = trial.scenario.load
    settings = load.create_frame_settings(trial.scenario.seed, 0)
    source, digests = load_source(settings.to_metadata()), {}

    def get_digest(frame_number):
        image = source.get_image(frame_number)  # The source keeps each of its few arrays, so the id is a key.
        if id(image) not in digests:
            digests[id(image)] = history.compute_frame_digest(image.data)
        return digests[id(image)]

    for _, _, attempt in trial.results:
        numbers = range(load.frame_count)[attempt.wedge_index * load.wedge_size :][: load.wedge_size]
        expected_digest = history.compute_pixels_digest(map(get_digest, numbers))
        assert attempt.pixels_digest == expected_digest, f"the pixels of wedge {attempt.wedge_index} differ"
    print(f"\nThe workers decoded the pixels that were sent, in all {len(trial.results)} wedges that they committed.")


def print_report(directory: Path):
    """Print the tables of the qualification in `directory`."""
    trial = Trial(directory)
    sections = print_duration, print_phases, print_requests, print_resent_bytes, print_shares, print_last_ones
    for print_section in sections:
        print_section(trial)
    if trial.scenario.load.images:
        check_pixels(trial)


if __name__ == "__main__":
    cyclopts.run(print_report)
