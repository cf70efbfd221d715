"""Model senders and workers, against a real coordinator on a virtual clock."""

from tests.unit.registry.harness import Harness
from wedgeline.protocol import control

STEP = 0.25
WEDGE_SIZE = 100


class ModelSender:
    def __init__(self, harness, name, wedge_rate, expected_frame_count, skipped_offset, processor):
        self.harness, self.client = harness, harness.create_client()
        run_id = self.client.call(control.ReserveRun(name, 0)).run_id
        request = control.CreateRun(run_id, name, processor, WEDGE_SIZE, b"{}", {}, expected_frame_count, None)
        self.run = self.client.call(request)
        self.session_id = self.client.open_session(self.run)
        self.wedge_rate, self.skipped_offset = wedge_rate, skipped_offset
        self.position, self.send_time = 0.0, harness.now

    def send_frames(self):
        start = round(self.position)
        self.position += (self.harness.now - self.send_time) * self.wedge_rate * WEDGE_SIZE
        self.send_time = self.harness.now
        numbers = [
            number for number in range(start, round(self.position)) if number % WEDGE_SIZE != self.skipped_offset
        ]
        self.harness.store_frames(self.run, self.session_id, numbers)
        self.client.report_frames(self.session_id, numbers)


class Beamline:
    def __init__(self):
        self.harness = Harness()
        self.admin = self.harness.create_client()
        self.senders, self.run = [], None
        self.workers = {}  # The outcome of each worker's claim, and the time at which its wedge ends.
        self.get_duration = lambda grant: 1.0
        self.get_error = lambda grant: None
        self.get_counters = lambda grant: {}
        self.get_read_seconds = lambda grant: 0.0
        self.harness.advance_time(7)

    def start_run(
        self, wedge_rate=1.0, expected_frame_count=None, skipped_offset=None, name="run", processor="processor"
    ):
        self.senders.append(
            ModelSender(self.harness, name, wedge_rate, expected_frame_count, skipped_offset, processor)
        )
        self.run = self.senders[-1].run
        return self.senders[-1]

    def close_sender(self):
        sender = self.senders.pop()
        sender.client.report_frames(sender.session_id, is_final=True)

    def finish_run(self):
        self.close_sender()
        self.admin.finish_run(self.run)

    def add_workers(self, count):
        for _ in range(count):
            self._claim_wedge(self.harness.create_client())

    def kill_workers(self, count):
        for worker in list(self.workers)[:count]:
            worker.disconnect()
            del self.workers[worker]

    def _claim_wedge(self, worker):
        self.workers[worker] = (worker.send(worker.format_claim(wait_seconds=60, duration=600)), None)

    def _advance_worker(self, worker):
        outcome, end_time = self.workers[worker]
        if isinstance(outcome.reply, control.NoWork):
            self._claim_wedge(worker)
        elif end_time is not None and end_time <= self.harness.now + STEP / 2:
            if error := self.get_error(outcome.reply):
                worker.release_lease(outcome.reply, error)
            else:
                grant = outcome.reply
                worker.commit_result(
                    grant, counters=self.get_counters(grant), read_seconds=self.get_read_seconds(grant)
                )
            self._claim_wedge(worker)
        outcome, end_time = self.workers[worker]
        if isinstance(outcome.reply, control.Grant) and end_time is None:
            self.workers[worker] = (outcome, self.harness.now + self.get_duration(outcome.reply))

    def advance_time(self, seconds):
        """Return the status of the latest run after each second."""
        statuses = []
        for _ in range(seconds):
            for _ in range(round(1 / STEP)):
                self.harness.advance_time(STEP)
                for sender in self.senders:
                    sender.send_frames()
                for worker in self.workers:
                    self._advance_worker(worker)
            statuses.append(self.admin.get_status(self.run))
        return statuses

    def start_healthy_run(self, **options):
        self.add_workers(3)
        sender = self.start_run(**options)
        assert {status.health for status in self.advance_time(6)} == {"ok"}
        return sender


def list_title_changes(statuses):
    titles = [status.findings[0].title for status in statuses]
    return [title for previous, title in zip([None, *titles], titles, strict=False) if title != previous]
