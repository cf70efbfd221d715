"""`wedgeline dashboard` on a local cluster, through HTTP and in Chromium."""

import contextlib
import json
import re
import shlex
import signal
import socket
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urljoin, urlsplit

import pytest
from playwright.sync_api import expect

import wedgeline
from tests.support import allocate_port, run_cli, wait_until
from tests.support.dashboard import LIST_CLIPPED_ELEMENTS_SCRIPT, open_page, send_request, start_dashboard
from tests.support.monitoring import (
    UNSAFE_TEXT,
    claim_wedge,
    create_failing_run,
    create_mixed_run,
    create_unique_run,
    send_frames,
    start_command,
)
from wedgeline.dashboard.monitor import POLL_INTERVAL, StatusMonitor
from wedgeline.dashboard.server import DashboardServer
from wedgeline.protocol.control import WedgeHistory
from wedgeline.protocol.status import Finding, Health, WedgeEvent
from wedgeline.synthetic.diffraction import DiffractionModel

# This is one step, because any scroll or change of the layout can move the map from under a real pointer.
MEASURE_TOOLTIP_SCRIPT = """({ x, y }) => {
  const canvas = document.getElementById("map");
  const { left, top } = canvas.getBoundingClientRect();
  canvas.dispatchEvent(new PointerEvent("pointermove", { pointerType: "mouse", clientX: left + x, clientY: top + y }));
  return document.getElementById("tooltip").getBoundingClientRect().toJSON();
}"""
FIND_COLOR_SCRIPT = """(state) => {
  const canvas = document.getElementById("map");
  const color = getComputedStyle(canvas).getPropertyValue(`--${state}`);
  const expected = [1, 3, 5].map((start) => parseInt(color.slice(start, start + 2), 16));
  const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
  const sum = { x: 0, y: 0, count: 0 };
  for (let pixel = 0; pixel < data.length / 4; pixel++) {
    if (expected.every((value, channel) => data[4 * pixel + channel] === value)) {
      sum.x += pixel % canvas.width;
      sum.y += Math.floor(pixel / canvas.width);
      sum.count += 1;
    }
  }
  return sum.count ? { x: sum.x / sum.count, y: sum.y / sum.count } : null;
}"""


@contextlib.contextmanager
def serve_in_process(client, merges=None):
    with (
        StatusMonitor(client, 60) as monitor,
        DashboardServer(monitor, "127.0.0.1", 0, "secret", merges=merges) as server,
    ):
        threading.Thread(target=server.serve_forever).start()
        try:
            yield server.url
        finally:
            server.shutdown()


@pytest.fixture
def page():
    with open_page() as page:
        yield page


@pytest.fixture(scope="module")
def url(shared_cluster):
    with start_dashboard(shared_cluster) as url:
        yield url


def read_metrics(config):
    urls = [f"http://127.0.0.1:{node.metrics_port}/metrics" for node in config.registry_nodes]
    return b"".join(send_request(url, "")[1] for url in urls).decode()


def click_state(page, state):
    """Click the middle of the pixels of the map that have the color of `state`."""
    position = page.wait_for_function(FIND_COLOR_SCRIPT, arg=state, polling=200).json_value()
    page.locator("#map").click(position=position)


def test_server_listens_on_loopback_and_serves_data_only_under_its_secret(url):
    assert urlsplit(url).hostname == "127.0.0.1"
    for page_url in (url, url.removesuffix("/")):
        with urllib.request.urlopen(page_url, timeout=60) as response:
            assert (response.url, response.headers.get_content_type()) == (url, "text/html")
    assert send_request(url, "/api/snapshot")[0] == 200
    for other_url in (urljoin(url, "/"), urljoin(url, f"/{'0' * 32}/")):
        for path in ("/api/snapshot", "/api/history?run=absent&wedge=0"):
            assert send_request(other_url, path)[0] == 403


@pytest.mark.parametrize("target", ["?", "?run=a", "/", "/?", "//", "*", "/0", "/api/snapshot?"])
def test_no_response_reveals_the_secret(url, target):
    parts = urlsplit(url)
    with socket.create_connection((parts.hostname, parts.port), timeout=60) as connection:
        connection.sendall(f"GET {target} HTTP/1.0\r\n\r\n".encode())
        response = connection.makefile("rb").read()
    assert response.startswith(b"HTTP/1.0 ")
    assert parts.path.strip("/").encode() not in response


def test_page_without_the_secret_says_so(page, url):
    page.goto(urljoin(url, "/"))
    expect(page.locator("#stale")).to_contain_text("lacks the secret")


@pytest.mark.parametrize(
    ("method", "path", "expected_status"),
    [
        ("POST", "/api/snapshot", 501),
        ("GET", "/../server.py", 404),
        ("GET", "/api/gaps?run=%3Cb%3E&first_frame=0", 400),
        ("GET", "/api/gaps?run=absent&first_frame=-1", 400),
        ("GET", "/api/runs?offset=-1", 400),
        ("GET", "/api/runs?order=name", 400),
        ("GET", "/api/history?run=absent&wedge=0", 404),
        ("GET", "/api/history?run=absent&wedge=-1", 400),
        ("GET", "/api/history?run=absent&wedge=x", 400),
        ("GET", "/api/history", 400),
    ],
)
def test_bad_request_is_refused(url, method, path, expected_status):
    assert send_request(url, path, method)[0] == expected_status


def test_port_in_use_is_a_one_line_error(shared_cluster):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        result = run_cli("dashboard", "--port", listener.getsockname()[1], cluster=shared_cluster, expected_status=1)
    (line,) = result.stderr.splitlines()
    assert "--port" in line


def test_viewers_share_one_poll(client, monkeypatch):
    run = create_unique_run(client)
    requests, call_registry = [], client.registry.call
    monkeypatch.setattr(
        client.registry, "call", lambda request, *rest: requests.append(request) or call_registry(request, *rest)
    )
    start_time = time.monotonic()
    with serve_in_process(client) as url, ThreadPoolExecutor(20) as executor:
        responses = list(executor.map(send_request, [url] * 400, [f"/api/snapshot?run={run.name}"] * 400))
    assert json.loads(responses[-1][1])["run"]["name"] == run.name
    poll_count = 1 + (time.monotonic() - start_time) / POLL_INTERVAL
    assert len(requests) <= 7 * poll_count  # The cluster, and three requests each for the named and the current run.


def test_page_shows_every_state_and_the_history_of_a_wedge(page, url, client):
    mixed_run = create_mixed_run(client)
    page.goto(f"{url}?run={mixed_run.name}")
    expected_legend = ["done2", "leased1", "ready2", "filling1", "failing1", "gap1", "expected2"]
    expect(page.locator("#legend li")).to_have_text(expected_legend)
    expect(page.locator("#tile-hit_rate .value")).to_have_text("25.0%")
    expect(page.locator("#tile-backlog .value")).to_have_text("4")
    expect(page.locator("#nodes .value")).to_have_text(["up"] * 6)

    click_state(page, "failing")
    expect(page.locator("#wedge-summary")).to_have_text("failing, frames 30 to 39")
    expect(page.locator("#history .value")).to_have_text(["failed", "granted"])
    assert page.locator("#history pre").text_content() == UNSAFE_TEXT
    assert page.locator("main img").count() == 0

    page.keyboard.press("ArrowLeft")
    expect(page.locator("#history .value")).to_have_text(["granted"])
    mixed_run.leases[2].commit(b"")
    expect(page.locator("#history .value")).to_have_text(["committed", "granted"])
    expect(page.locator("#legend [data-state=done] b")).to_have_text("3")

    page.get_by_role("button", name="Frames 52-54 missing").click()
    expect(page.locator("#wedge-summary")).to_have_text("gap, frames 50 to 59")
    mixed_run.run.delete(force=True)
    expect(page.locator("#verdict-value")).to_have_text("Run not available")


def test_page_finds_one_leased_wedge_among_240000(page, url, client):
    run = create_unique_run(client, wedge_size=1, expected_frame_count=240_000)
    send_frames(run, [0])
    claim_wedge(client, run).commit(b"")
    with run.open_sender() as sender:  # While the sender is open, the frames in between are not gaps.
        sender.send_frame(123_457, b"frame")
        lease = claim_wedge(client, run)
        page.goto(f"{url}?run={run.name}")
        expect(page.locator("#map-scale")).to_contain_text("most urgent")
        for state in ("done", "leased"):  # The first snapshot can be from when wedge 0 was the leased one.
            expect(page.locator(f"#legend [data-state={state}] b")).to_have_text("1")
        click_state(page, "leased")
        expect(page.locator("#wedge-index")).to_have_value("123457")
        expect(page.locator("#history .token")).to_have_text(f"token {lease.token}")

        page.get_by_role("button", name="Zoom to selection").click()
        expect(page.locator("#map-scale")).to_have_text("Wedges 121,000 to 125,999")
        page.locator("#wedge-index").fill("0")
        expect(page.locator("#history .value")).to_have_text(["committed", "granted"])


def test_page_does_not_round_a_token(page, client, monkeypatch):
    token = 2**62 + 1
    event = WedgeEvent("granted", 0.0, token, "worker")
    monkeypatch.setattr(wedgeline.Run, "get_wedge_history", lambda *_: WedgeHistory([event]))
    run = create_unique_run(client, expected_frame_count=10)
    with serve_in_process(client) as url:
        page.goto(f"{url}?run={run.name}")
        click_state(page, "expected")
        expect(page.locator("#history .token")).to_have_text(f"token {token}")


def test_page_shows_the_exact_percentage_and_every_gap(page, url, client):
    run = create_unique_run(client, wedge_size=1)
    send_frames(run, [*range(50), *range(51, 100, 2)])
    for _ in range(29):  # 100 * (29 / 100) is below 29.
        claim_wedge(client, run).commit(b"")
    page.goto(f"{url}?run={run.name}")
    expect(page.locator("#tile-progress .caption")).to_have_text("29%")
    expect(page.locator("#faults button")).to_have_count(20)
    expect(page.locator("#fault-counts")).to_have_text("25 missing frames")
    page.get_by_role("button", name="Next gaps").click()
    expect(page.locator("#faults .label")).to_have_text([f"Frame {number} missing" for number in range(90, 100, 2)])
    page.get_by_role("button", name="Frame 98 missing").click()
    expect(page.locator("#history .missing")).to_have_text("Frame 98 missing: no sender saved it")
    run.delete(force=True)


def test_page_lists_every_failing_wedge_and_has_room_for_them_on_a_laptop(page, url, client):
    run = create_failing_run(client, 130)
    page.set_viewport_size({"width": 1280, "height": 800})
    page.goto(f"{url}?run={run.name}")
    expect(page.locator("#fault-counts")).to_have_text("130 failing wedges")
    for first_index in range(0, 130, 20):
        labels = [f"Wedge {index} fails" for index in range(first_index, min(first_index + 20, 130))]
        expect(page.locator("#faults .label")).to_have_text(labels)
        assert (
            page.locator("#faults").bounding_box()["height"]
            >= 5 * page.locator("#faults li").last.bounding_box()["height"]
        )
        page.get_by_role("button", name="Next gaps").dispatch_event("click")
    run.delete(force=True)


def test_page_does_not_list_excluded_frames_as_missing(page, url, client):
    run = create_unique_run(client)
    send_frames(run, {*range(30)} - {5, 6, 7, 25})
    run.exclude_frames([5, 6], reason="beam dump")
    page.goto(f"{url}?run={run.name}")
    expect(page.locator("#faults .label")).to_have_text(["Frame 7 missing", "Frame 25 missing"])
    page.get_by_role("button", name="Frame 7 missing").click()
    expect(page.locator("#history .missing")).to_have_text("Frame 7 missing: no sender saved it")
    expect(page.locator("#history .excluded")).to_have_text("Frames 5-6 excluded: beam dump")
    run.delete(force=True)


def test_fault_is_listed_only_when_the_map_has_its_wedge(page, url, client):
    def truncate_map(route):
        snapshot = route.fetch().json()
        if snapshot.get("run"):
            snapshot["run"] |= {"map_states": [], "map_lengths": [], "planned_wedge_count": 1}
        route.fulfill(json=snapshot)

    run = create_unique_run(client)
    send_frames(run, {*range(30)} - {7, 25})
    page.route("**/api/snapshot*", truncate_map)
    page.goto(f"{url}?run={run.name}")
    expect(page.locator("#faults .label")).to_have_text(["Frame 7 missing"])
    page.unroute_all(behavior="wait")
    page.get_by_role("button", name="Frame 25 missing").click()
    expect(page.locator("#history .missing")).to_have_text("Frame 25 missing: no sender saved it")
    run.delete(force=True)


def test_wedge_that_is_tapped_on_a_phone_opens_on_the_screen(page, url, client):
    run = create_failing_run(client, 30)
    page.set_viewport_size({"width": 390, "height": 700})
    page.goto(f"{url}?run={run.name}")
    page.get_by_role("button", name="Wedge 19 fails").click()
    expect(page.locator("#history .value").first).to_be_in_viewport()
    page.evaluate("scrollTo(0, 0)")
    page.locator("#map").click(position={"x": 50, "y": 15})
    expect(page.locator("#wedge-index")).to_have_value("0")
    expect(page.locator("#history .value").first).to_be_in_viewport()
    run.delete(force=True)


def test_every_run_can_be_found_and_compared_from_a_wrong_link(page, url, client):
    prefix = f"{create_unique_run(client).name}-screen"
    for index in range(12):
        run = client.create_run(f"{prefix}-{index}", f"{prefix}-{index}", wedge_size=10)
        if index < 3:
            send_frames(run, range(10))
            claim_wedge(client, run).commit(b"", {"hits": [1, 5, 0][index]})
    for name in ("%3Cb%3E", "absent"):
        page.goto(f"{url}?run={name}")
        expect(page.locator("#verdict-value")).to_have_text("Run not available")
    page.get_by_label("Search runs").fill(prefix.upper())
    expect(page.locator("#run-range")).to_have_text("1 to 10 of 12")
    page.get_by_role("button", name="Next runs").click()
    expect(page.locator("#runs .label")).to_have_text([f"{prefix}-1", f"{prefix}-0"])
    page.get_by_label("Order of runs").select_option("hit_rate")
    expect(page.locator("#runs .detail")).to_have_text(["50.0%", "10.0%", "0.0%", *"-" * 7])
    page.locator("#runs a").first.click()
    expect(page.locator("#run-name")).to_have_text(f"{prefix}-1")
    expect(page.get_by_label("Order of runs")).to_have_value("hit_rate")
    expect(page.locator("#runs .detail")).to_have_text(["50.0%", "10.0%", "0.0%", *"-" * 7])


def test_page_shows_labels_as_text_and_lists_the_runs_that_have_one(page, url, client):
    sample = f"{create_unique_run(client).name} {UNSAFE_TEXT} 5'='"
    runs = [create_unique_run(client, labels={"sample": sample, "delay": delay}) for delay in ("007", "7")]
    page.goto(f"{url}?run={runs[0].name}")
    expect(page.locator("#labels b")).to_have_text(["007", sample])
    page.locator("#labels button").last.dispatch_event("click")
    expect(page.locator("#runs .label")).to_have_text([runs[1].name, runs[0].name])
    expect(page.locator("#runs .labels").last).to_have_text(f"delay=007 {shlex.quote(f'sample={sample}')}")
    expect(page.locator("#labels img, #runs img")).to_have_count(0)
    runs[0].set_labels({"sample": None})
    expect(page.locator("#labels button")).to_have_text(["delay=007"])
    expect(page.locator("#runs .label")).to_have_text([runs[1].name])
    page.get_by_label("Search runs").fill("sample='open")
    expect(page.locator("#runs")).to_contain_text("no closing quotation")


def test_hit_plot_distinguishes_frames_without_hits_from_unprocessed_frames(page, url, client):
    run = create_unique_run(client)
    send_frames(run, range(40))
    leases = [claim_wedge(client, run) for _ in range(4)]
    for wedge_index, hit_count in ((0, 4), (1, 0), (3, 2)):
        leases[wedge_index].commit(b"", {"hits": hit_count})
    page.goto(f"{url}?run={run.name}")
    expect(page.locator("#hits-plot .line").last).to_have_attribute("d", "M0.7500,0.5000L1.0000,0.5000")
    expect(page.locator("#hits-plot .line").first).to_have_attribute(
        "d", "M0.0000,0.0000L0.2500,0.0000L0.2500,1.0000L0.5000,1.0000"
    )
    expect(page.locator("#hits-plot .unprocessed")).to_have_attribute("data-frames", "20-29")
    leases[2].commit(b"", {"hits": 1})
    expect(page.locator("#hits-plot .unprocessed")).to_have_count(0)
    expect(page.locator("#hits-plot .line")).to_have_attribute("data-frames", "0-39")


def test_wedges_without_frames_do_not_count_as_done(page, url, client):
    run = create_unique_run(client)
    send_frames(run, range(50))
    run.exclude_frames(range(30), reason="beam dump")
    run.finish()
    claim_wedge(client, run).commit(b"")
    page.goto(f"{url}?run={run.name}")
    expect(page.locator("#legend [data-state=done] b")).to_have_text("1")
    expect(page.locator("#legend [data-state=skipped] b")).to_have_text("3")
    expect(page.locator("#tile-progress .caption")).to_have_text("50%")
    page.locator("#wedge-index").fill("1")
    expect(page.locator("#wedge-summary")).to_have_text("skipped, frames 10 to 19")


def test_history_is_that_of_the_entered_index_or_of_no_wedge(page, url, client):
    run = create_unique_run(client)
    send_frames(run, range(20))
    page.goto(f"{url}?run={run.name}")
    expect(page.locator("#run-name")).to_have_text(run.name)
    page.locator("#wedge-index").press_sequentially("12")
    expect(page.locator("#history")).to_have_text("The run has no wedge 12.")
    expect(page.locator("#wedge-summary")).to_have_text("")
    send_frames(run, range(20, 130))
    expect(page.locator("#wedge-summary")).to_have_text("ready, frames 120 to 129")


def test_refresh_keeps_the_focus_and_the_selected_text(page, url, client):
    mixed_run = create_mixed_run(client)
    page.goto(f"{url}?run={mixed_run.name}")
    button = page.get_by_role("button", name="Frames 52-54 missing")
    button.focus()
    expect(page.locator("#tile-hit_rate .detail")).to_contain_text("5 in 20 frames")
    page.locator("#tile-hit_rate .detail").evaluate("(element) => getSelection().selectAllChildren(element)")
    mixed_run.leases[2].release("a new failure, listed above the focused one")
    claim_wedge(client, mixed_run.run).commit(b"", {"hits": 10})
    expect(page.locator("#legend [data-state=done] b")).to_have_text("3")
    expect(button).to_be_focused()
    assert page.evaluate("getSelection().toString()").endswith("5 in 20 frames")
    page.evaluate("getSelection().removeAllRanges()")
    expect(page.locator("#tile-hit_rate .detail")).to_contain_text("15 in 30 frames")


def test_narrow_page_clips_nothing(page, url, client):
    mixed_run = create_mixed_run(client)
    run = mixed_run.run.reprocess(f"{'lysozyme_' * 8}{mixed_run.name}")
    page.set_viewport_size({"width": 390, "height": 800})
    page.goto(f"{url}?run={run.name}")
    expect(page.locator("#runs [aria-current] .label")).to_have_text(run.name)
    for state in ("ready", "gap", "expected"):
        position = page.wait_for_function(FIND_COLOR_SCRIPT, arg=state, polling=200).json_value()
        box = page.evaluate(MEASURE_TOOLTIP_SCRIPT, position)
        assert box["width"] > 0 and 0 <= box["x"] <= 390 - box["width"]
        for x in range(0, 390, 30):  # Only near the ends of the row would a centered tooltip leave the page.
            box = page.evaluate(MEASURE_TOOLTIP_SCRIPT, position | {"x": x})
            assert 0 <= box["x"] <= 390 - box["width"]
        click_state(page, state)
    assert page.evaluate(LIST_CLIPPED_ELEMENTS_SCRIPT) == []


def test_page_command_and_metric_show_the_same_health_through_faults(page, cluster):
    def assert_health(health, title, text):
        expect(page.locator("#verdict-value")).to_have_text(title)
        expect(page.locator("#verdict-detail")).to_contain_text(text)
        expect(page.locator("#verdict")).to_have_attribute("data-level", "good" if health == "ok" else health)
        wait_until(
            lambda: f"wedgeline_health {['ok', 'warning', 'critical'].index(health)}.0" in read_metrics(client.config)
        )
        output = run_cli("status", "--check", cluster=cluster, expected_status=int(health == "critical")).stdout
        assert f"({health}): {title}" in output

    with start_dashboard(cluster) as url, wedgeline.connect(cluster.config_path) as client:
        page.goto(url)
        first_run = create_unique_run(client)
        with first_run.open_sender() as sender:
            for number in set(range(30)) - {5, 15, 25}:
                sender.send_frame(number, b"frame")
            assert_health("warning", "Frames missing", "(5, 15, 25)")
        first_run.finish()
        first_link = page.url

        run = create_unique_run(client)
        send_frames(run, range(10))
        run.finish()
        assert_health("warning", "No workers", "1 wedge that no worker takes")
        for _ in range(3):
            claim_wedge(client, run).release("ValueError: bad geometry")
        assert_health("critical", "Processor failing", "bad geometry")
        lease = claim_wedge(client, run)
        for name in ("receiver-1", "receiver-2"):
            cluster.signal_node(name, signal.SIGSTOP)
        assert_health("critical", "Stalled", "restart receiver-1, receiver-2")
        expect(page.locator("body")).not_to_contain_text("delete")
        for name in ("receiver-1", "receiver-2"):
            cluster.signal_node(name, signal.SIGCONT)
        lease.commit(b"")
        assert_health("ok", "Complete", "1 wedge done")

        page.goto(first_link)
        expect(page.locator("#run-name")).to_have_text(first_run.name)
        expect(page.locator("#verdict-value")).to_have_text("Finished with gaps")


def test_page_commands_and_metric_show_whether_a_run_is_archived(page, cluster, tmp_path):
    def assert_archive_state(is_archived):
        expect(page.locator("#replication .value").last).to_have_text("yes" if is_archived else "not yet")
        expect(page.locator("#runs .value").first).to_contain_text(", archived" if is_archived else "Archive stopped")
        assert re.search(rf"Archived +{'yes' if is_archived else 'not yet'}", run_cli("status", cluster=cluster).stdout)
        assert run_cli("run", "list", cluster=cluster).stdout.split()[-1] == ("yes" if is_archived else "no")
        wait_until(lambda: f"wedgeline_unarchived_runs {float(not is_archived)}" in read_metrics(client.config))

    arguments = ("archive", tmp_path / "archive", "--slots", 1)
    with start_dashboard(cluster) as url, wedgeline.connect(cluster.config_path) as client:
        page.goto(url)
        run = client.create_run("run", None, wedge_size=10)
        send_frames(run, range(20))
        with start_command(*arguments, config_path=cluster.config_path) as archiver:
            wait_until(lambda: run.get_status().archived_frame_count == 20)
            archiver.terminate()
            archiver.wait(60)
        run.finish()  # Every frame has its file, but the master file is now outdated.
        assert_archive_state(False)
        with start_command(*arguments, config_path=cluster.config_path):
            assert_archive_state(True)
            expect(page.locator("#verdict-detail")).to_have_text("20 frames saved; archived")


def test_page_keeps_the_backticks_in_a_fingerprint(page, client, monkeypatch):
    status = client.get_status()
    detail = "the fingerprint is 'index --tag=`date`'; see `wedgeline status run`"
    status.findings, status.runs = (
        [Finding(Health.CRITICAL, "Headline", ""), Finding(Health.WARNING, "Not served", detail)],
        [],
    )
    monkeypatch.setattr(client, "get_status", lambda _: status)
    with serve_in_process(client) as url:
        page.goto(url)
        expect(page.locator("#problems")).to_have_text(
            "Not served: the fingerprint is 'index --tag=`date`'; see wedgeline status run"
        )
        expect(page.locator("#problems code")).to_have_text(["wedgeline status run"])


def test_page_survives_outages_and_says_that_it_is_stale(page, cluster):
    banner = page.locator("#stale")
    with start_dashboard(cluster, "--timeout", "1s", port=allocate_port()) as url:
        page.goto(url)
        expect(page.locator("#verdict-value")).to_have_text("No runs")
        with wedgeline.connect(cluster.config_path) as client:
            run = create_unique_run(client)
        expect(page.locator("#run-name")).to_have_text(run.name)

        cluster.stop()
        expect(banner).to_have_text(re.compile("Stale data from .*the registry did not answer"))
        expect(page.locator("#run-name")).to_have_text(run.name)
        cluster.start()
        expect(banner).to_be_hidden()
    expect(banner).to_contain_text("the dashboard server does not answer")
    with start_dashboard(cluster, port=urlsplit(url).port):
        expect(banner).to_be_hidden()


def test_preview_is_opt_in_and_follows_the_latest_image_and_hit(page, url, shared_cluster, client):
    model, name = DiffractionModel((600, 1000)), f"preview-{time.time_ns()}"
    run = client.create_run(name, name, 4, image_format=model.image_format)
    with start_dashboard(shared_cluster, "--preview") as preview_url, run.open_sender() as sender:
        assert send_request(url, f"/api/preview?run={name}")[0] == 404
        assert send_request(urljoin(preview_url, urlsplit(url).path), f"/api/preview?run={name}")[0] == 403
        page.goto(f"{preview_url}?run={name}")
        expect(page.locator("#latest-caption")).to_have_text("No frame is saved yet")
        for number in range(6):
            sender.send_image(number, model.compute_blank(number))
        claim_wedge(client, run).commit(b"", hit_frames=[0, 2])
        for kind, number in (("latest", 5), ("hit", 2)):
            expect(page.locator(f"#{kind}-caption")).to_contain_text(f"Frame {number}, values")
            expect(page.locator(f"#{kind}-image img")).to_have_js_property("naturalWidth", 334)
        sender.send_frame(6, b"opaque")
        expect(page.locator("#latest-caption")).to_contain_text("Frame 6 cannot be shown: it is not an image")
        expect(page.locator("#latest-image img")).to_be_hidden()
        page.goto(f"{url}?run={name}")
    expect(page.locator("#run-name")).to_have_text(name)
    expect(page.locator("#preview")).to_be_hidden()
