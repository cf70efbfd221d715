"""The cost of the coordinator's state machine for each commit and for a takeover, without sockets or etcd.

Run it under `python -m cProfile -s tottime -m benchmarks.scale.state_machine commits` for a profile.
"""

import multiprocessing
import os
import secrets
import time
from concurrent.futures import ProcessPoolExecutor

import cyclopts
import msgspec
import numpy as np

from benchmarks.harness import get_memory_bytes
from tests.unit.registry.harness import Harness
from wedgeline.config import Role
from wedgeline.protocol import control
from wedgeline.protocol.codec import PREFIX_SIZE, encode_value
from wedgeline.protocol.records import ROW_FIELDS, ObjectPointer
from wedgeline.registry.core import SendAnswer
from wedgeline.registry.model.packed_parts import ReadPart, WritePart

BATCH_SECONDS = 0.01


app = cyclopts.App()


@app.command(name="commits")
def measure_commits(worker_count: int = 10_000, commits_per_second: int = 3000, commit_count: int = 40_000):
    """Each worker claims, renews once and commits, in turn."""
    harness = Harness()
    admin, node = harness.create_client(), harness.active_node
    run = admin.create_run()
    for first_frame in range(0, (commit_count + worker_count) * 10, 50_000):
        admin.save_frames(run, range(first_frame, first_frame + 50_000), holders=())
    core, grants, cpu_seconds = node.core, {}, 0.0

    def run_batch(requests):
        nonlocal cpu_seconds
        fields = admin.registry_id, admin.seen_position
        calls = [(index, control.Call(1, *fields, msgspec.Raw(encode_value(request)))) for index, request in requests]
        harness.now += BATCH_SECONDS
        answers, start_time = [], time.process_time()
        for index, call in calls:
            core.advance_time(harness.now, harness.now)
            core.receive_call(-1 - index, Role.WORKER, call)
        while outputs := core.take_outputs():
            for output in outputs:
                if isinstance(output, SendAnswer):
                    answers.append(output)
                elif isinstance(output, ReadPart | WritePart):
                    harness.transfer_archive(node, output)
                else:
                    core.finish_store_request(output, harness.store.execute(output))
        cpu_seconds += time.process_time() - start_time
        for answer in answers:
            if isinstance(reply := control.answer_decoder.decode(answer.data[PREFIX_SIZE:]).reply, control.Grant):
                grants[-1 - answer.connection_id] = reply

    def create_claim(index):
        return index, control.ClaimWedge(secrets.token_hex(16), f"worker-{index}", "processor", "v1", 10, 5)

    for index in range(worker_count):
        run_batch([(index, control.Hello(f"client-{index}")), create_claim(index)])
        harness.now -= BATCH_SECONDS
    cpu_seconds, step = 0.0, round(commits_per_second * BATCH_SECONDS)
    for start in range(0, commit_count, step):
        requests = []
        for number in range(start, min(start + step, commit_count)):
            index, other_index = number % worker_count, (number + worker_count // 2) % worker_count
            grant, other = grants[index], grants[other_index]
            pointer = ObjectPointer.create(run.run_id, grant.token, b"result")
            requests += [
                (index, control.CommitResult(grant.wedge_index, pointer, {"hits": 1})),
                create_claim(index),
                (other_index, control.RenewLease(run.run_id, other.wedge_index, other.token)),
            ]
        run_batch(requests)
    assert admin.get_status(run).counters == {"hits": commit_count}
    print(f"{cpu_seconds / commit_count * 1e6:.1f} us a commit")


def load_state(values):
    """Return the CPU seconds and the resident bytes that a takeover adds, and the status of the run."""
    harness = Harness(node_count=0)
    harness.store.values = values
    start_time, start_bytes = time.process_time(), get_memory_bytes(os.getpid())
    harness.start_node("coordinator-0")
    seconds, byte_count = time.process_time() - start_time, get_memory_bytes(os.getpid()) - start_bytes
    client = harness.create_client()
    return seconds, byte_count, client.get_status(client.call(control.GetRun("run")))


@app.command(name="takeover")
def measure_takeover(frame_count: int = 24_000_000):
    """Report and process an open run, then load its keys in a new process."""
    harness = Harness()
    for receiver in harness.receivers:
        receiver.is_running = False
    client = harness.create_client()
    session_id = client.open_session(client.create_run(wedge_size=100))
    for first_frame in range(0, frame_count, 50_000):
        rows = np.ones(min(frame_count - first_frame, 50_000), ROW_FIELDS)
        rows["number"] = np.arange(first_frame, first_frame + len(rows))
        client.call(control.ReportFrames(session_id, rows.tobytes()))
        for _ in range(len(rows) // 100):
            client.commit_result(client.claim_wedge())
        harness.now += 0.05
        harness.active_node.core.advance_time(harness.now, harness.now)
        harness.archive_objects.clear()
    values = harness.store.values
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        seconds, byte_count, status = executor.submit(load_state, values).result()
    assert (status.saved_frame_count, status.watermark) == (frame_count, frame_count // 100)
    print(
        f"{len(values)} keys, {sum(map(len, values.values())) / 1e6:.1f} MB; loading took {seconds:.2f} s and "
        f"{byte_count / 1e6:.0f} MB; the first coordinator's process has {get_memory_bytes(os.getpid()) / 1e6:.0f} MB"
    )


if __name__ == "__main__":
    app()
