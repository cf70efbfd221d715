"""A temporary cluster, and one measured stream of synthetic frames into it."""

import contextlib
import itertools
import math
import os
import random
import tempfile
import urllib.request
from dataclasses import dataclass
from pathlib import Path

from prometheus_client.parser import text_string_to_metric_families

import wedgeline
from wedgeline.cluster.local import LocalCluster
from wedgeline.sender.api import DEFAULT_BUFFER_BYTES
from wedgeline.synthetic.detector import Detector, DetectorSummary, Schedule
from wedgeline.synthetic.frames import FrameSettings
from wedgeline.synthetic.images import create_image_format, load_source
from wedgeline.synthetic.integration import IntegrationSettings, compute_result
from wedgeline.synthetic.pooled_frames import PooledFrameSource

NO_INTEGRATION_COST = IntegrationSettings(frame_seconds=0, hit_seconds=0)

_run_indexes = itertools.count()


def list_pids(cluster, role):
    return [node.pid for node in cluster.get_nodes() if node.role == role and node.pid]


def get_cpu_seconds(pids):
    fields = [Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split() for pid in pids]
    return sum(int(row[11]) + int(row[12]) for row in fields) / os.sysconf("SC_CLK_TCK")


def get_memory_bytes(pid, field="VmHWM"):
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) * 1024 for line in lines if line.startswith(field))


def sum_receiver_metric(cluster, name):
    total = 0
    for receiver in cluster.config.receivers:
        with urllib.request.urlopen(f"http://{receiver.host}:{receiver.metrics_port}/metrics") as response:
            families = text_string_to_metric_families(response.read().decode())
            total += next(s.value for f in families for s in f.samples if s.name == f"wedgeline_receiver_{name}")
    return total


@contextlib.contextmanager
def start_cluster(
    directory, receiver_count=6, worker_count=0, receiver_command=None, registry_directory=None, **settings
):
    """Yield (cluster, client). Delete the data afterwards."""
    with (
        tempfile.TemporaryDirectory(dir=directory, prefix="wedgeline-benchmark-") as path,
        contextlib.ExitStack() as stack,
    ):
        cluster = LocalCluster.create(path, receiver_count, worker_count, **settings)
        for node in cluster.config.registry_nodes if registry_directory else ():
            node.data_directory.symlink_to(stack.enter_context(tempfile.TemporaryDirectory(dir=registry_directory)))
        cluster.receiver_command = receiver_command or cluster.receiver_command
        with cluster, wedgeline.connect(cluster.config_path) as client:
            yield cluster, client
    os.sync()


@dataclass
class Stream:
    """A run, and the detector that fills it."""

    run: wedgeline.Run
    detector: Detector
    summary: DetectorSummary | None = None
    resent_bytes: int = 0

    @classmethod
    def create(
        cls,
        client,
        frame_count,
        frame_size=9_000_000,
        rate=math.inf,
        max_frame_size=None,
        burst_size=1,
        integration=NO_INTEGRATION_COST,
        images=None,
        **run_options,
    ):
        index = next(_run_indexes)
        frames = FrameSettings(frame_size=frame_size, max_frame_size=max_frame_size, seed=index, images=images)
        metadata = frames.to_metadata() | integration.to_metadata()
        run = client.create_run(
            f"benchmark-{index}",
            **{"processor": "synthetic", "image_format": create_image_format(frames), **run_options},
            metadata=metadata,
        )
        return cls(run, Detector(load_source(metadata), range(frame_count), Schedule(rate, burst_size)))

    def send_frames(self, **sender_options):
        """Stream every frame and finish the run. The registry must agree with what the sender was told."""
        with contextlib.suppress(wedgeline.UnsavedFramesError), self.run.open_sender(**sender_options) as sender:
            if isinstance(source := self.detector.source, PooledFrameSource):
                source.prepare_sender(sender, sender_options.get("buffer_bytes", DEFAULT_BUFFER_BYTES))
            self.summary = self.detector.stream_frames(sender)
            self.resent_bytes = sender.get_status().resent_bytes
        self.run.finish(self.summary.sent_frame_count)
        status = self.run.get_status()
        gap_numbers = [number for gap in status.gaps for number in range(gap.first_frame, gap.last_frame + 1)]
        assert gap_numbers == list(self.detector.failed_frames), "the gaps are not the failed frames"
        assert status.saved_frame_count == self.summary.acknowledged_frame_count
        return self.summary

    def check_frames(self, sample_count=50):
        frame_count = self.summary.sent_frame_count
        for number in random.Random(0).sample(range(frame_count), min(sample_count, frame_count)):
            expected = None if number in self.detector.failed_frames else bytes(self.detector.source.get_frame(number))
            assert self.run.read_frame(number) == expected, f"frame {number} differs"

    def check_results(self, allow_gaps=False):
        """Every wedge without a gap has the result that its frames determine."""
        status = self.run.wait_until_complete(timeout=120, allow_gaps=allow_gaps)
        wedge_size, results = self.run.wedge_size, list(self.run.iter_results())
        gap_wedge_indexes = {number // wedge_size for number in self.detector.failed_frames}
        assert sorted(r.wedge_index for r in results) == sorted(set(range(status.wedge_count)) - gap_wedge_indexes)
        self.check_payloads(results)

    def check_payloads(self, results):
        wedge_size = self.run.wedge_size
        for result in results:
            numbers = self.detector.frame_numbers[result.wedge_index * wedge_size :][:wedge_size]
            frames = ((number, self.detector.source.get_frame(number)) for number in numbers)
            assert result.payload == compute_result(frames, self.run.metadata), f"wedge {result.wedge_index} differs"
