"""The share of wedges that stay whole when a detector is faster than the receivers. Prints its figure last.

Only the second half of the run counts, because the buffers absorb the overload at first.
"""

import os
import sys
import threading
import time
from pathlib import Path

import cyclopts
import zmq

from benchmarks.discarding_receiver import DiscardingStore
from benchmarks.gateway import Messages, Workload, check_checksums
from benchmarks.harness import start_cluster
from wedgeline.config import load_config
from wedgeline.gateway.settings import GatewaySettings
from wedgeline.gateway.stream_service import Gateway
from wedgeline.protocol.records import ROW
from wedgeline.receiver.interpreter import SWITCH_VARIABLE
from wedgeline.receiver.server import serve_receiver

RECEIVER_COUNT = 6
RECEIVER_FRAME_RATE = 100
ROOFLINE = RECEIVER_COUNT * RECEIVER_FRAME_RATE / 2
WEDGE_SIZE = 100

app = cyclopts.App()


class RateLimitedStore(DiscardingStore):
    _rate_lock = threading.Lock()
    _next_time = 0.0

    def append(self, series, table, *arguments, **options):
        with self._rate_lock:
            self._next_time = (
                max(self._next_time, time.monotonic() - 0.05) + len(table) / ROW.size / RECEIVER_FRAME_RATE
            )
            time.sleep(max(self._next_time - time.monotonic(), 0))
        super().append(series, table, *arguments, **options)


@app.command(show=False)
def run_receiver(*, cluster: Path, name: str):
    os.environ[SWITCH_VARIABLE] = "0"  # The free-threaded interpreter lacks packages that this module imports.
    serve_receiver(load_config(cluster), name, RateLimitedStore)


@app.default
def run_benchmark(
    *,
    directory: Path = Path("/var/tmp"),
    load: float = 1.1,
    seconds: float = 90,
    frame_size: int = 600_000,
    buffer_seconds: float = 1.5,
):
    """`load` is the detector's rate as a multiple of what the receivers take."""
    command = [sys.executable, "-m", "benchmarks.gateway_overload", "run-receiver"]
    wedge_count = int(load * ROOFLINE * seconds / WEDGE_SIZE)
    with (
        start_cluster(directory, RECEIVER_COUNT, 0, command, receiver_settings={"buffer_pool": "256MiB"}) as (
            _,
            client,
        ),
        zmq.Context() as context,
        context.socket(zmq.PUSH) as push,
    ):
        push.bind("tcp://127.0.0.1:*")
        settings = GatewaySettings(
            endpoints=[push.last_endpoint.decode()],
            processor="none",
            name_template="overload",
            wedge_size=WEDGE_SIZE,
            buffer_bytes=int(buffer_seconds * ROOFLINE * frame_size),
        )
        gateway, messages = Gateway(client, settings), Messages(Workload(None, wedge_count * WEDGE_SIZE, frame_size, 1))
        (thread := threading.Thread(target=gateway.serve)).start()
        push.send(messages.series.encode_start())
        start_time, buffer = time.monotonic() + 1, bytearray(messages.template)
        for image_id in range(wedge_count * WEDGE_SIZE):
            time.sleep(max(start_time + image_id / (load * ROOFLINE) - time.monotonic(), 0))
            push.send(messages.set_image_id(buffer, image_id))
        push.send(messages.series.encode_end())
        offered_load = wedge_count * WEDGE_SIZE / (time.monotonic() - start_time) / ROOFLINE
        run = client.get_run("overload")
        while not (status := run.get_status()).is_finished:
            time.sleep(0.2)
        gateway.stop()
        thread.join()
        assert status.missing_frame_count == gateway.get_metrics()["gateway_dropped_frames_total"]
        check_checksums(client, run, messages, status.frame_count)
    broken_indexes = {
        index for gap in status.gaps for index in range(gap.first_frame // WEDGE_SIZE, gap.last_frame // WEDGE_SIZE + 1)
    }
    counted_indexes = set(range(wedge_count // 2, wedge_count))
    print(f"{status.saved_frame_count} of {status.frame_count} frames saved at {offered_load:.0%} load")
    print(f"{len(counted_indexes - broken_indexes) / len(counted_indexes):.1%} of {len(counted_indexes)} wedges whole")


if __name__ == "__main__":
    app()
