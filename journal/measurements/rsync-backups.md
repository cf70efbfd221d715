# Backups with real rsync

The tests of [write-once files](../decisions/write-once-archive.md) copy backups with `cp`. `experiments/rsync_backups.py` runs the same property test with rsync 3.5.0, as root on tmpfs:
8 seeds of a run and its stage that share files, with one mirror that is updated after each step. It also restores a wedge file whose bytes are corrupt, with its size and modification time unchanged.

| Taking the backup | Restoring it | Seeds that lost a record | The corrupt file is restored |
|---|---|---|---|
| `-aH` | `-aH` | 0 | **No** |
| `-a` | `-a` | 0 | No |
| `-aH` | `-aHc` | 0 | Yes |
| `-aH` | `-aH --inplace` | 0 | No |
| `-a` | `-ac --inplace` | 0 | Yes |
| `-aH --inplace --delete` | `-aH` | 0 | No |
| `-aH` | `-aH --delete` | **8** | No |

The manual recommended `rsync -aH` for a lost or corrupt file. That does nothing for a corrupt one, because rsync compares only the size and the time. It now has `-c`.

A restore with `--delete` removes the files that are newer than the backup, as the manual says. `--inplace` lost nothing here, but it writes into last copies, so the manual now treats it like `cp` as root.
Interrupted transfers, and backups that are taken while a job writes, were not tried with rsync.
