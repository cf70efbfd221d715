"""Which writes a receiver may acknowledge, according to the latest directive of the registry.

A write is checked before it is stored, and again after it is durable and in the inventory stream. The second check is
what makes a seal sound: an inventory taken after a directive was applied holds every record acknowledged before it.
"""

from wedgeline.errors import RunNotFoundError, SessionSealedError, StorageError, WedgelineError
from wedgeline.protocol.control import ReceiverDirective
from wedgeline.protocol.placement import Membership, ReceiverInfo, ReceiverState
from wedgeline.protocol.records import Series

# A write to a collection that was deleted before this many others is stored, and the registry then has it deleted.
MAX_DELETED_ID_COUNT = 1024


class Admission:
    def __init__(self, name: str) -> None:
        self._name = name
        # If it is set, this text says why every write is refused.
        self.refusal: str | None = f"{name} is waiting for the registry"
        self.membership = Membership(-1, [])
        self._receivers: dict[str, ReceiverInfo] = {}
        self._sessions: tuple[frozenset[int], int] = frozenset(), 0
        self._deleted_collection_ids: dict[int, None] = {}  # The ids of the latest directive are last.

    @property
    def is_serving(self) -> bool:
        return self.membership.version >= 0

    def apply_directive(self, directive: ReceiverDirective) -> None:
        self._sessions = frozenset(directive.open_session_ids), directive.next_id
        if deleted_ids := directive.deleted_collection_ids:
            earlier_ids = list(self._deleted_collection_ids)[-MAX_DELETED_ID_COUNT:]
            self._deleted_collection_ids = dict.fromkeys([*earlier_ids, *deleted_ids])
        if directive.membership:
            self._receivers = {receiver.name: receiver for receiver in directive.membership.receivers}
        state = self._receivers[self._name].state
        self.refusal = directive.disk_refusal if state == ReceiverState.ACTIVE else f"{self._name} is {state}"
        self.membership = directive.membership or self.membership

    def is_in_other_domain(self, failure_domain: str | None) -> bool:
        """Whether the registry has put this receiver in another domain than the one that a sender expects."""
        own = self._receivers.get(self._name)
        return own is not None and failure_domain not in (None, own.failure_domain)

    def find_receiver(self, name: str) -> ReceiverInfo | None:
        return self._receivers.get(name)

    def check_write(self, series: Series, is_repair: bool = False) -> WedgelineError | None:
        if self.refusal:
            return StorageError(self.refusal)
        open_session_ids, next_id = self._sessions
        if series.holds_frames and not is_repair and series.origin < next_id and series.origin not in open_session_ids:
            return SessionSealedError(f"sender session {series.origin} has ended")
        if series.collection_id in self._deleted_collection_ids:
            return RunNotFoundError("the run was deleted")
        return None
