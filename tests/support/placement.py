"""A fixed placement, for tests that need to know which receivers hold a record.

A writer normally passes over a receiver that is late, or adds a third copy. On a busy machine, any receiver can
therefore hold every record of a short run, or none. See journal/decisions/deterministic-tests.md.
"""

import contextlib
import math

import pytest

from wedgeline.protocol.placement import Placement
from wedgeline.sender import driver
from wedgeline.sender.failover import COPY_COUNT, FailoverPolicy, FailoverSettings


@contextlib.contextmanager
def pin_placement():
    """Make this process store each record on the first two receivers of its preference list, and on no other.

    Open and close the sender inside the block. Every receiver must be up. Read outside the block.
    """
    get_preference_list = Placement.get_preference_list

    def iter_preferred_peers(policy, batch, _):
        return (policy._peers[receiver.name] for receiver in batch.preference_list)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Placement, "get_preference_list", lambda *arguments: get_preference_list(*arguments)[:COPY_COUNT])
        patch.setattr(FailoverPolicy, "_iter_candidates", iter_preferred_peers)
        patch.setattr(driver, "FAILOVER_SETTINGS", FailoverSettings(minimum_stall_timeout=math.inf))
        yield


def is_placed_on(client, run, collection_id, stripe_index, receiver_name):
    """Return whether `pin_placement` stores a copy of this stripe on the receiver."""
    placement = Placement(collection_id, run.info.primaries, client.registry.get_membership())
    return receiver_name in [receiver.name for receiver in placement.get_preference_list(stripe_index)[:COPY_COUNT]]
