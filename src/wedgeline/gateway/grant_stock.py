"""The frame sets that a gateway holds in advance, and its requests for more. No I/O.

Rules:
- A grant is taken at most once, so no address gets two contents. The lowest ids are taken first.
- Only a grant that was never taken is returned, because the registry deletes it without looking at the receivers.
- An obsolete grant stays spare until the reply that replaces it, so an outage never finds the stock short for that.
"""

from wedgeline.protocol import control
from wedgeline.protocol.limits import MAX_SPARE_GRANT_COUNT


class GrantStock:
    """The caller has at most one request without an answer, until it calls `close`."""

    def __init__(self, gateway_key: str, stage_count: int) -> None:
        self._gateway_key, self._stage_count = gateway_key, stage_count
        self.target_count = MAX_SPARE_GRANT_COUNT
        self.spare_grants: dict[int, control.FrameSetGrant] = {}  # They are keyed by frame set id, in ascending order.
        self._taken_ids: set[int] = set()
        self._returned_ids: set[int] = set()

    @property
    def needs_request(self) -> bool:
        return bool(self._returned_ids) or len(self.spare_grants) < self.target_count

    def take_grant(self) -> control.FrameSetGrant:
        """`spare_grants` must not be empty. The grant stays valid until `release_grant`."""
        grant = self.spare_grants.pop(next(iter(self.spare_grants)))
        self._taken_ids.add(grant.frame_set_id)
        return grant

    def release_grant(self, grant: control.FrameSetGrant) -> None:
        """Call when its `BindGrant` has an answer, or will not be sent. The registry revokes it if it is not bound."""
        self._taken_ids.discard(grant.frame_set_id)

    def close(self) -> None:
        """Make the next request return every spare grant."""
        self._returned_ids.update(self.spare_grants)
        self.spare_grants, self.target_count = {}, 0

    def create_request(self) -> control.RenewGrants:
        return control.RenewGrants(
            self._gateway_key,
            list(self.spare_grants),
            sorted(self._taken_ids),
            sorted(self._returned_ids),
            self.target_count,
            self._stage_count,
            is_deferrable=bool(self.spare_grants),
        )

    def apply_reply(self, request: control.RenewGrants, reply: control.GrantList) -> None:
        self._returned_ids.difference_update(request.returned_ids)
        self._returned_ids.update(key for key in reply.obsolete_ids if self.spare_grants.pop(key, None))
        if self.target_count:
            self.spare_grants.update((grant.frame_set_id, grant) for grant in reply.new_grants)
