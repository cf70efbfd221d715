"""Ingest on separate hosts, alternating with raw TCP on the same hosts, and then the loss of a receiver at peak.

Start the registry nodes of a new cluster, `serve` on each receiver host and `send` on each sender host, in any order.
The senders synchronize through the cluster. Each prints the same figures, as lines of JSON.
"""

import itertools
import json
import random
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cyclopts
import numpy as np

import wedgeline
from benchmarks.scale.host_group import HostGroup, wait_for_run
from benchmarks.scale.raw_tcp import BlockTransport
from wedgeline.audit.verification import verify_run
from wedgeline.cli.partition import parse_partition
from wedgeline.protocol.placement import Placement
from wedgeline.synthetic.frames import FrameSettings, FrameSource

FRAME_SIZE = 9_000_000
WEDGE_SIZE = 100
WARM_UP_SECONDS = 3
FAILOVER_SECONDS = 5  # How long the stream continues after the kill.
RAW_PORT_OFFSET = 100

app = cyclopts.App()


def create_transport(config):
    return BlockTransport([(receiver.host, receiver.port + RAW_PORT_OFFSET) for receiver in config.receivers])


@app.command(name="serve")
def serve_receiver(cluster: Path, name: str):
    """Run receiver `name` and a raw TCP relay until the senders have ended. The first receiver gets the SIGKILL."""
    with wedgeline.connect(cluster, timeout=600) as client:
        node = client.config.get_receiver(name)
        bind_address = node.bind_host, node.port + RAW_PORT_OFFSET
        threading.Thread(target=create_transport(client.config).serve_forever, args=[bind_address], daemon=True).start()
        process = subprocess.Popen(
            [sys.executable, "-m", "wedgeline", "receiver", "serve", "--cluster", cluster, "--name", name]
        )
        try:
            if node == client.config.receivers[0]:
                time.sleep(wait_for_run(client, "kill").metadata["time"] - time.time())
            else:
                wait_for_run(client, "end.0", poll_seconds=2)
        finally:
            process.kill()
            process.wait()


class SenderHost(HostGroup):
    def __init__(self, client, partition, window):
        super().__init__(client, partition)
        self._window = window
        self._source = FrameSource(FrameSettings(frame_size=FRAME_SIZE))
        self._transport = create_transport(client.config)
        self._is_leader = partition.index == 0

    def stream_frames(self, send_frame, start_time, seconds):
        """Keep `window` frames in flight. Return a row (number, send time, acknowledgment time) for each frame."""
        first_numbers = itertools.count(self._partition.index * WEDGE_SIZE, self._partition.count * WEDGE_SIZE)
        numbers = itertools.chain.from_iterable(range(first, first + WEDGE_SIZE) for first in first_numbers)
        lock, rows = threading.Lock(), []

        def send_frames(_):
            while (send_time := time.time() - start_time) < seconds:
                with lock:
                    number = next(numbers)
                send_frame(number)
                rows.append((number, send_time, time.time() - start_time))

        time.sleep(max(start_time - time.time(), 0))
        with ThreadPoolExecutor(self._window) as executor:
            list(executor.map(send_frames, range(self._window)))
        return np.array(rows)

    def measure_raw_tcp(self, step, seconds):
        indexes = {receiver.name: index for index, receiver in enumerate(self._client.config.receivers)}
        placement = Placement(0, list(indexes), self._client.registry.get_membership())

        def send_frame(number):
            primary, secondary, *_ = placement.get_preference_list(number)
            self._transport.send_block(FRAME_SIZE, indexes[primary.name], indexes[secondary.name])

        rows = self.stream_frames(send_frame, self.agree_on_start_time(step), seconds)
        return {"GB/s": sum(self.exchange_values(f"{step}.end", rate=compute_rate(rows, seconds))["rate"])}

    def measure_ingest(self, step, seconds, is_failover=False):
        if self._is_leader:
            self._client.create_run(step, "none", WEDGE_SIZE)
        run = wait_for_run(self._client, step)
        with run.open_sender(partition=self._partition) as sender, ThreadPoolExecutor(1) as executor:
            start_time = self.agree_on_start_time(step)
            if is_failover and self._is_leader:
                self._client.create_run("kill", "none", metadata={"time": start_time + seconds})
                repair = executor.submit(self.measure_repair, run, start_time + seconds)
            rows = self.stream_frames(
                lambda number: sender.send_frame(number, self._source.get_frame(number)).result(),
                start_time,
                seconds + FAILOVER_SECONDS * is_failover,
            )
            resent_bytes = sender.get_status().resent_bytes
        reports = self.exchange_values(
            f"{step}.end",
            frame_count=len(rows),
            rate=compute_rate(rows, seconds),
            resent_bytes=resent_bytes,
            calm=describe_delays(rows, WARM_UP_SECONDS, seconds),
            failover=describe_delays(rows, seconds, seconds + FAILOVER_SECONDS) if is_failover else {},
            repair=repair.result() if is_failover and self._is_leader else {},
        )
        assert run.get_status(gap_limit=0).saved_frame_count == sum(reports["frame_count"])
        for number in random.sample(rows[:, 0].astype(int).tolist(), 3):
            assert run.read_frame(number) == self._source.get_frame(number), f"frame {number} differs"
        self.exchange_values(f"{step}.checked")
        if self._is_leader:
            assert not is_failover or verify_run(self._client, run).is_valid
            self.delete_run(run)
        figures = {
            "GB/s": sum(reports["rate"]),
            "resent share": sum(reports["resent_bytes"]) / sum(reports["frame_count"]) / FRAME_SIZE,
        }
        for phase in ("calm", "failover"):
            figures |= {f"{phase}: {key}": max(delays[key] for delays in reports[phase]) for key in reports[phase][0]}
        return figures | reports["repair"][0]

    def measure_repair(self, run, kill_time):
        time.sleep(kill_time - time.time() + self._client.config.repair_delay - 1)
        frame_count = run.get_status(gap_limit=0).under_replicated_frame_count
        while (status := run.get_status(gap_limit=0)).under_replicated_frame_count or status.uncounted_record_count:
            time.sleep(0.05)
        seconds = time.time() - kill_time - self._client.config.repair_delay
        return {"GB with one copy": frame_count * FRAME_SIZE / 1e9, "seconds to two copies after repair_delay": seconds}

    def delete_run(self, run):
        run.delete(force=True)
        while any(node.is_up and node.health.used_bytes > FRAME_SIZE for node in self._client.get_status().receivers):
            time.sleep(0.2)


def compute_rate(rows, seconds):
    frame_count = np.count_nonzero((rows[:, 2] > WARM_UP_SECONDS) & (rows[:, 2] <= seconds))
    return int(frame_count) * FRAME_SIZE / (seconds - WARM_UP_SECONDS) / 1e9


def describe_delays(rows, start, end):
    rows = rows[(rows[:, 2] > start) & (rows[:, 1] <= end)]
    times = np.sort([start, end, *rows[rows[:, 2] < end, 2]])
    return {
        "longest pause in acknowledgments s": float(np.diff(times).max()),
        "median latency s": float(np.median(rows[:, 2] - rows[:, 1])),
        "maximum latency s": float((rows[:, 2] - rows[:, 1]).max()),
    }


@app.command(name="send")
def send_partition(cluster: Path, partition: str, *, seconds: float = 15, repeats: int = 3, window: int = 16):
    """Run sender I/N, with `window` frames in flight. The last repeat ends with the kill of a receiver."""
    with wedgeline.connect(cluster, timeout=600) as client:
        host = SenderHost(client, parse_partition(partition, WEDGE_SIZE), window)
        while not all(receiver.is_up for receiver in client.get_status().receivers):
            time.sleep(1)
        time.sleep(5)  # The receivers fault their pools in.

        def print_figures(name, figures):
            figures = {key: round(value, 3) for key, value in figures.items()}
            print(json.dumps({"receivers": len(client.config.receivers), "name": name, **figures}), flush=True)

        for index in range(repeats):
            print_figures("raw TCP", host.measure_raw_tcp(f"tcp-{index}", seconds))
            print_figures("ingest", host.measure_ingest(f"ingest-{index}", seconds, index == repeats - 1))
        host.exchange_values("end")


if __name__ == "__main__":
    app()
