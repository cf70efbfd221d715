"""Runs the property test of backups with real rsync, and restores a corrupt wedge file with it.

    python -m experiments.rsync_backups DIRECTORY

journal/measurements/rsync-backups.md has the results.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from tests.support.run_directories import WEDGE_SIZE, add_frames, create_directory
from tests.unit.archive import test_backups
from wedgeline.formats.wedge_file import iter_intact_frames

SEED_COUNT = 8
# The options that take a backup, and those that restore it.
OPTION_PAIRS = [
    ("-aH", "-aH"),
    ("-a", "-a"),
    ("-aH", "-aHc"),
    ("-aH", "-aH --inplace"),
    ("-a", "-ac --inplace"),
    ("-aH --inplace --delete", "-aH"),
    ("-aH", "-aH --delete"),
]


def run_rsync(options, source, destination):
    subprocess.run(["rsync", *options.split(), f"{source}/", f"{destination}/"], check=True)


def count_failed_seeds(root, backup_options, restore_options):
    def take_snapshot(archive):
        """Update one mirror, as a nightly job does, and keep each of its states."""
        run_rsync(backup_options, archive.path, archive.root / "mirror")
        archive.snapshot_paths.append(archive.root / f"snapshot-{len(archive.snapshot_paths)}")
        subprocess.run(["cp", "-a", archive.root / "mirror", archive.snapshot_paths[-1]], check=True)

    def copy_snapshot(archive, path=None):
        if archive.snapshot_paths:
            run_rsync(restore_options, path or archive.random.choice(archive.snapshot_paths), archive.path)

    test_backups.Archive.take_snapshot, test_backups.Archive.copy_snapshot = take_snapshot, copy_snapshot
    failures = []
    for seed in range(SEED_COUNT):
        root.mkdir()
        try:
            test_backups.test_copying_any_earlier_snapshot_loses_no_record(root, seed)
        except Exception as error:
            failures.append(f"{seed}: {error!r:.80}")
        shutil.rmtree(root)
    return failures


def restores_corrupt_file(root, options):
    """A disk fault changes neither the size nor the modification time of a file."""
    root.mkdir()
    add_frames(directory := create_directory(root / "run"), range(WEDGE_SIZE))
    run_rsync("-aH", directory.path, root / "backup")
    status = (path := directory.layout.get_wedge_path(0)).stat()
    path.write_bytes(bytes(status.st_size))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    run_rsync(options, root / "backup", directory.path)
    is_restored = len(list(iter_intact_frames(path))) == WEDGE_SIZE
    shutil.rmtree(root)
    return is_restored


if __name__ == "__main__":
    trial_root = Path(sys.argv[1]) / "rsync-trial"
    for backup_options, restore_options in OPTION_PAIRS:
        is_restored = restores_corrupt_file(trial_root, restore_options)
        failures = count_failed_seeds(trial_root, backup_options, restore_options)
        print(f"{backup_options} | {restore_options} | repairs corruption: {is_restored} | {failures}", flush=True)
