"""The labels of a run that follow from dumps and manifests of different ages.

Rules:
- A source has a *snapshot* of a run's labels, and the `LabelRecord` of that run and of each ancestor. So the directory
  of a stage can have a correction that its parent's lacks, and the reverse.
- The newest record of each run counts, whichever source has it, and the labels follow as they do in the registry.
- If a record is unknown, or a snapshot has a change that the records may lack, the newest snapshot counts.
- A manifest from before 0.4.3 has no records. Its difference from the inherited labels then counts as the run's own.
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from wedgeline.formats.manifest import Manifest
from wedgeline.formats.run_descriptor import RunDescriptor
from wedgeline.protocol.labels import LabelRecord, apply_label_changes, find_label_changes


class LabelKnowledge(NamedTuple):
    """The fields have the meaning of `labels`, `label_version` and `label_records` in `Manifest`."""

    labels: dict[str, str] | None = None  # None means that this source does not know them.
    version: int = 0
    records: Sequence[LabelRecord] = ()


def _select_newest(knowledge: Iterable[LabelKnowledge]) -> LabelKnowledge:
    """Return the part of `knowledge` with the newest snapshot, or an empty one if none has a snapshot."""
    snapshots = (each for each in knowledge if each.labels is not None)
    return max(snapshots, key=lambda each: (each.version, bool(each.records)), default=LabelKnowledge())


def infer_labels(
    descriptor: RunDescriptor, own: Sequence[LabelKnowledge], inherited: Sequence[LabelKnowledge]
) -> LabelKnowledge:
    """Return what the run has if it has changed nothing that `own` lacks. `inherited` is about its parent or source."""
    source_id = descriptor.parent_run_id or descriptor.source_run_id
    snapshot, source = _select_newest(own), _select_newest(inherited)
    if snapshot.labels is None or not snapshot.version:
        labels = (snapshot.labels if source.labels is None else source.labels) or {}
        record = LabelRecord(descriptor.run_id, 0, source_id, {**descriptor.initial_labels})
        return LabelKnowledge(labels | descriptor.initial_labels, source.version, [record])
    if snapshot.records:
        return LabelKnowledge()
    if source_id is None:
        return LabelKnowledge(records=[LabelRecord(descriptor.run_id, snapshot.version, None, {**snapshot.labels})])
    base = _select_newest(each for each in inherited if each.version <= snapshot.version).labels
    if base is None or source.version <= snapshot.version:
        return LabelKnowledge()
    return LabelKnowledge(
        apply_label_changes(source.labels or {}, find_label_changes(base, snapshot.labels)), source.version
    )


def _get_age_key(record: LabelRecord) -> tuple[int, int]:
    """The deletion of a source can leave the version as it is, but it links the record to an older run, or to none."""
    return record.version, -(record.source_run_id or 0)


def merge_labels(run_id: int, own: Sequence[LabelKnowledge], shared: Sequence[LabelKnowledge]) -> LabelKnowledge:
    """`own` is about the run `run_id`, and `shared` about every run over its frames."""
    records = (record for each in (*own, *shared) for record in each.records)
    newest_records = {each.run_id: each for each in sorted(records, key=_get_age_key)}
    chain: list[LabelRecord] = []
    next_id: int | None = run_id
    while next_id in newest_records:
        chain.append(newest_records.pop(next_id))
        next_id = chain[-1].source_run_id
    snapshot, version = _select_newest(own), max((record.version for record in chain), default=0)
    if next_id is not None or version < snapshot.version:
        return snapshot._replace(records=chain if snapshot.records else ())
    if version == snapshot.version and snapshot.labels is not None and not snapshot.records and len(chain) > 1:
        return snapshot
    changes = {key: value for record in reversed(chain) for key, value in record.changes.items()}
    return LabelKnowledge(apply_label_changes({}, changes), version, chain)


def inherit_labels(manifest: Manifest, sources: Iterable[Manifest]) -> dict[str, str]:
    """Return the labels of the run of `manifest`, with the later changes of the `sources` from which it inherits."""
    manifests = sorted([manifest, *sources], key=lambda each: each.descriptor.run_id)
    if all(each.label_version <= manifest.label_version for each in manifests):
        return dict(manifest.get_labels())
    known: dict[int | None, list[LabelKnowledge]] = {}
    for each in manifests:
        descriptor = each.descriptor
        own = known[descriptor.run_id] = [LabelKnowledge(each.labels, each.label_version, each.label_records or ())]
        own.append(infer_labels(descriptor, own, known.get(descriptor.parent_run_id or descriptor.source_run_id, ())))
    shared = [each for knowledge in known.values() for each in knowledge]
    return dict(merge_labels(manifest.descriptor.run_id, known[manifest.descriptor.run_id], shared).labels or {})
