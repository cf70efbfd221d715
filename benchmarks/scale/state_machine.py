"""The cost of the coordinator's state machine for each commit and for a takeover, without sockets or etcd.

Run it under `python -m cProfile -s tottime -m benchmarks.scale.state_machine commits` for a profile.
"""

import itertools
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
from wedgeline.protocol.messages import Failure
from wedgeline.protocol.records import ROW_FIELDS, ObjectPointer
from wedgeline.registry.core import SendAnswer
from wedgeline.registry.model.packed_parts import ReadPart, WritePart

BATCH_SECONDS = 0.02
RESULT = bytes(100)


app = cyclopts.App()


class TimedCoordinator:
    """Runs batches of calls through the active core of a harness, and sums the CPU time of the core alone."""

    def __init__(self, harness, admin):
        self._harness, self._admin, self._node = harness, admin, harness.active_node
        self.cpu_seconds = 0.0

    def run_batch(self, requests, seconds=BATCH_SECONDS):
        """`requests` are pairs of a client index and a request. Return the replies, paired in the same way."""
        harness, core, answers = self._harness, self._node.core, []
        fields = self._admin.registry_id, self._admin.seen_position
        calls = [(index, control.Call(1, *fields, msgspec.Raw(encode_value(request)))) for index, request in requests]
        harness.now += seconds
        self.cpu_seconds -= time.process_time()
        for index, call in calls:
            core.advance_time(harness.now, harness.now)
            core.receive_call(-1 - index, Role.ADMIN if index == 0 else Role.WORKER, call)
        while outputs := core.take_outputs():
            for output in outputs:
                if isinstance(output, SendAnswer):
                    answers.append(output)
                elif isinstance(output, ReadPart | WritePart):
                    harness.transfer_archive(self._node, output)
                else:
                    self.cpu_seconds += time.process_time()
                    result = harness.store.execute(output)
                    self.cpu_seconds -= time.process_time()
                    core.finish_store_request(output, result)
        self.cpu_seconds += time.process_time()
        decode = control.answer_decoder.decode
        return [(-1 - answer.connection_id, decode(answer.data[PREFIX_SIZE:]).reply) for answer in answers]


@app.command(name="commits")
def measure_commits(
    slot_count: int = 10_000,
    slots_per_message: int = 1,
    wedge_count: int = 1,
    is_inline: bool = True,
    is_combined: bool = True,
    commits_per_second: int = 10_000,
    commit_count: int = 50_000,
):
    """Each slot in turn commits its wedges of 100 frames and claims further ones, while a sender reports as many.

    Parameters
    ----------
    slots_per_message
        This many slots share a client, and so an `UpdateLeases`.
    wedge_count
        Each claim asks for this many wedges.
    is_inline
        Otherwise each result needs a permit, and is an object on the receivers.
    is_combined
        Otherwise each request and each renewal is a call of its own.
    """
    harness = Harness()
    admin = harness.create_client()
    run = admin.create_run(wedge_size=100)
    harness.active_node.core.machine.state.locations.settle_records = lambda: None  # No receiver lists the frames.
    session_id, coordinator = admin.open_session(run), TimedCoordinator(harness, admin)
    client_count, frame_count = slot_count // slots_per_message, 0
    grants = {index: [] for index in range(1, client_count + 1)}  # Client 0 is the sender.

    def create_report(wedge_count):
        nonlocal frame_count
        rows = np.ones(100 * wedge_count, ROW_FIELDS)
        rows["number"] = np.arange(frame_count, frame_count := frame_count + len(rows))
        return 0, control.ReportFrames(session_id, rows.tobytes())

    def create_requests(index):
        requests = []
        for grant in grants[index]:
            pointer = ObjectPointer.create(run.run_id, grant.token, RESULT)
            requests += [] if is_inline else [control.PermitResult(grant.wedge_index, pointer)]
            requests += [control.CommitResult(grant.wedge_index, pointer, {"hits": 1}, payload=payload)]
        terms = "processor", "v1", 10, 0
        claims = [
            control.ClaimWedge(secrets.token_hex(16), f"worker-{index}/{slot}", *terms, wedge_count=wedge_count)
            for slot in range(slots_per_message)
        ]
        renewed, grants[index] = grants[index][::wedge_count], []
        if is_combined:
            update = control.UpdateLeases(requests, [grant.token for grant in renewed])
            return [(index, request) for request in (update, *claims)]
        renewals = [control.RenewLease(run.run_id, grant.wedge_index, grant.token) for grant in renewed]
        return [(index, request) for request in renewals + requests + claims]

    def run_batch(requests, seconds):
        for index, reply in coordinator.run_batch(requests, seconds):
            assert not isinstance(reply, Failure), reply
            if isinstance(reply, control.Grant):
                grants[index] += [reply, *reply.further_grants]

    payload, message_wedge_count = RESULT if is_inline else None, slots_per_message * wedge_count
    run_batch([(index, control.Hello(f"client-{index}")) for index in range(client_count + 1)], 0)
    run_batch([create_report(500)], 0)
    for index in grants:
        run_batch([create_report(message_wedge_count), *create_requests(index)], 0)
    coordinator.cpu_seconds, indexes, committed_count = 0.0, itertools.cycle(grants), 0
    message_count = max(round(commits_per_second * BATCH_SECONDS / message_wedge_count), 1)
    while committed_count < commit_count:
        requests = [create_report(message_count * message_wedge_count)]
        for index in itertools.islice(indexes, min(message_count, client_count)):
            committed_count += len(grants[index])
            requests += create_requests(index)
        run_batch(requests, message_count * message_wedge_count / commits_per_second)
    assert harness.active_node.core.machine.state.runs[run.run_id].counters == {"hits": committed_count}
    print(f"{coordinator.cpu_seconds / committed_count * 1e6:.1f} us a wedge")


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
