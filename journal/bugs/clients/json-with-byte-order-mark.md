# JSON with a byte order mark was not parsed

**Found by** an independent tester (a model).

**Symptom.** As a detector's `header_appendix`, its `store_only` was ignored. As an `image_appendix`, it gave no keys and so no
groups. As a program's `{report}`, it failed the attempt.

**Cause.** Both JSON parsers refuse the mark, which Windows editors write.

**Fix.** The mark is removed before parsing. Text that is not JSON keeps it.

**Tests.**

- `tests/unit/gateway/test_user_data.py::test_user_data_is_converted_to_json_data`
- `tests/unit/gateway/test_user_data.py::test_json_text_of_an_image_gives_keys`
- `tests/unit/test_program_run.py::test_report_may_have_a_byte_order_mark`
