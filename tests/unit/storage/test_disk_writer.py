import errno
import io
import os
import random

import pytest

from wedgeline.storage import disk_writer
from wedgeline.storage.disk_reader import BUFFER_SIZE, DiskReader, borrow_buffer

TAIL_SIZE = 8192


@pytest.mark.parametrize("seed", range(10))
def test_any_writes_and_reads_equal_those_of_a_file_in_memory(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(disk_writer, "TAIL_SIZE", TAIL_SIZE)
    with borrow_buffer() as buffer:
        buffer[:TAIL_SIZE] = b"\xff" * TAIL_SIZE  # A hole must not show the buffer's earlier content.
    generator, model, path = random.Random(seed), io.BytesIO(), tmp_path / "file"
    with disk_writer.create_synced_file(path) as file:
        for _ in range(100):
            size = generator.choice([1, 100, 4096, TAIL_SIZE, 3 * TAIL_SIZE + 5])
            end = model.seek(0, os.SEEK_END)
            assert file.seek(0, os.SEEK_END) == end
            offset = generator.choice([end, end + size, generator.randrange(end + 1), max(end - 50, 0)])
            assert file.seek(offset) == model.seek(offset)
            if generator.random() < 0.3:
                assert file.read(size) == model.read(size)
            else:
                assert file.write(data := generator.randbytes(size)) == model.write(data)
            assert file.tell() == model.tell()
    assert path.read_bytes() == model.getvalue()


def test_reader_returns_unaligned_ranges_that_exceed_its_buffer_or_the_file(tmp_path):
    content = random.Random(0).randbytes(BUFFER_SIZE + 10_000)
    (path := tmp_path / "file").write_bytes(content)
    ranges = [range(5, 6), range(4095, 9000), range(1, BUFFER_SIZE + 1), range(len(content) - 3, len(content) + 9)]
    with DiskReader(path) as reader:
        assert list(map(bytes, reader.read_ranges(ranges))) == [content[each.start : each.stop] for each in ranges]


def test_failed_write_stops_the_input(tmp_path, monkeypatch):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, "full")

    monkeypatch.setattr(disk_writer, "TAIL_SIZE", TAIL_SIZE)
    monkeypatch.setattr(disk_writer, "write_all", fail_write)
    sizes = iter([TAIL_SIZE, 1, 2])
    with pytest.raises(OSError, match="full"), disk_writer.create_synced_file(tmp_path / "file") as file:
        for size in file.iter_until_error(sizes):
            file.write(bytes(size))
    assert list(sizes) == [2]
