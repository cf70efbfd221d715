"""Removes a dead voter of three from the membership, so that the other two can restart without it.

While it is a voter, the others cannot prove after a restart that it holds no write which they lack. Once its removal
is committed, every write is on both of them, and the launch policy needs only those two. It loses nothing, because it
would have rejoined as a learner in any case. A voter whose port accepts connections is never removed: it may resume.
"""

import asyncio
import contextlib
import logging
import time

from wedgeline.cluster.etcd_member import READ_TIMEOUT, EtcdMember, get_peer_url
from wedgeline.errors import UnavailableError

logger = logging.getLogger(__name__)

POLL_INTERVAL = 0.5
REFUSAL_TIMEOUT = 1.5  # Its host answers, but no etcd runs there.
SILENCE_TIMEOUT = 30.0


async def remove_dead_voters(member: EtcdMember, peers: list[EtcdMember]) -> None:
    """Never returns. Only the leader acts. Five nodes need no removal to survive a loss and a restart."""
    failure_times: dict[str, float] = {}
    while True:
        await asyncio.sleep(POLL_INTERVAL)
        previous_times, failure_times = failure_times, {}
        with contextlib.suppress(UnavailableError):
            if len(peers) != 2 or (status := await member.get_status()).leader != status.header.member_id:
                continue
            timeouts = dict(zip(peers, await asyncio.gather(*map(_probe_peer, peers)), strict=True))
            failed_peers = [(peer, timeout) for peer, timeout in timeouts.items() if timeout]
            if len(failed_peers) == 1:
                peer, timeout = failed_peers[0]
                failure_times[peer.node.name] = previous_times.get(peer.node.name, time.monotonic())
                if time.monotonic() - failure_times[peer.node.name] >= timeout:
                    await _remove_voter(member, peer)


async def _probe_peer(peer: EtcdMember) -> float | None:
    """Return None if `peer` is alive, or else how long its failure must last."""
    with contextlib.suppress(UnavailableError):
        await peer.get_status()
        return None
    try:
        connection = asyncio.open_connection(peer.node.host, peer.node.etcd_peer_port)
        _, writer = await asyncio.wait_for(connection, READ_TIMEOUT)
    except OSError as error:
        return REFUSAL_TIMEOUT if isinstance(error, ConnectionRefusedError) else SILENCE_TIMEOUT
    writer.close()
    return None


async def _remove_voter(leader: EtcdMember, peer: EtcdMember) -> None:
    voter_ids = {member.peerURLs[0]: member.ID for member in await leader.list_members() if not member.isLearner}
    # The peer may have returned under a new id while the members were listed.
    if len(voter_ids) == 3 and get_peer_url(peer.node) in voter_ids and await _probe_peer(peer):
        await leader.remove_member(voter_ids[get_peer_url(peer.node)])
        logger.warning("removed a dead voter, which rejoins when it starts", extra={"voter": peer.node.name})
