"""After a reset, each run has the newest state that any dump, export or backup had, whatever their order.

The seed chooses the workload, and the moments of dumps, of exports with and without the registry, and of backups. Each
such source is recorded with the true state of its runs. Some directories are then lost, and come back from the backups.
"""

import copy
import itertools
import random
import shutil
import subprocess
from typing import NamedTuple

import pytest
from pyroaring import BitMap

import wedgeline
from tests.support.export_slots import create_slot
from tests.support.registry_loss import (
    destroy_registry,
    open_directory,
    read_frames,
    start_empty_registry,
    wait_for_earlier_records,
)
from wedgeline.cli.registry import write_dump
from wedgeline.cluster_export.export import export_cluster
from wedgeline.cluster_export.purge import purge_cluster
from wedgeline.formats.added_metadata_files import read_added_metadata
from wedgeline.protocol import control
from wedgeline.protocol.gaps import get_gap_frames

WEDGE_SIZE = 4
STEP_COUNT = 60
REJECTION_REASON = "ice"


class RunState(NamedTuple):
    step_index: int
    pause_reason: str | None
    rejected_frames: BitMap
    declared_count: int | None


class Source(NamedTuple):
    """What a dump or a set of directories has, by run id."""

    states: dict
    label_steps: dict  # Each value maps the run and its ancestors to the step before which it has their label changes.

    def select_runs(self, run_ids):
        return Source(*({key: each[key] for key in run_ids if key in each} for each in self))

    def merge_label_steps(self):
        steps = sorted(item for each in self.label_steps.values() for item in each.items())
        return dict(steps)


def list_ancestor_ids(infos, run_id):
    """Return `run_id` and the ids of the runs from which it inherits labels, nearest first."""
    source_id = infos[run_id].parent_run_id or infos[run_id].source_run_id
    return [run_id, *(list_ancestor_ids(infos, source_id) if source_id else [])]


def find_rejected_frames(exclusions):
    return get_gap_frames(gap for gap in exclusions if gap.reason == REJECTION_REASON)


class Workload:
    def __init__(self, cluster, client, generator, directory):
        self.cluster, self.client, self.generator, self.directory = cluster, client, generator, directory
        self.root, self.step_indexes = directory / "export", itertools.count()
        self.frames, self.values = {}, {}  # These are keyed by frame set id, and then by frame number.
        self.examined_frames = {}  # This maps a run id to the frames that its workers have seen, which are all hits.
        self.label_changes = []  # Each has its step index, the run's id and the value of "sample".
        self.initial_rejections = {}  # This maps the id of a reprocessed run to the frames that it began without.
        self.exported = Source({}, {})
        self.dumps, self.backups = [], []  # They have pairs of a path and a source.

    def choose_run(self, is_original=False):
        runs = self.client.list_runs()
        return self.generator.choice([run for run in runs if not (is_original and run.info.original_run)])

    def get_infos(self):
        return {run.info.run_id: run.info for run in self.client.list_runs()}

    def record_source(self, runs):
        source, infos = Source({}, {}), self.get_infos()
        for run in runs:
            status = run.get_status()
            is_declared = status.is_finished and not status.is_frame_count_uncertain
            step_index = next(self.step_indexes)
            source.label_steps[run.info.run_id] = dict.fromkeys(list_ancestor_ids(infos, run.info.run_id), step_index)
            source.states[run.info.run_id] = RunState(
                step_index,
                status.pause_reason,
                find_rejected_frames(status.excluded_frames),
                status.frame_count if is_declared else None,
            )
        return source

    def create_run(self):
        name = self.generator.choice(["first", "second", "third"])
        if name not in [run.name for run in self.client.list_runs()]:
            stages = [wedgeline.Stage("index", "index")] * self.generator.randrange(2)
            self.send_frames(self.client.create_run(name, "find", WEDGE_SIZE, stages=stages, labels={"sample": name}))

    def send_frames(self, run=None):
        """One number in five is skipped, and is often sent later."""
        run = run or self.choose_run(is_original=True)
        frames, status = self.frames.setdefault(run.info.frame_set_id, {}), run.get_status()
        is_declared = status.is_finished and not status.is_frame_count_uncertain
        stop = status.frame_count if is_declared else max(frames, default=0) + self.generator.randint(2, 7)
        with run.open_sender(buffer_bytes=1 << 20) as sender:
            for number in sorted(set(range(stop)) - frames.keys()):
                if self.generator.random() < 0.8 or not frames:
                    frames[number] = self.generator.randbytes(100)
                    sender.send_frame(number, frames[number])

    def finish_run(self):
        run = self.choose_run(is_original=True)
        if self.generator.random() < 0.3:
            run.finish(max(self.frames[run.info.frame_set_id]) + 1)
        else:
            run.finish(may_lack_last_frames=True)
        run.exclude_gaps("not delivered")

    def process_wedges(self):
        for processor in ("find", "index"):
            if lease := self.client.claim_wedge(processor, timeout=0, lease_duration=600):
                lease.commit(b"result" * 200, hit_frames=list(lease.frame_numbers))
                run_id = self.client.get_run(lease.run_name).info.run_id
                self.examined_frames.setdefault(run_id, set()).update(lease.frame_numbers)

    def exclude_frame(self):
        """The frame is a saved one, because the exclusion of a gap would end with its frame."""
        run = self.choose_run()
        frames = self.frames[run.info.frame_set_id]
        run.exclude_frames([self.generator.choice(sorted(frames))], REJECTION_REASON)

    def set_labels(self):
        (run := self.choose_run()).set_labels({"sample": (value := f"{self.generator.getrandbits(32):x}")})
        self.label_changes.append((next(self.step_indexes), run.info.run_id, value))

    def set_pause(self):
        reason = self.generator.choice([None, "check"])
        self.client.registry.call(control.SetPaused(self.choose_run().info.run_id, bool(reason), reason), control.Done)

    def add_metadata(self):
        run, number = self.choose_run(), self.generator.randrange(20)
        value = self.values.setdefault(run.info.frame_set_id, {}).setdefault(number, self.generator.random())
        run.add_frame_metadata(number, {"delay": [value]})

    def reprocess_run(self):
        run = self.choose_run(is_original=True).reprocess(f"again-{next(self.step_indexes)}")
        for run_id, state in self.record_source([run, *run.list_stages()]).states.items():
            self.initial_rejections[run_id] = state.rejected_frames

    def delete_run(self):
        """The next run can have the name again."""
        runs = self.client.list_runs()
        frame_set_id = self.generator.choice(runs).info.frame_set_id
        if any(run.info.frame_set_id != frame_set_id for run in runs):
            for run in reversed([run for run in runs if run.info.frame_set_id == frame_set_id]):
                run.delete(force=True)

    def take_dump(self):
        write_dump(path := self.directory / f"{len(self.dumps)}.dump", cluster=self.cluster.config_path)
        self.dumps.append((path, self.record_source(self.client.list_runs())))

    def export_run(self):
        run = self.choose_run()
        path = find_directories(self.root).get(run.info.run_id, self.root / f"{run.name}@{run.info.run_id}")
        list(create_slot(self.client, run, path, allows_incomplete=True).iter_outcomes())
        next(create_slot(self.client, run, path, is_final=True, allows_incomplete=True).iter_outcomes())
        for old, new in zip(self.exported, self.record_source([run]), strict=True):
            old.update(new)

    def export_without_registry(self):
        export_cluster(self.cluster.config, self.root, self.client.registry.registry_id, job_count=1)
        steps, infos = self.exported.merge_label_steps(), self.get_infos()
        for run_id in infos:
            self.exported.label_steps[run_id] = {key: steps.get(key, -1) for key in list_ancestor_ids(infos, run_id)}

    def take_backup(self):
        if self.root.exists():
            subprocess.run(["cp", "-a", self.root, path := self.directory / f"backup-{len(self.backups)}"], check=True)
            self.backups.append((path, copy.deepcopy(self.exported)))

    def take_step(self):
        changes = [self.create_run, self.finish_run, self.exclude_frame, self.set_labels, self.set_pause]
        changes += [self.add_metadata, *[self.send_frames, self.process_wedges] * 2]
        rare_steps = [
            self.reprocess_run,
            self.delete_run,
            self.take_dump,
            self.take_backup,
            self.export_without_registry,
        ]
        try:
            self.generator.choice([*changes * 2, *rare_steps, *[self.export_run] * 3])()
        except (wedgeline.PreconditionError, wedgeline.InvalidRequestError):
            return  # For example, the wedge of an excluded frame has a result.


def find_directories(root):
    return {open_directory(path).descriptor.run_id: path for path in root.glob("[!.]*/")}


def find_known_sample(workload, runs, sources, run_id):
    """Return the label that follows from the changes that `sources` have, in any of their runs."""
    infos, steps = {run.info.run_id: run.info for run in runs}, [source.merge_label_steps() for source in sources]
    for ancestor_id in list_ancestor_ids(infos, run_id):
        last_step = max(each.get(ancestor_id, -1) for each in steps)
        if values := [value for step, key, value in workload.label_changes if key == ancestor_id and step < last_step]:
            return values[-1]
    return infos[ancestor_id].name


def assert_run_states(workload, runs, export_sources, backups=()):
    """A backup that is copied after the last export adds to each directory only what it has of that directory."""
    paths = find_directories(workload.root)
    for run in runs:
        run_id, frame_set_id = run.info.run_id, run.info.frame_set_id
        sources = [*export_sources, *(backup.select_runs([run_id]) for backup in backups)]
        directory = open_directory(paths[run_id])
        manifest, values = directory.read_manifest(), workload.values.get(frame_set_id, {})
        assert read_frames(directory.path) == workload.frames[frame_set_id]
        assert read_added_metadata(directory.layout, manifest).get_values("delay", range(20)) == list(
            map(values.get, range(20))
        )
        table = wedgeline.open_archive(directory.path).list_runs()[0].get_frame_table()
        assert False not in table["is_hit"].tolist()
        assert set(table["frame_number"][table["is_hit"].filled(False)]) <= workload.examined_frames.get(run_id, set())
        assert manifest.labels == {"sample": find_known_sample(workload, runs, sources, run_id)}
        rejected_frames = find_rejected_frames(manifest.excluded_frames) - manifest.find_gap_exclusions()
        assert workload.initial_rejections.get(run_id, BitMap()) <= rejected_frames
        if states := [source.states[run_id] for source in sources if run_id in source.states]:
            state = max(states)
            assert manifest.pause_reason == state.pause_reason
            assert state.rejected_frames <= rejected_frames
            if state.declared_count is not None:
                assert (manifest.frame_count, manifest.is_frame_count_uncertain) == (state.declared_count, False)


@pytest.mark.parametrize("seed", [1, 7, 15, 18])
def test_each_run_has_the_newest_state_of_any_source(create_cluster, tmp_path, seed):
    cluster, generator = create_cluster(receiver_count=2), random.Random(seed)
    with wedgeline.connect(cluster.config_path) as client:
        workload = Workload(cluster, client, generator, tmp_path)
        workload.create_run()
        for _ in range(STEP_COUNT):
            workload.take_step()
        runs = client.list_runs()
    destroy_registry(cluster)
    start_empty_registry(cluster)
    wait_for_earlier_records(cluster, True)
    paths = find_directories(workload.root)
    for run_id in generator.sample(sorted(paths), len(paths) // 2):
        shutil.rmtree(paths[run_id])

    sources, backups = [workload.exported.select_runs(find_directories(workload.root))], []
    for dump_path, source in generator.sample(
        [*workload.dumps, (None, Source({}, {}))], min(len(workload.dumps) + 1, 3)
    ):
        assert export_cluster(cluster.config, workload.root, None, dump_path, 1).problems == []
        assert_run_states(workload, runs, sources := [*sources, source])
    purge = purge_cluster(cluster.config, workload.root, job_count=1)
    assert (purge.remainders, purge.problems) == ([], [])
    paths = find_directories(workload.root)
    for backup_path, source in generator.sample(workload.backups, len(workload.backups)):
        for run_id, path in find_directories(backup_path).items():
            if run_id in paths:
                subprocess.run(["cp", "-af", f"{path}/.", paths[run_id]], check=True)
        assert_run_states(workload, runs, sources, backups := [*backups, source])
