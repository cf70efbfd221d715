import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from wedgeline.errors import StorageError
from wedgeline.storage import fenced_file
from wedgeline.storage.fenced_file import update_file


def append_line(path, line, before_write=lambda: None, before_rename=lambda: None):
    def update(staging):
        text = path.read_text() if path.exists() else ""
        before_write()
        staging.get_temporary_path(path).write_text(f"{text}{line}\n")
        before_rename()
        staging.publish_file(path)

    update_file(path, update)


@pytest.mark.parametrize("hook", ["before_write", "before_rename"])
def test_paused_writer_blocks_nobody_and_replaces_no_newer_file(tmp_path, monkeypatch, hook):
    def pause():
        paused.set()
        resumed.wait(60)

    monkeypatch.setattr(fenced_file, "IDLE_WRITER_TIMEOUT", 0.01)
    path, paused, resumed = tmp_path / "file", threading.Event(), threading.Event()
    with ThreadPoolExecutor() as executor:
        stale_writer = executor.submit(append_line, path, "stale", **{hook: pause})
        assert paused.wait(60)
        append_line(path, "new")
        resumed.set()
        stale_writer.result()
    assert path.read_text() == "new\nstale\n"
    assert list(tmp_path.iterdir()) == [path]


def test_writers_that_fence_each_other_lose_no_update(tmp_path, monkeypatch):
    monkeypatch.setattr(fenced_file, "IDLE_WRITER_TIMEOUT", 1e-4)
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda number: append_line(tmp_path / "file", number), range(100)))
    assert sorted(map(int, (tmp_path / "file").read_text().split())) == list(range(100))


def test_absent_directory_is_not_created_and_the_error_names_the_path(tmp_path):
    with pytest.raises(StorageError, match=f"could not write {tmp_path}/absent/file"):
        append_line(tmp_path / "absent" / "file", "line")
    assert list(tmp_path.iterdir()) == []


def test_file_at_the_staging_path_is_kept_and_named_in_the_error(tmp_path):
    (path := tmp_path / ".file.partial").write_text("half")
    with pytest.raises(StorageError, match=f"{path} is a file, expected a directory; remove it"):
        append_line(tmp_path / "file", "line")
    assert list(tmp_path.iterdir()) == [path]


@pytest.mark.timeout(30)
def test_dangling_link_of_a_killed_writer_is_removed(tmp_path, monkeypatch):
    monkeypatch.setattr(fenced_file, "IDLE_WRITER_TIMEOUT", 0.01)
    (tmp_path / ".file.partial/writer").mkdir(parents=True)
    (tmp_path / ".file.partial/writer/file").symlink_to("absent")
    append_line(tmp_path / "file", "line")
    assert list(tmp_path.iterdir()) == [tmp_path / "file"]
