"""Runs the real gateway, from its parser to its writers, on a schedule of messages, with no thread and no real clock.

A schedule is text. The step `1:B3` delivers image 3 of series B on connection 1; `s` in place of the id is the start
message, and `e` the end message. `1:!B3` loses that message with an interruption of the connection, and `1:?B3`
without one. The other steps are `wait=SECONDS`, `stop` (SIGTERM and a restart), `kill` (SIGKILL and a restart), and
`down` and `up` for the cluster. The host that reads endpoint b for the leader stops at `leave=b`, is killed at
`crash=b`, and also ends with the leader. It joins again at `join=b`, or before its next message.
"""

import contextlib
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace
from unittest import mock

import cbor2

from tests.unit.gateway.fake_cluster import FakeClient
from wedgeline.gateway.messages import ConnectionEnded, MessageParser
from wedgeline.gateway.settings import GatewaySettings
from wedgeline.gateway.stream_service import Gateway

SILENCE_TIMEOUT = 60
DATE = datetime(2026, 2, 10, tzinfo=UTC)


@dataclass(frozen=True)
class Scenario:
    schedule: str
    armed_counts: dict[str, int]  # By series, each of which is one capital letter.
    endpoints: str = "a"  # One letter for each connection.
    has_repeated_ids: bool = False
    date_kind: str = "series"  # What `series_date` is the time of: "series", "image" or "none".
    store_only_labels: str = ""
    # Other hosts read them. Their connections are the last ones in `endpoints`. Host "A" shares the endpoint "a".
    joined_endpoints: str = ""

    def encode_message(self, label, kind):
        fields = {"series_id": 1, "series_unique_id": "same" if self.has_repeated_ids else label}
        date = DATE + timedelta(seconds=10 * ord(label))
        if kind == "s":
            user_data = {"label": label, "store_only": label in self.store_only_labels}
            fields |= {"arm_date": date + timedelta(seconds=0.2), "number_of_images": self.armed_counts[label]}
            return cbor2.dumps({"type": "start", **fields, "user_data": user_data})
        if kind == "e":
            return cbor2.dumps({"type": "end", **fields})
        if self.date_kind != "none":
            fields["series_date"] = date + timedelta(milliseconds=int(kind) * (self.date_kind == "image"))
        return cbor2.dumps({"type": "image", **fields, "image_id": int(kind), "data": {"a": (label + kind).encode()}})


@dataclass
class Outcome:
    runs: list
    delivered: set[str] = field(default_factory=set)  # Messages such as "Bs" and "B3" that reached a gateway.
    killed: set[str] = field(default_factory=set)  # Those that a gateway had not stored when it was killed.
    buffered_bytes: int = 0
    has_unrecorded_readers: bool = False  # A leader with joined readers ended before any run was created.


def get_start_label(run):
    return run.metadata["user_data"]["label"] if "start.cbor" in run.attachments else None


def list_images(run):
    """Return the images of `run` as text such as "B3", by frame number."""
    frames = run.frame_set.frames
    return {number: cbor2.loads(frames[number])["data"]["a"].decode() for number in sorted(frames)}


def list_stored_messages(runs):
    images = {image for run in runs for image in list_images(run).values()}
    return images | {f"{get_start_label(run)}s" for run in runs}


class SynchronousPool:
    """In place of `WriterPool`: runs each writer until it is idle, except while the cluster is down."""

    def __init__(self):
        self.running, self._writers = {}, []
        self.is_cluster_down = False

    def list_writers(self):
        return list(self._writers)

    def add_writer(self, writer):
        self._writers.append(writer)

    def start_writers(self):
        for writer in () if self.is_cluster_down else self._writers:
            if writer.is_runnable():
                writer.save_series(lambda: True)

    def collect_saved_writers(self):
        saved_writers = [writer for writer in self._writers if writer.is_saved]
        self._writers = [writer for writer in self._writers if not writer.is_saved]
        return saved_writers


class Simulation:
    client_class = FakeClient
    run_creation_module = "wedgeline.gateway.run_creation"

    def __init__(self, scenario):
        self._scenario, self._client, self._now = scenario, self.client_class(), 0.0
        self._outcome = Outcome(self._client.runs)

    def run_schedule(self):
        """Return the outcome after the schedule, a long silence and SIGTERM."""
        with contextlib.ExitStack() as stack:
            for target, replacement in {
                "wedgeline.gateway.writer.IDLE_INTERVAL": 0,
                "wedgeline.gateway.writer.RETRY_DELAY": None,  # An unexpected error then ends the simulation.
                "logging.Logger.isEnabledFor": lambda *_: False,
                f"{self.run_creation_module}.register_run": FakeClient.register_run,
                f"{self.run_creation_module}.Run": lambda registry, records, run: run,
                **self._get_grant_replacements(),
            }.items():
                stack.enter_context(mock.patch(target, replacement))
            self._start_gateway()
            for name in self._scenario.joined_endpoints:
                self._join_host(name)
            for step in [*self._scenario.schedule.split(), "up", f"wait={3 * SILENCE_TIMEOUT}"]:
                self._execute_step(step)
            self._finish_abandoned_runs()
            self._stop_gateway()
        self._outcome.buffered_bytes = self._gateway.get_metrics()["gateway_buffered_bytes"]
        return self._outcome

    def _start_gateway(self):
        own_names = self._scenario.endpoints.rstrip(self._scenario.joined_endpoints)
        self._connections = dict(enumerate(range(len(own_names))))  # The tracker's index, by that of the schedule.
        settings = GatewaySettings(
            endpoints=[f"tcp://{name}:1" for name in own_names],
            **({"is_listening": True} if self._scenario.joined_endpoints else {}),
            processor="processor",
            name_template="{series_unique_id}",
            silence_timeout=SILENCE_TIMEOUT,
        )
        self._gateway = gateway = Gateway(self._client, settings)
        source = SimpleNamespace(is_silent=False, is_reachable=True, check_link=lambda: None)
        gateway._sources = [source] * len(settings.endpoints)
        gateway._pool, gateway._advance_clock = SynchronousPool(), lambda: self._now

    def _get_grant_replacements(self):
        """Each run of `FakeClient` is bound at once, and always fits."""
        return {
            "wedgeline.gateway.grant_pool.GrantPool.start_run": staticmethod(FakeClient.start_run),
            "wedgeline.gateway.earlier_runs.wait_for_earlier_runs": lambda _: None,
            "wedgeline.gateway.abandoned.wait_for_earlier_runs": lambda _: None,
            "wedgeline.gateway.space_check.SpaceCheck.request_free_space": lambda *_: None,
        }

    def _join_host(self, name):
        for index, other_name in enumerate(self._scenario.endpoints):
            if other_name == name and index not in self._connections:
                self._connections[index] = self._gateway._tracker.open_connection(f"tcp://{name.lower()}:1")
                self._gateway._missing_series.open_connection(self._connections[index])

    def _end_host(self, name, is_killed):
        for index in [index for index in self._connections if self._scenario.endpoints[index] == name]:
            connection = self._connections.pop(index)
            self._gateway._remote_sources[connection] = SimpleNamespace(is_drained=not is_killed)
            self._gateway.remove_source(connection)

    def _finish_abandoned_runs(self):
        for run in self._gateway._finisher._list_open_runs():
            self._gateway._finisher._finish_if_abandoned(run)

    def _has_new_series(self):
        return self._gateway._has_passed_earlier_series()

    def _restart_gateway(self):
        self._outcome.has_unrecorded_readers |= bool(self._scenario.joined_endpoints) and not self._outcome.runs
        self._start_gateway()

    def _stop_gateway(self):
        self._gateway._pool.is_cluster_down = False
        self._gateway._tracker.close_all()
        for _ in range(len(self._gateway._pool.list_writers()) + 1):
            self._gateway._handle_tick()
        assert not self._gateway._pool.list_writers(), "a writer never ends"

    def _execute_step(self, step):
        gateway, outcome = self._gateway, self._outcome
        if step in ("down", "up"):
            gateway._pool.is_cluster_down = step == "down"
        elif step == "stop":
            self._stop_gateway()
            self._restart_gateway()
        elif step == "sigterm":  # The readers are drained and end before the `stop` that follows.
            gateway.stop()
        elif step == "kill":
            outcome.killed |= outcome.delivered - list_stored_messages(outcome.runs)
            self._restart_gateway()
        elif step.startswith("join="):
            self._join_host(step[-1])
        elif step.startswith(("leave=", "crash=")):
            self._end_host(step[-1], is_killed=step.startswith("crash="))
        elif step.startswith("wait="):
            start_time, seconds, elapsed = self._now, float(step.removeprefix("wait=")), 0.0
            while elapsed < seconds:
                elapsed = min(elapsed + (0.5 if elapsed < 3 else 10), seconds)
                self._now = start_time + elapsed
                gateway._handle_tick()
            if self._has_new_series() and not gateway._pool.is_cluster_down:
                self._finish_abandoned_runs()
        elif ":?" not in step:
            connection, message = step.split(":")
            if message.startswith("!"):
                events = [ConnectionEnded()]
            else:
                outcome.delivered.add(message)
                events = MessageParser().parse_messages([self._scenario.encode_message(message[0], message[1:])])
            self._join_host(self._scenario.endpoints[int(connection)])
            gateway.offer_events(self._connections[int(connection)], events, may_wait=False)
