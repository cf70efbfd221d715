"""The chunks of one frame set's added metadata, in commit order. The receivers hold their values."""

from collections.abc import Iterable

from wedgeline.protocol.added_metadata import BLOCK_SIZE
from wedgeline.protocol.control import ChunkEntry
from wedgeline.registry.batches import BatchQueue
from wedgeline.registry.schema import ChunkPageRecord

PAGE_ENTRY_COUNT = 128  # A commit writes the last page again, which has about 40 bytes for each entry.


class ChunkLog:
    __slots__ = ("_frame_set_id", "_indexes_by_block", "_last_page", "entries", "keys")

    def __init__(self, frame_set_id: int) -> None:
        self._frame_set_id = frame_set_id
        self.entries: list[ChunkEntry] = []
        self.keys: frozenset[str] = frozenset()  # Some chunk has a value for each of these metadata keys.
        self._indexes_by_block: dict[int, list[int]] = {}
        self._last_page: ChunkPageRecord | None = None

    def restore_page(self, page: ChunkPageRecord) -> None:
        self._add_entries(page.entries, page.keys)
        self._last_page = page

    def append_entries(self, batches: BatchQueue, entries: list[ChunkEntry], keys: list[str]) -> None:
        """Write one record, so a commit is atomic whatever its size. It does not end the group of writes."""
        page = self._last_page
        if page is None or len(page.entries) + len(entries) > PAGE_ENTRY_COUNT:
            page = ChunkPageRecord(self._frame_set_id, len(self.entries), [], [])
        new_keys = sorted(set(keys) - self.keys)
        self._last_page = ChunkPageRecord(
            self._frame_set_id, page.first_index, page.entries + entries, page.keys + new_keys
        )
        self._add_entries(entries, new_keys)
        batches.put_record(self._last_page)

    def _add_entries(self, entries: list[ChunkEntry], keys: list[str]) -> None:
        for index, entry in enumerate(entries, len(self.entries)):
            self._indexes_by_block.setdefault(entry.first_frame // BLOCK_SIZE, []).append(index)
        self.entries += entries
        self.keys = self.keys.union(keys)

    def list_block_indexes(self, block_indexes: Iterable[int]) -> list[int]:
        """Return the indexes of the chunks in these blocks."""
        return [index for block_index in block_indexes for index in self._indexes_by_block.get(block_index, ())]

    def find_overlapping_entries(self, frame_numbers: range, after: int) -> list[ChunkEntry]:
        """Return the entries from the index `after` on that cover one of `frame_numbers`."""
        start, stop = frame_numbers.start, frame_numbers.stop
        block_indexes = range(start // BLOCK_SIZE, -(-stop // BLOCK_SIZE))
        if len(block_indexes) < len(self.entries) - after:
            entries = [self.entries[index] for index in self.list_block_indexes(block_indexes) if index >= after]
        else:
            entries = self.entries[after:]
        return [entry for entry in entries if start - entry.frame_count < entry.first_frame < stop]
