"""Which failure domains may hold an acknowledged frame that no inventory lists, after a session has been refused.

Sealing and the revocation of a grant both rest on this. `Sealer._are_frames_listed` has the argument.
"""

from dataclasses import dataclass

from wedgeline.protocol.messages import Position
from wedgeline.registry.batches import BatchQueue
from wedgeline.registry.model.inventory import Locations, Receiver
from wedgeline.registry.schema import GrantRecord, SessionRecord


@dataclass(frozen=True, slots=True)
class SealEvidence:
    locations: Locations
    collection_id: int
    position: Position  # A directive that is confirmed after it refuses the session, and follows every disk loss.
    disk_loss_domains: list[str]

    def list_unanswered_receivers(self) -> list[Receiver]:
        return [
            receiver
            for receiver in self.locations.receivers.values()
            if receiver.disk_ids is not None
            and not receiver.is_retired
            and not (receiver.is_up and receiver.applied_position > self.position)
        ]

    def list_absent_disk_receivers(self) -> list[Receiver]:
        """Return the receivers that are up without a disk that may hold unreported frames of the session.

        A disk that leaves is recorded in `disk_loss_domains`, until the sender has reported every earlier
        acknowledgment. A disk of any other domain therefore holds no such frame.
        """
        return [
            receiver
            for receiver in self.locations.list_absent_receivers(self.collection_id)
            if receiver.is_up and receiver.info.failure_domain in self.disk_loss_domains
        ]

    def find_uncertain_domains(self) -> set[str]:
        return {each.info.failure_domain for each in self.list_unanswered_receivers()}.union(self.disk_loss_domains)

    def is_complete(self) -> bool:
        """Return whether no further copy can appear, because every receiver has answered with all its disks."""
        return not self.list_unanswered_receivers() and not self.list_absent_disk_receivers()

    def is_sufficient(self) -> bool:
        """Return whether no write can be acknowledged any more, and an inventory lists each surviving one that was."""
        return self.is_complete() or len(self.find_uncertain_domains()) == 1


def add_disk_loss(batches: BatchQueue, record: SessionRecord | GrantRecord, failure_domain: str) -> None:
    if failure_domain not in record.disk_loss_domains:
        record.disk_loss_domains.append(failure_domain)
        batches.put_record(record)
        batches.end_group()
