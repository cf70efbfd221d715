"""The registry's part of `wedgeline registry recover`."""

import asyncio
import contextlib
import secrets
from collections.abc import Awaitable, Callable
from typing import TypeVar

from wedgeline.config import ClusterConfig
from wedgeline.errors import UnavailableError
from wedgeline.registry.election import create_first_head, create_takeover, decode_head
from wedgeline.registry.etcd import EtcdStore
from wedgeline.registry.store import Transaction

RECOVERY_TIMEOUT = 30.0
HALT_POLL_INTERVAL = 1.0

_Result = TypeVar("_Result")


async def retry_until_available(function: Callable[..., Awaitable[_Result]], *arguments: object) -> _Result:
    """Call a method of `EtcdStore` until it succeeds, for at most `RECOVERY_TIMEOUT` seconds."""
    deadline = asyncio.get_running_loop().time() + RECOVERY_TIMEOUT
    while asyncio.get_running_loop().time() < deadline:
        with contextlib.suppress(UnavailableError):
            return await function(*arguments)
    return await function(*arguments)


def create_recovery(head_value: bytes | None, minimum_epoch: int, writer_id: str) -> tuple[Transaction, int]:
    """Return the transaction that starts an epoch without a coordinator or a halt, and that epoch."""
    previous = decode_head(head_value)
    epoch = max(minimum_epoch, previous.position.epoch + 1 if previous else 1)
    head = create_first_head(previous, epoch, writer_id, None)
    return create_takeover(head_value, head), epoch


async def raise_epoch(config: ClusterConfig, minimum_epoch: int) -> int:
    """Clear a halt, accept the loss of any writes so far, and return the new epoch, which is at least `minimum_epoch`.

    `minimum_epoch` must exceed every epoch that was ever used, so that no id or token is issued twice.
    """
    async with EtcdStore(config) as store:
        head_value = None
        while True:  # A transaction that is refused returns the present head.
            transaction, epoch = create_recovery(head_value, minimum_epoch, secrets.token_hex(16))
            head_value = (await retry_until_available(store.commit_transaction, transaction)).value
            if head_value == transaction.new_head:
                return epoch


async def wait_until_recovered(config: ClusterConfig) -> None:
    """Return when the head holds no halt."""
    async with EtcdStore(config) as store:
        while True:
            await asyncio.sleep(HALT_POLL_INTERVAL)
            with contextlib.suppress(UnavailableError):
                head = decode_head((await store.read_head()).value)
                if head is not None and head.halt_reason is None:
                    return
