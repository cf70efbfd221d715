"""One inotify instance, which tells its listeners of the new entries in directories."""

import ctypes
import os
import select
import signal
import struct
import threading
import time
from typing import Protocol

DRAIN_INTERVAL = 0.1  # The queue holds 16,384 events by default, which the outputs of a long attempt can exceed.
_IN_MOVED_TO, _IN_CREATE, _IN_Q_OVERFLOW, _IN_IGNORED, _IN_ISDIR = 0x80, 0x100, 0x4000, 0x8000, 0x40000000
_EVENT_HEADER = struct.Struct("iIII")  # The watch descriptor, the mask, a cookie and the size of the entry's name.
_READ_SIZE = 65536
_libc = ctypes.CDLL(None, use_errno=True)


class Listener(Protocol):
    def record_entry(self, entry: bytes, is_directory: bool) -> None: ...

    def record_missing_events(self, reason: str) -> None: ...


class Inotify:
    """Takes an instance only for the first listener. Hold `lock` to call a method, or to read a listener's state."""

    def __init__(self) -> None:
        self.lock = threading.Lock()  # A background thread empties the queue of events.
        self._descriptor = -1
        self._poller = select.poll()
        self._listeners: dict[int, list[Listener]] = {}  # The listeners are keyed by their watch descriptor.

    def add_listener(self, directory: bytes, listener: Listener) -> int:
        """Return the watch descriptor for `remove_listener`. Raises `OSError` if the kernel refuses the watch."""
        if self._descriptor < 0:
            self._descriptor = _verify_result(_libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC))
            self._poller.register(self._descriptor, select.POLLIN)
            threading.Thread(target=self._drain_queue, name="wedgeline-inotify", daemon=True).start()
        descriptor = _verify_result(_libc.inotify_add_watch(self._descriptor, directory, _IN_CREATE | _IN_MOVED_TO))
        self._listeners.setdefault(descriptor, []).append(listener)
        return descriptor

    def remove_listener(self, descriptor: int, listener: Listener) -> None:
        self._listeners[descriptor].remove(listener)
        if not self._listeners[descriptor]:
            del self._listeners[descriptor]
            _libc.inotify_rm_watch(self._descriptor, descriptor)  # This fails if the directory was removed.

    def deliver_events(self) -> None:
        while self._poller.poll(0):
            buffer, offset = os.read(self._descriptor, _READ_SIZE), 0
            while offset < len(buffer):
                descriptor, mask, _, size = _EVENT_HEADER.unpack_from(buffer, offset)
                offset += _EVENT_HEADER.size + size
                self._deliver_event(descriptor, mask, buffer[offset - size : offset].rstrip(b"\0"))

    def _deliver_event(self, descriptor: int, mask: int, entry: bytes) -> None:
        if mask & _IN_Q_OVERFLOW:
            for listeners in self._listeners.values():
                for listener in listeners:
                    listener.record_missing_events("its queue has overflowed")
        for listener in self._listeners.get(descriptor, ()):
            if mask & _IN_IGNORED:
                listener.record_missing_events("the directory was removed or unmounted")
            elif entry:
                listener.record_entry(entry, bool(mask & _IN_ISDIR))

    def _drain_queue(self) -> None:
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())  # Signals are for the processor's threads.
        poller = select.poll()
        poller.register(self._descriptor, select.POLLIN)
        while poller.poll():
            time.sleep(DRAIN_INTERVAL)
            with self.lock:
                self.deliver_events()


def _verify_result(result: int) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result
