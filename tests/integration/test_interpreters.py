"""Receivers run on free-threaded CPython by default, and on the installed interpreter if that cannot be had."""

import random
import signal
import subprocess
import sys
import sysconfig

import pytest

import wedgeline
from benchmarks.harness import get_memory_bytes, list_pids
from tests.support import run_cli, wait_until
from wedgeline.audit.verification import verify_run
from wedgeline.cluster import probes, python_installation
from wedgeline.errors import ConfigurationError
from wedgeline.receiver import interpreter

PAYLOADS = [random.Random(number).randbytes(1_500_000) for number in range(30)]


@pytest.mark.parametrize("is_free_threaded", [True, False])
def test_frames_survive_a_receiver_on_either_interpreter(create_cluster, monkeypatch, is_free_threaded):
    monkeypatch.setenv(interpreter.SWITCH_VARIABLE, str(int(is_free_threaded)))
    cluster = create_cluster(cluster_settings={"repair_delay": "500ms"})
    config = cluster.config
    assert (
        probes.get_receiver_report(config.receivers[0], config.load_credential()).is_free_threaded == is_free_threaded
    )
    assert ("install-python" in run_cli("cluster", "check", cluster=cluster).stdout) != is_free_threaded
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", None)
        with run.open_sender() as sender:
            sender.send_frames(0, PAYLOADS[:20])[10].result()
            cluster.signal_node("receiver-0", signal.SIGKILL)
            sender.send_frames(20, PAYLOADS[20:])
        assert [frame.payload for frame in run.iter_frames(range(30))] == PAYLOADS
        wait_until(lambda: verify_run(client, run).is_valid, interval=0.3)


def test_receiver_starts_although_pythonpath_names_the_library_of_another_interpreter(create_cluster, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", sysconfig.get_path("stdlib"))
    config = create_cluster().config
    assert probes.get_receiver_report(config.receivers[0], config.load_credential()).is_free_threaded


def test_failed_download_is_tried_once_and_stops_no_receiver(tmp_path, monkeypatch, caplog):
    commands = []

    def fail_step(*command):
        commands.append(command)
        raise ConfigurationError("no route to host")

    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.delenv(interpreter.SWITCH_VARIABLE, raising=False)
    monkeypatch.setattr(python_installation, "_run_step", fail_step)
    for _ in range(2):
        python_installation.ensure_python()
    interpreter.replace_interpreter()  # It returns.
    assert len(commands) == 1 and "install-python`: no route to host" in caplog.text
    with pytest.raises(ConfigurationError):
        python_installation.install_python()


@pytest.mark.parametrize(
    ("program", "cause"),
    [
        (None, "No such file"),
        ("truncated", "Exec format error"),
        ("#!/bin/sh\necho 'ImportError: file too short' >&2; exit 1", "exit status 1: ImportError: file too short"),
    ],
)
def test_damaged_interpreter_stops_no_receiver_and_is_installed_again(tmp_path, monkeypatch, caplog, program, cause):
    def install_files(source):
        for path in (interpreter.get_path_file(prefix), prefix / "bin/python"):
            path.parent.mkdir(parents=True, exist_ok=True)
        if source is not None:
            (prefix / "bin/python").write_text(source)
            (prefix / "bin/python").chmod(0o700)

    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.delenv(interpreter.SWITCH_VARIABLE, raising=False)
    monkeypatch.setattr(python_installation, "_run_step", lambda *_: install_files("#!/bin/sh\n"))
    monkeypatch.setattr(python_installation.os, "sync", lambda: None)
    executed_paths = []
    monkeypatch.setattr(interpreter.os, "execve", lambda path, *_: executed_paths.append(path))
    prefix = interpreter.get_prefix()
    install_files(program)
    interpreter.get_path_file(prefix).touch()
    interpreter.replace_interpreter()
    assert executed_paths == [] and cause in caplog.text
    python_installation.install_python()
    interpreter.replace_interpreter()
    assert executed_paths == [str(prefix / "bin/python")]


def test_receiver_does_not_import_the_client():
    program = f"{interpreter.TRIAL_PROGRAM}, sys; print('wedgeline.client.client' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "False\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the heaps of a receiver's threads keep their pages")
def test_memory_of_a_receiver_returns_to_its_level_after_runs_are_deleted(create_cluster, monkeypatch):
    monkeypatch.setenv(interpreter.SWITCH_VARIABLE, "1")
    cluster, generator, sizes = create_cluster(receiver_count=2), random.Random(0), []
    with wedgeline.connect(cluster.config_path) as client:
        for index in range(20):
            run, frame_count = client.create_run(f"run-{index}", None), generator.randint(3, 3000)
            with run.open_sender() as sender:
                sender.send_frames(0, [bytes(1000)] * frame_count)
            list(run.iter_frames(range(frame_count)))
            run.delete(force=True)
            sizes.append(sum(get_memory_bytes(pid, "RssAnon") for pid in list_pids(cluster, "receiver")))
    assert sizes[-1] - sizes[0] < 1e6
