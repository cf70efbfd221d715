import asyncio
from functools import partial

from wedgeline.registry.connections import TurnQueue


def test_receiver_does_not_wait_behind_the_workers():
    async def serve_connections():
        turns, names = TurnQueue(), []
        for name in ("worker-0", "worker-1", "worker-2", "receiver"):
            turns.add_callback(partial(names.append, name), is_worker=name != "receiver")
        while len(names) < 4:
            await asyncio.sleep(0)
        return names

    assert asyncio.run(serve_connections()) == ["receiver", "worker-0", "worker-1", "worker-2"]
