# An export needed huge pages, and a valid bitshuffle chunk was refused

**Found by** an independent tester (a model).

**Symptom.** Without transparent huge pages, `export frames` said that the files differed from what was written. A chunk with the
block size 0 was not decoded, so wedge files masked its image.

**Cause.** The verifying reader did not catch the `EINVAL` of `madvise`. The decoder did not know that 0 selects bitshuffle's
default block size.

**Fix.** The reader ignores a refusal of that advice, and the decoder uses the default.

**Tests.**

- `tests/integration/test_archive_jobs.py::test_verification_needs_no_transparent_huge_pages`
- `tests/unit/formats/test_stream_v2.py::test_block_size_of_zero_is_the_default_of_bitshuffle`
