"""A guard gives up its log only if the running quorum has every position that the log shows as confirmed."""

import asyncio

from msgspec.structs import replace

from wedgeline.cluster.etcd_member import EtcdMember
from wedgeline.cluster.launch_policy import LogSummary
from wedgeline.cluster.rejoin import LogRelation, compare_log
from wedgeline.protocol.messages import Position
from wedgeline.registry.etcd import EtcdStore
from wedgeline.registry.schema import SkipRecord, decode_stored
from wedgeline.registry.store import ReadPage


def test_log_at_a_position_that_the_quorum_has_skipped_is_not_contained(create_cluster):
    """Such a log is the newest disk, if the quorum was reverted together with the coordinator's memory."""
    config = create_cluster(receiver_count=2).config

    async def compare_positions():
        peer, prefix = EtcdMember(config, config.registry_nodes[0]), SkipRecord.format_key()
        async with EtcdStore(config) as store:
            page = await store.read_page(ReadPage(prefix, prefix, SkipRecord.PAGE_SIZE, 0, None))
        skips = [decode_stored(value, SkipRecord) for value in page.values.values()]
        assert skips
        while (head := await peer.read_head()).position < Position(skips[-1].epoch, skips[-1].next_batch):
            await asyncio.sleep(0.05)
        for skip in (skip for skip in skips if skip.epoch == head.position.epoch):
            for batch in (skip.batch, skip.batch + 1, skip.next_batch - 1, skip.next_batch):
                log = LogSummary(1, (2, 9), [], head=replace(head, position=Position(skip.epoch, batch)))
                is_issued = batch in (skip.batch, skip.next_batch)
                assert await compare_log(log, peer) == (LogRelation.CONTAINED if is_issued else LogRelation.AHEAD)

    asyncio.run(asyncio.wait_for(compare_positions(), 60))
