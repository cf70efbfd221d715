"""The reader role: polls status, results and frames while the runs are live."""

import random
import time

from wedgeline import Run
from wedgeline.qualification import history
from wedgeline.qualification.context import Context, describe_result, read_status

GAP_LIMIT = 8
LISTING_SECONDS = 1.0
READ_TIMEOUT = 5.0


class Reader:
    def __init__(self, context: Context, index: int) -> None:
        self._context, self._record = context, context.recorder.record
        self._generator = random.Random(f"{context.scenario.seed}/reader/{index}")
        self._cursors: dict[str, int] = {}
        self._drained_run_names: set[str] = set()

    def poll_forever(self) -> None:
        while True:
            runs = self._context.list_data_runs()
            listing_time = time.monotonic()
            while time.monotonic() - listing_time < LISTING_SECONDS:
                for run in runs:
                    if run.name not in self._drained_run_names or self._generator.random() < 0.1:
                        with self._context.tolerate_outage(run.name):
                            self._poll_run(run)
                time.sleep(self._context.scenario.readers.interval * self._generator.uniform(0.5, 1.5))

    def _poll_run(self, run: Run) -> None:
        status, event = read_status(run, GAP_LIMIT)
        self._record(event)
        if status.is_drained:
            self._drained_run_names.add(run.name)
        wedge_index = self._generator.choice(
            [max(status.watermark - 1, 0), status.watermark, self._generator.randrange(status.wedge_count + 1)]
        )
        start_time = time.time()
        result = run.get_result(wedge_index, READ_TIMEOUT)
        self._record(
            history.ResultRead(
                run.name, start_time, time.time(), wedge_index, describe_result(result) if result else None
            )
        )
        start_time, after = time.time(), self._cursors.get(run.name, 0)
        if results := [describe_result(result) for result in run.iter_results(after, timeout=READ_TIMEOUT)]:
            self._record(history.ResultsListed(run.name, start_time, time.time(), after, results))
            self._cursors[run.name] = results[-1].cursor
            number = results[-1].wedge_index * run.wedge_size + self._generator.randrange(run.wedge_size)
            number = min(number, self._context.scenario.load.frame_count - 1)
            payload = run.read_frame(number, READ_TIMEOUT)
            digest = None if payload is None else history.compute_frame_digest(payload)
            self._record(history.FrameRead(run.name, number, digest))
