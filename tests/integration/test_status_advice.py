"""Each command that status advises about finishing, gaps and exclusion does what it says when it is pasted."""

import contextlib
import os
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import wedgeline
from tests.support import run_cli, wait_until

COMMAND = re.compile(r"`wedgeline (run (?:finish|exclude|reprocess) [^`]*)`")
SENDER_SOURCE = """
import os, signal, sys, wedgeline
config_path, name, index, count, ending = sys.argv[1:]
partition = wedgeline.Partition(int(index), int(count))
with wedgeline.connect(config_path).get_run(name).open_sender(partition=partition) as sender:
    for number in range(int(index), 15, int(count)):
        sender.send_frame(number, b"frame")
    sender.flush()
    os.kill(os.getpid(), getattr(signal, ending))
    signal.pause()
"""
FINISH_EARLY, CONFIRM = "run finish RUN --stopped-early", "run finish RUN --frame-count 15"
# The expected count, the signal that stops the sender of each partition, the earlier commands, and the expected advice.
SITUATIONS = {
    "interrupted": (100_000, ["SIGINT"], [], [FINISH_EARLY]),
    "interrupted-and-finished": (100_000, ["SIGINT"], ["run finish RUN"], [FINISH_EARLY]),
    "interrupted-at-the-end": (15, ["SIGINT"], [], ["run finish RUN"]),
    "killed": (None, ["SIGKILL"], [], ["run finish RUN", CONFIRM]),
    "killed-early": (100_000, ["SIGKILL"], [], [FINISH_EARLY, CONFIRM]),
    "killed-and-finished": (100_000, ["SIGKILL"], ["run finish RUN"], [FINISH_EARLY, CONFIRM]),
    "paused": (100_000, ["SIGSTOP"], [], [f"{FINISH_EARLY} --force", CONFIRM]),
    "interrupted-partitions": (100_000, ["SIGINT", "SIGINT"], [], [FINISH_EARLY]),
    "unstarted-partition": (None, ["SIGINT", None], ["run finish RUN"], [FINISH_EARLY, "run exclude RUN --gaps"]),
    "killed-partition": (None, ["SIGKILL", None], ["run finish RUN --frame-count 15"], ["run exclude RUN --gaps"]),
}


def paste_command(cluster, run, command):
    result = run_cli(*shlex.split(command.replace("RUN", run.name)), cluster=cluster, expected_status=None)
    assert result.returncode in (0, 3), result.stderr


def process_wedges(client, run):
    while lease := client.claim_wedge(run.name, timeout=0):
        lease.commit(b"result")
    return run.get_status()


def follow_advice(cluster, client, run):
    """Paste the first command of status until the run is complete, and return the commands."""

    def find_outcome():
        status = process_wedges(client, run)
        return COMMAND.search(" ".join(finding.detail for finding in status.findings)) or status.is_complete

    commands = []
    while (match := wait_until(find_outcome, 60)) is not True and len(commands) < 4:
        commands.append(match[1].replace(run.name, "RUN"))
        paste_command(cluster, run, commands[-1])
    return commands


def run_situation(cluster, client, name):
    """Return the advised commands, and the counts that they have led to."""
    expected_frame_count, endings, earlier_commands, _ = SITUATIONS[name]
    run = client.create_run(f"advice-{name}", f"advice-{name}", 10, expected_frame_count=expected_frame_count)
    with contextlib.ExitStack() as stack:
        for index, ending in enumerate(endings):
            if ending:
                arguments = map(str, (cluster.config_path, run.name, index, len(endings), ending))
                process = stack.enter_context(subprocess.Popen([sys.executable, "-c", SENDER_SOURCE, *arguments]))
                stack.callback(process.kill)
                os.waitid(os.P_PID, process.pid, os.WEXITED | os.WSTOPPED | os.WNOWAIT)
        if "SIGKILL" in endings:
            wait_until(lambda: run.get_status().lost_sender_count, 60)
        for command in earlier_commands:
            paste_command(cluster, run, command)
        commands = follow_advice(cluster, client, run)
    status = run.get_status()
    return commands, status.frame_count, status.completed_frame_count == status.saved_frame_count


def test_advised_commands_complete_the_run_with_exactly_the_frames_that_were_taken(shared_cluster, client):
    """The situations run at once, because status reports some of them only after 10 s without a frame."""
    with ThreadPoolExecutor(len(SITUATIONS)) as executor:
        outcomes = dict(
            zip(SITUATIONS, executor.map(partial(run_situation, shared_cluster, client), SITUATIONS), strict=True)
        )
    assert outcomes == {name: (situation[-1], 15, True) for name, situation in SITUATIONS.items()}


def test_advised_reprocessing_covers_late_frames(shared_cluster, client):
    run = client.create_run("advice-late", "advice-late", 10)
    for numbers in (range(5), range(5, 20)):
        with run.open_sender() as sender:
            sender.send_frames(numbers.start, [b"frame"] * len(numbers))
        run.finish(may_lack_last_frames=True)
        process_wedges(client, run)
    run.finish(20)
    [command] = COMMAND.findall(run.get_status().summary)
    paste_command(shared_cluster, run, command.replace("NEW", "advice-late-again"))
    process_wedges(client, run)
    assert client.get_run("advice-late-again").wait_until_complete(60).completed_frame_count == 20


def test_advised_reprocessing_excludes_a_frame_that_has_a_result(shared_cluster, client):
    run = client.create_run("advice-excluded", "advice-excluded", 10)
    with run.open_sender() as sender:
        sender.send_frames(0, [b"frame"] * 10)
    process_wedges(client, run)
    refusal = run_cli("run", "exclude", run.name, "--frames", 5, cluster=shared_cluster, expected_status=1).stderr
    [command] = COMMAND.findall(refusal)
    with ThreadPoolExecutor() as executor:
        claim = executor.submit(client.claim_wedge, run.name, timeout=60)
        paste_command(shared_cluster, run, command.replace("NEW", "advice-excluded-again").replace("FRAMES", "5"))
        assert claim.result().excluded_frames == [5]


def test_exclusion_of_the_gaps_of_a_stage_advises_that_of_its_parent(shared_cluster, client):
    run = client.create_run("advice-stage", "advice-stage", 10, stages=[wedgeline.Stage("index", "advice-stage")])
    with run.open_sender() as sender:
        sender.send_frames(1, [b"frame"] * 9)
    run.finish()
    [command] = COMMAND.findall(
        run_cli("run", "exclude", "advice-stage.index", "--gaps", cluster=shared_cluster).stdout
    )
    paste_command(shared_cluster, run, command)
    process_wedges(client, run)
    assert client.get_run("advice-stage.index").wait_until_complete(60).completed_frame_count == 9
