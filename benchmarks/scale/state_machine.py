"""The CPU cost of the coordinator's state machine for each commit, without sockets or etcd.

Run it under `python -m cProfile -s tottime -m benchmarks.scale.state_machine` for a profile.
"""

import secrets
import time

import cyclopts
import msgspec

from tests.unit.registry.harness import Harness
from wedgeline.config import Role
from wedgeline.protocol import control
from wedgeline.protocol.codec import PREFIX_SIZE, encode_value
from wedgeline.protocol.records import ObjectPointer
from wedgeline.registry.core import SendAnswer
from wedgeline.registry.packed_parts import ReadPart, WritePart

BATCH_SECONDS = 0.01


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


if __name__ == "__main__":
    cyclopts.run(measure_commits)
