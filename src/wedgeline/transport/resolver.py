"""Host name lookups that a slow name server cannot make fail.

Rules:
- A host has one lookup at a time, on a daemon thread. It outlasts a caller's timeout, so the next attempt gets its
  answer, and it delays no exit.
- Each connection starts a lookup, so a changed address is noticed. If that is slow or fails, the last answer is used.
"""

import asyncio
import contextlib
import ipaddress
import os
import socket
import threading
import time
from collections.abc import Iterable

from wedgeline.backoff import compute_backoff

REFRESH_TIMEOUT = 0.2  # If the host has an earlier answer, a lookup is awaited for this long after its start.
MIN_POLL_INTERVAL = 0.001
MAX_POLL_INTERVAL = 0.05


class _Lookup:
    def __init__(self, host: str, earlier_addresses: list[str]) -> None:
        self._host = host
        self._deadline = time.monotonic() + REFRESH_TIMEOUT
        self._error: Exception = OSError(f"host {host} has no address")
        self.addresses = earlier_addresses
        self.thread = threading.Thread(target=self._resolve_host, name="wedgeline-resolver", daemon=True)
        try:
            self.thread.start()
        except RuntimeError as error:  # The process has its limit of threads.
            self._error = OSError(f"cannot look up host {host}: {error}")

    def _resolve_host(self) -> None:
        try:
            self.addresses = [str(entry[4][0]) for entry in socket.getaddrinfo(self._host, 0, type=socket.SOCK_STREAM)]
        except Exception as error:
            self._error = error

    @property
    def is_awaited(self) -> bool:
        return self.thread.is_alive() and not (self.addresses and time.monotonic() >= self._deadline)

    def get_addresses(self) -> list[str]:
        if not self.addresses:
            raise self._error
        return self.addresses


_lookups: dict[str, _Lookup] = {}  # The latest of each host. A race between two threads only repeats a lookup.
os.register_at_fork(after_in_child=_lookups.clear)


def _start_lookup(host: str) -> _Lookup | None:
    """Return None if `host` is an address."""
    with contextlib.suppress(ValueError):
        ipaddress.ip_address(host)
        return None
    lookup = _lookups.get(host)
    if lookup is None or not lookup.thread.is_alive():
        lookup = _lookups[host] = _Lookup(host, lookup.addresses if lookup else [])
    return lookup


def wait_for_first_lookup(hosts: Iterable[str], timeout: float) -> bool:
    """Return True when one of `hosts` needs no further wait, or False after `timeout` seconds."""
    lookups, deadline = [_start_lookup(host) for host in hosts], time.monotonic() + timeout
    while lookups and all(lookup and lookup.is_awaited for lookup in lookups):
        if time.monotonic() >= deadline:
            return False
        time.sleep(MIN_POLL_INTERVAL)
    return True


def resolve_host(host: str) -> list[str]:
    if (lookup := _start_lookup(host)) is None:
        return [host]
    while lookup.is_awaited:
        lookup.thread.join(MAX_POLL_INTERVAL)
    return lookup.get_addresses()


async def resolve_host_async(host: str) -> list[str]:
    """Polls, because the loop may be closed by the time that the lookup ends."""
    if (lookup := _start_lookup(host)) is None:
        return [host]
    poll_count = 0
    while lookup.is_awaited:
        poll_count += 1
        await asyncio.sleep(compute_backoff(poll_count, MIN_POLL_INTERVAL, MAX_POLL_INTERVAL))
    return lookup.get_addresses()
