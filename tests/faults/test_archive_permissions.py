"""The modes of the files that an archiver writes under the umask of its service file."""

import os
import stat

from tests.faults import test_archive
from tests.faults.test_archive_files import commit_wedges, create_image_run, wait_until_archived
from tests.support import find_paths

archive, client, cluster = test_archive.archive, test_archive.client, test_archive.cluster
start_archiver = test_archive.start_archiver


def test_group_can_read_every_archived_file(client, archive, start_archiver):
    previous_umask = os.umask(0o027)
    try:
        start_archiver()
    finally:
        os.umask(previous_umask)
    wait_until_archived(commit_wedges(client, create_image_run(client, "run")))
    paths = [archive / "run", archive / ".wedgeline-archive", *find_paths(archive, "run/**/run_*")]
    assert {"run_master.h5", "run_data_000000.h5", "run_results.bin"} <= {path.name for path in paths}
    modes = {path.name: stat.S_IMODE(path.stat().st_mode) & 0o777 for path in paths}
    assert modes == {path.name: 0o750 if path.is_dir() else 0o440 if "_data_" in path.name else 0o640 for path in paths}
