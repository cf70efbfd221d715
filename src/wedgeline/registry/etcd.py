"""etcd as a compare-and-swap store.

Each member has its own channel. A request goes to the member that answered last. If that fails or is slow, the same
request also goes to the next member, and the first answer wins. The slow attempt is not cancelled, so a hung member
costs one `HEDGE_DELAY`, and a uniformly slow cluster still makes progress. Every request is safe to repeat.

No request uses etcd's linearizable read. etcd 3.4.16 can lose a ReadIndex request during an election, and then blocks
every linearizable read on that member for 6 s.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any, Self, TypeVar

import grpc
import msgspec
from aetcd.rpc import rpc_pb2, rpc_pb2_grpc

from wedgeline.config import ClusterConfig, RegistryNodeConfig
from wedgeline.errors import ConfigurationError, InvalidRequestError, RegistryMismatchError, UnavailableError
from wedgeline.registry.etcd_space import MemberSpace, SpaceReport
from wedgeline.registry.schema import HEAD_KEY, Head, decode_stored, is_corrupt
from wedgeline.registry.store import HeadValue, Page, ReadPage, Transaction

logger = logging.getLogger(__name__)

HEDGE_DELAY = 0.2
HEDGE_BYTES_PER_SECOND = 10e6  # A large transaction waits longer before it is repeated.
PAGE_HEDGE_DELAY = 0.7
ERROR_DELAY = 0.03
ATTEMPT_COUNT = 12
HEAD_READ_TIMEOUT = 2.0
REQUEST_TIMEOUT = 10.0
PREFIX_READ_TIMEOUT = 300.0
RECLAIM_INTERVAL = 2.0
RETRY_TIMEOUT = 30.0
UNUSED_KEY = HEAD_KEY + b".unused"
METADATA = (("hasleader", "true"),)  # A member without a leader fails at once.
CHANNEL_OPTIONS = (
    ("grpc.max_receive_message_length", -1),
    ("grpc.enable_http_proxy", 0),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 500),
)

_Result = TypeVar("_Result")


class QuotaExceededError(UnavailableError):
    """etcd refuses every put until its space alarm is cleared. The transaction may have been applied."""


class RevisionCompactedError(UnavailableError):
    """The revision is no longer stored, so a repeat would fail too."""


class TransactionRefusedError(InvalidRequestError):
    """etcd refuses the transaction itself, for example for its size, so a repeat would fail too."""


_ERROR_TYPES = {
    "etcdserver: mvcc: database space exceeded": QuotaExceededError,
    "etcdserver: mvcc: required revision has been compacted": RevisionCompactedError,
}


def compute_prefix_end(prefix: bytes) -> bytes:
    return prefix[:-1] + bytes([prefix[-1] + 1])


async def retry_until_available(function: Callable[..., Awaitable[_Result]], *arguments: object) -> _Result:
    """Call a method of `EtcdStore` until it succeeds, for at most `RETRY_TIMEOUT` seconds."""
    deadline = asyncio.get_running_loop().time() + RETRY_TIMEOUT
    while asyncio.get_running_loop().time() < deadline:
        with contextlib.suppress(UnavailableError):
            return await function(*arguments)
    return await function(*arguments)


def _is_permanent_refusal(error: Any) -> bool:
    """gRPC refuses a message far above etcd's size limit before etcd sees it."""
    return error.code() == grpc.StatusCode.INVALID_ARGUMENT or "received message larger than max" in error.details()


def load_tls_credentials(config: ClusterConfig) -> Any:
    directory = config.etcd.tls_directory
    if directory is None:
        raise ConfigurationError("the cluster file has no etcd.tls_directory; a registry node needs the admin's file")
    try:
        return grpc.ssl_channel_credentials(
            *[(directory / name).read_bytes() for name in ("ca.pem", "member.key", "member.pem")]
        )
    except OSError as error:
        raise ConfigurationError(
            f"cannot read {error.filename}: {error.strerror}; this command needs etcd's keys, so run it on a registry "
            "host, with roles/registry/cluster.toml"
        ) from None


def format_client_address(node: RegistryNodeConfig) -> str:
    host = f"[{node.host}]" if ":" in node.host else node.host
    return f"{host}:{node.etcd_client_port}"


class Member:
    def __init__(self, node: RegistryNodeConfig, credentials: Any, tls_directory: Path) -> None:
        self.name = node.name
        self.channel = grpc.aio.secure_channel(format_client_address(node), credentials, CHANNEL_OPTIONS)
        self.key_value = rpc_pb2_grpc.KVStub(self.channel)
        self.space = MemberSpace(node, self.channel, tls_directory)


class EtcdStore:
    """Each method raises `UnavailableError` if no member answers in time."""

    def __init__(self, config: ClusterConfig, preferred_node_name: str | None = None) -> None:
        credentials = load_tls_credentials(config)
        assert config.etcd.tls_directory is not None
        self._members = [Member(node, credentials, config.etcd.tls_directory) for node in config.registry_nodes]
        names = [member.name for member in self._members]
        self._member_index = names.index(preferred_node_name) if preferred_node_name else 0
        self.is_quota_exceeded = False  # This flag says whether etcd refused the last transaction because of its quota.
        self.head_problem: str | None = None  # This text says why a head was unusable, until a usable one is read.
        self._next_reclaim_time = 0.0
        # This is the highest known generation. A member whose head has a lower one counts as failed.
        self.generation = 0

    @property
    def member_index(self) -> int:
        """The index of the member that the next request goes to."""
        return self._member_index

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        for member in self._members:
            await member.channel.close()

    async def read_head(self) -> HeadValue:
        return self._extract_head((await self._request_head()).responses[0].response_range)

    async def _read_revision(self) -> int:
        return int((await self._request_head()).header.revision)

    async def _request_head(self) -> Any:
        """Read through the Raft log. With no comparison, the write in the failure branch is never executed."""
        request = rpc_pb2.TxnRequest()
        request.success.add(request_range={"key": HEAD_KEY})
        request.failure.add(request_delete_range={"key": UNUSED_KEY})
        return await self._call_members("Txn", request, HEDGE_DELAY, HEAD_READ_TIMEOUT)

    async def commit_transaction(self, transaction: Transaction) -> HeadValue:
        request = rpc_pb2.TxnRequest()
        if transaction.expected_head is None:
            request.compare.add(key=HEAD_KEY, target="VERSION", result="EQUAL", version=0)
        else:
            request.compare.add(key=HEAD_KEY, target="VALUE", result="EQUAL", value=transaction.expected_head)
        for prefix in transaction.deleted_prefixes:
            request.success.add(request_delete_range={"key": prefix, "range_end": compute_prefix_end(prefix)})
        for key, value in (*transaction.writes.items(), (HEAD_KEY, transaction.new_head)):
            if value is None:
                request.success.add().request_delete_range.key = key
            else:
                put = request.success.add().request_put
                put.key = key
                put.value = value
        request.failure.add(request_range={"key": HEAD_KEY})
        hedge_delay = HEDGE_DELAY + request.ByteSize() / HEDGE_BYTES_PER_SECOND
        try:
            response = await self._call_members("Txn", request, hedge_delay, REQUEST_TIMEOUT)
        except UnavailableError as error:
            self.is_quota_exceeded = isinstance(error, QuotaExceededError)
            if self.is_quota_exceeded:
                await self._reclaim_space()
            raise
        self.is_quota_exceeded = False
        if response.succeeded:
            return HeadValue(transaction.new_head, response.header.revision)
        return self._extract_head(response.responses[0].response_range)

    @staticmethod
    def _extract_head(response: Any) -> HeadValue:
        return HeadValue(response.kvs[0].value, response.kvs[0].mod_revision) if response.kvs else HeadValue(None, 0)

    async def read_page(self, page: ReadPage) -> Page:
        """A member that has not applied `page.revision` refuses the request, so a serializable read is exact."""
        request = rpc_pb2.RangeRequest(
            key=page.start_key,
            range_end=compute_prefix_end(page.prefix),
            limit=page.limit,
            revision=page.revision,
            serializable=True,
        )
        response = await self._call_members("Range", request, PAGE_HEDGE_DELAY, REQUEST_TIMEOUT, page.member_index)
        values = {entry.key: entry.value for entry in response.kvs}
        return Page(values, response.kvs[-1].key + b"\0" if response.more else None, response.header.revision)

    async def read_prefix(self, prefix: bytes, member_index: int | None = None) -> dict[bytes, bytes]:
        """Return the present keys and values under `prefix`. gRPC limits them to 2 GiB in all."""
        revision = await self._read_revision()
        request = rpc_pb2.RangeRequest(
            key=prefix, range_end=compute_prefix_end(prefix), revision=revision, serializable=True
        )
        response = await self._call_members("Range", request, REQUEST_TIMEOUT, PREFIX_READ_TIMEOUT, member_index)
        return {entry.key: entry.value for entry in response.kvs}

    async def compact_history(self, revision: int) -> None:
        """Return when the revisions before `revision` are removed."""
        request = rpc_pb2.CompactionRequest(revision=revision, physical=True)
        with contextlib.suppress(RevisionCompactedError):
            await self._call_members("Compact", request, REQUEST_TIMEOUT, REQUEST_TIMEOUT)

    async def measure_space(self) -> dict[str, SpaceReport | None]:
        """Return the report of each member by name, or None for one that does not answer."""
        reports = await asyncio.gather(*(member.space.measure_space() for member in self._members))
        return {member.name: report for member, report in zip(self._members, reports, strict=True)}

    async def _reclaim_space(self) -> None:
        loop = asyncio.get_running_loop()
        await asyncio.sleep(self._next_reclaim_time - loop.time())
        logger.error("etcd has exceeded its quota; compacting and defragmenting it")
        await self.compact_history(await self._read_revision())
        for member in self._members:  # The members are defragmented in turn, so that a quorum keeps running.
            await member.space.defragment_database()
        await self._members[self._member_index].space.clear_space_alarms()
        self._next_reclaim_time = loop.time() + RECLAIM_INTERVAL

    def _describe_unusable_head(self, response: Any) -> str | None:
        """Return why the head in `response` says nothing about the registry. Only a lone operation reads a head."""
        for entry in response.responses[0].response_range.kvs if len(response.responses) == 1 else ():
            if is_corrupt(entry.value):  # The member has then also evaluated the comparison wrongly.
                return "its database has a corrupt head"
            with contextlib.suppress(msgspec.DecodeError, RegistryMismatchError):  # The caller reports these.
                generation = decode_stored(entry.value, Head).generation
                if generation < self.generation:
                    return "it holds a registry that a reset has replaced"
                self.generation = generation
        return None

    async def _call_members(
        self, method_name: str, request: Any, hedge_delay: float, timeout: float, only_index: int | None = None
    ) -> Any:
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout
        attempts: dict[asyncio.Future[Any], int] = {}  # This maps each attempt to the index of its member.
        error = "timed out"
        try:
            for _ in range(ATTEMPT_COUNT):
                member_index = self._member_index if only_index is None else only_index
                method: Callable[..., Awaitable[Any]] = getattr(self._members[member_index].key_value, method_name)
                call = method(request, timeout=deadline - loop.time(), metadata=METADATA)
                attempts[asyncio.ensure_future(call)] = member_index
                finished, _ = await asyncio.wait(attempts, timeout=hedge_delay, return_when=asyncio.FIRST_COMPLETED)
                for attempt in finished:
                    member_index = attempts.pop(attempt)
                    try:
                        response = attempt.result()
                    except grpc.RpcError as rpc_error:
                        error = f"{self._members[member_index].name}: {rpc_error.details()}"
                        if error_type := _ERROR_TYPES.get(rpc_error.details()):
                            raise error_type(error) from None
                        if method_name == "Txn" and request.compare and _is_permanent_refusal(rpc_error):
                            raise TransactionRefusedError(f"etcd refused a transaction: {error}") from None
                    else:
                        if method_name == "Txn" and (problem := self._describe_unusable_head(response)):
                            error = self.head_problem = f"{self._members[member_index].name}: {problem}"
                            continue
                        if method_name == "Txn":
                            self.head_problem = None
                        self._member_index = member_index
                        return response
                self._member_index = (self._member_index + 1) % len(self._members)
                if finished:
                    await asyncio.sleep(ERROR_DELAY)
                elif len(attempts) >= 2 * len(self._members):
                    hedge_delay *= 1.5
                if loop.time() >= deadline:
                    break
        finally:
            for attempt in attempts:
                if not attempt.cancel():
                    attempt.exception()  # This call marks the exception as retrieved.
        raise UnavailableError(f"etcd did not answer: {error}")
