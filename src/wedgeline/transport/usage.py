"""Samples of the CPU time of this process and of the TCP send queues of its host, from `/proc`."""

import contextlib
import ipaddress
import re
import time
from pathlib import Path

from wedgeline.config import IS_FREE_THREADED
from wedgeline.protocol.data import ResourceUsage

MIN_QUEUED_BYTES = 32 << 10  # More than control messages amount to.
TCP_TABLE_PATHS = (Path("/proc/net/tcp"), Path("/proc/net/tcp6"))

_ZERO_WINDOW_TIMER = "04"  # The peer's process is not reading, so the queue says nothing about the link.
# The local address, remote address, send queue and timer of an established connection.
_CONNECTION = re.compile(r": (\w+):\w+ (\w+):\w+ 01 (\w+):\w+ (\w+):")


def read_cpu_wait_seconds() -> float:
    """Return the time that the live threads of this process have spent runnable but without a CPU."""
    nanoseconds = 0
    for path in Path("/proc/self/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has ended.
            nanoseconds += int((path / "schedstat").read_bytes().split()[1])
    return nanoseconds / 1e9


def sample_usage(pending_write_bytes: int = 0) -> ResourceUsage:
    addresses, queued_peers = set(), set()
    for path in filter(Path.exists, TCP_TABLE_PATHS):
        for local, remote, queue_size, timer in _CONNECTION.findall(path.read_text()):
            if local != remote:
                addresses.add(local)
                if int(queue_size, 16) >= MIN_QUEUED_BYTES and timer != _ZERO_WINDOW_TIMER:
                    queued_peers.add(remote)
    return ResourceUsage(
        monotonic_time=time.monotonic(),
        cpu_seconds=time.process_time(),
        cpu_wait_seconds=read_cpu_wait_seconds(),
        has_gil=not IS_FREE_THREADED,
        pending_write_bytes=pending_write_bytes,
        addresses=_decode_addresses(addresses),
        queued_peers=_decode_addresses(queued_peers),
    )


def _decode_addresses(texts: set[str]) -> list[str]:
    """Omit loopback addresses. The kernel prints each 32-bit word of an address in little-endian order."""
    packed = [b"".join(bytes.fromhex(word)[::-1] for word in re.findall(".{8}", text)) for text in texts]
    addresses = [getattr(address, "ipv4_mapped", None) or address for address in map(ipaddress.ip_address, packed)]
    return sorted(str(address) for address in addresses if not address.is_loopback)
