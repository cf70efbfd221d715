import msgspec
import pytest
from rich.console import Console

from wedgeline.cli.status_view import render_status
from wedgeline.cli.terminal import escape_text
from wedgeline.dashboard import views
from wedgeline.health import indicators
from wedgeline.health.run_rules import select_current_run
from wedgeline.protocol.control import FaultList
from wedgeline.protocol.placement import ReceiverState
from wedgeline.protocol.status import (
    ClusterStatus,
    FailingWedge,
    Finding,
    Gap,
    Health,
    ReceiverStatus,
    RunStatus,
    WedgeState,
)


def create_struct(struct_type, **values):
    """Fields that are not in `values` are zero, empty or None."""
    defaults = {
        field.name: None if "None" in str(field.type) else field.type()
        for field in msgspec.structs.fields(struct_type)
        if field.required
    }
    return struct_type(**defaults | {"findings": [Finding(Health.OK, "Complete", "")]} | values)


def create_run_status(**values):
    return create_struct(RunStatus, **{"name": "lyso", "processor": "indexer", "wedge_size": 100} | values)


@pytest.mark.parametrize(
    ("counters", "frame_count", "expected"),
    [({"hits": 25}, 200, "12.5%"), ({"hits": 0}, 200, "0.0%"), ({}, 200, "-"), ({"hits": 0}, 0, "-")],
)
def test_hit_rate(counters, frame_count, expected):
    run = create_run_status(counters=counters, completed_frame_count=frame_count)
    assert indicators.list_run_indicators(run)["hit_rate"].value == expected


def test_current_run_is_the_one_that_gets_frames():
    ingesting = create_run_status(creation_time=1.0, sender_count=1, saved_frame_count=1)
    newer = create_run_status(creation_time=2.0, wedge_count=1)
    assert select_current_run([ingesting, newer]) is ingesting
    assert select_current_run([]) is None


def test_faults_are_counted_without_frames_that_are_excluded_or_in_transit():
    run = create_run_status(missing_frame_count=12, pending_frame_count=10, excluded_frame_count=2)
    assert indicators.describe_fault_counts(run) == ""
    run = create_run_status(blocking_frame_count=4, overdue_frame_count=1, lost_frame_count=1, failing_wedge_count=2)
    assert indicators.describe_fault_counts(run) == "2 failing wedges, 5 missing frames, 1 unreachable frame"


def test_faults_that_start_at_one_frame_stay_on_one_page():
    wedges = [FailingWedge(index, 1, "error", 0.0) for index in range(21)]
    page = views.create_fault_page(FaultList([], [Gap(190, 199, "lost")], wedges), 10)
    assert ([fault.wedge_index for fault in page.faults], page.next_frame) == (list(range(19)), 190)


def test_ipv6_address_of_a_stopped_receiver_has_brackets():
    receiver = ReceiverStatus(
        name="receiver-0",
        host="fd00::1",
        port=7400,
        failure_domain="host",
        state=ReceiverState.ACTIVE,
        is_up=False,
        health=None,
        write_bytes_per_second=0.0,
        remaining_record_count=0,
    )
    (node,) = indicators.list_node_indicators(create_struct(ClusterStatus, receivers=[receiver]))
    assert (node.value, node.detail) == ("down", "[fd00::1]:7400")


def test_long_failure_keeps_its_last_line():
    description = indicators.describe_failure(FailingWedge(0, 2, "Traceback\n" * 200 + "ValueError: no peaks\n", 0.0))
    assert description.startswith("2 failures: ...")
    assert description.endswith("ValueError: no peaks")


@pytest.mark.parametrize("wedge_map", [b"", b"\0", bytes([3, 3, 3, 2, 1, 1, 5, 0]), bytes([3, 5] * 1000)])
def test_encoded_map_decodes_to_the_map(wedge_map):
    view = views.create_run_view(create_run_status(), wedge_map, [])
    runs = zip(view.map_states, view.map_lengths, strict=True)
    assert b"".join(bytes([state]) * length for state, length in runs) == wedge_map


def test_terminal_map_shows_one_failing_wedge_among_240000():
    wedge_map = bytearray([WedgeState.DONE]) * 240_000
    wedge_map[120_001] = WedgeState.FAILING
    console = Console(width=100)
    with console.capture() as capture:
        console.print(render_status(create_struct(ClusterStatus), create_run_status(), bytes(wedge_map), 100))
    assert "\n".join(["#" * 100, "#" * 100, "!" + "#" * 99, "#" * 100]) in capture.get()


def test_escape_text_removes_control_characters_only():
    assert escape_text("\x1b[2J\n\u202e Å 晶") == "\\x1b[2J\\n\\u202e Å 晶"


@pytest.mark.parametrize(("hit_count", "expected"), [(3, "0.027%"), (11_002, "99.973%"), (11_005, "100.0%")])
def test_hit_rate_is_not_rounded_to_none_or_all(hit_count, expected):
    run = create_run_status(counters={"hits": hit_count}, completed_frame_count=11_005)
    assert indicators.list_run_indicators(run)["hit_rate"].value == expected


def test_crystals_are_a_count():
    run = create_run_status(counters={"crystals": 45}, completed_frame_count=100)
    assert indicators.list_run_indicators(run)["counter-crystals"].value == "45"


def test_long_reason_of_a_gap_keeps_its_start():
    fault = views.create_gap_fault(Gap(0, 9, f"the buffer was full: {'details ' * 100}add a receiver"), "missing", 10)
    assert fault.reason.startswith("the buffer was full: ")
    assert fault.reason.endswith("add a receiver")


@pytest.mark.parametrize("title", ["Disks filling", "Archive stopped", "One copy"])
def test_finding_of_the_cluster_is_shown_once_and_without_the_name_of_the_run(title):
    """The status of the run is a later reply than that of the cluster, so its figures differ."""
    cluster = create_struct(ClusterStatus, findings=[Finding(Health.WARNING, title, "in 71 s")])
    run = create_run_status(health=Health.WARNING, findings=[Finding(Health.WARNING, title, "in 70 s")])
    view = views.create_cluster_view(cluster, run)
    assert (view.headline.label, view.headline.detail, view.notices) == ("", "in 71 s", [])
