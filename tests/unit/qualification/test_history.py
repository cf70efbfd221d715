import gzip
import json

import pytest

from wedgeline.errors import ConfigurationError
from wedgeline.qualification import history
from wedgeline.qualification.evidence import load_evidence
from wedgeline.qualification.log_events import is_processing, iter_worker_events

EVENTS = [history.Opened("sender-0"), history.RunCreated("q.0", 7, 2), history.RunDeleting("q.0", 5.0)]


@pytest.fixture
def history_file(tmp_path):
    recorder = history.Recorder(tmp_path, "sender-0")
    for event in EVENTS[1:]:
        recorder.record(event)
    recorder.close()
    return recorder.path


@pytest.mark.parametrize("padding", [b"", bytes(100)])
def test_torn_file_yields_a_prefix(history_file, padding):
    data, counts = history_file.read_bytes(), set()
    for size in range(len(data) + 1):
        history_file.write_bytes(data[:size] + padding)
        events = list(history.iter_events(history_file))
        assert events == EVENTS[: len(events)]
        counts.add(len(events))
    assert counts == {0, 1, 2, 3}


def test_corruption_before_the_end_is_an_error(history_file):
    history_file.write_bytes(history_file.read_bytes().replace(b"sender-0", b"sender-1"))
    with pytest.raises(ConfigurationError, match="corrupt at byte 0"):
        list(history.iter_events(history_file))


def test_compressed_file_is_read_and_a_second_copy_is_refused(history_file, tmp_path):
    (tmp_path / "host").mkdir()
    (tmp_path / "host" / f"{history_file.name}.gz").write_bytes(gzip.compress(history_file.read_bytes()))
    assert [run.name for run in load_evidence(tmp_path / "host").runs] == ["q.0"]
    with pytest.raises(ConfigurationError, match="two copies"):
        load_evidence(tmp_path)


def test_directory_without_history_is_an_error(tmp_path):
    with pytest.raises(ConfigurationError, match="no history files"):
        load_evidence(tmp_path)


def test_worker_log_becomes_events(tmp_path):
    def append_line(second, event, token, **fields):
        fields |= {"event": event, "run": "q.0", "wedge": 3, "token": token, "worker_id": "worker-2/0"}
        with path.open("a") as file:
            file.write(json.dumps(fields | {"timestamp": f"1970-01-01T00:00:{second:02}Z"}) + "\nother output\n")

    path = tmp_path / "worker-2.log"
    append_line(1, "granted", 7)
    append_line(2, "commit_started", 7, result_checksum="ff")
    append_line(3, "commit_refused", 7)
    assert not is_processing(path)
    append_line(4, "granted", 8)
    append_line(4, "granted", 9)  # One claim has received both grants, so it began before the first was logged.
    assert is_processing(path)
    assert list(iter_worker_events(path)) == [
        history.Opened("worker-2"),
        history.Granted("q.0", 3, 7, 0, 1),
        history.CommitInvoked("q.0", 3, 7, 255),
        history.CommitCompleted("q.0", 3, 7, 3, history.Outcome.REFUSED, "worker"),
        history.Granted("q.0", 3, 8, 1, 4),
        history.Granted("q.0", 3, 9, 1, 4),
    ]
