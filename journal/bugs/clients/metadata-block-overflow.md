# A long archive path or many retired receivers made every receiver's metadata unreadable

**Found by** a developer (a model), by reading. A test with 512 retired names showed it.

**Cause.** The metadata of a data directory had gained the archive's path and the retired names, and was still read as two blocks of
4 KiB. Longer text failed both checksums at the next start, and the directory then took no writes.

**Fix.** Each copy has the multiple of 4 KiB that it needs, which is half of the file. Earlier files are the case of one block.

**Test.** `tests/unit/storage/test_recovery.py::test_metadata_larger_than_one_block_survives_one_corrupt_copy`.
