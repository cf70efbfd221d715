"""A log that blocks, or whose reader has exited."""

import fcntl
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from wedgeline.log_stream import MAX_QUEUED_BYTES, LogStream

TIMEOUT = 120
LINE = "x" * 9999 + "\n"
LINE_COUNT = 2 * MAX_QUEUED_BYTES // len(LINE)
LOGGING_PROGRAM = """
import logging, os, warnings
from wedgeline.observability import configure_logging
configure_logging("node", %s)
for index in range(2000):
    logging.info("record", extra={"index": index})
"""


def create_stream(descriptor):
    return LogStream(descriptor, lambda byte_count: f"dropped {byte_count}", 0.01)


@pytest.mark.parametrize("flags", [0, os.O_NONBLOCK])
def test_blocked_log_keeps_a_bounded_queue_and_reports_the_dropped_bytes(flags):
    read_end, write_end = os.pipe()
    fcntl.fcntl(write_end, fcntl.F_SETFL, flags)
    stream = create_stream(write_end)
    for _ in range(LINE_COUNT):
        stream.write(LINE)
    written_bytes = 0
    with open(read_end) as pipe, open(write_end, "wb"):
        while (line := pipe.readline()) == LINE:
            written_bytes += len(line)
        assert stream.wait_until_written(TIMEOUT)
    assert MAX_QUEUED_BYTES - len(LINE) < written_bytes < MAX_QUEUED_BYTES + (1 << 20)
    assert line == f"dropped {LINE_COUNT * len(LINE) - written_bytes}\n"


def test_output_of_a_child_leaves_space_for_records_in_a_blocked_log():
    read_end, write_end = os.pipe()
    stream = create_stream(write_end)
    for _ in range(LINE_COUNT):
        stream.write_child_output(LINE.encode())
    stream.write("record " + LINE)
    with open(read_end) as pipe, open(write_end, "wb"):
        assert next(line for line in pipe if line != LINE) == "record " + LINE
        assert pipe.readline().startswith("dropped ")
        assert stream.wait_until_written(TIMEOUT)


def test_records_of_concurrent_threads_are_whole_and_in_order(tmp_path):
    with (tmp_path / "log").open("w") as file, ThreadPoolExecutor(4) as executor:
        stream = create_stream(file.fileno())
        list(executor.map(lambda name: [stream.write(f"{name} {index}\n") for index in range(200)], "abcd"))
        assert stream.wait_until_written(TIMEOUT)
    lines = (tmp_path / "log").read_text().splitlines()
    for name in "abcd":
        assert [line for line in lines if line[0] == name] == [f"{name} {index}" for index in range(200)]


@pytest.mark.parametrize("is_closed", [False, True])
def test_process_works_and_exits_with_a_blocked_or_closed_log(is_closed):
    program = LOGGING_PROGRAM % 0.1 + "warnings.warn('text')\nprint('done')"
    read_end, write_end = os.pipe()
    with open(read_end) as pipe, open(write_end, "wb"):
        if is_closed:
            pipe.close()
        assert subprocess.check_output([sys.executable, "-c", program], stderr=write_end, timeout=TIMEOUT) == b"done\n"


def test_sigkill_loses_no_record_of_a_working_log():
    program = LOGGING_PROGRAM % TIMEOUT + "os.kill(os.getpid(), 9)"
    log = subprocess.run([sys.executable, "-c", program], capture_output=True, timeout=TIMEOUT).stderr
    assert [json.loads(line)["index"] for line in log.splitlines()] == list(range(2000))
