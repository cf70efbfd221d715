"""The defaults that follow from the memory of a host."""

import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest

from wedgeline.config import ReceiverConfig
from wedgeline.receiver.context import compute_pool_sizes
from wedgeline.transport import memory
from wedgeline.worker import messages, settings

GIB = 1 << 30


@pytest.mark.parametrize(
    ("table", "limits"),
    [
        ("0::/job/step\n", {"job/step/memory.max": "max", "job/memory.max": "5000"}),
        ("3:cpu,cpuacct:/job\n4:memory:/job/step\n", {"memory/job/memory.limit_in_bytes": "5000"}),
        ("0::/\n", {"memory.max": "5000"}),
        ("0::/job/step\n", {"job/step/memory.max": "9000", "job/memory.high": "5000"}),
        ("4:memory:/job\n", {"memory/job/memory.soft_limit_in_bytes": "5000"}),
    ],
)
def test_limit_of_an_enclosing_cgroup_applies(tmp_path, monkeypatch, table, limits):
    for name, text in (limits | {"table": table}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    monkeypatch.setattr(memory, "CGROUP_TABLE_PATH", tmp_path / "table")
    monkeypatch.setattr(memory, "CGROUP_DIRECTORY", tmp_path)
    assert memory.read_memory_limit() == 5000


@pytest.mark.parametrize("kind", ["RLIMIT_AS", "RLIMIT_DATA"])
def test_limit_of_the_process_applies(kind):
    program = (
        f"import resource; from wedgeline.transport import memory; resource.setrlimit(resource.{kind}, ({GIB},) * 2);"
        "print(memory.read_memory_limit())"
    )
    assert int(subprocess.check_output([sys.executable, "-c", program])) == GIB


def test_receivers_on_several_addresses_of_one_machine_share_a_quarter_of_its_memory():
    hosts = ["127.0.0.1", "127.0.0.2", "localhost", "LOCALHOST"]
    receivers = [ReceiverConfig(name="receiver", host=host, port=1, data_directories=[Path()]) for host in hosts]
    cluster = SimpleNamespace(receivers=receivers)
    assert [compute_pool_sizes(cluster, receiver, 256 * GIB)[1] for receiver in receivers] == [16 * GIB] * 4


def test_receivers_of_one_host_share_a_quarter_of_its_memory_unless_configured(monkeypatch):
    monkeypatch.setattr("wedgeline.receiver.context.is_local_host", lambda _: False)
    receivers = [
        ReceiverConfig(name="receiver", host=host, port=1, data_directories=[Path()], buffer_pool=buffer_pool)
        for host, buffer_pool in (("a", None), ("b", None), ("b", GIB))
    ]
    cluster = SimpleNamespace(receivers=receivers)
    sizes = [compute_pool_sizes(cluster, receiver, 256 * GIB) for receiver in receivers]
    assert sizes == [(2 * GIB, 64 * GIB), (2 * GIB, 32 * GIB), (GIB, GIB)]
    assert compute_pool_sizes(cluster, receivers[0], 4 * GIB) == (GIB, GIB)


@pytest.mark.parametrize(
    ("limit", "core_count", "option", "expected"),
    [(256 * GIB, 64, None, GIB), (8 * GIB, 64, None, GIB // 2), (256 * GIB, 512, None, GIB // 4), (GIB, 64, 7, 7)],
)
def test_prefetch_of_a_slot_fits_the_job_and_the_host(monkeypatch, limit, core_count, option, expected):
    monkeypatch.setattr(settings, "read_memory_limit", lambda: limit)
    monkeypatch.setattr(settings, "get_physical_memory", lambda: 256 * GIB)
    monkeypatch.setattr(settings.os, "cpu_count", lambda: core_count)
    processor = messages.FunctionProcessor("module:function")
    worker = settings.WorkerSettings(
        name="a", processor_name="a", processor=processor, scratch_directory=Path(), slot_count=4, prefetch_bytes=option
    )
    assert worker.compute_prefetch_bytes() == expected
