"""Copies a caller's image into a reused array. One thread copies only 9 GB/s, so two more take a part each."""

import contextlib
import queue
import threading
from collections import deque
from typing import Any

import numpy as np
from numpy.typing import NDArray

HELPER_COUNT = 2
MIN_PARALLEL_SIZE = 4 << 20  # A smaller array is copied before a helper has woken.
MAX_IDLE_BYTES = 512 << 20


class _CopyTask:
    def __init__(self, target: NDArray[Any], source: NDArray[Any], part_count: int) -> None:
        step = -(-len(source) // part_count)
        self._parts = deque((target[start:][:step], source[start:][:step]) for start in range(0, len(source), step))
        self._part_count = len(self._parts)
        self._completions: queue.SimpleQueue[None] = queue.SimpleQueue()

    def copy_parts(self) -> None:
        """Copy the parts that no thread has taken, so a late helper delays nobody."""
        with contextlib.suppress(IndexError):
            while True:
                np.copyto(*self._parts.popleft())
                self._completions.put(None)

    def wait_until_copied(self) -> None:
        for _ in range(self._part_count):
            self._completions.get()


class ArrayCopier:
    """Thread-safe. Every array has one shape and dtype, and `array_size` bytes."""

    def __init__(self, array_size: int) -> None:
        self._idle_arrays: deque[NDArray[Any]] = deque(maxlen=MAX_IDLE_BYTES // array_size)
        self._tasks: queue.SimpleQueue[_CopyTask | None] = queue.SimpleQueue()
        self._helper_count = HELPER_COUNT if array_size >= MIN_PARALLEL_SIZE else 0
        for _ in range(self._helper_count):
            threading.Thread(target=self._run_tasks, name="image-copier", daemon=True).start()

    def copy_array(self, source: NDArray[Any]) -> NDArray[Any]:
        try:
            target = self._idle_arrays.pop()
        except IndexError:
            target = np.empty(source.shape, source.dtype)
        task = _CopyTask(target, np.asarray(source), self._helper_count + 1)
        for _ in range(self._helper_count):
            self._tasks.put(task)
        task.copy_parts()
        task.wait_until_copied()
        return target

    def release_array(self, array: NDArray[Any]) -> None:
        self._idle_arrays.append(array)

    def close(self) -> None:
        self._tasks.put(None)
        self._idle_arrays = deque(maxlen=0)

    def _run_tasks(self) -> None:
        while task := self._tasks.get():
            task.copy_parts()
        self._tasks.put(None)
