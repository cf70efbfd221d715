"""Builds registry states that are large in one dimension each, through ordinary requests."""

import random

import numpy as np
from pyroaring import BitMap

from tests.unit.registry.harness import ModelReceiver, create_rows
from tests.unit.registry.test_added_metadata import add_values
from wedgeline.protocol import control, limits
from wedgeline.protocol.added_metadata import BLOCK_SIZE, MAX_CALL_CHUNK_COUNT, MAX_CHUNK_COUNT
from wedgeline.protocol.groups import MAX_GROUP_NAME_SIZE, MAX_RESULT_GROUP_COUNT, FrameGroup
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import ObjectPointer, Series
from wedgeline.registry import bitmaps
from wedgeline.registry.model.frame_set import ROW_TYPE

RUN_FRAME_COUNT = 1_320_000
LONG_TEXT = "x" * limits.MAX_TEXT_LENGTH


class BulkReceiver(ModelReceiver):
    """Keeps a bitmap instead of rows, and repairs nothing."""

    def store_rows(self, series, rows):
        self.store_numbers(series, BitMap(row[0] for row in rows))

    def store_numbers(self, series, numbers):
        self.rows[series] = self.rows.get(series, BitMap()) | numbers

    def get_rows(self, records):
        return create_rows(records.decode_numbers() & self.rows.get(records.series, BitMap()))

    def _copy_rows(self, *_):
        pass

    def _drop_rows(self, _, series, numbers):
        self.rows[series] = self.rows.get(series, BitMap()) - numbers


def save_frames(admin, run, numbers, partition=None, stays_open=False, **fields):
    """Store stripes of 100 of the array `numbers` on adjacent receivers, and report them."""
    receivers, session_id = admin.harness.receivers, admin.open_session(run, partition)
    receiver_indexes = np.arange(len(numbers)) // 100 % len(receivers)
    for index in np.unique(receiver_indexes).tolist():
        held = bitmaps.convert_to_bitmap(numbers[receiver_indexes == index])
        for receiver in (receivers[index - 1], receivers[index]):
            receiver.store_numbers(Series(run.frame_set_id, session_id), held)
    rows = np.zeros(len(numbers), ROW_TYPE)
    rows["number"], rows["size"] = numbers, 1000
    for start in range(0, len(rows), limits.MAX_REPORT_ROW_COUNT):
        table = rows[start : start + limits.MAX_REPORT_ROW_COUNT].tobytes()
        admin.wait_for_reply(control.ReportFrames(session_id, table, receipt_position=admin.seen_position))
    admin.report_frames(session_id, is_final=not stays_open, **fields)


def create_staged_run(admin, stage_count=limits.MAX_STAGE_COUNT, name="run", **fields):
    stage_names = [f"stage-{index}" for index in range(stage_count)]
    return admin.call(admin.format_staged_run(name, stage_names, **fields))


def commit_wedges(admin, describe_result, processor="processor"):
    """`describe_result` returns further fields of the commit for the frames of a grant."""
    while True:
        key = f"key-{next(admin.harness.identifiers)}"
        claim = control.ClaimWedge(key, "worker", processor, "v1", 60, 0, wedge_count=limits.MAX_CLAIM_WEDGE_COUNT)
        if not isinstance(reply := admin.wait_for_reply(claim), control.Grant):
            return
        for grant in (reply, *reply.further_grants):
            frames = bitmaps.convert_to_bitmap(np.frombuffer(grant.table, ROW_TYPE)["number"])
            pointer = ObjectPointer.create(grant.run_id, grant.token, b"result")
            fields = describe_result(frames) | {"payload": b"result"}
            admin.wait_for_reply(control.CommitResult(grant.wedge_index, pointer, **fields))


def mark_hits(frames):
    hit_frames = BitMap(random.Random(frames.min()).sample(list(frames), len(frames) * 2 // 5))
    return {"hit_frames": hit_frames.serialize(), "is_complete": True, "counters": {"hits": len(hit_frames)}}


def build_scattered_gaps(admin):
    """Every other frame is a gap with the longest reason, in a run with every stage."""
    run = create_staged_run(admin, wedge_size=100, on_gap="exclude")
    failures = [control.FailedFrames(BitMap(range(1, RUN_FRAME_COUNT, 2)).serialize(), LONG_TEXT)]
    save_frames(admin, run, np.arange(0, RUN_FRAME_COUNT, 2), failures=failures)
    admin.finish_run(run, RUN_FRAME_COUNT)
    return run


def build_one_frame_wedges(admin):
    """Each of 40 reprocessed runs skips 800,000 wedges."""
    source = admin.create_run("source", processor=None)
    save_frames(admin, source, np.arange(RUN_FRAME_COUNT))
    admin.finish_run(source)
    non_hits = bitmaps.convert_to_bitmap(np.flatnonzero(np.random.default_rng(0).random(RUN_FRAME_COUNT) < 0.6))
    return [admin.create_run(f"hits-{index}", 1, source, non_hit_frames=non_hits.serialize()) for index in range(40)][
        -1
    ]


def build_excluded_gaps(admin):
    """The operator excludes 6.6 million gaps, each of which is a wedge."""
    run = admin.create_run(wedge_size=1)
    save_frames(admin, run, np.arange(0, 10 * RUN_FRAME_COUNT, 2))
    admin.finish_run(run)
    admin.wait_for_reply(control.ExcludeFrames(run.run_id, None, "lost"))
    return run


def build_high_frame_numbers(admin):
    """One of four partitions has no sender, so a quarter of all lower numbers are gaps of another class."""
    run = create_staged_run(admin, 1, wedge_size=100)
    for index in range(3):
        numbers = np.arange(limits.MAX_FRAME_COUNT - 4000 + index, limits.MAX_FRAME_COUNT, 4)
        save_frames(admin, run, numbers, Partition(index, 4), stays_open=True)
    return run


def build_processed_stage(admin):
    """Each of the 13,200 wedges of a stage lacks its non-hits."""
    run = create_staged_run(admin, 1, wedge_size=5)
    save_frames(admin, run, np.arange(5 * 13_200))
    admin.finish_run(run)
    commit_wedges(admin, mark_hits)
    commit_wedges(admin, lambda _: {}, "stage-0")
    return run


def build_large_results(admin):
    """Each wedge has the most frames and groups, and a crystal in each frame."""

    def describe_groups(frames):
        parts = [frames[index::MAX_RESULT_GROUP_COUNT] for index in range(MAX_RESULT_GROUP_COUNT)]
        return {
            "groups": {
                str(index).ljust(MAX_GROUP_NAME_SIZE, "x"): FrameGroup(part.serialize(), dict.fromkeys(part, 1))
                for index, part in enumerate(parts)
            }
        }

    run = admin.create_run(wedge_size=limits.MAX_WEDGE_SIZE, group_by="key")
    save_frames(admin, run, np.arange(12 * limits.MAX_WEDGE_SIZE))
    admin.finish_run(run)
    commit_wedges(admin, describe_groups)
    return run


def build_failing_wedges(admin):
    run = admin.create_run(wedge_size=1)
    save_frames(admin, run, np.arange(13_200))
    while grants := admin.claim_wedges(limits.MAX_CLAIM_WEDGE_COUNT, duration=3600):
        for grant in grants:
            admin.release_lease(grant, LONG_TEXT)
        if len(admin.harness.active_node.core.machine.state.runs[run.run_id].failing) == 13_200:
            break
    return run


def build_many_runs(admin):
    """Each has the longest reasons in as many gaps as a list of runs shows."""
    for index in range(150):
        run = create_staged_run(admin, name=f"run-{index}", on_gap="exclude")
        failures = [control.FailedFrames(BitMap(range(1, 24, 2)).serialize(), LONG_TEXT)]
        save_frames(admin, run, np.arange(0, 24, 2), failures=failures)
    return run


def build_many_receivers(admin):
    """The harness has 192 receivers, and each has frames of each of 16 senders."""
    run = admin.create_run(wedge_size=100)
    for index in range(16):
        save_frames(admin, run, np.arange(index, RUN_FRAME_COUNT, 16), Partition(index, 16))
    admin.finish_run(run)
    return run


def build_many_senders(admin):
    run = admin.create_run(wedge_size=100)
    for index in range(limits.MAX_PARTITION_COUNT):
        save_frames(admin, run, np.array([index]), Partition(index, limits.MAX_PARTITION_COUNT), stays_open=True)
    admin.finish_run(run, limits.MAX_PARTITION_COUNT, force=True)
    return run


def build_many_chunks(admin):
    run = admin.create_run(group_by="on", wedge_size=100)
    add_values(admin, run, 0, on=[True])
    for first_index in range(1, MAX_CHUNK_COUNT, MAX_CALL_CHUNK_COUNT):
        chunk_count = min(MAX_CALL_CHUNK_COUNT, MAX_CHUNK_COUNT - first_index)
        first_id = admin.wait_for_reply(control.ReserveChunks(run.run_id, chunk_count, ["on"])).first_object_id
        pointers = [ObjectPointer.create(run.frame_set_id, first_id + index, b"chunk") for index in range(chunk_count)]
        for receiver in admin.harness.receivers:
            receiver.store_rows(pointers[0].series, [pointer.row for pointer in pointers])
        entries = [
            control.ChunkEntry(pointer, index * BLOCK_SIZE // 4, 1)
            for index, pointer in enumerate(pointers, first_index)
        ]
        admin.wait_for_reply(control.CommitChunks(run.run_id, first_id, entries, ["on"], first_index))
    return run
