"""The frame sets that gateways hold in advance, and that have no run yet. runs/grants.py has the rules."""

from wedgeline.protocol.messages import Position
from wedgeline.protocol.records import Series
from wedgeline.protocol.status import Finding, Health
from wedgeline.registry.batches import BatchQueue
from wedgeline.registry.model.seal_evidence import add_disk_loss
from wedgeline.registry.schema import GrantRecord


class GrantTable:
    def __init__(self, batches: BatchQueue) -> None:
        self._batches = batches
        self.records: dict[int, GrantRecord] = {}  # The records are keyed by frame set id, in ascending order.
        self.collection_ids: set[int] = set()  # These are the ids of the granted frame sets, runs and stages.
        # A directive that is confirmed after its position excludes the session of a revoked grant, and follows every
        # disk loss. The position of the takeover applies to a grant without an entry.
        self.revocation_positions: dict[int, Position] = {}
        self.problems: dict[int, str] = {}  # This maps a frame set id to the reason why its used grant is not bound.
        self.newest_run_id = 0  # This is the highest id of any run that this coordinator has loaded or created.

    def restore_record(self, record: GrantRecord) -> None:
        self.records[record.frame_set_id] = record
        self.collection_ids.update(record.grant.collection_ids)

    def add_record(self, record: GrantRecord) -> None:
        self.restore_record(record)
        self._batches.put_record(record)
        self._batches.end_group()

    def delete_record(self, record: GrantRecord) -> None:
        """It ends the group of writes, so the records that replace the grant must precede the call."""
        del self.records[record.frame_set_id]
        self.collection_ids.difference_update(record.grant.collection_ids)
        self.revocation_positions.pop(record.frame_set_id, None)
        self.problems.pop(record.frame_set_id, None)
        self._batches.delete_key(record.key)
        self._batches.end_group()

    def revoke_grant(self, record: GrantRecord) -> None:
        if not record.is_revoked:
            record.is_revoked = True
            self.revocation_positions[record.frame_set_id] = self._batches.position
            self._batches.put_record(record)
            self._batches.end_group()

    def record_disk_loss(self, failure_domain: str) -> None:
        for record in self.records.values():
            self.revocation_positions[record.frame_set_id] = self._batches.position
            add_disk_loss(self._batches, record, failure_domain)

    def list_findings(self) -> list[Finding]:
        if not self.problems:
            return []
        detail = (
            f"the receivers hold {len(self.problems)} series that a gateway started without the registry, and "
            f"nothing of them is deleted. Their runs cannot be created yet: {next(iter(self.problems.values()))}"
        )
        return [Finding(Health.CRITICAL, "Series without a run", detail)]

    def has_disk_loss(self) -> bool:
        return any(record.disk_loss_domains for record in self.records.values())

    def list_open_session_ids(self) -> list[int]:
        return [record.grant.session_id for record in self.records.values() if not record.is_revoked]

    def list_frame_series(self) -> list[Series]:
        return [record.grant.frame_series for record in self.records.values()]
