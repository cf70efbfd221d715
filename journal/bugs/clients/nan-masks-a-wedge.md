# One NaN in a result masked its whole wedge in the frame table

**Found by** an independent tester (a model). Six blank frames masked 600 of 1,000 rows in every column, without a warning.

**Cause.** `json.dumps` writes `NaN`, msgspec refuses that, and any decoding error meant that the result was not of JSON lines. So did one line without the key `frame`.

**Fix.** The standard library decodes the lines, and NaN is unknown. A result that has the key `frame` and cannot be decoded, or has a line without it, is invalid, which the table reports.

**Tests.** `test_table_has_every_value_of_a_result_except_a_nan` and `test_json_lines_with_an_invalid_line_are_an_error`.
