# A corrupt list of gaps in the index of results passed the scrub and the deletion

**Suspected by** a developer (a model), and reproduced with `missing_wedges`.

**Cause.** Only the entry of each result was compared with the registry. The lists of the whole run cannot be, because they describe the time of the export.

**Fix.** The index has a `file_checksum`, as [the description](../workers/import-accepts-corrupt-description.md) does, and so has `RUN_earlier.json`. An archiver
replaces an index that fails it, and a deletion refuses it. Reads ignore it, so a damaged list costs no result. An index of 0.3.0 or earlier has none, and is
checked as before.

**Test.** `test_corrupt_list_in_the_result_index_blocks_the_deletion_and_is_rewritten`.
