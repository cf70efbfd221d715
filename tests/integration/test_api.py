"""The operations of `wedgeline api` that need no gateway."""

import signal
import stat
import subprocess
import sys

import jsonschema
import pytest

from tests.support import run_cli
from tests.support.api import ApiProcess, create_name
from wedgeline import Stage
from wedgeline.cli import api as api_command


@pytest.fixture(scope="module")
def api(shared_cluster, tmp_path_factory):
    with ApiProcess(shared_cluster, tmp_path_factory.mktemp("api")) as api:
        yield api


def commit_wedge(client, processor, **options):
    client.claim_wedge(processor, timeout=60, lease_duration=300).commit(b"result", **options)


def test_every_call_needs_the_token(api):
    operations = [(method, path) for path, item in api.call("GET", "/openapi.json")["paths"].items() for method in item]
    assert ("put", "/next-run") in operations
    for authorization in (None, "Bearer", "Bearer wrong", f"Basic {api.token}", b"Bearer \xff"):
        with api.create_client({"Authorization": authorization} if authorization else {}) as http:
            for method, path in [*operations, ("get", "/openapi.json"), ("get", "/absent")]:
                response = http.request(method, path, params={"token": api.token})
                assert response.status_code == 401 and "Authorization: Bearer" in response.json()["detail"]
    assert api.url.startswith("http://127.0.0.1:") and api.token not in api.log_path.read_text()
    assert stat.S_IMODE(api.token_path.stat().st_mode) == 0o600


def test_responses_match_the_openapi_document(api, client):
    run = client.create_run(create_name(), "processor", stages=[Stage("index", "indexer")])
    document = api.call("GET", "/openapi.json")
    for path in ("/state", "/runs", "/runs/{name}"):
        schema = document["paths"][path]["get"]["responses"]["200"]["content"]["application/json"]["schema"]
        schema |= {"components": document["components"]}
        jsonschema.validate(api.call("GET", path.format(name=run.name)), schema)
        with pytest.raises(jsonschema.ValidationError):
            jsonschema.validate({}, schema)


def test_runs_are_listed_by_label_in_pages(api, client):
    scan = create_name()
    names = [f"{scan}-{index}" for index in range(5)]
    for index, name in enumerate(names):
        client.create_run(name, None, labels={"scan": scan, "delay": "1.0" if index == 2 else "1"})
    query = {"where": [f"scan={scan}", "delay=1"], "limit": 2}
    first_page = api.call("GET", "/runs", params=query)
    last_page = api.call("GET", "/runs", params=query | {"after": first_page["next_after"]})
    assert [run["name"] for run in first_page["runs"] + last_page["runs"]] == names[:2] + names[3:]
    assert last_page["next_after"] is None and last_page["runs"][0]["labels"] == {"scan": scan, "delay": "1"}


def test_labels_are_merged_and_stay_text(api, client):
    run = client.create_run(create_name(), None, labels={"kept": "true", "removed": "x"})
    body = '\ufeff{"sample": " 007 <b>Å</b>=1", "removed": null}\r\n'.encode()
    expected = {"kept": "true", "sample": " 007 <b>Å</b>=1"}
    assert api.call("PATCH", f"/runs/{run.name}/labels", content=body) == {"labels": expected}
    assert "labels['delay'] is int" in api.call("PATCH", f"/runs/{run.name}/labels", 422, json={"a": "b", "delay": 5})
    assert api.call("GET", f"/runs/{run.name}")["labels"] == run.get_labels() == expected


def test_wait_ends_when_the_run_and_its_stage_have_their_results(api, client):
    name = create_name()
    run = client.create_run(name, f"{name}-finder", stages=[Stage("index", f"{name}-indexer")])
    with run.open_sender() as sender:
        sender.send_frames(0, [b"frame"] * 3)
    assert not api.call("GET", f"/runs/{name}")["is_finished"]
    status = api.call("POST", f"/runs/{name}/finish", json={"frame_count": 3, "reason": "the scan ended"})
    assert (status["frame_count"], status["finish_reason"]) == (3, "the scan ended")
    assert "3" in api.call("POST", f"/runs/{name}/finish", 422, json={"frame_count": 2})
    for processor, options in (("finder", {"hit_frames": [1]}), ("indexer", {"counters": {"crystals": 2}})):
        assert "has no final result after 0.01 s" in api.call("GET", f"/runs/{name}", 504, params={"wait": 0.01})
        commit_wedge(client, f"{name}-{processor}", **options)
    status = api.wait_for_result(name)
    assert (status["hit_frame_count"], status["stage_statuses"][0]["counters"]) == (1, {"crystals": 2})
    assert status["is_complete"] and status["stage_statuses"][0]["is_complete"]


@pytest.mark.parametrize("excluding_suffix", ["", ".index"])
def test_wait_does_not_call_a_run_complete_whose_saved_frame_is_excluded(api, client, excluding_suffix):
    name = create_name()
    run = client.create_run(name, f"{name}-finder", stages=[Stage("index", f"{name}-indexer")])
    with run.open_sender() as sender:
        sender.send_frames(0, [b"frame"] * 3)
    run.finish(3)
    client.get_run(name + excluding_suffix).exclude_frames([2], "it crashes the processor")
    commit_wedge(client, f"{name}-finder", hit_frames=[1, 2] if excluding_suffix else [1])
    commit_wedge(client, f"{name}-indexer")
    assert not api.wait_for_result(name)["is_complete"]
    assert run.get_status().is_complete


def test_frame_metadata_is_stored_unless_it_contradicts(api, client):
    run = client.create_run(create_name(), None)
    path, columns = f"/runs/{run.name}/frame-metadata", {"pulse": [(1 << 64) - 1, 2], "delay": ["010", None]}
    for _ in range(2):
        reply = api.call("POST", path, json={"first_frame": 5, "columns": columns})
        assert reply == {"first_frame": 5, "frame_count": 2}
    assert "'010'" in api.call("POST", path, 422, json={"first_frame": 5, "columns": {"delay": ["10"]}})
    assert "expected one length" in api.call("POST", path, 422, json={"first_frame": 0, "columns": {"a": [], "b": [1]}})
    assert sorted(run.get_status().added_metadata_keys) == ["delay", "pulse"]


def test_bad_requests_get_a_status_and_their_cause(api):
    for method, path, body, status, cause in [
        ("GET", "/runs/absent", None, 404, "absent"),
        ("GET", "/runs/absent?wait=60", None, 404, "absent"),
        ("GET", "/runs/a%20b", None, 422, "run name 'a b' is invalid"),
        ("GET", "/runs/absent?wait=nan", None, 422, "wait is 'nan'"),
        ("GET", "/runs?limit=0", None, 422, "limit is '0'"),
        ("GET", "/runs?where=sample", None, 422, "expected KEY=VALUE"),
        ("GET", "/runs?sample=lysozyme", None, 422, "'sample' is unknown, expected where, after, limit"),
        ("GET", "/runs?limit=1&limit=2", None, 422, "limit is given 2 times"),
        ("PATCH", "/runs/absent/labels", b"{", 422, "the request body is invalid"),
        ("PATCH", "/runs/absent/labels", b'{"a": "\xff"}', 422, "the request body is invalid"),
        ("PATCH", "/runs/absent/labels", b'{"a": ' + b"[" * 100_000, 422, "the request body is invalid"),
        ("PATCH", "/runs/absent/labels", b" " * (1 << 20) + b"{}", 413, "more than 1048576 bytes"),
        ("POST", "/runs/absent/finish", None, 404, "absent"),
        ("POST", "/runs/absent/finish", b'{"frames": 3}', 422, "unknown field `frames`"),
        ("PUT", "/next-run", b'{"name": "point"}', 409, "--control HOST:PORT"),
    ]:
        assert cause in api.call(method, path, status, content=body), (method, path)
    state = api.call("GET", "/state")
    assert state["state"] == "unavailable" and "--gateway HOST:PORT" in state["gateway_problem"]


def test_successor_keeps_the_token_and_stops_in_order(api, shared_cluster, tmp_path):
    with ApiProcess(shared_cluster, tmp_path) as successor:
        assert successor.token == api.token and "runs" in successor.call("GET", "/runs")
        successor.process.send_signal(signal.SIGTERM)
        assert successor.process.wait(120) == 0


def test_api_keeps_the_token_that_another_creates_at_the_same_time(tmp_path, monkeypatch):
    path, write_file = tmp_path / "token", api_command.write_file

    def write_after_other_api(*arguments):
        path.write_text("a" * 32)
        write_file(*arguments)

    monkeypatch.setattr(api_command, "write_file", write_after_other_api)
    assert api_command._load_or_create_token(path) == "a" * 32 and list(tmp_path.iterdir()) == [path]


def test_short_token_is_refused(shared_cluster, tmp_path):
    (path := tmp_path / "token").write_text("hunter2\n")
    error = run_cli("api", "--port", 0, "--token-file", path, cluster=shared_cluster, expected_status=1).stderr
    assert "must hold one line of 16 to 1024" in error and "hunter2" not in error


@pytest.mark.parametrize(
    ("package", "statement", "extra"),
    [
        ("fastapi", "sys.argv[1:] = ['api']; from wedgeline.cli.main import main; main()", "api"),
        ("ophyd_async", "import wedgeline.bluesky", "bluesky"),
    ],
)
def test_absent_extra_is_named(package, statement, extra):
    program = f"import sys; sys.modules['{package}'] = None; {statement}"
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert result.returncode == 1 and f"pip install 'wedgeline[{extra}]'" in result.stderr
