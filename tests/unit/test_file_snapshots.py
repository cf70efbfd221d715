"""A snapshot that is reused equals one that is computed again, and the watcher copes with missing events."""

import contextlib
import os
import random
import shutil
import time
from pathlib import Path

import pytest

from wedgeline.worker import inotify
from wedgeline.worker.file_snapshots import CACHED_RUN_COUNT, FileObservers
from wedgeline.worker.messages import CommandProcessor

SETTINGS = CommandProcessor("sh -c 'cd a; b *.phil a/*.phil $INPUT/b' c a/b/c {run}.phil", dependencies=("d",))
PATHS = ["a", "b", "c", "d", "x.phil", "r.phil", "a/b", "a/c", "a/b/c", "a/x.phil", "d/a", "d/a/b", "c/b"]
CHANGES = [
    lambda path, _: path.write_bytes(os.urandom(1)),
    lambda path, _: path.mkdir(parents=True),
    lambda path, _: path.unlink(),
    lambda path, _: shutil.rmtree(path),
    lambda path, _: path.chmod(path.stat().st_mode ^ 0o111 if path.is_file() else 0o755),
    lambda path, other_path: path.rename(other_path),
    lambda path, other_path: path.symlink_to(other_path.absolute()),
]


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def create_observer(settings):
    return FileObservers(settings).get_observer("r")


@pytest.mark.parametrize("seed", range(5))
def test_reused_snapshot_equals_a_new_one_without_any_event(monkeypatch, seed):
    """As for another host's changes on a network file system."""
    monkeypatch.setattr(inotify._libc, "inotify_init1", lambda flags: -1)
    generator, observer = random.Random(seed), create_observer(SETTINGS)
    for _ in range(200):
        snapshots = [observer.start_observation() for _ in range(3)]
        assert snapshots[2] is snapshots[1]
        with contextlib.suppress(OSError):
            generator.choice(CHANGES)(*map(Path, generator.sample(PATHS, 2)))
        monkeypatch.setenv("INPUT", generator.choice("aaaaac"))
        assert observer.start_observation() == create_observer(SETTINGS).start_observation()


def test_directory_that_replaces_another_between_attempts_is_watched():
    observer = create_observer(CommandProcessor("true a/input"))
    for _ in range(3):
        Path("a").mkdir()
        for _ in range(3):
            observer.start_observation()
        Path("a/input").touch()
        Path("a/input").unlink()
        assert observer.finish_observation()[1].keys() == {"file a/input"}
        Path("a").rmdir()


def test_runs_share_a_watch_that_outlives_the_oldest_observer():
    observers = FileObservers(CommandProcessor("true {run}.geom"))
    for index in range(CACHED_RUN_COUNT + 2):
        observers.get_observer(str(index)).start_observation()
    Path("5.geom").touch()
    Path("5.geom").unlink()
    assert observers.get_observer("5").finish_observation()[1].keys() == {"file 5.geom"}
    assert not observers.get_observer("6").finish_observation()[1]


@pytest.mark.parametrize("is_drained", [False, True])
def test_more_events_than_the_queue_holds_fail_the_attempt_only_if_it_overflows(monkeypatch, is_drained):
    monkeypatch.setattr(inotify, "DRAIN_INTERVAL", 0 if is_drained else 3600)
    observer = create_observer(CommandProcessor("true input"))
    Path("0").touch()
    observer.start_observation()
    for index in range(int(Path("/proc/sys/fs/inotify/max_queued_events").read_text()) + 1):
        os.rename(str(index % 2), str(1 - index % 2))
        if index % 1000 == 0:
            time.sleep(0.01)
    errors = observer.finish_observation()[1]
    assert ["queue has overflowed" in str(error) for error in errors.values()] == ([] if is_drained else [True])
    observer.start_observation()
    Path("other").touch()
    assert not observer.finish_observation()[1]
