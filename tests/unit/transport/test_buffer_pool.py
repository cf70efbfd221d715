import mmap
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support import wait_until
from wedgeline.receiver.cache import RecentEntries, Span
from wedgeline.storage.store import EntryLocation
from wedgeline.transport.buffer_pool import PAGE_SIZE, BufferPool


def test_concurrent_buffers_never_overlap_and_all_space_returns():
    pool = BufferPool(64 * PAGE_SIZE)

    def use_buffers(seed):
        generator = random.Random(seed)
        for _ in range(300):
            buffer = pool.allocate(generator.randint(1, 40 * PAGE_SIZE))
            buffer.view[:] = content = generator.randbytes(1) * len(buffer.view)
            buffer.retain().release()
            assert bytes(buffer.view) == content
            buffer.release()

    with ThreadPoolExecutor(6) as executor:
        list(executor.map(use_buffers, range(6)))
    assert [pool.allocate(32 * PAGE_SIZE).offset for _ in range(2)] == [0, 32 * PAGE_SIZE]


def test_allocation_waits_for_the_last_reference():
    pool = BufferPool(2 * PAGE_SIZE)
    held = [pool.allocate(1).retain(), pool.allocate(1)]
    with ThreadPoolExecutor(1) as executor:
        waiting = executor.submit(pool.allocate, 1)
        held[0].release()
        wait_until(lambda: pool.has_waiters)
        held[0].release()
        assert waiting.result(60).offset == 0


@pytest.mark.parametrize("page_counts", [[2, 2], [3]], ids=["arena", "oversize"])
def test_stalled_buffers_are_replaced_by_one_temporary_mapping_at_a_time(page_counts):
    pool, size = BufferPool(4 * PAGE_SIZE), page_counts[0] * PAGE_SIZE
    with ThreadPoolExecutor(1) as executor:
        for _ in range(2):  # The second round starts with no stalled buffer.
            stalled_buffers = [pool.allocate(count * PAGE_SIZE) for count in page_counts]
            waiting = executor.submit(pool.allocate, size)
            wait_until(lambda: pool.has_waiters)
            for buffer in stalled_buffers * 2:
                buffer.mark_stalled()
            replacement = waiting.result(60)
            assert replacement.offset is None
            waiting = executor.submit(pool.allocate, size)
            wait_until(lambda: pool.has_waiters)
            replacement.release()
            replacement = waiting.result(60)
            for buffer in stalled_buffers:
                buffer.release()
                buffer.mark_stalled()
            waiting = executor.submit(pool.allocate, 3 * PAGE_SIZE)
            wait_until(lambda: pool.has_waiters)
            replacement.release()
            waiting.result(60).release()


def test_cache_yields_to_ingest_and_readers_pin_at_most_a_quarter():
    pool = BufferPool(8 * PAGE_SIZE)
    cache = RecentEntries(pool)
    for index in range(8):
        buffer = pool.allocate(PAGE_SIZE)
        buffer.view[:] = bytes([index]) * PAGE_SIZE
        cache.add_entry(EntryLocation("disk", 1, index * PAGE_SIZE), buffer)
        buffer.release()
    pinned = set()
    views = cache.pin_spans([Span(1, index * PAGE_SIZE + 9, 3) for index in range(8)], pinned)
    for buffer in [pool.allocate(PAGE_SIZE) for _ in range(6)]:
        buffer.view[:] = b"\xff" * PAGE_SIZE
    assert [view and bytes(view) for view in views] == [b"\0\0\0", b"\1\1\1", *[None] * 6]
    cache.unpin_buffers(pinned)
    assert pool.allocate(2 * PAGE_SIZE).offset == 0


def test_pool_works_on_a_kernel_without_huge_pages(monkeypatch):
    monkeypatch.setattr(mmap, "MADV_HUGEPAGE", 9999)  # Such a kernel treats the advice as unknown.
    assert len(BufferPool(4 * PAGE_SIZE).allocate(1).view) == PAGE_SIZE


def test_grown_pool_caches_more_and_keeps_its_entries():
    pool = BufferPool(4 * PAGE_SIZE, size_limit=8 * PAGE_SIZE + 1)
    cache = RecentEntries(pool)
    for index in range(9):
        if cache.has_filled_pool.is_set():
            pool.grow()
        assert pool.size == (4 if index <= 4 else 8) * PAGE_SIZE
        buffer = pool.allocate(PAGE_SIZE)
        buffer.view[0] = index
        cache.add_entry(EntryLocation("disk", 1, index * PAGE_SIZE), buffer)
        buffer.release()
    views = cache.pin_spans([Span(1, index * PAGE_SIZE, 1) for index in (0, 1, 8)], set())
    assert [view and view[0] for view in views] == [None, 1, 8]
