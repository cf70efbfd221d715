"""The checker passes one correct history, and names the violation in each corrupted variant of it.

The run has 7 frames in wedges of 2. Frame 4 was refused, so wedge 2 has no result and the watermark is 2.
"""

import json

import pytest
from msgspec.structs import replace

from wedgeline.qualification import history
from wedgeline.qualification.checker import check_history
from wedgeline.qualification.evidence import Evidence, load_evidence
from wedgeline.qualification.history import Outcome, ResultRecord, pack_numbers
from wedgeline.qualification.timeline import build_timeline

RUN = "q.0"
RUN_ID = 1 << 32
SESSION_ID = RUN_ID + 1
SAVED = [0, 1, 2, 3, 5, 6]
RESULTS = [ResultRecord(0, 10, 1, 900), ResultRecord(1, 12, 2, 901), ResultRecord(3, 13, 3, 903)]


def pack_frames(numbers):
    return pack_numbers(numbers), pack_numbers(100 + number for number in numbers)


def compute_digest(*numbers):
    return history.compute_wedge_digest(*pack_frames(numbers))


def create_completion(outcome, send_indexes):
    latencies = pack_numbers([0.5] * len(send_indexes), "e")
    return history.SendsCompleted(1, 2.0, outcome, pack_numbers(send_indexes), latencies)


def create_status(time, watermark, gaps=((4, 5),)):
    return history.StatusRead(RUN, time, time + 0.01, watermark, 6, watermark, 0, 1, list(gaps))


def write_copies(receiver, numbers, time, origin=SESSION_ID):
    write_id = hash((receiver, time))
    return {
        (receiver, f"write {time}"): history.CopiesWritten(RUN_ID, origin, pack_numbers(numbers), time, write_id),
        (receiver, f"sync {time}"): history.CopiesSynced([write_id], time + 0.1),
    }


def create_events():
    """Return {(process, label): event}."""
    final_status = replace(create_status(20, 2), completed_wedge_count=3)
    events = {
        ("runner", "plan"): history.Planned(0.0, 1, True, ["expire"], False),
        ("runner", "create"): history.RunCreated(RUN, 7, 2, RUN_ID, RUN_ID),
        ("runner", "fault plan"): history.FaultPlanned("kill receiver"),
        ("runner", "fault"): history.FaultInjected("kill receiver", 1, 2),
        ("runner", "audit"): history.Audited(final_status, True, 0, *pack_frames(SAVED), 60, RESULTS, [11], [], 21),
        ("runner", "copies"): history.CopiesChecked(None),
        ("sender", "send"): history.FramesSent(RUN, 1, 1.0, *pack_frames(range(7)), 70),
        ("sender", "acknowledge"): create_completion(Outcome.OK, SAVED),
        ("sender", "refuse"): create_completion(Outcome.REFUSED, [4]),
        ("sender", "close"): history.SenderClosed(1, 3.0, True, [(4, 5)]),
        ("client", "grant"): history.Granted(RUN, 1, 11, 5.0, 5.1),
        ("client", "compute"): history.Computed(RUN, 1, 5.2, compute_digest(2, 3), 800),
        ("client", "invoke"): history.CommitInvoked(RUN, 1, 11, 800),
        ("client", "commit"): history.CommitCompleted(RUN, 1, 11, 9.0, Outcome.REFUSED, "expire"),
        ("reader-0", "early"): create_status(3.5, 0),
        ("reader-0", "status"): create_status(10, 2),
        ("reader-0", "list"): history.ResultsListed(RUN, 11, 11.1, 1, RESULTS[1:]),
        ("reader-0", "frame"): history.FrameRead(RUN, 6, 106),
        ("reader-1", "read"): history.ResultRead(RUN, 12, 12.1, 2, None),
    }
    for receiver in ("receiver-0", "receiver-1"):
        events |= {(receiver, "start"): history.ReceiverStarted(0)} | write_copies(receiver, SAVED, 1.5)
    for result, time, numbers in zip(RESULTS, (4, 7, 8), ((0, 1), (2, 3), (6,)), strict=True):
        index, key = result.wedge_index, (RUN, result.wedge_index, result.token)
        events |= {
            ("worker", f"grant {index}"): history.Granted(*key, time, time + 0.1),
            ("worker", f"compute {index}"): history.Computed(
                RUN, index, time + 0.2, compute_digest(*numbers), result.digest
            ),
            ("worker", f"invoke {index}"): history.CommitInvoked(*key, result.digest),
            ("worker", f"commit {index}"): history.CommitCompleted(*key, time + 0.3, Outcome.OK, "worker"),
        }
    return events


def create_evidence(changes):
    """`changes` maps a key to a new event, to None to remove the event, or to a dict of new field values."""
    events = create_events()
    for key, change in changes.items():
        events[key] = replace(events[key], **change) if isinstance(change, dict) else change
    return Evidence([history.Opened(process), event] for (process, _), event in events.items() if event)


def change_audit(**fields):
    return {("runner", "audit"): fields}


def change_final_status(**fields):
    return change_audit(status=replace(create_events()["runner", "audit"].status, **fields))


def change_saved_frames(numbers):
    return change_audit(**dict(zip(("numbers", "digests"), pack_frames(numbers), strict=True)))


def change_second_result(**fields):
    return change_audit(results=[RESULTS[0], replace(RESULTS[1], **fields), RESULTS[2]])


def drop_copy(receiver, number, time):
    return {(receiver, "drop"): history.CopiesDropped(RUN_ID, SESSION_ID, pack_numbers([number]), time)}


def change_release(time, released=(), discarded=(), cancelled=(), epoch=1, run_ids=(RUN_ID,)):
    packed_frames = map(pack_numbers, (released, discarded, cancelled))
    change = history.ReleaseChanged(RUN_ID, epoch, time, list(run_ids), *packed_frames)
    return {("runner", "create"): {"may_be_released": True}, ("coordinator", f"release {time}"): change}


def lose_disks(time, *receivers):
    return {("runner", "loss"): history.DisksLost(list(receivers), time)}


def observe_loss(copyless_frames=(5,), listed_frames=(5,), digest=106):
    packed_frames = map(pack_numbers, ([6], [digest], [5], copyless_frames, listed_frames))
    return {("runner", "observation"): history.LossObserved(RUN, *packed_frames)}


def observe_release(archived_frames=(0, 1), discarded_frames=(), has_result=True):
    packed_frames = pack_numbers([0, 1]), pack_numbers(discarded_frames), *pack_frames(archived_frames)
    return {("reader-0", "release"): history.ReleaseObserved(RUN, 0, has_result, *packed_frames)}


def delete_without_force(**fields):
    deletion = history.RunDeleted(RUN, b"", *pack_frames(SAVED), {0: 900, 1: 901, 3: 903})
    return {("runner", "deleted"): replace(deletion, **fields)}


def change_first_result(attempt_fields, result_fields, **audit_fields):
    results = [replace(RESULTS[0], **result_fields), *RESULTS[1:]]
    return {("worker", "compute 0"): attempt_fields} | change_audit(results=results, **audit_fields)


def mark_first_frame_as_hit(discarded_frames):
    fields = {"hit_frames": (0,)}
    return change_first_result(fields, fields, discarded_frames=pack_numbers(discarded_frames))


def request_exclusion(outcome):
    return {
        ("reader-0", "exclude"): history.ExclusionInvoked(RUN, [1]),
        ("reader-0", "excluded"): history.ExclusionCompleted(RUN, [1], 3, outcome),
    }


def exclude_second_frame(computed_frames=(0,), listed_frames=(1,)):
    attempt_fields = {"frames_digest": compute_digest(*computed_frames), "excluded_frames": (1,)}
    changes = change_first_result(attempt_fields, {"excluded_frames": listed_frames}, excluded_frames=pack_numbers([1]))
    return changes | request_exclusion(Outcome.OK)


DOUBLE_LOSS = lose_disks(15, "receiver-0", "receiver-1")
RESULT_COPIES = write_copies("receiver-0", [10], 4.2, origin=0) | write_copies("receiver-1", [10], 4.2, origin=0)
NO_COPY = "were acknowledged without a synced copy on two receivers"
DROP, DROPPED = drop_copy("receiver-0", 5, 15), "receiver-0 dropped frames 5"

VIOLATIONS = [
    (1, f"frames 0-3, 5-6 {NO_COPY}", {("receiver-1", "sync 1.5"): None}),
    (1, f"frames 0-3, 5-6 {NO_COPY}", {("receiver-1", "sync 1.5"): {"time": 2.001}}),
    (1, f"frames 6 {NO_COPY}", write_copies("receiver-1", SAVED[:-1], 1.5)),
    (1, NO_COPY, {("receiver-1", "sync 1.5"): None} | write_copies("receiver-0", SAVED, 1.7)),
    (
        1,
        NO_COPY,
        {("receiver-1", "sync 1.5"): None} | write_copies("receiver-1", SAVED, 0.1) | lose_disks(0.5, "receiver-1"),
    ),
    (1, "receiver-0 dropped frames 5", drop_copy("receiver-0", 5, 15)),
    (1, DROPPED, DROP | change_release(14, released=[6])),
    (1, DROPPED, DROP | change_release(13, released=[5]) | change_release(14, cancelled=[5])),
    (1, DROPPED, DROP | change_release(16, released=[5]) | change_release(17, cancelled=[5])),
    (1, DROPPED, DROP | change_release(16, released=[5]) | change_audit(released_frames=pack_numbers([5]))),
    (1, DROPPED, DROP | change_release(13, released=[5]) | change_release(14, epoch=2)),
    (1, DROPPED, DROP | change_release(13, epoch=2) | change_release(14, released=[5], epoch=1)),
    (1, DROPPED, DROP | change_release(14, released=[5]) | {("runner", "create"): {"may_be_released": False}}),
    (1, DROPPED, drop_copy("receiver-0", 5, 25) | change_release(14, released=[6])),  # After the read-back.
    (1, "receiver-0 dropped frames 5", drop_copy("receiver-0", 5, 15) | write_copies("receiver-2", [5], 16)),
    (
        1,
        "receiver-0 dropped frames 5",
        write_copies("receiver-2", [5], 3) | lose_disks(4, "receiver-1") | drop_copy("receiver-0", 5, 40),
    ),
    (1, "acknowledged frame 5 is unsaved", {("reader-0", "probe"): history.FrameProbed(RUN, 2.5, 5, None)}),
    (1, "read other bytes of frame 5", {("reader-0", "probe"): history.FrameProbed(RUN, 2.5, 5, 999)}),
    (1, "frames 5 are final gaps", {("reader-0", "early"): {"final_gaps": [(4, 6)]}}),
    (1, "frames 5 have a surviving copy", DOUBLE_LOSS | observe_loss(copyless_frames=[])),
    (1, "are not listed as lost", DOUBLE_LOSS | observe_loss(listed_frames=[])),
    (1, "frames 6 had other bytes", DOUBLE_LOSS | observe_loss(digest=999)),
    (1, "were not on both lost disks", lose_disks(15, "receiver-0", "receiver-2") | observe_loss()),
    (1, "was not on both lost disks", DOUBLE_LOSS | change_audit(unreadable_wedges=[0], lost_result_wedges=[0])),
    (1, "status omits it", DOUBLE_LOSS | RESULT_COPIES | change_audit(unreadable_wedges=[0])),
    (1, "calls the run complete", change_audit(unreadable_wedges=[0], lost_result_wedges=[0], is_complete=True)),
    (1, "the copies take 121 bytes", {("runner", "space"): history.SpaceChecked("the copies", 121, 120)}),
    (1, "frames 1 were released, but", observe_release(archived_frames=[0])),
    (1, "frames 1 were released, but", observe_release([0], has_result=False)),
    (
        1,
        "frames 1 were discarded before their wedge had a result",
        mark_first_frame_as_hit([1]) | observe_release([0], [1], has_result=False),
    ),
    (1, "frames 1 were discarded, but no result", observe_release(archived_frames=[0], discarded_frames=[1])),
    (1, "frames 0 were discarded, but no result", mark_first_frame_as_hit(discarded_frames=[0, 1])),
    (1, "but frames 0-3, 5-6 are neither in an archive", delete_without_force(numbers=b"", digests=b"")),
    (1, "but frames 6 are neither", delete_without_force(digests=pack_numbers([100, 101, 102, 103, 105, 999]))),
    (1, "lacks the results of wedges 1, 3", delete_without_force(result_digests={0: 900, 1: 800})),
    (2, "does not cover exactly the frames", exclude_second_frame(computed_frames=(0, 1))),
    (2, "does not cover exactly the frames", {("worker", "compute 0"): {"frames_digest": compute_digest(0, 1, 2)}}),
    (2, "list different excluded frames", exclude_second_frame(listed_frames=())),
    (2, "frames 1 were excluded, but are not listed", request_exclusion(Outcome.OK)),
    (2, "excluded without an accepted request", exclude_second_frame() | request_exclusion(Outcome.REFUSED)),
    (2, "other hit frames", change_first_result({"hit_frames": (0,)}, {"hit_frames": ()})),
    (3, "wedges 2 have all their frames and no result", change_audit(excluded_frames=pack_numbers([4]))),
    (4, "final watermark is 2, expected 4", change_audit(excluded_frames=pack_numbers([4, 5]))),
    (1, "acknowledged frames 5 are lost", change_saved_frames([0, 1, 2, 3, 6])),
    (1, "acknowledged with other bytes", change_audit(digests=pack_numbers([100, 101, 102, 103, 999, 106]))),
    (1, "frames 4 hold bytes that were refused", change_saved_frames(range(7))),
    (1, "without a copy", change_audit(lost_frame_count=1)),
    (1, "cannot read", change_audit(errors=["cannot read frames 0-6"])),
    (1, "two copies were not restored", {("runner", "copies"): {"problem": "1 records have one copy"}}),
    (1, "does not exist", {("reader-0", "missing"): history.RunMissing(RUN, 15)}),
    (1, "saved_frame_count fell", {("reader-0", "status"): {"saved_frame_count": 5}}),
    (2, "wedges 0 have several results", change_audit(results=[*RESULTS, replace(RESULTS[0], cursor=4)])),
    (2, "token 11 was accepted, but the final", {("client", "commit"): {"outcome": Outcome.OK}}),
    (2, "12 supersedes it", change_second_result(token=11, digest=800)),
    (2, "no recorded client committed", change_second_result(digest=800)),
    (
        2,
        "not computed under the grant",
        change_second_result(digest=800) | {("worker", "invoke 1"): {"result_digest": 800}},
    ),
    (2, "stale (release returned)", {("worker", "release"): history.Revoked(RUN, 0, 10, 4.2, "release returned")}),
    (2, "history shows its revocation", change_audit(revoked_tokens=[10])),
    (2, "stale (commit refused)", {("worker", "repeat"): history.CommitCompleted(RUN, 0, 10, 9, Outcome.REFUSED)}),
    (2, "reader-1 read", {("reader-1", "read"): {"wedge_index": 1, "result": ResultRecord(1, 11, 2, 800)}}),
    (2, "skipped or repeated", {("reader-0", "list"): {"results": RESULTS[2:]}}),
    (2, "cursors of the results do not rise", change_second_result(cursor=1)),
    (2, "granted 2 times", {("client", "grant"): {"token": 10}}),
    (2, "got token 9 after", {("client", "grant"): {"token": 9}}),
    (3, "did not drain", change_audit(is_drained=False)),
    (3, "wedges 3 have all their frames and no result", change_audit(results=RESULTS[:2])),
    (3, "given other frames", {("worker", "compute 0"): {"frames_digest": compute_digest(1, 0)}}),
    (4, "watermark fell from 2", {("reader-1", "status"): create_status(10.5, 1)}),
    (4, "watermark fell from 2", {("reader-0", "next"): create_status(10.02, 1)}),
    (4, "final watermark is 4, expected 2", change_final_status(watermark=4)),
    (4, "counts 4 results", change_final_status(completed_wedge_count=4)),
    (4, "wedges 2 have a result", change_audit(results=[*RESULTS, ResultRecord(2, 14, 4, 902)])),
    (4, "frame 6 unsaved", {("reader-0", "frame"): {"digest": None}}),
    (4, "read watermark 0 after wedges 0-0", {("reader-1", "status"): create_status(6, 0)}),
    (4, "after the watermark was 2", {("reader-1", "read"): {"wedge_index": 1}}),
    (4, "wedge 3 after it was accepted", {("reader-1", "read"): {"wedge_index": 3}}),
    (4, "before wedge 1 was computed", {("reader-1", "status"): create_status(6, 2)}),
    (5, "frames 4 are neither saved nor reported", change_final_status(gaps=[])),
    (5, "frames 5 are reported as gaps", change_final_status(gaps=[(4, 6)])),
    (5, "the scenario allows none", {("runner", "plan"): {"allow_gaps": False}}),
    (5, "status was ok", {("reader-0", "status"): {"concealed_count": 1}}),
    (5, "counts 7 frames", change_final_status(saved_frame_count=7)),
    (5, "neither an acknowledgment nor an error", {("sender", "refuse"): None}),
    (5, "closing the sender did not say so", {("sender", "close"): {"unsaved_ranges": []}}),
    (5, "after their sender had flushed", {("sender", "close"): {"unsaved_ranges": []}}),
    (5, "a conflict for the very bytes", {("sender", "acknowledge"): {"outcome": Outcome.CONFLICT}}),
    (5, "before that many were sent", {("reader-1", "status"): create_status(0.5, 0)}),
]


@pytest.mark.parametrize(("promise", "message", "changes"), VIOLATIONS, ids=[case[1] for case in VIOLATIONS])
def test_violation_is_reported_under_its_promise(promise, message, changes):
    report = check_history(create_evidence(changes), clock_uncertainty=0.1)
    assert not report.is_passed
    assert message in "\n".join(report.promises[promise - 1].violations)


@pytest.mark.parametrize(
    ("promise", "message", "changes"),
    [
        (1, "frames 0-3, 5-6 were acknowledged without a synced copy", {("receiver-1", "sync 1.5"): None}),
        (1, "frames 0 were acknowledged with two contents", {("sender", "send"): {"numbers": pack_numbers([0] * 7)}}),
        (2, "wedges 1 had two accepted tokens", {("client", "commit"): {"outcome": Outcome.OK}}),
        (2, "token 12 was both accepted and refused", {("client", "commit"): {"token": 12}}),
        (4, "watermark fell from 2", {("reader-1", "status"): create_status(15, 1)}),
        (5, "status was ok", {("reader-0", "status"): {"concealed_count": 1}}),
    ],
)
def test_run_that_was_not_read_back_gets_a_verdict(promise, message, changes):
    without_audit = {("runner", "audit"): None}
    assert not any(verdict.violations for verdict in check_history(create_evidence(without_audit), 0).promises)
    report = check_history(create_evidence(changes | without_audit), clock_uncertainty=0)
    assert message in "\n".join(report.promises[promise - 1].violations)


LEGAL_VARIANTS = {
    "unchanged": {},
    "a restart synced a copy": {("receiver-1", "sync 1.5"): history.ReceiverStarted(1.8)},
    "a third copy was dropped": write_copies("receiver-2", [5], 14) | drop_copy("receiver-0", 5, 15),
    "a dropped frame was released until later": DROP
    | change_release(14, released=[5])
    | change_release(16, cancelled=[5]),
    "a takeover undid a cancellation": DROP
    | change_release(12, released=[5])
    | change_release(13, cancelled=[5])
    | change_release(14, released=[5], epoch=2),
    "a superseded coordinator cancelled a release": DROP
    | change_release(13, released=[5], epoch=2)
    | change_release(14, cancelled=[5], epoch=1),
    "a drop raced a loss": write_copies("receiver-2", [5], 3)
    | lose_disks(4, "receiver-1")
    | drop_copy("receiver-0", 5, 5),
    "a released frame was dropped": change_audit(released_frames=pack_numbers([0, 1]))
    | change_release(14, released=[0, 1])
    | observe_release()
    | drop_copy("receiver-0", 0, 15),
    "an unprocessed wedge was released whole": observe_release(has_result=False),
    "a processed wedge was released without its non-hit": mark_first_frame_as_hit([1]) | observe_release([0], [1]),
    "a read began before the acknowledgment": {("reader-0", "probe"): history.FrameProbed(RUN, 1.9, 5, None)},
    "a double loss cost a listed frame": DOUBLE_LOSS | observe_loss(),
    "a double loss cost a listed result": DOUBLE_LOSS
    | RESULT_COPIES
    | change_audit(unreadable_wedges=[0], lost_result_wedges=[0]),
    "a frame that is no hit was discarded": mark_first_frame_as_hit(discarded_frames=[1]),
    "an archived run was deleted": delete_without_force(),
    "a frame was excluded": exclude_second_frame(),
    "a send that timed out was saved": {("sender", "acknowledge"): create_completion(Outcome.OK, SAVED[1:])}
    | {("sender", "timeout"): create_completion(Outcome.UNKNOWN, [0])},
    "a send that timed out was not saved": {("sender", "refuse"): {"outcome": Outcome.UNKNOWN}},
    "the sender was killed": {("sender", "refuse"): None, ("sender", "close"): None},
    "a commit that timed out was accepted": {("worker", "commit 0"): {"outcome": Outcome.UNKNOWN}},
    "the worker was killed during its commit": {("worker", "commit 0"): None},
    "a token is refused after the deletion": {
        ("runner", "delete"): history.RunDeleting(RUN, 30),
        ("worker", "repeat"): history.CommitCompleted(RUN, 0, 10, 31, Outcome.REFUSED),
        ("reader-0", "missing"): history.RunMissing(RUN, 31),
    },
    "overlapping reads differ": {("reader-1", "status"): replace(create_status(6, 1), end_time=11)},
}


@pytest.mark.parametrize("name", LEGAL_VARIANTS)
def test_legal_history_passes(name):
    report = check_history(create_evidence(LEGAL_VARIANTS[name]), clock_uncertainty=0)
    assert report.is_passed, report


def test_clock_uncertainty_excuses_only_what_it_covers():
    evidence = create_evidence({("reader-1", "status"): create_status(7.35, 1)})  # Wedge 1 was accepted at 7.3.
    assert check_history(evidence, clock_uncertainty=0.1).is_passed
    assert not check_history(evidence, clock_uncertainty=0.01).is_passed


@pytest.mark.parametrize(
    ("message", "changes"),
    [
        ("0 of 1 runs were read back", {("runner", "audit"): None}),
        ("check of two copies did not run", {("runner", "copies"): None}),
        ("planned, but not injected", {("runner", "fault"): None}),
        ("no commit after `expire`", {("client", "commit"): None}),
        ("no winning commit was repeated", {("runner", "plan"): {"behaviors": ["repeat"]}}),
        ("no conflicting duplicate", {("runner", "plan"): {"has_conflicts": True}}),
        ("released_frame_count is 0", {("runner", "plan"): {"required_counts": ["released_frame_count"]}}),
        ("no frame was acknowledged", {("sender", "acknowledge"): {"outcome": Outcome.UNKNOWN}}),
        ("no reader saw a result", {("reader-0", "list"): None}),
        ("receiver-1 exited", {("runner", "exit"): history.Failed(5, "receiver-1 exited")}),
    ],
)
def test_history_that_exercised_too_little_fails(message, changes):
    report = check_history(create_evidence(changes), clock_uncertainty=0)
    assert not report.is_passed
    assert message in "\n".join(report.coverage.violations)


def test_exception_from_which_a_server_recovered_fails_the_history(tmp_path):
    history.Recorder(tmp_path, "runner").close()
    (tmp_path / "server-logs").mkdir()
    line = {"timestamp": "2027-01-01T00:00:00Z", "message": "reloading", "exc_info": "Traceback:\nKeyError: 7"}
    (tmp_path / "server-logs" / "coordinator-0.log").write_text(json.dumps(line))
    violations = check_history(load_evidence(tmp_path), clock_uncertainty=0).coverage.violations
    assert "coordinator-0.log has a traceback: reloading: KeyError: 7" in violations


def test_empty_history_fails():
    assert not check_history(Evidence([]), clock_uncertainty=0).is_passed
    assert build_timeline(Evidence([])) is None


def test_timeline_has_one_sample_per_second():
    timeline = build_timeline(create_evidence({}))
    assert [sample.time for sample in timeline.samples] == list(range(21))
    assert [(sample.time, sample.bytes_per_second) for sample in timeline.samples if sample.latency] == [(2, 60)]
    assert [sample.watermark for sample in timeline.samples[9:12]] == [0, 2, 2]
    assert timeline.rates.latency.maximum == 0.5
    assert [(fault.description, fault.start_time) for fault in timeline.faults] == [("kill receiver", 1)]


NEW_RUN_ID = RUN_ID + 2
BOTH_RUN_IDS = RUN_ID, NEW_RUN_ID


def discard_frame(time, **fields):
    return change_release(time, released=[1], discarded=[1], **fields)


def restore_frame(time, **fields):
    return change_release(time, cancelled=[1], **fields)


def list_reprocessing_violations(changes):
    """A second run over the frames excludes frame 1 without a request. It is read back at time 21."""
    status = replace(create_status(20, 0), run="again")
    audit = replace(create_events()["runner", "audit"], status=status, results=[], excluded_frames=pack_numbers([1]))
    events = {("runner", "reprocess"): history.RunCreated("again", 7, 2, NEW_RUN_ID, RUN_ID, True, RUN)}
    events["runner", "second audit"] = replace(audit, **changes.get("second audit", {}))
    events |= {key: change for key, change in changes.items() if key != "second audit"}
    return check_history(create_evidence(events), clock_uncertainty=0).promises[1].violations


DISCARDED_AT_END = {"second audit": dict.fromkeys(("released_frames", "discarded_frames"), pack_numbers([1]))}
WRONG_EXCLUSIONS = {
    "never discarded": {},
    "released, but archived": change_release(10, released=[1]),
    "discarded after the creation": discard_frame(12, run_ids=BOTH_RUN_IDS) | DISCARDED_AT_END,
    "discarded and restored after it": discard_frame(12, run_ids=BOTH_RUN_IDS)
    | restore_frame(13, run_ids=BOTH_RUN_IDS),
    "restored before the creation": discard_frame(10) | restore_frame(11),
    "discarded after the deletion": discard_frame(30),
    "discard undone by a takeover": discard_frame(10) | change_release(11, epoch=2),
}
LEGAL_EXCLUSIONS = {
    "discarded before the creation": discard_frame(10) | DISCARDED_AT_END,
    "restored after the creation": discard_frame(10) | restore_frame(12, run_ids=BOTH_RUN_IDS),
    "creation repeated after a takeover": change_release(9, released=[0], run_ids=BOTH_RUN_IDS)
    | discard_frame(10, epoch=2),
}


@pytest.mark.parametrize("name", WRONG_EXCLUSIONS)
def test_new_run_must_not_exclude_a_frame_that_existed_at_its_creation(name):
    expected = ["again: saved frames 1 are excluded without an accepted request"]
    assert list_reprocessing_violations(WRONG_EXCLUSIONS[name]) == expected


def test_new_run_must_inherit_the_exclusions_of_its_source():
    creation = history.RunCreated("again", 7, 2, NEW_RUN_ID, RUN_ID, True, RUN, inherited_exclusions=(1,))
    changes = exclude_second_frame() | request_exclusion(Outcome.OK) | {("runner", "reprocess"): creation}
    assert not list_reprocessing_violations(changes)
    violations = list_reprocessing_violations(changes | {"second audit": {"excluded_frames": b""}})
    assert violations == ["again: frames 1 were excluded from the source run, but not from this one"]


@pytest.mark.parametrize("name", LEGAL_EXCLUSIONS)
def test_new_run_may_exclude_a_frame_that_was_discarded_at_its_creation(name):
    assert not list_reprocessing_violations(LEGAL_EXCLUSIONS[name])
