"""Frames whose bytes stay in another process, which sends them on the sender's behalf.

The sender still makes every decision and owns the only session, so each frame number has one writer. Receivers verify
the bytes against the checksum that the sender pins, so a faulty holder can fail a frame, but cannot change one.
"""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol

from wedgeline.protocol import data
from wedgeline.protocol.placement import Membership

# The first argument is the name of the connected receiver.
OutcomesCallback = Callable[[str, list[data.CopyOutcome]], None]


class PayloadHolder(Protocol):
    @property
    def is_available(self) -> bool:
        """While False, the holder's frames wait, and no answer is expected to its earlier sends."""

    @property
    def loss_reason(self) -> str | None:
        """Set once the holder's payloads are gone for good. It is then never available again."""

    def set_membership(self, membership: Membership) -> None:
        """Precedes each send, and is repeated while frames wait, since a holder may lack only a receiver's address."""

    def send_payloads(
        self, keys: list[int], batch: data.WriteBatch, receiver: str, registry_id: str, on_outcomes: OutcomesCallback
    ) -> None:
        """Must not block. An available holder answers for each copy in `batch`, with a failure if need be."""


@dataclass(slots=True, eq=False)
class RemotePayload:
    holder: PayloadHolder
    key: int
    size: int
    checksum: int

    def __len__(self) -> int:
        return self.size
