"""After a reset at any moment, the export and the archive together have every acknowledged frame.

The seed chooses the workload, the moments of a dump and of the reset, whether the registry's disks are lost first, and
whether the export goes into the archive. Frames are in flight during the reset, and an archiver is releasing others.
"""

import contextlib
import random
import signal
import time

import pytest

import wedgeline
from tests.support import wait_until
from tests.support.registry_loss import (
    RELEASING_SETTINGS,
    destroy_registry,
    open_directory,
    read_frames,
    run_releasing_archiver,
    start_empty_registry,
    wait_for_earlier_records,
)
from wedgeline.cli.registry import write_dump
from wedgeline.cluster_export.export import export_cluster
from wedgeline.cluster_export.purge import purge_cluster

WEDGE_SIZE = 5
MAX_STEP_COUNT = 25


class Workload:
    def __init__(self, client, generator, stack):
        self.client, self.generator, self.stack = client, generator, stack
        self.runs, self.senders = [], {}  # The runs that store frames, and the open senders by run name.
        self.sent_frames = {}  # By run name, the payload and the future of each frame number.

    def create_run(self):
        name = f"run-{len(self.runs)}"
        stages = [wedgeline.Stage("index", "index")] * self.generator.randrange(2)
        run = self.client.create_run(name, "find", WEDGE_SIZE, attachments={"mask": name.encode()}, stages=stages)
        self.runs.append(run)
        self.sent_frames[name] = {}
        self.open_sender(run)

    def open_sender(self, run):
        sender = self.senders[run.name] = run.open_sender(buffer_bytes=64 << 20)
        self.stack.callback(sender._abort)

    def send_frames(self, frame_count=None, frame_size=None):
        """Return the futures. One number in ten is skipped, which leaves a gap."""
        name = self.generator.choice(sorted(self.senders))
        frames, futures = self.sent_frames[name], []
        for _ in range(frame_count or self.generator.randint(1, 3 * WEDGE_SIZE)):
            number = max(frames, default=-1) + 1 + (frame_size is None and self.generator.random() < 0.1)
            payload = self.generator.randbytes(frame_size or self.generator.choice([100, 5_000, 70_000]))
            futures.append(self.senders[name].send_frame(number, payload))
            frames[number] = payload, futures[-1]
        return futures

    def replace_sender(self):
        run = self.client.get_run(self.generator.choice(sorted(self.senders)))
        self.senders.pop(run.name).close()
        self.open_sender(run)

    def finish_run(self):
        if len(self.senders) > 1:
            name = self.generator.choice(sorted(self.senders))
            self.senders.pop(name).close()
            self.client.get_run(name).finish()

    def process_wedge(self):
        if lease := self.client.claim_wedge(self.generator.choice(["find", "index"]), timeout=0):
            lease.commit(b"result")

    def reprocess_run(self):
        self.generator.choice(self.runs).reprocess(f"again-{self.generator.getrandbits(32)}")

    def take_step(self):
        steps = [self.create_run, self.replace_sender, self.finish_run, self.reprocess_run, self.process_wedge]
        self.generator.choice([*steps, *[self.send_frames] * 4])()

    def list_acknowledged_frames(self, name):
        frames = self.sent_frames[name].items()
        return {number: payload for number, (payload, future) in frames if future.done() and not future.exception()}


def assert_acknowledged_frames(workload, directories):
    for run in workload.runs:
        paths = [directory / run.name for directory in directories if (directory / run.name).exists()]
        frames = {number: payload for path in paths for number, payload in read_frames(path).items()}
        acknowledged_frames = workload.list_acknowledged_frames(run.name)
        lost_numbers = [number for number, payload in acknowledged_frames.items() if frames.get(number) != payload]
        assert not lost_numbers, f"acknowledged frames {lost_numbers} of {run.name} are in no directory"
        assert {"mask": run.name.encode()} in [open_directory(path).read_attachments() for path in paths]
        frame_count = open_directory(directories[0] / run.name).read_manifest().frame_count
        assert len(directories) > 1 or frame_count > max(acknowledged_frames, default=-1)


@pytest.mark.parametrize("seed", range(6))
def test_export_and_archive_have_every_acknowledged_frame(create_cluster, tmp_path, seed):
    generator = random.Random(seed)
    cluster = create_cluster(receiver_settings=RELEASING_SETTINGS)
    archive_path, dump_path = tmp_path / "archive", tmp_path / "old.dump"
    directories = [archive_path] if seed % 3 else [tmp_path / "export", archive_path]
    with contextlib.ExitStack() as stack:
        client = stack.enter_context(wedgeline.connect(cluster.config_path))
        archiver = stack.enter_context(run_releasing_archiver(cluster, archive_path))
        workload = Workload(client, generator, stack)
        workload.create_run()
        workload.send_frames(20, 1 << 20)
        wait_until(lambda: workload.runs[0].get_status().released_frame_count)
        step_count = generator.randint(1, MAX_STEP_COUNT)
        dump_index = generator.randrange(2 * step_count)
        for index in range(step_count):
            workload.take_step()
            if index == dump_index:
                write_dump(dump_path, cluster=cluster.config_path)
        time.sleep(generator.uniform(0, 0.3))
        if seed % 2:
            destroy_registry(cluster)
        else:
            archiver.send_signal(signal.SIGSTOP)
        for future in workload.send_frames(3 * WEDGE_SIZE, 70_000):  # No archiver gets these before the reset.
            future.result(60)
        workload.send_frames()
        start_empty_registry(cluster)
        archiver.send_signal(signal.SIGCONT)

    report = export_cluster(cluster.config, directories[0], None, dump_path if dump_path.exists() else None, 1)
    assert report.problems == []
    assert_acknowledged_frames(workload, directories)
    purge = purge_cluster(cluster.config, directories[0], job_count=1)
    assert (purge.remainders, purge.problems) == ([], [])
    assert_acknowledged_frames(workload, directories)
    wait_for_earlier_records(cluster, False)
