# A row of a timing file that equalled the header was skipped

**Found by** an independent tester (a model). With `--first-frame` and a column `light` of `light` and `dark`, every `light` row vanished, and later values shifted for good.

**Cause.** The reader took each such row for the header of a concatenated file, whether or not it could be a row of values.

**Fix.** The row is skipped only if it cannot hold values: the file has a frame column, or an earlier row has a number or a boolean, which a text may not follow. Otherwise the file is refused, and the message asks for a frame column.
Storing the row as a value was the other option. It would shift the values of two concatenated files just as silently.

**Tests.** `test_file_that_is_invalid_or_ambiguous_is_refused_with_the_cause` and `test_variants_equal_the_clean_file`.
