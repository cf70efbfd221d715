"""A file in /dev/shm that another process uses is not taken for unused."""

import os
import tempfile

from wedgeline.worker import shared_memory


def test_descriptor_that_closes_during_the_scan_hides_no_other(monkeypatch):
    directory, resolve_path = shared_memory.SHARED_MEMORY_DIRECTORY, os.path.realpath
    with tempfile.TemporaryFile(dir=directory) as first, tempfile.TemporaryFile(dir=directory) as second:
        closing_file, used_file = sorted((first, second), key=lambda file: file.fileno())
        closing_link = f"/proc/{os.getpid()}/fd/{closing_file.fileno()}"

        def resolve_and_close(path):
            target = resolve_path(path)
            if str(path) == closing_link:
                closing_file.close()
            return target

        monkeypatch.setattr(os.path, "realpath", resolve_and_close)
        inodes = shared_memory._find_used_inodes(lambda group: group == os.getpgrp())
        assert closing_file.closed
        assert os.fstat(used_file.fileno()).st_ino in inodes
