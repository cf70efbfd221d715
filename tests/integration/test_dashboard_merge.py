"""Groups, stages and the merge on the page, in Chromium."""

import json
import re
from pathlib import Path

import pytest
from playwright.sync_api import expect

import wedgeline
from tests.integration.test_dashboard import serve_in_process
from tests.support import indexing_program, run_cli, wait_until
from tests.support.dashboard import LIST_CLIPPED_ELEMENTS_SCRIPT, open_page, send_request, start_dashboard
from tests.support.monitoring import UNSAFE_TEXT, claim_wedge, create_unique_run, run_json_command
from tests.support.workers import WorkerPool
from wedgeline.dashboard import merge_service
from wedgeline.dashboard.merge_service import MergeService
from wedgeline.synthetic.crystals import is_laser_on
from wedgeline.synthetic.diffraction import DiffractionModel
from wedgeline.synthetic.indexer import format_stream

MODEL = DiffractionModel((160, 160))
WEDGE_SIZE = 20
MERGE_OPTIONS = ("--space-group", "P422", "--d-min", 2.5)


@pytest.fixture
def page():
    with open_page() as page:
        yield page


@pytest.fixture
def url(shared_cluster):
    with start_dashboard(shared_cluster, *MERGE_OPTIONS) as url:
        yield url


def create_grouped_run(client, wedge_count, get_value=is_laser_on, has_stage=False):
    name = create_unique_run(client).name
    stages = [wedgeline.Stage("index", f"{name}-indexer")] if has_stage else []
    run = client.create_run(
        f"{name}-grouped", f"{name}-finder", WEDGE_SIZE, image_format=MODEL.image_format, group_by="key", stages=stages
    )
    image = MODEL.compute_blank(0)
    with run.open_sender() as sender:
        for number in range(wedge_count * WEDGE_SIZE):
            sender.send_image(number, image, metadata={"key": get_value(number)})
    return run


def commit_hits(client, run, hit_count):
    lease = claim_wedge(client, run)
    lease.commit(b"", {"hits": hit_count}, hit_frames=lease.frame_numbers[:hit_count])


def commit_crystals(client, run, crystal_count=WEDGE_SIZE):
    """Commit a wedge whose frames are all hits, and whose first `crystal_count` frames have a crystal."""
    lease = claim_wedge(client, run)
    numbers = list(lease.frame_numbers)[:crystal_count]
    lease.commit(
        format_stream("images.h5", numbers),
        {"hits": len(lease.frame_numbers), "indexed": len(numbers)},
        hit_frames=lease.frame_numbers,
        crystal_counts=dict.fromkeys(numbers, 1),
    )


def expect_row(page, table_id, index, cells):
    expect(page.locator(f"#{table_id} tbody tr").nth(index).locator("th, td")).to_have_text(cells)


def list_curve_points(page, field):
    """Return the points of each curve as fractions of the plot area, from its lower left corner."""
    paths = page.locator(f"#plot-{field} .curve").evaluate_all("(paths) => paths.map((path) => path.getAttribute('d'))")
    return [[(float(x), 1 - float(y)) for x, y in re.findall(r"([\d.]+),([\d.]+)", path)] for path in paths]


def list_merge_process_ids(run):
    process_ids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            arguments = path.read_bytes().split(b"\0")
        except (FileNotFoundError, ProcessLookupError):
            continue
        if b"--follow" in arguments and run.name.encode() in arguments:
            process_ids.append(int(path.parent.name))
    return process_ids


def test_page_joins_the_groups_of_a_run_and_its_stage_and_plots_the_growing_merge(page, url, shared_cluster, client):
    run = create_grouped_run(client, 4, has_stage=True)
    stage = client.get_run(f"{run.name}.index")
    for _ in range(4):
        commit_hits(client, run, 12)
    page.goto(f"{url}?run={run.name}")
    expect_row(page, "groups", 0, ["All frames", "80", "48", "60.0%", "-", "-", "-"])
    expect(page.locator("#merge-panel")).to_be_hidden()

    commit_crystals(client, stage, 9)
    expect_row(page, "groups", 1, ["False", "40", "24", "60.0%", "4", "4", "66.7% of 6"])
    expect_row(page, "groups", 2, ["True", "40", "24", "60.0%", "5", "5", "83.3% of 6"])
    expect(page.locator("#merge-groups [data-column=Crystals]")).to_have_text(["9", "4", "5"])
    expect(page.locator("#merge-note")).to_have_text(re.compile(f"^1 result of {stage.name} in P 4 2 2, .*following$"))

    for _ in range(3):
        commit_crystals(client, stage)
    run.finish()
    expect(page.locator("#merge-note")).to_have_text(re.compile("^4 results .*final$"))
    statistics = run_json_command("merge", stage.name, *MERGE_OPTIONS, cluster=shared_cluster)
    groups = {"All crystals": statistics["total"], **statistics["groups"]}
    curves = list_curve_points(page, "completeness")
    expect(page.locator("#plot-completeness .x-tick").last).to_have_text("50")
    for index, (label, group) in enumerate(groups.items()):
        figures = [f"{group['completeness']:.1%}", f"{group['multiplicity']:.1f}", f"{group['cc_half']:.3f}"]
        expect_row(page, "merge-groups", index, [label, str(group["crystal_count"]), *figures, re.compile(r"^79\.")])
        assert len(curves[index]) == 4
        assert curves[index][-1] == pytest.approx((group["crystal_count"] / 50, group["completeness"]), abs=1e-4)

    page.get_by_label("Horizontal axis of the plots").select_option("shells")
    shells = statistics["total"]["shells"]
    expect(page.locator("#plot-cc_half .x-tick").last).to_have_text("2.50")
    heights = [y for _, y in list_curve_points(page, "completeness")[0]]
    assert heights == pytest.approx([shell["completeness"] for shell in shells], abs=1e-4)

    page.locator("#related-runs").get_by_role("link", name=stage.name).click()
    expect(page.locator("#related-runs")).to_have_text(f"Stage of {run.name}")
    expect_row(page, "groups", 0, ["All frames", "48", "48", "-", "45", "45", "93.8% of 48"])
    expect(page.locator("#merge-groups [data-column=Crystals]")).to_have_text(["45", "22", "23"])
    page.locator("#related-runs a").click()
    expect(page.locator("#run-name")).to_have_text(run.name)


@pytest.mark.parametrize("has_stage", [False, True], ids=["run", "stage"])
@pytest.mark.parametrize("output_format", ["crystfel", "dials"])
def test_page_shows_the_groups_and_the_merge_of_an_external_program(
    page, url, shared_cluster, client, tmp_path, output_format, has_stage
):
    """Of each 20 frames, 12 are hits, and 9 of those have one crystal. The laser is on in the even frames."""
    run = create_grouped_run(client, 2, lambda number: number % 2 == 0, has_stage)
    run.finish()
    for _ in range(2 * has_stage):
        commit_hits(client, run, indexing_program.HIT_COUNT)
    indexing_run = client.get_run(f"{run.name}.index") if has_stage else run
    with WorkerPool(shared_cluster, tmp_path) as pool:
        pool.processor = indexing_run.processor
        options = "--command", indexing_program.format_command(output_format), "--format", output_format
        pool.start_worker(*options, "--scratch", tmp_path, PYTHONPATH=str(Path(__file__).parents[2]))
        indexing_run.wait_until_complete(120)
    page.goto(f"{url}?run={run.name}")
    expect_row(page, "groups", 0, ["All frames", "40", "24", "60.0%", "18", "18", "75.0% of 24"])
    expect_row(page, "groups", 1, ["False", "20", "12", "60.0%", "8", "8", "66.7% of 12"])
    expect_row(page, "groups", 2, ["True", "20", "12", "60.0%", "10", "10", "83.3% of 12"])
    expect(page.locator("#tile-hit_rate .value")).to_have_text("60.0%")
    expect(page.locator("#merge-note")).to_have_text(re.compile(f"^2 results of {indexing_run.name} .*final$"))
    for index, (label, numbers) in enumerate(
        [("All crystals", range(9)), ("False", (1, 3, 5, 7)), ("True", range(0, 9, 2))]
    ):
        # Each crystal has the reflections (0, 0, 4) and (1, 2, 3), and a unit cell that depends on its group.
        mean_length = sum(indexing_program.get_cell(number)[0] for number in numbers) / len(numbers)
        cells = [str(2 * len(numbers)), re.compile("%$"), f"{2 * len(numbers):.1f}", "-"]
        expect_row(page, "merge-groups", index, [label, *cells, re.compile(f"^{mean_length:.2f}±")])
    expect(page.locator("#plot-completeness .curve")).to_have_count(3)

    page.goto(f"{url}?run={indexing_run.name}")
    expect(page.locator("#tile-counter-crystals .value")).to_have_text("18")
    expect(page.locator("#tile-hit_rate .value")).to_have_text("-" if has_stage else "60.0%")


def test_one_tab_opens_more_runs_than_the_limit_of_merges(page, shared_cluster, client, monkeypatch):
    monkeypatch.setattr(merge_service, "MAX_MERGE_COUNT", 1)
    monkeypatch.setattr(merge_service, "VIEW_EXPIRY_SECONDS", float("inf"))
    service = MergeService(shared_cluster.worker_config_path, "P422")
    runs = [create_grouped_run(client, 1) for _ in range(2)]
    with serve_in_process(client, service) as url:
        for run in runs:
            commit_crystals(client, run)
            run.finish()
            page.goto(f"{url}?run={run.name}")
            expect(page.locator("#merge-note")).to_have_text(re.compile(f"^1 result of {run.name} .*final$"))
        assert "other runs are being merged" in service.get_view(runs[0].get_status(), "other tab").note


def test_group_names_stay_text_and_fit_a_phone(page, url, client):
    names = [UNSAFE_TEXT, "w" * 100]
    run = create_grouped_run(client, 1, lambda number: names[number % 2])
    commit_crystals(client, run)
    page.set_viewport_size({"width": 390, "height": 800})
    page.goto(f"{url}?run={run.name}")
    for table_id in ("groups", "merge-groups"):
        expect(page.locator(f"#{table_id} tbody th")).to_have_count(3)
        assert page.locator(f"#{table_id} tbody th").all_text_contents()[1:] == names
    assert page.locator("main img").count() == 0
    assert page.evaluate(LIST_CLIPPED_ELEMENTS_SCRIPT) == []


@pytest.mark.parametrize("group_count", [12, 24])
def test_many_groups_show_without_scrolling_and_have_their_own_line_styles(page, url, client, group_count):
    run = create_grouped_run(client, 2, lambda number: number % group_count)
    for _ in range(2):
        commit_crystals(client, run)
    page.goto(f"{url}?run={run.name}")
    expect(page.locator("#merge-groups tbody tr")).to_have_count(group_count + 1)
    assert page.locator(".table-area").evaluate_all("(areas) => areas.every((a) => a.scrollHeight <= a.clientHeight)")
    styles = page.locator("#merge-groups .swatch path").evaluate_all(
        "(paths) => paths.map((path) => getComputedStyle(path)).map((style) => style.stroke + style.strokeDasharray)"
    )
    assert len(set(styles)) == group_count + 1
    expected_names = [str(number) for number in range(group_count // 2, group_count)]
    expect(page.locator("#groups table").last.locator("tbody th")).to_have_text(expected_names)
    curves = page.locator("#plot-completeness g:not(.dimmed) title")
    expect(curves).to_have_count(group_count)
    for row_index, expected_label in ((3, "2"), (0, "All crystals")):
        page.locator("#merge-groups tbody tr").nth(row_index).dispatch_event("mouseover")
        expect(curves).to_have_text([expected_label])


def test_page_reports_the_overflow_and_keeps_the_totals(page, url, client):
    run = create_grouped_run(client, 4, lambda number: number, has_stage=True)
    for _ in range(4):
        commit_hits(client, run, 5)
    commit_crystals(client, client.get_run(f"{run.name}.index"), 4)
    page.goto(f"{url}?run={run.name}")
    expect(page.locator("#groups-note")).to_contain_text("more than 64 values")
    expect_row(page, "groups", 0, ["All frames", "80", "20", "25.0%", "4", "4", "80.0% of 5"])
    expect_row(page, "groups", 65, ["(other values)", "16", "1", "6.2%", "-", "-", "-"])


def test_page_without_a_space_group_says_how_to_get_the_plot(page, shared_cluster, client):
    run = create_grouped_run(client, 1)
    commit_crystals(client, run)
    with start_dashboard(shared_cluster) as url:
        page.goto(f"{url}?run={run.name}")
        expect(page.locator("#merge-note code")).to_have_text("wedgeline dashboard --space-group SYMBOL")
        expect(page.locator("#merge-axis")).to_be_hidden()


@pytest.mark.parametrize(
    ("space_group", "expected_text"),
    [("P4", "^Warning: .*indexing ambiguity"), ("P432", "^Merge failed: 20 of 20 crystals .* do not fit")],
)
def test_page_shows_the_warning_or_error_of_the_merge(page, shared_cluster, client, space_group, expected_text):
    run = create_grouped_run(client, 1)
    commit_crystals(client, run)
    with start_dashboard(shared_cluster, "--space-group", space_group) as url:
        page.goto(f"{url}?run={run.name}")
        expect(page.locator("#merge-problems li")).to_have_text([re.compile(expected_text)])


def test_page_loads_its_logo(page, url):
    page.goto(url)
    assert page.evaluate("document.querySelector('img').naturalWidth") > 0


def test_invalid_options_and_runs_are_refused(shared_cluster, url):
    result = run_cli("dashboard", "--space-group", "P7", cluster=shared_cluster, expected_status=2)
    assert "'P7' is not a space group" in result.stderr
    result = run_cli("dashboard", "--d-min", 2, cluster=shared_cluster, expected_status=2)
    assert "--d-min needs --space-group" in result.stderr
    assert [send_request(url, f"/api/merge{query}")[0] for query in ("", "?run=--help", "?run=absent")] == [
        400,
        400,
        404,
    ]


def test_viewers_share_one_merge_process_that_ends_with_the_dashboard(shared_cluster, client):
    run = create_grouped_run(client, 1)
    commit_crystals(client, run)
    with start_dashboard(shared_cluster, *MERGE_OPTIONS) as url:  # It ends with SIGKILL.
        wait_until(lambda: json.loads(send_request(url, f"/api/merge?run={run.name}")[1]).get("series"))
        assert len(list_merge_process_ids(run)) == 1
    wait_until(lambda: not list_merge_process_ids(run))


def test_merge_count_is_bounded_and_a_failed_merge_restarts(shared_cluster, client, monkeypatch):
    monkeypatch.setattr(merge_service, "MAX_MERGE_COUNT", 1)
    monkeypatch.setattr(merge_service, "VIEW_EXPIRY_SECONDS", float("inf"))
    monkeypatch.setattr(merge_service, "RETRY_SECONDS", 0)
    service = MergeService(shared_cluster.worker_config_path, "P422")
    first_run, second_run = runs = [create_grouped_run(client, 2) for _ in range(2)]
    for run in runs:
        commit_crystals(client, run)
    wait_until(lambda: service.get_view(first_run.get_status()).series)
    assert "other runs are being merged" in service.get_view(second_run.get_status()).note

    monkeypatch.setattr(merge_service, "VIEW_EXPIRY_SECONDS", 0)
    wait_until(lambda: service.get_view(second_run.get_status()).series)
    wait_until(lambda: not list_merge_process_ids(first_run))

    (merge,) = service._merges.values()
    merge.stop()
    wait_until(lambda: merge.view.problems)
    assert merge.view.problems[0].detail == "its exit status is -9"
    commit_crystals(client, second_run)
    second_run.finish()
    wait_until(lambda: service.get_view(second_run.get_status()).note.endswith("final"))
    view = service.get_view(second_run.get_status())
    assert (view.series[0].cells[0], view.problems) == ("40", [])


def test_final_merge_restarts_for_values_that_are_added_later(shared_cluster, client):
    def get_final_labels():
        view = service.get_view(run.get_status())
        return view.note.endswith("final") and [series.label for series in view.series[1:]]

    service = MergeService(shared_cluster.worker_config_path, "P422")
    run = create_grouped_run(client, 1, lambda number: None)
    commit_crystals(client, run)
    run.finish()
    wait_until(lambda: get_final_labels() == ["(no value)"])
    run.add_frame_metadata(0, {"key": [False, True] * (WEDGE_SIZE // 2)})
    wait_until(lambda: get_final_labels() == ["False", "True"])
    (merge,) = service._merges.values()
    wait_until(lambda: merge._final_progress)
    assert not merge.needs_restart(run.get_status())
