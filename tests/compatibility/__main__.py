"""`python -m tests.compatibility [VERSION]` writes the fixtures of the present code. It replaces none that exists.

`TMPDIR` must be on the root file system. A fixture records the mount point of each receiver's disk, and a receiver
whose files appear on a file system further up takes no writes.
"""

import importlib.metadata
import sys

from tests.compatibility import added_metadata, exported_data, granted_series, shared_files, stored_data

if __name__ == "__main__":
    file_name = f"{sys.argv[1] if sys.argv[1:] else importlib.metadata.version('wedgeline')}.tar.xz"
    stored_data.write_archive(stored_data.ARCHIVE_DIRECTORY / file_name)
    stored_data.write_archive(shared_files.FIXTURE_DIRECTORY / file_name, shared_files.write_runs)
    stored_data.write_archive(granted_series.FIXTURE_DIRECTORY / file_name, granted_series.write_series)
    stored_data.write_archive(added_metadata.FIXTURE_DIRECTORY / file_name, added_metadata.write_run)
    exported_data.write_archive(exported_data.ARCHIVE_DIRECTORY / file_name)
