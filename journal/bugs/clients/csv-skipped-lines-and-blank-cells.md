# A timing file's blank cell, comment or second header shifted its values

**Found by** an independent tester (a model). Three files were stored wrongly with exit status 0: a blank cell in columns padded with spaces gave its key the next value; with `--first-frame` and `--text`, `#changed the nozzle` became a row; and the second header of two joined `numpy.savetxt` files was skipped as a comment, although its keys had another order. It was the fourth test in a row that found such a shift.

**Cause.** The reader decided what a line is from how it starts, and then listed exceptions. Each earlier fix added an exception, and `--text` switched some of them off.

**Fix.** One rule: a line is skipped only if it can be neither a row nor another header, with or without its `#`; a line that starts with `#` is never stored; and a row has a cell for each key. Comments, titles and rows go through the same two tests, `could_be_row` and `is_repeated`. Applying the rule showed six more silent cases: a row that is commented out in a file without frame numbers, the text `# 1` in a file of one column, a row above the header (as `sort -n` leaves it), values in a column without a key, a second header that shares only some keys, and a quotation mark in a comment that swallowed rows.

**Check.** Of 12,000 generated files with comments, second headers and blank cells, the earlier reader stored 416 wrongly. This one refuses them, except 7 whose only oddity is a line with nothing but `#`, which it skips as a comment.

**Cost.** Reading takes about a third more CPU time. Without a frame column, a file of one text column can have no comment below its header, and a text such as `#1` cannot be in the first column. Refusing every comment with a row's number of cells would have been simpler, but `# pause, refill` in a file of two columns is ordinary. Without frame numbers and with only texts, a line of units, or a second header that shares no key, still looks exactly like a row.

**Two regressions of that fix**, found by an independent tester (a model). A second header was compared without regard to case, so `frame,T,t` after `frame,t,T` was skipped and the values were swapped. Keys must now be equal as written. And a title such as `# delay in picoseconds` was refused as a second header. A line above the header now counts as one only if a value lies between the two. Between the rows, `# one frame dropped` in a file of three columns cannot be told from a header, and stays refused. That change in turn let a comment such as `# frame bool ps` below a header become the header, as 0.4.3 does. If the header is a comment, a line above it with the frame column and as many cells is now refused. The tests are `test_comment_below_the_header_does_not_replace_it`, `test_second_header_with_keys_of_another_spelling_is_refused` and `test_title_may_mention_a_key`.

**Tests.** `tests/unit/formats/test_metadata_csv.py`. Three cases that it expected to be read are now expected to be refused, because each is one of the ambiguous lines above.
