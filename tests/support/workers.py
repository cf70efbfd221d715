"""Real worker processes that run `scripted_processor`, and runs for them."""

import os
import secrets
import shutil
import subprocess
from pathlib import Path

import wedgeline
from tests.support import WEDGELINE_COMMAND, list_log_events, run_cli, wait_until
from wedgeline.cluster.node_process import list_child_pids

WEDGE_SIZE = 2


def get_payload(frame_number):
    return b"<frame %d>" % frame_number


def assert_results_are_correct(run):
    status = run.wait_until_complete(timeout=120)
    results = sorted(run.iter_results(), key=lambda result: result.wedge_index)
    assert [result.wedge_index for result in results] == list(range(status.wedge_count))
    assert b"".join(result.payload for result in results) == b"".join(map(get_payload, range(status.frame_count)))
    assert status.counters == {"frames": status.frame_count}


def list_event_kinds(run, wedge_index):
    return [event.kind for event in run.get_wedge_history(wedge_index).events]


class WorkerProcess(subprocess.Popen):
    def __init__(self, command, log_path, **options):
        self.log_path = log_path
        with log_path.open("wb") as log:
            super().__init__(command, stderr=log, **options)

    def list_events(self, name):
        return list_log_events(self.log_path, name)

    def wait_for_events(self, name, count=1):
        wait_until(lambda: len(self.list_events(name)) >= count, description=f"{name} in {self.log_path}")
        return self.list_events(name)

    def list_child_pids(self):
        return list_child_pids(self.pid)


class WorkerPool:
    """Its processor name is unique, so that tests can share a cluster. Leaving the `with` block kills the workers."""

    def __init__(self, cluster, directory):
        self.cluster, self.directory = cluster, directory
        self.client = wedgeline.connect(cluster.config_path)
        self.name = f"processor_{secrets.token_hex(4)}"
        self.processor = f"{self.name}:process"
        shutil.copy(Path(__file__).with_name("scripted_processor.py"), directory / f"{self.name}.py")
        self._workers = []

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        for worker in self._workers:
            worker.kill()
            worker.wait()
        self.client.close()

    def create_run(self, wedge_count, actions=None, attachments=None, is_finished=True, **metadata):
        """`actions` maps a wedge index to a function of `scripted_processor` and its argument."""
        metadata["actions"] = {str(index): action for index, action in (actions or {}).items()}
        run = self.client.create_run(f"run-{secrets.token_hex(4)}", self.processor, WEDGE_SIZE, metadata, attachments)
        with run.open_sender() as sender:
            sender.send_frames(0, map(get_payload, range(wedge_count * WEDGE_SIZE)))
        if is_finished:
            run.finish()
        return run

    def start_worker(self, *options, launcher=(), **environment):
        command = [*launcher, *WEDGELINE_COMMAND, "worker", "--processor", self.processor, *map(str, options)]
        environment = os.environ | {"WEDGELINE_CLUSTER": str(self.cluster.config_path)} | environment
        log_path = self.directory / f"worker-{len(self._workers)}.log"
        self._workers.append(WorkerProcess(command, log_path, cwd=self.directory, env=environment))
        return self._workers[-1]

    def run_worker(self, *options, **keywords):
        keywords.setdefault("cluster", self.cluster)
        return run_cli("worker", "--processor", self.processor, *options, cwd=self.directory, **keywords)

    def fix_processor(self):
        """Make every action end or be skipped."""
        (self.directory / "fixed").touch()

    def wait_for_processor_pids(self):
        """Return the pids of the child and its program, once an attempt is in `wait_until_fixed`."""
        path = self.directory / "pids"
        wait_until(path.exists)
        return [int(pid) for pid in path.read_text().split()]
