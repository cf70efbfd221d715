# Five timing files were stored wrongly

**Found by** an independent tester (a model). The files were two joined files with byte order marks, a quoted `# 1` in the first column, a comment `#pause` among texts, the header `# state,well` of `numpy.savetxt`, and the text `Na`. In four, each later frame got another frame's value for good.

**Cause.** Each line that began with `# ` was skipped, and comments had two different rules above and below the header. With `--first-frame` and only texts, nothing contradicts a wrong guess.

**Fix.** A line that starts with `#` and has the shape of a row is refused if the first column has texts. So is a comment that could be the header of a file of texts, and a repeated header in another order. Only `NA` in capitals is a missing value.

**Cost.** A file of one text column with a title needs `--text KEY` now, and so does a `#1` in the first column.

**Tests.** `test_line_that_may_or_may_not_be_a_row_is_refused` and `test_each_row_keeps_its_frame`.

**The first fix was wrong about quotes.** It took a quoted `# ` for a value. A second independent tester (a model) showed that a spreadsheet quotes a comment with a comma, so that line became a row.
Quotes now say nothing. That tester also found a trailing delimiter, an empty line below a commented header, and `NA` in the first row, which each passed the new checks.
