# One failed write gave a wrong master file with a valid checksum

**Found by** an independent tester (a model).

**Symptom.** After one `ENOSPC`, 5 of 90 master files had zeros in place of their gaps, exclusions, title or labels. `verify` passed, and no job repaired them.
A slot also got SIGSEGV twice after write errors.

**Cause.** HDF5 writes a small dataset when it closes it, and h5py ignores the error of that close. The checksum was then computed from the damaged file.
Master files, link files and the joined results were not read back.

**Fix.** HDF5 makes no write to a disk itself. Master and link files are built in memory, written in one call, and compared with the disk before they are
published. The joined results and each index are read back too. A worker's scratch file goes through a file object that keeps the first error until HDF5 has closed.
The master's layout version rises, so the scrub and `migrate` replace each master file that may be wrong.

**Cost.** A master file is in memory twice while it is written. Each master file of an archive is written once more after the upgrade.

**Tests.** `tests/unit/archive/test_disk_errors.py` fails each read, write, sync and close of the jobs, once and for good. `tests/unit/formats/test_checked_file.py` covers scratch files.
