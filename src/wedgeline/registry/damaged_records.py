"""Limits the effect of a stored record that cannot be loaded. See journal/decisions/internal-errors.md.

Rules:
- A load that has met such a record is discarded, and the next one skips that record. Nothing stored is changed.
- The other records of its frame set and of that set's runs are skipped too. Without one of them, a wedge could get a
  second result, or a frame could be discarded that must stay.
- The ids of skipped collections are not unknown: nothing of them is deleted or created again.
- A run whose record cannot be decoded may reprocess any frame set with a lower id. Those stay in service, but nothing
  of them is discarded, released or deleted. Its name is unknown too, so it is renamed if another run has taken that.
- The membership and the archives' records cannot be skipped, because every run depends on them. `mirrors` has a
  second copy of each.
"""

import logging
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from wedgeline.protocol.status import Finding, Health
from wedgeline.registry import schema

logger = logging.getLogger(__name__)

INDEPENDENT_TYPES = (
    schema.EpochRecord,
    schema.SkipRecord,
    schema.TombstoneRecord,
    schema.OrphanRecord,
    schema.GatewayRecord,
    schema.ResultFilesRecord,
)
REMEDY = "between runs, use `wedgeline registry reset --force` and then `wedgeline export cluster`"


class LoadError(Exception):
    """The machine may hold part of a record, and must be discarded."""


def _parse_collection_id(key: bytes) -> int:
    return int(key.split(b"/")[2], 16)


class DamagedRecords:
    """The damaged records that loads have found. The object outlives failed loads, and then belongs to the state that
    was loaded.
    """

    def __init__(self, logs_tracebacks: bool = True) -> None:
        self._logs_tracebacks = logs_tracebacks
        self.errors: dict[bytes, str] = {}  # This maps the key of each damaged record to its error.
        self.collection_ids: set[int] = set()  # The frame sets and runs with these ids are skipped.
        self.run_names: set[str] = set()  # These are the names of the skipped runs, as far as they are known.
        self.undecoded_run_ids: set[int] = set()
        self._failed_ids: set[int] = set()  # These collections have had an error in the present load.
        self._has_new_error = False
        self._runs: dict[int, tuple[int, str]] = {}  # This maps a run id to the frame set id and the name of that run.

    def is_skipped(self, key: bytes, record_type: type[schema.Record]) -> bool:
        is_of_collection = record_type.KEY_FIELD_COUNT > 0 and record_type not in INDEPENDENT_TYPES
        return key in self.errors or (is_of_collection and _parse_collection_id(key) in self.collection_ids)

    def add_run(self, record: schema.RunRecord) -> None:
        self._runs[record.run_id] = record.info.frame_set_id, record.info.name

    def add_error(self, key: bytes, record_type: type[schema.Record], error: Exception) -> None:
        if record_type is schema.ArchiveRecord or not record_type.KEY_FIELD_COUNT:
            raise LoadError(f"record {key.decode()}: {error!r:.200}") from error
        if record_type not in INDEPENDENT_TYPES:
            if (collection_id := _parse_collection_id(key)) in self._failed_ids:
                return
            self._failed_ids.add(collection_id)
            if record_type is schema.RunRecord and collection_id not in self._runs:
                self.undecoded_run_ids.add(collection_id)
        self._has_new_error = True
        self.errors[key] = f"{error!r:.200}"
        if self._logs_tracebacks:
            logger.error("cannot load a record", extra={"key": key.decode(errors="replace")}, exc_info=error)

    @contextmanager
    def record_errors(self, record: schema.RunRecord | schema.FrameSetRecord) -> Iterator[None]:
        """Attribute an exception to `record`. `validate_load` must follow before the machine's batch can leave."""
        try:
            yield
        except Exception as error:
            self.add_error(record.key, type(record), error)

    def validate_load(self, frame_set_ids: Iterable[int]) -> None:
        """Raise LoadError if this load has met a further damaged record, and decide what the next load skips."""
        if not self._has_new_error:
            return
        skipped_ids = self.collection_ids
        skipped_ids |= self._failed_ids
        skipped_ids |= {self._runs[run_id][0] for run_id in skipped_ids & self._runs.keys()}
        skipped_ids |= self._find_ownerless_frame_sets(frame_set_ids)
        skipped_ids |= {run_id for run_id, (frame_set_id, _) in self._runs.items() if frame_set_id in skipped_ids}
        self.run_names = {self._runs[run_id][1] for run_id in skipped_ids & self._runs.keys()}
        self._failed_ids, self._has_new_error = set(), False
        raise LoadError(self.describe_errors())

    def _find_ownerless_frame_sets(self, frame_set_ids: Iterable[int]) -> set[int]:
        """Return the frame sets that may depend on a run whose record cannot even be decoded.

        The run that has created a frame set has a lower id than that set, and a reprocessed run has a higher one.
        """
        if not (undecoded_ids := self.undecoded_run_ids):
            return set()
        used_ids = {frame_set_id for frame_set_id, _ in self._runs.values()}
        owned_ids = {frame_set_id for run_id, (frame_set_id, _) in self._runs.items() if run_id < frame_set_id}
        return {key for key in set(frame_set_ids) - owned_ids if key not in used_ids or min(undecoded_ids) < key}

    def find_obstacle(self, frame_set_id: int) -> str | None:
        """Return why no record of this frame set or of its runs may be removed, or None."""
        if run_ids := [run_id for run_id in self.undecoded_run_ids if run_id > frame_set_id]:
            key = schema.RunRecord.format_key(min(run_ids)).decode()
            return f"the run of the damaged registry record {key} may need its frames; {REMEDY}"
        return None

    def has_damaged_grant(self) -> bool:
        return any(key.startswith(schema.GrantRecord.format_key()) for key in self.errors)

    def describe_errors(self) -> str:
        key, error = next(iter(self.errors.items()))
        others = f", and {len(self.errors) - 1} more" if len(self.errors) > 1 else ""
        return f"record {key.decode(errors='replace')} cannot be loaded ({error}){others}"

    def list_findings(self) -> list[Finding]:
        if not self.errors:
            return []
        detail = f"{self.describe_errors()}; the coordinator's log has the traceback"
        if self.collection_ids:
            names = ", ".join(sorted(self.run_names)) or "of unknown name"
            detail += f". Runs {names:.400} are unavailable, and their data is kept"
        if self.undecoded_run_ids:
            detail += ". Nothing of an earlier run is released or deleted"
        detail += f"; {REMEDY}"
        return [Finding(Health.CRITICAL if self.collection_ids else Health.WARNING, "Registry record damaged", detail)]
