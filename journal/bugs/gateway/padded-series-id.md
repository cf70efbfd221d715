# `{series_id:04}` named series 1 "1000"

**Found by** an independent tester (a model). Series 1 and 10 got the same name.

**Cause.** The id was formatted as text, which pads on the right.

**Fix.** It is formatted as an integer, or as text if only that suits the format spec.

**Tests.** `tests/unit/gateway/test_series_assignment.py::test_series_id_is_formatted_as_an_integer`.
