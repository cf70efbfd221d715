# Damaged HDF5 metadata passed verification, or made it hang

**Found by** an independent tester (a model). One flipped bit gave byte-swapped pixels or a wrong `pump_delay`, and both a repeated export and `run
delete` accepted the file. A zeroed sector in the global heap made both spin, as it would an archiver's slot. Files that were written while the start
message was unreachable never got their mask.

**Cause.** Only the raw chunks had checksums. HDF5 loops for ever on a heap object of size 0, and the reader parsed variable-length attributes first.

**Fix.** Wedge and master files end in a checksum of every byte that the frames' checksums do not cover (`formats/file_checksum.py`), verified before
HDF5 opens the file. Any other file is first read in a child process under a limit on CPU time (`formats/hdf5_probe.py`). Frames and stubs are read
without the heap, so a damaged last copy is rewritten from its own frames. A file of 0.2.0 or earlier is compared with what its frames and the start
message give. A file records whether it had the start message. Of 12,225 random corruptions of a new file, none hung, crashed or passed with other
values. The same fuzzer crashed HDF5 in the fill value of an old file, which the probe now reads too.

**Rejected.** A user block: dxtbx expects HDF5's signature at offset 0. HDF5's newer format: its checksums omit the global heap and raw data. A
wall-clock timeout: a slow disk would pass for corruption.

**Cost.** Each open reads the file's metadata once more. An old file costs a probe. A file that a user
edits counts as damaged.

**Tests.** `tests/unit/formats/test_damaged_files.py` and `tests/integration/test_deletion_evidence.py`.
