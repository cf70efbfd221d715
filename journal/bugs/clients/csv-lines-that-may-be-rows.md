# Five timing files were stored wrongly

**Found by** an independent tester (a model). The files were two joined files with byte order marks, a quoted `# 1` in the first column, a comment `#pause` among texts, the header `# state,well` of `numpy.savetxt`, and the text `Na`. In four, each later frame got another frame's value for good.

**Cause.** Comments were recognized after the quotes were removed, and by two different rules above and below the header. With `--first-frame` and only texts, nothing contradicts a wrong guess.

**Fix.** A comment is recognized in the line as written. A line that starts with `#` and has the shape of a row is refused if the first column has texts. So is a comment that could be the header of a file of texts, and a repeated header in another order. Only `NA` in capitals is a missing value.

**Cost.** A file of one text column with a title needs `--text KEY` now, and so does an unquoted `#1` in the first column.

**Tests.** `test_line_that_may_or_may_not_be_a_row_is_refused` and `test_each_row_keeps_its_frame`.
