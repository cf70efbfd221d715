"""Each fixture is the archive directory of a run whose frame `n` is `FRAME_SIZE` bytes of the value `n`.

The file of wedge 1 was lost with frames 5 and 6, written again with frames 5-9, and then overwritten by its backup.
So only the archiver's copy has frames 7-9: `*.h5.rewritten` in version 0.3.2, and `*.h5.copies/` since 0.3.3.
"""

import shutil
from pathlib import Path

import pytest

import wedgeline
from tests.support import run_cli
from wedgeline.formats.wedge_file import iter_intact_frames

FIXTURE_PATHS = sorted(Path(__file__).with_name("copied_archives").iterdir())
FRAME_SIZE = 1_000_000


@pytest.mark.parametrize("fixture_path", FIXTURE_PATHS, ids=lambda path: path.name)
def test_import_reads_the_stored_copy_of_an_overwritten_file(cluster, tmp_path, fixture_path):
    shutil.unpack_archive(fixture_path, directory := tmp_path / "archive/run")
    assert list(dict(iter_intact_frames(directory / "run_data_000001.h5"))) == [5, 6]
    run_cli("run", "import", directory, cluster=cluster)
    with wedgeline.connect(cluster.config_path) as client:
        payloads = [frame.payload for frame in client.get_run("run").iter_frames(range(10))]
    assert payloads == [bytes([number]) * FRAME_SIZE for number in range(10)]
