"""The registry orders chunks of added metadata, and its groups equal a join of all results with all values."""

import random

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from tests.unit.registry.harness import PACK_DELAY, Harness
from wedgeline.errors import InvalidRequestError
from wedgeline.protocol import control
from wedgeline.protocol.added_metadata import BLOCK_SIZE, encode_chunk, split_columns
from wedgeline.protocol.groups import MAX_GROUP_COUNT, MISSING_GROUP, OVERFLOW_GROUP, FrameGroup, GroupStatus
from wedgeline.protocol.records import ObjectPointer
from wedgeline.registry.frame_sets.chunks import RESERVATION_TIMEOUT
from wedgeline.registry.model.chunk_log import PAGE_ENTRY_COUNT
from wedgeline.registry.runs import group_tally


def list_chunks(admin, run, frame_numbers=range(1 << 28)):
    return admin.wait_for_reply(control.ListChunks(run.run_id, frame_numbers.start, frame_numbers.stop))


def write_chunks(admin, run, first_frame, **columns):
    """Store the chunks on the receivers, and return their commit."""
    chunks, entries = list(split_columns(first_frame, columns)), []
    first_id = admin.wait_for_reply(control.ReserveChunks(run.run_id, len(chunks), list(columns))).first_object_id
    for object_id, chunk in enumerate(chunks, first_id):
        pointer = ObjectPointer.create(run.frame_set_id, object_id, payload := encode_chunk(chunk))
        admin.harness.store_object(pointer)
        admin.harness.archive_objects[pointer] = payload
        entries.append(control.ChunkEntry(pointer, chunk.first_frame, chunk.frame_count))
    return control.CommitChunks(run.run_id, first_id, entries, list(columns), list_chunks(admin, run).chunk_count)


def add_values(admin, run, first_frame, **columns):
    assert admin.wait_for_reply(write_chunks(admin, run, first_frame, **columns)).outcome == "stored"


def list_holders(harness, commit):
    pointer = commit.entries[0].pointer
    return harness.list_holders(pointer.series, pointer.row[0])


def commit_wedge(admin, wedge_size=10):
    """Even frames are hits, and each fourth frame has two crystals. The detector has no value."""
    grant = admin.claim_wedge()
    frames = BitMap(range(grant.wedge_index * wedge_size, (grant.wedge_index + 1) * wedge_size))
    group = FrameGroup(frames.serialize(), {number: 2 for number in frames if number % 4 == 0})
    hit_frames = BitMap(number for number in frames if number % 2 == 0).serialize()
    admin.commit_result(grant, groups={MISSING_GROUP: group}, hit_frames=hit_frames)


def count_groups(names_by_frame):
    counts = {}
    for number, name in names_by_frame.items():
        is_indexed = number % 4 == 0
        counts[name] = counts.get(name, GroupStatus()) + GroupStatus(1, number % 2 == 0, is_indexed, 2 * is_indexed)
    return counts


def test_second_of_two_overlapping_commits_must_compare_again(admin):
    run = admin.create_run()
    first, second, distant = (write_chunks(admin, run, start, on=[True] * 10) for start in (0, 9, 19))
    outcomes = [admin.wait_for_reply(commit).outcome for commit in (first, second, distant, first)]
    assert outcomes == ["stored", "outdated", "stored", "stored"]
    assert admin.wait_for_reply(replace(second, compared_count=2)).outcome == "stored"
    assert list_chunks(admin, run, range(9, 10)).entries == first.entries + second.entries


def test_committed_chunks_are_replicated_and_others_dropped_after_a_takeover(harness, admin):
    run = admin.create_run()
    committed, abandoned = write_chunks(admin, run, 0, on=[True]), write_chunks(admin, run, 1, on=[True])
    admin.wait_for_reply(committed)
    harness.advance_time(10)
    assert (list_holders(harness, committed), list_holders(harness, abandoned)) == ([0, 1, 2], [0, 1])
    harness.restart_coordinator()
    assert [admin.wait_for_reply(commit).outcome for commit in (committed, abandoned)] == ["stored", "ended"]
    harness.wait_until(lambda: not list_holders(harness, abandoned))
    assert list_holders(harness, committed) == [0, 1, 2]


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_chunks_of_an_ended_reservation_are_dropped_and_never_committed(harness, admin, is_cancelled, monkeypatch):
    monkeypatch.setattr("wedgeline.registry.frame_sets.chunks.RESERVATION_TIMEOUT", RESERVATION_TIMEOUT * is_cancelled)
    run = admin.create_run()
    commit = write_chunks(admin, run, 0, on=[True])
    if is_cancelled:
        admin.wait_for_reply(replace(commit, entries=[]))
    harness.wait_until(lambda: not list_holders(harness, commit))
    assert admin.wait_for_reply(commit).outcome == "ended"


def test_calls_share_etcd_keys_which_go_with_the_last_run(harness, admin):
    run = admin.create_run(group_by="on")
    for number in range(PAGE_ENTRY_COUNT + 1):
        add_values(admin, run, number, on=[True])
    assert sum(b"chunk-page" in key for key in harness.store.values) == 2
    harness.restart_coordinator()
    second_run = admin.create_run("second", source=run)
    admin.wait_for_reply(control.DeleteRun(run.run_id, True))
    assert len(list_chunks(admin, second_run).entries) == PAGE_ENTRY_COUNT + 1
    with pytest.raises(InvalidRequestError, match="added frame metadata"):
        admin.wait_for_reply(control.DeleteRun(second_run.run_id, False))
    admin.wait_for_reply(control.DeleteRun(second_run.run_id, True))
    assert not any(b"chunk-page" in key or b"group-tally" in key for key in harness.store.values)


def test_key_past_the_limit_is_refused_before_anything_is_written(admin):
    run = admin.create_run()
    add_values(admin, run, 0, **{f"key{index}": [1] for index in range(64)})
    with pytest.raises(InvalidRequestError, match="number of added keys is 65"):
        admin.wait_for_reply(control.ReserveChunks(run.run_id, 1, ["another"]))


@pytest.mark.parametrize("seed", range(4))
def test_groups_equal_a_full_join_in_any_order_of_results_values_packing_and_takeovers(seed):
    generator, harness = random.Random(seed), Harness(part_wedge_count=3, max_inline_part_size=0)
    admin, wedge_size, frame_count = harness.create_client(), 700, 7000
    run = admin.create_run(wedge_size=wedge_size, group_by=["on", "delay"])
    admin.save_frames(run, range(frame_count))
    truth = {"on": [True, False, False] * frame_count, "delay": [1, 2, 3, 4, 5] * frame_count}
    known_frames, processed_count = {key: set() for key in truth}, 0
    events = ["result"] * (frame_count // wedge_size) + ["on", "delay"] * 5 + ["takeover"] * 2
    for event in generator.sample(events, len(events)):
        if event == "result":
            commit_wedge(admin, wedge_size)
            processed_count += wedge_size
        elif event == "takeover":
            harness.restart_coordinator()
        else:
            start = generator.randrange(frame_count)
            stop = start + generator.randrange(1, BLOCK_SIZE)
            add_values(admin, run, start, **{event: truth[event][start:stop]})
            known_frames[event].update(range(start, stop))
        names = {
            number: ",".join(str(truth[key][number]) if number in known_frames[key] else MISSING_GROUP for key in truth)
            for number in range(processed_count)
        }
        names = {number: name.replace("(no value),(no value)", MISSING_GROUP) for number, name in names.items()}
        assert admin.get_status(run).groups == count_groups(names)


def test_totals_stay_right_past_the_limit_of_names(admin):
    run = admin.create_run(wedge_size=100, group_by=["delay", "on"])
    admin.save_frames(run, range(100))
    commit_wedge(admin, 100)
    add_values(admin, run, 0, delay=list(range(100)))
    assert len(admin.get_status(run).groups) == MAX_GROUP_COUNT + 1
    add_values(admin, run, 0, on=[True] * 100)
    names = {number: f"{number},True" if number < MAX_GROUP_COUNT else OVERFLOW_GROUP for number in range(100)}
    assert admin.get_status(run).groups == count_groups(names)


def test_frames_are_unknown_and_status_warns_while_the_values_cannot_be_read(harness, admin):
    run = admin.create_run(group_by="on")
    admin.save_frames(run, range(10))
    commit_wedge(admin)
    harness.is_archive_reachable = False
    add_values(admin, run, 0, on=[False] * 10)
    status = admin.get_status(run)
    assert (status.groups, status.are_groups_lagging) == (count_groups(dict.fromkeys(range(10), MISSING_GROUP)), True)
    assert "Groups outdated" in [finding.title for finding in status.findings]
    harness.is_archive_reachable = True
    harness.wait_until(lambda: list(admin.get_status(run).groups) == ["False"])
    assert "Groups outdated" not in [finding.title for finding in admin.get_status(run).findings]


def test_late_values_cost_only_the_frames_that_they_cover(harness, admin, monkeypatch):
    run = admin.create_run(group_by="on")
    admin.save_frames(run, range(200))
    for _ in range(20):
        commit_wedge(admin)
    add_values(admin, run, 0, on=[True] * 100)
    harness.advance_time(PACK_DELAY + 1)
    joined_counts, count_facts = [], group_tally.ResultFacts.count_groups

    def record_join(facts, *arguments):
        joined_counts.append(sum(map(len, facts.detector_groups.values())))
        return count_facts(facts, *arguments)

    monkeypatch.setattr(group_tally.ResultFacts, "count_groups", record_join)
    harness.restart_coordinator()
    add_values(admin, run, 105, on=[False] * 10)
    assert admin.get_status(run).groups["False"].frame_count == 10
    assert set(joined_counts) == {10}


def test_chunks_that_repeat_values_are_each_joined_once_and_within_the_budget(harness, admin, monkeypatch):
    monkeypatch.setattr(group_tally, "TICK_COST_LIMIT", 1000)
    run = admin.create_run(group_by="on", wedge_size=200)
    admin.save_frames(run, range(400))
    commit_wedge(admin, 200)
    join_times, decode_chunk = [], group_tally.decode_chunk
    monkeypatch.setattr(
        group_tally, "decode_chunk", lambda *arguments: join_times.append(harness.now) or decode_chunk(*arguments)
    )
    for frame_count in range(202, 402, 2):
        add_values(admin, run, 0, on=[True] * frame_count)
        harness.advance_time(0.1)
    assert admin.get_status(run).groups == count_groups(dict.fromkeys(range(200), "True"))
    assert len(join_times) == 100
    harness.restart_coordinator()
    commit_wedge(admin, 200)
    assert admin.get_status(run).groups == count_groups(dict.fromkeys(range(400), "True"))
    assert max(map(join_times.count, join_times)) <= 1000 // 200 + 1
