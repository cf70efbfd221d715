"""The thread that touches the head in etcd while the coordinator's loop is busy. `election` has the rule."""

import logging
import threading
import time

import grpc
from aetcd.rpc import rpc_pb2, rpc_pb2_grpc

from wedgeline.config import ClusterConfig
from wedgeline.registry import etcd
from wedgeline.registry.election import TOUCH_INTERVAL, BusyMonitor
from wedgeline.registry.schema import HEAD_KEY

logger = logging.getLogger(__name__)

TOUCH_TIMEOUT = 0.3


def create_touch(heads: tuple[bytes, ...]) -> rpc_pb2.TxnRequest:
    """Return a transaction that writes the head again if it is one of `heads`, and otherwise does nothing."""
    request = rpc_pb2.TxnRequest()
    request.compare.add(key=HEAD_KEY, target="VALUE", result="EQUAL", value=heads[0])
    request.success.add(request_put={"key": HEAD_KEY, "value": heads[0]})
    if len(heads) > 1:
        request.failure.add(request_txn=create_touch(heads[1:]))
    return request


class HeadToucher:
    def __init__(self, config: ClusterConfig, store: etcd.EtcdStore, monitor: BusyMonitor) -> None:
        """Call on the thread of the loop. The channels of `store` are unusable while that thread is busy."""
        credentials = etcd.load_tls_credentials(config)
        self._channels = [
            grpc.secure_channel(etcd.format_client_address(node), credentials, etcd.CHANNEL_OPTIONS)
            for node in config.registry_nodes
        ]
        self._store = store
        self._monitor = monitor
        self._cpu_clock_id = time.pthread_getcpuclockid(threading.get_ident())
        self._stop_event = threading.Event()
        self._thread = threading.Thread(target=self._touch_while_busy, name="head-toucher", daemon=True)

    def start(self) -> None:
        self._thread.start()

    def stop(self) -> None:
        self._stop_event.set()
        self._thread.join()
        for channel in self._channels:
            channel.close()

    def _touch_while_busy(self) -> None:
        stubs, failure_count = [rpc_pb2_grpc.KVStub(channel) for channel in self._channels], 0
        while not self._stop_event.wait(TOUCH_INTERVAL):
            heads = self._monitor.select_heads(time.monotonic(), time.clock_gettime(self._cpu_clock_id))
            if not heads:
                failure_count = 0
                continue
            stub = stubs[(self._store.member_index + failure_count) % len(stubs)]
            try:
                stub.Txn(create_touch(heads), timeout=TOUCH_TIMEOUT, metadata=etcd.METADATA)
            except grpc.RpcError as error:
                failure_count += 1
                logger.debug("the head was not touched", extra={"error": error.details()})
