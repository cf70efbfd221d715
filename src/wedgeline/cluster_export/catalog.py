"""Sorts the collections of one registry into frame sets and their runs.

A run is known from a run directory, from a dump or from its descriptor on the receivers. Frames that belong to no known
run get an *unnamed run*, whose id is that of the frame set. No attachment is assigned to it, as that would be a guess.

A receiver that was down during a deletion still has the run, and so has an older dump. That run counts as *deleted* if
a dump has its tombstone, or if a later run has had its name, because no two runs of a registry have one name at the
same time. Runs of one name that this does not order are *ambiguous*, and none of them gets that name as its directory.
"""

import contextlib
import itertools
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from wedgeline.archive.run_directory import RunDirectory
from wedgeline.client.client import DEFAULT_WEDGE_SIZE
from wedgeline.cluster_export.directories import is_version_directory
from wedgeline.cluster_export.objects import StoredObjects
from wedgeline.cluster_export.source import RecordSource, select_frame_copies
from wedgeline.errors import WedgelineError
from wedgeline.formats.run_descriptor import RunDescriptor, decode_descriptor


@dataclass
class FrameSetEntry:
    frame_set_id: int
    is_stored: bool  # A receiver has a segment of it.
    descriptors: list[RunDescriptor] = field(default_factory=list)  # Oldest first. Never empty in a `Catalog`.
    directories: list[RunDirectory] = field(default_factory=list)  # The existing ones, version directories too.

    def find_directory(self, descriptor: RunDescriptor) -> RunDirectory | None:
        for directory in self.directories:
            found = directory.descriptor
            if (found.registry_id, found.run_id) == (descriptor.registry_id, descriptor.run_id):
                return directory
        return None


@dataclass(frozen=True)
class Catalog:
    frame_sets: list[FrameSetEntry]  # Those that the receivers store first, so that they get the plain names.
    other_collection_ids: list[int]  # They have only objects, and belong to no known run.
    deleted_run_ids: set[int]
    ambiguous_run_ids: set[int]


def is_unnamed(descriptor: RunDescriptor) -> bool:
    return descriptor.run_id == descriptor.frame_set_id


def _describe_unnamed_run(registry_id: str, frame_set_id: int) -> RunDescriptor:
    return RunDescriptor(
        name=f"unnamed-{frame_set_id:x}",
        registry_id=registry_id,
        run_id=frame_set_id,
        frame_set_id=frame_set_id,
        creation_time=0.0,
        processor=None,
        wedge_size=DEFAULT_WEDGE_SIZE,
        metadata={},
        attachments={},
    )


def _read_descriptor(source: RecordSource, collection_id: int) -> RunDescriptor | None:
    objects = StoredObjects(source, collection_id)
    versions = sorted((version for version in objects.versions if version.is_descriptor), reverse=True)
    problem = "no receiver returned an intact copy"
    for _, payload in objects.iter_intact(versions):
        try:
            return decode_descriptor(payload)
        except WedgelineError as error:
            problem = str(error)
    if versions:
        source.problems[f"the descriptor of run {collection_id:#x} cannot be read: {problem}"] = None
    return None


def find_replaced_runs(
    runs: Collection[RunDescriptor],
    dumped_runs: Sequence[RunDescriptor],
    stored_ids: set[int],
    proven_ids: Collection[int] = (),
) -> set[int]:
    """Return the ids of the `runs` whose name a later run has had.

    A descriptor is stored before its run exists, so it can be that of a creation which lost a race for the name. A
    dump, the run's own frames or `proven_ids` prove that the later run has existed, and with it the stages that it was
    created with. A run with granted ids proves nothing, and nothing is proved of it: its descriptor can have a name
    that was taken, and its id can be lower than that of an older run.
    """
    existing_ids = {run.run_id for run in runs if run.original_run is None and run.frame_set_id in stored_ids}
    existing_ids |= {*proven_ids, *(run.run_id for run in dumped_runs)}
    runs = sorted((run for run in runs if not run.has_granted_ids), key=lambda run: run.run_id)
    newest_ids = {run.name: run.run_id for run in runs if not existing_ids.isdisjoint([run.run_id, run.parent_run_id])}
    return {run.run_id for run in runs if run.run_id < newest_ids.get(run.name, 0)}


def _has_registry_state(directory: RunDirectory) -> bool:
    """Return whether a registry has written to `directory`, directly or through a dump, so that its run has existed."""
    with contextlib.suppress(WedgelineError):  # The export of that run reports the error.
        if manifest := directory.read_manifest():
            return not manifest.is_recovered or bool(manifest.status_positions)
    return False


def _group_namesakes(runs: Iterable[RunDescriptor]) -> list[list[RunDescriptor]]:
    """Return each group of several `runs` with one name, oldest run first. It has no run with granted ids."""
    groups = defaultdict[str, list[RunDescriptor]](list)
    for run in sorted(runs, key=lambda run: run.run_id):
        if not run.has_granted_ids:
            groups[run.name].append(run)
    return [group for group in groups.values() if len(group) > 1]


def _prove_later_runs(source: RecordSource, group: list[RunDescriptor], stored_ids: set[int]) -> Iterator[int]:
    """Yield the ids of the runs in `group`, which have one name, that cannot have lost a race to an earlier one.

    The registry reserves an id only while the name is free. So an earlier run was deleted by then if it has a result
    with a lower token. It was also deleted if no receiver has its descriptor. And only a run that exists gets results.
    """
    tokens = {}
    for run in group:
        attachment_ids = {entry.object_id for entry in run.attachments.values()}
        versions = StoredObjects(source, run.run_id).versions
        tokens[run.run_id] = {each.object_id for each in versions if not each.is_descriptor} - attachment_ids
    for earlier, later in itertools.pairwise(run.run_id for run in group):
        is_removed = earlier not in stored_ids and later in stored_ids and not source.has_unlisted_records
        if tokens[later] or is_removed or min(tokens[earlier], default=later) < later:
            yield later


def read_catalog(
    source: RecordSource,
    directories: Sequence[RunDirectory],
    dumped_runs: Sequence[RunDescriptor] = (),
    tombstones: Collection[int] = (),
) -> Catalog:
    """Return the frame sets of which the receivers or the dump have anything."""
    collection_ids = source.list_collections()
    known_runs = [*dumped_runs, *(each.descriptor for each in directories if not is_version_directory(each))]
    runs = {descriptor.run_id: descriptor for descriptor in known_runs if not is_unnamed(descriptor)}
    frame_set_ids = {descriptor.frame_set_id for descriptor in known_runs}
    directory_ids = runs.keys() - {descriptor.run_id for descriptor in dumped_runs}
    for collection_id in collection_ids:  # A run precedes its frame set, whose long listing is then not needed here.
        is_known = collection_id in runs or collection_id in frame_set_ids
        if not is_known and (descriptor := _read_descriptor(source, collection_id)):
            runs[collection_id] = descriptor
            frame_set_ids.add(descriptor.frame_set_id)
    for run_id in sorted(directory_ids.intersection(collection_ids)):
        # A directory that an archiver has only claimed lacks the exclusions, and so does its descriptor.
        if runs[run_id].source_run_id and (stored := _read_descriptor(source, run_id)) and stored.initial_exclusions:
            runs[run_id] = replace(runs[run_id], initial_exclusions=stored.initial_exclusions)
    other_ids = []
    for collection_id in sorted(set(collection_ids) - runs.keys() - frame_set_ids):
        if any(len(select_frame_copies(copies)) for copies in source.iter_copies(collection_id)):
            frame_set_ids.add(collection_id)
        else:
            other_ids.append(collection_id)

    stored_ids = set(collection_ids)
    entries = {key: FrameSetEntry(key, key in stored_ids) for key in sorted(frame_set_ids)}
    for _, descriptor in sorted(runs.items()):
        entries[descriptor.frame_set_id].descriptors.append(descriptor)
    for directory in directories:
        if entry := entries.get(directory.descriptor.frame_set_id):
            entry.directories.append(directory)
    for entry in entries.values():
        entry.descriptors = entry.descriptors or [_describe_unnamed_run(source.registry_id, entry.frame_set_id)]
    relevant_ids = stored_ids | {descriptor.run_id for descriptor in dumped_runs}
    frame_sets = [
        entry
        for entry in entries.values()
        if entry.is_stored or any(descriptor.run_id in relevant_ids for descriptor in entry.descriptors)
    ]
    groups = _group_namesakes(runs.values())
    names = {group[0].name for group in groups}
    proven_ids = {key for group in groups for key in _prove_later_runs(source, group, stored_ids)}
    proven_ids |= {
        each.descriptor.run_id for each in directories if each.descriptor.name in names and _has_registry_state(each)
    }
    deleted_ids = find_replaced_runs(runs.values(), dumped_runs, stored_ids, proven_ids).union(tombstones)
    groups = _group_namesakes(run for run in runs.values() if run.run_id not in deleted_ids)
    # A run that stores frames and has none has nothing to lose, whether it has existed or not.
    ambiguous_ids = {run.run_id for group in groups if group[-1].original_run for run in group}
    return Catalog(sorted(frame_sets, key=lambda entry: not entry.is_stored), other_ids, deleted_ids, ambiguous_ids)
