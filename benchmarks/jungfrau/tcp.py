"""The traffic between the hosts of a plan over raw TCP, without conversion, checksums, assembly or peak search.

A block stands for one module's pieces of a stripe. It goes from its gateway host to a random one, as to an assembler,
then to two random receivers, and then to a random worker host. The raw streams of the detector are not modelled.
"""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from benchmarks.scale.host_probe import RAW_PORT, WARM_UP_SECONDS
from benchmarks.scale.raw_tcp import BlockTransport
from wedgeline.gateway.sls.messages import STRIPE_SIZE

PIECE_SIZE = 182_000  # A converted module of the model compresses to this many bytes.
BLOCKS_IN_FLIGHT = 12  # For each module.
DRAIN_SECONDS = 4


def measure_tcp(plan, receivers, address, start_time, seconds):
    """Return the frames per second whose pieces `address` delivers, or 0 if it is no gateway host."""
    hosts = [*plan.gateways, *receivers, *plan.workers]
    transport = BlockTransport([(host, RAW_PORT) for host in hosts])
    threading.Thread(target=transport.serve_forever, args=[(address, RAW_PORT)], daemon=True).start()
    module_count = len(plan.list_modules(plan.gateways, address))
    end_time = start_time + WARM_UP_SECONDS + seconds

    def count_blocks(_):
        block_count = 0
        while time.time() < end_time:
            route = random.choice(plan.gateways), *random.sample(receivers, 2), random.choice(plan.workers)
            transport.send_block(PIECE_SIZE * STRIPE_SIZE, *map(hosts.index, route))
            block_count += end_time - seconds <= time.time() < end_time
        return block_count

    time.sleep(start_time - time.time())
    thread_count = BLOCKS_IN_FLIGHT * module_count
    with ThreadPoolExecutor(thread_count or 1) as executor:
        block_count = sum(executor.map(count_blocks, range(thread_count)))
    time.sleep(max(end_time + DRAIN_SECONDS - time.time(), 0))
    return module_count and block_count * STRIPE_SIZE / module_count / seconds
