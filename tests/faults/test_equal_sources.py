"""A cluster, its archive and a copy of that give the same answers, also to a merge that has followed each of them.

The seed chooses the history, and the order in which files reach the copy. As with rsync, each file arrives whole, and
none is removed. The followers poll between any two steps, and also while the copy has only some of the new files.
"""

import contextlib
import itertools
import os
import random
import shutil

import msgspec
import numpy as np
import pytest

import wedgeline
from tests.faults import test_archive
from tests.support import wait_until
from tests.support.crystals import create_random_crystals, encode_stream
from wedgeline.formats.export_layout import MARKER_NAME
from wedgeline.merging import Merger, follow_runs
from wedgeline.protocol import control
from wedgeline.protocol.gaps import get_gap_frames

archive, client, start_archiver = test_archive.archive, test_archive.client, test_archive.start_archiver

pytestmark = pytest.mark.filterwarnings("ignore:only .* wedges of run")

WEDGE_SIZE = 4
ROUND_COUNT, STEP_COUNT = 2, 25
IMAGE_FORMAT = wedgeline.ImageFormat((4, 4), "uint16")
SAMPLES = "lysozyme", "thaumatin"
# A run has at most one reprocessed run, whose name ends in -b. So the first three select no frame twice.
FOLLOWED_SELECTIONS = [*(({"sample": sample}, ["*-b"]) for sample in SAMPLES), ({"version": "b"}, [])]
SELECTIONS = [*FOLLOWED_SELECTIONS, ({"sample": SAMPLES[0]}, []), ({"proposal": "1"}, ["*-b", "run-0", "run-2.*"])]
STATUS_FIELDS = ["labels", "frame_count", "is_frame_count_uncertain", "is_drained", "is_complete", "pause_reason"]
STATUS_FIELDS += ["gaps", "excluded_frames", "late_frames", "blocking_frame_count", "completed_wedge_count", "counters"]
STATUS_FIELDS += ["finish_reason", "late_frame_count", "saved_frame_count", "missing_frame_count", "wedge_count"]


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(receiver_count=2)


class History:
    def __init__(self, client, generator):
        self.client, self.generator, self.run_indexes = client, generator, itertools.count()
        self.sent_frames = {}  # The sets are keyed by frame set id.
        self.crystal_frames = {}  # This maps a run name to the frames for which its results have a crystal.

    def choose_run(self, is_original=False):
        return self.generator.choice(
            [run for run in self.client.list_runs() if not (is_original and run.info.original_run)]
        )

    def create_run(self):
        stages = [wedgeline.Stage("index", "index")] * self.generator.randrange(2)
        labels = {"sample": self.generator.choice(SAMPLES), "proposal": "1"}
        options = {"stages": stages, "labels": labels, "image_format": IMAGE_FORMAT, "group_by": ["laser_on", "delay"]}
        name = f"run-{next(self.run_indexes)}"
        self.send_frames(self.client.create_run(name, "find" if stages else "index", WEDGE_SIZE, **options))

    def send_frames(self, run=None):
        """One number in six is skipped, and is often sent later."""
        run = run or self.choose_run(is_original=True)
        frames, status = self.sent_frames.setdefault(run.info.frame_set_id, set()), run.get_status()
        is_declared = status.is_finished and not status.is_frame_count_uncertain
        stop = status.frame_count if is_declared else max(frames, default=0) + self.generator.randint(3, 9)
        with run.open_sender(buffer_bytes=1 << 20) as sender:
            for number in sorted(set(range(stop)) - frames):
                if self.generator.randrange(6) or not frames:
                    image = np.frombuffer(self.generator.randbytes(32), "uint16").reshape(4, 4) >> 1
                    sender.send_image(number, image, {"laser_on": bool(number % 2)})
                    frames.add(number)

    def finish_run(self, run=None):
        run = run or self.choose_run(is_original=True)
        if self.generator.randrange(2):
            run.finish(max(self.sent_frames[run.info.frame_set_id]) + 1)
        else:
            run.finish(may_lack_last_frames=True)

    def exclude_gaps(self):
        self.choose_run().exclude_gaps("not delivered")

    def exclude_frame(self):
        run = self.choose_run()
        run.exclude_frames([self.generator.choice(sorted(self.sent_frames[run.info.frame_set_id]))], "ice")

    def process_wedges(self):
        """Process every ready wedge, so that the history does not depend on the order of the grants."""
        for processor in ("find", "index"):
            while lease := self.client.claim_wedge(processor, timeout=0, lease_duration=600):
                hits = [number for number in lease.frame_numbers if number % 3 != len(processor) % 3]
                payload = (
                    encode_stream(create_random_crystals(hits, lease.wedge_index)) if processor == "index" else b""
                )
                lease.commit(payload, hit_frames=hits, is_complete=True)
                self.crystal_frames.setdefault(lease.run_name, set()).update(hits if payload else ())

    def set_label(self):
        self.choose_run().set_labels({"sample": self.generator.choice([*SAMPLES, *SAMPLES, None])})

    def add_metadata(self):
        self.choose_run().add_frame_metadata(number := self.generator.randrange(8), {"delay": [number % 3]})

    def reprocess_run(self):
        source, wedge_size = self.choose_run(is_original=True), self.generator.choice([3, WEDGE_SIZE])
        is_hits_only = self.generator.random() < 0.3 and source.get_status().completed_wedge_count > 0
        with contextlib.suppress(wedgeline.RunExistsError):
            run = source.reprocess(f"{source.name}-b", wedge_size=wedge_size, hits_only=is_hits_only)
            run.set_labels({"version": "b"})
            rejected_frames = get_gap_frames(gap for gap in source.get_status().excluded_frames if gap.reason == "ice")
            assert rejected_frames <= get_gap_frames(run.get_status().excluded_frames)

    def take_step(self):
        steps = [self.create_run, self.finish_run, self.exclude_gaps, self.add_metadata, self.reprocess_run]
        steps += [self.send_frames, self.exclude_frame, self.set_label, self.process_wedges] * 2
        with contextlib.suppress(wedgeline.PreconditionError, wedgeline.InvalidRequestError):
            self.generator.choice(steps)()  # For example, the wedge of an excluded frame can have a result.

    def drain_runs(self):
        def is_archived():
            self.process_wedges()
            return all(run.get_status().is_archived for run in runs)

        for run in (runs := self.client.list_runs()):
            if not run.get_status().is_finished:
                self.finish_run(run)
        wait_until(is_archived, timeout=300)

    def delete_run(self, *roots):
        """An archive keeps the directory of a deleted run, so this removes it from each of `roots`, as a user would."""
        runs = self.client.list_runs()
        run = self.generator.choice([run for run in runs if run.info.parent_run_id is None])
        for each in (*run.list_stages(), run):
            each.delete()
            self.crystal_frames.pop(each.name, None)
            for root in roots:
                shutil.rmtree(wedgeline.open_archive(root).get_run(each.name).path)

    def set_paused(self, run, is_paused, reason):
        self.client.registry.call(control.SetPaused(run.info.run_id, is_paused, reason), control.Done)


def list_new_files(archive, copy):
    """An archiver changes no published file in place, so the time and the size identify its content."""

    def describe_file(path):
        with contextlib.suppress(FileNotFoundError):
            return (status := path.stat()).st_mtime_ns, status.st_size

    paths = [os.path.relpath(f"{parent}/{name}", archive) for parent, _, names in os.walk(archive) for name in names]
    published_paths = (path for path in sorted(paths) if "/." not in path)
    return [path for path in published_paths if describe_file(archive / path) != describe_file(copy / path)]


def copy_files(archive, copy, paths):
    for path in paths:
        (copy / path).parent.mkdir(parents=True, exist_ok=True)
        with contextlib.suppress(FileNotFoundError):  # The archiver has replaced a manifest.
            os.replace(shutil.copy2(archive / path, copy / ".arriving"), copy / path)


def start_merge(source, selection, follow):
    return follow_runs(source, [], Merger("P43212"), follow, where=selection[0], exclude=selection[1])


def describe_merge(statistics):
    return msgspec.to_builtins(statistics) | {"history": None}


def merge_once(source, selection):
    try:
        return describe_merge(next(start_merge(source, selection, follow=False)))
    except (wedgeline.InvalidRequestError, wedgeline.RunNotFoundError) as error:
        return str(error)


def describe_runs(source):
    """Return each value by its run name and its own name."""
    descriptions = {}
    for run in source.list_runs():
        status, table = run.get_status(), run.get_frame_table()
        values = {name: getattr(status, name) for name in STATUS_FIELDS}
        values |= {f"column {name}": table[name].tolist() for name in table}
        results = run.read_results(run.list_accepted_results(), 60)
        values["results"] = {result.wedge_index: bytes(result.payload) for result in results}
        descriptions |= {(run.name, name): value for name, value in values.items()}
    return descriptions


def assert_equal_answers(history, sources, followers):
    expected_runs = describe_runs(history.client)
    for source in sources[1:]:
        assert describe_runs(source) == expected_runs
    for name, frames in history.crystal_frames.items():
        assert frames.isdisjoint(get_gap_frames(expected_runs[name, "excluded_frames"]))
    for index, selection in enumerate(SELECTIONS):
        expected = merge_once(history.client, selection)
        assert [merge_once(source, selection) for source in sources[1:]] == [expected] * 2
        reports = [describe_merge(next(each)) for each in followers[index :: len(FOLLOWED_SELECTIONS)]]
        if isinstance(expected, dict):
            crystal_count = sum(len(history.crystal_frames.get(name, ())) for name in expected["runs"])
            assert expected["total"]["crystal_count"] == crystal_count
        if selection in FOLLOWED_SELECTIONS and isinstance(expected, dict):
            for report in reports:
                assert report == expected
        elif selection in FOLLOWED_SELECTIONS:
            assert [(report["runs"], "; ".join(report["warnings"])) for report in reports] == [({}, expected)] * len(
                sources
            )


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_cluster_archive_and_followed_copy_give_the_same_answers(
    client, archive, start_archiver, tmp_path, monkeypatch, seed
):
    monkeypatch.setattr("wedgeline.merging.following.POLL_INTERVAL", 0)
    history, order, copy = History(client, random.Random(seed)), random.Random(seed), tmp_path / "copy"
    start_archiver()
    wait_until((archive / MARKER_NAME).exists)
    copy_files(archive, copy, [MARKER_NAME])
    sources = [client, wedgeline.open_archive(archive), wedgeline.open_archive(copy)]
    followers = [start_merge(source, selection, follow=True) for source in sources for selection in FOLLOWED_SELECTIONS]

    def copy_some_files():
        paths = list_new_files(archive, copy)
        copy_files(archive, copy, order.sample(paths, len(paths) // 3))
        for follower in followers:
            next(follower)

    for _ in range(ROUND_COUNT):
        history.create_run()
        for _ in range(STEP_COUNT):
            history.take_step()
            copy_some_files()
        history.drain_runs()
        paused_run = history.choose_run()
        for reason in ("check the first frames", "check the last frames"):
            history.set_paused(paused_run, True, reason)
            history.drain_runs()
            for _ in range(3):
                copy_some_files()
        while paths := list_new_files(archive, copy):
            copy_files(archive, copy, paths)
        assert_equal_answers(history, sources, followers)
        history.set_paused(paused_run, False, reason)
        history.drain_runs()
        history.delete_run(archive, copy)


def test_run_whose_name_was_reused_is_excluded_and_merged_as_in_the_cluster(client, archive, start_archiver):
    start_archiver()
    for sample in SAMPLES:
        for run in client.list_runs():
            run.delete()
        history = History(client, random.Random(0))
        run = client.create_run("run", "index", WEDGE_SIZE, image_format=IMAGE_FORMAT, labels={"sample": sample})
        for _ in range(3):
            history.send_frames(run)
        history.drain_runs()
    source, where = wedgeline.open_archive(archive), {"sample": sample}
    assert merge_once(source, (where, []))["total"] == merge_once(client, (where, []))["total"]
    assert merge_once(source, (where, ["run"])) == merge_once(client, (where, ["run"]))


def test_gap_that_only_a_stage_excludes_is_a_blocked_wedge_in_both_sources(client, archive, start_archiver):
    start_archiver()
    run = client.create_run("run", "find", WEDGE_SIZE, stages=[wedgeline.Stage("index", "index")], labels={"a": "1"})
    test_archive.send_frames(run, [0, 1, 2, 3, 4, 6])
    run.finish(7)
    run.list_stages()[0].exclude_gaps("not delivered")
    History(client, random.Random(0)).drain_runs()
    for source in (client, wedgeline.open_archive(archive)):
        progress = merge_once(source, ({"a": "1"}, []))["runs"]["run.index"]
        assert (progress["result_count"], progress["is_drained"], progress["blocked_wedges"]) == (1, True, [1])
