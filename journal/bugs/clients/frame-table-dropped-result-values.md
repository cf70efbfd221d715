# The frame table dropped a result's values without a warning

**Found by** an independent tester (a model). A wedge whose JSON lines followed a message was masked. The key `is_hit` of a program without a report had no column.

**Cause.** Only a payload that began with a brace counted as JSON lines, and one without an integer frame number counted as another format. The key `is_hit` was always dropped in favor of `hit_frames`.

**Fix.** Any line that begins with a brace counts, and the key `frame` with another type is an error, so the table warns. The key `is_hit` is dropped only if `hit_frames` say the same.

**Tests.** `test_json_lines_that_give_no_value_are_an_error` and `test_table_keeps_the_key_is_hit_of_a_result_unless_the_hit_frames_say_the_same`.
