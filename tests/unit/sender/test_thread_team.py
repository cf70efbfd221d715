"""A preempted thread is modelled by a call that blocks, on a thread of the team, until the test lets it continue."""

import ctypes
import os
import random
import subprocess
import sys
import threading
import weakref
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from tests.support import wait_until
from wedgeline.formats.image_format import ImageFormat
from wedgeline.sender import images
from wedgeline.sender.native import thread_team
from wedgeline.sender.native.primitives import get_function_address
from wedgeline.sender.native.team_kernels import JobKind, Team
from wedgeline.sender.native.thread_team import Job, ThreadTeam, copy_buffer, pin_memory, release_finished_jobs
from wedgeline.sender.pool import FramePool
from wedgeline.transport.shared_memory import get_address

TIMEOUT = 60
TeamFunction = ctypes.CFUNCTYPE(*[ctypes.c_int64] * 7)


class Preemption:
    """Wraps `function`. The first call on a thread of the team blocks, and the creator's calls wait until one has."""

    def __init__(self, function):
        self._wrapped, self._caller_id = function, threading.get_ident()
        self.is_blocked, self.may_continue, self._has_ended = (threading.Event() for _ in range(3))
        self._function = TeamFunction(self._make_call)
        self.address = get_function_address(self._function)

    def _make_call(self, *arguments):
        if threading.get_ident() == self._caller_id:
            self.is_blocked.wait(TIMEOUT)
        elif not self.is_blocked.is_set():
            self.is_blocked.set()
            self.may_continue.wait(TIMEOUT)
            result = self._wrapped(*arguments)
            self._has_ended.set()
            return result
        return self._wrapped(*arguments)

    def finish_late_call(self):
        self.may_continue.set()
        assert self._has_ended.wait(TIMEOUT)
        wait_until(lambda: release_finished_jobs() or not self.count_retained_jobs())

    def count_retained_jobs(self):
        return sum(self.address in job.words for job, _ in thread_team._retained_jobs.copy().values())


@pytest.fixture
def team(monkeypatch):
    """A team whose one thread sleeps, so that the next job wakes it."""
    team = ThreadTeam(2)
    team.fields[Team.MEAN_CALL_TIME] = 10**7  # Such long calls deserve every thread.
    for module in (thread_team, images):
        monkeypatch.setattr(module, "load_thread_team", lambda: team)
    wait_until(lambda: team.fields[Team.SLEEPING_COUNT] == 1)
    return team


def create_image(seed):
    return np.random.default_rng(seed).poisson(3, (1024, 1024)).astype("u2")


@pytest.mark.parametrize("size", [1, 2 << 20, 9_000_001])
@pytest.mark.parametrize("offset", [0, 13])
def test_copy_takes_a_read_only_source_of_any_size(size, offset):
    source, target = os.urandom(size), bytearray(offset + size + 1)
    copy_buffer(memoryview(target)[offset:-1], memoryview(source))
    assert target == bytes(offset) + source + b"\0"


@pytest.mark.parametrize("thread_count", [1, 4])
@pytest.mark.parametrize("has_owners", [False, True])
def test_each_piece_of_concurrent_jobs_is_copied_before_its_job_returns(thread_count, has_owners):
    team = ThreadTeam(thread_count)

    def run_jobs(seed):
        generator = random.Random(seed)
        for piece_count in list(range(1, 20)) * 20:
            size = generator.choice([1, 255, 256, 321, 16 << 10])
            source = bytearray(generator.randbytes(piece_count * size))
            target, expected = bytearray(len(source)), bytes(source)
            addresses = range(get_address(source), get_address(source) + len(source), size)
            job, owners = team.create_copy_job(piece_count), (source, target) if has_owners else None
            team.copy_pieces(job, get_address(target), addresses, [size] * piece_count, owners)
            source[:] = bytes(len(source))
            assert target == expected

    with ThreadPoolExecutor(3) as executor:
        list(executor.map(run_jobs, range(3)))


def test_image_does_not_wait_for_a_preempted_thread_which_harms_no_later_image(team, monkeypatch):
    writer, pool = images.ImageWriter(ImageFormat((1024, 1024), "u2")), FramePool()
    encode_piece = images.load_encoder(2, writer.encoder.version)
    preemption = Preemption(lambda *arguments: encode_piece(*arguments[:5]))

    def create_job(addresses):
        return Job([preemption.address if address == addresses[0] else address for address in addresses])

    monkeypatch.setattr(images, "Job", create_job)
    image = create_image(0)
    payloads, reference = [writer.create_payload(b"", image, pool)], weakref.ref(image)
    assert preemption.count_retained_jobs() == 1
    image[:] = 65535
    with pytest.raises(ValueError, match="cannot resize"):
        image.resize(1, refcheck=False)
    del image
    assert reference() is not None
    join_pieces = images._Workspace._join_pieces

    def join_after_late_call(*arguments):
        preemption.finish_late_call()
        return join_pieces(*arguments)

    monkeypatch.setattr(images._Workspace, "_join_pieces", join_after_late_call)
    payloads.append(writer.create_payload(b"", create_image(1), pool))
    assert payloads == [writer.encoder.create_message(b"", create_image(seed)) for seed in (0, 1)]
    assert reference() is None


@pytest.mark.parametrize("thread_count", [1, 4])
def test_images_of_changing_sizes_are_whole_and_fill_their_buffers(thread_count, monkeypatch):
    team, generator = ThreadTeam(thread_count), np.random.default_rng(0)
    monkeypatch.setattr(images, "load_thread_team", lambda: team)
    writer, pool = images.ImageWriter(ImageFormat((1001, 1003), "u2")), FramePool()
    bit_counts = [4, 4, 4, 5, 16, 16, 15, 8, 0, 0, 2, 2, 16]
    sources = [generator.integers(0, 1 << bit_count, (1001, 1003), "u2") for bit_count in bit_counts] * 3
    headers = [bytes(index % 7) for index in range(len(sources))]
    payloads = [writer.create_payload(header, image, pool) for header, image in zip(headers, sources, strict=True)]
    assert payloads == list(map(writer.encoder.create_message, headers, sources))
    assert all(len(payload) >= 0.75 * len(payload.obj) for payload in payloads if isinstance(payload, memoryview))


def test_image_like_the_previous_one_needs_no_second_job(monkeypatch):
    team = ThreadTeam(1)
    monkeypatch.setattr(images, "load_thread_team", lambda: team)
    writer, pool = images.ImageWriter(ImageFormat((1024, 1024), "u2")), FramePool()
    writer.create_payload(b"", create_image(0), pool)
    monkeypatch.setattr(team, "copy_pieces", None)
    assert writer.create_payload(b"", create_image(1), pool) == writer.encoder.create_message(b"", create_image(1))


def test_late_copy_neither_reads_the_changed_source_into_its_frame_nor_writes_to_a_reused_buffer(team):
    preemption = Preemption(TeamFunction(team._copy_piece_address))
    team._copy_piece_address, pool = preemption.address, FramePool()
    source = create_image(0)
    payload = pool.copy_payload(source.data.cast("B"))
    source[:] = 65535
    exporter_reference, address = weakref.ref(payload.obj), get_address(payload)
    del payload
    assert exporter_reference() is not None
    other_payload = pool.allocate_buffer(source.nbytes)
    assert get_address(other_payload) != address
    preemption.finish_late_call()
    assert ctypes.string_at(address, source.nbytes) == create_image(0).tobytes()
    assert exporter_reference() is None


@pytest.mark.parametrize("owners", [None, ()], ids=["memory without an owner", "too many late calls"])
def test_caller_waits_for_a_preempted_thread_and_works_alone_until_the_loss_is_made_up(team, monkeypatch, owners):
    monkeypatch.setattr(thread_team, "MAX_RETAINED_CALL_COUNT", 1 if owners == () else 2)
    preemption = Preemption(lambda *_: threading.get_native_id())
    job = Job([preemption.address] * 2)
    threading.Timer(0.1, preemption.may_continue.set).start()
    assert team.run_job(job, owners) == []
    assert job.is_finished and set(job.get_results()) - {threading.get_native_id()}

    team.fields[Team.BALANCE] = -1
    wait_until(lambda: team.fields[Team.SLEEPING_COUNT] == 1)
    team.run_job(job, owners)
    assert set(job.get_results()) == {threading.get_native_id()}
    assert team.fields[Team.BALANCE] >= 0


def test_only_memory_that_python_owns_is_pinned():
    array, content = np.zeros((4, 4)), bytes(8)
    assert pin_memory(array[1:].T)[0] is array
    assert pin_memory(np.frombuffer(content).reshape(1, 1)) == (content,)
    foreign_buffer = (ctypes.c_char * 8).from_address(array.ctypes.data)
    for exporter in (bytearray(8), np.frombuffer(bytearray(8)), np.frombuffer(foreign_buffer), foreign_buffer):
        assert pin_memory(exporter) is None


@pytest.mark.parametrize(
    ("mean_pause_ms", "call_count", "expected_thread_count", "expected_polling_limit"),
    [(0.3, 35, 17, 17), (0.3, 3, 1, 1), (2, 35, 0, 0), (2, 1000, 12, 0)],
    ids=["close jobs", "close, small jobs", "rare jobs", "rare, large jobs"],
)
def test_job_gets_only_the_threads_that_speed_its_caller_up(
    mean_pause_ms, call_count, expected_thread_count, expected_polling_limit
):
    team = ThreadTeam(1)  # Its first job follows the longest pause.
    team.fields[Team.MEAN_PAUSE] = int(mean_pause_ms * 10**6)
    team.run_job(team.create_copy_job(call_count), ())
    team.run_job(team.create_copy_job(call_count), (), JobKind.FOLLOW_UP)
    assert team.fields[Team.THREAD_COUNT] == expected_thread_count
    assert team.fields[Team.POLLING_LIMIT] == expected_polling_limit


def test_fork_starts_a_team_of_its_own_and_both_processes_exit_cleanly():
    program = """
import os
from wedgeline.sender.native.thread_team import copy_buffer

def copy_frame():
    copy_buffer(memoryview(target := bytearray(9_000_000)), memoryview(source := os.urandom(9_000_000)))
    assert target == source
    return len(os.listdir("/proc/self/task"))

thread_count = copy_frame()
if os.fork():
    assert os.wait()[1] == 0
assert copy_frame() == thread_count
"""
    subprocess.run([sys.executable, "-c", program], timeout=TIMEOUT, check=True)


def test_buffer_returns_to_its_pool_without_python_code_that_would_swallow_an_interrupt():
    pool, events = FramePool(), []
    address = get_address(buffer := pool.allocate_buffer(1 << 20))
    sys.setprofile(lambda _, event, __: events.append(event))
    del buffer
    sys.setprofile(None)
    assert "call" not in events
    assert get_address(pool.allocate_buffer(1 << 20)) == address
