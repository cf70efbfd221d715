"""The backlogs that gateways record for their successors. gateway/ledger.py has the rules."""

from collections.abc import Mapping

from wedgeline.health.gateway_rules import describe_lost_series
from wedgeline.protocol.status import Finding
from wedgeline.registry.batches import BatchQueue
from wedgeline.registry.schema import GatewayRecord


class GatewayTable:
    def __init__(self, batches: BatchQueue) -> None:
        self._batches = batches
        self.records: dict[int, GatewayRecord] = {}  # The records are keyed by their id, in ascending order.

    def restore_record(self, record: GatewayRecord) -> None:
        self.records[record.record_id] = record

    def put_record(self, record: GatewayRecord) -> None:
        self.restore_record(record)
        self._batches.put_record(record)

    def delete_record(self, record_id: int) -> None:
        if record := self.records.pop(record_id, None):
            self._batches.delete_key(record.key)

    def list_findings(self, connection_counts: Mapping[str, int]) -> list[Finding]:
        """Only a running gateway can end its warning, by its next run. A retired one would leave it for good."""
        backlogs = (record.backlog for record in self.records.values() if connection_counts.get(record.client_id))
        return [describe_lost_series(backlog.lost_series_ids) for backlog in backlogs if backlog.lost_series_ids]
