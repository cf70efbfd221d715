import msgspec
import pytest
from rich.console import Console

from wedgeline.cli.status_view import render_status
from wedgeline.cli.terminal import escape_text
from wedgeline.dashboard import summary, views
from wedgeline.dashboard.summary import Level
from wedgeline.protocol.placement import ReceiverState
from wedgeline.protocol.status import ClusterStatus, FailingWedge, Gap, ReceiverStatus, RunStatus, WedgeState

INGESTING = {"sender_count": 1, "ingest_frames_per_second": 1100.0, "worker_count": 200}
BACKLOG = {"backlog_wedge_count": 500, "leased_wedge_count": 200}


def create_struct(struct_type, **values):
    """Fields that are not in `values` are zero, empty or None."""
    defaults = {
        field.name: None if "None" in str(field.type) else field.type() for field in msgspec.structs.fields(struct_type)
    }
    return struct_type(**defaults | values)


def create_run_status(**values):
    return create_struct(RunStatus, **{"name": "lyso", "processor": "indexer", "wedge_size": 100} | values)


@pytest.mark.parametrize(
    ("values", "expected_value", "expected_level"),
    [
        ({}, "Waiting for frames", Level.NEUTRAL),
        (INGESTING, "Keeping up", Level.GOOD),
        (INGESTING | BACKLOG | {"backlog_wedges_per_second": 0.3}, "Keeping up", Level.GOOD),
        (INGESTING | BACKLOG | {"backlog_wedges_per_second": 2.0}, "Falling behind", Level.WARNING),
        (INGESTING | BACKLOG | {"backlog_wedges_per_second": -2.0}, "Catching up", Level.GOOD),
        # At the start of a run the backlog grows while idle workers take every wedge at once.
        (
            INGESTING | {"backlog_wedge_count": 50, "leased_wedge_count": 50, "backlog_wedges_per_second": 11.0},
            "Keeping up",
            Level.GOOD,
        ),
        (INGESTING | {"missing_frame_count": 5, "pending_frame_count": 5}, "Keeping up", Level.GOOD),
        (INGESTING | {"missing_frame_count": 5}, "Keeping up, with gaps", Level.WARNING),
        (INGESTING | {"backlog_wedge_count": 1, "failing_wedge_count": 1}, "Keeping up, with failures", Level.WARNING),
        ({"backlog_wedge_count": 3, "missing_frame_count": 5}, "No workers", Level.CRITICAL),
        ({"backlog_wedge_count": 3, "worker_count": 5}, "Not served", Level.WARNING),
        ({"backlog_wedge_count": 3, "completed_wedges_per_second": 9.0}, "Draining", Level.GOOD),  # Between two claims.
        (BACKLOG | {"worker_count": 200}, "Draining", Level.GOOD),
        ({"backlog_wedge_count": 1, "failing_wedge_count": 1, "worker_count": 1}, "Retrying", Level.WARNING),
        ({"is_drained": True, "is_complete": True}, "Complete", Level.GOOD),
        ({"is_drained": True, "missing_frame_count": 1}, "Finished with gaps", Level.WARNING),
        ({"is_drained": True, "is_complete": True, "lost_frame_count": 1}, "Data unreachable", Level.CRITICAL),
    ],
)
def test_verdict(values, expected_value, expected_level):
    verdict = summary.assess_run(create_run_status(**values))
    assert (verdict.value, verdict.level) == (expected_value, expected_level)


def test_growing_backlog_names_the_workers_to_add():
    run = create_run_status(**INGESTING, **BACKLOG, backlog_wedges_per_second=2.0, needed_worker_count=244)
    assert "add 44 workers" in summary.assess_run(run).detail
    indicators = summary.list_run_indicators(run)
    assert indicators["backlog"].detail == "wedges, up 120 a minute"
    assert (indicators["workers"].detail, indicators["workers"].level) == ("244 needed", Level.WARNING)


@pytest.mark.parametrize(
    ("counters", "frame_count", "expected"),
    [({"hits": 25}, 200, "12.5%"), ({"hits": 0}, 200, "0.0%"), ({}, 200, "-"), ({"hits": 0}, 0, "-")],
)
def test_hit_rate(counters, frame_count, expected):
    run = create_run_status(counters=counters, completed_frame_count=frame_count)
    assert summary.list_run_indicators(run)["hit_rate"].value == expected


def test_current_run_is_the_one_that_gets_frames():
    ingesting = create_run_status(creation_time=1.0, **INGESTING)
    draining = create_run_status(creation_time=2.0, **BACKLOG)
    newest = create_run_status(creation_time=3.0)
    assert summary.select_current_run([ingesting, draining, newest]) is ingesting
    assert summary.select_current_run([draining, newest]) is draining
    assert summary.select_current_run([]) is None


def test_faults_beyond_the_lists_are_counted():
    gaps = [Gap(0, 9, "in flight", is_pending=True), Gap(20, 21, "refused")]
    listed = {"gaps": gaps, "missing_frame_count": 12, "pending_frame_count": 10}
    assert summary.describe_unlisted_faults(create_run_status(**listed)) == ""
    run = create_run_status(**listed | {"missing_frame_count": 17, "lost_frame_count": 1, "failing_wedge_count": 2})
    assert (
        summary.describe_unlisted_faults(run) == "Not listed: 1 unreachable frame, 2 failing wedges, 5 missing frames"
    )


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
    (node,) = summary.list_node_indicators(create_struct(ClusterStatus, receivers=[receiver]))
    assert (node.value, node.detail) == ("down", "[fd00::1]:7400")


def test_long_failure_keeps_its_last_line():
    description = summary.describe_failure(FailingWedge(0, 2, "Traceback\n" * 200 + "ValueError: no peaks\n", 0.0))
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
